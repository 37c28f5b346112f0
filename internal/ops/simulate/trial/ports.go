package trial

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"instep/gateway/jsonport"
	"instep/gateway/protocol"
	"instep/internal/engine/clients/channel"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/host"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/process/deploy"
	"instep/internal/ops/workload"
	"instep/runtime/declare"
	"instep/runtime/node"
)

// nodeChannel is a channel of one node.
type nodeChannel struct {
	*channel.Channel
	node int
}

// connect gives a host that is about to start the real front ends of its ports and channels.
func (r *run) connect(cfg *host.Config) {
	d := r.design
	seats := quota.NewClients(0, 0)
	nth := func(res int) int {
		return slices.IndexFunc(r.plan.Description.Ports, func(p workload.Port) bool { return p.Index == res })
	}
	openJSON := func(n deploy.Node, res int) (port.Frontend, error) {
		return jsonport.Open(cfg.Net, seats, n.ClientAddr(nth(res)), nil, d.Schema, r.plan.Description.Ports[nth(res)].Resource)
	}
	cfg.Frontend = func(n deploy.Node, res int) (port.Frontend, error) {
		resource := d.Schema.Resources[res]
		name := d.Settings[res].Protocol
		if name == protocol.Orders {
			return NewMover(d, res, r.Rand, func() int { return r.moveOdds })
		} else if protocol.ByName[name] == nil {
			return openJSON(n, res)
		}
		newRouter, err := protocol.ByName[name](d.Schema, resource, d.Declared.Ports[resource.Name])
		if err != nil {
			return nil, err
		}
		return newRouter(protocol.Host{Net: cfg.Net, Cluster: cfg.Cluster, Leaders: hints.NewTable(cfg.Cluster.Groups),
			Clients: seats, Port: nth(res), Status: d.Declared.Status}).Open(n)
	}
	r.channels[cfg.Host] = nil
	cfg.Supply = func(n deploy.Node, res int) (_ node.Supplied, err error) {
		for _, c := range r.channels[cfg.Host] {
			if slices.Contains(c.Resources, res) {
				return c.Channel, nil
			}
		}
		for _, p := range r.plan.Description.Ports {
			if p.Kind == node.KindPort {
				continue
			}
			if c := channel.New(d, p.Index); slices.Contains(c.Resources, res) {
				c.Frontend, err = openJSON(n, p.Index)
				r.channels[cfg.Host] = append(r.channels[cfg.Host], nodeChannel{c, n.ID})
				return c, err
			}
		}
		return nil, fmt.Errorf("nothing supplies %s", d.Schema.Resources[res].Name)
	}
	cfg.Failed = func(n deploy.Node, err error) {
		if r.Err == nil {
			r.Err = fmt.Errorf("a step failed: %w", err)
			r.tell("a step of node %d fails", n.ID)
		}
	}
}

func (r *run) pumpChannels(host int) {
	h := r.Machines[host].Host
	for _, c := range r.channels[host] {
		if c.Pump(h.Net.Now()) {
			h.Notify(c.node, c.Resources[0])
			h.Net.Wake()
		}
	}
}

// mover is a port for orders that now and then tells its node to hand over to any other, as a balancer would.
type mover struct {
	book     *declare.OrderBook
	rand     *rand.Rand
	odds     func() int
	nodes    int
	seq      int64
	requests []port.Request
}

// NewMover makes the front end of a port for orders. It gives one at one tick in odds(), or none while that is 0.
func NewMover(d *node.Design, res int, r *rand.Rand, odds func() int) (port.Frontend, error) {
	resource := d.Schema.Resources[res]
	book, err := declare.NewOrderBook(d.Schema, resource, d.Declared.Ports[resource.Name].Orders)
	return &mover{book: book, rand: r, odds: odds, nodes: len(d.Schema.Nodes)}, err
}

func (m *mover) Tick(time.Duration, port.Status) {
	if odds := m.odds(); odds == 0 || m.rand.IntN(odds) > 0 {
		return
	}
	// Ids usually count from 1, so one of these is no node's.
	if body, takes := m.book.Request(declare.Move, int64(m.rand.IntN(m.nodes+1))); takes {
		m.seq++
		m.requests = append(m.requests, port.Request{Conn: 1, Seq: m.seq, Body: body})
	}
}

func (m *mover) Requests() (requests []port.Request, closed []int64) {
	requests = m.requests
	m.requests = nil
	return requests, nil
}

func (*mover) Reply(_, _ int64, _ []byte) {}
func (*mover) Shutdown()                  {}
