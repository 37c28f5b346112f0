package gogen

import (
	"cmp"
	"fmt"
	"go/token"
	"slices"
	"strconv"
	"strings"

	"instep/internal/ir"
	"instep/internal/types"
)

func (w *writer) exprs(all []*types.Expr, compile func(*types.Expr) string) []string {
	out := make([]string, len(all))
	for i, e := range all {
		out[i] = compile(e)
	}
	return out
}

// keep is expr for a value that must outlast edits of the variables that it came from.
func (w *writer) keep(e *types.Expr) string {
	switch e.Op {
	case ir.OpRecord, ir.OpTuple:
		return w.construct(e, w.keep)
	case ir.OpSet, ir.OpPair, ir.OpFunc, ir.OpFilter, ir.OpMap, ir.OpRange, ir.OpDomain, ir.OpNewLog, ir.OpBucket, types.OpFail:
		return w.expr(e)
	}
	if holds(e.Type, w.edited) && e.Op != types.OpEdit && e.Op != ir.OpCall {
		types.Walk(func(source *types.Expr) {
			if source.Op == ir.OpVar && holds(source.Type, w.edited) && (source == e || e.Op == ir.OpSubSeq || e.Op == ir.OpLogSlice) {
				w.notef(w.pos, "%s is shared here, so its next edit may copy a part of it", source.Var.Short)
			}
		}, e)
	}
	return w.share(w.expr(e), e.Type, w.edited)
}

// expr gives an expression that is good until a variable changes, after writing any statements that it needs.
func (w *writer) expr(e *types.Expr) string {
	switch e.Op {
	case ir.OpBool:
		return strconv.FormatBool(e.Int != 0)
	case ir.OpInt:
		return w.integer(e)
	case ir.OpString, ir.OpModelValue:
		switch e.Type.Kind {
		case types.Bytes:
			return strconv.Quote(e.Str)
		case types.Unset:
			return unit
		}
		return w.symbol(e.Str, e.Op == ir.OpModelValue)
	case ir.OpVar:
		return w.machine.fields[e.Var]
	case ir.OpFlushed:
		return w.machine.flushed[e.Var]
	case types.OpSelf:
		return w.machine.selves[e.Process]
	case ir.OpBound:
		return w.local(e.Local)
	case types.OpFail:
		return w.never(e.Type, e.Str)
	case types.OpConvert:
		return w.conversion(e)
	case ir.OpCall:
		if fills(e.Function) {
			return w.named(e.Function.Def.Name, e)
		}
		return w.invoke(e)
	case ir.OpLet:
		w.enter(e)
		defer w.leave(e)
		return w.expr(e.Args[0])
	case ir.OpIf:
		value := w.zero("value", e.Type)
		w.result(e, sink{place: value})
		return value
	case ir.OpAnd, ir.OpOr:
		return w.junction(e)
	case ir.OpNot:
		return negate(w.expr(e.Args[0]))
	case ir.OpRecord, ir.OpTuple:
		return w.construct(e, w.expr)
	case types.OpEdit:
		return w.editCopy(e)
	case types.OpField:
		record := w.expr(e.Args[0])
		if !e.Args[0].Type.Always(e.Str) {
			record = w.place("record", record)
		}
		return w.field(record, e.Args[0].Type, e.Str)
	case types.OpItem:
		return dot(w.expr(e.Args[0]), w.record(e.Args[0].Type, "").fields[e.Int])
	case ir.OpIn:
		return call(w.view(e.Args[1]), "Has", w.expr(e.Args[0]))
	case ir.OpCardinality:
		return w.cardinality(e.Args[0])
	case ir.OpSet, ir.OpPair, ir.OpRange, ir.OpDomain, ir.OpForall, ir.OpExists, ir.OpChoose, ir.OpFilter, ir.OpMap, ir.OpFunc, ir.OpSelectSeq, ir.OpSortSeq:
		return w.collection(e)
	}
	return w.noteRisk(e, w.operator(e, w.exprs(e.Args, w.expr)))
}

func (w *writer) conversion(e *types.Expr) string {
	from := e.Args[0].Type
	if from.Kind == types.Optional && e.Type.Kind != types.Optional {
		from = from.Elem
	}
	to := e.Type
	if to.Kind == types.Optional && from.Kind != types.Optional {
		to = to.Elem
	}
	if from.Layout() != to.Layout() && holds(from, func(t *types.Type) bool { return isContainer(t) && (t == from || to.Kind == types.Boxed) }) {
		w.notef(w.pos, "a value of type %s is copied here, to give it the type %s", from, to)
	}
	return w.convert(w.expr(e.Args[0]), e.Args[0].Type, e.Type)
}

