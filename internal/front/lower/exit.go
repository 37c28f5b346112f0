package lower

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
)

// earlyExit is the way out of a block that may end before its last statement.
type earlyExit struct {
	call  *node            // which begins the block
	flag  place            // which says that it has
	tests map[ir.Stmt]bool // the statements that set the flag
}

// beginEarlyExit clears the flag that is the last argument of n. rest is the block.
func (b *stepBuilder) beginEarlyExit(n *node, rest []*node) (exit earlyExit, ok bool) {
	t := b.target(n.Args[len(n.Args)-1].Value, b.scope(n))
	if t.variable == nil {
		return exit, false
	}
	if t.ref != nil || len(t.path) > 0 {
		b.l.errorf(t.pos, "`%s` takes the name of a variable that is not mapped", n.Name.Text)
		return exit, false
	}
	if i := slices.IndexFunc(rest, func(n *node) bool { return n.label != nil || n.jumps() }); i >= 0 {
		b.l.errorf(rest[i].Pos, "this block may end early, so it cannot have a label or a jump").Notef(n.Pos, "`%s` is here", n.Name.Text)
		return exit, false
	}
	b.assign(t.place, n.Pos, boolean(n.Pos, false))
	return earlyExit{n, t.place, map[ir.Stmt]bool{}}, true
}

// exitUnless gives a test that sets the flag if a condition is false.
func (b *stepBuilder) exitUnless(exit earlyExit, at ir.At, cond *ir.Expr) *ir.If {
	set := b.collect(func() { b.assign(exit.flag, at.Pos, boolean(at.Pos, true)) })
	*set[0].Origin() = at
	test := &ir.If{At: at, Cond: op(ir.OpNot, at.Pos, cond), Then: set}
	exit.tests[test] = true
	return test
}

// untilExit makes whatever can follow one of exit's tests depend on its passing, and reports whether body has such a test.
func (b *stepBuilder) untilExit(exit earlyExit, body []ir.Stmt) (guarded []ir.Stmt, hasTest bool) {
	unless := func(s ir.Stmt, rest []ir.Stmt) ir.Stmt {
		return &ir.If{At: *s.Origin(), Cond: op(ir.OpNot, s.Position(), b.l.load(exit.flag, s.Position(), b.actor)), Then: rest}
	}
	for i, s := range body {
		hasTest = exit.tests[s]
		for _, list := range ir.Blocks(s) {
			var has bool
			*list, has = b.untilExit(exit, *list)
			hasTest = hasTest || has
		}
		if !hasTest {
			continue
		}
		if loop, isLoop := s.(*ir.For); isLoop {
			loop.Body = []ir.Stmt{unless(s, loop.Body)}
		}
		if rest, _ := b.untilExit(exit, body[i+1:]); len(rest) > 0 {
			return append(body[:i+1:i+1], unless(s, rest)), true
		}
		break
	}
	return body, hasTest
}

// refuseFalseExits refuses each statement of the block that may set the flag while more of the block is to come.
// untilExit would take that for the block's end, but only at its next test. isFollowed says that more comes after body.
func (b *stepBuilder) refuseFalseExits(exit earlyExit, body []ir.Stmt, isFollowed bool) {
	if !b.l.opts.Vet {
		return
	}
	isClear := op(ir.OpNot, exit.call.Pos, b.l.load(exit.flag, exit.call.Pos, b.actor))
	for _, s := range slices.Backward(body) {
		if set, ok := s.(*ir.Assign); ok && isFollowed && set.Var == exit.flag.Var && !ir.Same(set.Value, boolean(set.Pos, false)) {
			b.l.errorf(set.Pos, "this may set `%s`, the flag of a `%s` whose block goes on, and a node would skip some of that block", set.Var.Short, exit.call.Name.Text).
				Notef(exit.call.Pos, "the block begins here").
				Notef(diag.Pos{}, "give each `Try` and each `Confine` a variable of its own, and combine them after the block")
		}
		_, repeats := s.(*ir.For)
		endsBlock := slices.ContainsFunc(b.confined, func(c confinement) bool { return c.exit.tests[s] })
		for _, list := range ir.Blocks(s) {
			if !endsBlock {
				b.refuseFalseExits(exit, *list, isFollowed || repeats && !runsOnlyIf(isClear, *list...))
			}
		}
		isFollowed = isFollowed || !runsOnlyIf(isClear, s)
	}
}

// runsOnlyIf reports whether each of the statements is an `if` of just that condition, with no `else`.
func runsOnlyIf(cond *ir.Expr, body ...ir.Stmt) bool {
	return !slices.ContainsFunc(body, func(s ir.Stmt) bool {
		test, ok := s.(*ir.If)
		return !ok || len(test.Else) > 0 || !ir.Same(test.Cond, cond)
	})
}
