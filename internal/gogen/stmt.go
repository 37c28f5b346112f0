package gogen

import (
	"fmt"
	"go/token"
	"maps"
	"slices"
	"strings"

	"instep/internal/diag"
	"instep/internal/ir"
	"instep/internal/types"
)

// stepState is what a writer knows of the step that it is writing.
type stepState struct {
	*types.Step
	process *types.Process
	undone  map[*types.Stmt]bool
	saved   varSet
	lent    map[*types.Local]bool // names that may point into a container, in place of holding a copy
	restore []string              // the statements that undo the writes so far
	quoted  diag.Pos              // the last line of the design that was quoted
}

// transaction writes the statements of a step, or of one branch of it.
func (w *writer) transaction(body []*types.Stmt) {
	body = w.hoist(body)
	w.step.undone, w.step.saved, w.step.lent = map[*types.Stmt]bool{}, varSet{}, map[*types.Local]bool{}
	findUndone(body, false, w.step.undone)
	tables := w.borrowed(body)
	for i, s := range body {
		if s.Kind != types.Await || w.reads(s.Value).meets(tables) {
			w.borrow(tables)
			clear(tables)
		}
		w.save(s)
		if w.statement(s, body[i+1:]) {
			return
		}
	}
	w.line("return true")
}

// borrowed is the tables from which a step may read strings without copying them: all, if it stores none and edits no table.
func (w *writer) borrowed(body []*types.Stmt) varSet {
	keeps, read := false, varSet{}
	types.WalkStmts(body, func(s *types.Stmt) {
		for _, e := range s.Operands() {
			maps.Copy(read, w.reads(e))
			keeps = keeps || s.Kind == types.Assign && contains(e.Type, isText)
		}
		if s.Kind == types.Let {
			maps.Copy(read, w.reads(s.Local.Value))
		}
		keeps = keeps || s.Kind == types.Assign && contains(s.Var.Type, (*types.Type).IsTable)
	})
	maps.DeleteFunc(read, func(v *types.Var, _ bool) bool { return keeps || !v.Type.IsTable() })
	return read
}

// borrow makes tables lend their strings until the step ends.
func (w *writer) borrow(tables varSet) {
	for _, v := range w.machine.role.Vars {
		if tables[v] {
			w.line("%s.Lend(true)\ndefer %[1]s.Lend(false)", w.machine.fields[v])
		}
	}
}

// save keeps the old values of the variables that s may write before the step is abandoned.
func (w *writer) save(s *types.Stmt) {
	types.WalkStmts([]*types.Stmt{s}, func(s *types.Stmt) {
		if !w.step.undone[s] || w.step.saved[s.Var] {
			return
		}
		if holds(s.Var.Type, w.edited) {
			w.notef(s.Pos, "%s is written before a guard, so its old value is kept and a part of it may be copied", s.Var.Short)
		}
		field := w.machine.fields[s.Var]
		old := w.define("old "+s.Var.Short, w.share(field, s.Var.Type, w.edited), nil)
		w.step.saved[s.Var], w.step.restore = true, append(w.step.restore, field+" = "+old)
	})
}

// abandon is the statements that give up the step.
func (w *writer) abandon() string {
	return strings.Join(append(slices.Clone(w.step.restore), "return false"), "\n")
}

func (w *writer) unless(cond string) { w.line("if %s {\n%s\n}", w.header(negate(cond)), w.abandon()) }

// list writes statements as a block, and reports whether they always return.
func (w *writer) list(body []*types.Stmt) (text string, returns bool) {
	text = w.capture(func() {
		for i := 0; i < len(body) && !returns; i++ {
			returns = w.statement(body[i], body[i+1:])
		}
	})
	return text, returns
}

// settle protects the names that rest uses from the writes of s.
func (w *writer) settle(s *types.Stmt, rest []*types.Stmt) {
	written := writes(s)
	if len(written) == 0 {
		return
	}
	for _, l := range w.scope.pending {
		if !w.reads(l.Value).meets(written) || w.uses(operands(rest...)...)[l] == 0 {
			continue
		}
		switch code := w.scope.values[l]; {
		case strings.HasSuffix(code, ".Must()"): // tried, and shared then
		case code != "" || types.Total(l.Value, w.known) || needs(append([]*types.Stmt{s}, rest...), l):
			w.shareInPlace(w.local(l), l.Type, w.edited)
		default:
			tried := w.name(l.Name)
			body := w.capture(func() { w.into(tried+".V", l.Value, true) })
			w.line("var %s data.Tried[%s]\n%[1]s.Try(&positions, func() {\n%[3]s})", tried, w.goType(l.Type), body)
			w.mark(s.Pos)
			w.scope.values[l] = "*" + tried + ".Must()"
		}
	}
}

