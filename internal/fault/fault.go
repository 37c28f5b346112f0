// Package fault turns a design into the model that is checked: it adds the
// steps in which nodes fail and, for a design that declares splits, the
// buffered disk, held outputs and cuts of the split model. The result is an
// ordinary ir.Design, so the explorer and the exporter need nothing special.
//
// The bounds, and the operators that the added steps call, are in the standard
// modules Faults and Resources.
package fault

import (
	"cmp"
	"slices"

	"instep/internal/diag"
	"instep/internal/eval"
	"instep/internal/ir"
	"instep/internal/layout"
	"instep/internal/project"
	"instep/internal/value"
)

// Mode says which model to make.
type Mode uint8

// The modes.
const (
	// Declared is Split for a design that declares a split, and else Unsplit.
	Declared Mode = iota
	// Unsplit flushes inside each step, and ignores cuts.
	Unsplit
	// Split buffers the disk of every node that has one, and makes the cuts.
	Split
)

// Options says how to transform a design.
type Options struct {
	Mode Mode
	// Observe adds a last variable, to which each step appends its Notes. It
	// must be emptied before a state is stored.
	Observe bool
}

// model is a copy of a design, on its way to being the model.
type model struct {
	*ir.Design
	exprs   map[*ir.Expr]*ir.Expr // its values are all of the design's own expressions
	layout  *layout.Layout
	machine *eval.Machine
	bounds  Bounds
	splits  []Declaration
	nodes   []*node
	idsOf   map[*ir.Process][]value.Value // of the design's own processes
	ids     []value.Value                 // of all processes, added ones included
	errs    diag.List

	budget, past, damaged *ir.Var // nil unless the bounds need them
	disk, outbox          *ir.Var // nil unless disks are buffered
	shadows               map[*ir.Var]*ir.Var
	notes                 *ir.Var
	busy                  *ir.Var // nil unless something is urgent
	urgent                []urgentWork
}

// node is one node of the model. Its first id is its key in the added variables.
type node struct {
	role *layout.Role
	ids  []*ir.Expr // one for each of the role's processes
	name string
}

func (n *node) key() *ir.Expr { return n.ids[0] }

// Apply returns the model of d. It is d itself if d has no fault budget and no split.
func Apply(d *ir.Design, settings project.Settings, opts Options) (*ir.Design, error) {
	bounds, err := BoundsOf(d)
	if err != nil {
		return nil, err
	}
	if !opts.Observe && bounds.Faults == 0 && len(bounds.Urgent) == 0 && !maySplit(d) {
		return d, nil
	}
	m := &model{bounds: bounds, machine: eval.New(d).Machine(), shadows: map[*ir.Var]*ir.Var{}}
	m.Design, m.exprs = clone(d)
	if m.layout, err = layout.OfModel(m.Design, settings); err != nil {
		return nil, err
	}
	if err := CheckAssumptions(m.layout); err != nil {
		return nil, err
	}
	if err := m.findNodes(d); err != nil {
		return nil, err
	}
	m.splits = Declarations(m.Design, m.layout)

	var halves []*ir.Step
	if opts.Mode != Unsplit {
		halves = cutAll(m.Design, true)
	}
	needPC(m.Design)
	m.addBudget()
	if len(bounds.Urgent) > 0 {
		m.busy = addVar(m.Design, "busy", nil)
	}
	wanted := opts.Mode == Split || opts.Mode == Declared && slices.ContainsFunc(m.splits, Declaration.needsDisk)
	if wanted && bounds.Unflushed > 0 {
		m.addDisks()
	}
	view := each(m.Vars[len(d.Vars):], whole)
	if opts.Observe {
		m.notes = addVar(m.Design, "notes", tuple())
	}
	m.supplyValues()
	m.findUrgent(opts.Observe && opts.Mode == Unsplit)
	m.instrument(halves)
	m.addFlushes()
	m.prioritize()
	m.addFaults() // which can interrupt urgent work
	if m.Model.View != nil {
		m.Model.View = tuple(append(view, m.Model.View)...)
	}
	if len(m.errs) > 0 {
		return nil, m.errs[0]
	}
	return m.Design, nil
}

