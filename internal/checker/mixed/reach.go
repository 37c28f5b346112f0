package mixed

import (
	"maps"
	"math/big"
	"math/bits"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
)

// That an edit changes a reply says nothing of what it does to a balance. This file follows each edit through the
// merged program, to all that it can store or send: by way of values, names, conditions and volatile variables.
// The way ends with the step if it has reached stored data or a message, since the properties judge those.

// marks is some edits, by their numbers.
type marks [3]*big.Int

// These say how an edit has come to a value.
const (
	asValue = iota
	// asCause is by the condition of a statement in this step, and asEarlierCause in another. Those are followed into
	// no further condition, or a changed timeout would have to be seen in all that a protocol stores.
	asCause
	asEarlierCause
)

// influence has the edits that can change each part of a value. A part goes by the fields that lead to it, each with
// a dot behind it, through any collections.
type influence map[string]marks

// mostFields bounds the depth of a part.
const mostFields = 4

var noEdits = new(big.Int)

// union gives one of the sets if that has the others. None is ever changed.
func union(sets ...*big.Int) *big.Int {
	all := noEdits
	for _, set := range sets {
		switch {
		case set == nil || set == all || set.Sign() == 0:
		case all == noEdits:
			all = set
		default:
			all = new(big.Int).Or(all, set)
		}
	}
	return all
}

// add is f and g, with the parts of g renamed. A part without a new name is left out.
func (f influence) add(g influence, rename func(part string) (string, bool)) influence {
	if len(g) == 0 {
		return f
	}
	sum := influence{}
	maps.Copy(sum, f)
	for part, more := range g {
		if part, ok := rename(part); ok {
			own := sum[part]
			for i := range own {
				own[i] = union(own[i], more[i])
			}
			sum[part] = own
		}
	}
	return sum
}

func (f influence) and(g influence) influence {
	if len(f) == 0 {
		return g
	}
	return f.add(g, func(part string) (string, bool) { return part, true })
}

func (f influence) whole() influence {
	return influence{}.add(f, func(string) (string, bool) { return "", true })
}

func (f influence) under(field string) influence {
	return influence{}.add(f, func(part string) (string, bool) {
		fields := strings.SplitAfter(field+"."+part, ".")
		return strings.Join(fields[:min(len(fields), mostFields)], ""), true
	})
}

func (f influence) at(field string) influence {
	return influence{}.add(f, func(part string) (string, bool) {
		inner, ok := strings.CutPrefix(part, field+".")
		return inner, ok || part == ""
	})
}

// cause is what a condition with this influence does to the statements under it.
func (f influence) cause() *big.Int {
	all := f.whole()[""]
	return union(all[asValue], all[asCause])
}

func (f influence) size() (size int) {
	for _, m := range f {
		for _, set := range m {
			for _, word := range union(set).Bits() {
				size += bits.OnesCount(uint(word))
			}
		}
	}
	return size
}

// tracer follows the edits.
type tracer struct {
	*merger
	names   map[*ir.Bound]influence
	kept    map[*ir.Var]influence // from one step to another
	held    map[*ir.Var]influence // within this one
	causes  []cause
	yields  *ir.Bound // the name that the Read around this statement binds
	sent    []*ir.Var
	reached map[target]*big.Int

	at       *ir.Step
	arrivals map[*ir.Step]*big.Int // the edits that decide whether a process comes to a step
	onward   *big.Int              // those that this step hands on to the next
	decides  *big.Int              // those that this step is run under
}

// cause is a condition above a statement, or one that has been waited for.
type cause struct {
	edits *big.Int
	// own are the edits in the condition itself, if the statement is for when that fails. holds is its form, with
	// an unknown for whether each of them is undone.
	own   *big.Int
	holds *form
	// keepsWay says that the step goes on at one label, whether the condition holds or not.
	keepsWay bool
}

