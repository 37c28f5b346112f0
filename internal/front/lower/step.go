package lower

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// stepBuilder lowers the labels of one process, and of the procedures that it calls.
type stepBuilder struct {
	l *lowerer
	a *algorithm
	p *process
	context
	calls
	code *code // whose step is being built

	macro     *ir.MacroCall // that the statement being lowered comes from
	out       []ir.Stmt
	written   varSet // what may have been assigned so far in this step
	inLoop    bool   // within the body of a `for`
	confined  []confinement
	sources   map[*ir.Bound]*ir.Expr // what each name of a Let, a Choose or a For was taken from
	snapshots []ir.Stmt
	old       map[*ir.Var]*ir.Bound
	// continues has the statements of each `||` but its first.
	continues map[ir.Stmt]bool
}

// context is what changes between a step's own text and that of a mapping macro.
type context struct {
	mod     *module
	actor   *actor
	mapped  *place // $variable
	reading bool   // in a read block
}

// code is the body of a process, or of a procedure with its ref parameters bound.
type code struct {
	*unit
	procedure *procedure // nil for the process itself
	refs      []*reference
	locals    map[string]entity
	suffix    string // tells its labels from those of other copies of the procedure
}

// label returns the value of pc for a label of c.
func (c *code) label(name string) string {
	if value := c.labels[name]; value != nil {
		return *value + c.suffix
	}
	return name
}

// lowerSteps builds p's steps, and those of a procedure that nothing calls if one is given.
func (a *algorithm) lowerSteps(p *process, unused *procedure) {
	b := &stepBuilder{l: a.l, a: a, p: p, sources: map[*ir.Bound]*ir.Expr{}, continues: map[ir.Stmt]bool{}}
	b.codes = []*code{{unit: &p.unit, locals: p.locals}}
	if unused != nil {
		c := b.codeFor(unused, nil)
		maps.Copy(c.locals, unboundParams(unused.Routine))
		maps.Copy(c.locals, unused.locals)
	}
	for i := 0; i < len(b.codes); i++ {
		b.code = b.codes[i]
		b.context = context{mod: a.mod, actor: b.actorFor(b.code)}
		end := doneLabel
		if b.code.procedure != nil {
			end = errorLabel
		}
		b.steps(b.code.body.nodes, end)
	}
	b.finishReturns()
	for _, s := range p.ir.Steps {
		ir.NumberSites(s)
	}
}

func (b *stepBuilder) actorFor(c *code) *actor {
	a := &actor{own: true, locals: c.locals, archetype: b.p.ir.Archetype != "", step: b}
	if b.p.ir.Self != nil {
		a.self = use(b.p.pos, b.p.ir.Self)
	}
	return a
}

// steps builds a step for each label in nodes. After the last statement, control goes to the label after.
func (b *stepBuilder) steps(nodes []*node, after string) {
	for i, n := range nodes {
		if n.label != nil {
			b.step(nodes[i:], after)
		}
		for _, block := range n.blocks {
			b.steps(block, b.afterBlock(nodes, i, after))
		}
	}
}

// afterBlock returns where control goes from the end of a block of nodes[i], a statement that jumps.
func (b *stepBuilder) afterBlock(nodes []*node, i int, after string) string {
	if n := nodes[i]; n.Kind == syntax.StmtWhile && n.label != nil {
		return b.code.label(n.label.Name.Text)
	}
	if i+1 < len(nodes) && nodes[i+1].label != nil {
		return b.code.label(nodes[i+1].label.Name.Text)
	}
	return after
}

func (b *stepBuilder) step(nodes []*node, after string) {
	label := nodes[0].label
	b.written = varSet{}
	b.snapshots = nil
	b.old = map[*ir.Var]*ir.Bound{}
	body := b.collect(func() { b.run(nodes, after) })
	s := &ir.Step{
		Label: b.code.label(label.Name.Text), Pos: label.Name.Pos, Doc: label.Notes.Doc, Process: b.p.ir,
		Fairness: labelFairness(b.p.ir.Fairness, label), Body: append(b.snapshots, body...),
	}
	b.p.ir.Steps = append(b.p.ir.Steps, s)
	b.p.origins[s] = origin{b.code.unit, label.Name.Text}
}

