package fault

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/model/layout"
)

// Each WF and SF of the specification gets an excuse: its action is disabled under some steady answers.
//
// A timer expires at last only if it is left alone. So an action is owed if there is a group of
// timers that are at last left alone, and it is enabled whatever the other timers say. That is sound
// for any choice of groups. SteadyGroups leaves out most large ones, of which there are too many.

// weakenFairness must come after the model's last variable is added, and before the fairness of its own steps.
func (m *model) weakenFairness() {
	if m.steady != nil {
		m.Model.Fairness = each(m.Model.Fairness, func(e *ir.Expr) *ir.Expr { return m.weakened(e, constants{}) })
	}
}

// constants gives, for a name that stands for a constant, an expression that means it in the fairness formula.
// It gives nil for any other parameter of the operators around the formula.
type constants map[*ir.Bound]*ir.Expr

// of is nil unless e is plainly a constant.
func (c constants) of(e *ir.Expr) *ir.Expr {
	switch e.Op {
	case ir.OpBound:
		return c[e.Bound]
	case ir.OpInt, ir.OpString, ir.OpModelValue:
		return e
	}
	return nil
}

// isOpen reports whether e is a parameter that may stand for anything, even for an action.
func (c constants) isOpen(e *ir.Expr) bool {
	meaning, isListed := c[e.Bound]
	return e.Op == ir.OpBound && isListed && meaning == nil
}

// weakened is e with an excuse beside each WF and SF. It leaves e and its definitions as they are, since a property may share them.
func (m *model) weakened(e *ir.Expr, known constants) *ir.Expr {
	if !ir.ReachesOp(e, ir.OpWF, ir.OpSF) {
		return e
	}
	if e.Op == ir.OpWF || e.Op == ir.OpSF {
		return m.excused(e, known)
	}
	inner := maps.Clone(known)
	for _, b := range e.Binders {
		for _, name := range b.Names {
			inner[name] = named(name)
		}
	}
	n := *e
	n.Args = each(e.Args, func(arg *ir.Expr) *ir.Expr { return m.weakened(arg, inner) })
	// The checker refuses a temporal formula that is recursive.
	if e.Def == nil || e.Def.Recursive || !ir.ReachesOp(e.Def.Body, ir.OpWF, ir.OpSF) {
		return &n
	}
	for i, p := range e.Def.Params {
		inner[p] = nil
		if e.Op == ir.OpCall && known.of(e.Args[i]) != nil {
			inner[p] = named(p)
		}
	}
	n.Def = new(*e.Def)
	n.Def.Name = m.FreshName("Steady" + e.Def.Name)
	n.Def.Body = m.weakened(e.Def.Body, inner)
	if e.Op == ir.OpLambda {
		return &n
	}
	return &ir.Expr{Op: ir.OpLet, Pos: e.Pos, Defs: []*ir.Def{n.Def}, Args: []*ir.Expr{&n}}
}

// actors are the nodes of one role that may take an action.
type actors struct {
	role *layout.Role
	keys *ir.Expr // a constant set
}

// takers lists, for a process, the ids with which an action has its steps. A nil stands for any.
type takers map[*ir.Process][]*ir.Expr

// findTakers adds those of action, which is inside the definitions callers.
func (m *model) findTakers(found takers, action *ir.Expr, known constants, callers []*ir.Def) {
	ir.Walk(action, func(e *ir.Expr) bool {
		switch {
		case e.Op == ir.OpNext:
			for _, p := range m.Processes {
				found[p] = append(found[p], nil)
			}
		case e.Op == ir.OpStep:
			if p, id := e.Step.Process, known.of(e.Args[0]); !slices.Contains(found[p], id) {
				found[p] = append(found[p], id)
			}
		case e.Op == ir.OpCall && !slices.Contains(callers, e.Def) && ir.ReachesOp(e.Def.Body, ir.OpStep, ir.OpNext):
			inner := maps.Clone(known)
			for i, p := range e.Def.Params {
				if !e.Def.Recursive {
					inner[p] = known.of(e.Args[i])
				}
			}
			m.findTakers(found, e.Def.Body, inner, append(slices.Clip(callers), e.Def))
		}
		return true
	})
}