func maySplit(d *ir.Design) bool {
	return len(cutsOf(d)) > 0 || slices.ContainsFunc(d.Vars, survives)
}

func survives(v *ir.Var) bool { return v.Durable || v.Lazy }

// findNodes lists the nodes. original is the design that m.machine runs.
func (m *model) findNodes(original *ir.Design) error {
	idsOf := map[*ir.Process][]value.Value{}
	m.idsOf = idsOf
	for i, p := range original.Processes {
		if p.IDs == nil {
			return diag.Errorf(p.Pos, "faults and splits need nodes, and a uniprocess algorithm has none")
		}
		ids, err := m.machine.Const(p.IDs)
		if err != nil {
			return err
		}
		idsOf[m.Processes[i]] = value.Keep(ids).Items()
		m.ids = append(m.ids, idsOf[m.Processes[i]]...)
	}
	for _, role := range m.layout.Roles {
		groups, err := layout.Nodes(role, each(role.Processes, func(p *ir.Process) []value.Value { return idsOf[p] }))
		if err != nil {
			return err
		}
		for _, ids := range groups {
			m.nodes = append(m.nodes, &node{role, each(ids, literal), ids[0].String()})
		}
	}
	return cmp.Or(m.layout.CheckEnds(func(r *layout.Role) int { return len(idsOf[r.Processes[0]]) }), m.checkDisks())
}

// literal is an expression for v.
func literal(v value.Value) *ir.Expr {
	switch v.Kind() {
	case value.KindModel:
		return &ir.Expr{Op: ir.OpModelValue, Str: v.Text()}
	case value.KindBool:
		return truth(v.Bool())
	case value.KindInt:
		return &ir.Expr{Op: ir.OpInt, Int: v.Int()}
	case value.KindString:
		return str(v.Text())
	case value.KindSet:
		return op(ir.OpSet, each(v.Items(), literal)...)
	case value.KindSeq:
		return tuple(each(v.Items(), literal)...)
	}
	f := tuple()
	for i, item := range v.Items() {
		f = op(ir.OpMerge, f, op(ir.OpPair, literal(v.Key(i)), literal(item)))
	}
	return f
}

func (m *model) nodeKeys() *ir.Expr { return op(ir.OpSet, each(m.nodes, (*node).key)...) }

// nodeOf is, in a step of p, the node that runs it.
func (m *model) nodeOf(p *ir.Process) *node {
	role := m.layout.RoleOf(p)
	own, here := slices.Index(role.Processes, p), &node{role: role}
	for i := range role.Processes {
		id := named(p.Self)
		if i != own {
			var cases []*ir.Expr
			for _, n := range m.nodes {
				if n.role == role {
					cases = append(cases, op(ir.OpEq, named(p.Self), n.ids[own]), n.ids[i])
				}
			}
			id = op(ir.OpCase, cases...)
		}
		here.ids = append(here.ids, id)
	}
	return here
}

// slots lists the parts of n's state, other than its labels, whose variables pass keep.
func (m *model) slots(n *node, keep func(*ir.Var) bool) []slot {
	var slots []slot
	for _, v := range m.layout.Vars(n.role) {
		g := slices.IndexFunc(n.role.Globals, func(g layout.Global) bool { return g.Var == v })
		switch {
		case !keep(v):
		case v.Process != nil && v.PerSelf:
			slots = append(slots, slot{v, n.ids[slices.Index(n.role.Processes, v.Process)]})
		case v.Process != nil, g >= 0 && n.role.Globals[g].Sharing == layout.Sole:
			slots = append(slots, slot{v: v})
		case g < 0, n.role.Globals[g].Sharing == layout.Indexed:
			for _, id := range n.ids {
				if m.hasKey(v, n, id) {
					slots = append(slots, slot{v, id})
				}
			}
		}
	}
	return slots
}

