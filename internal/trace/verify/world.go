package verify

import (
	"slices"

	"instep/internal/engine/disk/record"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/internal/trace/replay"
	"instep/runtime/schema"
)

// This file makes a seat an replay.World: it answers a step's choices and reads
// from the recording, and checks the answers that need no other node.

var requestShape = value.Shape("body", "conn", "seq")

// whole fails the step if its record could not be read.
func (n *seat) whole(s ir.Stmt) {
	if n.in.Bad() {
		replay.Reject(s, "the step's record does not hold what the design reads here")
	}
}

// reader compiles the reading of a recorded value.
func (n *seat) reader(s ir.Stmt, t *schema.Type) func() value.Value {
	if t == nil {
		return func() value.Value {
			replay.Reject(s, "the recorded program reads nothing here")
			return value.None
		}
	}
	decode := newDecoder(t, n.model.symbols)
	return func() value.Value {
		v := decode(&n.in, n.arena)
		n.whole(s)
		return v
	}
}

// Either implements replay.World.
func (n *seat) Either(_ *ir.Step, s *ir.Either) func() int {
	return func() int {
		if branch := n.branch; branch != record.NoBranch {
			n.branch = record.NoBranch
			return branch
		}
		branch := n.in.Uint()
		n.whole(s)
		return int(min(branch, 1<<30))
	}
}

// Choose implements replay.World.
func (n *seat) Choose(step *ir.Step, s *ir.Choose) func() value.Value {
	if sites := n.stored.Steps[slices.Index(n.steps, step)].Sites; s.Site < len(sites) {
		return n.reader(s, sites[s.Site])
	}
	return n.reader(s, nil)
}

// Read implements replay.World.
func (n *seat) Read(step *ir.Step, s *ir.Read) func(value.Value) value.Value {
	view := n.model.layout.ViewOf(s.View)
	if view == layout.Inline {
		return nil
	}
	read := n.read(s, view)
	note := n.noter(step, s)
	if note == nil {
		return read
	}
	return func(index value.Value) value.Value {
		v := read(index)
		note(index, v)
		return v
	}
}

func (n *seat) read(s *ir.Read, view layout.View) func(value.Value) value.Value {
	res := n.model.resource(s.View.Var)
	var payload *schema.Type
	if res >= 0 {
		payload = n.model.schema.Resources[res].Read
	}
	// checked reads an answer that must satisfy allowed.
	checked := func(rule string, allowed func(value.Value) bool) func(value.Value) value.Value {
		read := n.reader(s, &schema.Type{Kind: view.Access().Answer})
		return func(value.Value) value.Value {
			v := read()
			if allowed != nil && !allowed(v) {
				replay.Reject(s, "%s yields %v, but %s", s.View.Param, v, rule)
			}
			return v
		}
	}
	switch view {
	case layout.Link, layout.ReliableLink:
		return n.receive(s)
	case layout.Port:
		return n.request(s, res, n.reader(s, payload))
	case layout.PortBatch:
		return n.batch(s, n.request(s, res, n.reader(s, payload)))
	case layout.Fence:
		return n.fenced(s, n.batch(s, n.request(s, res, n.reader(s, payload))))
	case layout.PortClosed:
		return func(value.Value) value.Value {
			conn := n.in.Uint()
			n.whole(s)
			if !n.ports.close(res, conn) {
				replay.Reject(s, "connection %d closes twice", conn)
			}
			return value.Int(int64(n.boot.nonce + conn))
		}
	case layout.Timer, layout.Detector:
		return checked("", nil)
	case layout.LinkEnabled:
		return checked("a running node is always connected", value.Value.Bool)
	case layout.LinkLength:
		return checked("a length is never negative", func(v value.Value) bool { return v.Int() >= 0 })
	case layout.MemoryPressure:
		return checked("memory pressure is 0, 1 or 2", func(v value.Value) bool { return v.Int() >= 0 && v.Int() <= 2 })
	case layout.Clock:
		return checked("a clock never goes back", func(v value.Value) bool {
			last := n.clock
			n.clock = v.Int()
			return n.clock >= last
		})
	case layout.WallClock:
		return checked("a time of day is never negative", func(v value.Value) bool { return v.Int() >= 0 })
	case layout.Nonce:
		return checked("a nonce is positive", func(v value.Value) bool {
			if n.isNoted() {
				n.nonces = append(n.nonces, nonceRead{v.Int(), n.now()})
			}
			return v.Int() > 0
		})
	case layout.Boot:
		return checked("the node's boot was another", func(v value.Value) bool {
			return n.boot.state.IsNone() || value.Equal(v, n.boot.state)
		})
	case layout.Mail:
		return n.readLetter(s)
	case layout.SlotOwner:
		return n.readOwner(s, checked("", nil))
	case layout.External:
		read := n.reader(s, payload)
		return func(value.Value) value.Value { return read() }
	}
	return func(value.Value) value.Value {
		replay.Reject(s, "%s cannot be read", s.View.Param)
		return value.None
	}
}

