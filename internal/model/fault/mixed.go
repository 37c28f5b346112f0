package fault

import (
	"cmp"
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
	"instep/internal/model/migrate"
	"instep/internal/model/project"
	"instep/runtime/schema"
)

// The mixed model is the model of a design in which nodes may still run the version that it replaces.
// Each step has the code of both versions, and the ghost `version` says which of them a node runs.
// Any nodes may be old at first, and the added step Upgrade restarts one of those as new.
// In the model of a full stop, all are old at first, and that step restarts them all.
// In that of a return, they go from new to old.
//
// Clients, the network and the properties are the new design's, so all that they see is in its form:
//
//   - Where the versions hold a variable differently, old code has a copy of its own, x_old.
//     After each old step, x is what a migration would make of that.
//   - A message takes the new form as old code sends it, and the old form as old code reads it.

// Outgoing is the version of a design that an upgrade replaces.
type Outgoing struct {
	Design   *ir.Design // under a configuration with the same nodes
	Settings project.Settings
	// Forward leads from it to the new version, and Backward the other way.
	Forward, Backward *migrate.Passage
	// Route is the way that its data takes, and Rules has that route's rules by their numbers.
	Route schema.Route
	Rules []*ir.Def
	// Stop says that all nodes change at once.
	Stop bool
	// Returns says that nodes change the other way, from the new version to this one. The route must have no rules.
	Returns bool
	// Versions is set by Apply: it is the model's variable that says which version each process runs.
	Versions *ir.Var
	// MayBreak is set by Apply too. It says whether Options.Breaks adds any to the model.
	MayBreak bool
}

// resumes reports whether the change is a full stop of durable plain processes, which go on as if nothing had happened.
func (out *Outgoing) resumes(d *ir.Design, settings project.Settings) bool {
	return out != nil && out.Stop && out.Settings.Durable && settings.Durable && isPlain(out.Design) && isPlain(d)
}

// isPlain reports whether all the nodes of d are plain processes.
func isPlain(d *ir.Design) bool {
	return slices.ContainsFunc(d.Processes, func(p *ir.Process) bool { return p.Placed }) &&
		!slices.ContainsFunc(d.Processes, func(p *ir.Process) bool { return p.Archetype != "" })
}

// layoutOf allows plain processes the globals that they share in a model.
func layoutOf(d *ir.Design, settings project.Settings) (*layout.Layout, error) {
	if l := layout.OfAnyModel(d, settings); l != nil && isPlain(d) {
		return l, nil
	}
	return layout.OfModel(d, settings)
}

// requireSameState refuses plain processes whose versions hold their state differently,
// since their model does not say which node has which part of a global.
func (m *model) requireSameState() error {
	x := m.mixing
	if !isPlain(m.Design) {
		return nil
	} else if len(x.Route.Stages) > 0 {
		return diag.Errorf(m.Processes[0].Pos, "a migration of plain processes has no model")
	}
	for _, v := range m.Vars {
		i := slices.IndexFunc(x.Design.Vars, func(old *ir.Var) bool { return x.cloner.vars[old] == v })
		isAdded := i < 0 && v.Process != nil
		if v != x.version && v != m.PC && !isAdded && (i < 0 || x.Design.Vars[i].Short != v.Short ||
			slices.Contains(x.copies, v) || !m.sameValue(x.Design.Vars[i].Init, v.Init)) {
			return diag.Errorf(v.Pos, "plain processes have no model of a change to %s or its initial value", v.Short)
		}
	}
	return nil
}

// requireGhostsStay refuses a ghost that becomes a stored variable, unless a migration makes that. The model would keep its value, which no node has.
func (m *model) requireGhostsStay() error {
	x := m.mixing
	for _, old := range x.Design.Vars {
		now := x.cloner.vars[old]
		if old.Ghost && now != nil && !now.Ghost && (now.Durable || now.Lazy || x.next.Durable) && !x.Route.Makes(now.Short) {
			return diag.Errorf(now.Pos, "%s was a ghost, so no node has its value, and it would start anew; give the real variable another name", now.Short)
		}
	}
	return nil
}

