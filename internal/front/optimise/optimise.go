// Package optimise rewrites a step so that its assignments are edits in place, however the design spells them.
//
//	with (r = Apply(t, c)) { t := r.state; Reply(r.reply) }
//
// becomes
//
//	with (before = ... t[c.key] ...) { if (c.op = "put") { t := (c.key :> c.value) @@ t }; Reply(before) }
//
// The pass first makes expressions independent of the state: each variable is replaced by a
// snapshot, a name for its value between two writes (terms.go). Such an expression means the
// same anywhere in the step, so operators can be inlined and names looked through (reduce.go).
// An assignment whose value turns out to be its target's old value, changed, becomes those
// changes (edits.go, rebuild.go, fold.go). Last, each expression is placed where its snapshots are still
// the variables' values (schedule.go), and names that nothing uses any more are dropped.
//
// The generator and replay both run the result, since a recording has digests of edits.
// Replay and the model checker run it with comparisons to the step as written (audit.go), so
// that they do not have to trust this package.
package optimise

import (
	"slices"

	"instep/internal/front/ir"
)

// Rewritten is the body of a step, in two forms that make the same edits.
type Rewritten struct {
	// Fast computes no value that it does not need.
	Fast []ir.Stmt
	// Audited also computes each rewritten value as it was written, and fails if the two differ.
	// It is nil if nothing was rewritten.
	Audited []ir.Stmt
	// OutOfFuel says that the step is left as it was written because rewriting it takes too much work.
	OutOfFuel bool
	// Sites has the statements of the step that were rewritten, and Vars the variables that they edit in place.
	Sites []ir.Stmt
	Vars  []*ir.Var
	// Partly gives a third form, which audits only the chosen sites. It is nil if nothing was rewritten.
	Partly func(chosen func(site int) bool) Marked
}

// Marked is a body in which each site follows a mark, which does nothing.
type Marked struct {
	Body []ir.Stmt
	// Marks gives the site of each mark, as an index in Sites.
	Marks map[ir.Stmt]int
}

// maxReductions bounds the work on one expression, since inlining can take exponential time.
const maxReductions = 10_000

// Step rewrites a step. If it has nothing to gain, or an expression takes too much work, Fast is its very body.
func Step(step *ir.Step) Rewritten { return options{fuel: maxReductions}.rewrite(step) }

// ForModel is Audited, or the very body, for a step of a checked model. It leaves alone the assignments that the model has added.
func ForModel(step *ir.Step) []ir.Stmt {
	if audited := (options{fuel: maxReductions, forModel: true}).rewrite(step).Audited; audited != nil {
		return audited
	}
	return step.Body
}

// options says how to rewrite.
type options struct {
	fuel     int // for each expression
	forModel bool
}

func (o options) rewrite(step *ir.Step) (forms Rewritten) {
	forms.Fast = step.Body
	defer func() {
		r := recover()
		forms.OutOfFuel = r == outOfFuel{}
		if r != nil && !forms.OutOfFuel {
			panic(r)
		}
	}()
	consumed := map[*ir.Bound]bool{}
	run := func(goal goal, sites *sites) (*rewriter, []ir.Stmt) {
		r := &rewriter{terms: newTerms(o.fuel), goal: goal, forModel: o.forModel, consumed: consumed, sites: sites}
		r.schedule = newSchedule(r.terms)
		r.declare(step.Process.Self)
		return r, r.list(step.Body)
	}
	first, _ := run(findConsumed, nil)
	if first.edited == nil {
		return forms
	}
	_, audited := run(writeAudited, nil)
	if o.forModel {
		return Rewritten{Audited: audited}
	}
	used := map[*ir.Bound]bool{}
	last, fast := run(writeFast, nil)
	fast = dropUnused(fast, used)
	all := slices.DeleteFunc(last.rewritten, func(s ir.Stmt) bool {
		let, ok := s.(*ir.Let)
		return ok && !used[let.Name]
	})
	partly := func(chosen func(int) bool) Marked {
		sites := &sites{all: all, chosen: chosen, marks: map[ir.Stmt]int{}}
		_, body := run(writeAudited, sites)
		return Marked{dropUnused(body, map[*ir.Bound]bool{}), sites.marks}
	}
	return Rewritten{Fast: fast, Audited: audited, Sites: all, Vars: first.edited, Partly: partly}
}

// goal is what one pass over a step is for.
type goal uint8

