package mixed

import (
	"maps"
	"slices"
	"sync"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/fault"
)

// verdicts says of each edit of the deployed design whether a search has seen it matter.
type verdicts struct {
	mu     sync.Mutex
	unseen map[edit]bool
}

func (v *verdicts) lacks(e edit) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.unseen[e]
}

func (v *verdicts) note(seen ...edit) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, e := range seen {
		delete(v.unseen, e)
	}
}

// places says where the unseen edits are.
func (v *verdicts) places() (places []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for e := range v.unseen {
		places = append(places, e.String())
	}
	return slices.Compact(slices.Sorted(slices.Values(places)))
}

// witness looks at the states of one search for those in which an edit matters. It does if a node's next step is
// another with that edit undone, and also another with all undone, since edits may cancel each other.
// A step is another if what it stores or sends is. If only a volatile variable differs, that is followed until it does.
type witness struct {
	*merger
	verdicts *verdicts
	// isFinal says that the check fails unless this search passes, so that what it sees counts at once.
	isFinal bool
	// hasEnoughNodes is false in a model of one node for many. That shows only an edit that changes nothing stored or replicated.
	hasEnoughNodes bool

	mu      sync.Mutex
	seen    []edit
	moves   []move
	isShown []bool    // by a variable's index
	shared  []*ir.Var // the stored variables and the links
	// others has, for each edit and variable, a value that it would have without the edit, by the digest of one that it has.
	others map[int]map[*ir.Var]map[uint64]value.Value

	undo  int          // the number of an edit, undoAll or undoNone
	asked map[int]bool // the edits that a step has come to
}

const undoNone, undoAll = -1, -2

// mostOthers bounds the values of one variable that are followed for one edit.
const mostOthers = 1 << 12

// move is the steps of one process.
type move struct {
	*eval.Action
	self value.Value
}

// witnessOf gives the witness for the models of one configuration, or nil if nothing is left to see in them.
func (cs *changes) witnessOf(models pair[*nodeCode], isFinal, hasEnoughNodes bool) *witness {
	if cs.verdicts.places() == nil {
		return nil
	}
	w := &witness{merger: cs.merge(models), verdicts: cs.verdicts, isFinal: isFinal, hasEnoughNodes: hasEnoughNodes}
	w.others = map[int]map[*ir.Var]map[uint64]value.Value{}
	w.asked = map[int]bool{}
	w.isUndone = func(number int) bool {
		w.asked[number] = true
		return w.undo == number || w.undo == undoAll
	}
	machine := eval.New(w.design).Machine()
	for _, p := range w.design.Processes {
		for _, self := range idsOf(models[1], p) {
			w.moves = append(w.moves, move{machine.Instance(p, self), self})
		}
	}
	for _, v := range w.design.Vars {
		w.isShown = append(w.isShown, w.shown[w.nameOf(v)])
	}
	w.shared = slices.DeleteFunc(slices.Clone(w.design.Vars), func(v *ir.Var) bool {
		return !v.Durable && !v.Lazy && !slices.Contains(models[1].links, v)
	})
	for _, s := range w.starts {
		w.compareStarts(s, models)
	}
	return w
}

func idsOf(code *nodeCode, p *ir.Process) []value.Value {
	if p == nil || p.IDs == nil {
		return []value.Value{value.None}
	}
	ids, _ := code.evaluate(p.IDs)
	return ids.Items()
}

