package split

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
)

// advise lists the sends that wait for a flush, and the loops over variables that can grow.
func advise(d *ir.Design, l *layout.Layout) diag.List {
	a := &adviser{grows: growing(d)}
	for _, role := range l.Roles {
		for _, p := range role.Processes {
			for _, step := range p.Steps {
				a.step = step
				a.names = map[*ir.Bound]*ir.Var{}
				ir.WalkStmts(step.Body, func(s ir.Stmt) {
					a.at = s.Position()
					for _, e := range ir.Operands(s) {
						if v := a.size(e, a.names, nil); v != nil {
							if let, ok := s.(*ir.Let); ok {
								a.names[let.Name] = v
							}
						}
					}
					if w, ok := s.(*ir.Write); ok && fault.HasDisk(l, role) {
						if view := l.ViewOf(w.View); view.Held() && view != layout.Boot && view != layout.Mail {
							a.add(diag.Errorf(w.Pos, "this write to %s waits for the node's flush; through Early%s it would not", w.View.Param, view))
						}
					}
				})
			}
		}
	}
	return a.list
}

// growing finds the variables that some statement extends.
func growing(d *ir.Design) map[*ir.Var]bool {
	grows := map[*ir.Var]bool{}
	united := map[*ir.Var]bool{}
	cleared := map[*ir.Var]bool{}
	for _, p := range d.Processes {
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				if a, ok := s.(*ir.Assign); ok && !a.Var.Ghost {
					switch a.Edit {
					case ir.EditPut, ir.EditMerge, ir.EditAppend, ir.EditConcat, ir.EditLogAppend, ir.EditLogConcat:
						grows[a.Var] = true
					case ir.EditUnion:
						united[a.Var] = true
					case ir.EditSet:
						cleared[a.Var] = true
					}
				}
			})
		}
	}
	for v := range united { // a set that is also replaced whole is usually one of nodes
		grows[v] = grows[v] || !cleared[v]
	}
	return grows
}

type adviser struct {
	grows map[*ir.Var]bool
	step  *ir.Step
	at    diag.Pos
	names map[*ir.Bound]*ir.Var
	list  diag.List
}

func (a *adviser) add(advice *diag.Error) {
	if !slices.ContainsFunc(a.list, func(e *diag.Error) bool { return e.Pos == advice.Pos }) {
		a.list = append(a.list, advice)
	}
}

func (a *adviser) loop(over *ir.Var) {
	if over != nil {
		a.add(diag.Errorf(a.at, "step %s loops over %s, which can grow; unless that is bounded, do a part at a time, with Cut() or a label between", a.step.Label, over.Short))
	}
}

// size gives the growing variable, if any, that the size of e's value follows.
// It reports the loops that it meets. names says the same of bound names.
func (a *adviser) size(e *ir.Expr, names map[*ir.Bound]*ir.Var, calls []*ir.Def) (follows *ir.Var) {
	if e == nil {
		return nil
	}
	for _, b := range e.Binders {
		a.loop(a.size(b.Set, names, calls))
	}
	args := make([]*ir.Var, len(e.Args))
	for i, arg := range e.Args {
		args[i] = a.size(arg, names, calls)
		if follows == nil {
			follows = args[i]
		}
	}
	switch e.Op {
	case ir.OpVar, ir.OpOwn:
		if a.grows[e.Var] {
			return e.Var
		}
	case ir.OpBound:
		return names[e.Bound]
	case ir.OpCall:
		if slices.Contains(calls, e.Def) {
			return nil
		}
		inner := maps.Clone(names)
		for i, p := range e.Def.Params[:min(len(args), len(e.Def.Params))] {
			inner[p] = args[i]
		}
		return a.size(e.Def.Body, inner, append(slices.Clip(calls), e.Def))
	case ir.OpEq, ir.OpNe, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe:
		if len(calls) > 0 && calls[len(calls)-1].Recursive { // the test that ends a recursion
			a.loop(follows)
		}
	case ir.OpSelectSeq, ir.OpSortSeq:
		a.loop(follows)
		return follows
	case ir.OpDomain, ir.OpLen, ir.OpCardinality, ir.OpLogLast, ir.OpRange, ir.OpTail, ir.OpSubSeq, ir.OpLogSlice,
		ir.OpUnion, ir.OpMinus, ir.OpConcat, ir.OpMerge, ir.OpAppend, ir.OpAdd, ir.OpSub, ir.OpLet, ir.OpIf, ir.OpFlushed:
		return follows
	}
	return nil
}