// hasKey reports whether v starts with id, one of n's, in its domain. For a variable
// that survives restarts it goes by the role's first node, since n may stand for any of them.
func (m *model) hasKey(v *ir.Var, n *node, id *ir.Expr) bool {
	if survives(v) {
		id = m.firstOf(n.role).ids[slices.Index(n.ids, id)]
	}
	return m.inDomain(v, id)
}

func (m *model) firstOf(role *layout.Role) *node {
	return m.nodes[slices.IndexFunc(m.nodes, func(n *node) bool { return n.role == role })]
}

func (m *model) inDomain(v *ir.Var, id *ir.Expr) bool {
	has, err := m.machine.Const(op(ir.OpIn, id, op(ir.OpDomain, v.Init)))
	return err != nil || has.Bool()
}

// checkDisks requires that all the nodes of a role keep the same variables, since their images have one shape.
func (m *model) checkDisks() error {
	for _, n := range m.nodes {
		for _, g := range n.role.Globals {
			for i, id := range n.ids {
				if first := m.firstOf(n.role); survives(g.Var) && g.Sharing == layout.Indexed && m.inDomain(g.Var, id) != m.inDomain(g.Var, first.ids[i]) {
					return diag.Errorf(g.Var.Pos, "%s survives restarts, but only one of the nodes %s and %s has a part of it", g.Var.Short, first.name, n.name).
						Notef(diag.Pos{}, "give it a key for each id of %s", n.role.Processes[i].Name)
				}
			}
		}
	}
	return nil
}

// call applies a definition of a standard module.
func (m *model) call(name string, args ...*ir.Expr) *ir.Expr {
	def := definition(m.Design, name)
	if def == nil || len(def.Params) != len(args) {
		m.errs = append(m.errs, diag.Errorf(m.Processes[0].Pos, "the model of this design's faults and splits needs the standard definition %s", name).
			Notef(diag.Pos{}, "add Instep to EXTENDS, and give no definition of your own that name"))
	}
	return &ir.Expr{Op: ir.OpCall, Def: def, Args: args}
}

func definition(d *ir.Design, name string) *ir.Def {
	if i := slices.IndexFunc(d.Defs, func(f *ir.Def) bool { return f.Name == name }); i >= 0 {
		return d.Defs[i]
	}
	return nil
}

// addProcess adds a process with one instance, which repeats body.
func (m *model) addProcess(name string, pos diag.Pos, body stmts) *ir.Step {
	name = freshName(m.Design, name)
	// TLC compares integers with nothing but integers and model values.
	id := value.Symbol(name)
	if slices.ContainsFunc(m.ids, value.Value.IsInt) {
		id = value.Int(-1)
		for slices.ContainsFunc(m.ids, func(other value.Value) bool { return value.Equal(id, other) }) {
			id = value.Int(id.Int() - 1)
		}
	}
	m.ids = append(m.ids, id)
	p := &ir.Process{Name: name, Pos: pos, IDs: op(ir.OpSet, literal(id)), Self: &ir.Bound{Name: "self"}}
	step := &ir.Step{Label: freshName(m.Design, "Do"+name), Pos: pos, Process: p, Body: body}
	number(step)
	p.Steps, m.Processes = []*ir.Step{step}, append(m.Processes, p)
	m.PC.Init = op(ir.OpMerge, m.PC.Init, op(ir.OpPair, literal(id), str(step.Label)))
	return step
}

// supplyValues gives their meaning to Flushed, FaultsSoFar and UnflushedSteps.
func (m *model) supplyValues() {
	for _, e := range m.exprs {
		if e.Op == ir.OpFlushed && m.shadows[e.Args[0].Var] != nil {
			*e = ir.Expr{Op: e.Args[0].Op, Pos: e.Pos, Var: m.shadows[e.Args[0].Var]}
		}
	}
	if f := definition(m.Design, "FaultsSoFar"); f != nil && f.Module == faultsModule && m.budget != nil {
		f.Body = op(ir.OpSub, num(m.bounds.Faults), m.left(total))
	}
	if f := definition(m.Design, "UnflushedSteps"); f != nil && f.Module == faultsModule && m.disk != nil {
		f.Body = length(at(whole(m.disk), named(f.Params[0])))
	}
}
