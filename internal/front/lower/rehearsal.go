package lower

import (
	"cmp"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// rehearsal builds the test of a tried statement that runs macros in place. It goes through the statement once, in a
// node's order, and changes nothing: each assignment gives a name to its variable's new value, and what follows uses that.
// Both arms of an `if` are gone through, each under its condition. So the test grows only as the statement does.
//
// A parameter called when is the condition on which a node gets to that point. Nil is always.
type rehearsal struct {
	b        *stepBuilder
	pos      diag.Pos
	versions map[wholeVar]version   // the latest of each variable that has been assigned
	aliases  map[*ir.Bound]*ir.Expr // the names that stand for other names
	byMacros varSet                 // what macros have assigned
	// Each stage gives the test from its own point on, given the test of all that follows.
	stages  []func(rest *ir.Expr) *ir.Expr
	hasLoop bool // which no test follows
}

// wholeVar is a variable as an expression names it: OpVar or OpOwn.
type wholeVar struct {
	op ir.Op
	v  *ir.Var
}

// version is a variable's value at some point. One element is read without the whole, of which a node may have only its part.
type version struct {
	whole *ir.Expr
	base  *ir.Expr // the whole before the edits
	edits []keyEdit
}

// keyEdit is an assignment in one element of a variable.
type keyEdit struct{ when, key, element *ir.Expr }

func newRehearsal(b *stepBuilder, pos diag.Pos) *rehearsal {
	return &rehearsal{b: b, pos: pos, versions: map[wholeVar]version{}, aliases: map[*ir.Bound]*ir.Expr{}, byMacros: varSet{}}
}

// succeeds says that nothing fails of what has been rehearsed. It is about the state before all of that.
func (r *rehearsal) succeeds() *ir.Expr {
	test := boolean(r.pos, true)
	for _, stage := range slices.Backward(r.stages) {
		test = stage(test)
	}
	return test
}

// part rehearses a part of a `||` that runs no macro, behind the earlier ones.
func (r *rehearsal) part(s ir.Stmt, earlier []ir.Stmt) {
	// These tests allow for the earlier plain parts, and need no second version of a variable, which may be large.
	if tests := r.b.testsOf(s, earlier); !slices.ContainsFunc(tests, r.byMacros.readBy) {
		r.add(nil, tests)
	} else {
		r.require(nil, r.b.testsOf(s, nil)...)
	}
	if assign, ok := s.(*ir.Assign); ok && !assign.Var.Ghost {
		r.assign(nil, assign)
	}
}

// macro rehearses an access, whose operands are computed only where its macro uses them. It returns a loop that it has met, if any.
func (r *rehearsal) macro(access ir.Stmt) (loop ir.Stmt) {
	if write, ok := access.(*ir.Write); ok {
		r.b.sources[write.Arg] = write.Value
		r.let(write.Arg, write.Value)
	}
	_, model := ir.Access(access)
	return r.block(nil, model)
}

// block is macro for some of its statements.
func (r *rehearsal) block(when *ir.Expr, body []ir.Stmt) (loop ir.Stmt) {
	for _, s := range body {
		if r.b.isErased(s) {
			continue
		}
		r.require(when, r.b.testsOf(s, nil)...)
		switch s := s.(type) {
		case *ir.Let:
			r.let(s.Name, s.Value)
		case *ir.Assign:
			r.assign(when, s)
			r.byMacros[s.Var] = true
		case *ir.If:
			taken := r.compute("taken", r.both(when, r.now(s.Cond)))
			loop = cmp.Or(loop, r.block(taken, s.Then), r.block(r.both(when, op(ir.OpNot, s.Pos, taken)), s.Else))
		case *ir.Await:
			r.endIf(r.both(when, op(ir.OpNot, s.Pos, r.now(s.Cond))))
		case *ir.Choose, *ir.Either: // the compiler refuses a macro in which a node can get here
			r.endIf(r.both(when, boolean(r.pos, true)))
			return loop
		case *ir.For:
			r.hasLoop = true
			return s
		}
	}
	return loop
}

// isErased reports whether s is only about ghosts, so that a node does not run it.
func (b *stepBuilder) isErased(s ir.Stmt) bool {
	if assign, ok := s.(*ir.Assign); ok {
		return assign.Var.Ghost
	}
	return ir.OnlyObserves(s) && slices.ContainsFunc(ir.Operands(s), b.readsGhost)
}

// now is the value that e has at this point, in terms of the state before the statement.
func (r *rehearsal) now(e *ir.Expr) *ir.Expr {
	versionOf := func(e *ir.Expr) version { return r.versions[wholeVar{e.Op, e.Var}] }
	isAssigned := func(e *ir.Expr) bool { return versionOf(e).whole != nil }
	if !ir.Reaches(e, func(e *ir.Expr) bool { return isAssigned(e) || r.aliases[e.Bound] != nil }) {
		return e
	}
	w := rewriter{
		l: r.b.l, values: r.aliases, bounds: map[*ir.Bound]*ir.Bound{}, defs: map[*ir.Def]*ir.Def{},
		enter: func(d *ir.Def) bool { return ir.Reaches(d.Body, isAssigned) },
	}
	w.replace = func(e *ir.Expr) *ir.Expr {
		switch {
		case e.Op == ir.OpFlushed: // which no assignment changes
			return e
		case e.Op == ir.OpApply && isAssigned(e.Args[0]):
			return r.element(versionOf(e.Args[0]), w.expr(e.Args[1]))
		}
		return versionOf(e).whole
	}
	e = w.expr(e)
	return let(w.copied, e)
}

func (r *rehearsal) element(v version, key *ir.Expr) *ir.Expr {
	value := index(v.base, key)
	for _, edit := range v.edits {
		if !apart([]*ir.Expr{key}, []*ir.Expr{edit.key}) {
			// As parts of tuples, keys of different kinds are unequal, and no error.
			meet := op(ir.OpEq, r.pos, op(ir.OpTuple, r.pos, key), op(ir.OpTuple, r.pos, edit.key))
			value = op(ir.OpIf, r.pos, r.both(edit.when, meet), edit.element, value)
		}
	}
	return value
}

func (r *rehearsal) both(when, cond *ir.Expr) *ir.Expr {
	if when == nil {
		return cond
	}
	return r.either(when, cond, boolean(r.pos, false))
}

// either is then where a node gets to this point, and otherwise where it does not.
func (r *rehearsal) either(when, then, otherwise *ir.Expr) *ir.Expr {
	if when == nil {
		return then
	}
	return op(ir.OpIf, r.pos, when, then, otherwise)
}

// require adds tests that are about the state at this point.
func (r *rehearsal) require(when *ir.Expr, tests ...*ir.Expr) {
	var current []*ir.Expr
	for _, test := range tests {
		current = append(current, r.now(test))
	}
	r.add(when, current)
}

// add adds tests that are about the state before the statement.
func (r *rehearsal) add(when *ir.Expr, tests []*ir.Expr) {
	if len(tests) > 0 {
		test := r.either(when, junction(ir.OpAnd, r.pos, tests...), boolean(r.pos, true))
		r.stages = append(r.stages, func(rest *ir.Expr) *ir.Expr { return op(ir.OpAnd, r.pos, test, rest) })
	}
}

// endIf passes the test if the step is abandoned here, since what follows cannot fail then.
func (r *rehearsal) endIf(cond *ir.Expr) {
	r.stages = append(r.stages, func(rest *ir.Expr) *ir.Expr { return op(ir.OpIf, r.pos, cond, boolean(r.pos, true), rest) })
}

func (r *rehearsal) assign(when *ir.Expr, s *ir.Assign) {
	old := wholeOf(s)
	whole := r.compute(s.Var.Short, r.either(when, r.now(except(old, s.Path, s.Value)), r.now(old)))
	next := version{whole: whole, base: whole}
	if len(s.Path) > 0 {
		key := &ir.Bound{Name: "key", Pos: s.Pos}
		r.let(key, s.Path[0])
		// The element is kept in a sequence, which is empty if a node does not get here.
		value := op(ir.OpTuple, s.Pos, r.now(except(index(old, s.Path[0]), s.Path[1:], s.Value)))
		kept := r.compute("element", r.either(when, value, op(ir.OpTuple, s.Pos)))
		edit := keyEdit{when, r.now(use(s.Pos, key)), index(kept, &ir.Expr{Op: ir.OpInt, Pos: s.Pos, Int: 1})}
		last := r.versions[wholeVar{old.Op, s.Var}]
		next.base, next.edits = cmp.Or(last.base, old), append(slices.Clip(last.edits), edit)
	}
	r.versions[wholeVar{old.Op, s.Var}] = next
}

// let names the value that e has at this point. That is computed only where it is used.
func (r *rehearsal) let(name *ir.Bound, e *ir.Expr) {
	if e = r.now(e); e.Op == ir.OpBound && len(e.Args) == 0 || isLiteral(e) {
		r.aliases[name] = e
	} else {
		r.name(name, e, func(rest *ir.Expr) *ir.Expr { return rest })
	}
}

// compute names a value that exists if the tests so far have passed. One that is used is computed here,
// since the code of a name that is computed on demand stands at each use, with that of the names in it.
func (r *rehearsal) compute(hint string, value *ir.Expr) *ir.Expr {
	name := &ir.Bound{Name: hint, Pos: r.pos}
	r.name(name, value, func(rest *ir.Expr) *ir.Expr {
		return op(ir.OpIf, r.pos, defined(use(r.pos, name)), rest, boolean(r.pos, false))
	})
	return use(r.pos, name)
}

// name binds a name around body of what follows, if that uses it.
func (r *rehearsal) name(name *ir.Bound, value *ir.Expr, body func(rest *ir.Expr) *ir.Expr) {
	r.stages = append(r.stages, func(rest *ir.Expr) *ir.Expr {
		if !contains(rest, func(e *ir.Expr) bool { return e.Bound == name }) {
			return rest
		}
		def := &ir.Def{Name: "Runs", Pos: value.Pos, Params: []*ir.Bound{name}, Body: body(rest)}
		return let([]*ir.Def{def}, call(value.Pos, def, value))
	})
}
