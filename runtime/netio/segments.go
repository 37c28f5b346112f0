package netio

import "golang.org/x/sys/unix"

// Segments counts the TCP segments with data that a connection has sent. The counts wrap round.
type Segments struct {
	// Sent includes Resent.
	Sent, Resent uint32
}

// CountSegments asks the kernel about a connection. It gives zeros for one that is closed or is not the kernel's.
func CountSegments(c Conn) Segments {
	if secure, ok := c.(*tlsConn); ok {
		c = secure.under
	}
	plain, ok := c.(*conn)
	if !ok {
		return Segments{}
	}
	info, err := unix.GetsockoptTCPInfo(plain.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Segments{}
	}
	return Segments{Sent: info.Data_segs_out, Resent: info.Total_retrans}
}
