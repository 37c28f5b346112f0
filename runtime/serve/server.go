package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"instep/runtime/deploy"
	"instep/runtime/hints"
	"instep/runtime/host"
	"instep/runtime/jsonport"
	"instep/runtime/machine"
	"instep/runtime/netio"
	"instep/runtime/node"
	"instep/runtime/port"
	"instep/runtime/redis"
	"instep/runtime/schema"
)

const (
	// drainTimeout bounds the wait for leadership to move.
	drainTimeout = 3 * time.Second
	// drainLinger is how long a host that has led goes on redirecting clients before it stops.
	drainLinger = time.Second
)

// server is a running host. Its fields belong to the loop's thread; others use do.
type server struct {
	config  host.Config
	machine machine.Machine
	started time.Time
	host    *host.Host
	calls   chan func()

	clientNet netio.Net
	leaders   *hints.Table
	gossip    *hints.Gossip
	routers   map[int]*redis.Router // by resource
	orders    map[int]*orders       // by node

	draining bool
	stopAt   time.Duration // once draining
	checkAt  time.Duration
	giveUpAt time.Duration
	halt     bool
	again    bool  // start again after stopping
	fenced   error // it stops because another has replaced it
}

// serve runs the host until it is told to stop.
func (s *server) serve(routes map[int]string, signals <-chan os.Signal) error {
	s.calls, s.routers, s.orders = make(chan func(), 16), map[int]*redis.Router{}, map[int]*orders{}
	if err := s.open(routes); err != nil {
		return err
	}
	go func() {
		for signal := range signals {
			_ = s.do(context.Background(), func() {
				s.again, s.halt = false, signal == machine.Halt
				s.drain()
			})
		}
	}()
	for !s.halt && (!s.draining || !s.drained()) {
		if s.host.Step() != nil {
			return s.host.Stop()
		}
		for len(s.calls) > 0 {
			(<-s.calls)()
		}
	}
	if err := errors.Join(s.host.Stop(), s.fenced); err != nil {
		return err
	}
	s.config.Log.Info("stopped")
	return nil
}

// open takes every address before it founds or recovers anything, so that a port in use costs no ticket.
func (s *server) open(routes map[int]string) error {
	c, id := s.config.Cluster, s.config.Host
	if err := s.openNet(routes); err != nil {
		return err
	}
	s.leaders = hints.NewTable(c.Groups)
	frontends := map[[2]int]port.Frontend{}
	for _, n := range c.NodesOn(id) {
		for res, resource := range s.config.Design.Schema.Resources {
			if resource.Kind != node.KindPort {
				continue
			}
			f, err := s.openPort(n, res, resource)
			if err != nil {
				return err
			}
			frontends[[2]int{n.ID, res}] = f
		}
	}
	s.config.Frontend = func(n deploy.Node, res int) (port.Frontend, error) { return frontends[[2]int{n.ID, res}], nil }
	err := s.openAdmin()
	if err == nil && len(s.routers) > 0 {
		s.gossip, err = hints.Spread(s.leaders, c, id)
	}
	if err != nil {
		return err
	}
	err = os.Remove(s.machine.Ticket(id))
	if s.config.Found = err == nil; err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if s.host, err = host.New(s.config); err == nil {
		s.config.Log.Info("started", "pid", os.Getpid(), "nodes", len(c.NodesOn(id)), "founded", s.config.Found, "took", time.Since(s.started))
	}
	return err
}

// layer is a Net that polls and flushes through another, but makes its streams on the kernel's.
type layer struct {
	netio.Net
	kernel netio.Net
	routes map[string]string
}

func (l layer) Listen(addr string, accept func(netio.Conn) netio.Handler) (netio.Listener, error) {
	return l.kernel.Listen(addr, accept)
}

func (l layer) Dial(addr string, h netio.Handler) netio.Conn {
	if via, ok := l.routes[addr]; ok {
		addr = via
	}
	return l.kernel.Dial(addr, h)
}

