package mirror

import (
	"net"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"instep/internal/engine/network/yield"
)

// Listener lets a Source take over the connections that it accepts. TLS goes on top of it.
// Those that carry much give way to the host's other traffic.
type Listener struct {
	net.Listener
	Source   *Source // or nil
	IsSecure bool    // it has TLS on top
}

// bulkWrite is the size of a write that makes a connection give way, though it is no stream.
const bulkWrite = 16 << 10

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil || l.Source == nil {
		return conn, err
	}
	tcp := conn.(*net.TCPConn)
	raw, err := tcp.SyscallConn()
	return &outlet{TCPConn: tcp, raw: raw, socket: yield.NewSocket(raw, l.IsSecure), sockets: &l.Source.sockets}, err
}

// outlet is a TCP connection that the host's loop can write to without waiting, once it has been taken over.
// What the kernel does not take at once waits in a queue, which the caller bounds.
type outlet struct {
	*net.TCPConn
	raw     syscall.RawConn
	socket  *yield.Socket
	sockets *yield.Group
	queue   [][]byte // in pieces, so that the loop never copies all of it
	queued  int

	// offered and taken are the argument and the result of send, which would otherwise be a new closure for each call.
	offered []byte
	taken   int
	send    func(fd uintptr) // nil until it has been taken over
}

func (o *outlet) takeOver() {
	o.send = func(fd uintptr) {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd,
			uintptr(unsafe.Pointer(&o.offered[0])), uintptr(len(o.offered)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			o.taken = int(n)
		}
	}
}

// Write implements io.Writer. Once the outlet is taken over it reports no error, which the goroutine that reads will meet too.
func (o *outlet) Write(p []byte) (int, error) {
	if o.send != nil || len(p) >= bulkWrite {
		o.sockets.Add(o.socket)
	}
	if o.send == nil {
		return o.writePaced(p)
	}
	taken := 0
	if o.queued == 0 {
		taken = o.offer(p)
	}
	if last := len(o.queue) - 1; last >= 0 && len(o.queue[last]) < maxGathered {
		o.queue[last] = append(o.queue[last], p...)
	} else if taken < len(p) {
		o.queue = append(o.queue, slices.Clone(p[taken:]))
	}
	o.queued += len(p) - taken
	return len(p), nil
}

// offer gives the kernel as much as it takes at once.
func (o *outlet) offer(p []byte) int {
	if p = p[:o.socket.Allow(len(p))]; len(p) == 0 {
		return 0
	}
	o.offered = p
	o.taken = 0
	_ = o.raw.Control(o.send) // a closed connection takes nothing
	o.offered = nil
	return o.taken
}

// push offers the queue to the kernel, and gives the size of what is left.
func (o *outlet) push() int {
	for len(o.queue) > 0 {
		taken := o.offer(o.queue[0])
		o.queued -= taken
		if o.queue[0] = o.queue[0][taken:]; len(o.queue[0]) > 0 {
			break
		}
		o.queue = slices.Delete(o.queue, 0, 1)
	}
	return o.queued
}

// drain waits until the kernel has taken the queue.
func (o *outlet) drain() error {
	rest := o.queue
	o.queue, o.queued = nil, 0
	for _, piece := range rest {
		if _, err := o.writePaced(piece); err != nil {
			return err
		}
	}
	return nil
}

// writePaced waits until the socket's limit and the kernel have taken some bytes.
func (o *outlet) writePaced(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := o.socket.Allow(min(len(p)-written, maxGathered))
		if n == 0 {
			time.Sleep(moment / 2)
		}
		n, err = o.TCPConn.Write(p[written:][:n]) // even an empty write fails once the connection is closed
		written += n
	}
	return written, err
}
