package lower

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// This file lowers the operator TryOr(e, otherwise) and the statement Try(failed). Both contain errors of evaluation
// only under Options.Contain. In a model they do nothing, so that a check still reports each error that it finds.

func defined(e *ir.Expr) *ir.Expr { return op(ir.OpDefined, e.Pos, e) }

// isTryOr reports whether a definition of the module m is the standard TryOr, and is to contain errors.
func (l *lowerer) isTryOr(d *syntax.Decl, m *module) bool {
	return l.opts.Contain && m.standard && d.Name.Text == "TryOr"
}

func tryOr(e, otherwise *ir.Bound) *ir.Expr {
	test := defined(use(e.Pos, e))
	test.Int = 1
	return op(ir.OpIf, e.Pos, test, use(e.Pos, e), use(otherwise.Pos, otherwise))
}

// isTry reports whether s is Try(failed).
func isTry(s *syntax.Stmt) bool {
	return s.Kind == syntax.StmtMacro && s.Name.Text == "Try" && len(s.Args) == 1
}

// try lowers Try(failed) and the rest of its block, which ends before the first statement that would fail.
func (b *stepBuilder) try(n *node, rest []*node, after string) {
	exit, ok := b.beginEarlyExit(n, rest)
	if !ok {
		return
	}
	body := b.collect(func() { b.list(rest, "") })
	b.refuseFalseExits(exit, body, false)
	if b.l.opts.Contain {
		body, _ = b.untilExit(exit, b.tested(n, exit, body))
	}
	b.out = append(b.out, body...)
	b.jump(n.Pos, after)
}

// tested puts a test before each statement of body that may fail. That of `a := x || b := y` comes before all of it.
func (b *stepBuilder) tested(n *node, exit earlyExit, body []ir.Stmt) (out []ir.Stmt) {
	for i, s := range body {
		var tests []*ir.Expr
		parts := b.partsFrom(body[i:])
		for j, part := range parts {
			tests = append(tests, b.testsOf(part, parts[:j])...)
		}
		if tests != nil || slices.ContainsFunc(parts, b.mayRunMacro) {
			test := b.exitUnless(exit, ir.At{Pos: n.Pos, Macro: s.Origin().Macro}, junction(ir.OpAnd, n.Pos, tests...))
			test.Observes = !slices.ContainsFunc(parts, func(s ir.Stmt) bool { return !ir.OnlyObserves(s) })
			out = append(out, test)
			b.noteAccess(parts, test.Cond)
		}
		for _, list := range ir.Blocks(s) {
			*list = b.tested(n, exit, *list)
		}
		out = append(out, s)
	}
	return out
}

// testsOf lists conditions that all hold only if a node can run s itself, behind the earlier parts of its `||`.
func (b *stepBuilder) testsOf(s ir.Stmt, earlier []ir.Stmt) (tests []*ir.Expr) {
	for _, e := range mayFail(s, earlier) {
		if e != nil && e.Op != ir.OpBool && !b.readsGhost(e) {
			tests = append(tests, defined(e))
		}
	}
	return tests
}

// partsFrom gives the first of some statements with the rest of its `||`, or nothing if it is itself a later part of one.
func (b *stepBuilder) partsFrom(body []ir.Stmt) []ir.Stmt {
	if b.continues[body[0]] {
		return nil
	}
	end := 1
	for end < len(body) && b.continues[body[end]] {
		end++
	}
	return body[:end]
}

// wholeOf is the variable that s assigns, or the process's own element of it.
func wholeOf(s *ir.Assign) *ir.Expr {
	if s.Own {
		return &ir.Expr{Op: ir.OpOwn, Pos: s.Pos, Var: s.Var}
	}
	return &ir.Expr{Op: ir.OpVar, Pos: s.Pos, Var: s.Var}
}

// targetAfter is what s assigns to, as it will be once the earlier parts of its `||` have replaced what it lies in.
func targetAfter(s *ir.Assign, earlier []ir.Stmt) *ir.Expr {
	target := index(wholeOf(s), s.Path...)
	for _, part := range earlier {
		if outer, ok := part.(*ir.Assign); ok && outer.Var == s.Var && outer.Own == s.Own && len(outer.Path) < len(s.Path) && !apart(outer.Path, s.Path) {
			// As parts of tuples, keys of different kinds are unequal, and no error.
			meet := op(ir.OpEq, s.Pos, op(ir.OpTuple, s.Pos, outer.Path...), op(ir.OpTuple, s.Pos, s.Path[:len(outer.Path)]...))
			target = op(ir.OpIf, s.Pos, meet, index(outer.Value, s.Path[len(outer.Path):]...), target)
		}
	}
	return target
}

// mayFail lists expressions that all have values only if a node can run s itself, behind the earlier parts of its `||`. Some may be nil.
func mayFail(s ir.Stmt, earlier []ir.Stmt) []*ir.Expr {
	switch s := s.(type) {
	case *ir.Let:
		return nil // its value is computed where it is used
	case *ir.Assert:
		return []*ir.Expr{op(ir.OpAssert, s.Pos, s.Cond, str(s.Pos, "assertion failed"))}
	case *ir.If:
		return []*ir.Expr{asCondition(s.Cond)}
	case *ir.Await:
		return []*ir.Expr{asCondition(s.Cond)}
	case *ir.For:
		return []*ir.Expr{op(ir.OpLe, s.Pos, s.From, s.To)}
	case *ir.Choose:
		return []*ir.Expr{asSet(s.Set)}
	case *ir.Assign:
		if s.Var.Ghost {
			return nil
		}
		target := targetAfter(s, earlier)
		parts := editMayFail(s, target)
		if len(s.Path) == 0 {
			return parts
		}
		return append(parts, target)
	}
	return ir.Operands(s)
}

