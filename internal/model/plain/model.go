package plain

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// In the model a mailbox variable holds all messages, so properties keep their meaning, and one more variable says
// which have arrived. For the length of a step, the mailbox variable is given the value that the node's copy would have.

// nobody is the slot of the messages whose address is no reader's.
var nobody = value.Model("nobody")

// RepeatPrefix begins the name of the step that delivers one of "any number" of copies, which may be more than were sent.
const RepeatPrefix = "Repeat_"

// delay makes the messages of b take time, as far as any step can tell.
func (d *design) delay(b *mailbox) {
	for _, c := range b.claims {
		if d.TrackAll {
			b.watched[c.process] = []*ir.Expr{literal(value.True)}
		}
	}
	if b.route == toAll {
		d.delayCopies(b)
		return
	}
	slow := b.keys(func(s slot) bool { return d.isSlow(b, s) })
	if len(slow) == 0 && (b.kind != set || b.grows()) {
		return // a real run is a behaviour of the design as it stands
	}
	s := b.withKeys(b.about(d.script()))
	s.with("slow", literal(value.Set(slow...))).with("grows", literal(value.Bool(b.grows())))
	s.with("how", s.expr("[kind |-> kind, slow |-> slow, grows |-> grows, read |-> read]"))
	s.with("boxes", b.boxes(s)).with("empty", literal(b.emptyBoxes()))
	transit := d.addTransit(b, s.expr("MailStart(boxes)"))
	s.with("transit", whole(transit))

	for _, p := range d.Design.Processes {
		for _, step := range p.Steps {
			if p.Placed && b.touches[step] {
				d.delayStep(s, b, step)
			} else if !p.Placed && assigns(step, b.v) {
				deliverAllAfter(s, step)
			}
		}
	}
	d.addArrivals(s, b, transit)
}

// isSlow reports whether the reader of a slot can tell when its messages arrive.
func (d *design) isSlow(b *mailbox, s slot) bool {
	if s.owner == nil {
		return false
	}
	watches := slices.ContainsFunc(d.roleOf(s.owner.process), func(p *ir.Process) bool { return len(b.watched[p]) > 0 })
	senders := d.senders(b, s)
	// What a node adds to its own set merges with a message only if that has arrived.
	isOwn := func(in instance) bool { return in.node == s.owner.node }
	merges := b.kind == set && !b.grows() && slices.ContainsFunc(senders, isOwn)
	return watches || (b.kind == sequence || merges) && len(senders) > 1
}

// senders lists the instances that may add to a slot.
func (d *design) senders(b *mailbox, to slot) (senders []instance) {
	for _, s := range d.stakes(b.additions) {
		if (b.route != byKey || meet(s.path, b.pathOf(to))) && !slices.ContainsFunc(senders, s.instance.is) {
			senders = append(senders, s.instance)
		}
	}
	return senders
}

func (b *mailbox) allKeys() []value.Value {
	keys := b.keys(func(slot) bool { return true })
	if b.route == byAddress {
		keys = append(keys, nobody)
	}
	return keys
}

// withKeys gives a script the names that boxes and fromBoxes need.
func (b *mailbox) withKeys(s *script) *script {
	s.with("keys", literal(value.Set(b.allKeys()...))).with("kind", literal(value.String(b.kind.name)))
	return s.with("read", literal(value.Set(b.keys(func(s slot) bool { return s.owner != nil })...)))
}

// boxes is the mailbox variable as a function from the keys of slots to their boxes.
func (b *mailbox) boxes(s *script) *ir.Expr {
	if b.route == byKey {
		return s.expr(`[key \in keys |-> ` + b.box("key") + `]`)
	}
	boxes := s.expr(`[key \in keys |-> key]`)
	s.with("key", named(boxes.Binders[0].Names[0])).with("nobody", literal(nobody))
	boxes.Args[0] = b.part(s, "mail", `(IF to \in read THEN to ELSE nobody) = key`)
	return boxes
}

