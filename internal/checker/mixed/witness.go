package mixed

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/fault"
)

// witness looks at the states of one search for those in which an edit matters. It does if a node's next step is
// another with that edit undone, and also another with all undone, since edits may cancel each other.
// A step is another for each target that it leaves otherwise. A variable that differs is followed into later steps.
type witness struct {
	*merger
	verdicts *verdicts
	own      *verdicts // the same, or a copy if what it sees does not count at once
	// isFinal says that the check fails unless this search passes, so that what it sees counts at once.
	isFinal bool
	// hasEnoughNodes is false in a model of one node for many. That shows only an edit that changes nothing stored or replicated.
	hasEnoughNodes bool

	mu        sync.Mutex
	seen      []claim
	moves     []move
	isShown   []bool // by a variable's index
	variables map[string]*ir.Var
	shared    []*ir.Var // the stored variables and the links
	// others has, for each edit and variable, a value that it would have without the edit, by the digest of one that it has.
	// Under undoAll it has the old version's.
	others map[int]map[*ir.Var]map[uint64]value.Value

	read       []*ir.Var        // by the merged program
	isIndexed  map[*ir.Var]bool // as a resource, of which a process reads its own part
	isResource map[*ir.Var]bool // or the labels; any other variable is followed by its values
	tried      map[uint64]bool  // digests of the trials that have been made

	rounds  map[round]bool // those that have been seen to differ
	inVain  map[edit]int   // the trials of later steps since each edit was last seen
	isStale map[claim]bool // the leaves that no longer start that count again

	undo   int          // the number of an edit, undoAll or undoNone
	asked  map[int]bool // the edits that a step has come to
	passed passages     // of the step that is being taken

	gauged    passages // of that step too
	readings  map[reading]readings
	hasVaried map[watch]bool // the gauges that have varied
	isUnsaid  bool           // some of those are still to be reported
	trail     *ir.Var        // lists the watched statements that a step has run

	writers []*watchedWriter
	isField map[string]bool
	forks   map[stop]fork
	// isAdrift says that this trial has another label, which its variables need not fit. Only forks weigh leaves so.
	isAdrift bool
	lingers  map[int]int // for how many more states each edit is tried in any case
}

const undoNone, undoAll = -1, -2

// mostOthers bounds the values of one variable that are followed for one edit.
const mostOthers = 1 << 12

// lingering is for how many states an edit is still tried after a new leaf has been seen. Larger values may have others.
const lingering = 1 << 12

// mostTried bounds the trials that are remembered.
const mostTried = 1 << 20

// The share of an edit's trials that are made is halved after each so many in vain, and at most so often.
const patience, mostHalvings = 1 << 10, 8

// stop is an edit, by its number, and the digest of a label to which it leads a process.
type stop struct {
	number int
	label  uint64
}

// fork is the label at which an edit turns a process aside, and the one to which that would have gone.
type fork struct{ from, other value.Value }

// move is the steps of one process.
type move struct {
	*eval.Action
	self value.Value
}

