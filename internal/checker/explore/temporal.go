package explore

import (
	"instep/internal/checker/explore/ltl"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// atom is a formula of a state or a step inside a temporal formula.
type atom struct {
	claim
	// needs is an atom without which this one is false, or -1.
	needs int
	// changes says that the atom is false of a step that changes nothing.
	changes bool
	// counting says that it reads TLCGet's counts. The search then notes which values it has had.
	counting, wasTrue, wasFalse bool
}

// addProperties sorts the conjuncts of each property by what it takes to check them.
func (m *model) addProperties() error {
	m.translated = map[eval.TermKey]*ltl.Formula{}
	for _, p := range m.design.Model.Properties {
		if err := m.addProperty(p.Name, Invariant, eval.Term{Expr: p.Expr}); err != nil {
			return err
		}
	}
	if len(m.liveness) == 0 {
		return nil
	}
	var fairness []*ltl.Formula
	for _, e := range m.design.Model.Fairness {
		f, err := m.temporal(eval.Term{Expr: e})
		if err != nil {
			return err
		}
		fairness = append(fairness, f)
	}
	for i := range m.liveness {
		m.liveness[i].bad = ltl.And(m.liveness[i].bad, ltl.And(fairness...))
	}
	return nil
}

// addProperty reports a false []P as always says. TLC calls it an invariant, unless it is quantified.
func (m *model) addProperty(name string, always Verdict, t eval.Term) error {
	if level := m.prog.Level(t); level == eval.ActionLevel {
		return diag.Errorf(position(t), "property %s is an action", name).Notef(diag.Pos{}, "write [][A]_vars")
	} else if level != eval.Temporal {
		m.initially = append(m.initially, m.claims(name, Property, t)...)
		return nil
	}
	t = unfold(t)
	switch t.Expr.Op {
	case ir.OpAnd, ir.OpForall:
		conjuncts, err := m.operands(t)
		if t.Expr.Op == ir.OpForall {
			always = Property
		}
		for _, c := range conjuncts {
			if err := m.addProperty(name, always, c); err != nil {
				return err
			}
		}
		return err
	case ir.OpAlways:
		switch body := t.Sub(t.Expr.Args[0]); m.prog.Level(body) {
		case eval.Constant, eval.StateLevel:
			m.invariants = append(m.invariants, m.claims(name, always, body)...)
			return nil
		case eval.ActionLevel:
			c := m.claim(name, Property, body)
			if e := body.Expr; e.Op == ir.OpOr && len(e.Args) == 2 && e.Args[1].Op == ir.OpUnchanged {
				c.reads = varSet(m.prog.Reads(body.Sub(e.Args[1])))
			}
			m.stepwise = append(m.stepwise, c)
			return nil
		}
	}
	f, err := m.temporal(t)
	if err != nil {
		return err
	}
	for _, bad := range ltl.Not(f).Disjuncts() {
		m.liveness = append(m.liveness, liveness{name, t.Expr.Pos, bad, bad.IsFinite()})
	}
	return nil
}

// operands lists an operator's arguments, or a quantifier's body for each element of its constant sets.
func (m *model) operands(t eval.Term) ([]eval.Term, error) {
	var terms []eval.Term
	for _, a := range t.Expr.Args {
		terms = append(terms, t.Sub(a))
	}
	for _, b := range t.Expr.Binders {
		if b.Set == nil {
			return nil, diag.Errorf(t.Expr.Pos, "a quantifier over a temporal formula needs a set")
		}
		var bound []eval.Term
		for _, body := range terms {
			set, err := m.constantSet(body.Sub(b.Set))
			if err != nil {
				return nil, err
			}
			for _, x := range set {
				instance, err := bind(body, b, x)
				if err != nil {
					return nil, err
				}
				bound = append(bound, instance)
			}
		}
		terms = bound
	}
	return terms, nil
}

func bind(t eval.Term, b ir.Binder, x value.Value) (eval.Term, error) {
	if !b.Tuple {
		return t.Bind(b.Names[0], x), nil
	} else if x.Kind() != value.KindSeq || x.Len() != len(b.Names) {
		return t, diag.Errorf(b.Set.Pos, "expected a tuple of %d, found %s", len(b.Names), x.Brief(80))
	}
	for i, name := range b.Names {
		t = t.Bind(name, x.Items()[i])
	}
	return t, nil
}

func (m *model) addAtom(t eval.Term, needs int, changes bool) *ltl.Formula {
	a := atom{claim: m.claim("", OK, t), needs: needs, changes: changes, counting: readsCounts(t.Expr)}
	m.atoms = append(m.atoms, a)
	return ltl.Atom(len(m.atoms) - 1)
}

// temporal translates t, and adds its atoms to the model unless it has them already.
func (m *model) temporal(t eval.Term) (f *ltl.Formula, err error) {
	key := m.prog.KeyOf(t)
	if f = m.translated[key]; f == nil {
		f, err = m.translate(t)
		m.translated[key] = f
	}
	return f, err
}

func (m *model) translate(t eval.Term) (*ltl.Formula, error) {
	if m.prog.Level(t) != eval.Temporal {
		return m.addAtom(t, -1, false), nil
	}
	t = unfold(t)
	e := t.Expr
	if e.Op == ir.OpWF || e.Op == ir.OpSF {
		apply := func(op ir.Op, args ...*ir.Expr) *ir.Expr { return &ir.Expr{Op: op, Pos: e.Pos, Args: args} }
		action := apply(ir.OpAnd, e.Args[1], apply(ir.OpNot, apply(ir.OpUnchanged, e.Args[0])))
		disabled := ltl.Not(m.addAtom(t.Sub(apply(ir.OpEnabled, action)), -1, false))
		taken := ltl.Always(ltl.Eventually(m.addAtom(t.Sub(action), len(m.atoms)-1, true)))
		if e.Op == ir.OpWF {
			return ltl.Or(ltl.Always(ltl.Eventually(disabled)), taken), nil
		}
		return ltl.Or(ltl.Eventually(ltl.Always(disabled)), taken), nil
	}
	unsupported := diag.Errorf(e.Pos, "cannot check a temporal formula of this form")
	if e.Op == ir.OpChoose || len(e.Binders) > 0 && e.Op != ir.OpForall && e.Op != ir.OpExists {
		return nil, unsupported
	}
	terms, err := m.operands(t)
	if err != nil {
		return nil, err
	}
	args := make([]*ltl.Formula, len(terms))
	for i, term := range terms {
		args[i], err = m.temporal(term)
		if err != nil {
			return nil, err
		}
	}
	switch e.Op {
	case ir.OpAnd, ir.OpForall:
		return ltl.And(args...), nil
	case ir.OpOr, ir.OpExists:
		return ltl.Or(args...), nil
	case ir.OpNot:
		return ltl.Not(args[0]), nil
	case ir.OpImplies:
		return ltl.Or(ltl.Not(args[0]), args[1]), nil
	case ir.OpEquiv:
		return ltl.Or(ltl.And(args...), ltl.Not(ltl.Or(args...))), nil
	case ir.OpIf:
		return ltl.Or(ltl.And(args[0], args[1]), ltl.And(ltl.Not(args[0]), args[2])), nil
	case ir.OpAlways:
		return ltl.Always(args[0]), nil
	case ir.OpEventually:
		return ltl.Eventually(args[0]), nil
	case ir.OpLeadsTo:
		return ltl.Always(ltl.Or(ltl.Not(args[0]), ltl.Eventually(args[1]))), nil
	}
	return nil, unsupported
}
