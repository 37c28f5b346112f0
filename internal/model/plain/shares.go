package plain

import (
	"slices"

	"instep/internal/front/ir"
)

// markSums says of which of the variables that several nodes write the value follows from their shares,
// and which others are computed from a share.
func (d *design) markSums(shared []*ir.Var) {
	for _, v := range shared {
		// What a node reads of such a variable is only its share, so nothing that it adds may depend on one.
		sources := d.neededFor(v)
		isDerived := slices.ContainsFunc(shared, func(other *ir.Var) bool { return other != v && sources[other] })
		v.Summed = isGlobal(v) && hasOneStart(v) && !isDerived && !d.isUsedByArchetype(v) && d.onlyAccumulates(v)
	}
	for _, v := range d.Design.Vars {
		if len(shared) > 0 && !v.Summed && !v.Ghost {
			sources := d.neededFor(v)
			v.FromShare = slices.ContainsFunc(shared, func(other *ir.Var) bool { return other != v && sources[other] && !other.Ghost })
		}
	}
}

// onlyAccumulates reports whether no step reads v, other than to make a change whose order among the nodes does not matter.
func (d *design) onlyAccumulates(v *ir.Var) bool {
	orderless := []ir.Op{ir.OpUnion, ir.OpAdd, ir.OpSub}
	if d.isRollCall(v) && d.first(v).Len() == 0 {
		orderless = append(orderless, ir.OpMinus)
	}
	return !slices.ContainsFunc(d.placed(), func(p *ir.Process) bool {
		a := &analysis{usage: &usage{v: v}, design: d, process: p}
		return slices.ContainsFunc(p.Steps, func(step *ir.Step) bool { return !a.accumulates(step.Body, nil, orderless) })
	})
}

func (a *analysis) accumulates(body []ir.Stmt, names *env, operators []ir.Op) bool {
	for _, s := range body {
		if _, repeats := s.(*ir.For); repeats {
			names = names.after(s)
		}
		assign, isAssign := s.(*ir.Assign)
		let, isLet := s.(*ir.Let)
		switch {
		case isLet:
			names = names.bind(let.Name, closure{let.Value, names})
		case isAssign && assign.Var == a.v:
			if !a.isAccumulation(closure{except(whole(a.v), assign.Path, assign.Value, &ir.Bound{}), names}, closure{whole(a.v), names}, operators) {
				return false
			}
		case ir.OnlyObserves(s) && !assigns(&ir.Step{Body: []ir.Stmt{s}}, a.v):
		case slices.ContainsFunc(operands(s), func(e *ir.Expr) bool { return closure{e, names}.mentions(a.v) }),
			slices.ContainsFunc(ir.Blocks(s), func(block *[]ir.Stmt) bool { return !a.accumulates(*block, names, operators) }):
			return false
		}
		names = names.after(s)
	}
	return true
}

// isAccumulation reports whether now is old, which is a part of the variable, after one of the operators with an operand that does not read it.
func (a *analysis) isAccumulation(now, old closure, operators []ir.Op) bool {
	now = now.follow()
	isOld := func(i int) bool { return a.same(now.arg(i), old) }
	if now.Op != ir.OpExcept {
		commutes := now.Op == ir.OpUnion || now.Op == ir.OpAdd
		return slices.Contains(operators, now.Op) && (isOld(0) && !now.arg(1).mentions(a.v) || commutes && isOld(1) && !now.arg(0).mentions(a.v))
	}
	part := old
	for i := 2; i < len(now.Args); i++ {
		if now.arg(i).mentions(a.v) {
			return false
		}
		part = part.at(now.arg(i))
	}
	return isOld(0) && a.isAccumulation(closure{now.Args[1], now.env.bind(now.Bound, part)}, part, operators)
}