// fromBoxes is the text of the inverse of boxes.
func (b *mailbox) fromBoxes(boxes string) string {
	switch {
	case b.route == byAddress && b.kind == set:
		return fmt.Sprintf(`LET all == %s IN UNION {all[key] : key \in keys}`, boxes)
	case b.route == byAddress:
		return fmt.Sprintf(`JoinAll(kind, <<>>, %s, keys)`, boxes)
	case b.depth == 1:
		return boxes
	}
	text := "LET all == " + boxes + " IN "
	closing := ""
	part := "mail"
	key := ""
	for i := range b.depth {
		text += fmt.Sprintf(`[k%d \in DOMAIN %s |-> `, i, part)
		closing += "]"
		part += fmt.Sprintf("[k%d]", i)
		key += fmt.Sprintf(", k%d", i)
	}
	return text + "all[<<" + key[min(len(key), 1):] + ">>]" + closing
}

// emptyBoxes is a function from the keys of slots to boxes without messages.
func (b *mailbox) emptyBoxes() value.Value {
	var boxes []value.Value
	paths := pathsIn(b.initial, b.depth)
	for i := range b.allKeys() {
		switch b.kind {
		case set:
			boxes = append(boxes, value.EmptySet)
		case counts:
			boxes = append(boxes, noCopies(b.initialBox(paths[i])))
		default:
			boxes = append(boxes, value.EmptySeq)
		}
	}
	return value.Func(b.allKeys(), boxes)
}

func noCopies(bag value.Value) value.Value {
	var keys, zeros []value.Value
	for i := range bag.Len() {
		keys = append(keys, bag.Key(i))
		zeros = append(zeros, value.Int(0))
	}
	return value.Func(keys, zeros)
}

// addTransit adds the variable that says which messages have arrived.
func (d *design) addTransit(b *mailbox, init *ir.Expr) *ir.Var {
	transit := d.addVar(b.v.Name+"_transit", b.v.Pos, init)
	d.extendModel(transit)
	return transit
}

// extendModel makes an added variable part of the model's states.
func (d *design) extendModel(v *ir.Var) {
	m := &d.Design.Model
	if m.Next != nil {
		m.Extend([]*ir.Var{v})
	}
	if m.View != nil {
		m.View = operation(ir.OpTuple, m.View, whole(v))
	}
}

func (d *design) delayStep(shared *script, b *mailbox, step *ir.Step) {
	p := step.Process
	step.Body = shared.nested(func(s *script) {
		s.with("self", named(p.Self)).with("own", d.own(b, p))
		counted := d.bindCounted(s, step)
		after := func(label string) string {
			return "MailAfter(how, " + counted(label) + ", transit, own, empty, self, boxes)"
		}
		leave := func(label string) []ir.Stmt {
			return s.nested(func(s *script) {
				s.assign("transit", after(label))
				s.assign("mail", b.fromBoxes("MailAll(kind, transit)"))
			})
		}
		s.assign("mail", b.fromBoxes("MailSeen(transit, own, empty)"))
		all := s.expr(b.fromBoxes("MailAll(kind, " + after(anywhere) + ")"))
		s.add(ir.Rewrite(d.besideAll(b, step.Body, all, false), func(stmt ir.Stmt) []ir.Stmt {
			if exit, ok := stmt.(*ir.Goto); ok {
				return append(leave(exit.Label), stmt)
			}
			return []ir.Stmt{stmt}
		})...)
		if ir.RunsOff(step.Body) {
			s.add(leave(anywhere)...)
		}
	})
}

// deliverAllAfter lets all messages arrive when a process that is only in the model changes the mailboxes.
func deliverAllAfter(shared *script, step *ir.Step) {
	step.Body = shared.nested(func(s *script) {
		s.let("before", "mail")
		leave := s.nested(func(s *script) {
			s.when("mail # before", func(s *script) { s.assign("transit", "MailStart(boxes)") })
		})
		s.add(ir.AtExits(step.Body, leave)...)
	})
}

