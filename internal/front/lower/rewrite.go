package lower

import (
	"slices"

	"instep/internal/front/ir"
)

// contains is ir.Reaches for e alone.
func contains(e *ir.Expr, match func(*ir.Expr) bool) (found bool) {
	ir.Walk(e, func(e *ir.Expr) bool {
		found = found || match(e)
		return !found
	})
	return found
}

type varSet map[*ir.Var]bool

func (s varSet) readBy(e *ir.Expr) bool {
	return len(s) > 0 && ir.Reaches(e, func(e *ir.Expr) bool { return s[e.Var] })
}

// readUnflushedBy is readBy, but for what e reads through Flushed.
func (s varSet) readUnflushedBy(e *ir.Expr) (found bool) {
	operand := false // Flushed's is visited directly after it
	ir.Reach(func(e *ir.Expr) {
		found = found || s[e.Var] && !operand
		operand = e.Op == ir.OpFlushed
	}, e)
	return found
}

// varsOf returns the variables that a lowered definition reads.
func (l *lowerer) varsOf(d *ir.Def) varSet {
	if l.reads[d] == nil {
		vars := varSet{}
		for _, v := range ir.Mentions(d.Body) {
			vars[v] = true
		}
		l.reads[d] = vars
	}
	return l.reads[d]
}

// rewriter copies an expression, with fresh bound names, replacing parts of it.
type rewriter struct {
	l *lowerer
	// replace returns what to put for an expression, or nil to copy it.
	replace func(*ir.Expr) *ir.Expr
	// enter says which called definitions are copied too. The copies go in a LET around the result.
	enter  func(*ir.Def) bool
	values map[*ir.Bound]*ir.Expr // what to put for bound names
	bounds map[*ir.Bound]*ir.Bound
	defs   map[*ir.Def]*ir.Def
	copied []*ir.Def
}

func (r rewriter) apply(e *ir.Expr) *ir.Expr {
	r.bounds = map[*ir.Bound]*ir.Bound{}
	r.defs = map[*ir.Def]*ir.Def{}
	e = r.expr(e)
	return let(r.copied, e)
}

func (r *rewriter) fresh(old []*ir.Bound) (list []*ir.Bound) {
	for _, b := range old {
		r.bounds[b] = new(*b)
		list = append(list, r.bounds[b])
	}
	return list
}

func (r *rewriter) copyDefs(old ...*ir.Def) (list []*ir.Def) {
	for _, d := range old {
		r.defs[d] = new(*d)
		list = append(list, r.defs[d])
	}
	for _, d := range list {
		d.Params = r.fresh(d.Params)
		d.Body = r.expr(d.Body)
	}
	return list
}

func (r *rewriter) expr(e *ir.Expr) *ir.Expr {
	if e == nil || r.l.unsupported[e] != nil {
		return e
	}
	r.l.enter(e.Pos)
	defer r.l.leave()
	if r.replace != nil {
		if other := r.replace(e); other != nil {
			return other
		}
	}
	c := *e
	c.Binders = slices.Clone(e.Binders)
	for i, b := range c.Binders {
		c.Binders[i].Set = r.expr(b.Set)
		c.Binders[i].Names = r.fresh(b.Names)
	}
	c.Defs = r.copyDefs(e.Defs...)
	switch e.Op {
	case ir.OpExcept:
		r.fresh([]*ir.Bound{e.Bound})
	case ir.OpLambda:
		r.copyDefs(e.Def)
	case ir.OpCall:
		if r.defs[e.Def] == nil && r.enter != nil && r.enter(e.Def) {
			d := r.copyDefs(e.Def)
			r.copied = append(r.copied, d...)
		}
	}
	if d := r.defs[e.Def]; d != nil {
		c.Def = d
	}
	if b := r.bounds[e.Bound]; b != nil {
		c.Bound = b
	}
	c.Args = slices.Clone(e.Args)
	for i, a := range c.Args {
		c.Args[i] = r.expr(a)
	}
	switch v := r.values[c.Bound]; {
	case v == nil:
	case len(c.Args) == 0:
		return v
	case v.Op == ir.OpLambda:
		return r.l.inline(v.Def, c.Args)
	default:
		c.Bound = v.Bound
	}
	return &c
}

// inline returns d's body with args in place of its parameters.
func (l *lowerer) inline(d *ir.Def, args []*ir.Expr) *ir.Expr {
	values := map[*ir.Bound]*ir.Expr{}
	for i, p := range d.Params {
		values[p] = args[i]
	}
	return rewriter{l: l, values: values}.apply(d.Body)
}