// claims gives each edit of the deployed versions with its targets.
func (m *merger) claims(sent []*ir.Var) map[edit][]target {
	t := &tracer{merger: m, names: map[*ir.Bound]influence{}, kept: map[*ir.Var]influence{}, sent: sent, reached: map[target]*big.Int{}}
	t.arrivals = map[*ir.Step]*big.Int{}
	for _, s := range m.starts {
		if !m.isStoredAtOnce(s) {
			t.kept[s.variable[1]] = editsIn(s.number)
		}
	}
	for size, before := 0, -1; size > before && m.edits != nil; {
		for _, p := range m.design.Processes {
			for _, step := range p.Steps {
				t.step(step)
			}
		}
		before, size = size, 0
		for _, f := range t.kept {
			size += f.size()
		}
		for _, edits := range t.arrivals {
			size += influence{"": {edits}}.size()
		}
	}
	claims := map[edit][]target{}
	for number, e := range m.edits {
		claims[e] = []target{{}}
		for to, edits := range t.reached {
			if edits.Bit(number) == 1 && !e.isForStrings() {
				claims[e] = append(claims[e], to)
			}
		}
	}
	return claims
}

func editsIn(number int) influence {
	return influence{"": {asValue: new(big.Int).SetBit(new(big.Int), number, 1)}}
}

func (t *tracer) step(step *ir.Step) {
	clear(t.store)
	t.held, t.causes = map[*ir.Var]influence{}, nil
	t.at, t.decides, t.onward = step, t.arrivals[step], t.arrivals[step]
	if t.storesOrSends(step) {
		t.onward = nil
	}
	t.block(step.Body)
}

func (t *tracer) storesOrSends(step *ir.Step) (does bool) {
	ir.WalkModels(step.Body, func(s ir.Stmt) {
		switch s := s.(type) {
		case *ir.Assign:
			does = does || s.Var.Durable || s.Var.Lazy
		case *ir.Write:
			does = does || slices.Contains(t.sent, s.View.Var)
		}
	})
	return does
}

// jump makes the conditions above a goto those of the step that it leads to.
func (t *tracer) jump(label string) {
	for _, to := range t.at.Process.Steps {
		if to.Label != label || to == t.at {
			continue
		}
		t.arrivals[to] = union(t.arrivals[to], t.onward)
		for _, c := range t.causes {
			if !c.keepsWay {
				t.arrivals[to] = union(t.arrivals[to], c.edits)
			}
		}
	}
}

func (t *tracer) block(body []ir.Stmt) {
	for _, s := range body {
		switch s := s.(type) {
		case *ir.Let:
			t.names[s.Name] = t.of(s.Value)
		case *ir.Choose:
			t.names[s.Name] = t.of(s.Set)
		case *ir.Yield:
			t.names[t.yields] = t.names[t.yields].and(t.caused(t.of(s.Value)))
		case *ir.Goto:
			t.jump(s.Label)
		case *ir.Await:
			t.causes = append(t.causes, cause{edits: t.of(s.Cond).cause()})
		case *ir.Assign:
			t.assign(s.Var, t.placed(s.Path, t.caused(t.of(s.Value))))
			t.passOver([]ir.Stmt{s})
		case *ir.Read:
			t.names[s.Into] = t.of(s.Index).whole()
			if t.yields = s.Into; !s.View.Standard {
				t.block(s.Model)
			}
		case *ir.Write:
			t.write(s)
		case *ir.If:
			t.conditional(s)
		case *ir.Either:
			var bodies []func()
			for _, b := range s.Branches {
				bodies = append(bodies, func() { t.block(b.Body) })
			}
			t.oneOf(bodies...)
		case *ir.For:
			t.names[s.Name] = t.of(s.From).and(t.of(s.To))
			t.oneOf(func() {
				t.causes = append(t.causes, cause{edits: t.names[s.Name].cause()})
				for range mostRounds {
					t.block(s.Body)
				}
			}, func() {})
		}
	}
}

// mostRounds is how often a loop is followed. A longer way from one round to another goes by what is kept.
const mostRounds = 2

