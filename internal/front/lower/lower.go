// Package lower turns a root module and a configuration into an ir.Design.
//
// It works in three passes. Elaboration reads the modules and fills each one's
// table of names, an algorithm's variables, labels and translated names
// included; an INSTANCE elaborates its module again, with the constants and
// variables defined by their substitutions. Then the configuration replaces
// definitions. Last, definitions are lowered, each when it is first needed, and
// every label becomes a step. Because of that, the order of a module's
// definitions does not matter, and a file needs no translation.
package lower

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// Options says what to load.
type Options struct {
	Module string   // the root module's file
	Config string   // a TLC configuration file, or empty for none
	Lib    []string // folders to search for modules, after the root module's
	// Home, if set, is searched in place of the root module's folder.
	Home string
	// Scope, if set, makes the file Scope+Name.tla go before Name.tla, as for a root module that is named so.
	Scope string
	// ScopeLib has folders in which such a file is looked for first.
	ScopeLib []string
	// Borrowed says that Config is another version's, so its formulas, and the names that this one lacks, are left out.
	Borrowed bool
	// Vet also refuses text that is ignored, but that its author probably wants obeyed. It is for a design that is being
	// checked or built. One that a cluster already runs is loaded without it, since nobody can edit that any more.
	Vet bool
	// Constants gives constants and definitions values, as TLA+ text in the
	// root module's scope. They take precedence over Config.
	Constants map[string]string
	// ModelValues are names that stand for themselves, unless the root module has them.
	ModelValues []string
	// Never disables each branch of an either that is a call of one of these
	// macros, or that goes straight to one of these labels.
	Never []string
	// Contain gives TryOr and Try the meaning that they have in a running node. Otherwise an error inside them is an error.
	Contain bool
	// Levelled says that the design is on a library whose levels decide when a node's Encode refuses surplus parts. See Guards.MayCut.
	Levelled bool
	// Bindings adapts variables, by their names in the translation.
	Bindings map[string]Binding
	// Adapt, if set, changes the lowered design in place before anyone else sees it.
	Adapt func(*Loaded) error
}

// Load reads and lowers a design. The error is a diag.List.
//
// Without a Config, a constant that has no value keeps a nil Body, and the
// model is the algorithm's Spec with nothing to check but deadlock.
func Load(opts Options) (*ir.Design, error) {
	loaded, err := Open(opts)
	if err != nil {
		return nil, err
	}
	return loaded.Design, nil
}

// Loaded is a design together with the names of its root module.
type Loaded struct {
	Design *ir.Design
	l      *lowerer
}

// Vets reports whether the design was lowered with Options.Vet.
func (d *Loaded) Vets() bool { return d.l.opts.Vet }

// Open is Load for a caller that has more expressions to lower.
func Open(opts Options) (*Loaded, error) {
	l := &lowerer{
		opts: opts, design: &ir.Design{}, top: newWorld(),
		files: map[string]*file{}, reads: map[*ir.Def]varSet{},
		standIns: map[*ir.Def]bool{}, unsupported: map[*ir.Expr]*diag.Error{}, surplus: map[*ir.Expr][]*ir.Expr{},
		overrides: map[nameID]*definition{}, redefined: map[nameID]meaning{}, topLevel: map[*ir.Def]bool{},
	}
	if err := l.run(l.lowerDesign); err != nil {
		return nil, err
	}
	loaded := &Loaded{l.design, l}
	if opts.Adapt != nil {
		if err := opts.Adapt(loaded); err != nil {
			return nil, err
		}
	}
	return loaded, nil
}

// RequireOwnAlgorithm refuses a design whose only algorithm comes through an INSTANCE, where it is plain TLA+.
func (d *Loaded) RequireOwnAlgorithm() error {
	for _, m := range d.l.modules {
		if d.l.main == nil && m.algorithm != nil && runnable(m.Algorithm) {
			return diag.List{diag.Errorf(m.world.decl.Module.Pos,
				"the algorithm of %s comes through INSTANCE, so %s has its actions, but no processes to make nodes of",
				m.Name.Text, d.Design.Name).
				Notef(diag.Pos{}, "write `EXTENDS %s` in place of it and the variables, and set the constants in the .cfg file",
					m.Name.Text)}
		}
	}
	return nil
}

const (
	maxNodes  = 2_000_000 // expressions and statements, after macros are expanded
	maxDepth  = 10 * syntax.MaxDepth
	maxErrors = 50
)

type lowerer struct {
	opts     Options
	design   *ir.Design
	files    map[string]*file
	rootText []byte
	top      *world
	root     *module
	main     *algorithm // the algorithm that the design runs, if any
	lender   *module    // the module of the macros that stand in for the design's own, if any do

	modules       []*module
	open          []*syntax.Module // the modules being elaborated
	lowering      []*definition    // the definitions being lowered
	reads         map[*ir.Def]varSet
	topLevel      map[*ir.Def]bool         // the lowered definitions that are not in a LET
	standIns      map[*ir.Def]bool         // what an instance substitutes for its variables
	unsupported   map[*ir.Expr]*diag.Error // errors, if anything evaluates these
	surplus       map[*ir.Expr][]*ir.Expr  // for a word of Encode, what says that the values which begin with it fit their shapes
	overrides     map[nameID]*definition   // what the configuration puts in the place of names
	redefined     map[nameID]meaning       // and in the place of definitions
	ruledOut      []string                 // the names in Options.Never that disabled a branch
	onReferences  []syntax.Mark            // the marks that only ref parameters have taken, if vetting
	triedAccesses []triedAccess            // those in the blocks of a Try, if errors are contained
	typeAliases   []syntax.TypeAlias       // those of the files read so far

	errs         diag.List
	nodes, depth int
}

