package ir

import "instep/internal/front/diag"

// Stmt is a statement of a step. Statements run in order, each sees the writes
// before it, and a name stays bound to the end of the list that binds it. A
// false Await abandons the path. A Goto ends the step; so does the end of Body.
type Stmt interface {
	Position() diag.Pos
	Origin() *At
}

// At is where a statement comes from.
type At struct {
	Pos   diag.Pos
	Macro *MacroCall // the innermost, or nil
}

// Origin implements Stmt.
func (a *At) Origin() *At { return a }

// Position implements Stmt.
func (a At) Position() diag.Pos { return a.Pos }

// Await is a guard.
type Await struct {
	At
	Cond *Expr
}

// Assert fails the step if Cond is false.
type Assert struct {
	At
	Cond *Expr
}

// Print shows a value.
type Print struct {
	At
	Value *Expr
}

// If runs one of two lists.
type If struct {
	At
	Cond       *Expr
	Then, Else []Stmt
	// Observes says that it is the test which Try has put before a statement that OnlyObserves. It is left out with that one.
	Observes bool
}

// Either runs any one branch.
type Either struct {
	At
	Site     int
	Branches []Branch
}

// Branch is one alternative of an Either.
type Branch struct {
	Name string // the macro's name if the branch is one macro call, else empty
	Pos  diag.Pos
	Body []Stmt
}

// For runs Body once for each integer in From..To, in order, with Name bound to it. The bounds
// are evaluated once. Body has one way through it: it does not wait, choose, read a resource or jump.
type For struct {
	At
	Name     *Bound
	From, To *Expr
	Body     []Stmt
}

// Let is `with x = e`. The value is e's at this point; if e cannot be
// evaluated, that is an error only where the name is used.
type Let struct {
	At
	Name  *Bound
	Value *Expr
}

// Choose is `with x \in S`.
type Choose struct {
	At
	Site int
	Name *Bound
	Set  *Expr
}

// Goto sets the process's pc and ends the step. Label is a Step's, "Done" or "Error".
type Goto struct {
	At
	Label string
}

// Cut is `Cut()`: a point at which the split model lets other steps run.
type Cut struct{ At }

// Assign is one assignment. `a := x || b := y` is lowered to Lets and then Assigns.
// Path and Args are evaluated before anything changes. As with EXCEPT, a path
// that leaves a function's domain changes nothing in the model; a node stops there.
type Assign struct {
	At
	Var *Var
	// Own says that the target is Var[self], for a PerSelf variable; Path follows that.
	Own  bool
	Path []*Expr // keys; a field is an OpString
	// Value is the right-hand side as written. Edit and Args say the same as a change to the target.
	// Value is nil in an edit that package optimise has made for the generator.
	Value *Expr
	Edit  Edit
	Args  []*Expr
}

// Edit is the way in which an Assign changes its target, x below.
type Edit uint8

// The edits, with their Args. The numbers are part of the digest.
const (
	EditSet         Edit = iota // v: x := v
	EditCopy                    // y: x := y, where y is an OpVar or OpOwn
	EditPut                     // k, v: x := (k :> v) @@ x
	EditMerge                   // f: x := f @@ x
	EditRemove                  // k: x := Remove(x, k)
	EditRemoveAll               // S: x := RemoveAll(x, S)
	EditAppend                  // v: x := Append(x, v)
	EditConcat                  // s: x := x \o s
	EditTail                    // x := Tail(x)
	EditSubSeq                  // m, n: x := SubSeq(x, m, n)
	EditUnion                   // S: x := x \cup S
	EditMinus                   // S: x := x \ S
	EditLogAppend               // v: x := LogAppend(x, v)
	EditLogConcat               // s: x := LogConcat(x, s)
	EditLogTruncate             // i: x := LogTruncate(x, i)
	EditLogDrop                 // i: x := LogDrop(x, i)
)

// Read is one mention of a mapped resource. It binds Into.
type Read struct {
	At
	Site  int
	View  *View
	Index *Expr // nil unless the view is indexed
	Into  *Bound
	// Model is the macro's read block, expanded. Each path through it ends in a
	// Yield, and the step goes on after the Read. Compiled code calls the resource instead.
	Model []Stmt
}

// Yield gives the enclosing Read its value and leaves its Model.
type Yield struct {
	At
	Value *Expr
}

// Write is an assignment to a mapped resource.
type Write struct {
	At
	Site  int
	View  *View
	Index *Expr // nil unless the view is indexed
	Value *Expr
	// Model is the macro's write block, expanded, with its yield as an Assign.
	// In it, Arg stands for Value as it was when the Write began.
	Arg   *Bound
	Model []Stmt
}
