package explore

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/runtime/digest"
)

// maxUnrolled is the number of parts after which \E over a constant set is left to the evaluator.
const maxUnrolled = 1024

// part is one disjunct of the next-state action: a process instance, or else an action.
type part struct {
	process *ir.Process
	action  eval.Term
	// algorithmic says that it only runs the algorithm's steps, which assign what they change and no more.
	algorithmic bool
	// actors is the process's id, or the values of the \E names around the action, which with has as text.
	actors []value.Value
	with   []string
	def    *ir.Def // the last operator that was opened on the way to the action
	name   string  // of its steps, if they all have the same one
	key    uint64  // for its weights; the same for all instances of a process or an action
}

func (p *part) fault() bool { return p.process != nil && p.process.Fault }

func (p *part) compile(m *eval.Machine) *eval.Action {
	if p.process != nil {
		return m.Instance(p.process, p.actors[0])
	}
	return m.Action(p.action)
}

// addParts adds the disjuncts of p's action, in the order in which TLC tries them.
func (m *model) addParts(p part) error {
	t := p.action
	def := p.def
	for t.Expr.Op != ir.OpCall || !t.Expr.Def.Recursive {
		inner, ok := t.Unfold()
		if !ok {
			break
		} else if t.Expr.Op == ir.OpCall {
			def = t.Expr.Def
		}
		t = inner
	}
	e := t.Expr
	inner := p
	inner.def = def
	closed := !slices.ContainsFunc(m.design.Vars, func(v *ir.Var) bool { return v.Init == nil })
	constant := func(e *ir.Expr) bool { return e != nil && m.prog.Level(t.Sub(e)) == eval.Constant }
	switch {
	case e.Op == ir.OpOr && m.prog.Level(t) == eval.ActionLevel:
		for _, a := range e.Args {
			inner.action = t.Sub(a)
			if err := m.addParts(inner); err != nil {
				return err
			}
		}
		return nil
	case e.Op == ir.OpExists && constant(e.Binders[0].Set):
		// An error in the set is the evaluator's to report, if it comes to that.
		if set, err := m.constantSet(t.Sub(e.Binders[0].Set)); err == nil && len(m.parts)+len(set) <= maxUnrolled {
			return m.addEach(inner, t, set)
		}
	case e.Op == ir.OpNext && closed:
		return m.addInstances()
	case e.Op == ir.OpStep && closed:
		p.action = t
		p.algorithmic = true
	}
	if e.Op == ir.OpAnd && def != nil && len(m.design.Processes) == 0 {
		p.name = def.Name
	}
	p.key = PlaceKey(e.Pos)
	m.parts = append(m.parts, p)
	return nil
}

// addEach adds the parts of the \E t for each value in the set of its first binder.
func (m *model) addEach(outer part, t eval.Term, set []value.Value) error {
	b := t.Expr.Binders[0]
	body := t.Expr.Args[0]
	if len(t.Expr.Binders) > 1 {
		body = &ir.Expr{Op: ir.OpExists, Pos: t.Expr.Pos, Binders: t.Expr.Binders[1:], Args: t.Expr.Args}
	}
	for _, x := range set {
		p := outer
		var err error
		p.action, err = bind(t.Sub(body), b, x)
		if err != nil {
			return err
		}
		values := []value.Value{x}
		if b.Tuple {
			values = x.Items()
		}
		p.actors = slices.Concat(p.actors, values)
		for i, name := range b.Names {
			p.with = append(slices.Clip(p.with), name.Name+" = "+values[i].Brief(60))
		}
		if err := m.addParts(p); err != nil {
			return err
		}
	}
	return nil
}

func (m *model) addInstances() (err error) {
	for _, p := range m.design.Processes {
		ids := []value.Value{value.None}
		if p.IDs != nil {
			ids, err = m.constantSet(eval.Term{Expr: p.IDs})
			if err != nil {
				return err
			}
		}
		for _, self := range ids {
			m.parts = append(m.parts, part{process: p, algorithmic: true, actors: []value.Value{self}, key: digest.String(p.Name)})
		}
	}
	return nil
}
