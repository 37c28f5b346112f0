package serve

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"instep/gateway/jsonport"
	"instep/gateway/protocol"
	"instep/internal/engine/clients/advisor"
	"instep/internal/engine/clients/balance"
	"instep/internal/engine/clients/front"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/host"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/budget"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/freshness"
	"instep/internal/engine/process/handover"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/outlet"
	"instep/internal/engine/process/placement"
	"instep/internal/engine/process/tune"
	"instep/internal/engine/process/versions"
	"instep/runtime/node"
	"instep/runtime/schema"
)

// server is a running host. Its fields belong to the loop's thread; others use do.
type server struct {
	messages *outlet.Outlet
	config   host.Config
	machine  machine.Machine
	started  time.Time
	host     *host.Host
	calls    chan func()
	core     *tune.CoreGauge // nil if the loop is pinned

	hasToolsConsent bool // to a loss; it ends with this process

	recalls chan struct{} // takes an order to restart while the host waits for other machines
	// errands takes calls to a host that waits in a full stop, and so has no loop.
	errands  chan func()
	tookOver chan struct{} // closed once it waits for none

	lock        *machine.Held
	absent      []string // machines that a change of design does not wait for
	listenHost  string   // see that function
	health      *health  // any goroutine may use it
	comparison  *comparison
	contact     *contact
	nextSample  time.Duration
	troubles    troubles
	referee     freshness.Referee
	hearing     freshness.Hearing
	unheardAt   time.Duration // when its outputs were found to have waited long for that, or 0
	lives       *freshness.Lives
	stopTelling func() // nil unless it tells referees its positions
	parent      *handover.Parent
	reclaims    atomic.Bool         // its next attempt to arrive is to fetch a kept copy
	registry    *freshness.Registry // nil unless it uses seals

	pinned  bool         // the loop has a core of its own, and none to spare
	mayPart bool         // the clients may get a thread of their own
	front   *front.Front // nil if they may not
	policy  front.Policy

	memory *budget.Gauge
	source *mirror.Source // nil if nobody reads the log
	shares ownShares
	// streams is those of the log to keepers.
	streams lasting

	clientNet netio.Net
	seats     *quota.Clients
	leaders   *hints.Table
	gossip    *hints.Gossip
	own       []deploy.Node           // by slot
	advisor   *advisor.Advisor        // nil if leaders stay where they are
	balancer  *balance.Balancer       // nil if load moves none
	routers   map[int]protocol.Router // by resource
	gateways  []port.Frontend         // of those routers
	orders    map[int]*operator       // by node
	channels  []nodeChannel
	closers   []func() // of what outlives the host, in the order of opening

	program Program            // zero unless the host is embedded
	callers map[string]*caller // the program's, by resource
	stopped chan struct{}

	leaving atomic.Int32 // how many turns to restart it has taken, or is testing
	drain   *drain       // nil until it is told to stop
	halt    bool
	again   bool  // start again after stopping
	failure error // why it halts, if not because it was told to
}

