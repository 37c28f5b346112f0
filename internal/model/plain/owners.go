package plain

import (
	"cmp"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
)

// This file says which node each box of a mailbox belongs to.

// findReaders gives a share of the only box to each instance that reads it.
func (d *design) findReaders(b *mailbox) {
	stakes := d.stakes(b.claims)
	for _, in := range d.instances {
		if slices.ContainsFunc(stakes, func(s stake) bool { return s.instance.is(in) }) {
			b.slots = append(b.slots, slot{in.id, &in, []*ir.Process{in.process}})
		}
	}
}

func (in instance) is(other instance) bool {
	return in.process == other.process && in.node == other.node
}

// findOwners gives each box to the node that reads it.
func (d *design) findOwners(b *mailbox) {
	stakes := d.stakes(b.claims)
	for _, c := range b.clashes(stakes) {
		d.refuseReader(b, c)
	}
	for _, path := range pathsIn(b.initial, b.depth) {
		s := slot{key: tuple(path)}
		if b.depth == 1 {
			s.key = path[0]
		}
		for i, o := range stakes {
			if meet(o.path, b.pathOf(s)) {
				s.owner = cmp.Or(s.owner, &stakes[i].instance)
				s.readers = append(s.readers, o.instance.process)
			}
		}
		b.slots = append(b.slots, s)
	}
}

// pathOf gives the keys of a slot's box.
func (b *mailbox) pathOf(s slot) []pattern {
	if b.depth == 1 {
		return []pattern{exactly(s.key)}
	}
	return exactly(s.key).parts
}

// pathsIn lists all the ways to go depth keys into f.
func pathsIn(f value.Value, depth int) (paths [][]value.Value) {
	if depth == 0 {
		return [][]value.Value{nil}
	}
	for i, item := range f.Items() {
		for _, rest := range pathsIn(item, depth-1) {
			paths = append(paths, append([]value.Value{value.Keep(f.Key(i))}, rest...))
		}
	}
	return paths
}

func (d *design) refuseReader(b *mailbox, c clash) {
	err := c.report(d, "%s %s messages of %s here that are for another process, %s; a node sees only its own",
		c.intruder.instance, c.intruder.verb(), b.v.Short, c.owner.instance)
	switch {
	case b.depth == 0 && b.kind != sequence:
		hint(err, "if each message says whom it is for, say so under [mailbox.%s] in instep.toml, as in to = \"m.dest\"", b.v.Name)
	case b.depth == 0:
		hint(err, "give each reader a queue of its own, or let one process hand out the items")
		hint(err, "if the readers are threads of one machine, list them under [[node]], with single = true")
	case c.intruder.write:
		hint(err, "a sender can only add to a mailbox; if %s stands for a fault, such as a lost message, list it in model_only", c.intruder.process.Name)
	default:
		hint(err, "if this bounds a queue for the model checker, move the bound to a CONSTRAINT; if the protocol needs it, let the reader acknowledge its messages")
		hint(err, "if %s is an observer or a fault, list it in model_only", c.intruder.process.Name)
	}
}

// keys lists the keys of the slots that pass a test.
func (b *mailbox) keys(test func(slot) bool) (keys []value.Value) {
	for _, s := range b.slots {
		if test(s) {
			keys = append(keys, s.key)
		}
	}
	return keys
}

// own is, in a step of p, the set of the keys of its node's slots.
func (d *design) own(b *mailbox, p *ir.Process) *ir.Expr {
	return d.bySelf(p, func(in instance) value.Value { return b.readersOn(in.node) })
}

// readersOn is the set of the keys of a node's slots.
func (b *mailbox) readersOn(node int) value.Value {
	return value.Set(b.keys(func(s slot) bool { return s.owner != nil && s.owner.node == node })...)
}

// Readers names, for each box that some node reads, that node. What is added to any other box is dropped. The design is used up.
func Readers(loaded *lower.Loaded, o Options) (readers []Reader) {
	d := open(loaded, o)
	d.ruleOut()
	for _, b := range d.mailboxes() {
		for _, s := range b.slots {
			if s.owner != nil {
				readers = append(readers, Reader{Box: b.nameOf(s), Node: d.nodeName(s.owner.node)})
			}
		}
	}
	return readers
}

// Reader is a node that reads one box of a mailbox.
type Reader struct{ Box, Node string }