func (n *seat) request(s *ir.Read, res int, body func() value.Value) func(value.Value) value.Value {
	return func(value.Value) value.Value {
		n.call.Read(&n.in)
		conn := n.call.Conn
		seq := n.call.Seq
		v, fields := n.arena.NewRecord(requestShape)
		fields[0], fields[1], fields[2] = body(), value.Int(int64(n.boot.nonce+conn)), value.Int(int64(seq))
		switch want := n.ports.request(res, conn, seq); want {
		case seq:
		case closed:
			replay.Reject(s, "a request comes on connection %d after its closing", conn)
		default:
			replay.Reject(s, "request %d of connection %d is read where request %d is next", seq, conn, want)
		}
		return v
	}
}

// batch compiles a read of several requests, which are recorded after their number.
func (n *seat) batch(s *ir.Read, request func(value.Value) value.Value) func(value.Value) value.Value {
	return func(index value.Value) value.Value {
		count := n.in.Count()
		n.whole(s)
		if count == 0 {
			replay.Reject(s, "%s yields no request, but a batch has at least one", s.View.Param)
		}
		batch, items := n.arena.NewSeq(count)
		for i := range items {
			items[i] = request(index)
		}
		return batch
	}
}

// addresser compiles the search for the mailbox that an index names.
func (n *seat) addresser(s ir.Stmt, link *ir.Var) func(value.Value) mailbox {
	var small [16]struct {
		mailbox
		known bool
	}
	known := map[uint64]mailbox{} // by digest
	return func(index value.Value) mailbox {
		isSmall := index.IsInt() && uint64(index.Int()) < uint64(len(small))
		if isSmall && small[index.Int()].known {
			return small[index.Int()].mailbox
		}
		box, ok := known[index.Digest()]
		if ok {
			return box
		}
		if box, ok = n.model.mailbox(link, index); !ok {
			replay.Reject(s, "no node has the address %v on %s", index, link.Short)
		} else if isSmall {
			small[index.Int()].mailbox = box
			small[index.Int()].known = true
		}
		known[index.Digest()] = box
		return box
	}
}

func (n *seat) receive(s *ir.Read) func(value.Value) value.Value {
	address := n.addresser(s, s.View.Var)
	bodies := make([]func() value.Value, len(n.model.schema.Resources))
	return func(index value.Value) value.Value {
		box := address(index)
		from := record.ReadSource(&n.in)
		if box.node != n.index {
			replay.Reject(s, "the node reads %s[%v], which is another node's", s.View.Param, index)
		} else if from.Sender < 0 || from.Sender >= len(n.model.members) {
			n.in.Fail()
		}
		if bodies[box.resource] == nil {
			bodies[box.resource] = n.reader(s, n.model.schema.Resources[box.resource].Read)
		}
		m, digest := n.readMessage(n.model.schema.Resources[box.resource].Read, bodies[box.resource])
		in := &n.inboxes[n.model.stream(box.resource, from.Sender, from.Lane)]
		if from.Jump {
			in.expected = position{from.Nonce, from.Seq}
		}
		n.mayBeEarly = n.mayBeEarly && from.Sender == n.index
		if n.isNoted() {
			in.reads = append(in.reads, receipt{position: in.expected, digest: digest, reader: n.model, at: n.now()})
			n.noteAccess(path{box, from.Sender, from.Lane}, in.expected, true)
		}
		if n.tracer != nil {
			n.tracer.from = new(n.peer(from.Sender, box.resource, from.Lane, in.expected))
		}
		in.expected.seq++
		return m
	}
}

// Write implements replay.World.
func (n *seat) Write(step *ir.Step, s *ir.Write) func(index, v value.Value, digest uint64) {
	view := n.model.layout.ViewOf(s.View)
	if view == layout.Inline {
		return nil
	}
	write := n.write(s, view)
	note := n.noter(step, s)
	if note == nil {
		return write
	}
	return func(index, v value.Value, digest uint64) {
		write(index, v, digest)
		note(index, v)
	}
}

func (n *seat) write(s *ir.Write, view layout.View) func(index, v value.Value, digest uint64) {
	switch {
	case isOutput(view):
		return n.output(s, view)
	case view == layout.Fence:
		return func(_, v value.Value, _ uint64) { n.publish(s, v) }
	case view == layout.Boot:
		return func(_, _ value.Value, _ uint64) { n.state.Dirty = true }
	}
	return func(_, _ value.Value, _ uint64) {}
}

// field is v.name, or None. It is usually the i-th.
func field(v value.Value, i int, name value.Value) value.Value {
	if x, ok := v.At(i, name); ok {
		return x
	}
	return v.Field(name.Text())
}
