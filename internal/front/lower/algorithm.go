package lower

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// The values of pc that are no label.
const (
	doneLabel  = "Done"
	errorLabel = "Error"
)

// algorithm is the algorithm of one module in one world.
type algorithm struct {
	*syntax.Algorithm
	l                 *lowerer
	mod               *module
	multi             bool // it has processes
	labeller          *labeller
	bodies            map[*syntax.Routine]*body // of archetypes
	procedures        map[string]*procedure
	called            []*procedure // those whose variables are in the state
	processes         []*process
	globals           []*declared
	pc, stack         *variable // pc is nil if the translation has none
	state             []*variable
	procSet           *definition
	started, finished bool // lowering
}

// declared is a variable with its declaration.
type declared struct {
	*variable
	decl *syntax.VarDecl
	// passed says that the initial value is an argument of an instance clause.
	passed bool
}

// unit is what processes and procedures have in common.
type unit struct {
	name   string // as the translation names it
	pos    diag.Pos
	body   *body
	labels map[string]*string // the value of pc for each label
	vars   []*declared
	locals map[string]entity
}

type process struct {
	unit
	syn *syntax.Process // nil in an algorithm without processes
	ir  *ir.Process
	// origins says where each of ir.Steps comes from.
	origins map[*ir.Step]origin
}

// origin is the label behind a step, and its process or procedure.
type origin struct {
	unit  *unit
	label string
}

type procedure struct {
	unit
	*syntax.Routine
	params int // how many of vars are parameters
	// slots has the variable of each parameter that some call gives a value, ref or not.
	slots   map[*syntax.VarDecl]*declared
	checked bool
}

// runnable reports whether a has something to run. One that has not is a library.
func runnable(a *syntax.Algorithm) bool { return len(a.Processes) > 0 || len(a.Body) > 0 }

// declareAlgorithm gives the module the variables and names of its algorithm.
func (l *lowerer) declareAlgorithm(m *module) {
	l.declareLibrary(m)
	a := &algorithm{
		Algorithm: m.Algorithm, l: l, mod: m, multi: len(m.Algorithm.Body) == 0,
		bodies: map[*syntax.Routine]*body{}, procedures: map[string]*procedure{},
	}
	m.algorithm = a
	if l.opts.Vet && a.Unsupported != nil {
		l.report(a.Unsupported)
	}
	if a.SpareBrace.Line > 0 && m.world == l.top {
		l.warn("%s: this `}` follows the end of the algorithm; does an earlier one close its block too soon?", a.SpareBrace)
	}
	a.labeller = &labeller{l: l, modular: a.Modular, insert: a.insertsLabels()}
	for _, d := range a.Vars {
		v := a.newVariable(d, nil, false)
		a.globals = append(a.globals, v)
		l.add(m, v.Name, member{entity: v.variable, pos: v.Pos, param: true})
	}
	a.declareProcedures()
	for _, r := range a.ownArchetypes() {
		a.archetypeBody(r)
	}
	for _, p := range a.Processes {
		a.declareProcess(p)
	}
	if !a.multi {
		a.processes = []*process{a.newProcess(a.Name, a.expand(a.Body, nil))}
	}
	a.addValueSlots()
	pos := a.Name.Pos
	a.stack = &variable{Var: &ir.Var{Name: "stack", Short: "stack", Pos: pos, PerSelf: a.multi}}
	if a.needsPC() {
		a.pc = &variable{Var: &ir.Var{Name: "pc", Short: "pc", Pos: pos, PerSelf: a.multi}}
	}
	if !runnable(a.Algorithm) {
		return
	}
	if m.world == l.top {
		if l.main != nil {
			l.errorf(pos, "a design has one algorithm, and this is a second").Notef(l.main.Name.Pos, "the first is here")
		}
		l.main = a
	}
	a.findCalled()
	a.rename()
	a.declareState()
	if a == l.main {
		a.applyBindings()
	}
	a.declareTranslation()
}

