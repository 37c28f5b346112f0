// Package eval is the meaning of a design: it runs steps and evaluates
// expressions on plain TLA+ values, as TLC would.
//
// Expressions are compiled to closures. Every variable and bound name gets a
// fixed slot, so nothing is looked up while running. Operators are inlined, with
// lazy arguments; a recursive one has a compiled copy for each depth. Constant
// parts are computed once. Statements and actions are compiled with their
// continuations, and undo their writes as they backtrack. Intermediate values
// live in an arena, so a successor that the caller does not keep costs no memory.
//
// Closures own their slots, so each goroutine needs its own Machine. Errors
// travel as panics of *Error. Formula, Action and Macro turn them into results.
//
// Most callers need only Program, Machine, Term, Formula and Action. The rest is
// for package replay, which has its own way of running statements but takes the
// meaning of expressions from here:
//
//   - A Compiler turns an expression into Code, and says what is known of it before it runs.
//     Binding, Counter and Form hold the values of a statement's names.
//   - As, Lookup, Length, LogAt and their like are single operators, with their errors.
//   - An Editor changes a variable in place, and a PutBatch postpones its puts.
//     Large values are then held in tables, which the operators can read.
//
// Those do panic with an *Error, so they must run under a Machine's Do, Try or Recover.
package eval