// staysPut reports whether l is an item of a sequence or a log, and body is done with it before it edits a container that l reads.
func (w *writer) staysPut(l *types.Local, body []*types.Stmt) bool {
	if op := l.Value.Op; !isBulky(l.Type) || op != ir.OpLogAt && op != ir.OpApply {
		return false
	}
	containers := w.reads(l.Value)
	maps.DeleteFunc(containers, func(v *types.Var, _ bool) bool { return !contains(v.Type, isContainer) && v.Type.Kind != types.Boxed })
	edit := slices.IndexFunc(body, func(s *types.Stmt) bool { return writes(s).meets(containers) })
	return edit < 0 || w.uses(operands(body[edit:]...)...)[l] == 0
}

// needs reports whether statements always use a name, before they can be abandoned.
func needs(body []*types.Stmt, l *types.Local) bool {
	for i, s := range body {
		if slices.ContainsFunc(s.Operands(), func(e *types.Expr) bool { return types.Needs(e, l) }) {
			return true
		}
		if s.Branches != nil {
			return !slices.ContainsFunc(s.Branches, func(b types.Branch) bool { return !needs(slices.Concat(b.Body, body[i+1:]), l) })
		}
		if blocks(s) || s.Kind == types.Goto {
			break
		}
	}
	return false
}

// quote shows the line of the design that the next statements come from.
func (w *writer) quote(pos diag.Pos) {
	pos.Col = 0
	if lines := w.machine.lines[pos.File]; pos != w.step.quoted && pos.Line > 0 && pos.Line <= len(lines) {
		text := []rune(printable(lines[pos.Line-1]))
		if len(text) > 120 {
			text = append(text[:117], []rune("...")...)
		}
		w.line("// %d: %s", pos.Line, string(text))
	}
	w.step.quoted = pos
}

// statement writes s, which rest follows in its list, and reports whether it always returns.
func (w *writer) statement(s *types.Stmt, rest []*types.Stmt) (returns bool) {
	if s.Kind == types.Let {
		w.scope.pending, w.step.lent[s.Local] = append(w.scope.pending, s.Local), w.staysPut(s.Local, rest)
		if needs(rest, s.Local) {
			w.quote(s.Pos)
			w.mark(s.Pos)
			w.local(s.Local)
		}
		return false
	}
	if s.Kind != types.Goto {
		w.quote(s.Pos)
	}
	w.mark(s.Pos)
	w.settle(s, rest)
	switch s.Kind {
	case types.Await:
		return w.await(s.Value)
	case types.Assert:
		w.line("data.Assert(%s)", w.expr(s.Value))
	case types.Print:
		w.line("tx.Print(%s)", w.expr(s.Value))
	case types.If:
		cond := w.header(w.expr(s.Value))
		then, thenReturns := w.list(s.Branches[0].Body)
		otherwise, elseReturns := w.list(s.Branches[1].Body)
		w.ifElse(cond, then, otherwise)
		return thenReturns && elseReturns
	case types.Either:
		return w.either(s)
	case types.Declare:
		w.scope.values[s.Local] = w.zero(s.Local.Name, s.Local.Type)
	case types.Yield:
		w.line("%s = %s", w.local(s.Local), w.keep(s.Value))
	case types.Choose:
		return w.choose(s)
	case types.Goto:
		w.jump(s.Label)
		return true
	case types.Assign:
		w.assign(s)
	case types.Read:
		w.read(s)
	case types.Write:
		w.write(s)
	}
	return false
}

func (w *writer) await(cond *types.Expr) (returns bool) {
	if cond.Op == ir.OpBool && cond.Int == 0 {
		w.line("%s", w.abandon())
		return true
	}
	// Conjuncts that need no statements share one test.
	var codes []string
	for _, c := range conjuncts(cond) {
		out := w.out
		w.out = &strings.Builder{}
		code := w.expr(c)
		before := w.out.String()
		if w.out = out; before != "" && codes != nil {
			w.unless(strings.Join(codes, " && "))
			codes = nil
		}
		w.out.WriteString(before)
		codes = addTerms(codes, code, token.LAND)
	}
	w.unless(bare(strings.Join(codes, " && ")))
	return false
}

