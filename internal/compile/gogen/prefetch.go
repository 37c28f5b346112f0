package gogen

import (
	"fmt"
	"go/token"
	"maps"
	"slices"
	"strings"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// Finding a key in a large table misses the cache, and only the misses of different keys can overlap. So the table
// is told the key of each item of a queue as that item comes within a window of the next few to be taken.
// That happens in setters: when an item is added to a short queue, or when the queue moves on.
// A loop that counts through a sequence does it at the start of each round.

// lookahead is the number of items in the window. It is a little more than a table's own prefetching lags.
const lookahead = 24

// prefetcher is a method that tells tables the keys of the item at an index of a queue, if that is in the window.
type prefetcher struct {
	queue
	method string
}

// planPrefetches writes a prefetcher for each queue whose items are looked up in a table.
// It leaves alone the tables that the design itself tells what to Expect.
func (m *machine) planPrefetches() {
	var demands []demand
	m.told = varSet{}
	for _, p := range m.role.Processes {
		for _, step := range p.Steps {
			demands = findDemands(demands, step.Body)
			types.Walk(func(e *types.Expr) {
				if e.Op == ir.OpExpect {
					maps.Copy(m.told, m.reads(e.Args[0]))
				}
			}, operands(step.Body...)...)
		}
	}
	demands = slices.DeleteFunc(demands, func(d demand) bool { return m.told[d.table] })
	for _, q := range queues(demands) {
		m.prefetchers = append(m.prefetchers, m.prefetcher(q, demands))
	}
}

// queues lists the queues that demands are about, once each.
func queues(demands []demand) (all []queue) {
	for _, d := range demands {
		if !slices.Contains(all, d.key.queue) {
			all = append(all, d.key.queue)
		}
	}
	return all
}

func (m *machine) prefetcher(q queue, demands []demand) prefetcher {
	w := m.newWriter()
	i := w.param("i", m.goType(types.IntType))
	before, last := bounds(m.field(q.items), q)
	w.emit(tree.If(tree.Join(token.LOR, i.Op(token.GTR, m.windowEnd(q)), i.Op(token.GTR, last), i.Op(token.LEQ, before)), tree.Return()))
	w.expect(m.field(q.items), i, q, demands)
	name := m.members.fresh("prefetchFor" + upper(q.items.Short))
	doc := fmt.Sprintf("%s has what item i of %s will look up brought into the cache, if its turn is near.", name, q.items.Short)
	m.setters = append(m.setters, declared{rank: slices.Index(m.role.Vars, q.items), method: w.finish(name, doc)})
	return prefetcher{q, name}
}

// expect tells the tables the keys of items[i], which exists.
func (w *writer) expect(items, i goExpr, q queue, demands []demand) {
	m := w.machine
	var item goExpr
	if isStruct(q.holder().Elem) {
		item = w.define("item", items.Method("Ref", i), nil).Deref()
	} else {
		item = w.define("item", items.Method("At", i), nil)
	}
	for _, d := range demands {
		if d.key.queue != q {
			continue
		}
		expect := tree.Do(m.byKey(m.field(d.table), d.table.Type, "Expect", m.inItem(item, d.key)))
		if cond := m.condition(item, q, d.when); cond != nil {
			expect = tree.If(cond, expect)
		}
		if q.counted {
			// Whether a loop looks its keys up, or queues them, may depend on more than the analysis follows.
			expect = tree.If(m.field(d.table).Method("IsRead"), expect)
		}
		w.emit(expect)
	}
}

// prefetchInLoop prepares for a loop whose counter i begins at first, and gives the statements that begin each round.
func (w *writer) prefetchInLoop(loop *types.Stmt, first, i goExpr) (round tree.Block) {
	demands := w.loopDemands(loop)
	for _, q := range queues(demands) {
		var items goExpr
		if q.named != nil {
			items = w.local(q.named)
		} else {
			items = w.machine.field(q.items)
		}
		if w.scope.tried[q.named] != nil {
			continue // it may have no value
		}
		before, last := bounds(items, q)
		told := w.define("prefetched", tree.Name("max").Call(first.Plus(q.offset-1), before), nil)
		due := told.Op(token.LSS, tree.Name("min").Call(i.Plus(q.offset+lookahead), last))
		if cond := w.machine.flagsOf(q, demands); cond != nil {
			due = tree.Join(token.LAND, cond, due)
		}
		round = append(round, tree.While(due, w.capture(func() {
			w.emit(tree.Update(told, token.INC))
			w.expect(items, told, q, demands)
		})...))
	}
	return round
}

// flagsOf tests whether the variables allow any demand of a queue, whatever its items hold. It is nil if they always do.
func (m *machine) flagsOf(q queue, demands []demand) goExpr {
	var allowed []goExpr
	for _, d := range demands {
		if d.key.queue != q {
			continue
		}
		flags := maps.Clone(d.when)
		maps.DeleteFunc(flags, func(s source, _ literals) bool { return s.flag == nil })
		cond := m.condition(nil, q, flags)
		if cond == nil {
			return nil
		}
		allowed = append(allowed, cond)
	}
	return tree.Join(token.LOR, allowed...)
}

// bounds gives the index before the first of a queue's items, and that of its last.
func bounds(items goExpr, q queue) (before, last goExpr) {
	if q.holder().Kind == types.Log {
		return items.Method("Base"), items.Method("Last")
	}
	return tree.Int(0), items.Method("Len")
}

// windowEnd is the index of the last item in a queue's window. If it overflows, nothing is prefetched.
func (m *machine) windowEnd(q queue) goExpr {
	if q.cursor == nil {
		return tree.Int(lookahead)
	}
	return m.field(q.cursor).Plus(q.offset + lookahead - 1)
}

// inItem is a value in the item of a queue. A field that the item's shape lacks is zero.
func (m *machine) inItem(item goExpr, s source) goExpr {
	t := s.holder().Elem
	for _, name := range s.fields() {
		item = m.member(item, t, name)
		t = t.Field(name)
	}
	return item
}

// condition tests the facts that are about an item of q, or about a variable. It is nil if there are none.
func (m *machine) condition(item goExpr, q queue, known facts) goExpr {
	var all []goExpr
	sources := slices.SortedFunc(maps.Keys(known), func(a, b source) int { return strings.Compare(a.path, b.path) })
	for _, s := range sources {
		allowed := known[s]
		if s.flag != nil && len(allowed.listed) > 0 {
			all = append(all, choose(allowed.except, m.field(s.flag).Not(), m.field(s.flag)))
		}
		if s.queue != q || len(allowed.listed) == 0 {
			continue
		}
		var tests []goExpr
		for _, l := range allowed.listed {
			tests = append(tests, m.inItem(item, s).Op(token.EQL, m.symbol(l.Text, l.Model)))
		}
		listed := tree.Join(token.LOR, tests...)
		all = append(all, choose(allowed.except, listed.Not(), listed))
	}
	if all == nil {
		return nil
	}
	return tree.Join(token.LAND, all...)
}

// prefetch ends the setter of s with the prefetches for the items that its edit brings into a window.
func (e *editor) prefetch(s *types.Stmt) {
	m := e.machine
	for _, p := range m.prefetchers {
		_, last := bounds(m.field(p.items), p.queue)
		own := s.Var == p.items && len(e.Path) == 0
		switch {
		case s.Var == p.cursor, own && p.cursor == nil && e.Op == ir.EditTail:
			e.do(m.node.Method(p.method, m.windowEnd(p.queue)))
		case own && (e.Op == ir.EditAppend || e.Op == ir.EditLogAppend):
			e.emit(tree.If(last.Op(token.LEQ, m.windowEnd(p.queue)), tree.Do(m.node.Method(p.method, last))))
		case own && (e.Op == ir.EditConcat || e.Op == ir.EditLogConcat):
			i := newVar("i")
			before := last.Op(token.SUB, e.args[0].Method("Len"))
			more := i.Op(token.LSS, tree.Name("min").Call(last, m.windowEnd(p.queue)))
			e.emit(tree.For(tree.Define(i, before), more, tree.Update(i, token.INC), tree.Do(m.node.Method(p.method, i.Plus(1)))))
		}
	}
}
