package optimise

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// terms knows what the names in pure expressions stand for. A pure expression reads no variable.
type terms struct {
	// values has the pure value of each name that can be looked through: a with statement's, or a shorthand's.
	values map[*ir.Bound]*ir.Expr
	// A shorthand is a name that this pass gave to an expression, so as to mention it more than once.
	shorthands map[*ir.Bound]bool
	snapshots  map[*ir.Bound]snapshot
	// declared has the names that statements bind, each with the first point at which it is in scope.
	declared map[*ir.Bound]int
	// local has the definitions of the LETs that substitute has copied, and anonymous those of its lambdas.
	local, anonymous map[*ir.Def]bool
	opened           []*ir.Bound // the names that reduce has looked through, in order

	freeNames  map[*ir.Expr][]ir.Name
	reduced    map[*ir.Expr]*ir.Expr
	simplified map[*ir.Bound]*ir.Expr
	tank, fuel int // the reductions that an expression may take, and those that the present one has left
}

// snapshot is the value of a variable between two writes.
type snapshot struct {
	op      ir.Op // OpVar or OpOwn
	of      *ir.Var
	version int
}

func newTerms(tank int) *terms {
	return &terms{
		values: map[*ir.Bound]*ir.Expr{}, shorthands: map[*ir.Bound]bool{}, snapshots: map[*ir.Bound]snapshot{},
		declared: map[*ir.Bound]int{}, local: map[*ir.Def]bool{}, anonymous: map[*ir.Def]bool{}, tank: tank,
		freeNames: map[*ir.Expr][]ir.Name{}, reduced: map[*ir.Expr]*ir.Expr{}, simplified: map[*ir.Bound]*ir.Expr{},
	}
}

func apply(pos diag.Pos, op ir.Op, args ...*ir.Expr) *ir.Expr {
	return &ir.Expr{Op: op, Pos: pos, Args: args}
}

func use(pos diag.Pos, name *ir.Bound) *ir.Expr {
	return &ir.Expr{Op: ir.OpBound, Pos: pos, Bound: name}
}

func integer(pos diag.Pos, i int) *ir.Expr { return &ir.Expr{Op: ir.OpInt, Pos: pos, Int: int64(i)} }

func truth(pos diag.Pos) *ir.Expr { return &ir.Expr{Op: ir.OpBool, Pos: pos, Int: 1} }

func index(f *ir.Expr, keys ...*ir.Expr) *ir.Expr {
	for _, key := range keys {
		f = apply(key.Pos, ir.OpApply, f, key)
	}
	return f
}

func inDomain(key, f *ir.Expr) *ir.Expr {
	return apply(key.Pos, ir.OpIn, key, apply(key.Pos, ir.OpDomain, f))
}

// over makes a filter or a function of one new name.
func over(op ir.Op, set *ir.Expr, body func(x *ir.Expr) *ir.Expr) *ir.Expr {
	x := &ir.Bound{Name: "key", Pos: set.Pos}
	e := apply(set.Pos, op, body(use(set.Pos, x)))
	e.Binders = []ir.Binder{{Names: []*ir.Bound{x}, Set: set}}
	return e
}

func isLiteral(e *ir.Expr) bool { return e.Op <= ir.OpModelValue }

func isName(e *ir.Expr) bool { return e.Op == ir.OpBound && len(e.Args) == 0 }

// isView reports whether e is a set that is tested or walked where it stands, and would be built if it had a name.
func isView(e *ir.Expr) bool { return e.Op == ir.OpDomain || e.Op == ir.OpRange }

func isInfinite(e *ir.Expr) bool {
	return e.Op == ir.OpNat || e.Op == ir.OpInts || e.Op == ir.OpStrings || e.Op == ir.OpSeqSet
}

