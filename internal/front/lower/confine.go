package lower

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
)

// confinement is a statement Confine(f, keys). To the end of its block, an assignment to f asserts that it touches
// only those keys. A key that the assignment names counts even if its value stays as it is, so a model need not
// reach a state in which the mistake does harm.
type confinement struct {
	variable *variable
	call     *node
}

func (b *stepBuilder) confine(n *node) {
	t := b.target(n.Args[0].Value, b.scope(n))
	if t.variable != nil && (t.ref != nil || len(t.path) > 0) {
		b.l.errorf(t.pos, "`Confine` takes the name of a variable that is not mapped")
	}
	b.confined = append(slices.Clip(b.confined), confinement{t.variable, n})
}

// checkConfined emits the assertions that go before s, which assigns to p.
func (b *stepBuilder) checkConfined(p place, s *ir.Assign) {
	for _, c := range b.confined {
		if c.variable != p.variable {
			continue
		}
		keys := b.expr(c.call.Args[1].Value, c.call)
		old := b.l.load(place{variable: p.variable, own: p.own}, s.Pos, b.actor)
		value := except(old, s.Path, s.Value)
		others := func(f *ir.Expr) *ir.Expr { return op(ir.OpRemoveAll, s.Pos, f, keys) }
		conditions := []*ir.Expr{op(ir.OpEq, s.Pos, others(value), others(old))}
		for _, named := range namedKeys(value) {
			conditions = append(conditions, op(ir.OpSubsetEq, s.Pos, named, keys))
		}
		failure := str(s.Pos, fmt.Sprintf("this writes a key of %s that is not in %s", p.Short, c.call.Args[1].Value))
		b.emit(&ir.Assert{At: s.At, Cond: op(ir.OpAssert, s.Pos, junction(ir.OpAnd, s.Pos, conditions...), failure)})
	}
}

// namedKeys gives the sets of keys that a chain of updates names.
func namedKeys(e *ir.Expr) []*ir.Expr {
	switch e.Op {
	case ir.OpPair:
		return []*ir.Expr{op(ir.OpSet, e.Pos, e.Args[0])}
	case ir.OpMerge:
		return append(namedKeys(e.Args[0]), namedKeys(e.Args[1])...)
	case ir.OpRemove:
		return append(namedKeys(e.Args[0]), op(ir.OpSet, e.Pos, e.Args[1]))
	case ir.OpRemoveAll:
		return append(namedKeys(e.Args[0]), e.Args[1])
	case ir.OpExcept:
		return append(namedKeys(e.Args[0]), op(ir.OpSet, e.Pos, e.Args[2]))
	}
	return nil
}
