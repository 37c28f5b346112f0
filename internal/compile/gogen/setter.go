package gogen

import (
	"fmt"
	"go/token"
	"slices"
	"strconv"

	"instep/internal/compile/gogen/tree"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
)

// An assignment is a call of a setter, which digests the edit, makes it, and tells the node what changed.
// Assignments that edit a variable in the same way share their setter.

// assign writes an assignment.
func (w *writer) assign(s *types.Stmt) {
	if appendsRecord(s) {
		w.appendRecord(s)
		return
	}
	e := w.newEditor(s.Edit, s.Var, w.apart)
	call := w.newSetterCall()
	for i, k := range s.Edit.Path {
		if e.keys[i] != nil {
			e.keys[i] = call.pass("key", e.keys[i], k.Key.Type)
		}
	}
	for i, a := range editArgs(s.Edit) {
		if !clears(s.Edit) {
			e.args[i] = call.pass(operandName(s.Edit.Op, i), e.args[i], a.Type)
		}
	}
	e.writer = call.setter
	e.memoizeKey()
	e.mixEdit(s)
	e.at(w.machine.field(s.Var), s.Var.Type, 0, false)
	call.finish(e, s)
}

// setterCall is a setter that is being written, and the arguments of a call of it.
type setterCall struct {
	caller, setter *writer
	args           []goExpr
}

func (w *writer) newSetterCall() *setterCall {
	return &setterCall{caller: w, setter: w.machine.newMethod(w.pos), args: []goExpr{w.machine.tx}}
}

// pass makes a parameter of an operand. A bulky one is copied first unless it is plain, since the edit might move it.
func (c *setterCall) pass(hint string, code goExpr, t *types.Type) goExpr {
	w := c.caller
	if isBulky(t) {
		code = w.cheap(hint, code)
	}
	c.args = append(c.args, w.argument(hint, code, isBulky(t)))
	param := c.setter.valueParam(hint, t, isBulky(t))
	if memo := w.memos[code]; memo != nil {
		c.args = append(c.args, memo)
		c.setter.memoParam(hint, param)
	}
	return param
}

// finish ends the setter, in which e has made the edit of s, and calls it.
func (c *setterCall) finish(e *editor, s *types.Stmt) {
	m := c.caller.machine
	e.prefetch(s)
	if s.Var.Durable || s.Var.Lazy && m.options.Coarse {
		c.setter.do(m.tx.Method("Dirty"))
	}
	c.caller.do(m.node.Method(m.setter(c.setter, s), c.args...))
}

// appendsRecord reports whether s adds to a variable's sequence a record that it spells out, and that holds a bulky one.
func appendsRecord(s *types.Stmt) bool {
	ed := s.Edit
	if ed.Op != ir.EditAppend || len(ed.Path) > 0 || s.Source != nil || s.Var.Type.Layout() != ed.View.Layout() || ed.View.Kind != types.Seq {
		return false
	}
	item := ed.Args[0]
	return item.Op == ir.OpRecord && isFilled(item.Type) && len(item.Type.Shapes) == 1 && slices.ContainsFunc(item.Type.Items, isBulky)
}

// appendRecord writes such an assignment. Its setter takes the fields, and builds the record in the sequence.
func (w *writer) appendRecord(s *types.Stmt) {
	record := s.Edit.Args[0]
	t := s.Edit.Args[0].Type
	var fields []goExpr
	for i, name := range record.Names {
		field := w.apart(name, w.keep(record.Args[i]))
		if isBulky(record.Args[i].Type) && w.reads(record.Args[i])[s.Var] {
			field = w.define(name, field, nil)
		}
		fields = append(fields, w.cheap(name, field))
	}
	call := w.newSetterCall()
	for i, name := range record.Names {
		fields[i] = call.pass(name, fields[i], record.Args[i].Type)
	}
	e := &editor{writer: call.setter, Edit: s.Edit, target: s.Var}
	item := e.define("item", e.machine.field(s.Var).Method("Extend"), nil).Deref()
	for i, name := range record.Names {
		place := e.member(item, t, name)
		e.set(place, fields[i])
		if memo := e.memos[place]; memo != nil {
			e.set(memo, e.memoArg(fields[i]))
		}
	}
	e.args = []goExpr{item}
	e.mixEdit(s)
	e.do(e.machine.tx.Method("Changed", e.machine.bits[s.Var]))
	call.finish(e, s)
}

// memoizeKey hashes a key that is put in a table without a memo, since both the chain and the table need its digest.
func (e *editor) memoizeKey() {
	if e.Op == ir.EditPut && e.View.IsTable() && e.memos[e.args[0]] == nil {
		e.memos[e.args[0]] = e.define("keyDigest", inDigest("MemoOf").Call(e.args[0]), nil)
	}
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
		m.setters = append(m.setters, declared{rank: slices.Index(m.role.Vars, s.Var), method: w.finish(name, name+" is "+doc+".")})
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
	target := upper(s.Var.Short)
	place := s.Var.Short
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