// giveUp unwinds to run when going on would only repeat errors.
type giveUp struct{}

// run calls pass and returns the errors that it reported, in source order.
func (l *lowerer) run(pass func()) (err error) {
	l.errs = nil
	l.nodes = 0
	l.depth = 0
	defer func() {
		if r := recover(); r != nil && r != (giveUp{}) {
			panic(r)
		}
		slices.SortStableFunc(l.errs, func(a, b *diag.Error) int {
			return cmp.Or(-cmp.Compare(a.File, b.File), cmp.Compare(a.Line, b.Line), cmp.Compare(a.Col, b.Col))
		})
		err = l.errs.Err()
	}()
	pass()
	return nil
}

// errorf reports a mistake, unless its place already has one: a macro's text is lowered once for each use.
func (l *lowerer) errorf(pos diag.Pos, format string, args ...any) mistake {
	e := diag.Errorf(pos, format, args...)
	l.report(e)
	return mistake{e}
}

// mistake is an error that has been reported, and can still be given notes.
type mistake struct{ err *diag.Error }

// Notef adds a related place or, with a zero pos, a hint.
func (m mistake) Notef(pos diag.Pos, format string, args ...any) mistake {
	return mistake{m.err.Notef(pos, format, args...)}
}

func (l *lowerer) report(e *diag.Error) {
	if len(l.errs) == maxErrors {
		panic(giveUp{})
	}
	if !slices.ContainsFunc(l.errs, func(old *diag.Error) bool { return old.Pos == e.Pos && (e.Line > 0 || old.Msg == e.Msg) }) {
		l.errs = append(l.errs, e)
	}
}

func (l *lowerer) stopOnErrors() {
	if len(l.errs) > 0 {
		panic(giveUp{})
	}
}

// enter counts one node and one level of nesting against the limits. leave undoes the second.
func (l *lowerer) enter(pos diag.Pos) {
	l.nodes++
	l.depth++
	if l.nodes > maxNodes || l.depth > maxDepth {
		l.errorf(pos, "the design is too large or too deeply nested once its macros and definitions are expanded")
		panic(giveUp{})
	}
}

func (l *lowerer) leave() { l.depth-- }

func (l *lowerer) lowerDesign() {
	l.root = l.elaborate(l.readRoot(), l.top, nil)
	l.design.Name = l.root.Name.Text
	l.stopOnErrors()
	config, readErr := l.configure()
	for _, m := range l.root.closure() {
		if m.algorithm != nil && !m.standard {
			m.algorithm.lower()
			m.algorithm.checkUnused()
		}
		for _, d := range m.definitions {
			l.lowerDef(d, d.def.Pos)
		}
		for _, a := range m.assumes {
			l.design.Assumes = append(l.design.Assumes, l.expr(a, scope{mod: m}))
		}
	}
	l.stopOnErrors()
	l.pinInfiniteSets()
	if l.opts.Contain {
		l.markSearches()
	}
	l.checkNever()
	if readErr != nil { // mistakes in the design come first: it may have no configuration yet
		if errors.Is(readErr, fs.ErrNotExist) {
			l.errorf(diag.Pos{File: l.opts.Config}, "there is no such file").
				Notef(diag.Pos{}, "a check needs a TLC configuration, with lines such as `CONSTANT N = 3` and `INVARIANT Safe`")
			l.stopOnErrors()
		}
		l.unreadable(l.opts.Config, readErr)
	}
	l.lowerModel(config)
	l.listDefs(l.root)
	if l.lender != nil && !slices.Contains(l.root.closure(), l.lender) {
		l.listDefs(l.lender)
	}
	l.refuseUnsupported(l.roots())
}

// listDefs adds the definitions that m can name to the design's.
func (l *lowerer) listDefs(m *module) {
	for _, name := range m.order {
		if d, ok := m.names[name].entity.(*definition); ok && (d.done || !d.onDemand) {
			l.lowerDef(d, d.def.Pos)
			l.design.Defs = append(l.design.Defs, d.def)
		}
	}
}

// roots lists the expressions that some back end may evaluate.
func (l *lowerer) roots() []*ir.Expr {
	d := l.design
	m := l.design.Model
	roots := slices.Concat(d.Assumes, m.Fairness, []*ir.Expr{m.Init, m.Next, m.Symmetry, m.View})
	for _, n := range slices.Concat(m.Invariants, m.Properties, m.Constraints, m.ActionConstraints, m.Postconditions, m.Goals) {
		roots = append(roots, n.Expr)
	}
	for _, v := range d.Vars {
		roots = append(roots, v.Init)
	}
	for _, p := range d.Processes {
		roots = append(roots, p.IDs)
		for _, s := range p.Steps {
			ir.WalkModels(s.Body, func(s ir.Stmt) { roots = append(roots, ir.Operands(s)...) })
		}
	}
	return roots
}

// refuseUnsupported reports the unsupported constructs that roots depend on.
// One in a definition that nothing uses does no harm.
func (l *lowerer) refuseUnsupported(roots []*ir.Expr) {
	ir.Reach(func(e *ir.Expr) {
		if err := l.unsupported[e]; err != nil {
			l.report(err)
		}
	}, roots...)
}
