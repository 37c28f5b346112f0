package gogen

import (
	"fmt"
	"go/token"
	"slices"
	"strconv"

	"instep/internal/gogen/tree"
	"instep/internal/ir"
	"instep/internal/types"
)

// An assignment is a call of a setter, which digests the edit, makes it, and tells the node what changed.
// Assignments that edit a variable in the same way share their setter.

// assign writes an assignment.
func (w *writer) assign(s *types.Stmt) {
	e := w.newEditor(s.Edit, s.Var, w.apart)
	args := []goExpr{w.machine.tx}
	setter := w.machine.newMethod(w.pos)
	// pass makes a parameter of an operand. A bulky one is copied first unless it is plain, since the edit might move it.
	pass := func(hint string, code goExpr, t *types.Type) goExpr {
		if isBulky(t) {
			code = w.cheap(hint, code)
		}
		args = append(args, w.argument(hint, code, isBulky(t)))
		param := setter.valueParam(hint, t, isBulky(t))
		if memo := w.memos[code]; memo != nil {
			args = append(args, memo)
			setter.memoParam(hint, param)
		}
		return param
	}
	for i, k := range s.Edit.Path {
		if e.keys[i] != nil {
			e.keys[i] = pass("key", e.keys[i], k.Key.Type)
		}
	}
	for i, a := range editArgs(s.Edit) {
		if !clears(s.Edit) {
			e.args[i] = pass(operandName(s.Edit.Op, i), e.args[i], a.Type)
		}
	}
	e.writer = setter
	e.mixEdit(s)
	e.at(w.machine.field(s.Var), s.Var.Type, 0, false)
	e.prefetch(s)
	if s.Var.Durable || s.Var.Lazy && w.options.Coarse {
		setter.do(w.machine.tx.Method("Dirty"))
	}
	w.do(w.machine.node.Method(w.machine.setter(setter, s), args...))
}

// mixEdit folds an assignment into the chain.
func (e *editor) mixEdit(s *types.Stmt) {
	op := choose(s.Source != nil, ir.EditCopy, e.Op)
	e.mix(e.hash(s.Var.Short).Op(token.ADD, tree.Const(editNames[op])))
	for i, k := range e.Path {
		if e.keys[i] == nil {
			e.mix(e.digestOf(nil, k.Key))
		} else {
			e.mix(e.digest(e.keys[i], k.Key.Type))
		}
	}
	switch {
	case s.Source != nil:
		e.mix(e.hash(s.Source.Short))
	case clears(e.Edit):
		e.mix(inDigest("EmptyFunc"))
	case members(e.Edit):
		member := inDigest("Member").Call(e.digest(e.args[0], editArgs(e.Edit)[0].Type))
		e.mix(inDigest("EmptySet").Op(token.ADD, member))
	default:
		for i, a := range e.Args {
			e.mix(e.digest(e.args[i], a.Type))
		}
	}
}

// setter names the method that w has built for s, and declares it unless there is one like it.
func (m *machine) setter(w *writer, s *types.Stmt) string {
	code := w.finish("").Code()
	if m.methods[code] == "" {
		name, doc := describeSetter(s)
		name = m.members.fresh(name)
		m.methods[code] = name
		m.setters = append(m.setters, declared{slices.Index(m.role.Vars, s.Var), w.finish(name, name+" is "+doc+".")})
	}
	return m.methods[code]
}

// spellings has, for each edit, the verb of its setter, the names of its operands, and its new value with %[1]s as the old.
var spellings = map[ir.Edit]struct {
	verb, result string
	operands     []string
}{
	ir.EditSet:         {"set", "value", []string{"value"}},
	ir.EditPut:         {"putIn", "(key :> value) @@ %[1]s", []string{"key", "value"}},
	ir.EditMerge:       {"mergeInto", "entries @@ %[1]s", []string{"entries"}},
	ir.EditRemove:      {"removeFrom", "Remove(%[1]s, key)", []string{"key"}},
	ir.EditRemoveAll:   {"removeAllFrom", "RemoveAll(%[1]s, keys)", []string{"keys"}},
	ir.EditAppend:      {"appendTo", "Append(%[1]s, item)", []string{"item"}},
	ir.EditConcat:      {"extend", `%[1]s \o items`, []string{"items"}},
	ir.EditTail:        {"pop", "Tail(%[1]s)", nil},
	ir.EditSubSeq:      {"trim", "SubSeq(%[1]s, from, to)", []string{"from", "to"}},
	ir.EditUnion:       {"addTo", `%[1]s \cup members`, []string{"members"}},
	ir.EditMinus:       {"removeFrom", `%[1]s \ members`, []string{"members"}},
	ir.EditLogAppend:   {"appendTo", "LogAppend(%[1]s, item)", []string{"item"}},
	ir.EditLogConcat:   {"extend", "LogConcat(%[1]s, items)", []string{"items"}},
	ir.EditLogTruncate: {"truncate", "LogTruncate(%[1]s, index)", []string{"index"}},
	ir.EditLogDrop:     {"dropFrom", "LogDrop(%[1]s, index)", []string{"index"}},
}

func operandName(op ir.Edit, i int) string { return spellings[op].operands[i] }

// describeSetter gives a name for the setter of s, and the assignment that it makes.
func describeSetter(s *types.Stmt) (name, assignment string) {
	target, place := upper(s.Var.Short), s.Var.Short
	for _, k := range s.Edit.Path {
		switch k.View.Kind {
		case types.Record:
			target += upper(k.Key.Str)
			place += "." + k.Key.Str
		case types.Tuple:
			target += strconv.FormatInt(k.Key.Int, 10)
			place += "[" + k.Key.Text() + "]"
		default:
			target += "At"
			place += "[key]"
		}
	}
	switch spelling := spellings[s.Edit.Op]; {
	case s.Source != nil:
		return "copy" + upper(s.Source.Short) + "To" + target, place + " := " + s.Source.Short
	case clears(s.Edit):
		return "clear" + target, place + " := <<>>"
	default:
		return spelling.verb + target, fmt.Sprintf("%[1]s := "+spelling.result, place)
	}
}
