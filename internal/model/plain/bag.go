package plain

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Every author has their own operators for bags, so an edit of one is judged by trying it:
// on bags with a few copies of one message, which stands for whichever the edit names.

var (
	sampleMessage = value.Model("message")
	otherMessage  = value.Model("other")
)

// mostCopies is the most copies of the message in a bag that is tried.
const mostCopies = 5

// sampler copies an edit, with a parameter in the place of the box and sampleMessage in the place of its messages.
type sampler struct {
	*analysis
	path     []closure
	box      *ir.Bound
	inner    []*ir.Bound // the names that the edit itself binds
	messages []closure
	failed   bool
}

// editBag reports whether c adds messages to the bag at path, or takes one that the step has chosen from it.
// It gives read those messages.
func (a *analysis) editBag(c closure, path []closure, read func(closure)) bool {
	if f := c.follow(); !c.mentions(a.v) || f.Op == ir.OpIf && !f.arg(0).mentions(a.v) {
		return false
	}
	s := &sampler{analysis: a, path: path, box: &ir.Bound{Name: "box"}}
	edit := &ir.Def{Name: "Edit", Params: []*ir.Bound{s.box}, Body: s.copy(c)}
	if s.failed {
		return false
	}
	change, ok := s.change(edit, 1)
	for copies := 0; copies <= mostCopies; copies++ {
		other, known := s.change(edit, copies)
		ok = ok && (known && other == change || copies == 0 && change < 0)
	}
	switch {
	case ok && change > 0:
		a.put(c, path)
	case ok && change == -1 && !slices.ContainsFunc(s.messages, func(m closure) bool { return !m.isDrawn() }):
		a.take(c, path)
	default:
		return a.editBagTwice(c, path, read)
	}
	for _, m := range s.messages {
		read(m)
	}
	ir.Walk(edit.Body, func(e *ir.Expr) bool {
		if (e.Op == ir.OpIf || e.Op == ir.OpCase) && !slices.Contains(a.Design.Tried, e.Pos) {
			a.Design.Tried = append(a.Design.Tried, e.Pos)
		}
		return true
	})
	return true
}

// editBagTwice judges an operator's edit of an edited bag, as in Add(Remove(box, m), reply), as two edits.
func (a *analysis) editBagTwice(c closure, path []closure, read func(closure)) bool {
	for ok := true; ok; c, ok = c.unfold() {
		i := slices.IndexFunc(c.Args, func(e *ir.Expr) bool { return closure{e, c.env}.mentions(a.v) })
		if c.Op != ir.OpCall || i < 0 || a.isAt(c.arg(i), path) {
			continue
		}
		box := &ir.Bound{}
		outer := *c.Expr
		outer.Args = slices.Clone(c.Args)
		outer.Args[i] = named(box)
		return a.editBag(c.arg(i), path, read) && a.editBag(closure{&outer, c.env.bind(box, a.partAt(path))}, path, read)
	}
	return false
}

func (s *sampler) copy(c closure) *ir.Expr {
	if s.isAt(c, s.path) {
		return named(s.box)
	}
	c = c.follow()
	isInner := func(e *ir.Expr) bool { return e.Op == ir.OpBound && slices.Contains(s.inner, e.Bound) }
	isStructure := slices.Contains([]ir.Op{ir.OpInt, ir.OpBool, ir.OpSet, ir.OpPair, ir.OpFunc, ir.OpDomain}, c.Op) || c.Op == ir.OpTuple && len(c.Args) == 0
	_, isPart := s.locate(c)
	switch {
	case isPart || c.Op == ir.OpCall && c.mentions(s.v):
		s.failed = true
		return c.Expr
	case isStructure || c.mentions(s.v) || c.reaches(isInner):
	case c.Op == ir.OpMap || c.Op == ir.OpFilter:
		s.messages = append(s.messages, c)
		return literal(value.Set(sampleMessage))
	default:
		s.messages = append(s.messages, c)
		return literal(sampleMessage)
	}
	copied := *c.Expr
	copied.Binders = slices.Clone(c.Binders)
	for i, b := range c.Binders {
		s.inner = append(s.inner, b.Names...)
		if b.Set != nil {
			copied.Binders[i].Set = s.copy(closure{b.Set, c.env})
		}
	}
	if c.Op == ir.OpExcept {
		s.inner = append(s.inner, c.Bound)
	}
	copied.Args = nil
	for i := range c.Args {
		copied.Args = append(copied.Args, s.copy(c.arg(i)))
	}
	return &copied
}

// change tries an edit on a bag with that many copies of the message. It reports false if anything but their number changes.
func (s *sampler) change(edit *ir.Def, copies int) (int, bool) {
	if !ir.DependsOnlyOn(edit.Body, s.box) {
		return 0, false
	}
	after, err := s.machine.Const(&ir.Expr{Op: ir.OpCall, Def: edit, Args: []*ir.Expr{literal(s.sample(copies))}})
	if err != nil || !after.IsFunc() {
		return 0, false
	}
	count, ok := after.Get(sampleMessage)
	if !ok || !count.IsInt() {
		count = value.Int(0)
	}
	return int(count.Int()) - copies, value.Equal(after, s.sample(int(count.Int())))
}

func (s *sampler) sample(copies int) value.Value {
	if copies == 0 && s.kind == bag {
		return value.Func([]value.Value{otherMessage}, []value.Value{value.Int(2)})
	}
	return value.Func([]value.Value{sampleMessage, otherMessage}, []value.Value{value.Int(int64(copies)), value.Int(2)})
}