// insertsLabels reports whether missing labels are added. PlusCal does that on
// request, or for an algorithm with no processes and no labels at all.
func (a *algorithm) insertsLabels() bool {
	var labelled func([]*syntax.Stmt) bool
	labelled = func(list []*syntax.Stmt) bool {
		return slices.ContainsFunc(list, func(s *syntax.Stmt) bool { return s.Label != nil || slices.ContainsFunc(s.Blocks, labelled) })
	}
	return !a.Modular && (slices.Contains(a.Options, "label") || slices.Contains(a.Options, "reportLabels") ||
		!a.multi && !labelled(a.Body) && !slices.ContainsFunc(a.Procedures, func(r *syntax.Routine) bool { return labelled(r.Body) }))
}

func (a *algorithm) expand(stmts []*syntax.Stmt, procedure *syntax.Routine) *body {
	return a.labeller.body(expander{l: a.l, lib: a.mod.library}.list(stmts, nil), procedure)
}

func (a *algorithm) newVariable(d *syntax.VarDecl, owner *ir.Process, perSelf bool) *declared {
	return &declared{decl: d, variable: &variable{Var: &ir.Var{
		Name: d.Name.Text, Short: d.Name.Text, Pos: d.Name.Pos, Marks: a.l.marks(d.Name, d.Notes),
		Process: owner, PerSelf: perSelf, InitIn: d.Choice,
	}}}
}

func newUnit(name syntax.Name, b *body) unit {
	u := unit{name: name.Text, pos: name.Pos, body: b, labels: map[string]*string{}, locals: map[string]entity{}}
	for _, label := range b.labels {
		u.labels[label.Name.Text] = new(label.Name.Text)
	}
	return u
}

// addLocals declares variables of a process or procedure.
func (a *algorithm) addLocals(u *unit, decls []*syntax.VarDecl, owner *ir.Process, perSelf bool) {
	for i, d := range decls {
		if j := slices.IndexFunc(decls[:i], func(o *syntax.VarDecl) bool { return o.Name.Text == d.Name.Text }); j >= 0 {
			a.l.errorf(d.Name.Pos, "`%s` is already declared", d.Name.Text).Notef(decls[j].Name.Pos, "the other declaration is here")
		}
		v := a.newVariable(d, owner, perSelf)
		u.vars = append(u.vars, v)
		u.locals[v.Short] = v.variable
	}
}

func (a *algorithm) declareProcedures() {
	table := a.mod.library.procedures
	routines := slices.Clone(a.Procedures)
	for _, name := range slices.Sorted(maps.Keys(table)) {
		if !slices.Contains(routines, table[name]) {
			routines = append(routines, table[name])
		}
	}
	for _, r := range routines {
		p := &procedure{unit: newUnit(r.Name, a.expand(r.Body, r)), Routine: r}
		a.addLocals(&p.unit, slices.DeleteFunc(slices.Clone(r.Params), func(d *syntax.VarDecl) bool { return d.Ref }), nil, a.multi)
		p.params = len(p.vars)
		p.slots = map[*syntax.VarDecl]*declared{}
		for _, v := range p.vars {
			p.slots[v.decl] = v
		}
		a.addLocals(&p.unit, r.Vars, nil, a.multi)
		for _, d := range r.Vars {
			if d.Choice {
				a.l.errorf(d.Name.Pos, "a procedure's variable cannot be declared with `\\in`")
			}
		}
		a.procedures[r.Name.Text] = p
		a.called = append(a.called, p)
	}
}

// findCalled drops the procedures that no archetype calls, unless there is a
// plain process, which may name their variables.
func (a *algorithm) findCalled() {
	if slices.ContainsFunc(a.processes, func(p *process) bool { return p.ir.Archetype == "" }) {
		return
	}
	called := map[*procedure]bool{}
	for _, p := range a.processes {
		for _, n := range p.body.calls {
			a.reach(n, called)
		}
	}
	a.called = slices.DeleteFunc(a.called, func(p *procedure) bool { return !called[p] })
}

