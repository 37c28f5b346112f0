package lower

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// place is a variable or a part of one.
type place struct {
	*variable
	own  bool // the process's own element of a PerSelf variable
	path []*ir.Expr
}

// placeOf returns what the name of v, written as e, means in sc. Inside a
// process, another process's or a procedure's variable is indexed by self too.
func (l *lowerer) placeOf(v *variable, e *syntax.Expr, sc scope) place {
	a := sc.actor
	if a == nil {
		return place{variable: v}
	}
	if a.archetype && v.Process != nil && a.locals[v.Short] != v {
		l.errorf(e.Pos, "`%s` is a variable of process `%s`, which this archetype cannot see", e.Text, v.Process.Name)
	}
	if a.step != nil && !a.archetype && v.PerSelf && v.Process != nil && v.Process != a.step.p.ir && a.step.p.syn != nil {
		l.warnOnce("%s: `%s` is a variable of process `%s`, so in `%s` it stands for `%[2]s[self]`; to read another's, use an operator from `define`",
			e.Pos, e.Text, v.Process.Name, a.step.p.ir.Name)
	}
	if a.step != nil && !a.archetype && v.Process != nil && v.Process != a.step.p.ir {
		if own, ok := a.step.p.locals[v.Short].(*variable); ok && own != v {
			l.warnOnce("%s: process `%s` has its own `%s`, but in this procedure "+
				"the name stands for that of process `%s`; give them different names",
				e.Pos, a.step.p.ir.Name, e.Text, v.Process.Name)
		}
	}
	control := v.Process == nil && (v.Name == "pc" || v.Name == "stack")
	return place{variable: v, own: v.PerSelf && a.self != nil && !control}
}

// whole is the value of a variable.
func (l *lowerer) whole(v *variable, pos diag.Pos) *ir.Expr {
	if v.standIn == nil {
		return &ir.Expr{Op: ir.OpVar, Pos: pos, Var: v.Var}
	}
	// Two variables that stand for one stay apart, since ENABLED gives each a next value of its own.
	target := l.renamed(v, pos)
	twin := func(other *variable) bool { return other != v && l.renamed(other, pos) == target }
	if target != nil && !slices.ContainsFunc(v.world.variables, twin) {
		return &ir.Expr{Op: ir.OpVar, Pos: pos, Var: target}
	}
	return call(pos, v.standIn.def)
}

// renamed returns the design's variable that an instance substitutes for v, or nil if that is another expression.
func (l *lowerer) renamed(v *variable, pos diag.Pos) *ir.Var {
	l.lowerDef(v.standIn, pos)
	if body := v.standIn.def.Body; body != nil && body.Op == ir.OpVar {
		return body.Var
	}
	return nil
}

// load is the value at a place.
func (l *lowerer) load(p place, pos diag.Pos, a *actor) *ir.Expr {
	e := l.whole(p.variable, pos)
	if p.own && a.own && p.standIn == nil {
		e.Op = ir.OpOwn
	} else if p.own {
		e = index(e, a.self)
	}
	return index(e, p.path...)
}

// target is the left side of an assignment.
type target struct {
	place
	ref *reference // if it is mapped; the place's path is then the index
	pos diag.Pos
}

// target lowers the left side of an assignment. Its variable is nil after an error.
func (b *stepBuilder) target(e *syntax.Expr, sc scope) target {
	root, keys := selection(e, sc)
	t := target{pos: e.Pos}
	if !root.expr.IsName() {
		b.l.errorf(root.expr.Pos, "this is not a variable, so it cannot be assigned").Notef(e.Pos, "the assignment is here")
		return t
	}
	name := root.expr.Text
	switch found := b.l.lookup(syntax.Name{Text: name, Pos: root.expr.Pos}, root.sc).(type) {
	case nil:
	case *place:
		t.place = *found
	case *variable:
		if found == b.a.pc {
			b.l.errorf(root.expr.Pos, "`pc` cannot be assigned").Notef(diag.Pos{}, "use `goto`")
		}
		t.place = b.l.placeOf(found, root.expr, root.sc)
		if found == b.a.stack { // PlusCal reads the whole stack, but assigns the process's own
			t.own = found.PerSelf
		}
	case *reference:
		if found.view != nil && len(keys) > found.depth {
			b.l.errorf(root.expr.Pos, "`%s%s` is mapped, so it can only be assigned as a whole", name, holes(found.depth)).
				Notef(diag.Pos{}, "read it, and write back the changed value")
		} else if b.l.enoughKeys(found, root.expr, len(keys)) {
			t.place = found.place
			if found.view != nil {
				t.ref = found
			}
		}
	default:
		b.l.errorf(root.expr.Pos, "`%s` is not a variable, so it cannot be assigned", name)
	}
	t.path = slices.Clone(t.path)
	for _, k := range keys {
		t.path = append(t.path, b.pinDefinitions(b.l.expr(k.expr, k.sc)))
	}
	return t
}

// pin names the present value of e, if writing the given variables could change it.
func (b *stepBuilder) pin(e *ir.Expr, name string, changing varSet) *ir.Expr {
	for v := range changing {
		if b.a.mod.world != b.l.top || (varSet{v: true}).readBy(e) {
			return b.bind(name, e)
		}
	}
	return e
}

// bind emits a Let and returns its name.
func (b *stepBuilder) bind(name string, e *ir.Expr) *ir.Expr {
	bound := &ir.Bound{Name: name, Pos: e.Pos}
	b.emit(&ir.Let{At: ir.At{Pos: e.Pos}, Name: bound, Value: e})
	return use(e.Pos, bound)
}

func (b *stepBuilder) assign(p place, pos diag.Pos, value *ir.Expr) {
	s := &ir.Assign{At: ir.At{Pos: pos}, Var: p.Var, Own: p.own, Path: p.path, Value: value}
	s.Edit, s.Args = classify(b.l.load(p, pos, b.actor), value)
	b.checkConfined(p, s)
	b.written[p.Var] = true
	b.emit(s)
}

// classify says what assigning value does to the place that now holds old.
func classify(old, value *ir.Expr) (ir.Edit, []*ir.Expr) {
	if edit, ok := ir.EditOf(value.Op); ok && ir.Same(value.Args[0], old) {
		return edit, value.Args[1:]
	}
	switch {
	case value.Op == ir.OpVar || value.Op == ir.OpOwn:
		return ir.EditCopy, []*ir.Expr{value}
	case value.Op == ir.OpUnion && ir.Same(value.Args[1], old):
		return ir.EditUnion, value.Args[:1:1]
	case value.Op == ir.OpMerge && ir.Same(value.Args[1], old) && value.Args[0].Op == ir.OpPair:
		return ir.EditPut, value.Args[0].Args
	case value.Op == ir.OpMerge && ir.Same(value.Args[1], old):
		return ir.EditMerge, value.Args[:1:1]
	}
	return ir.EditSet, []*ir.Expr{value}
}