// newServer takes a host's lock and opens its disk.
func newServer(d *node.Design, m machine.Machine, o options, log *slog.Logger) (*server, error) {
	if h := m.Hosts[o.id]; o.generation != 0 && o.generation != h.Generation {
		return nil, replaced(h)
	} else if h.Stage == placement.Closed {
		return nil, errClosed
	}
	lock, err := machine.Lock(m.Dir, machine.HostLock(o.id))
	if err != nil {
		return nil, err
	}
	messages := outlet.New(log)
	log = messages.Logger().With("host", o.id)
	if !m.Local() {
		inForce := versions.Folder{Cluster: m.Cluster}.InForce(m.Wanted())
		if err := errors.Join(m.RecallCredentials(), m.DropUndone(inForce)); err != nil {
			log.Warn("cannot tell whether the cluster file is an earlier one", "reason", err)
		}
	}
	comparison := newComparison(m, o.id, o.absent, log)
	comparison.askAll()
	m.Settings = m.Current().Settings
	o.Format = versions.Folder{Cluster: m.Cluster}.Format(context.Background(), d.Schema.Hash)
	o.Retain = m.RetainMiB << 20
	o.DiskBudget = m.DiskMiB << 20
	o.DiskSharers = diskSharers(m.Cluster, o.id)
	s := &server{
		messages: messages,
		config:   host.Config{Design: d, Cluster: m.Cluster, Host: o.id, Log: log, Options: o.Options, TimeOfDay: newTimeOfDay(log)},
		machine:  m, started: time.Now(), calls: make(chan func(), 16), stopped: make(chan struct{}),
		routers: map[int]protocol.Router{}, orders: map[int]*operator{}, closers: []func(){messages.Flush, lock.Release},
		recalls: make(chan struct{}), errands: make(chan func()), tookOver: make(chan struct{}),
		lock: lock, absent: o.absent, health: newHealth(m.NodesOn(o.id)), troubles: troubles{spells: map[int]*spell{}},
	}
	s.parent = &handover.Parent{Cluster: m.Cluster, ID: o.id}
	s.comparison = comparison
	s.contact = newContact(comparison, m.Replicas > 1 && d.Declared.Status.Leader != "" && d.Declared.Status.Trusted != "")
	s.closers = append(s.closers, s.comparison.stop)
	if err := s.openDisk(); err != nil {
		s.close()
		return nil, err
	}
	kept, err := s.parent.Keep()
	if err != nil {
		s.close()
		return nil, fmt.Errorf("cannot set aside the data of the nodes that have left without it: %w", err)
	} else if kept != nil {
		s.config.Log.Warn(handover.KeptMessage, "folders", kept)
	}
	return s, nil
}

func (s *server) close() {
	for _, closer := range slices.Backward(s.closers) {
		closer()
	}
	close(s.stopped)
}

// stop ends the loop, at once or after draining. Any goroutine may call it.
func (s *server) stop(halt bool) {
	_ = s.do(context.Background(), func() {
		s.again = false
		s.halt = s.halt || halt
		s.startDrain(stopTimeout)
	})
}

// serve runs the open host until it is told to stop.
func (s *server) serve() error {
	for !s.halt && (s.drain == nil || !s.drained()) {
		if s.host.Step() != nil {
			break // Stop gives the error
		}
		s.sampleHealth()
		s.watchTroubles()
		for len(s.calls) > 0 {
			s.joinClients()
			(<-s.calls)()
		}
		s.shareWork()
		s.advise()
		s.pumpChannels()
		if s.program.Idle != nil {
			if err := s.program.Idle(); err != nil {
				s.halt = true
				s.failure = err
			}
		}
	}
	s.health.enter(admin.Stopping, "")
	if err := errors.Join(s.host.Stop(), s.failure); err != nil {
		return err
	}
	if err := s.pack(s.machine.Current()); err != nil {
		return err
	}
	s.leaveSeal()
	s.config.Log.Info("stopped")
	return nil
}

