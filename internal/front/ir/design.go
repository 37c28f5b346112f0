// Package ir is the form in which every back end sees a design: names are
// resolved to pointers, macros, instances and procedures are expanded, the
// configuration is applied, and each label is a Step.
//
// A Design is immutable once lowered, and expressions may be shared. A pass
// that changes a design builds a new one.
package ir

import (
	"time"

	"instep/internal/front/diag"
	"instep/internal/front/value"
)

// Design is a root module, its algorithm and one configuration.
type Design struct {
	Name      string
	Sources   []Source // every file that was read, standard modules included
	Vars      []*Var   // the whole state; Vars[i].Index == i
	PC        *Var     // nil where the PlusCal translation has no pc
	Processes []*Process
	Defs      []*Def // the top-level definitions that the root module can name
	Assumes   []*Expr
	Model     Model
	// Tried has the IFs and CASEs of operators on bags, which have been tried by themselves, so that no check needs to cover them.
	Tried []diag.Pos
}

// Source is the text of one input file.
type Source struct {
	Name, Text string
}

// Model is what the .cfg file asks the model checker to do.
type Model struct {
	// Init and Next are OpInit and OpNext, unless the specification is written by hand.
	// They are nil for a module without variables.
	Init, Next *Expr
	// Fairness is the specification's temporal conjuncts, other than [][Next]_v.
	Fairness          []*Expr
	Invariants        []Named
	Properties        []Named
	Constraints       []Named
	ActionConstraints []Named
	Goals             []Named // formulas that the exploration must reach
	Postconditions    []Named // constant formulas that must hold after the exploration
	Symmetry, View    *Expr   // nil if absent
	Alias             *Expr   // the record that a counterexample shows of each state, or nil
	CheckDeadlock     bool
	// Overrides lists the constants and definitions to which the configuration gives a meaning.
	Overrides []Override
	// Warnings tells of the settings that have no effect.
	Warnings []string
}

// Override is one `Name = value` or `Name <- Other` of a configuration.
type Override struct {
	Name    string
	Pos     diag.Pos
	With    string // the right side's text
	Def     *Def   // what Name now stands for; it has the Pos of the definition that it replaces
	Builtin *Op    // the operator that it replaces, if that is built in
}

// Named is a formula that the configuration names.
type Named struct {
	Name string
	Expr *Expr
}

// Marks are the `\* @name` comments on a declaration.
type Marks struct {
	// Durable (@durable): survives a restart, and a write holds the node's outputs until a flush.
	Durable bool
	// Lazy (@lazy): survives a restart as a durable variable does, but a write
	// asks for no flush and holds nothing. It is a declared split.
	Lazy bool
	// Ghost (@ghost): for properties only; erased from code and recording, and untouched by a crash.
	Ghost bool
	// Status (@status): the running node reports it under its name.
	Status bool
	// Confined (@confined): a block that is confined to it, and may end early, uses no variable without this mark.
	Confined bool
	// Bounded (@bounded): the design limits the work that goes through all of it, so the compiler does not report that.
	Bounded bool
	// Type is the text of an `@type: ...;` comment, and TypePos is where it starts.
	Type    string
	TypePos diag.Pos
	// Doc is the rest of the comments, one line of text for each.
	Doc string
}

// Var is a state variable.
type Var struct {
	Name  string // as the translation names it; unique in the design
	Short string // as the algorithm names it
	Pos   diag.Pos
	Index int
	Marks
	// Process declares the variable. It is nil for globals, pc, stack and procedures' variables.
	Process *Process
	// PerSelf says that the value is a function from process ids to each one's own value.
	PerSelf bool
	// Init is the whole variable's initial value or, if InitIn, the set of them.
	// It may read earlier variables. It is nil for a VARIABLE outside the algorithm.
	Init   *Expr
	InitIn bool
	// Own is, for a variable with a Process, one instance's initial value (or,
	// if InitIn, set), in terms of Process.Self.
	Own *Expr
	// Private says that each node holds its own copy of this global, whatever the settings say.
	Private bool
	// Shown says what a running node reports of the variable, although it is not marked @status.
	Shown Shown
	// Timeout is the period of a timer that the settings do not name.
	Timeout time.Duration
	// Parts is, for a Private global of which plain processes write disjoint parts, a constant set of
	// pairs: a process's id, and the tuple of keys that leads to a part which only its node writes.
	Parts *Expr
	// Summed says that plain processes only add to the sets and integers in this global. If it is Private, its value
	// is thus its initial one, with all that each node has added to its own copy.
	Summed bool
	// Boxes is, for a mailbox, a constant set of such pairs: a reader's id, and a tuple of the key of a box that its node holds.
	Boxes *Expr
	// ByCourier says that it is a function on the ids of the processes that carry the messages of mailboxes.
	ByCourier bool
	// Feeds is, for a durable outbox, the link on which each letter that is appended to it must travel.
	Feeds *Var
	// Refuses says that it is the port of a plain client process. Its Type is that of a request, and a reply is a result or a refusal.
	Refuses bool
	// Asked says that a request chooses the variable's initial value before any step uses it.
	Asked bool
	// FromShare says that a node computes it from its own share of a variable that several write, so a model would give it another value.
	FromShare bool
}

