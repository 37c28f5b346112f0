package conform

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/host"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/runtime/node"
)

const (
	// busyTime is how long clients send for, once under faults and once after them.
	busyTime = 200 * time.Millisecond
	// Hosts connect within connectTime of their start, and within healTime of the last fault.
	connectTime = 300 * time.Millisecond
	healTime    = 3 * time.Second
	// quietTime without a change makes a run idle. Every timer of a drawn design is much shorter.
	quietTime = 700 * time.Millisecond
)

// run is a compiled design in the simulator, with one host for each node.
type run struct {
	*sim.Cluster
	design   *Design
	compiled *node.Design
	file     *deploy.Cluster
	nodes    []*realNode
	clients  clients

	trace      []*event
	lastChange time.Duration
	failed     bool // a step has, which ends the trace
}

// realNode is what a run knows of one node.
type realNode struct {
	observer  *observer
	listeners []*listener
	// struck names the model's steps that may explain its end, and struckAgain
	// those for what has happened since, while it was down or recovering.
	struck, struckAgain []string
}

// simulate runs a design, with or without faults, and gives what it did.
func simulate(design *Design, compiled *node.Design, seed uint64, faults bool) ([]*event, error) {
	w := sim.NewWorld(seed)
	size := len(compiled.Schema.Nodes)
	file, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: size, Layout: deploy.NodeLayout, Port: 7000, Ports: len(design.fronts)})
	if err != nil {
		return nil, err
	}
	file.ID = "conform"
	file.Secret = "secret"
	r := &run{design: design, file: file}
	for range size {
		r.nodes = append(r.nodes, &realNode{})
	}
	r.observe(compiled)
	retain := pick[int64](w.Rand, 16<<10, 64<<10)
	r.Cluster = w.NewCluster(file, func(cfg *host.Config) {
		cfg.Design = r.compiled
		cfg.Retain = retain
		r.openFronts(cfg)
	})
	r.Booted = r.booted
	r.Stepped = r.pumpChannels
	w.Latency = pick(w.Rand, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond)
	for _, m := range r.Machines {
		m.Disk.Latency = pick(w.Rand, 200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond)
	}
	r.clients.begin(r)
	err = r.play(faults)
	trace := slices.DeleteFunc(r.trace, func(e *event) bool { return e.void })
	markLosable(trace)
	return trace, err
}

func (r *run) play(faults bool) error {
	r.StartAll()
	if faults {
		r.clients.work()
		heal := r.strikeFor(busyTime)
		r.Run(busyTime)
		heal()
		r.Run(healTime)
	} else {
		r.Run(connectTime)
	}
	r.log(&event{kind: calmEvent})
	r.clients.work()
	r.Run(busyTime)
	r.lastChange = r.Now()
	rests := r.Until(10*quietTime, func() bool { return r.Now() > r.lastChange+quietTime })
	switch {
	case r.failed:
		return nil
	case !rests:
		return cmp.Or(r.Err, errors.New("the nodes do not come to rest"))
	}
	orders, err := r.clients.rest()
	r.log(&event{kind: idleEvent, orders: orders})
	return cmp.Or(r.Err, err)
}

// observe makes r.compiled, whose machines report to r.
func (r *run) observe(compiled *node.Design) {
	observed := *compiled
	observed.New = func(i int) node.Machine {
		role := &compiled.Schema.Roles[compiled.Schema.Nodes[i].Role]
		r.nodes[i].observer = &observer{Machine: compiled.New(i), run: r, index: i, role: role}
		return r.nodes[i].observer
	}
	r.compiled = &observed
}

func (r *run) log(e *event) *event {
	if !r.failed {
		e.time = r.Now()
		r.trace = append(r.trace, e)
	}
	return e
}

func (r *run) hostOf(index int) int { return r.file.Nodes[index].Host }

func (r *run) indexOn(host int) int { return r.file.NodesOn(host)[0].Index }

func (r *run) roleOf(index int) *role { return r.design.roles[r.compiled.Schema.Nodes[index].Role] }

// booted logs the faults from which a node has come back.
func (r *run) booted(host int) {
	index := r.indexOn(host)
	n := r.nodes[index]
	n.observer.begin()
	r.lastChange = r.Now()
	if n.struck != nil {
		r.log(&event{kind: faultEvent, node: index, faults: n.struck})
	}
	if n.struckAgain != nil {
		r.log(&event{kind: faultEvent, node: index, faults: n.struckAgain, optional: true})
	}
	r.log(&event{kind: bootEvent, node: index, states: slices.Clone(n.observer.states), durable: n.observer.durable})
	for _, l := range n.listeners {
		if l.front.kind != portFront {
			r.log(&event{kind: clientEvent, node: index, order: order{op: opReset, front: l.front.name, node: index}})
		}
	}
	n.struck = nil
	n.struckAgain = nil
}

// fail notes what no behaviour of any model could explain.
func (r *run) fail(format string, args ...any) {
	if r.Err == nil {
		r.Err = fmt.Errorf(format, args...)
	}
}