// open recovers the host and starts to listen. Clients are refused until it can answer them, except
// that a founding host, which has nothing to recover, listens first, so that a port in use leaves its disk untouched.
func (s *server) open(ctx context.Context, routes map[int]string) error {
	c := s.config.Cluster
	id := s.config.Host
	d := s.config.Design
	ticket, err := s.machine.ReadTicket(id)
	if err != nil {
		return err
	}
	s.config.Found = ticket != ""
	s.config.Needs.Data = s.config.Needs.Data && !s.config.Found
	if err := s.packLate(ctx); err != nil {
		return err
	} else if err := s.requireHome(); err != nil {
		return err
	}
	if err := s.openLives(); err != nil {
		return err
	} else if err := s.openRegistry(); err != nil {
		return err
	}
	s.listenHost = listenHost(c, id)
	if s.listenHost != "" {
		s.config.Log.Info("the machine's own name resolves to a loopback address, so it listens on every address", "peer", c.Hosts[id].Peer)
	}
	peers := len(c.Peers(id))
	if d.Schema.HasMail() {
		peers = len(c.Hosts) - 1
	}
	// Beside its own and its nodes' ports for clients, a host listens for peers, hints and tools.
	s.seats = quota.NewClients(peers, (len(c.NodesOn(id))+1)*len(clientPorts(d))+3)
	if err := s.openNet(routes); err != nil {
		return err
	}
	s.watchMemory()
	s.leaders = hints.NewTable(c.Groups)
	s.config.Leaders = s.leaders
	frontends := map[[2]int]port.Frontend{}
	supplied := map[[2]int]node.Supplied{}
	s.config.Failed = s.nodeFailed
	s.config.Supply = func(n deploy.Node, res int) (node.Supplied, error) { return supplied[[2]int{n.ID, res}], nil }
	s.config.Frontend = func(n deploy.Node, res int) (_ port.Frontend, err error) {
		key := [2]int{n.ID, res}
		if frontends[key] == nil {
			frontends[key], err = s.openPort(n, res, d.Schema.Resources[res])
		}
		return frontends[key], err
	}
	for _, n := range c.NodesOn(id) {
		if err := s.openExternal(n, supplied); err != nil {
			return err
		}
		for res, resource := range d.Schema.Resources {
			if resource.Kind == node.KindPort && s.config.Found {
				if _, err := s.config.Frontend(n, res); err != nil {
					return err
				}
			}
		}
	}
	s.openSource()
	err = s.openAdmin()
	if err == nil && (d.Schema.HasMail() || slices.ContainsFunc(d.Settings, func(r node.Settings) bool { return protocol.ByName[r.Protocol] != nil })) {
		if s.gossip, err = hints.Spread(s.leaders, c, id, s.listenAddr(c.Hosts[id].Peer), s.health.ailments); err == nil {
			s.closers = append(s.closers, s.gossip.Close)
		}
	}
	if err == nil {
		err = s.arrive(ctx)
	}
	if err == nil {
		err = s.awaitReferees(ctx, ticket)
	}
	if err == nil {
		err = s.register(ctx)
	}
	if err == nil {
		err = s.takeOver(ctx)
	}
	if err != nil {
		return err
	}
	if err := s.findCompany(ctx); err != nil {
		return err
	}
	s.comparison.ask()
	s.config.MaxRun = maxRun
	s.config.RealTime = true
	s.config.IsHeard = s.isHeard
	if s.keepsAnything(c.NodesOn(id)) {
		s.config.Lives = s.lives
	}
	if s.host, err = host.New(s.config); err != nil {
		return err
	}
	// The boot is on disk, and no node has taken a step. A host that ends before this can still be founded.
	if err := s.noteBoot(); err != nil {
		return err
	}
	s.openSignposts()
	err = s.startSource()
	s.followMemory()
	s.startAdvice()
	s.followSettings()
	s.untilClosed(s.followComparison)
	s.config.Log.Info("started", "pid", os.Getpid(), "took", time.Since(s.started))
	tune.Recovered()
	go releaseRecovery()
	return err
}

// findCompany comes just before a boot. A founding host has had no earlier life, so it does not wait for answers.
func (s *server) findCompany(ctx context.Context) (err error) {
	if !s.config.Found {
		s.config.Beside, err = s.machine.Company(ctx, s.config.Design.Schema, s.config.Host)
	}
	return err
}

// releaseRecovery gives back the pages of the files that recovery read, which a calm heap would keep for
// minutes. A forced collection spins while it waits for a core, so it is not worth it for a small heap.
func releaseRecovery() {
	const worthwhile = 16 << 20
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	if memory.HeapSys-memory.HeapReleased >= worthwhile {
		debug.FreeOSMemory()
	}
}

// clientPorts is the resources of a design that listen for clients, in the order of their addresses.
func clientPorts(d *node.Design) (ports []int) {
	for res, resource := range d.Schema.Resources {
		if resource.Kind == node.KindPort && d.Settings[res].Protocol != protocol.Orders || isChannel(d.Settings[res]) {
			ports = append(ports, res)
		}
	}
	return ports
}

// openJSON opens a port or a channel for clients that speak JSON, or for the embedding program.
func (s *server) openJSON(n deploy.Node, res int, resource schema.Resource) (port.Frontend, error) {
	d := s.config.Design
	if s.callers != nil {
		s.callers[resource.Name] = newCaller(resource)
		return s.callers[resource.Name], nil
	}
	p, err := jsonport.Open(s.clientNet, s.seats, n.ClientAddr(slices.Index(clientPorts(d), res)), s.config.Cluster.PasswordCheck(), d.Schema, resource)
	if err != nil {
		return nil, err
	}
	return s.onLoop(p), nil
}

