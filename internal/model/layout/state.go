package layout

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/project"
)

// use is one mention of a variable in compiled code.
type use struct {
	role    *Role
	process *ir.Process
	pos     diag.Pos
	write   bool
	own     bool     // of the process's own part of a PerSelf variable
	index   *ir.Expr // the first key, if there is one
	self    bool     // that key is self
	// idle says that no node evaluates it: it is beside a ghost, or in a LET's definition as opposed to a call of that.
	idle bool
}

// finder collects the uses of variables by one process.
type finder struct {
	*builder
	role    *Role
	process *ir.Process
	self    *ir.Bound
	alias   map[*ir.Bound]*ir.Expr
	defs    map[*ir.Def]bool // being walked
	pure    map[*ir.Def]bool // as isPure has found
	uses    map[*ir.Var][]use
	idle    bool
}

// findState sorts the globals that compiled code uses by why nodes do not share them.
func (b *builder) findState() {
	uses := map[*ir.Var][]use{}
	for _, role := range b.Roles {
		for _, p := range role.Processes {
			f := &finder{
				builder: b,
				role:    role,
				process: p,
				self:    p.Self,
				alias:   map[*ir.Bound]*ir.Expr{},
				defs:    map[*ir.Def]bool{},
				pure:    map[*ir.Def]bool{},
				uses:    uses,
				idle:    false,
			}
			for _, step := range p.Steps {
				f.stmts(step.Body)
			}
		}
	}
	for _, v := range b.design.Vars {
		if !v.Ghost && len(uses[v]) > 0 {
			b.place(v, uses[v])
		}
	}
}

func (b *builder) place(v *ir.Var, uses []use) {
	var roles []*Role
	read := false
	written := false
	indexed := true
	var others []use // by another key than self
	isAlone := uses[0].role.isSingle() && !slices.ContainsFunc(uses, func(u use) bool { return u.role != uses[0].role })
	hasModelPart := slices.ContainsFunc(b.ModelOnly, func(p *ir.Process) bool { return assigns(p, v) })
	anyWrite := slices.ContainsFunc(uses, func(u use) bool { return u.write })
	for _, u := range uses {
		if !slices.Contains(roles, u.role) {
			roles = append(roles, u.role)
		}
		read = read || !u.write
		written = written || u.write
		if u.idle && (anyWrite || v.PerSelf) {
			continue
		}
		// In a node of several processes, one may use another's id. That is checked as the node runs.
		indexed = indexed && (u.self || u.index != nil && len(u.role.Processes) > 1 && (hasModelPart || u.role.hasThreads() && !isAlone))
		if !u.self {
			others = append(others, u)
		}
		if v.PerSelf && !u.own && !u.self {
			b.errs = append(b.errs, diag.Errorf(u.pos, "compiled code cannot use another process's %s", v.Short))
			return
		}
	}
	survives := v.Durable || v.Lazy
	hasOneNode := func() bool { return len(roles) == 1 && (roles[0].isSingle() || len(b.nodesOf(roles[0])) == 1) }
	// A key that may be no id stops the node, so such keys make parts only of what nodes could not have otherwise.
	needsParts := func() bool { return written && (read || survives) && !hasOneNode() && b.mayBeKeyedByIDs(v, roles) }
	sharing := Sole
	switch {
	case b.ResourceOf(v) != nil:
		b.errs = append(b.errs, diag.Errorf(uses[0].pos, "%s is a resource, so compiled code must use it through a mapping macro", v.Short))
		return
	case v.Process != nil || v == b.design.PC:
		return
	case v.PerSelf:
		for _, r := range roles {
			r.Frames = append(r.Frames, v)
		}
		return
	case v.Parts != nil:
		sharing = Parted
	case v.Private:
		sharing = Private
	case b.copied[v.Name] && !slices.ContainsFunc(uses, func(u use) bool { return !u.self }):
		sharing = Indexed
	case b.copied[v.Name] && written:
		sharing = Copied
	case Kind(b.settings.Resources[v.Name].Kind) == kindPrivate:
		sharing = Private
	case indexed && (!slices.ContainsFunc(others, b.mayMissItsNode) || needsParts()):
		sharing = Indexed
	case !written:
		sharing = ReadOnly
	case !read && !hasOneNode():
		sharing = Private
	case len(roles) > 1:
		other := uses[slices.IndexFunc(uses, func(u use) bool { return u.role == roles[1] })]
		b.errs = append(b.errs, shared(v, uses[0].pos).Notef(other.pos, "%s uses it here", roles[1].Name))
		return
	}
	for _, r := range roles {
		r.Globals = append(r.Globals, Global{v, sharing})
	}
}

// assigns reports whether a step of p assigns to v.
func assigns(p *ir.Process, v *ir.Var) (found bool) {
	for _, step := range p.Steps {
		ir.WalkModels(step.Body, func(s ir.Stmt) {
			assign, ok := s.(*ir.Assign)
			found = found || ok && assign.Var == v
		})
	}
	return found
}

// hasThreads reports whether the role's nodes run several of the design's own processes.
func (r *Role) hasThreads() bool {
	return slices.ContainsFunc(r.Processes[1:], func(p *ir.Process) bool { return p.Beside == nil })
}

// isSingle reports whether the role has one node, whatever the constants are.
func (r *Role) isSingle() bool {
	ids := r.Processes[0].IDs
	return ids != nil && ids.Op == ir.OpSet && len(ids.Args) == 1
}