var (
	infix     = map[ir.Op]string{ir.OpLt: " < ", ir.OpLe: " <= ", ir.OpGt: " > ", ir.OpGe: " >= "}
	functions = map[ir.Op]string{
		ir.OpAdd: "Add", ir.OpSub: "Sub", ir.OpMul: "Mul", ir.OpDiv: "Div", ir.OpMod: "Mod", ir.OpPow: "Pow",
		ir.OpIsInt: "IsInt", ir.OpToInt: "ToInt", ir.OpFromInt: "FromInt", ir.OpAddFits: "AddFits",
		ir.OpPowerSet: "Subsets", ir.OpFuncSet: "Funcs", ir.OpPermutations: "Permutations", types.OpComparable: "Comparable",
	}
	methods = map[ir.Op]string{
		ir.OpLen: "Len", ir.OpSubSeq: "Sub", ir.OpTail: "Tail", ir.OpSize: "Size", ir.OpToString: "String", ir.OpBucket: "Bucket", ir.OpExpect: "Expect",
		ir.OpApply: "At", ir.OpLogBase: "Base", ir.OpLogLast: "Last", ir.OpLogAt: "At", ir.OpLogSlice: "Slice",
	}
)

// operator applies an operator to operands that have been compiled.
func (w *writer) operator(e *types.Expr, args []string) string {
	first := e.Args[0].Type
	if e.Op == ir.OpLogLast || e.Op == ir.OpLogAt {
		args[0] = w.place("log", args[0])
	}
	switch {
	case infix[e.Op] != "":
		return operand(args[0], precAdd) + infix[e.Op] + operand(args[1], precAdd)
	case functions[e.Op] != "":
		return "data." + functions[e.Op] + "(" + strings.Join(args, ", ") + ")"
	case e.Op == ir.OpEq:
		return w.equal(args[0], args[1], first)
	case e.Op == ir.OpPrint:
		return fmt.Sprintf("data.Print[%s](%s, %s)", w.goType(e.Type), args[0], args[1])
	case e.Op == ir.OpNewLog:
		return fmt.Sprintf("data.LogOf(%s, data.Seq[%s]{})", args[0], w.goType(e.Type.Elem))
	case e.Op == types.OpIs:
		return call(args[0], map[types.Kind]string{types.Int: "IsInt", types.Bytes: "IsString", types.Symbol: "IsModel"}[types.Kind(e.Int)])
	case e.Op == ir.OpLen && first.Kind == types.Bytes:
		return "int64(len(" + args[0] + "))"
	case e.Op == ir.OpSubSeq && first.Kind == types.Bytes:
		return "data.Substring(" + strings.Join(args, ", ") + ")"
	case e.Op == ir.OpBucket && first.Kind == types.Empty:
		return args[0]
	case e.Op == ir.OpBucket && !first.IsTable():
		args = append(args, w.digester(first.Key))
	case first.Kind == types.Array:
		return w.arrayItem(args[0], first, args[1])
	case (e.Op == ir.OpLogAt || e.Op == ir.OpApply && first.Kind == types.Seq) && isStruct(e.Type):
		return "*" + call(args[0], "Ref", args[1])
	}
	code := call(args[0], methods[e.Op], args[1:]...)
	return cmp.Or(w.scope.found[code], code)
}

// arrayItem is an array's item. A constant key goes through a variable, since Go refuses a constant that is out of range.
func (w *writer) arrayItem(array string, t *types.Type, key string) string {
	if k, err := strconv.ParseInt(key, 10, 64); err == nil && k >= t.Lo && k-t.Lo < t.Len {
		return index(array, strconv.FormatInt(k-t.Lo, 10))
	}
	if constant.MatchString(key) || strings.HasPrefix(key, "int64(len(\"") {
		key = w.define("key", key, types.IntType)
	}
	return index(array, plus(key, -t.Lo))
}

// construct builds a record or any kind of sequence. Parts that lie within it are compiled by inline.
func (w *writer) construct(e *types.Expr, inline func(*types.Expr) string) string {
	t := e.Type
	switch {
	case t.Kind == types.Record:
		return w.recordLiteral(t, e.Names, w.exprs(e.Args, inline))
	case t.Kind == types.Seq && len(e.Args) > 0:
		return fmt.Sprintf("data.SeqOf[%s](%s)", w.goType(t.Elem), strings.Join(w.exprs(e.Args, w.keep), ", "))
	}
	return w.goType(t) + "{" + strings.Join(w.exprs(e.Args, inline), ", ") + "}"
}