const oldVersion, newVersion = "old", "new"

// RunsOld reports whether a process runs the outgoing version, given the value of Outgoing.Versions.
func RunsOld(versions, id value.Value) bool {
	version, ok := versions.Get(id)
	return ok && version.Text() == oldVersion
}

// mixing is what a model knows of the version that it replaces.
type mixing struct {
	*Outgoing
	next    project.Settings // of the new design
	layout  *layout.Layout   // of Design
	cloner  *cloner
	version *ir.Var
	copies  []*ir.Var           // the variables that only old code has
	mirrors map[*ir.Var]*ir.Var // by such a copy: the new design's variable of its name
}

// isOld says that the process with this id runs the outgoing version.
func (m *model) isOld(id *ir.Expr) *ir.Expr {
	return op(ir.OpEq, at(whole(m.mixing.version), id), str(oldVersion))
}

// ends gives the version that nodes leave, and the one that they change to.
func (out *Outgoing) ends() (from, to string) {
	if out.Returns {
		return newVersion, oldVersion
	}
	return oldVersion, newVersion
}

// passage leads from the first of those to the second.
func (out *Outgoing) passage() *migrate.Passage {
	if out.Returns {
		return out.Backward
	}
	return out.Forward
}

// mixIn gives the model the variables and steps of the outgoing version.
func (m *model) mixIn(out *Outgoing, settings project.Settings) error {
	own, err := layoutOf(m.Design, settings)
	if err != nil {
		return err
	}
	x := &mixing{Outgoing: out, next: settings, cloner: newCloner(), mirrors: map[*ir.Var]*ir.Var{}}
	x.layout, err = layoutOf(out.Design, out.Settings)
	if err != nil {
		return err
	}
	m.mixing = x
	// A design that cannot tell a break need have no check with one, but the version that it replaces may tell.
	m.isCalm = m.isCalm && len(Breakable(m.Design, own)) > 0
	needPC(m.Design)
	x.version = addVar(m.Design, "version", nil)
	x.version.Ghost = true
	out.Versions = x.version
	pairs, err := m.pairProcesses(own)
	if err != nil {
		return err
	}
	// Both versions run in the new design's environment, which its configuration sets through these modules.
	for _, def := range out.Design.Defs {
		now := definition(m.Design, def.Name)
		if (def.Module == faultsModule || def.Module == "Resources") && now != nil && now.Module == def.Module {
			x.cloner.defs[def] = now
		}
	}
	m.pairVariables(own)
	if err := cmp.Or(m.requireGhostsStay(), m.requireSameState()); err != nil {
		return err
	}
	for _, old := range pairs {
		m.mixSteps(old, x.cloner.procs[old], own)
	}
	for _, e := range x.cloner.exprs {
		if i := slices.IndexFunc(pairs, func(p *ir.Process) bool { return p.Self == e.Bound }); i >= 0 {
			e.Bound = x.cloner.procs[pairs[i]].Self
		}
	}
	maps.Copy(m.exprs, x.cloner.exprs)
	return nil
}

// pairProcesses lists the outgoing version's compiled processes, and finds each in the model.
func (m *model) pairProcesses(own *layout.Layout) (pairs []*ir.Process, err error) {
	x := m.mixing
	for _, old := range x.Design.Processes {
		i := slices.IndexFunc(m.Processes, func(p *ir.Process) bool { return p.Name == old.Name })
		if x.layout.RoleOf(old) == nil {
			continue
		} else if i < 0 || own.RoleOf(m.Processes[i]) == nil {
			return nil, diag.Errorf(old.Pos, "the new design has no compiled process %s", old.Name)
		} else if !m.sameValue(old.IDs, m.Processes[i].IDs) {
			return nil, diag.Errorf(m.Processes[i].Pos, "the two versions give process %s different ids", old.Name)
		}
		x.cloner.procs[old] = m.Processes[i]
		pairs = append(pairs, old)
	}
	for _, p := range m.Processes {
		if own.RoleOf(p) != nil && !slices.ContainsFunc(pairs, func(old *ir.Process) bool { return old.Name == p.Name }) {
			return nil, diag.Errorf(p.Pos, "the old design has no compiled process %s", p.Name)
		}
	}
	return pairs, nil
}

