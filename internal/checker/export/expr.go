package export

import (
	"fmt"
	"strconv"
	"strings"

	"instep/internal/front/ir"
)

// scope is a chain of local names, innermost first. The nil scope is the top level.
// Each link names one bound name, one LET definition, a variable's latest value, or self.
type scope struct {
	outer *scope
	meaning
	name string
}

type meaning struct {
	bound *ir.Bound
	def   *ir.Def
	v     *ir.Var
	self  bool
}

func (s *scope) with(m meaning, name string) *scope { return &scope{s, m, name} }

func (s *scope) find(m meaning) (string, bool) {
	for ; s != nil; s = s.outer {
		if s.meaning == m {
			return s.name, true
		}
	}
	return "", false
}

// enter names m inside s.
func (w *writer) enter(s *scope, m meaning, want string) *scope { return s.with(m, w.bind(want)) }

// leave frees the names that inner has beyond outer.
func (w *writer) leave(inner, outer *scope) {
	for ; inner != outer; inner = inner.outer {
		w.release(inner.name)
	}
}

var infix = map[ir.Op]string{
	ir.OpAnd: `/\`, ir.OpOr: `\/`, ir.OpImplies: "=>", ir.OpEquiv: "<=>", ir.OpEq: "=", ir.OpNe: "#",
	ir.OpIn: `\in`, ir.OpNotIn: `\notin`, ir.OpSubsetEq: `\subseteq`, ir.OpUnion: `\cup`, ir.OpIntersect: `\cap`,
	ir.OpMinus: `\`, ir.OpAdd: "+", ir.OpSub: "-", ir.OpMul: "*", ir.OpDiv: `\div`, ir.OpMod: "%", ir.OpPow: "^",
	ir.OpLt: "<", ir.OpLe: "<=", ir.OpGt: ">", ir.OpGe: ">=", ir.OpRange: "..", ir.OpConcat: `\o`,
	ir.OpPair: ":>", ir.OpMerge: "@@", ir.OpProduct: `\X`, ir.OpLeadsTo: "~>", ir.OpCompose: `\cdot`,
}

var prefix = map[ir.Op]string{
	ir.OpNot: "~", ir.OpNeg: "-", ir.OpPowerSet: "SUBSET ", ir.OpBigUnion: "UNION ", ir.OpDomain: "DOMAIN ",
	ir.OpUnchanged: "UNCHANGED ", ir.OpEnabled: "ENABLED ", ir.OpAlways: "[]", ir.OpEventually: "<>",
}

var named = map[ir.Op]string{
	ir.OpBooleans: "BOOLEAN", ir.OpStrings: "STRING", ir.OpNat: "Nat", ir.OpInts: "Int", ir.OpSeqSet: "Seq",
	ir.OpLen: "Len", ir.OpAppend: "Append", ir.OpHead: "Head", ir.OpTail: "Tail", ir.OpSubSeq: "SubSeq",
	ir.OpSelectSeq: "SelectSeq", ir.OpCardinality: "Cardinality", ir.OpIsFiniteSet: "IsFiniteSet",
	ir.OpPrint: "Print", ir.OpAssert: "Assert", ir.OpToString: "ToString", ir.OpPermutations: "Permutations",
	ir.OpSortSeq: "SortSeq", ir.OpTLCGet: "TLCGet", ir.OpTLCSet: "TLCSet",
}

var instepOps = map[ir.Op]string{
	ir.OpFromInt: "FromInt", ir.OpSize: "Size",
	ir.OpRemove: "Remove", ir.OpRemoveAll: "RemoveAll", ir.OpExpect: "Expect", ir.OpNewLog: "NewLog",
	ir.OpLogBase: "LogBase", ir.OpLogLast: "LogLast", ir.OpLogAt: "LogAt", ir.OpLogSlice: "LogSlice",
	ir.OpLogAppend: "LogAppend", ir.OpLogConcat: "LogConcat", ir.OpLogTruncate: "LogTruncate",
	ir.OpLogDrop: "LogDrop", ir.OpFlushed: "Flushed", ir.OpInOrder: "InOrder",
	ir.OpPack: "Pack", ir.OpUnpack: "Unpack", ir.OpPackInt: "PackInt", ir.OpUnpackInt: "UnpackInt",
}

// exactOps are the operators whose definitions in Instep are stand-ins, with which TLC would check another model.
var exactOps = map[ir.Op]string{
	ir.OpIsInt: "IsInt", ir.OpToInt: "ToInt", ir.OpAddFits: "AddFits",
	ir.OpBucket: "Bucket", ir.OpFingerprint: "Fingerprint", ir.OpClusterSlot: "ClusterSlot", ir.OpSlotKey: "SlotKey", ir.OpSha256: "Sha256",
}

func (w *writer) exprs(list []*ir.Expr, s *scope) []string {
	out := make([]string, len(list))
	for i, e := range list {
		out[i] = w.expr(e, s)
	}
	return out
}

// expr gives e on one line, in a form that is safe as any operator's operand.
func (w *writer) expr(e *ir.Expr, s *scope) string {
	switch e.Op {
	case ir.OpForall, ir.OpExists, ir.OpChoose, ir.OpFilter, ir.OpMap, ir.OpFunc:
		return w.quantified(e, s)
	case ir.OpLet:
		return w.let(e, s)
	case ir.OpLambda:
		return w.lambda(e.Def, s)
	case ir.OpExcept:
		return w.except(e, s)
	case ir.OpAlways, ir.OpEventually:
		if text, ok := w.subscripted(e, s); ok {
			return text
		}
	}
	args := w.exprs(e.Args, s)
	if op, ok := infix[e.Op]; ok {
		if len(args) == 0 {
			return boolean(e.Op == ir.OpAnd)
		}
		return "(" + strings.Join(args, " "+op+" ") + ")"
	}
	if op, ok := prefix[e.Op]; ok {
		return "(" + op + args[0] + ")"
	}
	if name, ok := named[e.Op]; ok && (e.Op != ir.OpTLCGet || len(args) == 1) {
		return applied(name, args)
	}
	if name, ok := instepOps[e.Op]; ok {
		w.usesInstep = true
		return applied("Std!"+name, args)
	}
	if name, ok := exactOps[e.Op]; ok {
		w.usesExact = true
		return applied("Exact!"+name, args)
	}
	return w.structure(e, args, s)
}

func boolean(b bool) string { return strings.ToUpper(strconv.FormatBool(b)) }

func (w *writer) structure(e *ir.Expr, args []string, s *scope) string {
	switch e.Op {
	case ir.OpBool:
		return boolean(e.Int != 0)
	case ir.OpInt:
		if e.Int < 0 {
			return fmt.Sprintf("(%d)", e.Int)
		}
		return strconv.FormatInt(e.Int, 10)
	case ir.OpString:
		return quote(e.Str)
	case ir.OpModelValue:
		if w.modelValues[e.Str] == "" {
			w.modelValues[e.Str] = w.global(e.Str)
			w.constants = append(w.constants, e.Str)
		}
		return w.modelValues[e.Str]
	case ir.OpVar:
		return w.variable(e.Var, s)
	case ir.OpOwn:
		return w.variable(e.Var, s) + own(s)
	case ir.OpBound:
		name, ok := s.find(meaning{bound: e.Bound})
		if !ok {
			return w.fail(e.Pos, "cannot export %s, which is used outside its scope", e.Bound.Name)
		}
		if len(args) == 0 {
			return name
		}
		return applied(name, args)
	case ir.OpCall:
		return applied(w.def(e.Def, s), args)
	case ir.OpIf:
		return fmt.Sprintf("(IF %s THEN %s ELSE %s)", args[0], args[1], args[2])
	case ir.OpCase:
		var arms []string
		for ; len(args) >= 2; args = args[2:] {
			arms = append(arms, args[0]+" -> "+args[1])
		}
		if len(args) == 1 {
			arms = append(arms, "OTHER -> "+args[0])
		}
		return "(CASE " + strings.Join(arms, " [] ") + ")"
	case ir.OpSet:
		return "{" + strings.Join(args, ", ") + "}"
	case ir.OpTuple:
		return tuple(args)
	case ir.OpRecord:
		return fields(e.Names, " |-> ", args)
	case ir.OpRecordSet:
		return fields(e.Names, " : ", args)
	case ir.OpFuncSet:
		return "[" + args[0] + " -> " + args[1] + "]"
	case ir.OpApply:
		return args[0] + "[" + args[1] + "]"
	case ir.OpPrime:
		return "(" + args[0] + "')"
	case ir.OpInit:
		return w.initial()
	case ir.OpNext:
		return w.nextState()
	case ir.OpStep:
		return applied(w.step(e.Step), args)
	case ir.OpWF:
		return "WF_" + tuple(args[:1]) + "(" + args[1] + ")"
	case ir.OpSF:
		return "SF_" + tuple(args[:1]) + "(" + args[1] + ")"
	}
	return w.fail(e.Pos, "cannot export this expression")
}

func fields(names []string, separator string, values []string) string {
	if len(names) == 0 {
		return "<<>>"
	}
	for i, name := range names {
		values[i] = identifier(name) + separator + values[i]
	}
	return "[" + strings.Join(values, ", ") + "]"
}

// variable gives v's latest value.
func (w *writer) variable(v *ir.Var, s *scope) string {
	if name, ok := s.find(meaning{v: v}); ok {
		return name
	}
	return w.vars[v.Index]
}

// own gives [self], or nothing in a uniprocess algorithm.
func own(s *scope) string {
	if self, ok := s.find(meaning{self: true}); ok {
		return "[" + self + "]"
	}
	return ""
}

// subscripted restores [][A]_v and <><<A>>_v, the only forms in which TLA+ lets an action be temporal.
func (w *writer) subscripted(e *ir.Expr, s *scope) (string, bool) {
	a := e.Args[0]
	if len(a.Args) != 2 {
		return "", false
	}
	switch last := a.Args[1]; {
	case e.Op == ir.OpAlways && a.Op == ir.OpOr && last.Op == ir.OpUnchanged:
		return "([][" + w.expr(a.Args[0], s) + "]_<<" + w.expr(last.Args[0], s) + ">>)", true
	case e.Op == ir.OpEventually && a.Op == ir.OpAnd && last.Op == ir.OpNot && last.Args[0].Op == ir.OpUnchanged:
		return "(<> <<" + w.expr(a.Args[0], s) + ">>_<<" + w.expr(last.Args[0].Args[0], s) + ">>)", true
	}
	return "", false
}

// binders gives `x \in S, <<y, z>> \in T` and the scope inside them.
func (w *writer) binders(list []ir.Binder, s *scope) (string, *scope) {
	inner := s
	var parts []string
	for _, b := range list {
		var names []string
		for _, n := range b.Names {
			inner = w.enter(inner, meaning{bound: n}, n.Name)
			names = append(names, inner.name)
		}
		part := names[0]
		if b.Tuple {
			part = tuple(names)
		}
		if b.Set != nil {
			part += ` \in ` + w.expr(b.Set, s)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", "), inner
}

var quantifiedForms = map[ir.Op]string{
	ir.OpForall: `(\A %s : %s)`, ir.OpExists: `(\E %s : %s)`, ir.OpChoose: "(CHOOSE %s : %s)",
	ir.OpFilter: "{%s : %s}", ir.OpMap: "{%[2]s : %[1]s}", ir.OpFunc: "[%s |-> %s]",
}

func (w *writer) quantified(e *ir.Expr, s *scope) string {
	binders, inner := w.binders(e.Binders, s)
	defer w.leave(inner, s)
	return fmt.Sprintf(quantifiedForms[e.Op], binders, w.expr(e.Args[0], inner))
}

func (w *writer) except(e *ir.Expr, s *scope) string {
	path := "[" + strings.Join(w.exprs(e.Args[2:], s), "][") + "]"
	usesOld := false
	ir.Walk(e.Args[1], func(x *ir.Expr) bool {
		usesOld = usesOld || x.Op == ir.OpBound && x.Bound == e.Bound
		return !usesOld
	})
	base := w.expr(e.Args[0], s)
	if !usesOld {
		return fmt.Sprintf("[%s EXCEPT !%s = %s]", base, path, w.expr(e.Args[1], s))
	}
	inner := w.enter(s, meaning{bound: e.Bound}, "old")
	defer w.leave(inner, s)
	return fmt.Sprintf("[%s EXCEPT !%s = LET %s == @ IN %s]", base, path, inner.name, w.expr(e.Args[1], inner))
}

func (w *writer) params(d *ir.Def, s *scope) ([]string, *scope) {
	var names []string
	for _, p := range d.Params {
		s = w.enter(s, meaning{bound: p}, p.Name)
		names = append(names, withArity(s.name, p.Arity))
	}
	return names, s
}

func (w *writer) lambda(d *ir.Def, s *scope) string {
	if _, local := s.find(meaning{def: d}); local || d.Recursive {
		return w.def(d, s)
	}
	params, inner := w.params(d, s)
	defer w.leave(inner, s)
	return "LAMBDA " + strings.Join(params, ", ") + " : " + w.expr(d.Body, inner)
}

// recursiveFunction says that d is written f[x \in S] == e, which needs no RECURSIVE.
func recursiveFunction(d *ir.Def) bool {
	return d.Recursive && len(d.Params) == 0 && d.Body.Op == ir.OpFunc
}

// definition gives the two sides of d's ==.
func (w *writer) definition(name string, d *ir.Def, s *scope) (head, body string) {
	if recursiveFunction(d) {
		binders, inner := w.binders(d.Body.Binders, s)
		defer w.leave(inner, s)
		return name + "[" + binders + "]", w.expr(d.Body.Args[0], inner)
	}
	params, inner := w.params(d, s)
	defer w.leave(inner, s)
	return applied(name, params), w.expr(d.Body, inner)
}

func (w *writer) let(e *ir.Expr, s *scope) string {
	inner := s
	var parts []string
	for _, d := range e.Defs {
		inner = w.enter(inner, meaning{def: d}, d.Name)
		if d.Recursive && !recursiveFunction(d) {
			parts = append(parts, "RECURSIVE "+withArity(inner.name, len(d.Params)))
		}
	}
	defer w.leave(inner, s)
	for _, d := range e.Defs {
		head, body := w.definition(w.def(d, inner), d, inner)
		parts = append(parts, head+" == "+body)
	}
	if len(parts) == 0 {
		return w.expr(e.Args[0], s)
	}
	return "(LET " + strings.Join(parts, "  ") + " IN " + w.expr(e.Args[0], inner) + ")"
}

// def names d, and writes it first if it is a top-level definition that has not been written.
func (w *writer) def(d *ir.Def, s *scope) string {
	if name, ok := s.find(meaning{def: d}); ok {
		return name
	}
	top := w.defs[d]
	switch {
	case d.Body == nil:
		return w.fail(d.Pos, "constant %s has no value", d.Name)
	case top == nil:
		top = &topDef{name: w.global(d.Name), declared: recursiveFunction(d)}
		w.defs[d] = top
		head, body := w.definition(top.name, d, nil)
		w.define(head, block{body})
		top.done = true
	case !top.done && !top.declared:
		top.declared = true
		fmt.Fprintf(&w.out, "RECURSIVE %s\n", withArity(top.name, len(d.Params)))
	}
	return top.name
}
