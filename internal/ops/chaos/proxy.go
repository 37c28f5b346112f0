package chaos

import (
	"net"
	"sync"
	"time"

	"instep/internal/engine/process/deploy"
)

// link is one direction between two hosts.
type link struct{ from, to int }

// network carries the hosts' links through this process, so that cutting one
// takes no privilege. A cut holds bytes and closings back, as lost packets do
// until TCP sends them again.
type network struct {
	routes    map[int]map[int]string // where each host dials each of its peers
	listeners []net.Listener

	mu      sync.Mutex
	changed *sync.Cond
	cuts    map[link]int // how many faults cut each
}

func newNetwork(c *deploy.Cluster) (*network, error) {
	n := &network{routes: map[int]map[int]string{}, cuts: map[link]int{}}
	n.changed = sync.NewCond(&n.mu)
	for _, h := range c.Hosts {
		n.routes[h.ID] = map[int]string{}
		for _, peer := range peersOf(c, h.ID) {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				n.close()
				return nil, err
			}
			n.routes[h.ID][peer] = l.Addr().String()
			n.listeners = append(n.listeners, l)
			go func() {
				for near, err := l.Accept(); err == nil; near, err = l.Accept() {
					go n.relay(near, link{h.ID, peer}, c.Hosts[peer].Peer)
				}
			}()
		}
	}
	return n, nil
}

// peersOf is the hosts that share a group with host.
func peersOf(c *deploy.Cluster, host int) (peers []int) {
	seen := map[int]bool{host: true}
	for _, own := range c.NodesOn(host) {
		for _, n := range c.Group(own.Group) {
			if !seen[n.Host] {
				seen[n.Host] = true
				peers = append(peers, n.Host)
			}
		}
	}
	return peers
}

func (n *network) relay(near net.Conn, l link, addr string) {
	n.await(l)
	far, err := net.DialTimeout("tcp", addr, time.Second)
	if err != nil {
		_ = near.Close()
		return
	}
	go n.forward(near, far, link{l.to, l.from})
	n.forward(far, near, l)
}

func (n *network) forward(to, from net.Conn, l link) {
	defer func() {
		_ = to.Close()
		_ = from.Close()
	}()
	for buf := make([]byte, 32<<10); ; {
		size, err := from.Read(buf)
		n.await(l)
		if err != nil {
			return
		}
		if _, err := to.Write(buf[:size]); err != nil {
			return
		}
	}
}

// await returns once l is not cut.
func (n *network) await(l link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cuts[l] > 0 {
		n.changed.Wait()
	}
}

// cut stops links until heal is called.
func (n *network) cut(links []link) (heal func()) {
	change := func(by int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, l := range links {
			n.cuts[l] += by
		}
		n.changed.Broadcast()
	}
	change(1)
	return func() { change(-1) }
}

// close accepts no more connections. The open ones end with their hosts.
func (n *network) close() {
	for _, l := range n.listeners {
		_ = l.Close()
	}
}
