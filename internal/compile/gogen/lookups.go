package gogen

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"instep/internal/compile/types"
	"instep/internal/front/ir"
	"instep/runtime/schema"
)

// This file finds the steps that work through a queue or a log, and look up in a table a key that each item holds.
// What it finds only decides what is prefetched, so it may miss a lookup or expect one in vain.

// queue is a sequence or a log whose items are taken in order: from its front, at cursor + offset, or at a loop's counter + offset.
type queue struct {
	items   *types.Var
	named   *types.Local // in place of items, for a loop
	cursor  *types.Var
	counted bool
	offset  int64
}

func (q queue) exists() bool { return q.items != nil || q.named != nil }

// holder is the type of the sequence or the log.
func (q queue) holder() *types.Type {
	if q.named != nil {
		return q.named.Type
	}
	return q.items.Type
}

// source says where a value is from: it is a table, or it lies in the next item of a queue. The zero source is neither.
type source struct {
	table *types.Var
	flag  *types.Var // in facts only: it is this boolean variable
	queue
	path string // fields, each after a dot
}

func (s source) fields() []string { return strings.Split(s.path, ".")[1:] }

// typed is the type of a value that lies in an item.
func (s source) typed() *types.Type {
	t := s.holder().Elem
	for _, name := range s.fields() {
		t = t.Field(name)
	}
	return t
}

// demand says that a key will be looked up in a table, if the key's item meets a condition.
type demand struct {
	table *types.Var
	key   source
	when  facts
}

// literals is some symbols, or all but some.
type literals struct {
	except bool
	listed []schema.Literal
}

func (a literals) has(l schema.Literal) bool { return slices.Contains(a.listed, l) != a.except }

func (a literals) not() literals { return literals{!a.except, a.listed} }

func (a literals) and(b literals) literals {
	both := literals{except: a.except && b.except}
	for _, l := range slices.Concat(a.listed, b.listed) {
		if (a.has(l) && b.has(l)) != both.except && !slices.Contains(both.listed, l) {
			both.listed = append(both.listed, l)
		}
	}
	return both
}

// facts says which symbols some fields of items can hold, such as the kind of a command.
// In a loop it also has the truth of boolean variables that the loop leaves alone.
type facts map[source]literals

// or is what holds if a or b does.
func (a facts) or(b facts) facts {
	either := facts{}
	for s, known := range a {
		if other, ok := b[s]; ok {
			either[s] = known.not().and(other.not()).not()
		}
	}
	return either
}

// finder follows values through one step.
type finder struct {
	written varSet
	popped  varSet
	looped  varSet // for a step: those of them that a loop pops, and so prefetches for
	// For a loop: its counter, and the test for a name that has a value before it.
	counter *types.Local
	known   func(*types.Local) bool
	demands []demand
	seen    map[string]bool
}

// frame has the sources of an operator's parameters.
type frame map[*types.Local]source

// findDemands adds to demands those of a step.
func findDemands(demands []demand, body []*types.Stmt) []demand {
	// The branches of an either are apart: one that only peeks at a queue does not work through it.
	if at := slices.IndexFunc(body, func(s *types.Stmt) bool { return s.Kind != types.Let }); at >= 0 && body[at].Kind == types.Either {
		for _, b := range body[at].Branches {
			demands = findDemands(demands, slices.Concat(b.Body, body[at+1:]))
		}
		return demands
	}
	f := &finder{written: writes(body...), popped: pops(body), demands: demands, seen: map[string]bool{}}
	f.looped = varSet{}
	types.WalkStmts(body, func(s *types.Stmt) {
		if s.Kind == types.For {
			maps.Copy(f.looped, pops(s.Branches[0].Body))
		}
	})
	f.stmts(body, facts{})
	return f.demands
}

func isPop(s *types.Stmt) bool {
	return s.Kind == types.Assign && s.Edit.Op == ir.EditTail && len(s.Edit.Path) == 0
}

// pops is the variables of which some statements take the tail.
func pops(body []*types.Stmt) varSet {
	popped := varSet{}
	types.WalkStmts(body, func(s *types.Stmt) {
		if isPop(s) {
			popped[s.Var] = true
		}
	})
	return popped
}

// loopDemands finds the demands of the items that a loop takes by its counter, or from the front of a queue.
func (w *writer) loopDemands(loop *types.Stmt) []demand {
	body := loop.Branches[0].Body
	f := &finder{written: writes(loop), popped: pops(body), counter: loop.Local, known: w.known, seen: map[string]bool{}}
	f.stmts(body, facts{})
	return slices.DeleteFunc(f.demands, func(d demand) bool { return d.key.cursor != nil || w.machine.told[d.table] })
}

func (f *finder) stmts(body []*types.Stmt, known facts) {
	for _, s := range body {
		for _, e := range s.Operands() {
			f.expr(e, nil, known)
		}
		for i, b := range s.Branches {
			if s.Kind == types.If {
				f.stmts(b.Body, f.assume(s.Value, i == 0, nil, known))
			} else {
				f.stmts(b.Body, known)
			}
		}
	}
}

// expr notes the lookups that evaluating e may make.
func (f *finder) expr(e *types.Expr, in frame, known facts) {
	switch {
	case e.Op == ir.OpApply:
		f.lookUp(e.Args[0], e.Args[1], in, known)
	case e.Op == ir.OpIn && e.Args[1].Op == ir.OpDomain:
		f.lookUp(e.Args[1].Args[0], e.Args[0], in, known)
	case e.Op == ir.OpBound && e.Local.Value != nil:
		f.enter(e.Local.Value, in, known)
	case e.Op == ir.OpCall:
		f.enter(e.Function.Body, f.bind(e, in), known)
	}
	for i, a := range e.Operands() {
		switch {
		case e.Op == ir.OpIf && i > 0:
			f.expr(a, in, f.assume(e.Args[0], i == 1, in, known))
		case e.Op == ir.OpAnd || e.Op == ir.OpOr:
			f.expr(a, in, known)
			known = f.assume(a, e.Op == ir.OpAnd, in, known)
		default:
			f.expr(a, in, known)
		}
	}
}

