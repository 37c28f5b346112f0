package plain

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Each node has one more process, its courier. It sends the letters of the node's outboxes,
// and adds those that it receives to the node's mailboxes: each once, and in each sender's order.

const (
	resendPeriod = 200 * time.Millisecond
	// window is how many letters a durable node sends ahead of their acknowledgements.
	window = 64
)

// carrier is a way to carry the letters of one mailbox. It adds the branches of a courier's step.
type carrier interface {
	carry(c *courier)
}

// courier is one role's courier, while the branches for one mailbox are being added.
type courier struct {
	*network
	process  *ir.Process
	role     []*ir.Process
	box      *mailbox
	branches []ir.Branch
}

func (n *network) addCouriers() (added []*ir.Process) {
	if len(n.boxes) == 0 {
		return nil
	}
	var carriers []carrier
	for _, b := range n.boxes {
		if n.Durable {
			carriers = append(carriers, n.newResender(b))
		} else {
			carriers = append(carriers, direct{n.addResource(b, "link")})
		}
	}
	label := n.Design.FreshName("Carry")
	for _, role := range n.roles {
		var ids []value.Value
		for _, in := range n.instancesOf(role[0]) {
			ids = append(ids, n.courierOf(in.node))
		}
		host := role[0]
		p := &ir.Process{
			Name: n.Design.FreshName(host.Name + "Courier"), Pos: host.Pos, Placed: true, Beside: host,
			IDs: literal(value.Set(ids...)), Self: &ir.Bound{Name: "self"},
		}
		c := &courier{network: n, process: p, role: role}
		for i, b := range n.boxes {
			c.box = b
			carriers[i].carry(c)
		}
		for _, port := range n.ports { // every node listens on each
			if name := port.process.Name; !slices.Contains(role, port.process) {
				c.branches = append(c.branches, ir.Branch{Name: "Refuse_" + name, Pos: host.Pos, Body: port.refuseAll(p, "this is no node of "+name)})
			}
		}
		var carry ir.Stmt = &ir.Either{Branches: c.branches}
		if len(c.branches) == 0 { // its node uses no mailbox
			carry = &ir.Await{Cond: literal(value.Bool(false))}
		}
		p.Steps = []*ir.Step{{Label: label, Pos: host.Pos, Process: p, Body: []ir.Stmt{carry}}}
		n.Design.Processes = append(n.Design.Processes, p)
		added = append(added, p)
		if pc := n.Design.PC; pc != nil {
			s := n.script().with("others", pc.Init).with("ids", p.IDs).with("label", literal(value.String(label)))
			pc.Init = s.expr(`others @@ [id \in ids |-> label]`)
		}
	}
	return added
}

func (n *network) addResource(b *mailbox, suffix string) *ir.Var {
	return n.addVar(b.v.Name+"_"+suffix, b.v.Pos, n.script().expr("<<>>"))
}

func (c *courier) branch(name string, write func(*script)) {
	s := c.box.about(c.script()).with("self", named(c.process.Self)).with("outbox", whole(c.outboxes[c.box]))
	write(s)
	c.branches = append(c.branches, ir.Branch{Name: name + "_" + c.box.v.Name, Pos: c.box.v.Pos, Body: s.body})
}

// receives reports whether the role's nodes read the mailbox.
func (c *courier) receives() bool {
	return slices.ContainsFunc(c.box.slots, func(s slot) bool { return s.owner != nil && slices.Contains(c.role, s.owner.process) })
}

// sends reports whether they add to it.
func (c *courier) sends() bool {
	return slices.ContainsFunc(c.box.additions, func(a claim) bool { return slices.Contains(c.role, a.process) })
}

// deliver adds a letter to its box, unless nobody is left to read it. It waits while the box is full.
func (c *courier) deliver(s *script, letter string) {
	b := c.box
	s.with("finished", whole(c.finished)).with("processes", number(len(c.role))).with("capacity", number(b.capacity()))
	s.with("runs", c.someoneRuns(s)).when("runs", func(s *script) {
		if b.route == byAddress && c.mayHaveStaleCopies(b) {
			s.with("box", whole(b.v)).with("own", c.byCourier(c.role[0], func(in instance) value.Value { return b.readersOn(in.node) }))
			s.when("~("+b.kind.hasRoom+")", func(s *script) { c.dropStaleCopies(s, b) })
		}
		target := b.box(letter + ".key")
		s.with("box", s.expr(target)).with("more", s.expr(letter+".box"))
		switch {
		case b.grows():
		case len(c.role) > 1 && c.Design.PC != nil:
			s.when("~("+b.kind.hasRoom+")", func(s *script) { c.clear(s, letter, target) })
		default:
			s.await(b.kind.hasRoom)
		}
		s.assign(target, b.kind.join)
	})
}

// someoneRuns is the condition that a process of the node may still read a message. The stored count is only
// a first test, since an earlier version of the design may have counted a process that has gone, or that now begins again.
func (c *courier) someoneRuns(s *script) *ir.Expr {
	allDone := operation(ir.OpAnd)
	for _, p := range c.role {
		if c.beginsAgain(p) || c.Design.PC == nil || !goesTo(p, doneLabel) {
			return s.expr("finished >= 0") // so that the count stays a part of the node's stored state
		}
		allDone.Args = append(allDone.Args, ir.DoneTest(c.Design.PC, p, c.byCourier(p, func(in instance) value.Value { return in.id })))
	}
	return s.with("allDone", allDone).expr(`finished < processes \/ ~allDone`)
}