const (
	findConsumed goal = iota
	writeFast
	writeAudited
)

// rewriter makes one pass over a step.
type rewriter struct {
	*terms
	*schedule
	goal     goal
	forModel bool
	sites    *sites // nil unless only some statements are to be audited
	// present is the statement that is being written, rewritten has those that came out changed, and edited their variables.
	present   ir.Stmt
	rewritten []ir.Stmt
	edited    []*ir.Var
	// consumed has the names of with statements whose values have gone into edits. Computing one would copy what is edited.
	consumed map[*ir.Bound]bool
}

func (r *rewriter) list(body []ir.Stmt) []ir.Stmt {
	return r.block(func() {
		for _, s := range body {
			r.statement(s)
		}
	})
}

func (r *rewriter) statement(s ir.Stmt) {
	r.begin()
	r.present = s
	if r.sites != nil {
		r.mark(s)
	}
	switch s := s.(type) {
	case *ir.Assign:
		r.assignment(s)
	case *ir.Let:
		let := &ir.Let{At: s.At, Name: s.Name, Value: r.operand(s.Value)}
		if r.goal == writeAudited && ir.Reaches(s.Value, isInfinite) {
			let = s // an infinite set cannot be compared
		}
		r.emit(let)
		if value := r.pure(s.Value); value != nil {
			r.values[s.Name] = value
		}
		r.declare(s.Name)
	case *ir.If:
		choice := *s
		choice.Cond = r.operand(s.Cond)
		choice.Then = r.list(s.Then)
		choice.Else = r.list(s.Else)
		r.emit(&choice)
	case *ir.Either:
		choice := *s
		choice.Branches = slices.Clone(s.Branches)
		for i, b := range s.Branches {
			choice.Branches[i].Body = r.list(b.Body)
		}
		r.emit(&choice)
	case *ir.For:
		repeated := *s
		repeated.From = r.operand(s.From)
		repeated.To = r.operand(s.To)
		repeated.Body = r.block(func() {
			r.overwrite(s)
			r.declare(s.Name)
			for _, inner := range s.Body {
				r.statement(inner)
			}
		})
		r.emit(&repeated)
	case *ir.Await:
		r.emit(&ir.Await{At: s.At, Cond: r.operand(s.Cond)})
	case *ir.Assert:
		r.emit(&ir.Assert{At: s.At, Cond: r.operand(s.Cond)})
	case *ir.Write:
		write := *s
		write.Value = r.operand(s.Value)
		r.emit(&write)
	case *ir.Read:
		r.emit(s)
		r.declare(s.Into)
	case *ir.Choose:
		r.emit(s)
		r.declare(s.Name)
	default:
		r.emit(s)
	}
}

// operand gives an expression of the present statement in a form that looks into consumed names without computing them.
func (r *rewriter) operand(e *ir.Expr) *ir.Expr {
	isConsumed := func(name ir.Name) bool {
		bound, ok := name.(*ir.Bound)
		return ok && r.consumed[bound]
	}
	if r.goal == findConsumed || !slices.ContainsFunc(r.free(e), isConsumed) {
		return e
	}
	pure := r.pure(e)
	if pure == nil {
		return e
	}
	r.rewritten = withItem(r.rewritten, r.present)
	rewritten := r.place(r.simplify(pure))
	if r.goal == writeAudited {
		agrees := apply(e.Pos, ir.OpAgrees, apply(e.Pos, ir.OpTuple, rewritten), apply(e.Pos, ir.OpTuple, e))
		return apply(e.Pos, ir.OpCase, agrees, rewritten)
	}
	return rewritten
}

func (r *rewriter) assignment(s *ir.Assign) {
	changes, ok := r.plan(s)
	if ok {
		r.rewritten = withItem(r.rewritten, r.present)
		r.edited = withItem(r.edited, s.Var)
	}
	switch {
	case !ok:
		kept := *s
		kept.Path = mapAll(s.Path, r.operand)
		kept.Args = mapAll(s.Args, r.operand)
		if r.goal == writeAudited && !slices.Equal(kept.Args, s.Args) {
			kept.Value = result(&kept)
		}
		r.emit(&kept)
	case r.goal == writeAudited:
		r.audit(s, changes)
	default:
		r.changes(s, changes)
	}
}

