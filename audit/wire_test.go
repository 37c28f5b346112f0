package audit

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// network carries the connections between hosts, so that they can be cut.
// A cut holds bytes back, as a lossy path does to TCP; healing delivers them late.
type network struct {
	mu    sync.Mutex
	cut   map[[2]int]bool     // from, to
	conns map[net.Conn][2]int // with the way of what is read from each
	delay atomic.Int64        // the nanoseconds for which a relay keeps what it has read
}

// relay serves host from's route to host to, until the listener closes.
func (n *network) relay(l net.Listener, from, to int, addr string) {
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		far, err := net.DialTimeout("tcp", addr, time.Second)
		if err != nil {
			_ = near.Close()
			continue
		}
		go n.pump(near, far, [2]int{from, to})
		go n.pump(far, near, [2]int{to, from})
	}
}

func (n *network) pump(src, dst net.Conn, way [2]int) {
	n.with(func() { n.conns[src] = way })
	defer n.with(func() {
		delete(n.conns, src)
		_, _ = src.Close(), dst.Close()
	})
	buf := make([]byte, 64<<10)
	for {
		size, err := src.Read(buf)
		time.Sleep(time.Duration(n.delay.Load()))
		for n.isCut(way) {
			time.Sleep(20 * time.Millisecond)
		}
		if _, failed := dst.Write(buf[:size]); failed != nil || err != nil {
			return
		}
	}
}

func (n *network) with(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *network) isCut(way [2]int) (cut bool) {
	n.with(func() { cut = n.cut[way] })
	return cut
}

// block holds back what the first hosts send to the second.
func (n *network) block(from, to []int) {
	n.with(func() {
		for _, a := range from {
			for _, b := range to {
				n.cut[[2]int{a, b}] = true
			}
		}
	})
}

func (n *network) split(a, b []int) {
	n.block(a, b)
	n.block(b, a)
}

// join ends the cuts among the hosts.
func (n *network) join(hosts []int) {
	n.with(func() {
		for _, a := range hosts {
			for _, b := range hosts {
				delete(n.cut, [2]int{a, b})
			}
		}
	})
}

func (n *network) heal() { n.with(func() { clear(n.cut) }) }

// reset breaks every connection.
func (n *network) reset() { n.resetIf(func([2]int) bool { return true }) }

// resetIf breaks the connections on some ways.
func (n *network) resetIf(isBroken func(way [2]int) bool) {
	n.with(func() {
		for c, way := range n.conns {
			if isBroken(way) {
				_ = c.Close()
			}
		}
	})
}