// Each of these has a value just if e has one of that kind. None goes through a variable's value, or builds a range.
func asCondition(e *ir.Expr) *ir.Expr {
	if e.Op == ir.OpBool {
		return e
	}
	return op(ir.OpNot, e.Pos, e)
}

func asSet(e *ir.Expr) *ir.Expr {
	switch spelt(e).Op {
	case ir.OpNat, ir.OpInts, ir.OpStrings, ir.OpSeqSet, ir.OpSet, ir.OpFilter, ir.OpMap, ir.OpUnion, ir.OpMinus, ir.OpRecordSet, ir.OpProduct:
		return e // which may be infinite
	}
	return op(ir.OpCardinality, e.Pos, e)
}

func asSequence(e *ir.Expr) *ir.Expr { return op(ir.OpLen, e.Pos, e) }
func asFunction(e *ir.Expr) *ir.Expr { return asSet(op(ir.OpDomain, e.Pos, e)) }

// editMayFail is mayFail for the change that s makes to its target. It does not compute the new value of one that may be large.
func editMayFail(s *ir.Assign, target *ir.Expr) []*ir.Expr {
	operands := slices.Clip(s.Args)
	operator, _ := s.Edit.Operator()
	switch s.Edit {
	case ir.EditSet:
		if parts, isChain := updateOperands(s.Value, target); isChain && len(parts) > 0 {
			return append(parts, asFunction(target))
		}
		return operands
	case ir.EditCopy:
		return operands
	case ir.EditPut, ir.EditRemove:
		return append(operands, asFunction(target))
	case ir.EditMerge:
		return append(operands, asFunction(target), asFunction(operands[0]))
	case ir.EditRemoveAll:
		return append(operands, asFunction(target), asSet(operands[0]))
	case ir.EditUnion, ir.EditMinus:
		return append(operands, asSet(target), asSet(operands[0]))
	case ir.EditAppend, ir.EditConcat:
		none := op(ir.OpSubSeq, s.Pos, target, &ir.Expr{Op: ir.OpInt, Pos: s.Pos, Int: 1}, op(ir.OpInt, s.Pos))
		return []*ir.Expr{asSequence(target), op(operator, s.Pos, none, operands[0])}
	case ir.EditLogAppend:
		return append(operands, op(ir.OpLogLast, s.Pos, target))
	case ir.EditLogConcat:
		return append(operands, op(ir.OpLogLast, s.Pos, target), asSequence(operands[0]))
	}
	return []*ir.Expr{s.Value}
}

// updated gives the place among e's operands of a chain of updates of the function f, if e is one more of those, or else -1.
func updated(e, f *ir.Expr) int {
	isChain := func(inner *ir.Expr) bool { return ir.Same(inner, f) || updated(inner, f) >= 0 }
	switch e.Op {
	case ir.OpMerge:
		return slices.IndexFunc(e.Args, isChain)
	case ir.OpRemove, ir.OpRemoveAll, ir.OpExcept:
		return slices.IndexFunc(e.Args[:1], isChain)
	}
	return -1
}

// updateOperands is mayFail for a chain of updates of the function f. A test of the whole chain would build
// a second version of f, which could then no longer be kept as a table that is edited in place.
func updateOperands(e, f *ir.Expr) (operands []*ir.Expr, isChain bool) {
	for !ir.Same(e, f) {
		inner := updated(e, f)
		if inner < 0 {
			return nil, false
		} else if e.Op == ir.OpMerge {
			operands = append(operands, e.Args[1-inner], asFunction(e.Args[1-inner]))
		} else if e.Op == ir.OpRemoveAll {
			operands = append(operands, e.Args[1], asSet(e.Args[1]))
		} else if e.Op != ir.OpExcept {
			operands = append(operands, e.Args[1-inner])
		} else if key := e.Args[2]; key.Op == ir.OpString || key.Op == ir.OpInt {
			return nil, false // f may be a record or a tuple
		} else {
			operands = append(operands, onlyAt(e, f, key))
		}
		e = e.Args[inner]
	}
	return operands, true
}

// onlyAt applies a chain of updates to no more of f than one key.
func onlyAt(e, f, key *ir.Expr) *ir.Expr {
	inner := updated(e, f)
	if inner < 0 {
		held := over(ir.OpFilter, "key", op(ir.OpSet, e.Pos, key), func(k *ir.Expr) *ir.Expr {
			return op(ir.OpIn, e.Pos, k, op(ir.OpDomain, e.Pos, f))
		})
		return over(ir.OpFunc, "key", held, func(k *ir.Expr) *ir.Expr { return index(f, k) })
	}
	part := *e
	part.Args = slices.Clone(e.Args)
	part.Args[inner] = onlyAt(e.Args[inner], f, key)
	return &part
}

// readsGhost reports whether e is only for the model.
func (b *stepBuilder) readsGhost(e *ir.Expr) bool {
	return ir.Reaches(e, func(e *ir.Expr) bool {
		return e.Var != nil && e.Var.Ghost || e.Op == ir.OpBound && b.readsGhost(b.sources[e.Bound])
	})
}
