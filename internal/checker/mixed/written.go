package mixed

import (
	"math/big"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file says, from the deployed code alone, what each statement stores or sends, and where each leaf of that comes from.
// leaves.go compares those leaves in the states of a search.

// manner is how a statement puts a value into its variable.
type manner int

const (
	replacing manner = iota // the value takes the place that the keys lead to
	touching                // its members or keys are added to that place, or taken from it
	appending               // it is a new last item there, or a message
	extending               // each of its items is
)

// writing is the part of an assignment or a send that is not, by its form, what the variable had before.
type writing struct {
	variable *ir.Var
	keys     []*ir.Expr
	value    *ir.Expr
	manner   manner
	isSent   bool
}

// inPlace has the operators that keep one operand, by its number, but for what the other says.
var inPlace = map[ir.Op]struct {
	kept   int
	manner manner
}{
	ir.OpUnion: {0, touching}, ir.OpMinus: {0, touching}, ir.OpRemoveAll: {0, touching}, ir.OpMerge: {1, touching},
	ir.OpAppend: {0, appending}, ir.OpLogAppend: {0, appending}, ir.OpConcat: {0, extending}, ir.OpLogConcat: {0, extending},
}

// isShortening reports whether e only takes an end off its first operand, and leaves each other item at its index.
func isShortening(e *ir.Expr) bool {
	return e.Op == ir.OpLogDrop || e.Op == ir.OpLogTruncate || e.Op == ir.OpSubSeq && e.Args[1].Op == ir.OpInt && e.Args[1].Int == 1
}

// writingOf is nil unless s stores or sends some value.
func (m *merger) writingOf(s ir.Stmt) *writing {
	switch s := s.(type) {
	case *ir.Write:
		if s.View.Standard && m.shown[m.nameOf(s.View.Var)] {
			return &writing{s.View.Var, slices.DeleteFunc([]*ir.Expr{s.Index}, func(e *ir.Expr) bool { return e == nil }), s.Value, appending, true}
		}
	case *ir.Assign:
		w := &writing{s.Var, s.Path, s.Value, replacing, false}
		e, text := s.Value, textOf(w.target())
		keeps := func(i int) bool { return textOf(e.Args[i]) == text }
		switch edit, isInPlace := inPlace[e.Op]; {
		case !m.shown[m.nameOf(s.Var)] || isShortening(e) && keeps(0):
			return nil
		case e.Op == ir.OpRemove && keeps(0):
			w.value, w.manner = operation(ir.OpSet, e.Args[1]), touching
		case isInPlace && len(e.Args) == 2 && keeps(edit.kept):
			w.value, w.manner = e.Args[1-edit.kept], edit.manner
		case e.Op == ir.OpExcept && keeps(0):
			w.keys, w.value = slices.Concat(s.Path, e.Args[2:]), selecting(e, e.Args[2:])
		}
		return w
	}
	return nil
}

// target is what the writing's place holds.
func (w *writing) target() *ir.Expr {
	if w.variable.PerSelf {
		return selecting(&ir.Expr{Op: ir.OpOwn, Var: w.variable}, w.keys)
	}
	return selecting(&ir.Expr{Op: ir.OpVar, Var: w.variable}, w.keys)
}

func selecting(e *ir.Expr, keys []*ir.Expr) *ir.Expr {
	for _, key := range keys {
		e = &ir.Expr{Op: ir.OpApply, Args: []*ir.Expr{e, key}}
	}
	return e
}

// writer names a statement of the merged program, in the deployed design and in its models.
type writer struct {
	route route
	isNew bool
}

// provenance is where a written value comes from.
type provenance struct {
	value   *form
	edits   influence // on value
	decides *big.Int  // the edits that decide whether or where it is written
	bears   *big.Int  // those, and the ones that pick any leaf
	place   uint64    // a digest of the forms of its keys
	// inStep is the same, but takes the state from which the step starts as given, whatever an edit has done to that.
	inStep *provenance
}

// noteSource records the source of what s writes, or gives the name that s binds its form.
func (t *tracer) noteSource(s ir.Stmt) {
	p := t.sourcing
	p.store = t.store
	t.fresh++
	switch s := s.(type) {
	case *ir.Let:
		p.bound[s.Name] = p.form(s.Value)
		t.finer[s.Name] = t.finely(s.Value)
	case *ir.Choose:
		p.bound[s.Name] = unknown("chosen", t.fresh)
	case *ir.For:
		p.bound[s.Name] = unknown("round", t.fresh)
	case *ir.Read:
		p.bound[s.Into] = unknown("read", t.fresh)
	case *ir.Write:
		p.bound[s.Arg] = p.form(s.Value)
	}
	if w := t.writingOf(s); w != nil {
		from := provenance{value: p.form(w.value), edits: t.finely(w.value)}
		from.place = hashOf("", digestsOf(p.forms(w.keys))...)
		from.decides = t.conditions(true).edits()
		for _, key := range w.keys {
			from.decides = union(from.decides, t.of(key).cause())
		}
		from.bears = union(from.decides, from.edits.choices())
		t.sources[writer{t.route, t.isNewEffect(s)}] = from
	}
}

// origin is where one leaf of a written value comes from.
type origin struct {
	digest  uint64   // the same for two leaves that are equal in every state, unless an edit picks either
	picks   *big.Int // the edits that decide which value it is, by their numbers in the deployed design
	isFixed bool     // it is a key or a length that the text gives
}

// originAt is the origin of a leaf.
func (s provenance) originAt(path []value.Value, kind leafKind) origin {
	if kind == theKeys {
		return origin{digest: s.place}
	}
	for _, key := range path {
		if key.IsNone() {
			s = provenance{value: applied(ir.OpSet, "member", s.value), edits: s.edits.item()}
		} else {
			s = provenance{value: itemOf(s.value, key), edits: s.edits.at(partOf(key))}
		}
	}
	if kind != aValue && s.value.op == ir.OpPair {
		s.value = s.value.parts[0]
	}
	all := s.edits.onItself()
	return origin{s.value.digest, all.choices(), kind != aValue && all.and(s.edits.outline()).isFixed()}
}

// addInStep follows each step by itself, to complete the sources. The tracer is of no further use.
func (t *tracer) addInStep(sources map[writer]provenance) {
	t.sources, t.kept = map[writer]provenance{}, nil
	t.pass()
	for w, from := range sources {
		from.inStep = new(t.sources[w])
		sources[w] = from
	}
}

// asArms makes one if of an edit's old statements and the new ones that directly follow, since no step runs both.
func (t *tracer) asArms(body []ir.Stmt) (joined []ir.Stmt) {
	var last *ir.If
	for _, s := range body {
		next, isIf := s.(*ir.If)
		switch {
		case !isIf || next.Else != nil:
			joined, last = append(joined, s), nil
		case last != nil && next.Cond == last.Cond:
			last.Then = slices.Concat(last.Then, next.Then)
		case last != nil && next.Cond.Op == ir.OpNot && next.Cond.Args[0] == last.Cond:
			last.Else = slices.Concat(last.Else, next.Then)
		default:
			last = new(*next)
			joined = append(joined, last)
			if _, isEdit := t.asks[next.Cond.Def]; !isEdit {
				last = nil
			}
		}
	}
	return joined
}

func itemOf(f *form, key value.Value) *form {
	if f.op == ir.OpTuple && key.IsInt() && key.Int() >= 1 && key.Int() <= int64(len(f.parts)) {
		return f.parts[key.Int()-1]
	}
	return selected(f, known(key))
}
