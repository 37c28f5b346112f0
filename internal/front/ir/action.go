package ir

import "slices"

// ReachesOp reports whether e, or a definition that it calls, has one of the operators.
func ReachesOp(e *Expr, ops ...Op) bool {
	return Reaches(e, func(e *Expr) bool { return slices.Contains(ops, e.Op) })
}

// Leaving makes the disjuncts of an action that are written by hand leave vars unchanged.
func Leaving(action *Expr, vars []*Var) *Expr {
	switch {
	case !ReachesOp(action, OpStep, OpNext):
		return Unchanging(action, vars)
	case action.Op == OpOr, action.Op == OpExists:
		rebuilt := *action
		rebuilt.Args = nil
		for _, arg := range action.Args {
			rebuilt.Args = append(rebuilt.Args, Leaving(arg, vars))
		}
		if !slices.Equal(rebuilt.Args, action.Args) {
			return &rebuilt
		}
	case action.Op == OpCall && len(action.Args) == 0 && !action.Def.Recursive:
		if body := Leaving(action.Def.Body, vars); body != action.Def.Body {
			return body
		}
	}
	return action
}

// Unchanging is action /\ UNCHANGED vars.
func Unchanging(action *Expr, vars []*Var) *Expr {
	if len(vars) == 0 {
		return action
	}
	all := &Expr{Op: OpTuple}
	for _, v := range vars {
		all.Args = append(all.Args, &Expr{Op: OpVar, Var: v})
	}
	return &Expr{Op: OpAnd, Pos: action.Pos, Args: []*Expr{action, {Op: OpUnchanged, Args: []*Expr{all}}}}
}

// Extend makes a hand-written Init give added variables their initial values,
// and a hand-written Next leave them alone. The algorithm's own do both already.
func (m *Model) Extend(added []*Var) {
	if !ReachesOp(m.Init, OpInit) {
		m.Init = &Expr{Op: OpAnd, Args: []*Expr{m.Init}}
		for _, v := range added {
			first := &Expr{Op: OpEq, Args: []*Expr{{Op: OpVar, Var: v}, v.Init}}
			if v.InitIn {
				first.Op = OpIn
			}
			m.Init.Args = append(m.Init.Args, first)
		}
	}
	m.Next = Leaving(m.Next, added)
}

// ChecksLiveness reports whether a property of the model can rest on fairness.
func (m *Model) ChecksLiveness() bool {
	return slices.ContainsFunc(m.Properties, func(p Named) bool { return ReachesOp(p.Expr, OpEventually, OpLeadsTo, OpWF, OpSF) })
}
