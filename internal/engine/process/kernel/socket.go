package kernel

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// From its fork to its exec, a child shares every socket of its parent. Closing one then leaves its address taken.
// The sockets here give theirs up as they are closed.

// Listen is net.Listen for TCP, with a Close that frees the address at once.
func Listen(addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return listener{l.(*net.TCPListener)}, nil
}

type listener struct{ *net.TCPListener }

func (l listener) Close() error {
	_ = control(l, StopListening) // closing does the same, only later
	return l.TCPListener.Close()
}

// StopListening frees the address of a TCP socket that listens, whoever shares the socket.
func StopListening(fd int) error { return unix.Shutdown(fd, unix.SHUT_RD) }

// ListenUDP is net.ListenUDP, but takes over an address that CloseUDP has given up.
func ListenUDP(at *net.UDPAddr) (*net.UDPConn, error) {
	// Two sockets can have one address if both allow that. Each does only at its very start and end.
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return controlRaw(raw, allowReuse(1)) }}
	conn, err := config.ListenPacket(context.Background(), "udp", at.String())
	if err != nil {
		return nil, err
	}
	socket := conn.(*net.UDPConn)
	if err := control(socket, allowReuse(0)); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// CloseUDP closes a socket, and leaves its address to the next ListenUDP at once.
func CloseUDP(socket *net.UDPConn) error {
	return errors.Join(control(socket, allowReuse(1)), socket.Close())
}

func allowReuse(on int) func(fd int) error {
	return func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, on) }
}

// control makes a system call on a socket.
func control(socket syscall.Conn, call func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return controlRaw(raw, call)
}

func controlRaw(raw syscall.RawConn, call func(fd int) error) error {
	var failed error
	err := raw.Control(func(fd uintptr) { failed = call(int(fd)) })
	return errors.Join(err, failed)
}