// compareStarts sees a changed initial value of a stored variable that steps assign. Any other must be followed.
func (w *witness) compareStarts(s start, models pair[*nodeCode]) {
	now := s.variable[1]
	isAssigned := false
	for _, step := range models[1].steps {
		ir.WalkModels(step.Body, func(s ir.Stmt) {
			a, ok := s.(*ir.Assign)
			isAssigned = isAssigned || ok && a.Var == now
		})
	}
	for _, self := range idsOf(models[1], now.Process) {
		var values pair[value.Value]
		var err error
		for side, v := range s.variable {
			if machine := models[side].machine; err == nil && v.Own == nil {
				values[side], err = machine.Const(v.Init)
			} else if err == nil {
				err = machine.Do(func() { values[side] = machine.ConstOf(v.Own, v.Process.Self, self) })
			}
			values[side] = value.Keep(values[side])
		}
		switch {
		case err != nil || alike(values[0], values[1]):
		case now.InitIn || isAssigned && w.shown[w.nameOf(now)]:
			w.report(s.number, w.hasEnoughNodes)
		default:
			w.follow(s.number, now, values[1], values[0])
		}
	}
}

// watch makes a mixed model show its states to w. It leaves out those from which the search does not go on.
func (w *witness) watch(mixed *ir.Design, versions *ir.Var) {
	state := &ir.Expr{Op: ir.OpTuple}
	for _, v := range w.design.Vars {
		held := &ir.Expr{Op: ir.OpBool}
		if i := slices.IndexFunc(mixed.Vars, func(other *ir.Var) bool { return other.Name == v.Name }); i >= 0 {
			held = &ir.Expr{Op: ir.OpVar, Var: mixed.Vars[i]}
		}
		state.Args = append(state.Args, held)
	}
	state.Args[w.clock.Index] = &ir.Expr{Op: ir.OpVar, Var: versions} // the merged program reads nothing from it
	goesOn := operation(ir.OpAnd, &ir.Expr{Op: ir.OpBool, Int: 1})
	for _, c := range mixed.Model.Constraints {
		goesOn.Args = append(goesOn.Args, c.Expr)
	}
	mixed.Model.Invariants = append(slices.Clip(mixed.Model.Invariants),
		ir.Named{Name: "EditsAreWatched", Expr: operation(ir.OpImplies, goesOn, fault.Native("Watch", w.see, state))})
}

func (w *witness) isWanted(number int) bool {
	return w.verdicts.lacks(w.edits[number]) && !slices.Contains(w.seen, w.edits[number])
}

func (w *witness) report(number int, counts bool) {
	if !counts {
		return
	}
	w.seen = append(w.seen, w.edits[number])
	if w.isFinal {
		w.verdicts.note(w.edits[number])
	}
}

func (w *witness) see(variables value.Value) value.Value {
	w.mu.Lock()
	defer w.mu.Unlock()
	var wanted []int
	for number := range w.edits {
		if w.isWanted(number) {
			wanted = append(wanted, number)
		}
	}
	if wanted != nil {
		for _, m := range w.moves {
			w.try(m, variables.Items(), wanted)
		}
	}
	return value.True
}

// try looks at what some edits do to one move from one state.
func (w *witness) try(m move, state eval.State, wanted []int) {
	clear(w.asked)
	now := w.take(m, state, undoNone)
	asked := maps.Clone(w.asked)
	var old *successors
	for _, number := range wanted {
		for v, others := range w.others[number] {
			if other, ok := others[ownPart(state, v, m.self).Digest()]; ok {
				w.weigh(number, m, now, w.take(m, withOwnPart(state, v, m.self, other), undoNone))
			}
		}
		// What a constant does in the new version, that version's own checks show. It must be seen while a node is still old.
		if !asked[number] || w.ofConstants[number] && !fault.RunsOld(state[w.clock.Index], m.self) {
			continue
		}
		if old == nil {
			old = w.take(m, state, undoAll)
		}
		if old.shown == now.shown && w.unmatched(now, old) == nil && w.unmatched(old, now) == nil {
			continue
		}
		if without := w.take(m, state, number); without.shown == now.shown || old.shown != now.shown {
			w.weigh(number, m, now, without)
		}
	}
}

