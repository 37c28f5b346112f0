package netio

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/kernel"
	"instep/internal/engine/process/linux"
)

// Epoll is the kernel's TCP. Sockets are registered once, edge-triggered, so a
// request and its reply cost one receive and one send, and an idle connection nothing.
type Epoll struct {
	// KeepSlot lets a busy Poll wait without telling Go's scheduler. Set it
	// only if GOMAXPROCS leaves enough slots for all other goroutines.
	KeepSlot bool
	// LookTwice makes a Poll that has read a little from each of many connections look once more, without waiting.
	// What came meanwhile, such as a peer's answer, then joins this turn of the owner's loop and need not wait for the next.
	LookTwice bool
	// Interleave lets Flush leave some connections that are not Urgent for the next Flush, and Poll then does not wait.
	// The owner must not sleep between the two. A Flush that closes a connection leaves none.
	Interleave bool
	// Senders, if it is above 1, is how many threads may share the sends of a Flush for many connections.
	Senders int
	// ListenHost, if it is not empty, replaces the host in each address that is given to Listen.
	ListenHost string

	listenIPs     map[string]string // by the host that was given to Listen
	outer         *Epoll            // if it is not nil, it waits for this one, unless detached
	detached      bool
	nestedIsReady bool // at the last Poll, the Epoll that is nested in this one had events
	poller, waker int
	timeout       unix.Timespec
	pulse         pulse
	events        []linux.EpollEvent
	sockets       []socket // by descriptor
	ready, turn   []*conn  // with something to deliver; those of this Poll
	bulk          []*conn  // with much to deliver, in the order of their turns
	dirty         []*conn  // with something to send, or closing
	finishing     []*conn  // see Finish; some may have closed since
	sweptAt       time.Duration
	waiting       []*listener // with connections that could not be accepted yet
	eager         bool        // one of those can go on without waiting
	closing       int         // connections that keep their descriptors until the next Flush
	bytesRead     int         // in this Poll
	scratch       []byte
	start         time.Time
	now           time.Duration
	state         atomic.Int32
	interleaving

	mu       sync.Mutex
	resolved []func() // the second halves of dials by name
	closed   bool
}

// What the polling thread is doing, so that Wake makes a system call only when it must.
const (
	running int32 = iota
	sleeping
	woken
)

// nestedEvent is in place of a descriptor in the event of a nested Epoll.
const nestedEvent = -1

// socket is a connection or a listener.
type socket interface {
	event(mask uint32)
}