// sameValue reports whether an expression of the outgoing version and one of the model are equal constants.
func (m *model) sameValue(old, now *ir.Expr) bool {
	a, oldErr := eval.New(m.mixing.Design).Machine().Const(asAtFirst(old, nil))
	b, nowErr := m.machine.Const(asAtFirst(now, nil))
	return oldErr == nil && nowErr == nil && a.Digest() == b.Digest()
}

// pairVariables decides which variable of the model stands for each that old code uses.
func (m *model) pairVariables(own *layout.Layout) {
	x := m.mixing
	c := x.cloner
	c.vars[x.Design.PC] = m.PC
	delete(c.vars, nil)
	var added []*ir.Var
	for _, old := range x.Design.Vars {
		if old == x.Design.PC || old.Process != nil && c.procs[old.Process] == nil && m.counterpart(old) == nil {
			continue
		}
		now := m.counterpart(old)
		if now != nil && (!isState(x.layout, old) || m.mayShare(old, now)) {
			c.vars[old] = now
			continue
		}
		v := addVar(m.Design, old.Name+"_old", nil)
		v.Pos = old.Pos
		v.Short = old.Short
		v.Marks = old.Marks
		v.PerSelf = old.PerSelf
		v.InitIn = old.InitIn
		v.Process = c.procs[old.Process]
		if v.Process != nil {
			v.Process.Locals = append(v.Process.Locals, v)
		}
		c.vars[old] = v
		added = append(added, old)
		if isState(x.layout, old) {
			x.copies = append(x.copies, v)
		}
		if now != nil && isState(own, now) {
			x.mirrors[v] = now
		}
	}
	for _, old := range added {
		c.vars[old].Init = c.expr(old.Init)
		c.vars[old].Own = c.expr(old.Own)
	}
}

func isState(l *layout.Layout, v *ir.Var) bool {
	return slices.ContainsFunc(l.Roles, func(r *layout.Role) bool { return slices.Contains(l.Vars(r), v) })
}

// counterpart is the model's variable with the name and the process of an old one, or nil.
func (m *model) counterpart(old *ir.Var) *ir.Var {
	for _, v := range m.Vars {
		switch {
		case slices.Contains(m.mixing.copies, v) || v == m.mixing.version || v.PerSelf != old.PerSelf:
		case old.Process == nil && v.Process == nil && v.Name == old.Name,
			old.Process != nil && v.Process != nil && v.Process.Name == old.Process.Name && v.Short == old.Short:
			return v
		}
	}
	return nil
}

// mayShare reports whether both versions hold a node's variable alike.
func (m *model) mayShare(old, now *ir.Var) bool {
	x := m.mixing
	migrated := slices.ContainsFunc(x.Route.Stages, func(s schema.Stage) bool {
		return slices.ContainsFunc(s.Rules, func(r schema.Rule) bool { return r.Var == old.Short })
	})
	reshaped := x.Forward.Reshapes(typeOf(x.Forward.To, now)) && !sameShapes(typeOf(x.Forward.From, old), typeOf(x.Forward.To, now))
	return !migrated && !reshaped && old.Durable == now.Durable && old.Lazy == now.Lazy && old.InitIn == now.InitIn && m.sameValue(old.Init, now.Init)
}