// ifGuards returns the number of a branch, unless its body would block at its start: on
// a guard that is a single Go expression, or on a resource that has nothing for it.
func (w *writer) ifGuards(body []*types.Stmt, branch int) {
	then := fmt.Sprint("return ", branch)
	at := slices.IndexFunc(body, func(s *types.Stmt) bool { return s.Kind != types.Let })
	if test := w.readiness(body[max(at, 0):]); test != "" {
		w.line("if tx.%s(%s, %d) {\n%s\n}", test, w.resources[body[at].Resource].name, branch, then)
		return
	}
	if at < 0 || body[at].Kind != types.Await {
		w.line("%s", then)
		return
	}
	w.mark(body[at].Pos)
	rest := body[at+1:]
	var codes []string
	for _, c := range conjuncts(body[at].Value) {
		var code string
		if w.capture(func() { code = w.expr(c) }) != "" || hasBrace(code) {
			rest = nil
			break
		}
		codes = addTerms(codes, code, token.LAND)
	}
	if codes == nil {
		w.line("%s", then)
		return
	}
	w.block("if "+bare(strings.Join(codes, " && ")), func() { w.ifGuards(rest, branch) })
}

func conjuncts(cond *types.Expr) []*types.Expr {
	if cond.Op == ir.OpAnd {
		return cond.Args
	}
	return []*types.Expr{cond}
}

func (w *writer) either(s *types.Stmt) (returns bool) {
	branch := w.names.fresh("branch")
	w.line("switch %s, _ := tx.Either(%d); %[1]s {", branch, len(s.Branches))
	returns = true
	for i, b := range s.Branches {
		text, always := w.list(b.Body)
		w.line("case %d:\n%s", i, strings.TrimSuffix(text, "\n"))
		returns = returns && always
	}
	w.line("default:\n%s\n}", w.abandon())
	return returns
}

func (w *writer) choose(s *types.Stmt) (returns bool) {
	t := s.Local.Type
	if t.Kind == types.None {
		w.drop(w.expr(s.Value))
		w.line("%s", w.abandon())
		return true
	}
	set, x := w.cheap("set", w.view(s.Value)), w.zero(s.Local.Name, t)
	in, i := w.names.fresh("in"), w.names.fresh("i")
	w.line("if %s := tx.Replay(); %[1]s != nil {\n%s = %s", in, x, w.decode(in, "n.decoder", t))
	w.line("} else if %s := tx.Pick(int(%s)); %[1]s >= 0 {\n%[3]s = %s", i, call(set, "Len"), x, call(set, "Nth", i))
	w.line("tx.Rec = %s\n} else {\n%s\n}", w.encode("tx.Rec", x, t), w.abandon())
	w.scope.values[s.Local] = x
	return false
}

func (w *writer) jump(label string) {
	m := w.machine
	switch {
	case label == "Error":
		w.line("panic(data.Failure(\"a procedure has run past its end\"))")
		return
	case label == "Done":
		w.line("%s = node.Done", m.labels[w.step.process])
	case label != w.step.Label:
		w.line("%s = %s", m.labels[w.step.process], m.stepNames[stepKey{w.step.process, label}])
	}
	w.line("tx.Mix(%s)\nreturn true", w.hash(label))
}

func (w *writer) assign(s *types.Stmt) {
	e := w.newEditor(s.Edit, s.Var)
	op := s.Edit.Op
	if s.Source != nil {
		op = ir.EditCopy
	}
	w.line("tx.Mix(%s + %s)", w.hash(s.Var.Short), editNames[op])
	for i, k := range s.Edit.Path {
		w.mix(e.keys[i], k.Key)
	}
	switch {
	case s.Source != nil:
		w.line("tx.Mix(%s)", w.hash(s.Source.Short))
	case members(s.Edit):
		w.line("tx.Mix(digest.EmptySet + digest.Member(%s))", w.digest(e.args[0], s.Edit.Args[0].Args[0].Type))
	default:
		for i, a := range s.Edit.Args {
			w.mix(e.args[i], a)
		}
	}
	e.changed = "tx.Changed(" + w.machine.bits[s.Var] + ")"
	e.at(w.machine.fields[s.Var], s.Var.Type, 0, false)
	if s.Var.Durable || s.Var.Lazy && w.options.Coarse {
		w.line("tx.Dirty()")
	}
}

// mix folds the digest of e, which has been compiled to code unless it is a literal, into the chain.
func (w *writer) mix(code string, e *types.Expr) {
	switch e.Op {
	case ir.OpString:
		w.line("tx.Mix(%s)", w.hash(e.Str))
	case ir.OpInt:
		w.line("tx.Mix(digest.Int(%s))", w.expr(e))
	default:
		w.line("tx.Mix(%s)", w.digest(code, e.Type))
	}
}