// NewEpoll makes a Net on the kernel's sockets.
func NewEpoll() (*Epoll, error) {
	e := &Epoll{events: make([]linux.EpollEvent, 1024), scratch: make([]byte, readSize), start: time.Now()}
	var err error
	if e.poller, err = linux.EpollCreate1(linux.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if e.waker, err = linux.Eventfd(0, linux.EFD_CLOEXEC|linux.EFD_NONBLOCK); err == nil {
		err = e.watch(e.waker, nil, linux.EPOLLIN)
	}
	return e, os.NewSyscallError("eventfd", err)
}

// Close closes every socket. It waits for the connections that are being finished. No handler is called.
func (e *Epoll) Close() {
	for fd, s := range e.sockets {
		if c, ok := s.(*conn); ok && c.ending == nil {
			c.release()
		} else if !ok && s != nil {
			e.forget(fd)
		}
	}
	e.awaitFinished()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.closed = true
	_, _ = unix.Close(e.waker), unix.Close(e.poller)
}

func (e *Epoll) watch(fd int, s socket, mask uint32) error {
	if fd >= len(e.sockets) {
		e.sockets = append(e.sockets, make([]socket, fd+1-len(e.sockets))...)
	}
	e.sockets[fd] = s
	return linux.EpollCtl(e.poller, linux.EPOLL_CTL_ADD, fd, &linux.EpollEvent{Events: mask | linux.EPOLLET, Fd: int32(fd)})
}

func (e *Epoll) forget(fd int) {
	if fd < len(e.sockets) {
		if _, listens := e.sockets[fd].(*listener); listens {
			_ = kernel.StopListening(fd) // closing does the same, only later
		}
		e.sockets[fd] = nil
	}
	// A child between fork and exec shares the socket, so closing alone may not unregister it.
	_, _ = linux.EpollCtl(e.poller, linux.EPOLL_CTL_DEL, fd, nil), unix.Close(fd)
}

// Nest gives e the owner and the clock of outer. A Poll of e then waits for
// either, or for the Wake of either, and calls the handlers of both.
func (e *Epoll) Nest(outer *Epoll) error {
	e.outer = outer
	e.start = outer.start
	return os.NewSyscallError("epoll_ctl", e.link(linux.EPOLL_CTL_ADD, linux.EPOLLIN))
}

// Detach suspends or resumes the effect of Nest. While it is suspended, e may have another owner.
func (e *Epoll) Detach(detached bool) {
	events := uint32(linux.EPOLLIN)
	e.detached = detached
	if detached {
		events = 0
	}
	_ = e.link(linux.EPOLL_CTL_MOD, events) // changing a watch takes no memory
}

// link watches e from outer. The event ends outer's wait, and tells e that it has events of its own.
func (e *Epoll) link(op int, events uint32) error {
	return linux.EpollCtl(e.outer.poller, op, e.poller, &linux.EpollEvent{Events: events, Fd: nestedEvent})
}

// Now implements Net.
func (e *Epoll) Now() time.Duration { return e.now }

// Wake implements Net.
func (e *Epoll) Wake() {
	if e.state.Swap(woken) != sleeping {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if one := uint64(1); !e.closed {
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(e.waker), uintptr(unsafe.Pointer(&one)), 8)
	}
}

// Waker is an eventfd. A write to it, such as the kernel's at the end of asynchronous work, ends the current or next Poll.
func (e *Epoll) Waker() int { return e.waker }

// manyConns is how many connections take long enough to read that a second look finds more.
const manyConns = 16

// Poll implements Net.
func (e *Epoll) Poll(timeout time.Duration) {
	e.bytesRead = 0
	e.look(timeout)
	if e.LookTwice && len(e.backlog)+len(e.bulk) == 0 && len(e.turn) >= manyConns && e.bytesRead < readSize {
		e.look(0)
	}
}

// look waits for events once, and serves the sockets that have any.
func (e *Epoll) look(timeout time.Duration) {
	if len(e.ready)+len(e.bulk)+len(e.backlog) > 0 || e.eager || e.called || timeout < 0 {
		timeout = 0
	}
	n := 0
	switch {
	case e.outer != nil && !e.detached:
		if timeout > 0 && !e.state.CompareAndSwap(running, sleeping) {
			timeout = 0
		}
		e.outer.Poll(timeout)
		if e.outer.nestedIsReady {
			n = e.wait(0)
		}
	case timeout > 0 && e.state.CompareAndSwap(running, sleeping):
		n = e.wait(timeout)
	default:
		n = e.wait(0)
	}
	e.now = time.Since(e.start)
	e.nestedIsReady = false
	e.mark(n)
	e.sweep()
	e.called = false
	if e.state.Swap(running) == woken {
		e.finishDials()
	}
	// Listeners take turns at going first, so that a flood on one starves no other.
	listeners := e.waiting
	if len(listeners) > 1 {
		listeners = append(listeners[1:], listeners[0])
	}
	e.waiting = nil
	e.eager = false
	for _, l := range listeners {
		l.acceptAll()
	}
	e.ready, e.turn = e.turn[:0], e.ready
	e.serveTurn()
	clear(e.turn)
}

// mark notes the first n events. Handlers run afterwards, so none can reuse a descriptor that has an event pending.
func (e *Epoll) mark(n int) {
	for _, ev := range e.events[:n] {
		switch fd := int(ev.Fd); {
		case fd == nestedEvent:
			e.nestedIsReady = true
		case fd == e.waker:
			e.called = true
		case e.sockets[fd] != nil:
			e.sockets[fd].event(ev.Events)
		}
	}
}

// Flush implements Net. The last connections to be written go first: a host writes
// to its peers last, and they can then work while it answers its clients.
func (e *Epoll) Flush() {
	if e.Interleave && e.closing == 0 {
		e.flushInSlices()
		return
	}
	e.sendSideBySide()
	for _, c := range slices.Backward(e.dirty) {
		c.flush()
	}
	for _, c := range e.backlog {
		c.flush()
	}
	e.dirty = slices.Delete(e.dirty, 0, len(e.dirty))
	e.backlog = slices.Delete(e.backlog, 0, len(e.backlog))
	e.closing = 0
}

// Dial implements Net. A host name is looked up on another thread.
func (e *Epoll) Dial(addr string, h Handler) Conn {
	c := &conn{net: e, fd: -1, handler: h, blocked: true}
	if to, err := netip.ParseAddrPort(addr); err == nil {
		c.connect(to)
		return c
	}
	go func() {
		to, err := net.ResolveTCPAddr("tcp", addr)
		e.mu.Lock()
		e.resolved = append(e.resolved, func() {
			if err != nil {
				c.fail(err)
			} else if !c.closing {
				c.connect(to.AddrPort())
			}
		})
		e.mu.Unlock()
		e.Wake()
	}()
	return c
}

func (e *Epoll) finishDials() {
	e.mu.Lock()
	resolved := e.resolved
	e.resolved = nil
	e.mu.Unlock()
	for _, finish := range resolved {
		finish()
	}
}

// newSocket makes a TCP socket that suits addr. Accepted sockets inherit a listener's options.
func newSocket(addr netip.AddrPort) (int, unix.Sockaddr, error) {
	family := unix.AF_INET6
	sa := unix.Sockaddr(&unix.SockaddrInet6{Port: int(addr.Port()), Addr: addr.Addr().As16()})
	if ip := addr.Addr().Unmap(); ip.Is4() {
		family = unix.AF_INET
		sa = &unix.SockaddrInet4{Port: int(addr.Port()), Addr: ip.As4()}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|linux.SOCK_NONBLOCK|linux.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, nil, err
	}
	for _, option := range [][3]int{
		{unix.SOL_SOCKET, unix.SO_REUSEADDR, 1},
		{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
		// What the kernel has not sent yet can no longer be overtaken, so it gets little ahead of time.
		{unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 256 << 10},
		{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
		{unix.IPPROTO_TCP, linux.TCP_KEEPIDLE, keepAliveSeconds},
		{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepAliveRepeat},
	} {
		if err := unix.SetsockoptInt(fd, option[0], option[1], option[2]); err != nil {
			return -1, nil, errors.Join(err, unix.Close(fd))
		}
	}
	if addr.Addr().IsLoopback() {
		// Nothing is congested within a machine, so the cheapest algorithm will do. It is only advice.
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, linux.TCP_CONGESTION, "reno")
	}
	return fd, sa, nil
}

type listener struct {
	net     *Epoll
	fd      int
	accept  func(Conn) Handler
	pending bool // it is in net.waiting
}

// listenAddr is where to listen for addr. A name is looked up only once, since a later Listen may be on a loop that serves.
func (e *Epoll) listenAddr(addr string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return netip.AddrPort{}, err
	}
	host = cmp.Or(e.ListenHost, host)
	at, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(cmp.Or(e.listenIPs[host], host), port))
	if err != nil {
		return netip.AddrPort{}, err
	}
	if e.listenIPs == nil {
		e.listenIPs = map[string]string{}
	}
	e.listenIPs[host], _, _ = net.SplitHostPort(at.String())
	return at.AddrPort(), nil
}