import (
	"fmt"
	"sync"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Error says that a step failed an assertion or that an expression has no value.
type Error struct {
	Pos         diag.Pos
	Msg         string
	Assertion   bool // an assert statement or the Assert operator
	Limit       bool // there may be a value, but it is beyond the evaluator
	Overflow    bool // the value is an integer of more than 64 bits
	Unsupported bool // a Limit that TLC does not have, and so no fault of the design
	isDeep      bool // a Limit of the depth of recursion, which no node has lower
}

func (e *Error) Error() string { return e.Diag().Error() }

// Diag is e as a mistake in the user's input.
func (e *Error) Diag() *diag.Error { return &diag.Error{Pos: e.Pos, Msg: e.Msg} }

// Errorf makes an Error, cutting long values short.
func Errorf(pos diag.Pos, format string, args ...any) *Error {
	for i, a := range args {
		if v, ok := a.(value.Value); ok {
			args[i] = v.Brief(200)
		}
	}
	return &Error{Pos: pos, Msg: fmt.Sprintf(format, args...)}
}

// limitf makes an Error for an expression that is too large or too deep.
func limitf(pos diag.Pos, format string, args ...any) *Error {
	err := Errorf(pos, format, args...)
	err.Limit = true
	return err
}

// State has the value of each of a design's variables, by Var.Index.
type State []value.Value

// Clone makes a lasting copy of s.
func (s State) Clone() State {
	t := make(State, len(s))
	for i, v := range s {
		t[i] = value.Keep(v)
	}
	return t
}

// Program is what the machines of one design share.
type Program struct {
	Design    *ir.Design
	analysis  analysis
	constants sync.Map // *ir.Expr to value.Value
	misses    sync.Map // the set of each Miss
	probes    sync.Map // a probe's number to an *atomic.Bool that says whether it was hit
}

// New prepares to evaluate d.
func New(d *ir.Design) *Program {
	return &Program{Design: d, analysis: analysis{exprs: map[*ir.Expr]summary{}, open: map[*ir.Def]*summary{}}}
}

// Machine evaluates for one goroutine.
type Machine struct {
	// Print, if set, gets the text of each print statement and Print operator.
	Print func(string)
	// Level is the answer to TLCGet("level").
	Level int
	// History, if set, gives the states that lead to the one whose successors are being made, and that one.
	History func() []State
	// Run, if set, answers TLCGet's other questions.
	Run Run
	// Shares, if set before anything is compiled, lets a changed copy of a large value be a table, as it is in replay.
	Shares bool
	// TrustsDigests, if set by then, lets = take collections for equal that remember the same digest, as replay does with edits.
	TrustsDigests bool
	// Registers may be replaced, so that machines of one goroutine share them.
	Registers Registers
	// Uncompared counts the rewritten values that were let pass, since the design's spelling was beyond a limit.
	Uncompared int
	// Assumed, if set, makes Try and TryOr take too deep a recursion for a failure, as a node may. It gets that limit.
	Assumed **Error

	prog      *Program
	arena     *value.Arena
	stack     []value.Value // collections whose size is not yet known
	calls     []openCall    // the recursive calls in progress
	released  int           // the part of the arena's Bulk that was made outside those calls, or by calls that have returned
	pools     map[poolKey]*pool
	operators map[operatorKey]*env
	carried   map[any]*Path          // the deciding probes of a value, by its cell or by the number of its OpHold
	forms     map[*value.Value]*Form // in replay: of the records in slots

	watcher  Watcher
	probed   func(number int)
	chooser  Chooser
	instance *instance
	step     *ir.Step
	action   *ir.Def
	choices  []Choice
	path     Path
	aside    bool // an operand is being evaluated that the design itself would skip
	// asideDepth, if set, is the number of calls in progress at which that operand is taken to have no value.
	asideDepth int
	ahead      *Path // in an OpLookAhead: the probes of the guards that have blocked
}

// Machine makes a machine.
func (p *Program) Machine() *Machine { return p.MachineOn(value.NewArena(1 << 15)) }

// MachineOn makes a machine whose temporary values are in the given arena.
func (p *Program) MachineOn(a *value.Arena) *Machine {
	return &Machine{
		prog: p, arena: a, pools: map[poolKey]*pool{}, operators: map[operatorKey]*env{},
		Registers: Registers{}, forms: map[*value.Value]*Form{}, carried: map[any]*Path{},
	}
}

// height is what must be restored when an error unwinds the closures.
type height struct{ stack, calls int }

func (m *Machine) height() height { return height{len(m.stack), len(m.calls)} }

// caught turns the result of recover into an Error.
func (m *Machine) caught(r any, h height) *Error {
	err, ok := r.(*Error)
	if !ok {
		panic(r)
	}
	for _, call := range m.calls[h.calls:] {
		call.pool.busy--
	}
	if len(m.calls) > h.calls {
		m.released = m.arena.Bulk - m.calls[h.calls].held
	}
	m.stack = m.stack[:h.stack]
	m.calls = m.calls[:h.calls]
	return err
}

// leave is deferred by each entry point.
func (m *Machine) leave(h height, mark int, err *error) {
	m.arena.Release(mark)
	if r := recover(); r != nil {
		*err = m.caught(r, h)
	}
}

// Do runs f, and gives the Error with which it fails. The temporary values that f makes end with it.
func (m *Machine) Do(f func()) (err error) {
	defer m.leave(m.height(), m.arena.Mark(), &err)
	f()
	return nil
}

// Recover takes the result of recover, where none of the machine's code is still running, and makes the
// machine fit to run again. It resumes any panic that is not an *Error.
func (m *Machine) Recover(r any) *Error { return m.caught(r, height{}) }

// Try runs f, and gives None if it fails.
func (m *Machine) Try(f func() value.Value, err **Error) (v value.Value) {
	h := m.height()
	defer func() {
		if r := recover(); r != nil {
			v, *err = value.None, m.caught(r, h)
		}
	}()
	return f()
}

// Const evaluates an expression that mentions no variable.
func (m *Machine) Const(e *ir.Expr) (value.Value, error) {
	return m.Formula(Term{Expr: e}).Value(nil, nil)
}

// Assumes checks the design's assumptions.
func (m *Machine) Assumes() error {
	for _, e := range m.prog.Design.Assumes {
		if ok, err := m.Formula(Term{Expr: e}).Holds(nil, nil); err != nil {
			return err
		} else if !ok {
			return Errorf(e.Pos, "this assumption is false")
		}
	}
	return nil
}

// Init yields each initial state, perhaps more than once, until yield returns
// false. The state is temporary: Clone it to keep it.
func (m *Machine) Init(yield func(State) bool) (err error) {
	defer m.leave(m.height(), m.arena.Mark(), &err)
	e := m.prog.Design.Model.Init
	f := &frame{cur: m.blank(), initial: true}
	Compiler{m: m, frame: f}.action(e, func() bool {
		m.complete(f.cur, e, "the initial predicate")
		return yield(f.cur)
	})()
	return nil
}

func (m *Machine) blank() State {
	s := make(State, len(m.prog.Design.Vars))
	Unset(s)
	return s
}

// Unset empties slots.
func Unset(slots []value.Value) {
	for i := range slots {
		slots[i] = value.None
	}
}

func (m *Machine) complete(s State, e *ir.Expr, what string) {
	for i, v := range s {
		if v.IsNone() {
			panic(Errorf(e.Pos, "%s gives no value to %s", what, m.prog.Design.Vars[i].Name))
		}
	}
}

// Formula is a compiled constant, state function or action.
type Formula struct {
	m    *Machine
	term Term
	// forms has the code for no state, for one and for two.
	forms [3]struct {
		frame *frame
		code  Code
	}
}

// Formula compiles t.
func (m *Machine) Formula(t Term) *Formula { return &Formula{m: m, term: t} }

func (f *Formula) run(s, next State) value.Value {
	form := &f.forms[min(len(s), 1)+min(len(next), 1)]
	if form.frame == nil {
		fr := &frame{}
		if s != nil {
			fr.cur = f.m.blank()
		}
		if next != nil {
			fr.next = f.m.blank()
		}
		form.code = f.m.scope(f.term.Scope, fr).Value(f.term.Expr)
		form.frame = fr
	}
	copy(form.frame.cur, s)
	copy(form.frame.next, next)
	return form.code.Get()
}

// Value evaluates f in s, with next for its primed variables. Either may be nil. The result lasts.
func (f *Formula) Value(s, next State) (v value.Value, err error) {
	defer f.m.leave(f.m.height(), f.m.arena.Mark(), &err)
	return value.Keep(f.run(s, next)), nil
}

// Digest is the digest of f's Value.
func (f *Formula) Digest(s, next State) (h uint64, err error) {
	defer f.m.leave(f.m.height(), f.m.arena.Mark(), &err)
	return f.run(s, next).Digest(), nil
}

// Holds is f's Value, which must be a boolean.
func (f *Formula) Holds(s, next State) (ok bool, err error) {
	defer f.m.leave(f.m.height(), f.m.arena.Mark(), &err)
	return AsBool(f.term.Expr, f.run(s, next)), nil
}

// Action is a compiled next-state relation.
type Action struct {
	m         *Machine
	term      Term
	cur, next State
	direct    bool // next is edited in place, and begins as a copy of cur
	shared    bool // cur is the caller's own
	running   bool
	run       cont
	yield     func(State) bool
}

// Action compiles t: OpNext, OpStep or an action written by hand.
func (m *Machine) Action(t Term) *Action {
	a := &Action{m: m, term: t, cur: m.blank(), next: m.blank()}
	a.direct = t.Expr.Op == ir.OpNext || t.Expr.Op == ir.OpStep
	for _, v := range m.prog.Design.Vars {
		a.direct = a.direct && v.Init != nil
	}
	return a
}

// StepAction compiles one step of the process whose id is self. A uniprocess algorithm ignores self.
func (m *Machine) StepAction(step *ir.Step, self value.Value) *Action {
	t := Term{Expr: &ir.Expr{Op: ir.OpStep, Pos: step.Pos, Step: step}}
	if step.Process.IDs != nil {
		id := &ir.Bound{Name: "self"}
		t.Expr.Args = []*ir.Expr{{Op: ir.OpBound, Pos: step.Pos, Bound: id}}
		t = t.Bind(id, self)
	}
	return m.Action(t)
}

// Share says that Successors will always be given s, which the caller changes in place between
// calls. That spares a copy for each. It must come before the first call.
func (a *Action) Share(s State) {
	a.cur = s
	a.shared = true
}

func (a *Action) compile() cont {
	c := a.m.scope(a.term.Scope, &frame{cur: a.cur, next: a.next, open: true})
	if a.direct {
		return c.algorithm(a.term.Expr, a.next, func() bool { return a.yield(a.next) })
	}
	return c.action(a.term.Expr, func() bool {
		a.m.complete(a.next, a.term.Expr, "the next-state action")
		return a.yield(a.next)
	})
}

// Successors yields each successor of s, perhaps more than once, until yield
// returns false. The successor is temporary: Clone it to keep it. Variables that
// were not assigned are == to those of s. yield may use the machine, but not a.
func (a *Action) Successors(s State, yield func(next State) bool) (err error) {
	m := a.m
	defer m.leave(m.height(), m.arena.Mark(), &err)
	if a.run == nil {
		a.run = a.compile()
	}
	if !a.shared {
		copy(a.cur, s)
	}
	if a.direct {
		copy(a.next, s)
	} else if a.running {
		Unset(a.next) // an error kept the last run from doing that
	}
	a.running = true
	a.yield = yield
	m.instance = nil
	m.step = nil
	m.action = nil
	m.choices = m.choices[:0]
	m.path = m.path[:0]
	m.ahead = nil
	a.run()
	a.running = false
	return nil
}

// Move says how a successor came about.
type Move struct {
	Step     *ir.Step    // nil for stuttering and for actions written by hand
	Self     value.Value // None without a Step, and in a uniprocess algorithm
	Branches []*ir.Branch
	Choices  []Choice // Branches, and what each `with` chose, in order
	Action   *ir.Def  // of a hand-written action: the last operator entered before any conjunction
}

// Choice is an either's Branch, or the Value that a `with` gave to Name.
type Choice struct {
	Branch *ir.Branch
	Name   *ir.Bound
	Value  value.Value
}

// Step is Move().Step.
func (m *Machine) Step() *ir.Step { return m.step }

// Self is Move().Self.
func (m *Machine) Self() value.Value {
	if m.instance == nil {
		return value.None
	}
	return m.instance.self
}

// Move describes the successor that is being yielded or, directly after Successors failed, the failing step.
func (m *Machine) Move() Move {
	move := Move{Step: m.step, Self: m.Self(), Action: m.action}
	for _, c := range m.choices {
		if c.Branch != nil {
			move.Branches = append(move.Branches, c.Branch)
		}
		c.Value = value.Keep(c.Value)
		move.Choices = append(move.Choices, c)
	}
	return move
}
