package plain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
)

// kind is a way of holding messages. Its texts are TLA+ about the boxes box and more, and the capacity.
type kind struct {
	name                          string
	join, empty, isEmpty, hasRoom string
}

var (
	set      = &kind{"set", `box \cup more`, `{}`, `box = {}`, `Cardinality(box) < capacity`}
	sequence = &kind{"sequence", `box \o more`, `<<>>`, `Len(box) = 0`, `Len(box) < capacity`}
	bag      = &kind{"bag", `BagJoin(box, more)`, `<<>>`, `DOMAIN box = {}`, `BagHasRoom(box, capacity)`}
	// counts is a bag that has every possible message as a key, with 0 for those that it lacks.
	counts = &kind{"bag", `BagJoin(box, more)`, `NoCopies(box)`, `box = NoCopies(box)`, `BagHasRoom(box, capacity)`}
)

func (k *kind) isBag() bool { return k == bag || k == counts }

// route says how a message finds its nodes.
type route uint8

const (
	byKey     route = iota // each box has one reader, and the sender picks the box
	byAddress              // there is one box, and a message says whom it is for
	toAll                  // there is one set that only grows, and each reader has a copy
)

const (
	maxDepth        = 3
	defaultCapacity = 1 << 16
)

// mailbox is a variable that holds messages.
type mailbox struct {
	*usage
	Mailbox
	route   route
	initial value.Value
	slots   []slot
	to      *ir.Def                  // of a message; nil unless the settings have To
	forget  map[*ir.Process]*ir.Expr // conditions on usage.message
}

// slot is a box of a mailbox that goes byKey, and else one reader's share of the only box.
type slot struct {
	key     value.Value   // a tuple, if a box has other than one key; for a share, the reader's id
	owner   *instance     // nil if no node reads it
	readers []*ir.Process // those of the owner's node
}

// grows reports whether b is made of sets from which nothing is ever removed.
func (b *mailbox) grows() bool { return b.kind == set && !b.removes }

func (b *mailbox) capacity() int { return cmp.Or(b.Capacity, defaultCapacity) }

func (d *design) isMailbox(v *ir.Var) bool {
	return slices.ContainsFunc(d.boxes, func(b *mailbox) bool { return b.v == v })
}

// mailboxes analyses the variables that the settings declare.
func (d *design) mailboxes() (all []*mailbox) {
	if len(d.errs) > 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(d.Mailboxes)) {
		settings := d.Mailboxes[name]
		v := d.variable(name)
		switch {
		case v == nil || !isGlobal(v):
			d.errorf(settingsFile, "mailbox.%s: the algorithm has no global variable %s", name, name)
		case len(d.roles) == 0:
			hint(d.errorf(v.Pos, "%s is declared as a mailbox, but the design has no plain process that is a node", name), "a node is a `process` that model_only does not list")
		case d.isUsedByArchetype(v):
			hint(d.errorf(v.Pos, "an archetype instance uses %s, but a mailbox is for plain processes", name), "declare it as a link under [resource.%s]", name)
		case !slices.Contains([]string{"", set.name, bag.name, sequence.name}, settings.Kind) || settings.Capacity < 0:
			d.errorf(settingsFile, `mailbox.%s: the kind is "set", "bag" or "sequence", and the capacity is positive`, name)
		default:
			if b := d.mailbox(v, settings); b != nil {
				all = append(all, b)
			}
		}
	}
	return all
}

func (d *design) mailbox(v *ir.Var, settings Mailbox) *mailbox {
	b := &mailbox{Mailbox: settings, initial: d.constant(d.firstValue(v))}
	if b.initial.IsNone() {
		return nil
	}
	b.usage = d.shapeOf(v, b.initial, settings.Kind)
	if b.usage == nil {
		hint(d.errorf(v.Pos, "%s is declared as a mailbox, but no step adds a message to a %s in it", v.Short, cmp.Or(settings.Kind, "set, bag or sequence")),
			`a send keeps what is there, as %[1]s[p] := %[1]s[p] \cup {m} or Append(%[1]s[p], m) does; one that overwrites a slot needs to see that it is free`, v.Short)
		return nil
	}
	if b.fixed < b.depth {
		hint(d.errorf(b.loosened, "this may add a box to the mailbox %s, or take one away; it must keep the boxes with which it starts", v.Short),
			`build it over its DOMAIN or over the constant keys of its initial value, or change single boxes, as in %s[p] := ...`, v.Short)
	}
	switch {
	case b.depth == 0 && b.grows():
		b.route = toAll
	case b.To != "":
		b.route = byAddress
	}
	d.readSettings(b)
	if b.route == byAddress {
		// A new value of the only box may have messages for anyone.
		b.additions = append(b.additions, b.overwrites...)
		maps.Copy(b.adding, b.overwriting)
	}
	if b.route == byKey {
		d.findOwners(b)
	} else {
		d.findReaders(b)
	}
	return b
}

// withoutVariables replaces each variable in an initial value by one of its own initial values.
func (d *design) withoutVariables(init *ir.Expr) *ir.Expr {
	for _, earlier := range ir.Mentions(init) {
		init = d.lowered(d.Replace(init, earlier, d.firstValue(earlier), nil))
	}
	return init
}

// firstValue is an initial value of v that mentions no variable.
func (d *design) firstValue(v *ir.Var) *ir.Expr {
	init := d.withoutVariables(v.Init)
	if v.InitIn {
		return d.script().with("values", init).expr(`CHOOSE v \in values : TRUE`)
	}
	return init
}