// Listen implements Net.
func (e *Epoll) Listen(addr string, accept func(Conn) Handler) (Listener, error) {
	at, err := e.listenAddr(addr)
	if err != nil {
		return nil, err
	}
	fd, sa, err := newSocket(at)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", addr, err)
	}
	l := &listener{net: e, fd: fd, accept: accept}
	if err = unix.Bind(fd, sa); err == nil {
		if err = unix.Listen(fd, 65535); err == nil {
			err = e.watch(fd, l, linux.EPOLLIN)
		}
	}
	if err != nil {
		l.Close()
		return nil, fmt.Errorf("listen on %s: %w", addr, err)
	}
	return l, nil
}

// Port implements Listener.
func (l *listener) Port() int {
	switch sa, _ := unix.Getsockname(l.fd); sa := sa.(type) { // it fails only once the listener is closed
	case *unix.SockaddrInet4:
		return sa.Port
	case *unix.SockaddrInet6:
		return sa.Port
	}
	return 0
}

func (l *listener) event(uint32) {
	if !l.pending {
		l.pending = true
		l.net.waiting = append(l.net.waiting, l)
	}
}

// maxClosing bounds the connections that may be closed to make room for others between two flushes.
const maxClosing = 4

// acceptAll takes a bounded number of connections. If more may be left, as when
// descriptors have run out, it tries again in the next Poll.
func (l *listener) acceptAll() {
	l.pending = false
	for taken := 0; l.fd >= 0; taken++ {
		if taken == 256 || l.net.closing >= maxClosing {
			l.net.eager = true
			l.event(0)
			return
		}
		if err := l.acceptOne(); err == unix.EAGAIN {
			return
		} else if err != nil {
			l.event(0)
			return
		}
	}
}

func (l *listener) acceptOne() error {
	fd, _, err := linux.Accept4(l.fd, linux.SOCK_NONBLOCK|linux.SOCK_CLOEXEC)
	if err != nil {
		return err
	}
	c := &conn{net: l.net, fd: fd}
	if err := l.net.watch(fd, c, connEvents); err != nil {
		l.net.forget(fd)
		return err
	}
	c.handler = l.accept(c)
	return nil
}

func (l *listener) Close() {
	if l.fd >= 0 {
		l.net.forget(l.fd)
		l.fd = -1
	}
}
