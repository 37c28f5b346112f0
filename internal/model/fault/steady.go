package fault

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// The model of a detector, a timer or a clock may give any of several answers, and plain fairness
// would force a step for which one of them will do. A real one can keep to another for ever:
// a detector need never suspect a live node. So a step is owed only while it is enabled whichever
// steady answers the resources give.
//
// A variable for each such resource can hold its reads to steady answers. It does so in no state
// that is reached, but only in those that the fairness conditions suppose, so it adds no states.

// steadyAnswers names, for a view, the operator that gives the answers to which a real resource can keep.
var steadyAnswers = map[layout.View]string{
	layout.Detector:       "SteadySuspicions",
	layout.MemoryPressure: "SteadyPressures",
	layout.Timer:          "SteadyExpiries",
	layout.Clock:          "SteadyTimes",
	layout.LinkLength:     "SteadyLengths",
}

// steadiness is the variable that is <<>>, or has the answer of one resource at each of its keys.
type steadiness struct {
	held    *ir.Var
	choices *ir.Expr // the set of its values that hold all reads
}

// steadyFairness makes sure that fairness forces no answer of a resource.
func (m *model) steadyFairness() {
	if len(m.Model.Fairness) == 0 || !m.Model.ChecksLiveness() {
		return
	}
	type use struct {
		v     *ir.Var
		depth int
	}
	known := map[use]*ir.Var{}
	m.rewriteNodeSteps(func(s ir.Stmt, p *ir.Process, _ *node) stmts {
		read, ok := s.(*ir.Read)
		if !ok || !read.View.Standard || steadyAnswers[m.layout.ViewOf(read.View)] == "" {
			return stmts{s}
		}
		v := read.View.Var
		path := keysOf(read, p)
		u := use{v, len(path)}
		if known[u] == nil {
			known[u] = addVar(m.Design, v.Name+"_steady", tuple())
			m.steady = append(m.steady, steadiness{known[u], m.steadyChoices(whole(v), len(path), steadyAnswers[m.layout.ViewOf(read.View)])})
		}
		read.Model = m.heldTo(known[u], read, path)
		return stmts{s}
	})
}

// heldTo is read's model, which gives only the answer that held has, if any. A step that has
// already changed the resource, as by spending its budget, gets another steady answer.
func (m *model) heldTo(held *ir.Var, read *ir.Read, path []*ir.Expr) (body stmts) {
	answer := at(whole(held), num(1))
	state := whole(read.View.Var)
	for _, key := range path {
		answer = at(answer, key)
		state = at(state, key)
	}
	steady := let(&body, "steady", m.call(steadyAnswers[m.layout.ViewOf(read.View)], state))
	return append(body, ir.Rewrite(read.Model, func(s ir.Stmt) stmts {
		y, ok := s.(*ir.Yield)
		if !ok {
			return stmts{s}
		}
		agrees := op(ir.OpIf, op(ir.OpIn, answer, steady), op(ir.OpEq, y.Value, answer), op(ir.OpIn, y.Value, steady))
		return stmts{await(op(ir.OpIf, nonEmpty(whole(held)), agrees, truth(true))), s}
	})...)
}

// keysOf lists the keys at which p's read uses its variable.
func keysOf(read *ir.Read, p *ir.Process) (path []*ir.Expr) {
	if read.View.Var.PerSelf {
		path = append(path, named(p.Self))
	}
	if read.View.Depth == 1 {
		return append(path, read.Index)
	}
	for i := range read.View.Depth {
		path = append(path, at(read.Index, num(i+1)))
	}
	return path
}

// steadyChoices is the set of the ways to give a steady answer for each part of state that lies depth keys down.
func (m *model) steadyChoices(state *ir.Expr, depth int, answers string) *ir.Expr {
	if depth == 0 {
		return m.call(answers, state)
	}
	return m.call("SteadyChoices", over(ir.OpFunc, op(ir.OpDomain, state), func(key *ir.Expr) *ir.Expr {
		return m.steadyChoices(at(state, key), depth-1, answers)
	}))
}

// weakenFairness must come after the model's last variable is added, and before the fairness of its own steps.
func (m *model) weakenFairness() {
	if len(m.steady) > 0 {
		m.Model.Fairness = each(m.Model.Fairness, m.weakened)
	}
}

// weakened is e with an excuse beside each WF and SF. It leaves e and its definitions as they are, since a property may share them.
func (m *model) weakened(e *ir.Expr) *ir.Expr {
	if !ir.ReachesOp(e, ir.OpWF, ir.OpSF) {
		return e
	}
	if e.Op == ir.OpWF || e.Op == ir.OpSF {
		taken := op(ir.OpAnd, e.Args[1], op(ir.OpNot, op(ir.OpUnchanged, e.Args[0])))
		excused := op(ir.OpAlways, op(ir.OpEventually, m.mayBeDisabled(taken)))
		if e.Op == ir.OpSF {
			excused = op(ir.OpEventually, op(ir.OpAlways, m.mayBeDisabled(taken)))
		}
		return &ir.Expr{Op: ir.OpOr, Pos: e.Pos, Args: []*ir.Expr{excused, e}}
	}
	n := *e
	n.Args = each(e.Args, m.weakened)
	if e.Op == ir.OpCall && !e.Def.Recursive && ir.ReachesOp(e.Def.Body, ir.OpWF, ir.OpSF) {
		n.Def = new(*e.Def)
		n.Def.Name = m.FreshName("Steady" + e.Def.Name)
		n.Def.Body = m.weakened(e.Def.Body)
		return &ir.Expr{Op: ir.OpLet, Pos: e.Pos, Defs: []*ir.Def{n.Def}, Args: []*ir.Expr{&n}}
	}
	return &n
}

// mayBeDisabled says that action is not enabled in some state that differs from the present one only by steady answers.
func (m *model) mayBeDisabled(action *ir.Expr) *ir.Expr {
	var supposed []*ir.Expr
	for _, s := range m.steady {
		supposed = append(supposed, over(ir.OpExists, s.choices, func(answers *ir.Expr) *ir.Expr {
			return op(ir.OpEq, op(ir.OpPrime, whole(s.held)), tuple(answers))
		}))
	}
	others := slices.DeleteFunc(slices.Clone(m.Vars), func(v *ir.Var) bool {
		return slices.ContainsFunc(m.steady, func(s steadiness) bool { return s.held == v })
	})
	supposed = append(supposed, op(ir.OpUnchanged, tuple(each(others, whole)...)), op(ir.OpPrime, op(ir.OpNot, op(ir.OpEnabled, action))))
	return op(ir.OpEnabled, op(ir.OpAnd, supposed...))
}