// shapeOf finds the kind and the depth at which steps add to v. It gives nil if there is none.
func (d *design) shapeOf(v *ir.Var, initial value.Value, declared string) *usage {
	boxes := []value.Value{initial}
	for depth := 0; depth <= maxDepth && len(boxes) > 0; depth++ {
		for _, k := range kindsOf(boxes) {
			if declared != "" && declared != k.name {
				continue
			} else if u := d.usageOf(v, k, depth); len(u.additions) > 0 {
				return u
			}
		}
		var inner []value.Value
		for _, box := range boxes {
			if !box.IsFunc() {
				return nil
			}
			inner = append(inner, box.Items()...)
		}
		boxes = inner
	}
	return nil
}

// kindsOf lists the kinds that these boxes could all be of.
func kindsOf(boxes []value.Value) (kinds []*kind) {
	every := func(test func(value.Value) bool) bool {
		return !slices.ContainsFunc(boxes, func(box value.Value) bool { return !test(box) })
	}
	isBag := func(least int64) func(value.Value) bool {
		return func(box value.Value) bool {
			return box.IsFunc() && !slices.ContainsFunc(box.Items(), func(n value.Value) bool { return !n.IsInt() || n.Int() < least })
		}
	}
	if every(func(box value.Value) bool { return box.Kind() == value.KindSet }) {
		kinds = append(kinds, set)
	}
	if every(func(box value.Value) bool { return box.Kind() == value.KindSeq }) {
		kinds = append(kinds, sequence)
	}
	if every(isBag(1)) {
		kinds = append(kinds, bag)
	} else if every(isBag(0)) {
		kinds = append(kinds, counts)
	}
	return kinds
}

// readSettings lowers the texts in b's settings.
func (d *design) readSettings(b *mailbox) {
	name := b.v.Name
	if b.To != "" && (b.depth > 0 || b.kind == sequence || b.kind == counts) {
		d.errorf(settingsFile, "mailbox.%s: `to` is for one set or bag that several processes read", name)
		b.route = byKey
	} else if b.To != "" {
		m := &ir.Bound{Name: "m"}
		b.to = &ir.Def{Name: "To", Pos: b.v.Pos, Params: []*ir.Bound{m}, Body: d.lowered(d.ExprWith("the `to` of "+name, b.To, lower.Names{"m": named(m)}))}
		if len(ir.Mentions(b.to.Body)) > 0 {
			d.errorf(settingsFile, "mailbox.%s: `to` may use only the message m and constants", name)
		}
	}
	if b.route != toAll && (len(b.Forget) > 0 || b.Refines != nil) {
		d.errorf(settingsFile, "mailbox.%s: `forget` and `refines` are for one set of all messages, from which nothing is removed", name)
		return
	}
	b.forget = map[*ir.Process]*ir.Expr{}
	for _, process := range slices.Sorted(maps.Keys(b.Forget)) {
		p := d.process(process)
		if p == nil || !p.Placed || len(d.roleOf(p)) > 1 {
			d.errorf(settingsFile, "mailbox.%s.forget: %s is not a plain process that is a node by itself", name, process)
			continue
		}
		names := lower.Names{"m": named(b.message)}
		maps.Copy(names, namesIn(p))
		b.forget[p] = d.lowered(d.ExprWith("what "+process+" forgets of "+name, b.Forget[process], names))
		if slices.ContainsFunc(ir.Mentions(b.forget[p]), func(v *ir.Var) bool {
			_, isMailbox := d.Mailboxes[v.Name]
			return isMailbox
		}) {
			d.errorf(settingsFile, "mailbox.%s.forget: the condition for %s cannot use a mailbox", name, process)
		}
	}
}

// namesIn has self and p's own variables, for a text of the settings.
func namesIn(p *ir.Process) lower.Names {
	names := lower.Names{"self": named(p.Self)}
	for _, v := range p.Locals {
		names[v.Short] = ownValue(v)
	}
	return names
}

// box is TLA+ text for the box of the variable mail at a slot's key.
func (b *mailbox) box(key string) string {
	if b.depth == 1 {
		return "mail[" + key + "]"
	}
	text := "mail"
	for i := range b.depth {
		text += fmt.Sprintf("[%s[%d]]", key, i+1)
	}
	return text
}

// about gives a script the name mail, for b's variable.
func (b *mailbox) about(s *script) *script { return s.with("mail", whole(b.v)) }

// part is the messages in box whose address meets a condition on the name to.
func (b *mailbox) part(s *script, box, condition string) *ir.Expr {
	m := &ir.Bound{Name: "m"}
	inner := &script{design: s.design, module: s.module, names: maps.Clone(s.names)}
	inner.with("to", &ir.Expr{Op: ir.OpCall, Def: b.to, Args: []*ir.Expr{named(m)}})
	if b.kind == set {
		return filter(m, s.expr(box), inner.expr(condition))
	}
	inner.with("chosen", filter(m, s.expr("DOMAIN "+box), inner.expr(condition)))
	return inner.expr(`[m \in chosen |-> ` + box + `[m]]`)
}

// filter is {name \in set : condition}.
func filter(name *ir.Bound, set, condition *ir.Expr) *ir.Expr {
	return &ir.Expr{Op: ir.OpFilter, Binders: []ir.Binder{{Names: []*ir.Bound{name}, Set: set}}, Args: []*ir.Expr{condition}}
}
