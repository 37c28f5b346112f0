package project

import (
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/lower"
)

// guardMachine holds a library's Step and Query to its guards, if it has a definition called context. See Machine.tla.
func guardMachine(d *lower.Loaded, context, mayBeAbsent, mayCut string) {
	find := func(name string) *ir.Def {
		if i := slices.IndexFunc(d.Design.Defs, func(d *ir.Def) bool { return d.Name == name }); i >= 0 {
			return d.Design.Defs[i]
		}
		return nil
	}
	guards := lower.Guards{Context: find(context), Field: "strings", MayBeAbsent: find(mayBeAbsent), Absence: find("ForeignString"), MayCut: find(mayCut)}
	if guards.Context != nil {
		d.Guard(find("Step"), guards)
		d.Guard(find("Query"), guards)
	}
}

// guardNodes makes a machine fail in a node where it would cut a value to its shape, or take another slot's string for absent.
func (p *Project) guardNodes(d *lower.Loaded) {
	if p.Sample.Trial != "" {
		guardMachine(d, "GuardedBy", "MayBeAbsent", "MayCut")
	}
}

// guardTrial is guardNodes for a library's trial, which is a model, and so cuts no value anyway.
func guardTrial(trial *lower.Loaded) error {
	guardMachine(trial, "WatchedFor", "IsOwn", "")
	return nil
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