func (b *stepBuilder) emit(s ir.Stmt) {
	s.Origin().Macro = b.macro
	switch s := s.(type) {
	case *ir.Let:
		b.sources[s.Name] = s.Value
	case *ir.Choose:
		b.sources[s.Name] = s.Set
	}
	b.out = append(b.out, s)
}

// collect returns the statements that build emits.
func (b *stepBuilder) collect(build func()) (list []ir.Stmt) {
	outer := b.out
	b.out = nil
	build()
	list = b.out
	b.out = outer
	return list
}

// branches collects alternatives, none of which sees what another writes.
func (b *stepBuilder) branches(n int, build func(i int)) [][]ir.Stmt {
	before := b.written
	after := varSet{}
	lists := make([][]ir.Stmt, n)
	for i := range lists {
		b.written = maps.Clone(before)
		lists[i] = b.collect(func() { build(i) })
		maps.Copy(after, b.written)
	}
	b.written = after
	return lists
}

func (b *stepBuilder) jump(pos diag.Pos, label string) {
	if label != "" && b.a.pc != nil {
		b.emit(&ir.Goto{At: ir.At{Pos: pos}, Label: label})
	}
}

// list lowers statements up to the first label, and then goes to it. If there is
// none it goes to the label after, or on to what follows if after is empty.
func (b *stepBuilder) list(nodes []*node, after string) {
	if len(nodes) > 0 && nodes[0].label != nil {
		b.jump(nodes[0].label.Name.Pos, b.code.label(nodes[0].label.Name.Text))
	} else if len(nodes) > 0 {
		b.run(nodes, after)
	}
}

// run is list for statements whose first is part of this step, label or not.
func (b *stepBuilder) run(nodes []*node, after string) {
	outer := b.confined
	defer func() { b.confined = outer }()
	for i, n := range nodes {
		switch {
		case i > 0 && n.label != nil:
			b.list(nodes[i:], after)
			return
		case n.Kind == syntax.StmtWhile:
			b.loop(nodes[i:], after)
			return
		case n.Kind == syntax.StmtCall:
			b.call(n, tailOf(nodes, i), b.afterBlock(nodes, i, after))
			return
		case isTry(n.Stmt):
			b.try(n, nodes[i+1:], after)
			return
		case isGuard(n):
			b.guard(n, nodes[i+1:], after)
			return
		case n.jumps():
			b.stmt(n, b.afterBlock(nodes, i, after))
			return
		}
		b.stmt(n, "")
	}
	b.jump(nodes[len(nodes)-1].Pos, after)
}

// block is list for a block of n, which may be empty.
func (b *stepBuilder) block(n *node, nodes []*node, after string) {
	if len(nodes) == 0 {
		b.jump(n.Pos, after)
	}
	b.list(nodes, after)
}

// loop lowers a while statement, and the statements after it as its way out.
func (b *stepBuilder) loop(nodes []*node, after string) {
	n := nodes[0]
	parts := func(i int) {
		if i == 0 {
			b.list(n.blocks[0], b.afterBlock(nodes, 0, after))
		} else {
			b.block(n, nodes[1:], after)
		}
	}
	if n.loopsForever() {
		b.out = append(b.out, b.branches(2, parts)[0]...)
		return
	}
	cond := b.expr(n.Expr, n)
	lists := b.branches(2, parts)
	b.emit(&ir.If{At: ir.At{Pos: n.Pos}, Cond: cond, Then: lists[0], Else: lists[1]})
}

