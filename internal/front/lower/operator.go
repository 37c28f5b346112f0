package lower

import (
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// Operator is Expr for text that has one parameter.
func (d *Loaded) Operator(origin, param, text string) (def *ir.Def, err error) {
	parsed, err := syntax.ParseExpr(origin, text)
	if err != nil {
		return nil, err
	}
	bound := &ir.Bound{Name: param, Pos: parsed.Pos}
	def = &ir.Def{Name: origin, Pos: parsed.Pos, Params: []*ir.Bound{bound}}
	err = d.l.run(func() {
		argument := &fixed{expr: &ir.Expr{Op: ir.OpBound, Pos: parsed.Pos, Bound: bound}}
		def.Body = d.l.expr(parsed, scope{mod: d.l.root}.with(param, argument))
		d.l.refuseUnsupported([]*ir.Expr{def.Body})
	})
	return def, err
}
