package mixed

import (
	"slices"

	"instep/internal/front/ir"
)

// naming says which variables, labels and operators of the old version are which of the new one, and which of them matter.
type naming struct {
	renamed  map[*ir.Var]*ir.Var // by an old variable
	labels   map[string]string   // the same for labels
	steps    []pair[*ir.Step]    // each new step, with the old one or nil
	defs     map[*ir.Def]*ir.Def // by a new definition
	isLocal  map[*ir.Def]bool    // to an expression
	isPaired map[*ir.Def]bool    // of either version, if the nodes of both call it
	pure     map[*ir.Def]bool

	// shown has the variables that are stored, or that others see. relevant also has all that can reach those.
	shown, relevant map[string]bool
	used            map[*ir.Bound]bool // by code that matters
}

func namingOf(codes pair[*nodeCode]) *naming {
	n := &naming{
		renamed: map[*ir.Var]*ir.Var{}, labels: map[string]string{}, defs: map[*ir.Def]*ir.Def{},
		isLocal: map[*ir.Def]bool{}, isPaired: map[*ir.Def]bool{}, pure: map[*ir.Def]bool{},
		shown: map[string]bool{}, relevant: map[string]bool{}, used: map[*ir.Bound]bool{},
	}
	n.pairVariables(codes)
	n.pairSteps(codes)
	n.pairDefinitions(codes)
	for _, code := range codes {
		for _, v := range code.Vars {
			n.shown[n.nameOf(v)] = n.shown[n.nameOf(v)] || v.Durable || v.Lazy || v == code.PC ||
				!v.Ghost && slices.ContainsFunc(code.steps, func(s *ir.Step) bool { return isShownBy(s.Process, v) })
		}
	}
	for size := -1; size < len(n.relevant)+len(n.used); {
		size = len(n.relevant) + len(n.used)
		for _, step := range slices.Concat(codes[0].steps, codes[1].steps) {
			n.markRelevant(n.essence(step.Body, step.Label))
		}
	}
	return n
}

// isShownBy reports whether v is a resource of p. A plain process may keep or send any variable.
func isShownBy(p *ir.Process, v *ir.Var) bool {
	return p.Placed || slices.ContainsFunc(p.Views, func(view *ir.View) bool { return view.Var == v })
}

// nameOf is the same for a variable in both versions.
func (n *naming) nameOf(v *ir.Var) string {
	if now := n.renamed[v]; now != nil {
		v = now
	}
	if v.Process == nil {
		return v.Name
	}
	return v.Process.Name + "." + v.Short
}

func (n *naming) labelOf(side int, label string) string {
	if now, ok := n.labels[label]; ok && side == 0 {
		return now
	}
	return label
}

// pairUp pairs things by their names. If each version has as many others, those have been renamed.
func pairUp[T any](both pair[[]T], name func(T) string, paired func(old, now T)) {
	var others pair[[]T]
	for side := range both {
		for _, x := range both[side] {
			switch i := slices.IndexFunc(both[1-side], func(y T) bool { return name(x) == name(y) }); {
			case i < 0:
				others[side] = append(others[side], x)
			case side == 0:
				paired(x, both[1][i])
			}
		}
	}
	if len(others[0]) != len(others[1]) {
		return
	}
	for i := range others[0] {
		paired(others[0][i], others[1][i])
	}
}

func (n *naming) pairVariables(codes pair[*nodeCode]) {
	var own pair[[]*ir.Var]
	for side, code := range codes {
		own[side] = slices.DeleteFunc(slices.Clone(code.Vars), func(v *ir.Var) bool {
			return v.Ghost || !slices.ContainsFunc(code.steps, func(s *ir.Step) bool { return s.Process == v.Process })
		})
	}
	pairUp(own, n.nameOf, func(old, now *ir.Var) {
		if old.Process.Name == now.Process.Name && old.Durable == now.Durable && old.Lazy == now.Lazy {
			n.renamed[old] = now
		}
	})
}

