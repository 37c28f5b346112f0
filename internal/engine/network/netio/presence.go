package netio

import "golang.org/x/sys/unix"

// MayHaveLeft reports whether the other end has closed its half or all of a connection, whether or not its handler
// has been told. It also does while the connection is paused with bytes unread, behind which such news would wait.
func MayHaveLeft(c Conn) bool {
	plain, ok := underlying(c).(*conn)
	if !ok {
		return false
	}
	if plain.state() != unix.BPF_TCP_ESTABLISHED {
		return true
	}
	if !plain.paused {
		return false
	}
	unread, err := unix.IoctlGetInt(plain.fd, unix.SIOCINQ)
	return err != nil || unread > 0
}

// IsBroken reports whether nothing more can reach the other end. A read does not say so if that had closed its half before.
func IsBroken(c Conn) bool {
	plain, ok := underlying(c).(*conn)
	return ok && plain.state() == unix.BPF_TCP_CLOSE
}

// state is the kernel's TCP state, for which package unix has only the names of BPF.
func (c *conn) state() uint8 {
	info, err := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return unix.BPF_TCP_CLOSE
	}
	return info.State
}