// actorsOf lists the nodes whose steps may be in action. One too many only costs time.
func (m *model) actorsOf(action *ir.Expr, known constants) (all []actors) {
	if ir.Reaches(action, known.isOpen) {
		action = op(ir.OpNext)
	}
	found := takers{}
	m.findTakers(found, action, known, nil)
	for _, role := range m.layout.Roles {
		var sets []*ir.Expr
		for _, n := range m.nodes {
			for _, p := range role.Processes {
				switch ids := found[p]; {
				case n.role != role || len(ids) == 0:
				case slices.Contains(ids, nil):
					sets = append(sets, op(ir.OpSet, n.key()))
				default:
					sets = append(sets, op(ir.OpIf, op(ir.OpIn, n.idOf(p), op(ir.OpSet, ids...)), op(ir.OpSet, n.key()), op(ir.OpSet)))
				}
			}
		}
		if len(sets) > 0 {
			all = append(all, actors{role, unionOf(sets)})
		}
	}
	return all
}

// overActors makes, for each role, an OpForall or the like that ranges over its acting nodes.
func (m *model) overActors(o ir.Op, all []actors, body func(*node) *ir.Expr) []*ir.Expr {
	return each(all, func(a actors) *ir.Expr {
		return over(o, a.keys, func(key *ir.Expr) *ir.Expr { return body(m.nodeWith(a.role.Processes[0], key)) })
	})
}

func unionOf(sets []*ir.Expr) *ir.Expr { return op(ir.OpBigUnion, op(ir.OpSet, sets...)) }

func infinitelyOften(e *ir.Expr) *ir.Expr { return op(ir.OpAlways, op(ir.OpEventually, e)) }

func changing(action, vars *ir.Expr) *ir.Expr {
	return op(ir.OpAnd, action, op(ir.OpNot, op(ir.OpUnchanged, vars)))
}

// excused is the WF or SF e, with its excuses. Each conjunct has at most one <>[], or the search would need an automaton for it.
func (m *model) excused(e *ir.Expr, known constants) *ir.Expr {
	all := m.actorsOf(e.Args[1], known)
	if len(all) == 0 {
		return e
	}
	taken := changing(e.Args[1], e.Args[0])
	timers := op(ir.OpBigUnion, unionOf(m.overActors(ir.OpMap, all, m.timersOf)))
	restarts := slices.ContainsFunc(all, func(a actors) bool { return len(m.steady.restarted[a.role]) > 0 })
	owed := over(ir.OpForall, m.call("SteadyGroups", timers), func(group *ir.Expr) *ir.Expr {
		disabled := m.mayBeDisabled(taken, all, group)
		ways := []*ir.Expr{infinitelyOften(disabled), e}
		if e.Op == ir.OpSF {
			ways = []*ir.Expr{op(ir.OpEventually, op(ir.OpAlways, disabled)), infinitelyOften(taken)}
		}
		if restarts {
			ways = append(ways, over(ir.OpExists, group, func(timer *ir.Expr) *ir.Expr { return m.keptPutOff(taken, all, timer) }))
		}
		return anyOf(ways...)
	})
	if restarts && e.Op == ir.OpSF {
		owed = op(ir.OpAnd, owed, over(ir.OpForall, timers, func(timer *ir.Expr) *ir.Expr {
			return op(ir.OpOr, op(ir.OpNot, m.keptPassedOver(taken, all, timer)), infinitelyOften(taken))
		}))
	}
	owed.Pos = e.Pos
	return owed
}

// anyStepOf is the action in which n takes a step.
func anyStepOf(n *node) *ir.Expr {
	var steps []*ir.Expr
	for _, p := range n.role.Processes {
		steps = append(steps, stepsOf(p, n.idOf(p))...)
	}
	return anyOf(steps...)
}

// stepsOf lists the actions of the instance of p that has the id.
func stepsOf(p *ir.Process, id *ir.Expr) []*ir.Expr {
	return each(p.Steps, func(step *ir.Step) *ir.Expr {
		return &ir.Expr{Op: ir.OpStep, Pos: step.Pos, Step: step, Args: []*ir.Expr{id}}
	})
}

// stepState is the tuple of the variables by which one step is told from another.
func (m *model) stepState() *ir.Expr {
	vars := slices.DeleteFunc(slices.Clone(m.Vars), func(v *ir.Var) bool { return v.Init == nil || v == m.steady.held || v == m.notes })
	return tuple(each(vars, whole)...)
}

// timersOf is the set of the timers that n restarts.
func (m *model) timersOf(n *node) *ir.Expr {
	return op(ir.OpSet, each(m.steady.restarted[n.role], func(v *ir.Var) *ir.Expr { return timerOf(n, v) })...)
}