func (a *algorithm) newProcess(name syntax.Name, b *body) *process {
	p := &process{unit: newUnit(name, b), ir: &ir.Process{Name: name.Text, Pos: name.Pos}, origins: map[*ir.Step]origin{}}
	if a.multi {
		p.ir.Self = &ir.Bound{Name: "self", Pos: name.Pos}
	}
	switch {
	case slices.Contains(a.Options, "sf"):
		p.ir.Fairness = ir.Strong
	case slices.Contains(a.Options, "wf"), !a.multi && a.fairNext(),
		slices.Contains(a.Options, "termination") && !slices.Contains(a.Options, "wfNext") && !slices.Contains(a.Options, "nof"):
		p.ir.Fairness = ir.Weak
	}
	return p
}

// fairNext reports whether the algorithm as a whole is weakly fair.
func (a *algorithm) fairNext() bool { return a.Fair || slices.Contains(a.Options, "wfNext") }

func (a *algorithm) declareProcess(syn *syntax.Process) {
	var p *process
	if syn.Instance == nil {
		p = a.newProcess(syn.Name, a.expand(syn.Body, nil))
		a.addLocals(&p.unit, syn.Vars, p.ir, syn.Many)
	} else {
		p = a.declareInstance(syn)
		if p == nil {
			return
		}
	}
	p.syn = syn
	p.ir.Fairness = max(p.ir.Fairness, ir.Fairness(syn.Fairness))
	a.processes = append(a.processes, p)
}

// needsPC reports whether the translation has a pc. PlusCal leaves it out if
// every process is one `while TRUE` loop that is a single step. PGo never does.
func (a *algorithm) needsPC() bool {
	return a.Modular || len(a.Procedures) > 0 || slices.ContainsFunc(a.processes, func(p *process) bool {
		nodes := p.body.nodes
		return len(nodes) > 1 || !nodes[0].loopsForever() || nodes[0].jumps()
	})
}

// declareState puts the variables in the state, in the order in which they get their initial values.
func (a *algorithm) declareState() {
	add := func(v *variable) {
		a.state = append(a.state, v)
		a.l.addToState(a.mod.world, v)
		a.l.add(a.mod, v.Name, member{entity: v, pos: v.Pos, param: true})
	}
	vars := slices.Clone(a.globals)
	for _, p := range a.called {
		vars = append(vars, p.vars...)
	}
	for _, p := range a.processes {
		vars = append(vars, p.vars...)
		for _, v := range p.vars {
			p.ir.Locals = append(p.ir.Locals, v.Var)
		}
	}
	for _, v := range vars {
		add(v.variable)
	}
	if len(a.called) > 0 {
		add(a.stack)
	}
	if a.pc != nil {
		add(a.pc)
	}
}

// ownArchetypes lists those that this algorithm declares, with their parts.
func (a *algorithm) ownArchetypes() (all []*syntax.Routine) {
	for _, r := range a.Archetypes {
		all = append(all, a.mod.library.archetypes[r.Name.Text])
	}
	return all
}

// checkUnused lowers the archetypes and procedures that nothing runs, only to report their mistakes.
func (a *algorithm) checkUnused() {
	for _, r := range a.ownArchetypes() {
		if slices.ContainsFunc(a.processes, func(p *process) bool { return p.body == a.bodies[r] }) {
			continue
		}
		p := a.newProcess(r.Name, a.archetypeBody(r))
		p.ir.Archetype = r.Name.Text
		maps.Copy(p.locals, unboundParams(r))
		a.addLocals(&p.unit, r.Vars, p.ir, true)
		a.lowerLocals(p)
		a.lowerSteps(p, nil)
	}
	for _, r := range a.Procedures {
		if p := a.procedures[r.Name.Text]; !p.checked {
			a.lowerSteps(a.newProcess(r.Name, &body{}), p)
		}
	}
}

// unboundParams gives the parameters of a routine that nothing calls variables of their own.
func unboundParams(r *syntax.Routine) map[string]entity {
	params := map[string]entity{}
	for _, d := range r.Params {
		params[d.Name.Text] = &reference{place: place{variable: &variable{Var: &ir.Var{Name: d.Name.Text, Short: d.Name.Text}}}, depth: d.Depth}
	}
	return params
}
