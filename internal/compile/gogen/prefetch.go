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
// is told the keys of the items that a step is about to take from a queue. A loop tells it all of them before it
// begins. Elsewhere, the setter that moves a queue on tells it the next few whenever it has none of them left.

// lookahead is the number of those few.
const lookahead = 32

// prefetcher is a method that tells tables the keys of the next items of a queue.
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

// byTable parts the demands of a queue by their tables.
func byTable(q queue, demands []demand) (parts [][]demand) {
	for _, d := range demands {
		if d.key.queue != q {
			continue
		}
		if i := slices.IndexFunc(parts, func(part []demand) bool { return part[0].table == d.table }); i >= 0 {
			parts[i] = append(parts[i], d)
		} else {
			parts = append(parts, []demand{d})
		}
	}
	return parts
}

func (m *machine) prefetcher(q queue, demands []demand) prefetcher {
	w := m.newWriter()
	first := tree.Int(1)
	last := tree.Int(lookahead)
	if q.cursor != nil {
		first = m.field(q.cursor).Plus(q.offset)
		last = m.field(q.cursor).Plus(q.offset + lookahead - 1) // if it overflows, nothing is prefetched
	}
	for _, part := range byTable(q, demands) {
		isDue := m.field(part[0].table).Method("ExpectFrom", tree.Int(int64(len(m.prefetchers)+1)))
		w.emit(tree.If(isDue, w.expect(m.field(q.items), first, last, part)))
	}
	name := m.members.fresh("prefetchFor" + upper(q.items.Short))
	doc := fmt.Sprintf("%s says which keys the next items of %s will look up.", name, q.items.Short)
	m.setters = append(m.setters, declared{rank: slices.Index(m.role.Vars, q.items), method: w.finish(name, doc)})
	return prefetcher{q, name}
}

// expect gives a loop that tells one table the keys of those of items[first..last] that exist.
func (w *writer) expect(items, first, last goExpr, demands []demand) *tree.Stmt {
	m := w.machine
	q := demands[0].key.queue
	at := newVar("ahead")
	body := w.capture(func() {
		var item goExpr
		if isStruct(q.holder().Elem) {
			item = w.define("item", items.Method("Ref", at), nil).Deref()
		} else {
			item = w.define("item", items.Method("At", at), nil)
		}
		for _, d := range demands {
			expect := tree.Do(m.byKey(m.field(d.table), d.table.Type, "Expect", m.inItem(item, d.key)))
			if cond := m.condition(item, q, d.when); cond != nil {
				expect = tree.If(cond, expect)
			}
			w.emit(expect)
		}
	})
	least, most := bounds(items, q)
	if q.counted || q.cursor != nil {
		first = tree.Name("max").Call(first, least)
	} else {
		first = m.goType(types.IntType).Call(first)
	}
	more := at.Op(token.LEQ, tree.Name("min").Call(last, most))
	return tree.For(tree.Define(at, first), more, tree.Update(at, token.INC), body...)
}

// prefetchForLoop tells the tables the keys of the items that a loop from first to last will take.
func (w *writer) prefetchForLoop(loop *types.Stmt, first, last goExpr) {
	demands := w.loopDemands(loop)
	for _, q := range queues(demands) {
		if w.scope.tried[q.named] != nil {
			continue // it may have no value
		}
		var items goExpr
		if q.named != nil {
			items = w.local(q.named)
		} else {
			items = w.machine.field(q.items)
		}
		from := first.Plus(q.offset)
		to := last.Plus(q.offset)
		if !q.counted {
			from = tree.Int(1)
			to = last.Op(token.SUB, first).Plus(1)
		}
		for _, part := range byTable(q, demands) {
			tell := tree.Block{tree.Do(w.machine.field(part[0].table).Method("ExpectAnew")), w.expect(items, from, to, part)}
			if cond := w.machine.flagsOf(part); cond != nil {
				tell = tree.Block{tree.If(cond, tell...)}
			}
			w.emit(tell...)
		}
	}
}

// flagsOf tests whether the variables allow any demand, whatever the items hold. It is nil if they always do.
func (m *machine) flagsOf(demands []demand) goExpr {
	var allowed []goExpr
	for _, d := range demands {
		flags := maps.Clone(d.when)
		maps.DeleteFunc(flags, func(s source, _ literals) bool { return s.flag == nil })
		cond := m.condition(nil, d.key.queue, flags)
		if cond == nil {
			return nil
		}
		allowed = append(allowed, cond)
	}
	return tree.Join(token.LOR, allowed...)
}

// bounds gives the indices of the first and the last of a queue's items.
func bounds(items goExpr, q queue) (first, last goExpr) {
	if q.holder().Kind == types.Log {
		return items.Method("Base").Plus(1), items.Method("Last")
	}
	return tree.Int(1), items.Method("Len")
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

// prefetch ends the setter of s with the prefetches for the queues that its edit moves on.
func (e *editor) prefetch(s *types.Stmt) {
	for _, p := range e.machine.prefetchers {
		if s.Var == p.cursor || s.Var == p.items && p.cursor == nil && isPop(s) {
			e.do(e.machine.node.Method(p.method))
		}
	}
}