// keptPutOff says that timer is restarted again and again without action having had its
// chance: the timer has not expired, or its expiry alone does not enable action.
func (m *model) keptPutOff(action *ir.Expr, all []actors, timer *ir.Expr) *ir.Expr {
	onTheWayTo := func(state *ir.Expr) *ir.Expr {
		return over(ir.OpExists, op(ir.OpSet, state), func(next *ir.Expr) *ir.Expr {
			alone := op(ir.OpSet, timer)
			inVain := op(ir.OpOr, m.canRestart(all, timer, alone, next), m.mayBeDisabled(action, all, alone))
			return op(ir.OpAnd, m.canRestart(all, timer, op(ir.OpSet), next), inVain)
		})
	}
	state := m.stepState()
	moves := op(ir.OpAnd, anyOf(m.overActors(ir.OpExists, all, anyStepOf)...), op(ir.OpNot, action), onTheWayTo(op(ir.OpPrime, state)))
	// The model of a restart changes nothing, so the step that has it may be a stuttering one.
	return op(ir.OpOr, infinitelyOften(changing(moves, state)), infinitelyOften(onTheWayTo(state)))
}

// keptPassedOver says that steps which need timer's expiry are taken again and again where that alone enables action.
// However often the timer is restarted in between, action then has its chances.
func (m *model) keptPassedOver(action *ir.Expr, all []actors, timer *ir.Expr) *ir.Expr {
	state := m.stepState()
	alone := op(ir.OpSet, timer)
	needsExpiry := anyOf(m.overActors(ir.OpExists, all, func(n *node) *ir.Expr {
		without := over(ir.OpExists, op(ir.OpSet, op(ir.OpPrime, state)), func(next *ir.Expr) *ir.Expr {
			possible := op(ir.OpEnabled, op(ir.OpAnd, anyStepOf(n), op(ir.OpEq, op(ir.OpPrime, state), next)))
			return m.suppose(supposition(n, tuple(), alone, false), possible)
		})
		return op(ir.OpAnd, op(ir.OpIn, timer, m.timersOf(n)), anyStepOf(n), op(ir.OpNot, without), op(ir.OpNot, m.anyStepBut(n)))
	})...)
	return infinitelyOften(changing(op(ir.OpAnd, needsExpiry, op(ir.OpNot, m.mayBeDisabled(action, all, alone))), state))
}

// anyStepBut is the action in which a process that is not on n takes a step. Faults have budgets, and so are in no cycle.
func (m *model) anyStepBut(n *node) *ir.Expr {
	return anyOf(each(m.Processes, func(p *ir.Process) *ir.Expr {
		ids := p.IDs
		if slices.Contains(n.role.Processes, p) {
			ids = op(ir.OpMinus, ids, op(ir.OpSet, n.idOf(p)))
		}
		return over(ir.OpExists, ids, func(id *ir.Expr) *ir.Expr { return anyOf(stepsOf(p, id)...) })
	})...)
}

// canRestart says that a step to the state next can restart timer, while those of unexpired say FALSE.
func (m *model) canRestart(all []actors, timer, unexpired, next *ir.Expr) *ir.Expr {
	return anyOf(m.overActors(ir.OpExists, all, func(n *node) *ir.Expr {
		restarted := op(ir.OpIn, timer, op(ir.OpPrime, m.steady.part(heldRestarted).get()))
		possible := op(ir.OpEnabled, op(ir.OpAnd, anyStepOf(n), restarted, op(ir.OpEq, op(ir.OpPrime, m.stepState()), next)))
		return op(ir.OpAnd, op(ir.OpIn, timer, m.timersOf(n)), m.suppose(supposition(n, tuple(), unexpired, false), possible))
	})...)
}

// mayBeDisabled says that each node has steady answers with which it cannot take action. A timer outside group need not expire.
func (m *model) mayBeDisabled(action *ir.Expr, all []actors, group *ir.Expr) *ir.Expr {
	disabled := op(ir.OpNot, op(ir.OpEnabled, action))
	return op(ir.OpOr, disabled, op(ir.OpAnd, m.overActors(ir.OpForall, all, func(n *node) *ir.Expr {
		doubtful := op(ir.OpMinus, m.timersOf(n), group)
		// The first conjunct follows from the second, and mostly saves its search.
		return op(ir.OpAnd, m.suppose(supposition(n, tuple(), doubtful, true), disabled), m.forSomeAnswers(n, nil, func(answers *ir.Expr) *ir.Expr {
			return over(ir.OpExists, op(ir.OpPowerSet, doubtful), func(unexpired *ir.Expr) *ir.Expr {
				return m.suppose(supposition(n, answers, unexpired, false), disabled)
			})
		}))
	})...))
}
