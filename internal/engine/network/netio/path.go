package netio

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/linux"
)

// Path is a Conn that knows about the network between its ends.
type Path interface {
	// Remote is the other end's address. It is not valid once the connection has closed.
	Remote() netip.Addr
	// IsBottleneck reports whether bytes wait for the network, though the other end has room for them.
	IsBottleneck() bool
}

// PathOf gives a connection's, if it has one.
func PathOf(c Conn) (Path, bool) {
	path, ok := underlying(c).(Path)
	return path, ok
}

// Remote asks the kernel.
func (c *conn) Remote() netip.Addr { return RemoteOf(c.fd) }

// RemoteOf gives the address to which a socket is connected, or none.
func RemoteOf(fd int) netip.Addr {
	switch remote, _ := unix.Getpeername(fd); remote := remote.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrFrom4(remote.Addr)
	case *unix.SockaddrInet6:
		return netip.AddrFrom16(remote.Addr).Unmap()
	}
	return netip.Addr{}
}

// IsBottleneck asks the kernel.
func (c *conn) IsBottleneck() bool {
	info, err := linux.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, linux.TCP_INFO)
	return err == nil && info.Notsent_bytes > 0 && info.Unacked > 0 && info.Snd_wnd >= (info.Unacked+2)*info.Snd_mss
}
