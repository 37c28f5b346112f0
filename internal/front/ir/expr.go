package ir

import "instep/internal/front/diag"

// Expr is a TLA+ expression. Op says which other fields are set.
type Expr struct {
	Op      Op
	Pos     diag.Pos
	Args    []*Expr
	Int     int64
	Str     string
	Names   []string // fields, sorted by bytes; one for each of Args
	Var     *Var
	Bound   *Bound
	Def     *Def
	Defs    []*Def
	Binders []Binder
	Step    *Step
}

// Binder is `x \in Set`, or `<<x, y>> \in Set` if Tuple. `x, y \in S` is two binders.
type Binder struct {
	Names []*Bound
	Tuple bool
	Set   *Expr // nil if unbounded
}

// Op is the kind of an expression.
type Op uint8

// Leaves and structure.
const (
	OpBool       Op = iota // Int is 0 or 1
	OpInt                  // Int
	OpString               // Str
	OpModelValue           // Str; defaultInitValue is one
	OpVar                  // Var, whole
	OpOwn                  // Var[self], for a PerSelf Var, inside a step or Var.Own
	OpBound                // Bound; applied to Args if it is an operator parameter
	OpCall                 // Def applied to Args; constants too
	OpLambda               // Def, passed as an operator argument
	OpLet                  // Defs, whose bodies may use the names bound around them; Args[0]
	OpIf                   // condition, then, else
	OpCase                 // condition, value, ...; an odd last argument is OTHER
	OpForall               // Binders; Args[0]
	OpExists               // Binders; Args[0]
	OpChoose               // one Binder; Args[0]
	OpSet                  // {Args}
	OpFilter               // {Binder : Args[0]}
	OpMap                  // {Args[0] : Binders}
	OpTuple                // <<Args>>
	OpRecord               // [Names |-> Args]
	OpRecordSet            // [Names : Args]
	OpFunc                 // [Binders |-> Args[0]]
	OpFuncSet              // [Args[0] -> Args[1]]
	OpApply                // Args[0][Args[1]]; r.f has an OpString, f[a, b] an OpTuple
	OpExcept               // [Args[0] EXCEPT ![Args[2]][Args[3]]... = Args[1]], with Bound as @; clauses nest
	OpProduct              // Args[0] \X Args[1] \X ...
)

// Operators of the language and of Naturals, Integers, Sequences, FiniteSets
// and TLC, with their operands in Args. The rest of those modules, and Bags,
// are ordinary definitions.
const (
	OpAnd Op = iota + 32 // any number of operands
	OpOr                 // any number of operands
	OpNot
	OpImplies
	OpEquiv
	OpEq
	OpNe
	OpIn
	OpNotIn
	OpSubsetEq
	OpUnion // \cup
	OpIntersect
	OpMinus    // \
	OpPowerSet // SUBSET
	OpBigUnion // UNION
	OpDomain
	OpBooleans
	OpStrings
	OpNat
	OpInts
	OpAdd
	OpSub
	OpMul
	OpDiv
	OpMod
	OpPow
	OpNeg
	OpLt
	OpLe
	OpGt
	OpGe
	OpRange // ..
	OpSeqSet
	OpLen
	OpAppend
	OpConcat // \o, on strings too
	OpHead
	OpTail
	OpSubSeq
	OpSelectSeq // Args[1] is an OpLambda or an operator parameter
	OpCardinality
	OpIsFiniteSet
	OpPair  // :>
	OpMerge // @@; the left operand wins
	OpPrint // Print(out, val); PrintT(out) is Print(out, TRUE)
	OpAssert
	OpToString
	OpPermutations
	OpSortSeq
	OpTLCGet // with a second argument, TLCGetOrDefault
	OpTLCSet
	OpNative // the operator named Str, which only the model checker implements
)

// Operators of the standard module Instep, which defines each in plain TLA+.
const (
	OpIsInt Op = iota + 96
	OpToInt
	OpFromInt
	OpAddFits
	OpSize
	OpRemove
	OpRemoveAll
	OpBucket
	OpExpect
	OpFingerprint
	OpSha256
	OpClusterSlot
	OpSlotKey
	OpInOrder
	OpNewLog
	OpLogBase
	OpLogLast
	OpLogAt
	OpLogSlice
	OpLogAppend
	OpLogConcat
	OpLogTruncate
	OpLogDrop
	OpPack
	OpUnpack
	OpPackInt
	OpUnpackInt
	OpFlushed // Args[0] is an OpVar or OpOwn of a durable variable
)

// Actions and temporal formulas. [A]_v is lowered to A \/ UNCHANGED v, and
// <<A>>_v to A /\ ~UNCHANGED v.
const (
	OpPrime Op = iota + 128
	OpUnchanged
	OpEnabled
	OpInit       // the algorithm's initial predicate: every Var.Init
	OpNext       // the algorithm's next-state action: any step, or stuttering once every process but the added is "Done"
	OpStep       // the action of Step, taken by the process whose id is Args[0] (no Args if uniprocess)
	OpAlways     // []
	OpEventually // <>
	OpLeadsTo    // ~>
	OpWF         // WF_Args[0](Args[1])
	OpSF         // SF_Args[0](Args[1])
	OpCompose    // Args[0] \cdot Args[1]
)

// OpAgrees is TRUE if Args[0], which package optimise has made, has the value of Args[1], which the design has written.
// Both are tuples of one item. If they differ, that is an error.
// In replay it is TRUE too if Args[1] is beyond a limit of the evaluator.
const OpAgrees Op = 160

// OpDefined is TRUE if Args[0] has a value, and FALSE if evaluating it is an error.
// Int is 1 in the body of TryOr, whose operand may be an operator's parameter.
const OpDefined Op = 161

// Probes, which only the model checker's copy of a design has. Each is TRUE, and Int is its number.
const (
	OpProbe     Op = iota + 192 // is hit when it is evaluated
	OpPathProbe                 // is hit when the step that evaluated it is taken
	// OpDecidingProbe is an OpPathProbe that counts only if the value that it is part of has a say in the step:
	// a name for that value is used, and no other operand of an /\, an \/ or an => settles the result.
	OpDecidingProbe
)

// These say what becomes of the OpDecidingProbes in Args[0], whose value they have.
const (
	// OpGuard blocks its step if that value is Args[1]. They are then hit, and so is the probe Args[2], if there is one.
	OpGuard Op = iota + 200
	// OpLookAhead asks whether another step could be taken. Only those of the guards that block it count.
	OpLookAhead
	// OpHold is the value of a step's name, and Int numbers that name. They count only where an OpRecall passes them.
	OpHold
	// OpRecall is a use of the name with the number Int.
	OpRecall
)

// IsTrace reports whether e is TLCExt's Trace.
func IsTrace(e *Expr) bool { return e.Op == OpNative && e.Str == "Trace" }

// DoneTest is pc[id] = "Done", for a courier that asks about its own node's instance of p.
func DoneTest(pc *Var, p *Process, id *Expr) *Expr {
	label := &Expr{Op: OpApply, Args: []*Expr{{Op: OpVar, Var: pc}, id}}
	return &Expr{Op: OpEq, Str: p.Name, Args: []*Expr{label, {Op: OpString, Str: "Done"}}}
}

// TestsDone gives the name of the process if e is a DoneTest, and otherwise "".
func (e *Expr) TestsDone() string {
	if e.Op != OpEq {
		return ""
	}
	return e.Str
}