// plan gives the changes that an assignment comes to. It reports false if they are no better than the assignment.
func (r *rewriter) plan(s *ir.Assign) ([]change, bool) {
	if s.Var.Ghost || s.Var.PerSelf && !s.Own || s.Var.Init == nil || r.forModel && s.Pos.Line == 0 {
		return nil, false
	}
	path := mapAll(s.Path, r.pure)
	value := r.pure(s.Value)
	if value == nil || slices.Contains(path, nil) {
		return nil, false
	}
	r.opened = nil
	d := r.derive(target{path: path, old: index(r.pure(variable(s)), path...)}, value)
	switch {
	case !d.derived, !d.edits && isScalar(s.Var):
		return nil, false
	case len(d.changes) == 1 && d.changes[0].cond == nil && d.changes[0].loop == nil && d.changes[0].edit == s.Edit && len(d.changes[0].path) == len(path):
		return nil, false
	}
	if r.goal == findConsumed {
		for _, name := range r.opened {
			r.consumed[name] = r.isCostly(name)
		}
	}
	return d.changes, true
}

// isCostly reports whether computing a name may copy a variable, or keep its old value.
func (r *rewriter) isCostly(name *ir.Bound) bool {
	r.refuel()
	value := r.values[name]
	if value == nil {
		return false
	}
	value = r.reduce(value)
	_, isVariable := r.snapshots[value.Bound]
	return isVariable || value.Op != ir.OpBound && value.Op != ir.OpApply && !isLiteral(value)
}

// isScalar reports whether a variable starts as a number, a boolean or a string.
func isScalar(v *ir.Var) bool {
	start := v.Init
	if v.Own != nil {
		start = v.Own
	}
	return start.Op < ir.OpModelValue || start.Op == ir.OpNeg
}

// changes writes the statements that make the changes of an assignment.
func (r *rewriter) changes(s *ir.Assign, all []change) {
	operand := func(e *ir.Expr) *ir.Expr { return r.place(r.simplify(e)) }
	for _, c := range all {
		r.begin()
		if c.loop != nil {
			r.loop(s, c.path, c.loop)
			continue
		}
		if c.cond != nil {
			choice := &ir.If{At: s.At, Cond: operand(c.cond)}
			choice.Then = r.block(func() { r.changes(s, c.then) })
			choice.Else = r.block(func() { r.changes(s, c.otherwise) })
			r.emit(choice)
			continue
		}
		edit := &ir.Assign{At: s.At, Var: s.Var, Own: s.Own, Edit: c.edit, Path: mapAll(c.path, operand), Args: mapAll(c.args, operand)}
		if c.edit == ir.EditSet && (edit.Args[0].Op == ir.OpVar || edit.Args[0].Op == ir.OpOwn) {
			edit.Edit = ir.EditCopy
		}
		if r.goal == writeAudited {
			edit.Value = result(edit)
		}
		r.emit(edit)
	}
}

// variable reads what an assignment's path starts from.
func variable(s *ir.Assign) *ir.Expr {
	if s.Own {
		return &ir.Expr{Op: ir.OpOwn, Pos: s.Pos, Var: s.Var}
	}
	return &ir.Expr{Op: ir.OpVar, Pos: s.Pos, Var: s.Var}
}

// dropUnused removes the Lets whose names nothing uses. It adds the names that the rest uses to used.
func dropUnused(body []ir.Stmt, used map[*ir.Bound]bool) []ir.Stmt {
	var kept []ir.Stmt
	for _, s := range slices.Backward(body) {
		switch s := s.(type) {
		case *ir.Let:
			if !used[s.Name] {
				continue
			}
		case *ir.If:
			s.Then = dropUnused(s.Then, used)
			s.Else = dropUnused(s.Else, used)
		case *ir.For:
			s.Body = dropUnused(s.Body, used)
		case *ir.Either:
			for i, b := range s.Branches {
				s.Branches[i].Body = dropUnused(b.Body, used)
			}
		}
		ir.WalkModels([]ir.Stmt{s}, func(s ir.Stmt) {
			ir.Reach(func(e *ir.Expr) { used[e.Bound] = true }, ir.Operands(s)...)
		})
		kept = append(kept, s)
	}
	slices.Reverse(kept)
	return kept
}

// withItem adds an item to a list that lacks it.
func withItem[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

func mapAll(all []*ir.Expr, f func(*ir.Expr) *ir.Expr) []*ir.Expr {
	var out []*ir.Expr
	for _, e := range all {
		out = append(out, f(e))
	}
	return out
}