// free lists the names that e uses and does not bind.
func (t *terms) free(e *ir.Expr) []ir.Name {
	if e == nil {
		return nil
	}
	if names, ok := t.freeNames[e]; ok {
		return names
	}
	var names, bound []ir.Name
	add := func(more ...ir.Name) {
		for _, name := range more {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	inside := func(d *ir.Def) {
		add(t.free(d.Body)...)
		for _, p := range d.Params {
			bound = append(bound, p)
		}
	}
	switch {
	case e.Op == ir.OpBound:
		add(e.Bound)
	case e.Op == ir.OpExcept:
		bound = append(bound, e.Bound)
	case t.local[e.Def]:
		add(e.Def)
	case e.Op == ir.OpLambda && !e.Def.Recursive:
		inside(e.Def)
	}
	for _, d := range e.Defs {
		inside(d)
		bound = append(bound, d)
	}
	for _, b := range e.Binders {
		add(t.free(b.Set)...)
		for _, name := range b.Names {
			bound = append(bound, name)
		}
	}
	for _, a := range e.Args {
		add(t.free(a)...)
	}
	names = slices.DeleteFunc(names, func(name ir.Name) bool { return slices.Contains(bound, name) })
	t.freeNames[e] = names
	return names
}

// needs lists the names that e uses, in itself or through shorthands.
func (t *terms) needs(e *ir.Expr) (needed []ir.Name) {
	for todo := t.free(e); len(todo) > 0; todo = todo[1:] {
		if slices.Contains(needed, todo[0]) {
			continue
		}
		needed = append(needed, todo[0])
		if name, _ := todo[0].(*ir.Bound); t.shorthands[name] {
			todo = slices.Concat(todo, t.free(t.values[name]))
		}
	}
	return needed
}

func (t *terms) mentions(e *ir.Expr, name *ir.Bound) bool {
	return slices.Contains(t.free(e), ir.Name(name))
}

// isOuter reports whether a name is bound outside every expression.
func (t *terms) isOuter(name ir.Name) bool {
	bound, _ := name.(*ir.Bound)
	_, declared := t.declared[bound]
	_, isSnapshot := t.snapshots[bound]
	return bound != nil && (declared || isSnapshot || t.shorthands[bound])
}

// isOuterOnly reports whether e depends on no quantifier around it.
func (t *terms) isOuterOnly(e *ir.Expr) bool {
	return !slices.ContainsFunc(t.free(e), func(name ir.Name) bool { return !t.isOuter(name) })
}

// abbreviate gives a shorthand for e, or e itself if that is as short or depends on a quantifier around it.
func (t *terms) abbreviate(hint string, e *ir.Expr) *ir.Expr {
	if isLiteral(e) || isName(e) || isView(e) || e.Op == ir.OpSet || e.Op == ir.OpLambda || !t.isOuterOnly(e) {
		return e
	}
	name := &ir.Bound{Name: hint, Pos: e.Pos}
	t.values[name] = e
	t.shorthands[name] = true
	return use(e.Pos, name)
}

// substitution replaces names. An operator is replaced by an OpLambda.
type substitution struct {
	*terms
	with map[ir.Name]*ir.Expr
	// instead, if set, may give what replaces an expression. Otherwise it gives nil.
	instead func(*ir.Expr) *ir.Expr
}

// replace is e with value in place of name.
func (t *terms) replace(e *ir.Expr, name *ir.Bound, value *ir.Expr) *ir.Expr {
	return substitution{terms: t, with: map[ir.Name]*ir.Expr{name: value}}.in(e)
}

// rewrite copies e, but for the parts that instead replaces.
func (t *terms) rewrite(e *ir.Expr, instead func(*ir.Expr) *ir.Expr) *ir.Expr {
	return substitution{terms: t, instead: instead}.in(e)
}

// inner gives a substitution that can be added to.
func (s substitution) inner() substitution {
	with := map[ir.Name]*ir.Expr{}
	maps.Copy(with, s.with)
	s.with = with
	return s
}

// rename gives a binder a name of its own, so that no copy captures another's.
func (s substitution) rename(name *ir.Bound) *ir.Bound {
	fresh := *name
	s.with[name] = use(name.Pos, &fresh)
	return &fresh
}

// define fills in the copy of a definition.
func (s substitution) define(copied, d *ir.Def) {
	*copied = *d
	s = s.inner()
	copied.Params = nil
	for _, p := range d.Params {
		copied.Params = append(copied.Params, s.rename(p))
	}
	copied.Body = s.in(d.Body)
}

// lambda copies a definition as an operator that no LET declares.
func (s substitution) lambda(d *ir.Def) *ir.Expr {
	copied := new(ir.Def)
	s.define(copied, d)
	s.anonymous[copied] = true
	return &ir.Expr{Op: ir.OpLambda, Pos: d.Pos, Def: copied}
}

// call applies what replaces an operator.
func (s substitution) call(pos diag.Pos, operator *ir.Expr, args []*ir.Expr) *ir.Expr {
	if operator.Op == ir.OpBound {
		return &ir.Expr{Op: ir.OpBound, Pos: pos, Bound: operator.Bound, Args: args}
	}
	call := &ir.Expr{Op: ir.OpCall, Pos: pos, Def: operator.Def, Args: args}
	if !s.anonymous[operator.Def] {
		return call
	}
	call.Def = new(ir.Def)
	substitution{terms: s.terms}.define(call.Def, operator.Def)
	s.local[call.Def] = true
	return &ir.Expr{Op: ir.OpLet, Pos: pos, Defs: []*ir.Def{call.Def}, Args: []*ir.Expr{call}}
}

// in copies e with the replacements made.
func (s substitution) in(e *ir.Expr) *ir.Expr {
	if e == nil || isLiteral(e) || e.Op == ir.OpFlushed {
		return e
	}
	if e.Op == ir.OpCase && e.Args[0].Op == ir.OpProbe {
		return s.in(e.Args[1]) // the model checker's copy of a step must be rewritten as the compiler's is
	}
	if s.instead != nil {
		if other := s.instead(e); other != nil {
			return other
		}
	}
	replacement := s.with[e.Def]
	if e.Op == ir.OpBound {
		replacement = s.with[e.Bound]
	}
	switch {
	case replacement != nil && len(e.Args) > 0:
		return s.call(e.Pos, replacement, mapAll(e.Args, s.in))
	case replacement != nil:
		return replacement
	case e.Op == ir.OpLambda && !s.local[e.Def] && !e.Def.Recursive && e.Def.Body != nil:
		return s.lambda(e.Def)
	}
	copied := *e
	if e.Binders != nil || e.Defs != nil || e.Op == ir.OpExcept {
		s = s.inner()
		s.bind(&copied)
	}
	copied.Args = mapAll(e.Args, s.in)
	return &copied
}

// bind renames all that e binds, in e and in s.
func (s substitution) bind(e *ir.Expr) {
	if e.Op == ir.OpExcept {
		e.Bound = s.rename(e.Bound)
	}
	e.Binders = slices.Clone(e.Binders)
	for i := range e.Binders {
		b := &e.Binders[i]
		b.Set = s.in(b.Set)
		b.Names = slices.Clone(b.Names)
		for j, name := range b.Names {
			b.Names[j] = s.rename(name)
		}
	}
	originals := e.Defs
	e.Defs = nil
	for _, d := range originals {
		copied := new(ir.Def)
		e.Defs = append(e.Defs, copied)
		s.local[copied] = true
		s.with[d] = &ir.Expr{Op: ir.OpCall, Pos: d.Pos, Def: copied}
		if len(d.Params) > 0 {
			s.with[d].Op = ir.OpLambda
		}
	}
	for i, d := range originals {
		s.define(e.Defs[i], d)
	}
}
