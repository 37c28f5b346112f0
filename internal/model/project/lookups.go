package project

import (
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/lower"
)

// watchLookups lets a library's trial see which keys a machine looks for in a function, wherever that is handed.
// If f has the trial's key Watched, then `k \in DOMAIN f` and `k \notin DOMAIN f` fail with the text of
// its LookupFailure(f, k), unless that is "". A trial without those two definitions is left as it is.
func watchLookups(trial *lower.Loaded) error {
	defs := trial.Design.Defs
	mark := slices.IndexFunc(defs, func(d *ir.Def) bool { return d.Name == "Watched" && len(d.Params) == 0 })
	hook := slices.IndexFunc(defs, func(d *ir.Def) bool { return d.Name == "LookupFailure" && len(d.Params) == 2 })
	if mark < 0 || hook < 0 {
		return nil
	}
	lookups := map[*ir.Expr]bool{}
	ir.Reach(func(e *ir.Expr) {
		if (e.Op == ir.OpIn || e.Op == ir.OpNotIn) && e.Args[1].Op == ir.OpDomain {
			lookups[e] = true
		}
	}, trial.Design.Model.Next)
	ir.Reach(func(e *ir.Expr) { delete(lookups, e) }, defs[hook].Body)
	for e := range lookups {
		*e = *watched(e, defs[mark], defs[hook])
	}
	return nil
}

// watched is a lookup that first asks the hook, if its function has the mark. It fails at the lookup's own place.
func watched(lookup *ir.Expr, mark, hook *ir.Def) *ir.Expr {
	op := func(o ir.Op, args ...*ir.Expr) *ir.Expr { return &ir.Expr{Op: o, Pos: lookup.Pos, Args: args} }
	call := func(d *ir.Def, args ...*ir.Expr) *ir.Expr {
		return &ir.Expr{Op: ir.OpCall, Pos: lookup.Pos, Def: d, Args: args}
	}
	f := &ir.Expr{Op: ir.OpBound, Pos: lookup.Pos, Bound: &ir.Bound{Name: "f"}}
	key := &ir.Expr{Op: ir.OpBound, Pos: lookup.Pos, Bound: &ir.Bound{Name: "key"}}
	isMarked := op(ir.OpIn, call(mark), op(ir.OpDomain, f))
	isMarked.Int = 1 // it SearchesByParts, so keys of another kind are no error
	failure := call(hook, f, key)
	guard := op(ir.OpImplies, isMarked, op(ir.OpAssert, op(ir.OpEq, failure, op(ir.OpString)), failure))
	body := op(ir.OpAnd, guard, op(lookup.Op, key, op(ir.OpDomain, f)))
	def := &ir.Def{Name: "Lookup", Pos: lookup.Pos, Params: []*ir.Bound{f.Bound, key.Bound}, Body: body}
	return call(def, lookup.Args[1].Args[0], lookup.Args[0])
}

// narrowReads lets a library's model demand more of a machine's reads than nodes do. If it defines MayAlsoRead, then
// that must hold wherever MayRead must, in each instance. A configuration could only replace the nodes' own test.
func narrowReads(model *lower.Loaded) error {
	hook := slices.IndexFunc(model.Design.Defs, func(d *ir.Def) bool { return d.Name == "MayAlsoRead" })
	if hook < 0 {
		return nil
	}
	also := model.Design.Defs[hook]
	tests := map[*ir.Def]bool{}
	ir.Reach(func(e *ir.Expr) {
		if e.Op == ir.OpCall && strings.HasSuffix("!"+e.Def.Name, "!MayRead") && len(e.Args) == len(also.Params) {
			tests[e.Def] = true
		}
	}, model.Design.Model.Next)
	for test := range tests {
		more := &ir.Expr{Op: ir.OpCall, Pos: test.Pos, Def: also}
		for _, param := range test.Params {
			more.Args = append(more.Args, &ir.Expr{Op: ir.OpBound, Pos: test.Pos, Bound: param})
		}
		test.Body = &ir.Expr{Op: ir.OpAnd, Pos: test.Pos, Args: []*ir.Expr{test.Body, more}}
	}
	return nil
}
