package storesim

import (
	"cmp"
	"errors"
	"log/slog"
	"strings"
	"time"

	"instep/gateway/protocol"
	"instep/gateway/redis"
	"instep/internal/engine/clients/advisor"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/host"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/internal/ops/resp"
	"instep/runtime/declare"
	"instep/runtime/node"
)

const (
	// Each group of an advised cluster has this many users. Each pauses between its requests, and gives up on a silent node.
	users       = 4
	userPause   = 10 * ms
	userTimeout = time.Second
)

// advised is a cluster whose hosts have advisors, as real ones do, and whose groups have users that follow redirects.
type advised struct {
	*run
	hosts []*advisedHost
	// served has each request that a user has had answered, by group.
	served [][]request
}

type request struct{ began, took time.Duration }

type advisedHost struct {
	table   *hints.Table
	advisor *advisor.Advisor
	inboxes map[int]*inbox // by node
}

// inbox is the front end of a node's port for orders.
type inbox struct {
	book     *declare.OrderBook
	requests []port.Request
	seq      int64
}

func newInbox(d *node.Design, res int) (*inbox, error) {
	resource := d.Schema.Resources[res]
	book, err := declare.NewOrderBook(d.Schema, resource, d.Declared.Ports[resource.Name].Orders)
	return &inbox{book: book}, err
}

func (b *inbox) give(order string, n int64, lineage ...string) {
	if body, takes := b.book.Request(order, n, lineage...); takes {
		b.seq++
		b.requests = append(b.requests, port.Request{Conn: 1, Seq: b.seq, Body: body})
	}
}

func (b *inbox) Requests() (requests []port.Request, closed []int64) {
	requests = b.requests
	b.requests = nil
	return requests, nil
}

func (*inbox) Reply(_, _ int64, _ []byte)      {}
func (*inbox) Tick(time.Duration, port.Status) {}
func (*inbox) Shutdown()                       {}

// startAdvised starts one group in the node layout, or one for each host in the host layout, and lets its users run for a while.
func (s Store) startAdvised(seed uint64, layout deploy.Layout) (*advised, error) {
	w := sim.NewWorld(seed)
	w.Steady = true
	w.Latency = ms
	replicas := len(s.Design.Schema.Nodes)
	plan := deploy.Plan{Groups: replicas, Replicas: replicas, Layout: layout, Hosts: replicas, Port: 7000}
	if layout == deploy.NodeLayout {
		plan.Groups = 1
	}
	file, err := deploy.Place(plan)
	if err != nil {
		return nil, err
	}
	a := &advised{run: &run{file: file}, hosts: make([]*advisedHost, len(file.Hosts)), served: make([][]request, file.Groups)}
	a.Cluster = w.NewCluster(file, func(cfg *host.Config) {
		cfg.Design = s.Design
		cfg.Retain = keepAll
		a.equip(cfg)
	})
	a.Booted = func(id int) {
		a.hosts[id].advisor = advisor.New(file, id, a.Machines[id].Host, a.hosts[id].table, slog.New(slog.DiscardHandler))
	}
	a.Stepped = a.advise
	a.StartAll()
	if !a.Until(recoveryTime, a.whole) {
		return nil, cmp.Or(a.Err, errors.New("a new cluster does not serve"))
	}
	for group := range file.Groups {
		for range users {
			u := &user{advised: a, group: group, key: a.newTag(group).name}
			u.connect(file.Group(group)[0].Client)
			u.ask(a.Now())
		}
	}
	a.Run(3 * time.Second)
	return a, a.Err
}

// equip gives a starting host its front ends.
func (a *advised) equip(cfg *host.Config) {
	h := &advisedHost{table: hints.NewTable(a.file.Groups), inboxes: map[int]*inbox{}}
	a.hosts[cfg.Host] = h
	d := cfg.Design
	var router *redis.Router
	cfg.Frontend = func(n deploy.Node, res int) (port.Frontend, error) {
		resource := d.Schema.Resources[res]
		declared := d.Declared.Ports[resource.Name]
		if d.Settings[res].Protocol == protocol.Orders {
			box, err := newInbox(d, res)
			h.inboxes[n.ID] = box
			return box, err
		}
		codec, err := redis.NewCodec(d.Schema, resource, declared)
		if err != nil {
			return nil, err
		}
		router = cmp.Or(router, redis.NewRouter(cfg.Net, cfg.Cluster, h.table, codec))
		return router.Open(n)
	}
}

// advise gives a host's nodes its advisor's orders. It also spreads the host's hints, which real hosts do by datagrams.
func (a *advised) advise(id int) {
	h := a.hosts[id]
	for group := range a.file.Groups {
		leader, term := h.table.Leader(group)
		for _, other := range a.hosts {
			if other != nil {
				other.table.Announce(group, leader, term)
			}
		}
	}
	for _, order := range h.advisor.Plan(a.Now()) {
		h.inboxes[a.file.NodesOn(id)[order.Slot].ID].give(order.Name, int64(order.Index+1))
	}
}

// user reads and writes one key, one request at a time.
type user struct {
	*advised
	group  int
	key    string
	addr   string
	caller *caller
}

func (u *user) connect(addr string) {
	if u.caller != nil {
		u.caller.close()
	}
	u.addr = addr
	u.caller = u.newCaller(addr)
}

// ask makes an attempt at a request that began at some time.
func (u *user) ask(began time.Duration) {
	words := []string{"GET", u.key}
	if u.Rand.IntN(4) == 0 {
		words = []string{"SET", u.key, "v"}
	}
	over := false
	conclude := func(reply string, _ time.Duration) {
		if over {
			return
		}
		over = true
		if reply != "" && reply[0] != '-' {
			u.served[u.group] = append(u.served[u.group], request{began, u.Now() - began})
			u.After(u.About(userPause), func() { u.ask(u.Now()) })
			return
		}
		_, next := resp.Classify(strings.TrimPrefix(reply, "-"))
		u.connect(cmp.Or(next, u.otherNode()))
		u.ask(began)
	}
	u.caller.call(words, conclude)
	u.After(userTimeout, func() { conclude("", 0) })
}

func (u *user) otherNode() string {
	for {
		if n := u.file.Group(u.group)[u.Rand.IntN(u.file.Replicas)]; n.Client != u.addr {
			return n.Client
		}
	}
}

// since gives the latencies of the requests that began after a time. A group that is not being served counts with its wait so far.
func (a *advised) since(from time.Duration) (times []time.Duration) {
	for _, served := range a.served {
		for _, r := range served {
			if r.began >= from {
				times = append(times, r.took)
			}
		}
		last := served[len(served)-1]
		times = append(times, a.Now()-last.began-last.took)
	}
	return times
}

// leads reports whether a host has a node that takes itself for a leader.
func (a *advised) leads(id int) bool {
	for status := range a.Machines[id].Host.Loads() {
		if status.Role == port.Leader {
			return true
		}
	}
	return false
}

// terms is the sum of the groups' highest terms, which each election raises.
func (a *advised) terms() (sum int64) {
	for group := range a.file.Groups {
		_, term := a.hosts[1].table.Leader(group)
		sum += term
	}
	return sum
}