// junction is an And or an Or. An operand that needs statements runs them only if it is reached.
func (w *writer) junction(e *types.Expr) string {
	joiner := map[ir.Op]token.Token{ir.OpAnd: token.LAND, ir.OpOr: token.LOR}[e.Op]
	op := " " + joiner.String() + " "
	codes, flag := addTerms(nil, w.expr(e.Args[0]), joiner), ""
	for _, a := range e.Args[1:] {
		var code string
		before := w.capture(func() { code = w.expr(a) })
		if before == "" {
			codes = addTerms(codes, code, joiner)
			continue
		}
		if so := bare(strings.Join(codes, op)); flag == "" {
			flag = w.define("ok", so, nil)
		} else if so != flag {
			w.line("%s = %s", flag, so)
		}
		w.line("if %s {\n%s%s = %s\n}", map[ir.Op]string{ir.OpAnd: flag, ir.OpOr: "!" + flag}[e.Op], before, flag, code)
		codes = []string{flag}
	}
	return bare(strings.Join(codes, op))
}

// result writes statements that end by giving e's value to a sink.
func (w *writer) result(e *types.Expr, to sink) {
	if to.returns {
		w.mark(e.Pos)
	}
	switch e.Op {
	case ir.OpLet:
		w.enter(e)
		w.result(e.Args[0], to)
		w.leave(e)
	case types.OpFail:
		if to.returns {
			w.line("panic(data.Failure(%q))", e.Str)
		} else {
			w.line("data.Fail(%q)", e.Str)
		}
	case ir.OpIf:
		cond, lookup, found := w.test(e.Args[0], e.Args[1])
		then := w.capture(func() {
			w.scope.found[lookup] = found
			w.result(e.Args[1], to)
		})
		if to.returns {
			w.line("if %s {\n%s}", cond, then)
			w.result(e.Args[2], to)
		} else {
			w.ifElse(cond, then, w.capture(func() { w.result(e.Args[2], to) }))
		}
	default:
		w.deliver(e, to)
	}
}

// test compiles the condition of an IF. If that is k \in DOMAIN f and the first branch needs
// f[k], one lookup serves both: the variable found then stands for the code lookup.
func (w *writer) test(cond, then *types.Expr) (code, lookup, found string) {
	if cond.Op != ir.OpIn || cond.Args[1].Op != ir.OpDomain {
		return w.header(w.expr(cond)), "", ""
	}
	f, key := w.expr(cond.Args[1].Args[0]), w.expr(cond.Args[0])
	applies := false
	types.Walk(func(e *types.Expr) {
		applies = applies || e.Op == ir.OpApply && e.Args[0].Type.Layout() == cond.Args[1].Args[0].Type.Layout()
	}, then)
	if !applies {
		return w.header(call(f, "Has", key)), "", ""
	}
	found, code = w.name("found"), w.name("ok")
	w.line("%s, %s := %s", found, code, call(f, "Get", key))
	return code, call(f, "At", key), found
}

// ifElse writes an if statement whose branches have been written.
func (w *writer) ifElse(cond, then, otherwise string) {
	lexemes := scan(otherwise)
	isChain := len(lexemes) > 0 && lexemes[0].text == "if" &&
		slices.IndexFunc(lexemes, func(l lexeme) bool { return l.depth == 0 && l.text == "\n" }) == len(lexemes)-1
	switch {
	case otherwise == "":
		w.line("if %s {\n%s}", cond, then)
	case then == "":
		w.line("if %s {\n%s}", w.header(negate(bare(cond))), otherwise)
	case isChain:
		comments, rest := otherwise[:lexemes[0].offset], otherwise[lexemes[0].offset:]
		var marks string
		for line := range strings.Lines(comments) {
			if strings.HasPrefix(line, markPrefix) {
				marks += line
			}
		}
		w.line("if %s {\n%s%s} else %s", cond, then, marks, strings.TrimSuffix(rest, "\n"))
	default:
		w.line("if %s {\n%s} else {\n%s}", cond, then, otherwise)
	}
}