// openNet stacks the peers' Net on the clients', so that the host's Poll and Flush serve both.
func (s *server) openNet(routes map[int]string) error {
	c := s.config.Cluster
	addr := c.Hosts[s.config.Host].Peer
	kernel, err := netio.NewEpoll()
	if err != nil {
		return err
	}
	if s.clientNet = kernel; c.TLS.Clients {
		config, err := c.TLS.ClientsConfig(addr)
		if err != nil {
			return fmt.Errorf("tls for clients: %w", err)
		}
		s.clientNet = netio.NewTLS(kernel, config)
	}
	peers := layer{Net: s.clientNet, kernel: kernel, routes: map[string]string{}}
	for peer, via := range routes {
		if peer < 0 || peer >= len(c.Hosts) {
			return fmt.Errorf("--route: there is no host %d", peer)
		}
		peers.routes[c.Hosts[peer].Peer] = via
	}
	if s.config.Net = peers; c.TLS.Peers {
		config, err := c.TLS.Config(addr)
		if err != nil {
			return fmt.Errorf("tls for peers: %w", err)
		}
		config.ClientAuth, config.MinVersion = tls.RequireAndVerifyClientCert, tls.VersionTLS13
		s.config.Net = netio.NewTLS(peers, config)
	}
	return nil
}

// clientPorts is the resources of a design that listen for clients, in the order of their addresses.
func clientPorts(d *node.Design) (ports []int) {
	for res, resource := range d.Schema.Resources {
		if resource.Kind == node.KindPort && d.Settings[res].Protocol != "orders" {
			ports = append(ports, res)
		}
	}
	return ports
}

func (s *server) openPort(n deploy.Node, res int, resource schema.Resource) (port.Frontend, error) {
	d, c := s.config.Design, s.config.Cluster
	k := slices.Index(clientPorts(d), res)
	switch protocol := d.Settings[res].Protocol; protocol {
	case "", "json":
		return jsonport.Open(s.clientNet, n.ClientAddr(k), c.Password, d.Schema, resource)
	case "orders":
		s.orders[n.ID] = &orders{schema: d.Schema, resource: resource, waiting: map[int64]chan<- bool{}}
		return s.orders[n.ID], nil
	case "redis":
		if s.routers[res] == nil {
			codec, err := redis.NewCodec(d.Schema, resource)
			if err != nil {
				return nil, err
			}
			s.routers[res] = redis.NewRouter(s.clientNet, c, s.leaders, codec)
			s.routers[res].Port = k
		}
		return s.routers[res].Open(n)
	default:
		return nil, fmt.Errorf("port %s: the protocol is \"redis\", \"orders\" or \"json\", not %q", resource.Name, protocol)
	}
}

// do runs f on the loop's thread, between two iterations. After an error f may still run.
func (s *server) do(ctx context.Context, f func()) error {
	done := make(chan struct{})
	select {
	case s.calls <- func() { f(); close(done) }:
		s.config.Net.Wake()
	case <-ctx.Done():
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// drain asks each node to give up leading.
func (s *server) drain() {
	if s.draining || s.halt {
		return
	}
	s.draining, s.giveUpAt = true, s.config.Net.Now()
	for _, o := range s.orders {
		if _, err := o.give("drain", 0); err == nil {
			s.giveUpAt = s.config.Net.Now() + drainTimeout
		}
	}
	s.config.Net.Wake()
}

// drained reports whether the host has led nothing for long enough, or has waited long enough.
func (s *server) drained() bool {
	now := s.config.Net.Now()
	if now >= s.checkAt && now < s.giveUpAt {
		s.checkAt = now + drainLinger/20
		if slices.ContainsFunc(s.host.Nodes(), func(n host.NodeReport) bool { return n.Status.Role == "leader" }) {
			s.stopAt = now + drainLinger
		}
	}
	return now >= s.stopAt
}

// reconfigure follows a newer cluster file.
func (s *server) reconfigure(c *deploy.Cluster) error {
	old, id := s.config.Cluster, s.config.Host
	if c.Revision <= old.Revision {
		return nil
	} else if c.Hosts[id].Generation != old.Hosts[id].Generation {
		s.halt, s.again, s.fenced = true, false, fmt.Errorf("this host was replaced by the one at %s", c.Hosts[id].Peer)
		return nil
	} else if err := s.host.Reconfigure(c); err != nil {
		return err
	}
	s.config.Cluster = c
	for _, r := range s.routers {
		r.Reconfigure(c)
	}
	if s.gossip != nil {
		s.gossip.Reconfigure(c)
	}
	s.config.Log.Info("took a newer cluster file", "revision", c.Revision)
	return nil
}