// addArrivals adds the action in which the first letter of one sender arrives at one slot.
func (d *design) addArrivals(s *script, b *mailbox, transit *ir.Var) {
	params := []*ir.Bound{s.bind("key"), s.bind("from")}
	action := s.expr(`from \in DOMAIN transit[key].onTheWay /\ transit' = [transit EXCEPT ![key] = Arrived(kind, @, from)] /\ mail' = (` +
		b.fromBoxes("MailAll(kind, transit')") + ")")
	arrive := d.arrival("Arrive_", b, params, action, transit, b.v)
	// A further copy changes nothing that properties see, and need not come.
	var repeat *ir.Def
	if b.kind == set && !b.grows() {
		params := []*ir.Bound{s.bind("key"), s.bind("from")}
		repeat = d.arrival(RepeatPrefix, b, params, s.expr(`from \in DOMAIN transit[key].onTheWay /\ \E slot \in Repeated(transit[key], from) : transit' = [transit EXCEPT ![key] = slot]`), transit)
	}
	for _, to := range b.slots {
		if to.owner == nil || b.kind != set && !d.isSlow(b, to) {
			continue
		}
		for _, from := range d.senders(b, to) {
			if from.node == to.owner.node {
				continue
			}
			d.addFairAction(*to.owner, arrive, transit, to.key, from.id)
			if repeat != nil {
				d.addAction(*to.owner, repeat, to.key, from.id)
			}
		}
	}
}

// arrival defines an action that changes only the given variables.
func (d *design) arrival(prefix string, b *mailbox, params []*ir.Bound, action *ir.Expr, changed ...*ir.Var) *ir.Def {
	arrive := &ir.Def{Name: d.Design.FreshName(prefix + b.v.Name), Module: d.Design.Name, Pos: b.v.Pos, Params: params, Body: action}
	d.arrivals = append(d.arrivals, arrival{arrive, changed})
	d.Design.Defs = append(d.Design.Defs, arrive)
	return arrive
}

// arrival is an action that does not yet say which variables it leaves alone, since more may be added.
type arrival struct {
	action  *ir.Def
	changed []*ir.Var
}

// addAction lets an arrival happen while its receiver's node runs.
func (d *design) addAction(to instance, arrive *ir.Def, args ...value.Value) *ir.Expr {
	action := &ir.Expr{Op: ir.OpCall, Pos: arrive.Pos, Def: arrive}
	for _, arg := range args {
		action.Args = append(action.Args, literal(arg))
	}
	if d.Design.PC != nil && len(d.roleOf(to.process)) == 1 && !d.beginsAgain(to.process) {
		running := d.script().with("pc", whole(d.Design.PC)).with("id", literal(to.id)).expr(`pc[id] # "Done"`)
		guarded := &ir.Def{Name: arrive.Name, Module: arrive.Module, Pos: arrive.Pos, Body: operation(ir.OpAnd, running, action)}
		action = &ir.Expr{Op: ir.OpCall, Pos: arrive.Pos, Def: guarded}
	}
	d.actions = append(d.actions, action)
	return action
}

// addFairAction is addAction for an arrival that must happen, if the design has fairness.
func (d *design) addFairAction(to instance, arrive *ir.Def, transit *ir.Var, args ...value.Value) {
	action := d.addAction(to, arrive, args...)
	if m := &d.Design.Model; len(m.Fairness) > 0 {
		m.Fairness = append(m.Fairness, &ir.Expr{Op: ir.OpWF, Pos: arrive.Pos, Args: []*ir.Expr{whole(transit), action}})
	}
}

// addActions makes the arrivals part of the next-state action.
func (d *design) addActions() {
	for _, a := range d.arrivals {
		others := slices.DeleteFunc(slices.Clone(d.Design.Vars), func(v *ir.Var) bool { return slices.Contains(a.changed, v) })
		a.action.Body = ir.Unchanging(a.action.Body, others)
	}
	if m := &d.Design.Model; m.Next != nil && len(d.actions) > 0 {
		m.Next = operation(ir.OpOr, append([]*ir.Expr{m.Next}, d.actions...)...)
	}
}
