// Package fault turns a design into the model that is checked: it adds the
// steps in which nodes fail and, for a design that declares splits, the
// buffered disk, held outputs and cuts of the split model. The result is an
// ordinary ir.Design, so the explorer and the exporter need nothing special.
//
// It also adds what the standard macros cannot know, because it depends on how the
// design is deployed: which ids are nodes, which processes share a port, and the
// resources' settings.
//
// The bounds, and the operators that the added steps call, are in the standard
// modules Faults and Resources.
package fault

import (
	"slices"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// Mode says which model to make.
type Mode uint8

// The modes.
const (
	// Declared is Split for a design that declares a split or writes to Boot, and else Unsplit.
	Declared Mode = iota
	// Unsplit flushes inside each step, and ignores cuts.
	Unsplit
	// UnsplitLosingWitness is Unsplit, but any restart of a node with a disk may find its witness disarmed.
	UnsplitLosingWitness
	// Split buffers the disk of every node that has one, and makes the cuts.
	Split
)

func (m Mode) isUnsplit() bool { return m == Unsplit || m == UnsplitLosingWitness }

// Options says how to transform a design.
type Options struct {
	Mode Mode
	// Observe adds a last variable, to which each step appends its Notes. It
	// must be emptied before a state is stored.
	Observe bool
	// Splits, if set, are the declarations that Note.Split counts, in place of the model's own.
	Splits []Declaration
	// Outgoing, if set, makes it the mixed model of an upgrade from that version.
	Outgoing *Outgoing
	// Kills is allowed to a configuration that has no faults of its own.
	Kills int
	// Breaks lets clients' connections break, as far as the configuration allows.
	Breaks bool
	// Reconnects lets a send open a connection again that a restart has ended.
	Reconnects bool
	// Unhurried leaves out the configuration's Urgent, but for what that says of its breaks.
	Unhurried bool
	// Stranger, if set, takes the place of the design's clients.
	Stranger *Stranger
}

// model is a copy of a design, on its way to being the model.
type model struct {
	*ir.Design
	exprs      map[*ir.Expr]*ir.Expr // its values are all of the design's own expressions
	layout     *layout.Layout
	machine    *eval.Machine
	bounds     Bounds
	isCalm     bool // the configuration has no faults of its own, and so no breaks unless it asks for them
	mode       Mode
	reconnects bool
	splits     []Declaration
	nodes      []*node
	firsts     map[*ir.Var]*ir.Var           // hold the initial values of some variables that are chosen from sets
	idsOf      map[*ir.Process][]value.Value // of the design's own processes
	ids        []value.Value                 // of all processes, added ones included
	errs       diag.List

	budget, past, damaged *ir.Var // nil unless the bounds need them
	losses                *ir.Var // nil unless liveness is checked on a lossy link
	breaks                *ir.Var // nil unless connections break
	breakable             []*layout.Resource
	disk, outbox          *ir.Var // nil unless disks are buffered
	shadows               map[*ir.Var]*ir.Var
	copies                map[*ir.Var]*ir.Var // of a private global, by node
	lastRead              map[*ir.Var]*ir.Var // of a reliable link, by mailbox
	leftovers             map[*ir.Var]*ir.Var // of a reliable link, by mailbox: the messages from their senders' earlier boots
	unanswered            []*ir.Var           // one for each port whose replies are counted, by node
	notes                 *ir.Var
	busy                  *ir.Var     // nil unless something is urgent
	steady                *steadiness // nil unless liveness is checked, and a resource has steady answers
	urgent                []urgentWork
	mixing                *mixing // nil unless nodes may run an older version
}

// Apply returns the model of d. It is d itself if d has no fault budget, no split and no resource.
func Apply(d *ir.Design, settings project.Settings, opts Options) (*ir.Design, error) {
	bounds, err := BoundsOf(d)
	if err != nil {
		return nil, err
	}
	isCalm := bounds.Faults == 0
	resumes := opts.Outgoing.resumes(d, settings) && isCalm
	if isCalm && opts.Kills > 0 && !isPlain(d) {
		bounds.Kills = opts.Kills
		bounds.Faults = opts.Kills
	}
	addsSteps := opts.Observe || opts.Stranger != nil || opts.Outgoing != nil || bounds.Faults > 0 || len(bounds.Urgent) > 0 || maySplit(d)
	if !addsSteps && !mayHaveResources(d, settings) {
		return d, nil
	}
	if i := slices.IndexFunc(settings.Nodes, func(n project.Node) bool { return n.Single }); i >= 0 && opts.Outgoing != nil {
		return nil, diag.Errorf(diag.Pos{File: project.FileName}, "an upgrade cannot be modelled, since the node of %v is single", settings.Nodes[i].Processes)
	}
	if i := slices.IndexFunc(d.Processes, func(p *ir.Process) bool { return p.Placed }); i >= 0 && addsSteps && !resumes {
		return nil, diag.Errorf(d.Processes[i].Pos, "%s is a plain process, and the model of faults, splits, urgent steps and upgrades is for archetype instances", d.Processes[i].Name).
			Notef(diag.Pos{}, "its node stays down after a failure or, with durable = true in %s, goes on as if nothing had happened", project.FileName)
	}
	m := &model{
		bounds: bounds, isCalm: isCalm, mode: opts.Mode, reconnects: opts.Reconnects, machine: eval.New(d).Machine(),
		shadows: map[*ir.Var]*ir.Var{}, copies: map[*ir.Var]*ir.Var{}, lastRead: map[*ir.Var]*ir.Var{}, leftovers: map[*ir.Var]*ir.Var{},
	}
	m.Design, m.exprs = clone(d)
	if opts.Outgoing != nil {
		if err := m.mixIn(opts.Outgoing, settings); err != nil {
			return nil, err
		}
	}
	if addsSteps {
		m.layout, err = layoutOf(m.Design, settings)
		if err != nil {
			return nil, err
		}
	} else {
		m.layout = layout.OfAnyModel(m.Design, settings)
		if m.layout == nil {
			return d, nil
		}
	}
	if err := CheckAssumptions(m.layout); err != nil {
		return nil, err
	}
	if err := m.findNodes(d); err != nil {
		return nil, err
	}
	m.splits = inOrderOf(opts.Splits, Declarations(m.Design, m.layout))
	m.transform(len(d.Vars), addsSteps, opts)
	if len(m.errs) > 0 {
		return nil, m.errs[0]
	}
	return m.Design, nil
}

// transform adds the model's variables and steps. The first ownVars variables are the design's own.
func (m *model) transform(ownVars int, addsSteps bool, opts Options) {
	var halves []*ir.Step
	if !m.mode.isUnsplit() {
		halves = cutAll(m.Design, true)
	}
	if addsSteps {
		needPC(m.Design)
	}
	if opts.Stranger != nil {
		m.addStranger(opts.Stranger)
	}
	m.rememberChoices()
	if m.mixing != nil {
		m.chooseVersions()
		m.mirrorOldSteps()
		m.keepRequestsReadable()
		m.spareOldNodes()
		m.mixing.MayBreak = len(m.portsToBreak()) > 0
	}
	m.addBudget()
	m.addLossBudget()
	if opts.Breaks {
		m.addBreakBudget()
	}
	if opts.Unhurried {
		m.bounds.Urgent = nil
	}
	if len(m.bounds.Urgent) > 0 {
		m.busy = addVar(m.Design, "busy", nil)
	}
	if m.wantsDisks() {
		m.addDisks()
	}
	m.supplyValues()
	m.deploy()
	m.steadyFairness()
	view := each(m.Vars[ownVars:], whole)
	if opts.Observe {
		m.notes = addVar(m.Design, "notes", tuple())
	}
	m.findUrgent(opts.Observe && m.mode.isUnsplit())
	m.instrument(halves)
	m.weakenFairness()
	m.addFlushes()
	m.prioritize()
	m.addFaults() // which can interrupt urgent work
	if m.mixing != nil {
		m.addUpgrades()
	}
	m.addLosses()
	m.addBreaks()
	m.addReaders()
	m.extendBehaviour(m.Vars[ownVars:], halves)
	if m.Model.View != nil && len(view) > 0 {
		m.Model.View = tuple(append(view, m.Model.View)...)
	}
}

// deploy makes the design's own steps do what they do on real nodes.
func (m *model) deploy() {
	if m.disk == nil {
		m.flushBetweenSteps()
	}
	m.guardIndexes()
	m.guardLoopbacks()
	m.refuseChoosyBatches()
	m.mergeEnds()
	m.countReplies()
	m.mergeLanes()
	m.fitReliableLinks()
	m.copyPrivates()
}

func (m *model) wantsDisks() bool {
	switch {
	case m.bounds.Unflushed == 0:
		return false
	case m.mode == Declared:
		return slices.ContainsFunc(m.splits, Declaration.needsDisk) || (m.allows(kill) || m.allows(crash)) && m.writesBoot()
	}
	return m.mode == Split
}

// mayHaveResources reports whether d has an archetype instance, and the settings or a standard macro name a resource.
func mayHaveResources(d *ir.Design, settings project.Settings) bool {
	return slices.ContainsFunc(d.Processes, func(p *ir.Process) bool {
		return p.Archetype != "" && (len(settings.Resources) > 0 || slices.ContainsFunc(p.Views, func(v *ir.View) bool { return v.Standard }))
	})
}

func maySplit(d *ir.Design) bool {
	return len(cutsOf(d)) > 0 || slices.ContainsFunc(d.Vars, survives)
}

func survives(v *ir.Var) bool { return v.Durable || v.Lazy }

// call applies a definition of a standard module.
func (m *model) call(name string, args ...*ir.Expr) *ir.Expr {
	def := standard(m.Design, name)
	if def == nil || len(def.Params) != len(args) {
		m.errs = append(m.errs, diag.Errorf(m.Processes[0].Pos, "the model of this design's faults and splits needs the standard definition %s", name).
			Notef(diag.Pos{}, "add Instep to EXTENDS, and give no definition of your own that name"))
	}
	return &ir.Expr{Op: ir.OpCall, Def: def, Args: args}
}

// standard finds a definition of Faults or Resources. A design that does not extend them may have its own of that name.
func standard(d *ir.Design, name string) *ir.Def {
	isStandard := func(f *ir.Def) bool { return f.Name == name && (f.Module == faultsModule || f.Module == "Resources") }
	if i := slices.IndexFunc(d.Defs, isStandard); i >= 0 {
		return d.Defs[i]
	}
	return nil
}

func definition(d *ir.Design, name string) *ir.Def {
	if i := slices.IndexFunc(d.Defs, func(f *ir.Def) bool { return f.Name == name }); i >= 0 {
		return d.Defs[i]
	}
	return nil
}

// addProcess adds a process with one instance, which repeats body.
func (m *model) addProcess(name string, pos diag.Pos, body stmts) *ir.Step {
	name = m.FreshName(name)
	// TLC compares integers with nothing but integers and model values.
	id := value.Symbol(name)
	if slices.ContainsFunc(m.ids, value.Value.IsInt) {
		id = value.Int(-1)
		for slices.ContainsFunc(m.ids, func(other value.Value) bool { return value.Equal(id, other) }) {
			id = value.Int(id.Int() - 1)
		}
	}
	m.ids = append(m.ids, id)
	p := &ir.Process{Name: name, Pos: pos, IDs: op(ir.OpSet, eval.Literal(id)), Self: &ir.Bound{Name: "self"}, Added: true}
	step := &ir.Step{Label: m.FreshName("Do" + name), Pos: pos, Process: p, Body: body}
	ir.NumberSites(step)
	p.Steps = []*ir.Step{step}
	m.Processes = append(m.Processes, p)
	m.PC.Init = op(ir.OpMerge, m.PC.Init, op(ir.OpPair, eval.Literal(id), str(step.Label)))
	return step
}

// IsSupplied reports whether f is FaultsSoFar, UnflushedSteps or StoredVariables, which have their values only in a model.
func IsSupplied(f *ir.Def) bool {
	name := f.Name[strings.LastIndex(f.Name, "!")+1:]
	return f.Module == faultsModule && (name == "FaultsSoFar" || name == "UnflushedSteps" || name == "StoredVariables")
}

// supplyValues gives their meaning to Flushed and to the definitions that IsSupplied names.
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
	for _, f := range m.Defs {
		if IsSupplied(f) && strings.HasSuffix(f.Name, "StoredVariables") && len(m.nodes) > 0 {
			f.Body = m.storedVariables(f.Params[0])
		}
	}
}

// storedVariables is a record of a node's variables that survive a restart. The node is named by its first id.
func (m *model) storedVariables(id *ir.Bound) *ir.Expr {
	var cases []*ir.Expr
	for _, n := range m.nodes {
		stored := fields{}
		for _, s := range m.slots(n, survives) {
			if m.mixing == nil || !slices.Contains(m.mixing.copies, s.v) {
				stored[s.v.Name] = s.get()
			}
		}
		cases = append(cases, op(ir.OpEq, named(id), n.key()), record(stored))
	}
	return op(ir.OpCase, cases...)
}