func (s *server) openPort(n deploy.Node, res int, resource schema.Resource) (_ port.Frontend, err error) {
	d := s.config.Design
	switch name := d.Settings[res].Protocol; {
	case name == "" || name == protocol.JSON:
		return s.openJSON(n, res, resource)
	case name == protocol.Orders:
		s.orders[n.ID], err = newOperator(d, resource)
		return s.orders[n.ID], err
	case protocol.ByName[name] == nil:
		return nil, fmt.Errorf("port %s: there is no protocol %q", resource.Name, name)
	}
	return s.openGateway(n, res)
}

// router gives that of a port for declared commands.
func (s *server) router(res int) (protocol.Router, error) {
	d := s.config.Design
	if resource := d.Schema.Resources[res]; s.routers[res] == nil {
		newRouter, err := protocol.ByName[d.Settings[res].Protocol](d.Schema, resource, d.Declared.Ports[resource.Name])
		if err != nil {
			return nil, err
		}
		s.routers[res] = newRouter(protocol.Host{Net: s.clientNet, Cluster: s.config.Cluster, Leaders: s.leaders, Clients: s.seats,
			Port: slices.Index(clientPorts(d), res), Status: d.Declared.Status})
	}
	return s.routers[res], nil
}

// openSignposts lets a proxy that has missed all moves find the cluster by a machine that has lost its nodes.
func (s *server) openSignposts() {
	c, d := s.config.Cluster, s.config.Design
	first, isLeft := c.LeftAddress(s.config.Host)
	for k, res := range clientPorts(d) {
		if !isLeft || protocol.ByName[d.Settings[res].Protocol] == nil {
			continue
		}
		r, err := s.router(res)
		if err == nil {
			err = r.OpenSignpost(deploy.Node{Client: first}.ClientAddr(k))
		}
		if err != nil {
			s.config.Log.Warn("cannot tell proxies where the nodes have gone", "reason", err)
		}
	}
}

// openGateway opens a port for declared commands.
func (s *server) openGateway(n deploy.Node, res int) (port.Frontend, error) {
	r, err := s.router(res)
	if err != nil {
		return nil, err
	}
	g, err := r.Open(n)
	if err != nil {
		return nil, err
	}
	s.gateways = append(s.gateways, s.onLoop(g))
	return s.gateways[len(s.gateways)-1], nil
}

// do runs f on the loop's thread, between two iterations. After an error f may still run.
func (s *server) do(ctx context.Context, f func()) error {
	done := make(chan struct{})
	select {
	case s.calls <- func() { f(); close(done) }:
		s.config.Net.Wake()
	case <-s.stopped:
	case <-ctx.Done():
	}
	select {
	case <-done:
		return nil
	case <-s.stopped:
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

func replaced(by deploy.Host) error {
	return fmt.Errorf("this host was replaced by the one at %s", by.Peer)
}

// reconfigure follows a newer cluster file.
func (s *server) reconfigure(c *deploy.Cluster) error {
	old := s.config.Cluster
	id := s.config.Host
	if c.Revision <= old.Revision {
		return nil
	} else if c.Hosts[id].Generation != old.Hosts[id].Generation {
		s.halt, s.again, s.failure = true, false, replaced(c.Hosts[id])
		return nil
	} else if s.mustRestartFor(c) && s.host == nil {
		s.failure = errRecalled
		return nil
	} else if s.mustRestartFor(c) {
		s.again = s.again || s.drain == nil
		s.startDrain(stopTimeout)
		return nil
	}
	if s.host != nil { // there is none while it waits in a full stop
		if err := s.host.Reconfigure(c); err != nil {
			return err
		} else if now := (freshness.Host{Machine: machine.Machine{Cluster: c}, ID: id}); !now.HasRefereesOf(old) {
			s.tellReferees(c)
		}
	}
	if s.advisor != nil {
		s.advisor.Reconfigure(c)
	}
	if s.balancer != nil {
		s.balancer.Reconfigure(c, id)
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