// function names an operator's Go function, and writes it if this block cannot see it yet.
func (w *writer) function(f *types.Function) string {
	if f.Closure {
		if w.scope.closures[f] == "" {
			w.beforeLoop(f.Body)
			name, signature := w.name(f.Def.Name), ""
			w.scope.closures[f] = name
			body := w.capture(func() { signature = w.operatorBody(f) })
			w.line("var %s func%s\n%[1]s = func%[2]s {\n%s}", name, signature, body)
			w.mark(w.pos)
		}
		return w.scope.closures[f]
	}
	if w.functions[f] != "" {
		return w.functions[f]
	}
	if f.Recursive {
		w.functions[f] = w.globals.fresh(upper(f.Def.Name))
	}
	inner := w.newWriter()
	inner.located = true
	text := inner.operatorBody(f) + " " + inner.body()
	if len(f.Params) == 0 && freezable(f.Result) {
		w.functions[f] = w.once(f, strings.TrimSpace(text))
		return w.functions[f]
	}
	if !f.Recursive {
		// Arguments whose types differ may still be held in the same way.
		if w.functions[f] = w.bodies[text]; w.functions[f] != "" {
			return w.functions[f]
		}
		w.functions[f] = w.globals.fresh(upper(f.Def.Name))
		w.bodies[text] = w.functions[f]
	}
	fmt.Fprintf(&w.operators, "// %s is the operator %s (%s).\n%sfunc %[1]s%[5]s", w.functions[f], f.Def.Name, cite(f.Def.Pos), comment(f.Def.Doc), text)
	return w.functions[f]
}

// freezable reports whether the values of t, once shared, are never written to, so that threads can share them.
func freezable(t *types.Type) bool {
	return t.Kind != types.Seq && t.Kind != types.Log && t.Kind != types.Boxed && !t.IsTable() &&
		!slices.ContainsFunc(t.Parts(), func(t *types.Type) bool { return !freezable(t) })
}

// once declares a constant that is computed when it is first needed, and gives its name.
func (g *generator) once(f *types.Function, function string) string {
	name, w := g.globals.fresh(upper(f.Def.Name)), g.newWriter("v")
	var freeze func(code string, t *types.Type)
	freeze = func(code string, t *types.Type) {
		if isContainer(t) {
			w.line("%s", call(code, "Share"))
		}
		switch nested := slices.ContainsFunc(t.Parts(), func(t *types.Type) bool { return holds(t, isContainer) }); {
		case nested && t.Kind == types.Optional:
			freeze(dot(code, "V"), t.Elem)
		case nested:
			w.parts(code, t, func(p part) {
				if t.Kind == types.Func {
					w.line("_, _ = %s, %s", p.key, p.value)
					freeze(p.key, p.keyT)
				}
				freeze(p.value, p.valueT)
			})
		}
	}
	w.line("v := func%s()", function)
	freeze("v", f.Result)
	w.line("return v")
	fmt.Fprintf(&g.operators, "// %s is the constant %s (%s).\n%svar %[1]s = sync.OnceValue(func() %[5]s %[6]s)\n\n",
		name, f.Def.Name, cite(f.Def.Pos), comment(f.Def.Doc), g.goType(f.Result), strings.TrimSpace(w.body()))
	return name
}

// byPointer reports whether an operator reads an argument where it lies, since Go would copy it through memory.
// A closure does not: the argument would move to the heap.
func byPointer(f *types.Function, p *types.Local) bool { return !f.Closure && isBulky(p.Type) }

// isBulky reports whether t is a log or a record that is worth reading through a pointer.
// Sharing a table writes to its place, so a value that holds one is always copied.
func isBulky(t *types.Type) bool {
	return (t.Kind == types.Log || isStruct(t) && len(t.Items) > 1) && !holds(t, (*types.Type).IsTable)
}

// operatorBody writes an operator's statements, and gives its signature.
func (w *writer) operatorBody(f *types.Function) string {
	var params []string
	for _, p := range f.Params {
		name, star := w.names.fresh(localName(p.Name)), ""
		if byPointer(f, p) {
			star = "*"
		}
		w.scope.values[p], params = star+name, append(params, name+" "+star+w.goType(p.Type))
	}
	if takesDepth(f) {
		params = append(params, w.countDepth(f))
	}
	w.nameTypes(f.Result, f.Def.Name+" result")
	if fills(f) {
		out := w.names.fresh("out")
		w.result(f.Body, sink{"*" + out, true})
		return fmt.Sprintf("(%s *%s, %s)", out, w.goType(f.Result), strings.Join(params, ", "))
	}
	w.result(f.Body, sink{returns: true})
	return "(" + strings.Join(params, ", ") + ") " + w.goType(f.Result)
}

// comment makes Go comment lines of a design's comment.
func comment(text string) (lines string) {
	for line := range strings.Lines(strings.TrimSpace(text)) {
		lines += "// " + printable(line) + "\n"
	}
	return lines
}

// printable makes a line of a design safe in a Go comment.
func printable(line string) string {
	return strings.Join(strings.Fields(strings.Map(func(r rune) rune {
		if strconv.IsPrint(r) {
			return r
		}
		return ' '
	}, line)), " ")
}
