package node

import (
	"fmt"
	"slices"
	"time"

	"instep/runtime/record"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

const (
	// A Run takes at most runSteps steps, and one process at most turnSteps in a row.
	runSteps  = 1 << 14
	turnSteps = 1 << 12
	// runBytes ends a Run that has recorded or sent this much.
	runBytes = 4 << 20
	// chainEvery is the number of steps between records of the whole chain.
	chainEvery = 1024
)

// Env is what a node asks of its host.
type Env interface {
	// Random gives 64 random bits.
	Random() uint64
	// Silence is how long a node of the group has not been heard from.
	Silence(node int) time.Duration
	// Consumed says that a step has read a message of a reliable link.
	Consumed(res, sender int, lane record.Lane, m Message)
	// Print shows the text of a print statement.
	Print(text string)
}

// Node schedules a Machine's steps, and keeps its inputs, outputs and recording.
type Node struct {
	tx        Tx
	begin     mark // where the running step began
	machine   Machine
	design    *Design
	role      *Role
	names     []schema.Step
	env       Env
	processes []process
	resources []resource
	awake     bool

	now, booted, deadline time.Duration
	nonce, bootSymbol     uint64
	arrivals              uint64
	steps, events         uint64
	running               int // the step, for errors

	dirty, armed bool
	begun, done  uint64 // flushes
	held         []Output
	heldBodies   []byte
	sorted       int // outputs in the Tx that Release has seen
	released     int // held outputs that may leave
}

type process struct {
	label  int
	asleep bool
	// What it has read since it last changed anything but its label.
	vars      Vars
	resources uint64
	idle      int // steps in a row that changed only its label
}

// New makes node index of a group, in the design's initial state. It takes no step before Boot.
func New(d *Design, index int, env Env) *Node {
	role := d.Schema.Nodes[index].Role
	n := &Node{
		machine: d.New(index), design: d, role: &d.Roles[role], names: d.Schema.Roles[role].Steps,
		env: env, deadline: Never, resources: make([]resource, len(d.Schema.Resources)),
	}
	n.tx.node = n
	n.processes = make([]process, n.role.Processes)
	size := len(d.Schema.Nodes)
	for i, s := range d.Schema.Resources {
		r := &n.resources[i]
		r.index, r.deadline, r.reliable = i, Never, s.Kind == KindReliable
		if r.isLink = r.reliable || s.Kind == KindLink; r.isLink {
			r.streams, r.sent, r.unread = make([]stream, 2*size), make([]uint64, 2*size), make([]int, size)
			for j := range r.streams {
				r.streams[j].sender, r.streams[j].lane = j/2, record.Lane(j%2)
			}
		}
	}
	return n
}

// Machine is the node's state.
func (n *Node) Machine() Machine { return n.machine }

// Nonce is the nonce of the node's boot.
func (n *Node) Nonce() uint64 { return n.nonce }

// Steps is the number of steps taken since New, without replayed ones.
func (n *Node) Steps() uint64 { return n.steps }

// Boot starts the node, after any recovery. It is called once.
func (n *Node) Boot(state record.BootState, now time.Duration) {
	n.machine.Restart()
	n.nonce = NewNonce(n.env.Random())
	n.tx.chain, n.now, n.booted, n.armed = n.nonce, now, now, state == record.Intact
	n.note(record.Event{Tag: record.TagBoot, Nonce: n.nonce, State: state, Value: n.machine.Durable()})
	n.bootSymbol = uint64(max(0, slices.Index(n.design.Schema.Symbols, schema.Literal{Text: state.String()})))
	for i, s := range n.design.Schema.Resources {
		if s.Kind == KindTimer {
			n.rearm(&n.resources[i])
		}
	}
	for i := range n.processes {
		n.processes[i] = process{label: n.machine.Label(i)}
	}
	n.awake = true
}

// Stop records that the node takes no more steps.
func (n *Node) Stop() { n.note(record.Event{Tag: record.TagStop, Value: n.tx.chain}) }

// Recording gives the events since the last call. They are valid until the node is next used.
func (n *Node) Recording() []byte {
	events := n.tx.Rec
	n.tx.Rec = reuse(events)
	return events
}

func (n *Node) note(e record.Event) {
	n.tx.Rec = record.AppendEvent(n.tx.Rec, e)
	n.events++
}

// Runnable reports whether Run may have a step to take, timers aside.
func (n *Node) Runnable() bool { return n.awake && !n.stalled() }

// Run takes steps until none is enabled or the node has had its share. In a
// coarse design it also returns after a durable write. After an error the state
// is undefined, but the recording and outputs of earlier steps are whole.
func (n *Node) Run(now time.Duration) (err error) {
	if n.now = now; now >= n.deadline {
		n.expire()
	}
	if !n.Runnable() {
		return nil
	}
	defer func() {
		if cause := recover(); cause != nil {
			n.tx.rewind(&n.begin)
			err = n.failure(cause)
		}
	}()
	tx := &n.tx
	for budget := runSteps; n.awake; {
		n.awake = false
		for i := range n.processes {
			p := &n.processes[i]
			for turn := turnSteps; !p.asleep && p.label != Done && n.try(i, p); turn-- {
				budget--
				if budget == 0 || len(tx.Rec)+len(tx.bodies) >= runBytes {
					// Favour other branches and processes next time, so that none starves.
					tx.shift++
					n.awake = true
					return nil
				}
				if n.design.Coarse && n.dirty {
					n.awake = true
					return nil
				}
				if turn == 1 {
					n.awake = true
					break
				}
			}
		}
	}
	tx.shift = 0
	return nil
}

func (n *Node) failure(cause any) error {
	step := n.names[n.running]
	if err, ok := cause.(error); ok {
		return fmt.Errorf("%w (step %s of %s)", err, step.Label, step.Process)
	}
	return fmt.Errorf("%v (step %s of %s)", cause, step.Label, step.Process)
}

// try takes a process's step if some way through it has an effect. If not, the process sleeps.
func (n *Node) try(i int, p *process) bool {
	tx, step := &n.tx, p.label
	tx.changed, tx.dirty, tx.touched, tx.points = 0, false, 0, tx.points[:0]
	tx.setMark(&n.begin)
	n.running = step
	for {
		tx.depth = 0
		tx.Rec = wire.AppendUint(tx.Rec, uint64(record.TagStep)+uint64(step))
		if n.machine.Step(tx, step) {
			tx.checkInput()
			p.label = n.machine.Label(i)
			if changed := n.apply(); changed || p.label != step {
				n.commit(p, step, changed)
				return true
			}
		}
		tx.rewind(&n.begin)
		if !tx.advance(0) {
			p.asleep = true
			p.vars |= n.role.Reads[step]
			p.resources |= tx.touched
			return false
		}
	}
}

// apply makes a step's reads and writes of resources final, and reports whether it changed anything but its label.
func (n *Node) apply() bool {
	tx := &n.tx
	var resources uint64
	for _, t := range tx.takes {
		if n.consume(t) {
			resources |= 1 << (t.from.index & 63)
		}
	}
	for i := range tx.effects {
		switch e := &tx.effects[i]; e.kind {
		case rearm:
			n.rearm(&n.resources[e.res])
			resources |= 1 << (e.res & 63)
		case arm:
			n.armed = e.armed
		case show:
			n.env.Print(e.text)
		}
	}
	changed := tx.changed != 0 || resources != 0 || len(tx.effects) > 0 || len(tx.outs) > n.begin.outs
	tx.takes, tx.effects = tx.takes[:0], tx.effects[:0]
	if len(n.processes) > 1 {
		n.wake(tx.changed, resources)
	}
	return changed
}

func (n *Node) commit(p *process, step int, changed bool) {
	tx := &n.tx
	tx.Rec = append(tx.Rec, byte(tx.chain), byte(tx.chain>>8))
	tx.turn++
	n.events++
	if n.steps++; n.steps%chainEvery == 0 {
		n.note(record.Event{Tag: record.TagChain, Value: tx.chain})
	}
	n.dirty = n.dirty || tx.dirty
	for i := n.begin.outs; i < len(tx.outs); i++ {
		o := &tx.outs[i]
		if o.flush = n.begun; n.dirty {
			o.flush++
		}
		if r := &n.resources[o.Resource]; r.isLink {
			sent := &r.sent[o.To*2+int(o.Lane)]
			o.Seq = int64(*sent)
			*sent++
			r.unread[o.To]++
		}
	}
	if changed {
		p.vars, p.resources, p.idle = 0, 0, 0
		return
	}
	// A process that goes round a loop of labels and changes nothing sleeps too.
	p.vars |= n.role.Reads[step]
	p.resources |= tx.touched
	if p.idle++; p.idle > 2*len(n.role.Reads) {
		p.asleep = true
	} else if p.idle > len(n.role.Reads) {
		tx.shift++
	}
}

func (n *Node) wake(vars Vars, resources uint64) {
	for i := range n.processes {
		if p := &n.processes[i]; p.vars&vars != 0 || p.resources&resources != 0 {
			p.asleep, p.vars, p.resources, p.idle = false, 0, 0, 0
			n.awake = true
		}
	}
}
