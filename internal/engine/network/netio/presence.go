package netio

import "golang.org/x/sys/unix"

// HasHungUp reports whether the kernel knows that the other end has closed its half or all of a connection.
func HasHungUp(c Conn) bool {
	plain, ok := underlying(c).(*conn)
	return ok && plain.state() != unix.BPF_TCP_ESTABLISHED
}

// IsBackedUp reports whether a connection is paused with bytes unread. News of a hang-up may wait behind those.
func IsBackedUp(c Conn) bool {
	plain, ok := underlying(c).(*conn)
	if !ok || !plain.paused {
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
