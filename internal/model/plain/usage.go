package plain

import (
	"slices"
	"sync"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// usage is how the steps of nodes use one variable.
//
// A *box* is a part of a mailbox variable that holds messages, such as inbox[p] or chan[p][q].
// Anyone may add to a box. Every other use of a part of a variable is a *claim* to that part,
// and no two nodes may claim the same.
type usage struct {
	v     *ir.Var
	kind  *kind // nil unless v is a mailbox
	depth int   // how many keys lead to a box
	// fixed is for how many levels of keys no step changes them. loosened is a step that may change the next.
	fixed    int
	loosened diag.Pos
	initial  func() value.Value // value.None if it is not known

	claims     []claim
	additions  []claim
	overwrites []claim // changes of which nothing more is known, and that may add messages
	removes    bool    // some step does more to a box than add to it
	// watched has, for each process, conditions on the name message. If more messages that meet one
	// arrive, a step may lose a way that it had. More of any other messages can only give it more ways.
	watched map[*ir.Process][]*ir.Expr
	message *ir.Bound

	// What the transformations must know of the design's steps and their operands.
	touches     map[*ir.Step]bool
	watching    map[*ir.Expr]bool  // it reads watched messages
	observing   map[*ir.Expr]bool  // it reads v for an assertion, a print or a ghost
	drawing     map[*ir.Expr]bool  // it is a set of messages from which a step chooses
	adding      map[*ir.Expr]bool  // it is an assigned value that adds messages
	overwriting map[*ir.Expr]bool  // it is an assigned value with such a change
	awaited     map[*ir.Expr]bool  // it is a conjunct of a guard that an arrival may make true, or a choice's set to which one may add
	sought      map[*ir.Bound]bool // it is a name that says for which message such a guard or choice surely waits

	// What the search for full boxes must know of them.
	changes  map[ir.Stmt]*change
	anything map[ir.Stmt]claim // it is a guard or a choice that any message in this box satisfies
}

// claim is a use of the part of a variable at some keys.
type claim struct {
	pos, stmt diag.Pos
	process   *ir.Process
	keys      []*ir.Expr
	guards    []*ir.Expr // conditions on self under which the process gets here
	write     bool
	observer  *ir.Expr // the operand of the assertion or print that makes the claim, if one does
}

// analysis finds a usage.
type analysis struct {
	*usage
	*design
	process  *ir.Process
	stmt     diag.Pos
	observer *ir.Expr
	guards   []*ir.Expr
	known    map[*ir.Bound]*ir.Expr // names that are known to be self
	filled   [][]closure            // sequences that an await has found not to be empty
	entered  []*ir.Def              // recursive operators that are being read
	editing  []recursion
	added    float64 // at most how many messages the assignment has added to one box, so far
	loose    int     // what fixed is, as far as the steps so far go
}

// unlimited is the depth of a variable that is no mailbox.
const unlimited = 1 << 10

// usageOf analyses the steps of the design's plain nodes. k is nil for a variable that is no mailbox.
func (d *design) usageOf(v *ir.Var, k *kind, depth int) *usage {
	initial := sync.OnceValue(func() value.Value {
		if v.Init == nil {
			return value.None
		}
		return d.first(v)
	})
	// Keys are fixed by induction: steps keep them, given that they are still the first ones.
	var loosened diag.Pos
	for fixed := depth; ; {
		a := d.analyse(&usage{v: v, kind: k, depth: depth, fixed: fixed, loosened: loosened, initial: initial})
		if a.loose == fixed {
			return a.usage
		}
		fixed = a.loose
		loosened = a.loosened
	}
}

func (d *design) analyse(u *usage) *analysis {
	u.message = &ir.Bound{Name: "m"}
	u.watched = map[*ir.Process][]*ir.Expr{}
	u.touches = map[*ir.Step]bool{}
	u.watching = map[*ir.Expr]bool{}
	u.observing = map[*ir.Expr]bool{}
	u.overwriting = map[*ir.Expr]bool{}
	u.drawing = map[*ir.Expr]bool{}
	u.adding = map[*ir.Expr]bool{}
	u.awaited = map[*ir.Expr]bool{}
	u.sought = map[*ir.Bound]bool{}
	u.changes = map[ir.Stmt]*change{}
	u.anything = map[ir.Stmt]claim{}
	a := &analysis{usage: u, design: d, known: map[*ir.Bound]*ir.Expr{}, loose: u.fixed}
	for _, a.process = range d.placed() {
		for _, step := range a.process.Steps {
			before := len(a.claims) + len(a.additions)
			a.filled = nil
			a.stmts(step.Body, nil)
			a.touches[step] = len(a.claims)+len(a.additions) > before
		}
	}
	return a
}

func (a *analysis) stmts(body []ir.Stmt, names *env) {
	guards := a.guards
	defer func() { a.guards = guards }()
	for _, s := range body {
		a.stmt = s.Position()
		if let, ok := s.(*ir.Let); ok {
			names = names.bind(let.Name, closure{let.Value, names})
		} else if ir.OnlyObserves(s) {
			a.observe(s, names)
		} else {
			names = a.statement(s, names).after(s)
		}
	}
}

// observe analyses a statement without which a node would do the same.
func (a *analysis) observe(s ir.Stmt, names *env) {
	for _, e := range operands(s) {
		if c := (closure{e, names}); c.mentions(a.v) {
			a.observing[e] = true
			a.observer = e
			if a.kind == nil {
				a.read(c)
			}
			a.observer = nil
		}
	}
	for _, block := range ir.Blocks(s) {
		a.stmts(*block, names)
	}
}

// operands lists the expressions of a statement as the model checker evaluates them.
func operands(s ir.Stmt) []*ir.Expr {
	if assign, ok := s.(*ir.Assign); ok {
		return append(slices.Clone(assign.Path), assign.Value)
	}
	return slices.DeleteFunc(ir.Operands(s), func(e *ir.Expr) bool { return e == nil })
}

// statement analyses s, and gives the names of the statements after it.
func (a *analysis) statement(s ir.Stmt, names *env) *env {
	switch s := s.(type) {
	case *ir.Await:
		for _, written := range writtenConjuncts(s.Cond) {
			for _, c := range (closure{written, names}).conjuncts() {
				r := a.read(c)
				a.watch(s.Cond, r.falling())
				a.noteAwaited(written, c, r)
				a.learn(c)
			}
		}
		if box, ok := notEmpty(closure{s.Cond, names}); ok {
			a.noteAnything(s, box)
		}
	case *ir.Choose:
		a.noteAnything(s, closure{s.Set, names})
		set := a.read(closure{s.Set, names})
		a.watch(s.Set, set.falling())
		a.noteAwaited(s.Set, closure{s.Set, names}, set)
		a.drawing[s.Set] = set.isMessages
		return &env{name: s.Name, outer: names, drawn: set.isMessages, box: set.box, among: closure{s.Set, names}, last: names.lastAssigned()}
	case *ir.If:
		cond := closure{s.Cond, names}
		a.watch(s.Cond, a.read(cond))
		a.branch(cond, true, func() { a.stmts(s.Then, names) })
		a.branch(cond, false, func() { a.stmts(s.Else, names) })
		a.filled = nil
	case *ir.Assign:
		a.assignment(s, names)
	default:
		for _, e := range operands(s) {
			a.watch(e, a.read(closure{e, names}))
		}
		if _, repeats := s.(*ir.For); repeats {
			names = names.after(s)
		}
		filled := a.filled
		for _, block := range ir.Blocks(s) {
			a.filled = slices.Clip(filled)
			a.stmts(*block, names)
		}
		a.filled = nil
	}
	return names
}

func (a *analysis) assignment(s *ir.Assign, names *env) {
	if s.Var != a.v {
		for _, e := range operands(s) {
			a.watch(e, a.read(closure{e, names}))
		}
		return
	}
	path := s.Path
	if s.Own {
		path = append([]*ir.Expr{named(a.process.Self)}, path...)
	}
	target := &ir.Expr{Op: ir.OpVar, Pos: s.Pos, Var: s.Var}
	additions, overwrites := len(a.additions), len(a.overwrites)
	a.added = 0
	a.edit(closure{except(target, path, s.Value, &ir.Bound{}), names}, nil, s.Value)
	a.adding[s.Value] = len(a.additions) > additions
	if a.kind != nil {
		a.noteChange(s, names, slices.Concat(a.additions[additions:], a.overwrites[overwrites:]))
	}
	a.filled = nil
}

// except is [f EXCEPT !path = v] with old for @, or v if the path is empty.
func except(f *ir.Expr, path []*ir.Expr, v *ir.Expr, old *ir.Bound) *ir.Expr {
	if len(path) == 0 {
		return v
	}
	return &ir.Expr{Op: ir.OpExcept, Pos: f.Pos, Bound: old, Args: append([]*ir.Expr{f, v}, path...)}
}

// branch analyses code that runs only if cond has the given truth.
func (a *analysis) branch(cond closure, truth bool, code func()) {
	guards := a.guards
	filled := a.filled
	if term := cond.term(a.known); ir.DependsOnlyOn(term, a.process.Self) {
		if !truth {
			term = operation(ir.OpNot, term)
		}
		a.guards = append(slices.Clip(guards), term)
	} else if name, meaning := a.equalToSelf(term, truth); name != nil {
		a.known[name] = meaning
		defer delete(a.known, name)
	}
	code()
	a.guards = guards
	a.filled = filled
}

// equalToSelf gives a name that must be self, or have self as a part, if cond has the given truth. The name is nil if there is none.
func (a *analysis) equalToSelf(cond *ir.Expr, truth bool) (name *ir.Bound, meaning *ir.Expr) {
	if isEqual := cond.Op == ir.OpEq && truth || cond.Op == ir.OpNe && !truth; !isEqual {
		return nil, nil
	}
	for i, side := range cond.Args {
		self := cond.Args[1-i]
		switch {
		case self.Op != ir.OpBound || self.Bound != a.process.Self:
		case side.Op == ir.OpBound:
			return side.Bound, self
		case side.Op == ir.OpApply && side.Args[0].Op == ir.OpBound && ir.DependsOnlyOn(side.Args[1]):
			return side.Args[0].Bound, withKnownPart(side.Args[0], side.Args[1], self)
		}
	}
	return nil, nil
}

// learn notes what follows from a condition that the step has awaited.
func (a *analysis) learn(cond closure) {
	if term := cond.term(a.known); ir.DependsOnlyOn(term, a.process.Self) {
		a.guards = append(slices.Clip(a.guards), term)
	} else if path, ok := a.filledBox(cond); ok {
		a.filled = append(slices.Clip(a.filled), path)
	}
}

// watch notes that the step depends on all the messages that r reads, and that operand is where.
func (a *analysis) watch(operand *ir.Expr, r reading) {
	for _, use := range r.uses {
		a.watching[operand] = true
		a.watched[a.process] = append(a.watched[a.process], use.filter)
	}
}

func (a *analysis) claimAt(pos diag.Pos, path []closure, write bool) claim {
	c := claim{pos: pos, stmt: a.stmt, process: a.process, guards: a.guards, write: write, observer: a.observer}
	if pos.Line == 0 || write && a.kind == nil && a.stmt.Line > 0 {
		c.pos = a.stmt
	}
	for _, key := range path {
		c.keys = append(c.keys, key.term(a.known))
	}
	return c
}

func (a *analysis) claim(pos diag.Pos, path []closure, write bool) {
	a.claims = append(a.claims, a.claimAt(pos, path, write))
}

// locate reports whether c is the variable or a part of it, down to a box, and gives the keys that lead there.
func (a *analysis) locate(c closure) (path []closure, ok bool) {
	c = c.follow()
	switch {
	case c.Op == ir.OpVar && c.Var == a.v:
		return nil, true
	case c.Op == ir.OpOwn && c.Var == a.v:
		return []closure{{Expr: named(a.process.Self)}}, true
	case c.Op == ir.OpApply:
		path, ok = a.locate(c.arg(0))
		if ok && len(path) < a.depth {
			return append(slices.Clip(path), c.arg(1)), true
		}
	case a.kind != nil && a.depth > 0 && a.isEditedWhole(c):
		a.edit(c, nil, c.Expr)
		return nil, true
	}
	return nil, false
}

// isEditedWhole reports whether c is the whole variable with some parts changed.
func (a *analysis) isEditedWhole(c closure) bool {
	if c.Op != ir.OpExcept {
		return false
	}
	base := c.arg(0).follow()
	return base.Op == ir.OpVar && base.Var == a.v || a.isEditedWhole(base)
}

// isAt reports whether c is the part of the variable at path.
func (a *analysis) isAt(c closure, path []closure) bool {
	found, ok := a.locate(c)
	return ok && a.samePath(found, path)
}