// Shown is how much of a variable a node reports.
type Shown uint8

// The amounts.
const (
	ShowNothing Shown = iota
	ShowAll
	ShowOwnPart // v[self]
)

// Fairness is a process's or a label's.
type Fairness uint8

// The kinds of fairness.
const (
	Unfair Fairness = iota
	Weak
	Strong
)

// Process is one process declaration or archetype instance clause.
// A uniprocess algorithm has one, with no IDs.
type Process struct {
	Name      string
	Archetype string // empty for a plain PlusCal process
	Pos       diag.Pos
	IDs       *Expr  // the set of ids; {e} for `process (P = e)`
	Self      *Bound // self, in Steps and in Var.Own
	Fairness  Fairness
	Added     bool // by the checker; it is never done, and an algorithm ends without it
	Fault     bool // added to make nodes fail
	Locals    []*Var
	// Steps begins with the first label, and ends with this process's copy of each procedure it can call.
	Steps []*Step
	Views []*View
	// Placed says that the settings make nodes of this plain process.
	Placed bool
	// Beside, if set, is the process whose nodes run this one too. The design's text does not have this one.
	Beside *Process
	// TwinOf, if set, is the process of which this is one instance in the design's text. It shares that one's node, Self and Locals.
	TwinOf *Process
	// KeepsLabel says that a restarted node goes on at the label where it was.
	KeepsLabel bool
}

// Declared is the process that the design's text has for p.
func (p *Process) Declared() *Process {
	if p.TwinOf != nil {
		return p.TwinOf
	}
	return p
}

// WithTwins lists p and its twins.
func (d *Design) WithTwins(p *Process) (all []*Process) {
	for _, other := range d.Processes {
		if other.Declared() == p {
			all = append(all, other)
		}
	}
	return all
}

// CanRun reports whether p is compiled, unless the settings list it as only in the model.
func (p *Process) CanRun() bool { return p.Archetype != "" || p.Placed }

// Step is what one label does, atomically. It is enabled only at pc = Label.
type Step struct {
	Label    string // the value of pc
	Doc      string // the comments on the label
	Pos      diag.Pos
	Process  *Process
	Fairness Fairness // with the label's + or - applied
	Body     []Stmt
	// Sites counts the Either, Choose, Read and Write statements in Body, which
	// are numbered in source order. Those inside a Model are not counted.
	Sites int
	// Room has, for each mailbox to which a plain process's step may add, the condition that none of its outboxes is full.
	Room []*Expr
}

// View is one ref parameter of an instance, with a mapping macro on it.
type View struct {
	Param    string // the archetype's name for it
	Pos      diag.Pos
	Var      *Var   // the variable behind it
	Macro    string // the mapping macro's name
	Standard bool   // the macro is the standard module's
	Indexed  bool   // mapped as x[_]
	Depth    int    // how many [_]; above 1, the Index of a Read or Write is the tuple of the keys
}

// Def is an operator, a function definition or a constant with its configured value.
type Def struct {
	Name   string
	Module string
	Pos    diag.Pos
	Marks
	Params []*Bound
	// Body is nil for a constant that the configuration leaves without a value.
	// For f[x \in S] == e it is an OpFunc, which may call f if Recursive.
	Body      *Expr
	Constant  bool // declared by CONSTANT
	Recursive bool
	// Native, if set, says that the evaluator has faster code with the same meaning as Body.
	Native Native
	// Go is the meaning of a NativeGo.
	Go func(value.Value) value.Value
}

// Native names a definition that the evaluator implements by itself.
type Native uint8

// The definitions.
const (
	NativeItems Native = iota + 1 // Items(S): the sequence of a set's elements, in order
	NativeFold                    // Fold(op, base, s): op(... op(op(base, s[1]), s[2]) ..., s[Len(s)])
	NativeGo                      // an operator of one argument that the model checker has added; its Body only stands in for Go
)

// Name is what an expression can name in a scope: a *Bound, or the *Def of a LET.
type Name interface{ name() }

func (*Def) name()   {}
func (*Bound) name() {}

// Bound is a name bound by a parameter list, a quantifier or a statement.
// Each binder has its own, so two with one name are told apart by pointer.
type Bound struct {
	Name  string
	Pos   diag.Pos
	Arity int // above 0 for an operator parameter
}
