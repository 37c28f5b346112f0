package mixed

import (
	"maps"
	"math/big"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
)

// That an edit changes a reply says nothing of what it does to a balance. This file follows each edit through the
// merged program, to all that it can store or send: by way of values, names, conditions, labels and variables,
// from step to step. The way ends at a message, which is the same for a receiver of either version.

// tracer follows the edits.
type tracer struct {
	*merger
	names    map[*ir.Bound]influence
	kept     map[*ir.Var]influence // from one step to another; nil if each is followed by itself
	held     map[*ir.Var]influence // within this one
	causes   []cause
	yields   *ir.Bound // the name that the Read around this statement binds
	assigned *ir.Var   // by this statement
	loops    int       // around it
	sent     []*ir.Var
	reached  map[target]*big.Int

	gauges      map[station]int  // their numbers
	scales      map[int]*big.Int // the gauges that each edit selects or scales
	isInLibrary bool

	computations map[*ir.Expr]int                      // their numbers
	passed       map[*ir.Bound]func(given []influence) // follows the operator that a parameter stands for
	isOpen       map[*ir.Def]bool                      // the recursive operators that are being followed
	route        route                                 // to the expression that is being followed
	outer        map[route]route                       // for each that has been taken

	sourcing  *prover // gives the forms of the sources, in the last pass
	sources   map[writer]provenance
	keying    *prover                 // knows only the keys that byKeys is trying, and so nothing that another round changes
	finer     map[*ir.Bound]influence // as byKeys gives it
	partsLeft int                     // of mostParts

	at       *ir.Step
	arrivals map[*ir.Step]*big.Int // the edits that decide whether a process comes to a step
	repeats  map[branch]*big.Int   // those that decide whether it runs a branch again
	in       branch
	onward   *big.Int // those that this step hands on to the next
	decides  *big.Int // those that this step is run under
}

// cause is a condition above a statement, or one that has been waited for.
type cause struct {
	edits *big.Int
	// own are the edits in the condition itself, if the statement is for when that fails. holds is its form, with
	// an unknown for whether each of them is undone.
	own   *big.Int
	holds *form
	// keepsWay says that the step goes on at one label, whether the condition holds or not.
	keepsWay    bool
	isWaitedFor bool
}

// claims gives each edit of the deployed versions with its targets.
func (m *merger) claims(sent []*ir.Var) *verdicts {
	t := &tracer{merger: m, names: map[*ir.Bound]influence{}, kept: map[*ir.Var]influence{}, sent: sent, reached: map[target]*big.Int{}}
	t.arrivals, t.computations, t.outer = map[*ir.Step]*big.Int{}, map[*ir.Expr]int{}, map[route]route{}
	t.passed, t.isOpen, t.repeats = map[*ir.Bound]func([]influence){}, map[*ir.Def]bool{}, map[branch]*big.Int{}
	t.gauges, t.scales = map[station]int{}, map[int]*big.Int{}
	for _, s := range m.starts {
		if !m.isStoredAtOnce(s) {
			t.kept[s.variable[1]] = editsIn(s.number)
		}
	}
	for size, before := 0, -1; size > before && m.edits != nil; {
		t.pass()
		before, size = size, 0
		for _, f := range t.kept {
			size += f.size()
		}
		for _, edits := range slices.AppendSeq(slices.Collect(maps.Values(t.arrivals)), maps.Values(t.repeats)) {
			size += influence{"": {edits}}.size()
		}
	}
	t.sourcing, t.sources = new(*m.prover), map[writer]provenance{}
	t.sourcing.side, t.sourcing.bound, t.sourcing.calls = 1, map[*ir.Bound]*form{}, map[callKey]*form{}
	t.keying, t.finer = new(*t.sourcing), map[*ir.Bound]influence{}
	t.keying.bound, t.keying.store = map[*ir.Bound]*form{}, map[string]*form{}
	var isMoving map[string]bool
	if slices.ContainsFunc(m.edits, func(e edit) bool { return !e.isForStrings() }) {
		t.pass()
		isMoving = m.moving()
	}
	claims, numbers := map[edit][]target{}, map[edit]int{}
	for number, e := range m.edits {
		claims[e], numbers[e] = []target{{}}, number
		if e.isForStrings() {
			continue
		}
		for to, edits := range t.reached {
			if edits.Bit(number) == 1 {
				claims[e] = append(claims[e], to)
			}
		}
		for g, i := range t.gauges {
			if union(t.scales[number]).Bit(i) == 1 {
				claims[e] = append(claims[e], target{station: g})
			}
		}
	}
	v := &verdicts{
		unseen: claims, settled: map[claim]bool{}, owed: map[edit]map[target]bool{},
		numbers: numbers, leads: t.leads(claims), sources: t.sources, isMoving: isMoving,
	}
	if len(v.sources) > 0 {
		t.addInStep(v.sources)
	}
	return v
}

