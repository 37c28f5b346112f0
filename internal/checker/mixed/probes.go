package mixed

import (
	"cmp"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// prober puts a probe at each use of a changed integer in one version's code, and at each edit. The probe is hit if
// the other version would give another result: of the comparison that the use is in, or else of its whole expression.
type prober struct {
	*changes
	code   *nodeCode
	other  map[string]value.Value
	edited map[*ir.Expr][]variant
	met    map[*ir.Expr]bool
}

// variant is an expression in which one use has the other version's value.
type variant struct {
	expr  *ir.Expr
	probe int64
	// of, if it is set, is compared with expr in place of the expression that has the variant.
	of *ir.Expr
}

var comparisons = []ir.Op{ir.OpEq, ir.OpNe, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe, ir.OpIn, ir.OpNotIn}

func (p prober) root(e *ir.Expr) {
	if e != nil && !p.met[e] {
		p.met[e] = true
		p.attach(e, p.variants(e))
	}
}

// variants gives those of e that no part of it has taken a probe for.
func (p prober) variants(e *ir.Expr) (all []variant) {
	if e.Def != nil {
		if v, changed := p.other[e.Def.Name]; changed && v.IsInt() && e.Def == p.code.constant(e.Def.Name) {
			return []variant{{expr: eval.Literal(v), probe: p.probeOf(e, p.code.Sources)}}
		}
		p.root(e.Def.Body)
	}
	all = slices.Clone(p.edited[e])
	for _, b := range e.Binders {
		p.root(b.Set)
	}
	for i, arg := range e.Args {
		if e.Binders != nil || e.Defs != nil || e.Op == ir.OpExcept || slices.Contains(comparisons, arg.Op) {
			p.root(arg)
			continue
		} else if p.met[arg] {
			continue
		}
		for _, v := range p.variants(arg) {
			if v.of != nil {
				p.attach(arg, []variant{v})
				continue
			}
			whole := *e
			whole.Args = slices.Clone(e.Args)
			whole.Args[i] = v.expr
			all = append(all, variant{expr: &whole, probe: v.probe})
		}
	}
	return all
}

// attach makes e hit the probe of each variant that has another value, or none. The value of e stays.
func (prober) attach(e *ir.Expr, variants []variant) {
	op := func(o ir.Op, args ...*ir.Expr) *ir.Expr { return &ir.Expr{Op: o, Pos: e.Pos, Args: args} }
	own := new(*e)
	var probes []*ir.Expr
	for _, v := range variants {
		unequal := op(ir.OpNe, cmp.Or(v.of, own), v.expr)
		broken := op(ir.OpNative, op(ir.OpString), unequal)
		broken.Str = "AssertError"
		probes = append(probes, op(ir.OpImplies, op(ir.OpOr, broken, unequal), &ir.Expr{Op: ir.OpProbe, Int: v.probe}))
	}
	if probes != nil {
		*e = *op(ir.OpIf, op(ir.OpAnd, probes...), own, own)
	}
}
