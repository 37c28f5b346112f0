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

// tested puts a test before each statement of body that may fail.
func (b *stepBuilder) tested(n *node, exit earlyExit, body []ir.Stmt) (out []ir.Stmt) {
	for _, s := range body {
		var tests []*ir.Expr
		for _, e := range mayFail(s) {
			if e != nil && e.Op != ir.OpBool && !b.readsGhost(e) {
				tests = append(tests, defined(e))
			}
		}
		if tests != nil {
			at := ir.At{Pos: n.Pos, Macro: s.Origin().Macro}
			out = append(out, b.exitUnless(exit, at, junction(ir.OpAnd, n.Pos, tests...)))
		}
		for _, list := range ir.Blocks(s) {
			*list = b.tested(n, exit, *list)
		}
		out = append(out, s)
	}
	return out
}

// mayFail lists expressions that all have values only if a node can run s itself. Some may be nil.
func mayFail(s ir.Stmt) []*ir.Expr {
	switch s := s.(type) {
	case *ir.Let:
		return nil // its value is computed where it is used
	case *ir.Assert:
		return []*ir.Expr{op(ir.OpAssert, s.Pos, s.Cond, str(s.Pos, "assertion failed"))}
	case *ir.Assign:
		if s.Var.Ghost {
			return nil
		}
		target := &ir.Expr{Op: ir.OpVar, Pos: s.Pos, Var: s.Var}
		if s.Own {
			target.Op = ir.OpOwn
		}
		target = index(target, s.Path...)
		parts := slices.Clip(s.Args)
		switch s.Edit {
		case ir.EditTail, ir.EditSubSeq, ir.EditLogTruncate, ir.EditLogDrop:
			parts = []*ir.Expr{s.Value}
		case ir.EditSet:
			if operands, isChain := updateOperands(s.Value, target); isChain {
				parts = operands
			}
		}
		if len(s.Path) == 0 {
			return parts
		}
		return append(parts, target)
	}
	return ir.Operands(s)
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