// weigh compares a move with what it would be without an edit.
func (w *witness) weigh(number int, m move, now, without *successors) {
	if now.shown != without.shown {
		own := slices.DeleteFunc(slices.Clone(now.all), func(s successor) bool { return without.find(s.shown) != nil })
		isLocal := len(own) > 0 && !slices.ContainsFunc(own, func(s successor) bool {
			return !slices.ContainsFunc(without.all, func(t successor) bool { return s.shared == t.shared })
		})
		w.report(number, w.hasEnoughNodes || isLocal)
		return
	}
	for _, s := range w.unmatched(now, without) {
		other := without.find(s.shown)
		for _, v := range w.differences(s, *other) {
			w.follow(number, v, ownPart(s.state, v, m.self), ownPart(other.state, v, m.self))
		}
	}
}

// follow notes that without an edit, v could be other where it is held.
func (w *witness) follow(number int, v *ir.Var, held, other value.Value) {
	if w.others[number] == nil {
		w.others[number] = map[*ir.Var]map[uint64]value.Value{}
	}
	if w.others[number][v] == nil {
		w.others[number][v] = map[uint64]value.Value{}
	}
	if others := w.others[number][v]; len(others) < mostOthers && !alike(held, other) {
		others[held.Digest()] = value.Keep(other)
	}
}

// successors is all that a move can do in one state.
type successors struct {
	all   []successor
	shown uint64 // a digest of the set of theirs
}

type successor struct {
	state  eval.State
	shown  uint64 // a digest of what it stores and sends
	shared uint64 // of as much of that as is stored, or goes to another node
}

func (s *successors) find(shown uint64) *successor {
	if i := slices.IndexFunc(s.all, func(next successor) bool { return next.shown == shown }); i >= 0 {
		return &s.all[i]
	}
	return nil
}

func (w *witness) take(m move, state eval.State, undo int) *successors {
	w.undo = undo
	taken := &successors{}
	add := func(s successor) {
		if taken.find(s.shown) == nil && s.shown != 0 { // to do nothing is always possible
			taken.shown += hashOf("", s.shown)
		}
		taken.all = append(taken.all, s)
	}
	err := m.Successors(state, func(next eval.State) bool {
		s := successor{state: next.Clone()}
		for i, v := range w.design.Vars {
			if next[i] != state[i] && w.isShown[i] && !alike(next[i], state[i]) {
				s.shown += hashOf(v.Name, next[i].Digest())
				if slices.Contains(w.shared, v) {
					s.shared += hashOf(v.Name, next[i].Digest())
				}
			}
		}
		add(s)
		return true
	})
	if err != nil {
		add(successor{state: state, shown: 1})
	}
	add(successor{state: state})
	return taken
}

// unmatched gives the successors of a that b lacks, although it has one that stores and sends the same.
func (w *witness) unmatched(a, b *successors) (own []successor) {
	for _, s := range a.all {
		if !slices.ContainsFunc(b.all, func(t successor) bool { return s.shown == t.shown && w.differences(s, t) == nil }) {
			own = append(own, s)
		}
	}
	return own
}

// differences gives the volatile variables in which two successors differ.
func (w *witness) differences(s, t successor) (vars []*ir.Var) {
	for i, v := range w.design.Vars {
		if s.state[i] != t.state[i] && !w.isShown[i] && !alike(s.state[i], t.state[i]) {
			vars = append(vars, v)
		}
	}
	return vars
}

// ownPart is what the process self holds of v.
func ownPart(state eval.State, v *ir.Var, self value.Value) value.Value {
	if whole := state[v.Index]; v.PerSelf && whole.IsFunc() {
		if own, ok := whole.Get(self); ok {
			return own
		}
	}
	return state[v.Index]
}

func withOwnPart(state eval.State, v *ir.Var, self, own value.Value) eval.State {
	changed := slices.Clone(state)
	if !v.PerSelf {
		changed[v.Index] = own
	} else if whole := state[v.Index]; whole.IsFunc() && whole.Index(self) >= 0 {
		var keys []value.Value
		for i := range whole.Len() {
			keys = append(keys, whole.Key(i))
		}
		values := slices.Clone(whole.Items())
		values[whole.Index(self)] = own
		changed[v.Index] = value.Func(keys, values)
	}
	return changed
}
