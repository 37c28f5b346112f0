// Package peer is what the hand-written stores share: instep's own gateway,
// sockets and table, and the batching of requests. An Engine adds consensus.
// The stores run GET and SET, and never restart: they write all that a
// recovery would need, but have no code to read it.
package peer

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"instep/gateway/redis"
	"instep/internal/engine/clients/balance"
	"instep/internal/engine/clients/front"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/tune"
)

const tickEvery = 20 * time.Millisecond

// Tuning is the settings that both stores have.
type Tuning struct {
	Pace       time.Duration `help:"The least time from one turn of the loop to the next."`
	Proposals  int           `default:"4" help:"The most batches of writes that a group has in flight."`
	Pin        bool          `help:"Keep each host's loop on a core of its own."`
	Interleave bool          `default:"true" negatable:"" help:"Let a pinned loop look at its peers between its replies, as instep's does."`
	KeepSlot   bool          `default:"true" negatable:"" help:"Keep the loop's place in Go's scheduler while it waits, as instep's hosts do."`
	Balance    bool          `default:"true" negatable:"" help:"Move leaders off busy hosts, by instep's own rule."`
	Apart      bool          `help:"Give the clients a thread of their own, as instep's hosts do when they are busy and a core is spare."`
	Coalesce   bool          `default:"true" negatable:"" help:"Leave out of an entry each write that a later one in it overwrites."`
	Ride       bool          `help:"Let a batch of writes confirm the reads that came with it, in place of a ReadIndex round."`
}

// Engine replicates the groups of one host. All its methods are called on the
// host's thread, and it calls those of Replica on that thread only.
type Engine interface {
	// Propose appends an entry to a group's log. It keeps data.
	Propose(r *Replica, data []byte)
	// Confirm asks a majority whether r still leads, and then calls r.Confirmed(round).
	Confirm(r *Replica, round uint64)
	// Move asks r's leader to hand over to the replica with this index.
	Move(r *Replica, index int)
	// Work does all that can be done without waiting.
	Work() error
	// Tick is called every 20 ms.
	Tick(now time.Duration)
}

// Host is one process, with one replica of many groups.
type Host struct {
	Tuning
	Cluster  *deploy.Cluster
	ID       int
	Net      netio.Net
	Waker    int // an eventfd that ends a Poll of Net
	Replicas []*Replica

	front    *front.Front // nil unless Apart
	engine   Engine
	balancer *balance.Balancer
	reply    []byte
	run      port.Run // of replies, while a replica serves its queue
	args     redis.Request
	latest   [2048]*request // by the hash of a key: a batch's last write of it
}

// NewHost opens a host's ports for clients.
func NewHost(dir string, id int, tuning Tuning) (*Host, error) {
	c, err := deploy.Load(dir)
	if err != nil {
		return nil, err
	}
	h := &Host{Tuning: tuning, Cluster: c, ID: id}
	clients, err := h.openNet()
	if err != nil {
		return nil, err
	}
	leaders := hints.NewTable(c.Groups)
	gossip, err := hints.Spread(leaders, c, id, c.Hosts[id].Peer, func() hints.Ailments { return hints.Ailments{} })
	if err != nil {
		return nil, err
	}
	h.balancer = balance.New(c, id, gossip)
	router := redis.NewRouter(clients, c, leaders, redis.Plain())
	for _, n := range c.NodesOn(id) {
		r := &Replica{Node: n, Place: len(h.Replicas), host: h, batch: 1, heir: -1, ready: true}
		if r.gateway, err = router.Open(n); err != nil {
			return nil, err
		}
		if h.Apart {
			r.gateway = h.front.Port(r.gateway)
		}
		if f, ok := r.gateway.(port.Flagging); ok {
			f.FlagAt(&r.ready)
		}
		h.Replicas = append(h.Replicas, r)
	}
	return h, nil
}

// openNet sets the loop's Net, and gives the clients'.
func (h *Host) openNet() (netio.Net, error) {
	loop, err := netio.NewEpoll()
	if err != nil {
		return nil, err
	}
	h.Net, loop.KeepSlot = loop, h.KeepSlot && runtime.GOMAXPROCS(0) >= 3
	loop.LookTwice = true
	loop.Interleave = h.Interleave && h.Pin && !h.Apart && h.Pace == 0
	h.Waker = loop.Waker()
	if !h.Apart {
		return loop, nil
	}
	clients, err := netio.NewEpoll()
	if err != nil {
		return nil, err
	}
	clients.KeepSlot = loop.KeepSlot
	clients.LookTwice = true
	h.front, err = front.New(loop, clients, clients)
	h.Net = h.front
	return clients, err
}

// Run serves until ctx ends.
func (h *Host) Run(ctx context.Context, engine Engine) error {
	h.engine = engine
	if h.Pin {
		if _, err := tune.Pin(h.ID); err != nil {
			return err
		}
		tune.GiveWay(unix.Gettid())
	}
	for nextTick := time.Duration(0); ; {
		start := time.Now()
		h.Net.Poll(nextTick - h.Net.Now())
		if now := h.Net.Now(); now >= nextTick {
			nextTick = now + tickEvery
			if ctx.Err() != nil {
				return nil
			}
			engine.Tick(now)
			for _, r := range h.Replicas {
				r.tick(now)
			}
			if h.Balance && h.balancer.Due(now) {
				h.rebalance(now)
			}
		}
		// Answers first, so that the batches that they make room for leave in this turn.
		if err := engine.Work(); err != nil {
			return err
		}
		for _, r := range h.Replicas {
			r.take()
		}
		if err := engine.Work(); err != nil {
			return err
		}
		h.Net.Flush()
		if h.Apart {
			h.front.Part()
		}
		if h.Pace > 0 {
			nap(h.Pace - time.Since(start))
		}
	}
}

func (h *Host) rebalance(now time.Duration) {
	var nodes []balance.Node
	for _, r := range h.Replicas {
		nodes = append(nodes, balance.Node{Leads: r.status.Serving, Requests: r.requests})
	}
	for _, move := range h.balancer.Plan(now, balance.CPU(), nodes) {
		h.Replicas[move.Slot].heir = move.To
	}
}

// nap sleeps on this thread: the runtime's timers are too coarse.
func nap(d time.Duration) {
	if ts := unix.NsecToTimespec(int64(d)); d > 0 {
		_ = unix.Nanosleep(&ts, nil)
	}
}