// stmt lowers one statement. after is where its blocks go, if it jumps.
func (b *stepBuilder) stmt(n *node, after string) {
	// A mapping macro's statements belong with the statement that uses it.
	if outer := b.macro; b.mapped == nil {
		b.macro = n.macro
		defer func() { b.macro = outer }()
	}
	at := ir.At{Pos: n.Pos}
	block := func(i int) { b.block(n, n.blocks[i], after) }
	switch n.Kind {
	case syntax.StmtAssign:
		b.assignAll(n)
	case syntax.StmtAwait:
		b.emit(&ir.Await{At: at, Cond: b.expr(n.Expr, n)})
	case syntax.StmtAssert:
		b.emit(&ir.Assert{At: at, Cond: b.expr(n.Expr, n)})
	case syntax.StmtPrint:
		b.emit(&ir.Print{At: at, Value: b.expr(n.Expr, n)})
	case syntax.StmtYield:
		if value := b.expr(n.Expr, n); b.reading {
			b.emit(&ir.Yield{At: at, Value: value})
		} else {
			b.assign(*b.mapped, n.Pos, value)
		}
	case syntax.StmtIf:
		cond := b.expr(n.Expr, n)
		lists := b.branches(2, block)
		b.emit(&ir.If{At: at, Cond: cond, Then: lists[0], Else: lists[1]})
	case syntax.StmtEither:
		either := &ir.Either{At: at}
		for i, list := range b.branches(len(n.blocks), block) {
			branch := ir.Branch{Pos: n.Blocks[i][0].Pos, Body: list}
			if source := n.Blocks[i]; len(source) == 1 && source[0].Kind == syntax.StmtMacro {
				branch.Name = source[0].Name.Text
			}
			if b.l.never(branch.Name, n.blocks[i]) {
				branch.Body = []ir.Stmt{&ir.Await{At: ir.At{Pos: branch.Pos}, Cond: boolean(branch.Pos, false)}}
			}
			either.Branches = append(either.Branches, branch)
		}
		b.emit(either)
	case syntax.StmtWith:
		value := b.expr(n.Binding.Init, n)
		n.bound.Bound = &ir.Bound{Name: n.Binding.Name.Text, Pos: n.Binding.Name.Pos}
		if n.Binding.Choice {
			b.emit(&ir.Choose{At: at, Name: n.bound.Bound, Set: value})
		} else {
			b.emit(&ir.Let{At: at, Name: n.bound.Bound, Value: value})
		}
		block(0)
	case syntax.StmtFor:
		b.forLoop(n)
	case syntax.StmtGoto:
		b.jump(n.Pos, b.code.label(n.Name.Text))
	case syntax.StmtReturn:
		b.ret(n)
	case syntax.StmtMacro:
		if n.Name.Text == "Confine" {
			b.confine(n)
		} else {
			b.emit(&ir.Cut{At: at})
		}
	}
	if n.stuck {
		b.emit(&ir.Assert{At: at, Cond: boolean(n.Pos, false)})
		b.emit(&ir.Yield{At: at, Value: b.l.load(*b.mapped, n.Pos, b.actor)})
	}
}

func (b *stepBuilder) scope(n *node) scope { return scope{names: n.names, actor: b.actor, mod: b.mod} }

func (b *stepBuilder) expr(e *syntax.Expr, n *node) *ir.Expr {
	return b.pinDefinitions(b.l.expr(e, b.scope(n)))
}

// pinDefinitions makes the definitions that e calls see the state in which the step
// began. That is what PlusCal means: its translation primes the variables that
// a statement names, but not those inside a definition. No assignment changes what Flushed gives.
func (b *stepBuilder) pinDefinitions(e *ir.Expr) *ir.Expr {
	stale := func(d *ir.Def) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(b.l.varsOf(d))), func(v *ir.Var) bool { return b.written[v] }) &&
			b.written.readUnflushedBy(d.Body)
	}
	isStale := func(e *ir.Expr) bool { return e.Op == ir.OpCall && b.l.topLevel[e.Def] && stale(e.Def) }
	if len(b.written) == 0 || !contains(e, isStale) {
		return e
	}
	before := rewriter{
		l:     b.l,
		enter: func(d *ir.Def) bool { return b.l.topLevel[d] && stale(d) },
		replace: func(e *ir.Expr) *ir.Expr {
			if e.Op == ir.OpFlushed {
				return e
			} else if e.Op != ir.OpVar || !b.written[e.Var] {
				return nil
			}
			if b.old[e.Var] == nil {
				b.old[e.Var] = &ir.Bound{Name: e.Var.Short + "Before", Pos: e.Pos}
				b.snapshots = append(b.snapshots, &ir.Let{At: ir.At{Pos: e.Pos}, Name: b.old[e.Var], Value: e})
			}
			return use(e.Pos, b.old[e.Var])
		},
	}
	// Copy the stale definitions first, and then point the calls at the copies.
	before.bounds = map[*ir.Bound]*ir.Bound{}
	before.defs = map[*ir.Def]*ir.Def{}
	ir.Walk(e, func(e *ir.Expr) bool {
		if isStale(e) {
			before.expr(call(e.Pos, e.Def))
		}
		return true
	})
	before.replace = nil
	e = before.expr(e)
	return let(before.copied, e)
}
