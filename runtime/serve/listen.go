package serve

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"instep/internal/engine/clients/quota"
	"instep/internal/engine/process/deploy"
)

// debianSelf is the address to which Debian and Ubuntu map a machine's own name.
var debianSelf = netip.MustParseAddr("127.0.1.1")

// listenHost gives the address on which a host listens in place of its machine's name, if that name means
// a loopback address here and another address to its peers. It is empty if the name will do.
func listenHost(c *deploy.Cluster, id int) string {
	name, _, _ := deploy.SplitAddr(c.Hosts[id].Peer)
	if net.ParseIP(name) != nil || name == "localhost" {
		return ""
	}
	own := resolve(c.Hosts[id].Peer)
	if !own.IsLoopback() {
		return ""
	}
	switch other := anotherMachine(c, id); {
	case own != debianSelf && other.IsLoopback():
		return ""
	case other.Is6():
		return "::"
	}
	return "0.0.0.0"
}

// anotherMachine gives the address of the first other machine whose name resolves, or the zero address.
func anotherMachine(c *deploy.Cluster, id int) netip.Addr {
	for _, h := range c.Hosts {
		if h.Machine == c.Hosts[id].Machine {
			continue
		}
		if ip := resolve(h.Peer); ip.IsValid() {
			return ip
		}
	}
	return netip.Addr{}
}

// resolve gives the zero address if a name is unknown.
func resolve(addr string) netip.Addr {
	at, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return netip.Addr{}
	}
	return at.AddrPort().Addr().Unmap()
}

// listenAddr is where the host listens for what others send to addr.
func (s *server) listenAddr(addr string) string {
	if s.listenHost == "" {
		return addr
	}
	_, port, _ := net.SplitHostPort(addr)
	return net.JoinHostPort(s.listenHost, port)
}

// adminConns keeps the admin endpoint within its share of the descriptors.
// For a new connection it closes the one that has waited longest for a request, or else the oldest.
type adminConns struct {
	mu           sync.Mutex
	idle, active list.List // of net.Conn
	places       map[net.Conn]*list.Element
}

// track is the server's ConnState hook. The server accepts nothing while it runs for a new connection.
func (a *adminConns) track(conn net.Conn, state http.ConnState) {
	victim := a.move(conn, state)
	if secure, ok := victim.(*tls.Conn); ok {
		victim = secure.NetConn() // a TLS close could wait for the other end
	}
	if victim != nil {
		_ = victim.Close()
	}
}

// move notes a connection's state, and gives the one that must make room for it, if any.
func (a *adminConns) move(conn net.Conn, state http.ConnState) (victim net.Conn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if known := a.forget(conn); !known && state != http.StateNew {
		return nil
	}
	if len(a.places) >= quota.Admin() {
		oldest := a.idle.Front()
		if oldest == nil {
			oldest = a.active.Front()
		}
		victim = oldest.Value.(net.Conn)
		a.forget(victim)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		a.places[conn] = a.idle.PushBack(conn)
	case http.StateActive:
		a.places[conn] = a.active.PushBack(conn)
	}
	return victim
}

func (a *adminConns) forget(conn net.Conn) (known bool) {
	place := a.places[conn]
	if place == nil {
		return false
	}
	// Each list ignores an element of the other.
	a.idle.Remove(place)
	a.active.Remove(place)
	delete(a.places, conn)
	return true
}