// oneOf follows some alternatives, each from the same start.
func (t *tracer) oneOf(bodies ...func()) {
	held, causes, store := t.held, t.causes, t.store
	var ends []map[*ir.Var]influence
	var stores []map[string]*form
	for _, body := range bodies {
		t.held, t.causes, t.store = maps.Clone(held), slices.Clone(causes), maps.Clone(store)
		body()
		ends, stores = append(ends, t.held), append(stores, t.store)
	}
	t.held, t.causes, t.store = map[*ir.Var]influence{}, causes, store
	for i, end := range ends {
		for v, f := range end {
			t.held[v] = t.held[v].and(f)
		}
		t.fresh++
		for name, f := range stores[i] {
			if f != store[name] {
				t.store[name] = unknown("assigned "+name, t.fresh)
			}
		}
	}
}

// conditional follows an if. An edit in an earlier arm's condition does nothing to an arm that excludes that.
func (t *tracer) conditional(s *ir.If) {
	edits, holds := t.of(s.Cond).cause(), t.formIn(1, s.Cond)
	keepsWay := hasOneExit(s)
	var own []*big.Int
	ir.Reach(func(e *ir.Expr) {
		if number, ok := t.asks[e.Def]; ok {
			own = append(own, editsIn(number)[""][asValue])
		}
	}, s.Cond)
	t.oneOf(func() {
		for i, c := range t.causes {
			if c.own != nil && same(conjunction(c.holds, holds), known(value.Bool(false))) {
				t.causes[i] = cause{edits: new(big.Int).AndNot(c.edits, c.own), keepsWay: c.keepsWay}
			}
		}
		t.causes = append(t.causes, cause{edits: edits, keepsWay: keepsWay})
		t.block(s.Then)
	}, func() {
		c := cause{edits: edits, keepsWay: keepsWay}
		if own != nil {
			c.own, c.holds = union(own...), holds
		}
		t.causes = append(t.causes, c)
		t.block(s.Else)
	})
}

// hasOneExit reports whether each way through s ends in a goto, and all in the same.
func hasOneExit(s ir.Stmt) bool {
	labels := map[string]bool{}
	ir.WalkStmts([]ir.Stmt{s}, func(s ir.Stmt) {
		if jump, ok := s.(*ir.Goto); ok {
			labels[jump.Label] = true
		}
	})
	return len(labels) == 1 && alwaysJumps(s)
}

func alwaysJumps(s ir.Stmt) bool {
	switch s.(type) {
	case *ir.Goto:
		return true
	case *ir.If, *ir.Either:
		return !slices.ContainsFunc(ir.Blocks(s), func(block *[]ir.Stmt) bool { return !slices.ContainsFunc(*block, alwaysJumps) })
	}
	return false
}

// caused is a value that a statement gives, under the conditions above it.
func (t *tracer) caused(f influence) influence {
	all := union(t.decides)
	for _, c := range t.causes {
		all = union(all, c.edits)
	}
	if all == noEdits {
		return f
	}
	return f.and(influence{"": {asCause: all}})
}

func (t *tracer) write(s *ir.Write) {
	if !s.View.Standard {
		t.names[s.Arg] = t.of(s.Value)
		t.block(s.Model)
	} else if slices.Contains(t.sent, s.View.Var) {
		message := t.of(s.Value)
		if layout.View(s.View.Macro).Access().Index == layout.InValue {
			message = message.at("body").and(message.at("to").whole()) // the link holds only the body
		}
		t.reach(s.View.Var, t.caused(message.and(t.of(s.Index).whole())))
	}
}

func (t *tracer) assign(v *ir.Var, f influence) {
	t.held[v] = t.held[v].and(f)
	if t.shown[t.nameOf(v)] {
		t.reach(v, f)
		return
	}
	later := influence{}
	for part, m := range f {
		later[part] = marks{asValue: m[asValue], asEarlierCause: union(m[asCause], m[asEarlierCause])}
	}
	t.kept[v] = t.kept[v].and(later)
}

func (t *tracer) reach(v *ir.Var, f influence) {
	for part, m := range f {
		to := target{t.nameOf(v), strings.TrimSuffix(part, ".")}
		t.reached[to] = union(t.reached[to], union(m[:]...))
	}
}

// placed is the influence on a value that has f at a path.
func (t *tracer) placed(path []*ir.Expr, f influence) influence {
	for _, key := range slices.Backward(path) {
		if key.Op == ir.OpString {
			f = f.under(key.Str)
		} else {
			f = f.and(t.of(key).whole())
		}
	}
	return f
}