// mixSteps puts the old code of a process beside the new, label by label.
func (m *model) mixSteps(old, p *ir.Process, own *layout.Layout) {
	x := m.mixing
	p.Views = append(p.Views, each(old.Views, x.cloner.view)...)
	isOld := func() *ir.Expr { return m.isOld(named(p.Self)) }
	first := p.Steps[0].Label
	// A restart puts every node at the new design's first label, so there old code must begin too.
	rename := func(label string) string {
		if label == first && label != old.Steps[0].Label {
			return label + "_old"
		}
		return label
	}
	bodies := map[string]stmts{}
	for i, step := range old.Steps {
		body := ir.Rewrite(m.oldCode(step), func(s ir.Stmt) stmts {
			if jump, ok := s.(*ir.Goto); ok {
				jump.Label = rename(jump.Label)
			}
			return stmts{s}
		})
		label := rename(step.Label)
		bodies[label] = body
		if i == 0 && label != first {
			bodies[first] = append(ir.CopyStmts(body), &ir.Goto{Label: label})
		}
		if !slices.ContainsFunc(p.Steps, func(s *ir.Step) bool { return s.Label == label }) {
			p.Steps = append(p.Steps, &ir.Step{Label: label, Pos: step.Pos, Process: p})
		}
	}
	for _, step := range p.Steps {
		step.Body = beside(isOld, bodies[step.Label], m.newCode(step, own))
		ir.NumberSites(step)
	}
}

// beside is a step's body that runs old or now, as isOld says. A version that lacks the step gives nil.
// An either at the start stays there, since Urgent and the random walks go by its branches.
func beside(isOld func() *ir.Expr, old, now stmts) stmts {
	isNew := func() *ir.Expr { return op(ir.OpNot, isOld()) }
	joined := &ir.Either{}
	for _, side := range []struct {
		guard func() *ir.Expr
		body  stmts
	}{{isNew, now}, {isOld, old}} {
		if side.body == nil {
			continue
		}
		branches := []ir.Branch{{Pos: side.body[0].Position(), Body: side.body}}
		if e := leadingEither(&ir.Step{Body: side.body}); e != nil {
			at := slices.Index(side.body, ir.Stmt(e))
			branches = each(e.Branches, func(b ir.Branch) ir.Branch {
				b.Body = ir.CopyStmts(slices.Concat(side.body[:at], b.Body, side.body[at+1:]))
				return b
			})
		}
		for _, b := range branches {
			b.Body = append(stmts{await(side.guard())}, b.Body...)
			joined.Branches = append(joined.Branches, b)
		}
		joined.Pos = side.body[0].Position()
	}
	return stmts{joined}
}

// Native is a call of a Go function on a value.
func Native(name string, f func(value.Value) value.Value, arg *ir.Expr) *ir.Expr {
	param := &ir.Bound{Name: "x"}
	def := &ir.Def{Name: name, Params: []*ir.Bound{param}, Body: named(param), Native: ir.NativeGo, Go: f}
	return &ir.Expr{Op: ir.OpCall, Pos: arg.Pos, Def: def, Args: []*ir.Expr{arg}}
}

// fit is e with the fields that its records have in type t.
func fit(p *migrate.Passage, e *ir.Expr, t *schema.Type) *ir.Expr {
	if !p.Reshapes(t) {
		return e
	}
	return Native("Fit", func(v value.Value) value.Value { return p.Fit(v, t) }, e)
}

// typeOf is the type of one process's value of v in a compiled design, or nil.
func typeOf(s *schema.Schema, v *ir.Var) *schema.Type {
	for _, role := range s.Roles {
		for _, described := range role.Vars {
			if described.Name == v.Short && (v.Process == nil || described.Process == v.Process.Name) {
				return described.Type
			}
		}
	}
	return nil
}

// sameShapes reports whether two types have records of the same fields in the same places.
func sameShapes(a, b *schema.Type) bool {
	if a == nil || b == nil {
		return a == b
	}
	sameFields := func(s, t []schema.Field) bool {
		return slices.EqualFunc(s, t, func(f, g schema.Field) bool { return f.Name == g.Name && sameShapes(f.Type, g.Type) })
	}
	return sameShapes(a.Key, b.Key) && sameShapes(a.Elem, b.Elem) && slices.EqualFunc(a.Items, b.Items, sameShapes) && slices.EqualFunc(a.Shapes, b.Shapes, sameFields)
}