// byCourier is an expression, for the courier's step, that has the given value for its node's instance of p.
func (c *courier) byCourier(p *ir.Process, valueOf func(instance) value.Value) *ir.Expr {
	var couriers, values []value.Value
	for _, in := range c.instancesOf(p) {
		couriers = append(couriers, c.courierOf(in.node))
		values = append(values, valueOf(in))
	}
	return table(named(c.process.Self), couriers, values)
}

// clear makes room in a full box by dropping the messages of processes that are done, or waits.
// The others of their node may need the letters that are behind this one.
func (c *courier) clear(s *script, letter, target string) {
	b := c.box
	s.await("finished > 0") // which also wakes the courier when a process ends
	var unwanted []string
	for i, p := range c.role {
		id := c.byCourier(p, func(in instance) value.Value { return in.id })
		done, keys := fmt.Sprint("done", i), fmt.Sprint("keys", i)
		read := b.keys(func(s slot) bool { return slices.Contains(s.readers, p) })
		s.with(done, ir.DoneTest(c.Design.PC, p, id)).with(keys, literal(value.Set(read...)))
		switch {
		case len(read) == 0:
		case b.route == byAddress:
			unwanted = append(unwanted, fmt.Sprintf(`(to \in %s => %s)`, keys, done))
		case b.depth == 0:
			unwanted = append(unwanted, done)
		default:
			unwanted = append(unwanted, fmt.Sprintf(`(%s.key \in %s => %s)`, letter, keys, done))
		}
	}
	if b.route != byAddress {
		s.await(strings.Join(unwanted, ` /\ `))
		s.assign(target, b.kind.empty)
		return
	}
	s.with("kept", b.part(s, "mail", "~("+strings.Join(unwanted, ` /\ `)+")")).let("box", "kept")
	s.await(b.kind.hasRoom)
	s.assign(target, "box")
}

// direct carries letters on a reliable link.
type direct struct{ link *ir.Var }

func (d direct) carry(c *courier) {
	if c.receives() {
		c.branch("Receive", func(s *script) {
			s.read("letter", c.process, d.link, reliableLink)
			c.deliver(s, "letter")
		})
	}
	if c.sends() {
		c.branch("Send", func(s *script) {
			s.choose("to", `{c \in couriers : Len(outbox[c]) > 0}`)
			s.write(c.process, d.link, reliableLink, "to", "Head(outbox[to])")
			s.assign("outbox[to]", "Tail(outbox[to])")
		})
	}
}

// resender carries letters between nodes that restart. It numbers them, and
// sends them on a lossy link until their receiver says that it has stored them.
type resender struct {
	link, acks, timer *ir.Var
	acknowledged      *ir.Var // for each courier, how many letters have left its outbox
	sent              *ir.Var // for each courier, how many letters of its outbox have been sent since the last timeout
	received          *ir.Var // for each courier, how many of its letters have been delivered
}

func (n *network) newResender(b *mailbox) resender {
	r := resender{
		link: n.addResource(b, "link"), acks: n.addResource(b, "acks"), timer: n.addResource(b, "resend"),
		acknowledged: n.addByCourier(b.v.Name+"_acknowledged", "0"),
		sent:         n.addByCourier(b.v.Name+"_sent", "0"),
		received:     n.addByCourier(b.v.Name+"_received", "0"),
	}
	r.timer.Timeout = resendPeriod
	r.sent.Durable = false
	n.outboxes[b].Feeds = r.link
	return r
}

func (r resender) carry(c *courier) {
	branch := func(name string, write func(*script)) {
		c.branch(name, func(s *script) {
			write(s.with("acknowledged", whole(r.acknowledged)).with("sent", whole(r.sent)).with("received", whole(r.received)))
		})
	}
	if c.receives() {
		branch("Receive", func(s *script) {
			s.read("packet", c.process, r.link, lossyLink)
			s.when("packet.number = received[packet.from] + 1", func(s *script) {
				c.deliver(s, "packet.letter")
				s.assign("received[packet.from]", "packet.number")
			})
			s.write(c.process, r.acks, lossyLink, "packet.from", "[from |-> self, number |-> received[packet.from]]")
		})
	}
	if !c.sends() {
		return
	}
	branch("Acknowledge", func(s *script) {
		s.read("ack", c.process, r.acks, lossyLink)
		s.let("count", "ack.number - acknowledged[ack.from]")
		s.when("count > 0", func(s *script) {
			s.assign("outbox[ack.from]", "SubSeq(outbox[ack.from], count + 1, Len(outbox[ack.from]))")
			s.assign("sent[ack.from]", "IF sent[ack.from] > count THEN sent[ack.from] - count ELSE 0")
			s.assign("acknowledged[ack.from]", "ack.number")
		})
	})
	branch("Send", func(s *script) {
		s.with("window", number(window)).choose("to", `{c \in couriers : sent[c] < Len(outbox[c]) /\ sent[c] < window}`)
		s.assign("sent[to]", "sent[to] + 1")
		s.write(c.process, r.link, lossyLink, "to", "[from |-> self, number |-> acknowledged[to] + sent[to], letter |-> outbox[to][sent[to]]]")
	})
	branch("Resend", func(s *script) {
		s.await(`\E c \in couriers : sent[c] > 0`)
		s.expire(c.process, r.timer)
		s.assign("sent", `[c \in couriers |-> 0]`)
	})
}