func shared(v *ir.Var, pos diag.Pos) *diag.Error {
	return diag.Errorf(pos, "several nodes use %s, but nodes can share only resources", v.Short).
		Notef(diag.Pos{}, `say what it is under [resource.%s] in %s: kind = "reliable-link" for FIFO mailboxes, "private" for a copy on each node`, v.Name, project.FileName)
}

func (f *finder) stmts(body []ir.Stmt) {
	ir.WalkStmts(body, func(s ir.Stmt) {
		switch s := s.(type) {
		case *ir.Let:
			// A name counts where it is used, since it may feed only ghosts.
			f.alias[s.Name] = s.Value
			return
		case *ir.Assign:
			if s.Var.Ghost {
				return
			}
			u := use{pos: s.Pos, write: true, own: s.Own}
			if len(s.Path) > 0 {
				u.index = s.Path[0]
			}
			f.add(s.Var, u)
			if s.Edit != ir.EditSet && s.Edit != ir.EditCopy {
				u.write = false
				f.add(s.Var, u)
			}
		case *ir.Read:
			if f.views[s.View] == Inline {
				f.stmts(s.Model)
			}
		case *ir.Write:
			if f.views[s.View] == Inline {
				f.stmts(s.Model)
			}
		}
		for _, e := range ir.Operands(s) {
			switch s.(type) {
			case *ir.Assert, *ir.Print, *ir.If:
				f.idle = f.readsGhost(e)
			}
			f.expr(e)
			f.idle = false
		}
	})
}

func (f *finder) readsGhost(e *ir.Expr) bool {
	return ir.Reaches(e, func(e *ir.Expr) bool {
		return e.Var != nil && e.Var.Ghost || f.alias[e.Bound] != nil && f.readsGhost(f.alias[e.Bound])
	})
}

func (f *finder) expr(e *ir.Expr) {
	ir.Walk(e, func(e *ir.Expr) bool {
		switch e.Op {
		case ir.OpEq:
			return e.TestsDone() == ""
		case ir.OpApply:
			g := e.Args[0]
			if g.Op == ir.OpBound && f.alias[g.Bound] != nil && f.isSelf(e.Args[1]) {
				g = f.alias[g.Bound]
			}
			if g.Op == ir.OpFlushed && !g.Args[0].Var.PerSelf {
				g = g.Args[0]
			}
			if g.Op == ir.OpVar {
				f.add(g.Var, use{pos: e.Pos, index: e.Args[1]})
				f.expr(e.Args[1])
				return false
			}
		case ir.OpVar, ir.OpOwn:
			f.add(e.Var, use{pos: e.Pos, own: e.Op == ir.OpOwn})
		case ir.OpBound:
			f.expr(f.alias[e.Bound])
		case ir.OpCall:
			f.call(e)
		case ir.OpLet:
			idle := f.idle
			f.idle = true
			for _, d := range e.Defs {
				// A call that passes no self finds the same uses, and two walks would double the time with each nested LET.
				if body := e.Args[0]; body.Op != ir.OpCall || body.Def != d || slices.ContainsFunc(body.Args, f.isSelf) {
					f.expr(d.Body)
				}
			}
			f.idle = idle
			f.expr(e.Args[0])
			return false
		}
		return true
	})
}

// call walks a definition, knowing which of its parameters are self.
func (f *finder) call(e *ir.Expr) {
	if f.isPure(e.Def) {
		return
	}
	recursive := f.defs[e.Def]
	changed := map[*ir.Bound]*ir.Expr{}
	for i, p := range e.Def.Params[:min(len(e.Args), len(e.Def.Params))] {
		if isSelf := f.isSelf(e.Args[i]); isSelf && !recursive {
			changed[p] = &ir.Expr{Op: ir.OpBound, Bound: f.self}
		} else if !isSelf && f.alias[p] != nil {
			changed[p] = nil // it was self only in the outer call
		}
	}
	if recursive && len(changed) == 0 {
		return
	}
	swap := func() {
		for p := range changed {
			f.alias[p], changed[p] = changed[p], f.alias[p]
		}
	}
	swap()
	f.defs[e.Def] = true
	f.expr(e.Def.Body)
	f.defs[e.Def] = recursive
	swap()
}

// isPure reports whether a definition reaches no variable, and no name that a step has given to a value.
// Most are so, and to walk those at each call takes time that is exponential in their depth.
func (f *finder) isPure(d *ir.Def) bool {
	pure, known := f.pure[d]
	if !known {
		pure = !ir.Reaches(d.Body, func(e *ir.Expr) bool { return e.Var != nil || f.alias[e.Bound] != nil && !f.isSelf(e) })
		f.pure[d] = pure
	}
	return pure
}

func (f *finder) isSelf(e *ir.Expr) bool {
	return e != nil && e.Op == ir.OpBound && (e.Bound == f.self || f.isSelf(f.alias[e.Bound]))
}

func (f *finder) add(v *ir.Var, u use) {
	u.role = f.role
	u.process = f.process
	for u.index != nil && u.index.Op == ir.OpBound && f.alias[u.index.Bound] != nil {
		u.index = f.alias[u.index.Bound]
	}
	u.self = f.isSelf(u.index)
	u.idle = f.idle
	f.uses[v] = append(f.uses[v], u)
}