// carriers are the operators whose values hold the parts of so many of their first operands, or of all.
var carriers = map[ir.Op]int{
	ir.OpSet: -1, ir.OpTuple: -1, ir.OpUnion: -1, ir.OpAppend: -1, ir.OpConcat: -1, ir.OpMerge: -1, ir.OpLogAppend: -1, ir.OpLogConcat: -1,
	ir.OpLet: 1, ir.OpMap: 1, ir.OpFunc: 1, ir.OpApply: 1, ir.OpHead: 1, ir.OpTail: 1, ir.OpSubSeq: 1, ir.OpMinus: 1, ir.OpBigUnion: 1,
	ir.OpRemove: 1, ir.OpRemoveAll: 1, ir.OpLogAt: 1, ir.OpLogSlice: 1, ir.OpLogDrop: 1, ir.OpLogTruncate: 1, ir.OpInOrder: 1,
}

// of gives the influence on an expression's value.
func (t *tracer) of(e *ir.Expr) (f influence) {
	switch {
	case e == nil:
		return nil
	case e.Op == ir.OpVar || e.Op == ir.OpOwn:
		return t.held[e.Var].and(t.kept[e.Var])
	case e.Op == ir.OpApply && e.Args[1].Op == ir.OpString:
		return t.of(e.Args[0]).at(e.Args[1].Str)
	case e.Op == ir.OpExcept:
		f = t.of(e.Args[0])
		t.names[e.Bound] = f
		for _, key := range e.Args[2:] {
			if key.Op == ir.OpString {
				t.names[e.Bound] = t.names[e.Bound].at(key.Str)
			}
		}
		return f.and(t.placed(e.Args[2:], t.of(e.Args[1])))
	case e.Op == ir.OpCall || e.Op == ir.OpLambda:
		return t.call(e)
	case e.Op == ir.OpBound:
		f = t.names[e.Bound]
	}
	for _, b := range e.Binders {
		set := t.of(b.Set)
		for _, name := range b.Names {
			t.names[name] = set
		}
		if f = f.and(set.at("")); e.Op == ir.OpFilter || e.Op == ir.OpChoose {
			f = f.and(set)
		}
	}
	for i, arg := range e.Args {
		switch given := t.of(arg); {
		case e.Op == ir.OpRecord:
			f = f.and(given.under(e.Names[i]))
		case i < carriers[e.Op] || carriers[e.Op] < 0, e.Op == ir.OpPair && i == 1, isConditional(e) && (i%2 == 1 || i == len(e.Args)-1):
			f = f.and(given)
		case e.Op == ir.OpLen || e.Op == ir.OpLogLast || e.Op == ir.OpLogBase || e.Op == ir.OpDomain:
			f = f.and(given.at(""))
		default:
			f = f.and(given.whole())
		}
	}
	return f
}

// call gives the influence on a call. All that a recursive operator or a passed one mentions can change all of its value.
func (t *tracer) call(e *ir.Expr) (f influence) {
	d := e.Def
	if number, ok := t.asks[d]; ok {
		return editsIn(number)
	}
	var args []influence
	for _, arg := range e.Args {
		args = append(args, t.of(arg))
	}
	if !d.Recursive && e.Op == ir.OpCall {
		for i, param := range d.Params {
			t.names[param] = args[i]
		}
		return t.of(d.Body)
	}
	var inner []*ir.Bound
	ir.Reach(func(e *ir.Expr) {
		for _, b := range e.Binders {
			inner = append(inner, b.Names...)
		}
		if e.Def != nil {
			inner = append(inner, e.Def.Params...)
		}
		if number, ok := t.asks[e.Def]; ok {
			args = append(args, editsIn(number))
		} else if e.Op == ir.OpVar || e.Op == ir.OpOwn {
			args = append(args, t.of(e))
		} else if e.Op == ir.OpBound && !slices.Contains(inner, e.Bound) {
			args = append(args, t.names[e.Bound])
		}
	}, &ir.Expr{Op: e.Op, Def: d})
	for _, arg := range args {
		f = f.and(arg.whole())
	}
	return f
}