func (n *naming) pairSteps(codes pair[*nodeCode]) {
	olds := map[*ir.Step]*ir.Step{}
	name := func(s *ir.Step) string { return s.Process.Name + "." + s.Label }
	pairUp(pair[[]*ir.Step]{codes[0].steps, codes[1].steps}, name, func(old, now *ir.Step) {
		if old.Process.Name == now.Process.Name {
			olds[now] = old
			n.labels[old.Label] = now.Label
		}
	})
	for _, step := range codes[1].steps {
		n.steps = append(n.steps, pair[*ir.Step]{olds[step], step})
	}
}

func (n *naming) pairDefinitions(codes pair[*nodeCode]) {
	var called pair[[]*ir.Def]
	for side, code := range codes {
		for _, step := range code.steps {
			ir.Reach(func(e *ir.Expr) {
				for _, d := range e.Defs {
					n.isLocal[d] = true
				}
				if e.Op == ir.OpLambda {
					n.isLocal[e.Def] = !slices.Contains(code.Defs, e.Def)
				} else if e.Op == ir.OpCall && !slices.Contains(called[side], e.Def) {
					called[side] = append(called[side], e.Def)
				}
			}, usedBy(step.Body)...)
		}
		for _, v := range code.Vars {
			ir.Reach(func(e *ir.Expr) {
				if e.Op == ir.OpLambda {
					n.isLocal[e.Def] = !slices.Contains(code.Defs, e.Def)
				}
			}, initial(v))
		}
	}
	for side := range called {
		called[side] = slices.DeleteFunc(called[side], func(d *ir.Def) bool { return n.isLocal[d] })
	}
	n.pairByName(called[0], called[1])
	for now, old := range n.defs {
		n.isPaired[old], n.isPaired[now] = true, true
	}
}

func (n *naming) pairByName(olds, news []*ir.Def) {
	for _, now := range news {
		isAlike := func(old *ir.Def) bool { return old.Name == now.Name && len(old.Params) == len(now.Params) }
		if i := slices.IndexFunc(olds, isAlike); i >= 0 {
			n.defs[now] = olds[i]
		}
	}
}

// isPure reports whether d reads no variable.
func (n *naming) isPure(d *ir.Def) bool {
	if _, ok := n.pure[d]; !ok {
		n.pure[d] = len(ir.Mentions(d.Body)) == 0
	}
	return n.pure[d]
}

func (n *naming) isRelevant(v *ir.Var) bool { return n.shown[n.nameOf(v)] || n.relevant[n.nameOf(v)] }

func (n *naming) markRelevant(body []ir.Stmt) {
	ir.Reach(func(e *ir.Expr) {
		if e.Var != nil {
			n.relevant[n.nameOf(e.Var)] = true
		} else if e.Op == ir.OpBound {
			n.used[e.Bound] = true
		}
	}, usedBy(body)...)
}

// essence is a copy of body without what cannot reach stored data, a message or a reply.
// If body ends its step, label is that step's, to which it need not say that it returns.
func (n *naming) essence(body []ir.Stmt, label string) (kept []ir.Stmt) {
	for i, s := range body {
		s = ir.CopyStmt(s)
		matters := false
		stays := ""
		if i == len(body)-1 {
			stays = label
		}
		for _, block := range ir.Blocks(s) {
			*block = n.essence(*block, stays)
			matters = matters || len(*block) > 0
		}
		switch s := s.(type) {
		case *ir.Await, *ir.Choose, *ir.Yield:
			matters = true
		case *ir.Goto:
			matters = s.Label != stays
		case *ir.Let:
			matters = n.used[s.Name]
		case *ir.Assign:
			matters = !s.Var.Ghost && n.isRelevant(s.Var)
			s.Edit, s.Args = ir.EditSet, []*ir.Expr{s.Value}
		case *ir.Read:
			matters = true
			s.Model = n.modelOf(s)
		case *ir.Write:
			matters = true
			s.Model = n.modelOf(s)
		}
		if matters {
			kept = append(kept, s)
		}
	}
	return kept
}

// modelOf is the Model of a Read or a Write. Only the design's own macros are code of a node.
func (n *naming) modelOf(s ir.Stmt) []ir.Stmt {
	view, model := ir.Access(s)
	if view.Standard {
		return model
	}
	return n.essence(model, "")
}