// enter is expr for the value of a name or the body of an operator, which is followed once for the same knowledge.
func (f *finder) enter(e *types.Expr, in frame, known facts) {
	if key := fmt.Sprintf("%p %v %v", e, in, known); !f.seen[key] {
		f.seen[key] = true
		f.expr(e, in, known)
	}
}

// bind gives the frame of a call.
func (f *finder) bind(call *types.Expr, in frame) frame {
	inner := frame{}
	if call.Function.Closure {
		maps.Copy(inner, in)
	}
	for i, p := range call.Function.Params {
		inner[p] = f.source(call.Args[i], in)
	}
	return inner
}

func (f *finder) lookUp(table, key *types.Expr, in frame, known facts) {
	d := demand{f.source(table, in).table, f.source(key, in), known}
	if d.table == nil || !d.key.exists() || d.key.typed().Kind != types.Bytes || f.looped[d.key.items] {
		return
	}
	if i := slices.IndexFunc(f.demands, func(old demand) bool { return old.table == d.table && old.key == d.key }); i >= 0 {
		f.demands[i].when = f.demands[i].when.or(known)
	} else {
		f.demands = append(f.demands, d)
	}
}

func (f *finder) source(e *types.Expr, in frame) source {
	switch e.Op {
	case ir.OpVar:
		if e.Var.Type.IsTable() {
			return source{table: e.Var}
		}
	case ir.OpBound:
		if e.Local.Value != nil {
			return f.source(e.Local.Value, in)
		}
		return in[e.Local]
	case ir.OpLet:
		return f.source(e.Args[0], in)
	case ir.OpIf:
		return cmp.Or(f.source(e.Args[1], in), f.source(e.Args[2], in))
	case ir.OpCall:
		if !recurses(e.Function) {
			return f.source(e.Function.Body, f.bind(e, in))
		}
	case types.OpField:
		if s := f.source(e.Args[0], in); s.exists() && s.typed().Layout() == e.Args[0].Type.Layout() && !strings.Contains(e.Str, ".") {
			s.path += "." + e.Str
			return s
		}
	case ir.OpApply, ir.OpLogAt:
		if kind := e.Args[0].Type.Kind; kind == types.Seq || kind == types.Log {
			return source{queue: f.queue(e.Args[0], named(e.Args[1]))}
		}
	}
	return source{}
}

// named looks through names to their values.
func named(e *types.Expr) *types.Expr {
	for e.Op == ir.OpBound && e.Local.Value != nil {
		e = e.Local.Value
	}
	return e
}

// queue is the queue of which items[index] is the next item, if the step moves on from that item.
func (f *finder) queue(items, index *types.Expr) (q queue) {
	if items.Op == ir.OpBound && f.counter != nil && f.known(items.Local) {
		q.named = items.Local
	} else if items = named(items); items.Op == ir.OpVar {
		q.items = items.Var
	}
	if index.Op == ir.OpInt && index.Int == 1 && f.popped[q.items] {
		return q
	}
	if index.Op == ir.OpAdd && index.Args[1].Op == ir.OpInt && uint64(index.Args[1].Int) < lookahead {
		q.offset = index.Args[1].Int
		index = named(index.Args[0])
	}
	switch {
	case index.Op == ir.OpBound && index.Local == f.counter && !f.written[q.items]:
		q.counted = true
	case index.Op == ir.OpVar && index.Var.Type.Kind == types.Int && f.written[index.Var]:
		q.cursor = index.Var
	default:
		return queue{}
	}
	return q
}

// assume adds to known what follows if cond has this truth.
func (f *finder) assume(cond *types.Expr, truth bool, in frame, known facts) facts {
	cond = named(cond)
	switch {
	case cond.Op == ir.OpNot:
		return f.assume(cond.Args[0], !truth, in, known)
	case cond.Op == ir.OpLet:
		return f.assume(cond.Args[0], truth, in, known)
	case cond.Op == ir.OpCall && !recurses(cond.Function):
		return f.assume(cond.Function.Body, truth, f.bind(cond, in), known)
	case cond.Op == choose(truth, ir.OpAnd, ir.OpOr):
		for _, a := range cond.Args {
			known = f.assume(a, truth, in, known)
		}
	case cond.Op == choose(truth, ir.OpOr, ir.OpAnd):
		either := f.assume(cond.Args[0], truth, in, known)
		for _, a := range cond.Args[1:] {
			either = either.or(f.assume(a, truth, in, known))
		}
		return either
	case cond.Op == ir.OpVar && f.counter != nil && !f.written[cond.Var] && cond.Var.Type.Kind == types.Bool:
		known = maps.Clone(known)
		known[source{flag: cond.Var, path: cond.Var.Short}] = literals{!truth, []schema.Literal{{Text: "TRUE"}}}
	case cond.Op == ir.OpEq && cond.Args[0].Type.Kind == types.Symbol:
		s := f.source(cond.Args[0], in)
		literal := cond.Args[1]
		if !s.exists() || s.typed().Kind != types.Symbol || literal.Op != ir.OpString && literal.Op != ir.OpModelValue {
			break
		}
		allowed := literals{!truth, []schema.Literal{{Text: literal.Str, Model: literal.Op == ir.OpModelValue}}}
		if before, ok := known[s]; ok {
			allowed = before.and(allowed)
		}
		known = maps.Clone(known)
		known[s] = allowed
	}
	return known
}
