package plain

import (
	"math"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// chooseEdges makes the model's clients choose among the extremes of the values that real ones may send.
func (d *design) chooseEdges() {
	for _, p := range d.clients() {
		settings := d.Clients[p.Name]
		for _, v := range p.Locals {
			if text := settings.Values[v.Short]; text != "" && v.InitIn && settings.ChoosesInitialValues(p) {
				d.startAtEdges(v, d.lowered(d.ExprWith("the values of "+v.Short, text, namesIn(p))))
			}
		}
		for _, step := range p.Steps {
			if !slices.Contains(settings.Requests, step.Label) {
				continue
			}
			names := namesIn(p)
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				if choice, ok := s.(*ir.Choose); ok && settings.Values[choice.Name.Name] != "" {
					choice.Set = d.edges(d.lowered(d.ExprWith("the values of "+choice.Name.Name, settings.Values[choice.Name.Name], names)))
				}
				if name := boundBy(s); name != nil && d.variable(name.Name) == nil {
					names[name.Name] = named(name)
				}
			})
		}
	}
}

// startAtEdges lets a process's variable start with the extremes of some values, if those are constant.
func (d *design) startAtEdges(v *ir.Var, values *ir.Expr) {
	if !ir.DependsOnlyOn(values) {
		return
	}
	v.Own = d.edges(values)
	if v.Init = v.Own; v.PerSelf {
		v.Init = operation(ir.OpFuncSet, v.Process.IDs, v.Own)
	}
}

// edges is a subset of a set, in which only a few members stand for each range and each infinite set.
func (d *design) edges(set *ir.Expr) *ir.Expr {
	s := d.script().with("most", literal(value.Int(math.MaxInt64))).with("set", set)
	fewer := *set
	fewer.Args = slices.Clone(set.Args)
	parts := fewer.Args
	switch set.Op {
	case ir.OpNat:
		return s.expr("{0, 1, most}")
	case ir.OpInts:
		return s.expr("{0 - most - 1, 0 - 1, 0, 1, most}")
	case ir.OpStrings:
		return s.expr(`{"", "some text"}`)
	case ir.OpRange:
		return s.with("lo", parts[0]).with("hi", parts[1]).expr(`{n \in {lo, 0, hi} : n \in set}`)
	case ir.OpSeqSet:
		return s.with("items", d.edges(parts[0])).expr(`{<<>>} \cup {<<item>> : item \in items}`)
	case ir.OpCall:
		if len(parts) == 0 && set.Def.Body != nil && !set.Def.Recursive {
			return d.edges(set.Def.Body)
		}
		return set
	case ir.OpFilter:
		fewer.Binders = slices.Clone(set.Binders)
		fewer.Binders[0].Set = d.edges(set.Binders[0].Set)
		return &fewer
	case ir.OpMinus, ir.OpIntersect:
		parts = parts[:1]
	case ir.OpFuncSet:
		parts = parts[1:]
	case ir.OpUnion, ir.OpRecordSet, ir.OpProduct, ir.OpPowerSet:
	default:
		return set
	}
	for i := range parts {
		parts[i] = d.edges(parts[i])
	}
	return &fewer
}
