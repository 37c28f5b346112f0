package netio

import (
	"time"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/linux"
)

// The kernel asks the other end of an idle connection for a sign of life after keepAliveSeconds, and again after each keepAliveRepeat.
const (
	keepAliveSeconds = 120
	keepAliveRepeat  = 20
	keepAliveTries   = 9 // Linux's default
	// ProbeAfter stands for both times while a connection is being probed. It is the least that the kernel allows.
	ProbeAfter = time.Second
	probeTries = 127 // the most
)

// Probe has the kernel ask for a sign of life whenever a connection has been silent for ProbeAfter, or ends that.
// The other end's kernel answers, whatever its program is doing.
func Probe(c Conn, on bool) {
	plain, ok := underlying(c).(*conn)
	if !ok {
		return
	}
	values := [...]int{keepAliveTries, keepAliveRepeat, keepAliveSeconds}
	if on {
		values = [...]int{probeTries, int(ProbeAfter / time.Second), int(ProbeAfter / time.Second)}
	}
	for i, option := range [...]int{unix.TCP_KEEPCNT, unix.TCP_KEEPINTVL, linux.TCP_KEEPIDLE} {
		_ = unix.SetsockoptInt(plain.fd, unix.IPPROTO_TCP, option, values[i]) // it fails only if the connection has closed
	}
}

// Silence is how long the other end's kernel has sent nothing. It is 0 for a connection that is closed or is not the kernel's.
func Silence(c Conn) time.Duration {
	plain, ok := underlying(c).(*conn)
	if !ok {
		return 0
	}
	info, err := linux.GetsockoptTCPInfo(plain.fd, unix.IPPROTO_TCP, linux.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
}

// underlying is a connection without its TLS.
func underlying(c Conn) Conn {
	if secure, ok := c.(*tlsConn); ok {
		return secure.under
	}
	return c
}
