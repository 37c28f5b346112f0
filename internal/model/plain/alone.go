package plain

import (
	"fmt"
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// This file runs one instance of a process alone, to see which of its loops end. It follows the values of the variables
// that only the instance writes. All else is unknown, which is value.None, and a condition on that may go either way.
// So each real run of the instance is a path of the graph that it finds, and what is on no cycle happens only so often.

// The bounds of one attempt. Beyond them, the variable with the most values becomes unknown.
const (
	maxPlaces     = 512
	maxStatements = 20 * maxPlaces
)

// The graph can have values that the model never has, so an evaluation must be cheap whatever they are.
const (
	maxChoices = 8    // the largest set of which each member is followed
	maxParts   = 64   // a value with more is unknown
	maxNumber  = 1024 // and so is a number beyond this
)

// unfit has the operators that have an effect, or that can take long on small values.
var unfit = []ir.Op{
	ir.OpPrint, ir.OpTLCGet, ir.OpTLCSet, ir.OpNative, ir.OpForall, ir.OpExists, ir.OpChoose, ir.OpFilter, ir.OpMap, ir.OpFunc,
	ir.OpRecordSet, ir.OpFuncSet, ir.OpProduct, ir.OpPowerSet, ir.OpPermutations, ir.OpPow,
}

// place is a label with the values of the variables there.
type place struct {
	label string
	state eval.State
}

// stride is a jump between two places, which are named by their numbers.
type stride struct {
	jump     jump
	from, to int
}

// solo is the graph of one instance.
type solo struct {
	design *design
	instance
	places  []place
	strides []stride

	isShared map[*ir.Var]bool // other instances write their own parts of it
	numbers  map[string]int
	budget   int
}

// way is one path through a step, so far.
type way struct {
	state eval.State
	names map[*ir.Bound]value.Value
}

// runAlone gives an instance's graph, or nil if it has none within the bounds.
func (d *design) runAlone(in instance) *solo {
	g := &solo{design: d, instance: in, isShared: map[*ir.Var]bool{}}
	start := make(eval.State, len(d.Design.Vars))
	eval.Unset(start)
	for _, v := range d.Design.Vars {
		if !g.isOnlyWriter(v) {
			continue
		}
		if initials, err := d.machine.Initials(v); err == nil && len(initials) == 1 {
			start[v.Index] = initials[0]
		}
	}
	for !g.explore(start) {
		v := g.mostVaried(start)
		if v < 0 {
			return nil
		}
		start[v] = value.None
	}
	return g
}

// isOnlyWriter reports whether nobody else changes v or, if it notes v as shared, the instance's part of it.
func (g *solo) isOnlyWriter(v *ir.Var) bool {
	g.isShared[v] = len(g.design.instancesOf(g.process)) > 1
	isOnly := v != g.design.Design.PC && !slices.ContainsFunc(g.design.boxes, func(b *mailbox) bool { return b.v == v })
	isWritten := false
	for _, p := range g.design.Design.Processes {
		for _, step := range p.Steps {
			ir.WalkModels(step.Body, func(s ir.Stmt) {
				if a, ok := s.(*ir.Assign); ok && a.Var == v {
					isWritten = true
					isOnly = isOnly && p == g.process && (!g.isShared[v] || a.Own || len(a.Path) > 0 && g.isSelf(a.Path[0]))
				}
			})
		}
	}
	g.isShared[v] = g.isShared[v] && isWritten
	return isOnly
}

func (g *solo) isSelf(e *ir.Expr) bool { return e.Op == ir.OpBound && e.Bound == g.process.Self }

// explore finds the graph, and reports whether it is within the bounds. A variable that is unknown at the start stays so.
func (g *solo) explore(start eval.State) bool {
	g.places, g.strides, g.numbers, g.budget = nil, nil, map[string]int{}, maxStatements
	g.numberOf(place{g.process.Steps[0].Label, start})
	for from := 0; from < len(g.places) && g.budget > 0; from++ {
		at := g.places[from]
		i := slices.IndexFunc(g.process.Steps, func(step *ir.Step) bool { return step.Label == at.label })
		if i < 0 {
			continue // it is done
		}
		step := g.process.Steps[i]
		exit := func(label string, w way) {
			next := place{label, slices.Clone(w.state)}
			for v := range start {
				if start[v].IsNone() {
					next.state[v] = value.None
				}
			}
			j := g.design.jumpOf(step, label)
			for _, target := range g.process.Steps {
				if j.to == anywhere || j.to == target.Label {
					next.label = target.Label
					g.strides = append(g.strides, stride{j, from, g.numberOf(next)})
				}
			}
		}
		for _, w := range g.run(step.Body, way{at.state, map[*ir.Bound]value.Value{g.process.Self: g.id}}, exit) {
			exit(anywhere, w)
		}
		if len(g.places) > maxPlaces {
			return false
		}
	}
	return g.budget > 0
}

func (g *solo) numberOf(p place) int {
	key := p.label
	for v, x := range p.state {
		if !x.IsNone() {
			key += fmt.Sprintf(" %d=%x", v, x.Digest())
		}
	}
	if _, isKnown := g.numbers[key]; !isKnown {
		g.numbers[key] = len(g.places)
		g.places = append(g.places, p)
	}
	return g.numbers[key]
}

// mostVaried gives the index of the variable that has had the most values, or -1 if none has had two.
func (g *solo) mostVaried(start eval.State) int {
	best, most := -1, 1
	for v := range start {
		seen := map[uint64]bool{}
		for _, p := range g.places {
			if !p.state[v].IsNone() {
				seen[p.state[v].Digest()] = true
			}
		}
		if len(seen) > most {
			best, most = v, len(seen)
		}
	}
	return best
}

// run gives the ways that reach the end of body. Those that jump go to exit.
func (g *solo) run(body []ir.Stmt, start way, exit func(label string, w way)) []way {
	ways := []way{start}
	for _, s := range body {
		var next []way
		for _, w := range ways {
			if g.budget--; g.budget > 0 {
				next = append(next, g.take(s, w, exit)...)
			}
		}
		ways = next
	}
	return ways
}

func (g *solo) take(stmt ir.Stmt, w way, exit func(string, way)) (next []way) {
	switch s := stmt.(type) {
	case *ir.Goto:
		exit(s.Label, w)
		return nil
	case *ir.Await:
		if value.Equal(g.valueOf(s.Cond, w), value.False) {
			return nil
		}
	case *ir.If:
		holds := g.valueOf(s.Cond, w)
		if !value.Equal(holds, value.False) {
			next = g.run(s.Then, w, exit)
		}
		if !value.Equal(holds, value.True) {
			next = append(next, g.run(s.Else, w, exit)...)
		}
		return next
	case *ir.Either:
		for _, b := range s.Branches {
			next = append(next, g.run(b.Body, w, exit)...)
		}
		return next
	case *ir.Let:
		w = w.naming(s.Name, g.valueOf(s.Value, w))
	case *ir.Choose:
		set := g.valueOf(s.Set, w)
		if set.IsNone() || set.Kind() != value.KindSet || set.Len() > maxChoices {
			return []way{w.naming(s.Name, value.None)}
		}
		for _, x := range set.Items() {
			next = append(next, w.naming(s.Name, x))
		}
		return next
	case *ir.Read:
		w = w.naming(s.Into, value.None).forgetting(s)
	case *ir.Assign:
		assigned := g.assigned(s, w)
		w.state = slices.Clone(w.state)
		w.state[s.Var.Index] = assigned
	default:
		w = w.forgetting(s)
	}
	return []way{w}
}

func (w way) naming(name *ir.Bound, v value.Value) way {
	w.names = maps.Clone(w.names)
	w.names[name] = v
	return w
}

// forgetting is w without the values that s may assign.
func (w way) forgetting(s ir.Stmt) way {
	w.state = slices.Clone(w.state)
	ir.WalkModels([]ir.Stmt{s}, func(s ir.Stmt) {
		if a, ok := s.(*ir.Assign); ok {
			w.state[a.Var.Index] = value.None
		}
	})
	return w
}

// assigned is the whole variable after an assignment.
func (g *solo) assigned(a *ir.Assign, w way) value.Value {
	var path []value.Value
	if a.Own {
		path = append(path, g.id)
	}
	for _, key := range a.Path {
		path = append(path, g.valueOf(key, w))
	}
	return replaced(w.state[a.Var.Index], path, g.valueOf(a.Value, w))
}

// replaced is v with x at path. It is unknown if any of those is.
func replaced(v value.Value, path []value.Value, x value.Value) value.Value {
	if len(path) == 0 {
		return x
	}
	if v.IsNone() || path[0].IsNone() || !v.IsFunc() {
		return value.None
	}
	old, _ := v.Get(path[0])
	part := replaced(old, path[1:], x)
	if old.IsNone() || part.IsNone() {
		return value.None
	}
	return value.Keep(new(value.Arena).Put(v, path[0], part))
}

// valueOf evaluates e. One known operand can decide a conjunction or a disjunction.
func (g *solo) valueOf(e *ir.Expr, w way) value.Value {
	if e.Op == ir.OpAnd || e.Op == ir.OpOr {
		decisive := value.Bool(e.Op == ir.OpOr)
		if slices.ContainsFunc(e.Args, func(arg *ir.Expr) bool { return value.Equal(g.valueOf(arg, w), decisive) }) {
			return decisive
		}
	}
	if !g.knows(e, w) {
		return value.None
	}
	term := eval.Term{Expr: e}
	for name, v := range w.names {
		if !v.IsNone() {
			term = term.Bind(name, v)
		}
	}
	v, err := g.design.machine.ValueFor(g.id, term, w.state)
	if err != nil || partsOf(v) > maxParts {
		return value.None
	}
	return v
}

// partsOf counts the values within v. A long string and a large number count as many.
func partsOf(v value.Value) int {
	switch {
	case v.IsInt() && (v.Int() > maxNumber || v.Int() < -maxNumber):
		return maxParts + 1
	case v.Kind() == value.KindString:
		return 1 + len(v.Text())/maxParts
	case v.Kind() != value.KindSet && !v.IsFunc():
		return 1
	}
	parts := 1
	for _, item := range v.Items() {
		parts += partsOf(item)
	}
	return parts
}

// knows reports whether e depends only on what is known, and is fit to be evaluated.
func (g *solo) knows(e *ir.Expr, w way) bool {
	ownParts := map[*ir.Expr]bool{}
	ir.Walk(e, func(e *ir.Expr) bool {
		if e.Op == ir.OpApply && g.isSelf(e.Args[1]) {
			ownParts[e.Args[0]] = true
		}
		return true
	})
	return !ir.Reaches(e, func(e *ir.Expr) bool {
		if e.Var != nil {
			return w.state[e.Var.Index].IsNone() || g.isShared[e.Var] && e.Op != ir.OpOwn && !ownParts[e]
		}
		v, isNamed := w.names[e.Bound]
		return isNamed && v.IsNone() || slices.Contains(unfit, e.Op) || e.Def != nil && e.Def.Recursive
	})
}

// onCycles lists the strides that are on a cycle of the jumps in r.
func (g *solo) onCycles(r repeats) []stride {
	strides := slices.DeleteFunc(slices.Clone(g.strides), func(s stride) bool { return r[s.jump] == nil })
	next := make([][]int, len(g.places))
	for _, s := range strides {
		next[s.from] = append(next[s.from], s.to)
	}
	reached := make([][]bool, len(g.places))
	var visit func(seen []bool, at int)
	visit = func(seen []bool, at int) {
		if !seen[at] {
			seen[at] = true
			for _, to := range next[at] {
				visit(seen, to)
			}
		}
	}
	for at := range reached {
		reached[at] = make([]bool, len(g.places))
		visit(reached[at], at)
	}
	return slices.DeleteFunc(strides, func(s stride) bool { return !reached[s.to][s.from] })
}

// keeps reports whether a stride is known to leave v as it is.
func (g *solo) keeps(s stride, v *ir.Var) bool {
	before := g.places[s.from].state[v.Index]
	return !before.IsNone() && value.Equal(before, g.places[s.to].state[v.Index])
}
