package types

import (
	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// Seen is the View of the Read that follows each through Fence. Its Local has a bit for each node that was seen, by
// the node's index in its group.
const Seen layout.View = "Seen"

// maxFenced is how many nodes those bits tell apart.
const maxFenced = 62

// readFence makes two reads of r, of which batch is the first, and binds r's name to a record of what they give.
func (c *checker) readFence(r *ir.Read, batch *Stmt, sc *scope) ([]*Stmt, *scope) {
	batch.Local.Name = "requests"
	bits := *batch
	bits.View = Seen
	bits.Local = &Local{Name: "sighted", Type: IntType}
	var ids, tests []*Expr
	for _, role := range c.Roles {
		for _, hosted := range role.Nodes {
			above := c.arithmetic(ir.OpDiv, IntType, c.ref(bits.Local), c.integer(1<<min(len(ids), maxFenced)))
			tests = append(tests, c.equal(c.arithmetic(ir.OpMod, IntType, above, c.integer(2)), c.integer(1)))
			ids = append(ids, hosted[0])
		}
	}
	if len(ids) > maxFenced {
		c.errorf(r.Pos, "a fence serves groups of up to %d nodes, and this one has %d", maxFenced, len(ids))
	}
	seen := c.filter(c.setOf(ids...), "id", func(id *Expr) *Expr {
		test := tests[0]
		for i := 1; i < len(ids); i++ {
			test = c.choice(c.equal(id, ids[i]), tests[i], test)
		}
		return test
	})
	// The set is built here, and not again for each request that asks about it.
	set := &Local{Name: "seen", Type: seen.Type}
	answer := c.record([]string{"requests", "seen"}, c.ref(batch.Local), c.ref(set))
	answer.apart = true
	build := append(c.one(Stmt{Kind: Declare, Local: set}), c.one(Stmt{Kind: Yield, Local: set, Value: seen})...)
	return append([]*Stmt{batch, &bits}, build...), sc.with(r.Into, answer)
}