// witnessOf gives the witness for the models of one configuration, or nil if nothing is left to see in them.
func (cs *changes) witnessOf(models pair[*nodeCode], isFinal, hasEnoughNodes bool) *witness {
	if cs.verdicts.isDone() {
		return nil
	}
	w := &witness{merger: cs.merge(models), verdicts: cs.verdicts, isFinal: isFinal, hasEnoughNodes: hasEnoughNodes}
	if w.own = cs.verdicts; !isFinal {
		w.own = cs.verdicts.copied()
	}
	w.others = map[int]map[*ir.Var]map[uint64]value.Value{}
	w.tried, w.isIndexed = map[uint64]bool{}, map[*ir.Var]bool{}
	w.asked, w.variables = map[int]bool{}, map[string]*ir.Var{}
	w.isUndone = func(number int) bool {
		w.asked[number] = true
		return w.undo == number || w.undo == undoAll
	}
	w.isResource = map[*ir.Var]bool{w.design.PC: true}
	w.lingers, w.forks = map[int]int{}, map[stop]fork{}
	w.inVain, w.rounds = map[edit]int{}, map[round]bool{}
	w.isStale = map[claim]bool{}
	w.readings, w.hasVaried = map[reading]readings{}, map[watch]bool{}
	w.trail = &ir.Var{Name: "statements run", Index: len(w.design.Vars)}
	w.design.Vars = append(w.design.Vars, w.trail)
	w.isResource[w.trail] = true
	w.isField = fieldsOf(w.design)
	w.watchStations()
	machine := eval.New(w.design).Machine()
	for _, p := range w.design.Processes {
		for _, view := range p.Views {
			w.isIndexed[view.Var] = view.Indexed && view.Standard
			w.isResource[view.Var] = view.Standard
		}
		for _, self := range idsOf(models[1], p) {
			w.moves = append(w.moves, move{machine.Instance(p, self), self})
		}
	}
	for _, v := range w.design.Vars {
		if v == w.clock || w.isRelevant(v) {
			w.read = append(w.read, v)
		}
		w.variables[w.nameOf(v)] = v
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
	for _, self := range idsOf(models[1], now.Process) {
		var values pair[value.Value]
		var err error
		for side, v := range s.variable {
			if machine := models[side].machine; err == nil && v.Own == nil {
				values[side], err = machine.Const(v.Init)
			} else if err == nil {
				err = machine.Do(func() { values[side] = machine.ConstOf(atStart(v.Own), v.Process.Self, self) })
			}
			values[side] = value.Keep(values[side])
		}
		switch {
		case err != nil || alike(values[0], values[1]):
		case w.isStoredAtOnce(s) && w.hasEnoughNodes:
			w.report(claim{edit: w.edits[s.number]})
		case w.isStoredAtOnce(s):
		default:
			w.follow(s.number, now, values[1], values[0])
			w.follow(undoAll, now, values[1], values[0])
		}
	}
}

// atStart is e with their initial values in place of the process's variables among its operands.
func atStart(e *ir.Expr) *ir.Expr {
	if e.Op == ir.OpOwn && e.Var.Own != nil && !e.Var.InitIn {
		return atStart(e.Var.Own)
	}
	return withArgs(e, atStart)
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

// wanted gives the targets in which an edit is still to be seen.
func (w *witness) wanted(number int) []target {
	targets := w.verdicts.lacks(w.edits[number])
	if w.isFinal || len(targets) == 0 {
		return targets
	}
	return w.own.lacks(w.edits[number])
}

func (w *witness) report(seen ...claim) {
	w.seen = append(w.seen, seen...)
	for _, c := range seen {
		if c.target.station.demand == differsThere {
			c.target.station.key = 0 // a leaf is news once, and not again for each node and basis
		}
		if !w.isStale[c] {
			delete(w.inVain, c.edit)
		}
		w.isStale[c] = c.target.station.demand == differsThere
	}
	w.own.note(seen...)
}

func (w *witness) see(variables value.Value) value.Value {
	w.mu.Lock()
	defer w.mu.Unlock()
	var wanted []int
	for number := range w.edits {
		if w.lingers[number]--; w.lingers[number] > 0 || len(w.wanted(number)) > 0 {
			wanted = append(wanted, number)
		}
	}
	if wanted != nil {
		for _, m := range w.moves {
			w.try(m, variables.Items(), wanted)
		}
		w.reportGauges(wanted)
	}
	return value.True
}

// viewOf is a digest of what a process can read in a state. Most steps of a search leave that as it was.
func (w *witness) viewOf(state eval.State, self value.Value) uint64 {
	view := self.Digest()
	for _, v := range w.read {
		held := state[v.Index]
		if (v.PerSelf || v == w.clock || w.isIndexed[v]) && held.IsFunc() && !self.IsNone() && held.Index(self) >= 0 {
			held = held.Items()[held.Index(self)]
		}
		view = hashOf("", view, held.Digest())
	}
	return view
}

// isUntried reports whether this is the first call with a key.
func (w *witness) isUntried(key uint64) bool {
	if len(w.tried) >= mostTried {
		clear(w.tried)
	}
	wasTried := w.tried[key]
	w.tried[key] = true
	return !wasTried
}

// isWorthFollowing picks the trials that are made for an edit: all at first, and ever fewer while they show nothing new.
func (w *witness) isWorthFollowing(number int, trial uint64) bool {
	if trial%(1<<min(w.inVain[w.edits[number]]/patience, mostHalvings)) != 0 || !w.isUntried(trial) {
		return false
	}
	w.inVain[w.edits[number]]++
	return true
}

// try looks at what some edits do to one move from one state.
func (w *witness) try(m move, state eval.State, wanted []int) {
	view := w.viewOf(state, m.self)
	var now, old *successors
	var asked map[int]bool
	if w.isUntried(view) {
		clear(w.asked)
		now = w.take(m, state, undoNone)
		asked = maps.Clone(w.asked)
	}
	history := sync.OnceValue(func() *successors {
		then := w.take(m, w.asOld(state, m.self), undoAll)
		if !then.hasFailed {
			w.followValues(undoAll, m, now, then)
		}
		return then
	})
	for _, number := range wanted {
		for v, others := range w.others[number] {
			other, ok := others[ownPart(state, v, m.self).Digest()]
			if !ok || !w.isWorthFollowing(number, hashOf(v.Name, view, uint64(number), other.Digest())) {
				continue
			} else if now == nil {
				now = w.take(m, state, undoNone)
			}
			without := w.take(m, withOwnPart(state, v, m.self, other), undoNone)
			if w.isShown[v.Index] && without.hasFailed {
				continue // stored variables may differ together, and then one alone need not fit the others
			}
			w.isAdrift = v == w.design.PC
			isByData := w.isShown[v.Index] && initial(v) != nil && isEmpty(initial(v))
			if w.weigh(comparison{number, m.self, withoutEdit, isByData}, m, now, without, without) && w.hasLeaves(number) {
				w.weighLeaves(comparison{number, m.self, oldHistory, true}, now, history())
			}
			w.isAdrift = false
		}
		w.tryFork(number, m, state, view)
		// What a constant does in the new version, that version's own checks show. It must be seen while a node is still old.
		if !asked[number] || w.ofConstants[number] && !fault.RunsOld(state[w.clock.Index], m.self) {
			continue
		}
		if old == nil {
			old = w.take(m, state, undoAll)
		}
		if old.shown == now.shown && w.covers(now, old) && w.covers(old, now) {
			if w.hasEnoughNodes {
				by := comparison{number, m.self, oldStep, false}
				w.weighKeys(by, now, old)
				w.weighLeaves(by, now, old)
			}
			continue
		}
		w.followJumps(undoAll, m, now, old)
		if w.weigh(comparison{number, m.self, withoutEdit, false}, m, now, w.take(m, state, number), old) && w.hasLeaves(number) {
			w.weighLeaves(comparison{number, m.self, oldStep, false}, now, old)
			w.weighLeaves(comparison{number, m.self, oldHistory, true}, now, history())
		}
	}
}

// asOld is a state with what the old version would have in a process's variables, as far as that has been followed.
func (w *witness) asOld(state eval.State, self value.Value) eval.State {
	for v, others := range w.others[undoAll] {
		if other, ok := others[ownPart(state, v, self).Digest()]; ok && v != w.design.PC {
			state = withOwnPart(state, v, self, other)
		}
	}
	return state
}

// tryFork weighs the leaves that a move writes, against the step that it would take if the edit had not led it there.
func (w *witness) tryFork(number int, m move, state eval.State, view uint64) {
	pc := w.design.PC
	if pc == nil || !w.hasEnoughNodes {
		return
	}
	f, isAside := w.forks[stop{number, ownPart(state, pc, m.self).Digest()}]
	if !isAside || !w.isUntried(hashOf("fork", view, uint64(number), f.other.Digest())) {
		return
	}
	now, without := w.take(m, state, undoNone), w.take(m, withOwnPart(state, pc, m.self, f.other), undoNone)
	w.weighLeaves(comparison{number, m.self, withoutEdit, false}, now, without)
	whole, hasWhole := w.forks[stop{undoAll, ownPart(state, pc, m.self).Digest()}]
	if hasWhole && w.hasLeaves(number) {
		then := w.take(m, withOwnPart(w.asOld(state, m.self), pc, m.self, whole.other), undoAll)
		w.weighLeaves(comparison{number, m.self, oldHistory, true}, now, then)
		w.extendFork(undoAll, whole, m, now)
	}
	w.extendFork(number, f, m, now)
}

// extendFork notes that a move goes on along the way to which an edit has turned it.
func (w *witness) extendFork(number int, f fork, m move, now *successors) {
	for _, s := range now.all {
		if next := ownPart(s.state, w.design.PC, m.self); !alike(next, f.from) && !alike(next, f.other) {
			w.forks[stop{number, next.Digest()}] = f
		}
	}
}

// weigh compares a move with what it would be without an edit, and without all. It reports whether this model can show that.
func (w *witness) weigh(by comparison, m move, now, without, old *successors) bool {
	number := by.number
	counts := w.hasEnoughNodes || isLocal(now, without)
	if counts {
		w.weighLeaves(by, now, without)
		w.weighKeys(by, now, without)
		for _, t := range w.wanted(number) {
			if t.station.demand == differsThere || t.station.demand.isOfGauge() || !w.differIn(t, now, without) {
				continue
			}
			isElsewhere := t.station != station{} && old.passed[t.station.key] == nil // for another edit
			if isElsewhere || w.differIn(t, now, old) {
				if c := (claim{w.edits[number], t}); t.station.demand != differsForEach || w.isEachSeen(c, now.passed, without.passed) {
					w.report(c)
				}
			}
		}
	}
	w.followJumps(number, m, now, without)
	w.followValues(number, m, now, without)
	return counts
}

// followValues notes the variables that a move leaves otherwise without an edit.
func (w *witness) followValues(number int, m move, now, without *successors) {
	for _, s := range without.all {
		if stays := now.all[len(now.all)-1]; len(without.all) > len(now.all) && !w.has(now, s) {
			for _, v := range w.differences(stays, s) {
				w.follow(number, v, ownPart(stays.state, v, m.self), ownPart(s.state, v, m.self))
			}
		}
	}
	for i, s := range now.all {
		other := without.find(s.shown)
		if other == nil && len(now.all) == len(without.all) {
			other = &without.all[i]
		}
		if other == nil {
			other = &without.all[len(without.all)-1] // which does nothing
		}
		if w.has(without, s) {
			continue
		}
		for _, v := range w.differences(s, *other) {
			w.follow(number, v, ownPart(s.state, v, m.self), ownPart(other.state, v, m.self))
		}
	}
}

// followJumps notes the labels to which a move leads only with an edit, or only without it.
// If the other move has none of its own, the process would have stayed where it is.
func (w *witness) followJumps(number int, m move, now, without *successors) {
	pc := w.design.PC
	if pc == nil {
		return
	}
	labelOf := func(s successor) value.Value { return ownPart(s.state, pc, m.self) }
	onlyOf := func(moved, other *successors) value.Value {
		for _, s := range moved.all {
			if !slices.ContainsFunc(other.all, func(t successor) bool { return alike(labelOf(s), labelOf(t)) }) {
				return labelOf(s)
			}
		}
		return labelOf(moved.all[len(moved.all)-1]) // which does nothing
	}
	if held, other := onlyOf(now, without), onlyOf(without, now); !alike(held, other) {
		w.follow(number, pc, held, other)
		if !w.isAdrift {
			w.forks[stop{number, held.Digest()}] = fork{value.Keep(labelOf(now.all[len(now.all)-1])), value.Keep(other)}
		}
	}
}

// isLocal reports whether a move that differs stores the same, and sends other nodes the same.
func isLocal(now, without *successors) bool {
	own := slices.DeleteFunc(slices.Clone(now.all), func(s successor) bool { return without.find(s.shown) != nil })
	return len(own) > 0 && !slices.ContainsFunc(own, func(s successor) bool {
		return !slices.ContainsFunc(without.all, func(t successor) bool { return s.shared == t.shared })
	})
}

// differIn reports whether two moves can leave different things in a target. One that fails leaves nothing to compare.
func (w *witness) differIn(t target, a, b *successors) bool {
	switch {
	case t.station.demand == isDecided:
		return w.isDecidedIn(t, a, b)
	case t.station != station{}:
		return a.passed.differ(b.passed, t.station.key)
	case t == target{} || a.hasFailed != b.hasFailed || a.shown == b.shown:
		return a.shown != b.shown
	}
	return !maps.Equal(w.changesOf(t, a.all), w.changesOf(t, b.all))
}

// changesOf gives digests of what some successors leave in a target, if that is not what it held before.
func (w *witness) changesOf(t target, all []successor) map[uint64]bool {
	v, path := w.variables[t.variable], t.field
	if v != nil && v.PerSelf && strings.Contains(path, atPosition) {
		path = anyKey + "." + path
	}
	digests := map[uint64]bool{}
	for _, s := range all {
		if v == nil || s.from == nil || s.state[v.Index] == s.from[v.Index] {
			continue
		}
		if digest := digestOf(s.state[v.Index], path); digest != digestOf(s.from[v.Index], path) {
			digests[digest] = true
		}
	}
	return digests
}

// digestOf is one of all that v has at a path of keys, or of v itself without a path. A field is sought through any collections.
func digestOf(v value.Value, path string) (sum uint64) {
	if path == "" {
		return hashOf("", v.Digest())
	} else if kind := v.Kind(); kind != value.KindSeq && kind != value.KindSet && kind != value.KindFunc {
		return 0
	}
	field, rest, _ := strings.Cut(path, ".")
	for i, item := range v.Items() {
		if v.Kind() != value.KindSet && partOf(v.Key(i)) == field && field != anyKey {
			return digestOf(item, rest)
		}
	}
	if field == anyKey {
		path = rest
	} else if strings.HasPrefix(field, atPosition) {
		return 0
	}
	for _, item := range v.Items() {
		sum += digestOf(item, path)
	}
	return sum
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
	all       []successor
	hasFailed bool
	passed    passages
	shown     uint64 // a digest of the set of theirs
}

type successor struct {
	state  eval.State
	from   eval.State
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
	w.passed, w.gauged = passages{}, passages{}
	defer w.readGauges()
	taken := &successors{passed: w.passed}
	add := func(s successor) {
		if taken.find(s.shown) == nil && s.shown != 0 { // to do nothing is always possible
			taken.shown += hashOf("", s.shown)
		}
		taken.all = append(taken.all, s)
	}
	err := m.Successors(state, func(next eval.State) bool {
		s := successor{state: next.Clone(), from: state}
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
		taken.hasFailed = true
	}
	add(successor{state: state})
	return taken
}

// has reports whether a move has a successor like s.
func (w *witness) has(moved *successors, s successor) bool {
	return slices.ContainsFunc(moved.all, func(t successor) bool { return s.shown == t.shown && w.differences(s, t) == nil })
}

// covers reports whether a has each successor of b.
func (w *witness) covers(a, b *successors) bool {
	return !slices.ContainsFunc(b.all, func(s successor) bool { return !w.has(a, s) })
}

// differences gives the variables in which two successors differ.
func (w *witness) differences(s, t successor) (vars []*ir.Var) {
	for i, v := range w.design.Vars {
		if s.state[i] != t.state[i] && !w.isResource[v] && !alike(s.state[i], t.state[i]) {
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