func (t *tracer) pass() {
	for _, p := range t.design.Processes {
		for _, step := range p.Steps {
			t.step(step)
		}
	}
}

func (t *tracer) step(step *ir.Step) {
	clear(t.store)
	t.held, t.causes = map[*ir.Var]influence{}, nil
	t.at, t.decides, t.onward = step, t.arrivals[step], t.arrivals[step]
	if t.storesOrSends(step) {
		t.onward = nil
	}
	t.route, t.in = routeOf(step), branch{step: step}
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

// jump makes the conditions above a goto those of the step that it leads to. If this step can be run again
// instead, they are also its own, but for its other branches, which are only put off.
func (t *tracer) jump(label string) {
	all, unwaited := noEdits, noEdits
	for _, c := range t.causes {
		if !c.keepsWay {
			all = union(all, c.edits)
		}
		if !c.keepsWay && !c.isWaitedFor {
			unwaited = union(unwaited, c.edits)
		}
	}
	for _, to := range t.at.Process.Steps {
		if to.Label == label && to != t.at {
			t.arrivals[to] = union(t.arrivals[to], t.onward, all)
		}
	}
	if canRepeat(t.at) {
		for _, b := range []branch{{t.at, 0}, t.in} {
			t.repeats[b] = union(t.repeats[b], unwaited)
		}
	}
}

// branch is one of the outermost eithers of a step, by its route, or with 0 the rest of the step.
type branch struct {
	step  *ir.Step
	route route
}

func canRepeat(step *ir.Step) (can bool) {
	ir.WalkStmts(step.Body, func(s ir.Stmt) {
		jump, ok := s.(*ir.Goto)
		can = can || ok && jump.Label == step.Label
	})
	return can || ir.RunsOff(step.Body)
}

func (t *tracer) block(body []ir.Stmt) {
	outer := t.route
	if t.kept == nil {
		body = t.asArms(body)
	}
	for _, s := range body {
		given := t.onStatement(s, outer)
		if t.sourcing != nil {
			t.noteSource(s)
		}
		switch s := s.(type) {
		case *ir.Let:
			t.names[s.Name] = given[0]
		case *ir.Choose:
			t.names[s.Name] = given[0].item()
		case *ir.Yield:
			t.names[t.yields] = t.names[t.yields].and(t.caused(given[0]))
		case *ir.Goto:
			t.jump(s.Label)
		case *ir.Await:
			t.causes = append(t.causes, cause{edits: given[0].cause(), isWaitedFor: true})
		case *ir.Assign:
			t.assign(s, given)
			t.passOver([]ir.Stmt{s})
		case *ir.Read:
			t.names[s.Into] = given[0].whole().and(ofState)
			if t.yields = s.Into; !s.View.Standard {
				t.block(s.Model)
			}
		case *ir.Write:
			t.write(s, given[0], given[1])
		case *ir.If:
			t.route = outer
			t.conditional(s, given[0].cause())
		case *ir.Either:
			t.route = outer
			var bodies []func()
			in := t.in
			for i, b := range s.Branches {
				bodies = append(bodies, func() {
					if t.in = in; in.route == 0 {
						t.in.route = outer.via(s.Pos, uint64(i))
					}
					t.block(b.Body)
				})
			}
			t.oneOf(bodies...)
			t.in = in
		case *ir.For:
			t.route = outer
			t.names[s.Name] = given[0].and(given[1]).index()
			t.oneOf(func() {
				t.causes = append(t.causes, cause{edits: t.names[s.Name].cause()})
				t.loops++
				for range mostRounds {
					t.block(s.Body)
				}
				t.loops--
			}, func() {})
		}
	}
	t.route = outer
}

// onStatement enters s, and gives the influences on its operands.
func (t *tracer) onStatement(s ir.Stmt, outer route) (given []influence) {
	t.route = t.goInto(outer, outer.to(s))
	_, isLet := s.(*ir.Let)
	t.assigned = nil
	if assign, ok := s.(*ir.Assign); ok {
		if t.assigned = assign.Var; t.loops > 0 && len(assign.Path) > 0 {
			t.forEach(assign.Value)
		}
	}
	for i, e := range operandsOf(s) {
		if given = append(given, t.of(*e)); !isLet {
			t.station(*e, given[i].flowing(), differs)
		}
	}
	return given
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
			if slices.ContainsFunc(ends, func(other map[*ir.Var]influence) bool { _, isAssigned := other[v]; return !isAssigned }) {
				t.held[v] = t.held[v].and(t.kept[v])
			}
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
func (t *tracer) conditional(s *ir.If, edits *big.Int) {
	holds := t.formIn(1, s.Cond)
	keepsWay := hasOneExit(s)
	var own []*big.Int
	ir.Reach(func(e *ir.Expr) {
		if number, ok := t.asks[e.Def]; ok {
			own = append(own, only(number))
		}
	}, s.Cond)
	t.oneOf(func() {
		for i, c := range t.causes {
			if c.own != nil && same(conjunction(c.holds, t.formIn(1, t.undoing(s.Cond, c.own))), known(value.Bool(false))) {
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

// undoing is e where only some edits can be undone. The others have claims of their own.
func (t *tracer) undoing(e *ir.Expr, edits *big.Int) *ir.Expr {
	if number, ok := t.asks[e.Def]; ok && edits.Bit(number) == 0 {
		return &ir.Expr{Op: ir.OpBool}
	}
	return withArgs(e, func(arg *ir.Expr) *ir.Expr { return t.undoing(arg, edits) })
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

// conditions gives the edits that decide whether this statement is run.
func (t *tracer) conditions(withWaits bool) marks {
	all := union(t.decides, t.repeats[t.in])
	for _, c := range t.causes {
		if withWaits || !c.isWaitedFor {
			all = union(all, c.edits)
		}
	}
	return marks{asCause: all, asChoice: all}
}

// caused is a value that a statement gives, under the conditions above it.
func (t *tracer) caused(f influence) influence {
	conditions := t.conditions(true)
	return t.scaled(f, conditions.edits()).decidedBy(conditions, nil).and(influence{"": conditions})
}

func (t *tracer) write(s *ir.Write, message, index influence) {
	if !s.View.Standard {
		t.names[s.Arg] = message
		t.block(s.Model)
	} else if slices.Contains(t.sent, s.View.Var) {
		if layout.View(s.View.Macro).Access().Index == layout.InValue {
			message = message.at("body").and(message.at("to").whole()) // the link holds only the body
		}
		t.reach(s, s.View.Var, t.caused(message.and(index.whole())), false)
	}
}

func (t *tracer) valueOf(v *ir.Var) influence {
	f, isAssigned := t.held[v]
	if !isAssigned {
		f = t.kept[v]
	}
	if v.Durable || v.Lazy {
		f = f.choosing(noChoices)
	}
	return f.and(ofState)
}

func (t *tracer) assign(s *ir.Assign, given []influence) {
	v, before := s.Var, t.valueOf(s.Var)
	for _, operand := range given {
		t.scaled(operand, union(t.conditions(true).edits(), influence(nil).placed(s.Path, given[1:]).cause()))
	}
	if !t.accumulates(s) && t.isIn(0, t.nameOf(v)) { // a new variable has no old value to differ from
		given[0] = given[0].and(influence{"": {asValue: t.conditions(false)[asCause]}})
	}
	under := func(conditions marks) influence {
		return given[0].and(influence{"": conditions}).placed(s.Path, given[1:]).decidedBy(conditions, before)
	}
	f := under(t.conditions(true))
	if t.held[v] = f; len(s.Path) > 0 {
		t.held[v] = f.and(before)
	}
	// A wait only puts off progress in stored data, as a slow node would. One that sets a flag or a rate may do more.
	isProgress := t.shown[t.nameOf(v)] && !ir.DependsOnlyOn(s.Value)
	isSent := slices.Contains(t.sent, v)
	if !isSent && t.kept != nil {
		t.kept[v] = t.kept[v].and(under(t.conditions(!isProgress)).lasting(t.isCollection(v)))
	}
	if t.shown[t.nameOf(v)] {
		t.reach(s, v, f, !isSent)
	} else {
		t.reachBy(s, target{}, t.conditions(true).edits())
	}
}

// accumulates reports whether s adds to a stored count, or fills a stored collection. An edit that decides whether it
// is run changes how far that has come. Any other variable then differs as a value does, since it may be a rate.
func (t *tracer) accumulates(s *ir.Assign) bool {
	isCount := isSum(s.Value) && slices.Contains(ir.Mentions(s.Value), s.Var)
	return isCount && t.shown[t.nameOf(s.Var)] || t.isCollection(s.Var)
}

// isCollection reports whether v is stored, and starts empty.
func (t *tracer) isCollection(v *ir.Var) bool {
	return t.shown[t.nameOf(v)] && initial(v) != nil && isEmpty(initial(v))
}

// reach makes a target of each part. Positions count only if v is the value itself, and not a resource that holds it somewhere.
func (t *tracer) reach(s ir.Stmt, v *ir.Var, f influence, isValue bool) {
	conditions := t.conditions(true).edits()
	for part, m := range f {
		if m.edits() == noEdits {
			continue
		}
		keys := strings.Split(strings.TrimSuffix(part, "."), ".")
		isPosition := func(key string) bool { return strings.HasPrefix(key, atPosition) }
		hasPlaces := isValue && slices.ContainsFunc(keys, isPosition)
		keys = slices.DeleteFunc(keys, func(key string) bool { return key == fieldNames || !hasPlaces && (key == anyKey || isPosition(key)) })
		to := target{variable: t.nameOf(v), field: strings.Join(keys, ".")}
		t.reached[to] = union(t.reached[to], m.edits())
		t.reachBy(s, to, new(big.Int).And(m.edits(), conditions))
	}
}
