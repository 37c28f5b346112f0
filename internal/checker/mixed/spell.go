package mixed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/project"
)

// This file spells out the code that a version's nodes run, as one text for each thing that its author has named.
// Two versions with the same texts are the same program. The texts leave out layout, comments, ghosts
// and bound names, and have each constant's deployed value in its place.

// unitName says which step, macro, operator, constant, variable, process or migration a unit is.
type unitName struct{ kind, name string }

// unit is the code of one name.
type unit struct {
	pos diag.Pos
	// texts has several if the copies that INSTANCEs make differ, or a macro's expansions. A use says which it means.
	texts []string
	// operands are the literals and constants in the texts, in order.
	operands []operand
	// uses are the units that it names, and values the deployed constants that it names or is called with.
	uses   map[*unit]bool
	values map[string]bool
}

// operand is a literal or a constant.
type operand struct {
	*ir.Expr
	value      string // as it is spelt
	isCompared bool   // with something that varies, as a limit is
}

// speller spells out one version.
type speller struct {
	code    *nodeCode
	held    *heldBack
	changed map[string]bool // the constants that the versions deploy with different values
	units   map[unitName]*unit
	refs    map[any]string     // what stands for each definition and variable
	binders map[ir.Name]string // where each bound name was last bound
}

// text is one text of a unit, while it is being written.
type text struct {
	*speller
	name     unitName
	unit     *unit
	scope    []ir.Name
	operands []operand
	// An expansion of a macro has a call, and notes what it takes from its caller.
	call   *ir.MacroCall
	caller *text
	given  map[string][]string
}

// spell gives the units of a version. migrations counts those that the other version lacks.
func spell(code *nodeCode, held *heldBack, changed map[string]bool, migrations int) map[unitName]*unit {
	s := &speller{code, held, changed, map[unitName]*unit{}, map[any]string{}, map[ir.Name]string{}}
	for _, step := range code.steps {
		p := step.Process
		if step == p.Steps[0] {
			t := s.begin("process", p.Name, p.Pos)
			t.end(form(step.Label, t.expr(p.IDs)))
		}
		t := s.begin("step", step.Label, step.Pos)
		t.bind(p.Self)
		t.end(form(p.Name, t.block(step.Body)))
	}
	for _, m := range code.history.Migrations[len(code.history.Migrations)-migrations:] {
		t := s.begin("migration", m.Name, diag.Pos{File: project.FileName})
		parts := []string{fmt.Sprintf("%q %x %d", m.Drops, m.Fields, len(m.Forward))}
		for _, r := range slices.Concat(m.Forward, m.Back) {
			parts = append(parts, form(r.Var, t.definition(code.history.Rules[r.Number])))
		}
		t.end(form("migration", parts...))
	}
	return s.units
}

func form(head string, parts ...string) string { return head + "(" + strings.Join(parts, ",") + ")" }

func (s *speller) begin(kind, name string, pos diag.Pos) *text {
	key := unitName{kind, name}
	if s.units[key] == nil {
		s.units[key] = &unit{pos: pos, uses: map[*unit]bool{}, values: map[string]bool{}}
	}
	return &text{speller: s, name: key, unit: s.units[key]}
}

// end gives the unit the finished text, and returns what stands for it in other texts.
func (t *text) end(whole string) string {
	if !slices.Contains(t.unit.texts, whole) {
		t.unit.texts = append(t.unit.texts, whole)
		t.unit.operands = append(t.unit.operands, t.operands...)
	}
	return fmt.Sprint(t.name, slices.Index(t.unit.texts, whole))
}

// refer gives what stands for a definition or a variable. At its first use, write spells it out.
func (t *text) refer(to any, kind, name string, pos diag.Pos, write func(*text) string) string {
	own := t.begin(kind, name, pos)
	t.unit.uses[own.unit] = true
	if t.refs[to] == "" {
		t.refs[to] = fmt.Sprint(own.name) // within itself
		t.refs[to] = own.end(write(own))
	}
	return t.refs[to]
}

func (t *text) bind(names ...*ir.Bound) {
	for _, name := range names {
		t.binders[name] = fmt.Sprint(t.name, len(t.scope))
		t.scope = append(t.scope, name)
	}
}

func (t *text) unbind(depth int) { t.scope = t.scope[:depth] }

// bound spells a bound name by its place in the scope.
func (t *text) bound(name *ir.Bound) string {
	if i := slices.Index(t.scope, ir.Name(name)); i >= 0 {
		return fmt.Sprint("@", i)
	} else if t.caller != nil {
		return t.take(name.Name, t.caller.bound(name))
	}
	return "@" + cmp.Or(t.binders[name], name.Name) // as when a macro's argument reads a resource
}

// take notes something that a macro has from its caller, and returns what stands for it in the macro.
func (t *text) take(name, spelt string) string {
	if !slices.Contains(t.given[name], spelt) {
		t.given[name] = append(t.given[name], spelt)
	}
	return fmt.Sprint("$", name, ".", slices.Index(t.given[name], spelt))
}

func (t *text) variable(v *ir.Var) string {
	return t.refer(v, "variable", v.Short, v.Pos, func(t *text) string {
		owner := ""
		if v.Process != nil {
			owner = v.Process.Name
			t.bind(v.Process.Self)
		}
		return form(fmt.Sprintln(owner, v.Durable, v.Lazy, v.Ghost, v.Confined, v.Private, v.InitIn), t.expr(cmp.Or(v.Own, v.Init)))
	})
}

func (t *text) definition(d *ir.Def) string {
	defer t.unbind(len(t.scope))
	t.bind(d.Params...)
	return form(fmt.Sprint("def", len(d.Params)), t.expr(d.Body))
}

func (t *text) block(body []ir.Stmt) string {
	defer t.unbind(len(t.scope))
	return form("do", t.statements(body)...)
}

func (t *text) statements(body []ir.Stmt) (spelt []string) {
	for len(body) > 0 {
		n := 1
		if call := t.callAround(body[0]); call == nil {
			spelt = append(spelt, t.statement(body[0])...)
		} else {
			for n < len(body) && t.callAround(body[n]) == call {
				n++
			}
			spelt = append(spelt, t.expansion(call, body[:n]))
		}
		body = body[n:]
	}
	return spelt
}

// callAround is the call of a macro, in this text, that s comes from, or nil.
func (t *text) callAround(s ir.Stmt) *ir.MacroCall {
	call := s.Origin().Macro
	for call != nil && call.Outer != t.call {
		call = call.Outer
	}
	return call
}

// expansion spells the statements of a call as a text of the macro, and returns the call with its arguments.
func (t *text) expansion(call *ir.MacroCall, body []ir.Stmt) string {
	macro := t.begin("macro", call.Name, call.Defined)
	macro.call, macro.caller, macro.given = call, t, map[string][]string{}
	t.unit.uses[macro.unit] = true
	name := macro.end(macro.block(body))
	return form(name, fmt.Sprint(macro.given))
}

func (t *text) statement(s ir.Stmt) []string {
	if branch, ok := s.(*ir.If); ok && t.held.isOff(branch.Cond) {
		return t.statements(branch.Else)
	} else if assign, ok := s.(*ir.Assign); ok && assign.Var.Ghost {
		return nil
	}
	parts := t.exprs(ir.Operands(s))
	switch s := s.(type) {
	case *ir.If:
		parts = append(parts, t.block(s.Then), t.block(s.Else))
	case *ir.Either:
		for _, b := range s.Branches {
			parts = append(parts, t.block(b.Body))
		}
	case *ir.For:
		t.bind(s.Name)
		parts = append(parts, t.block(s.Body))
	case *ir.Let:
		t.bind(s.Name)
	case *ir.Choose:
		t.bind(s.Name)
	case *ir.Goto:
		parts = append(parts, s.Label)
	case *ir.Assign:
		parts = append(parts, t.variable(s.Var), fmt.Sprint(s.Own, s.Edit, len(s.Path)))
	case *ir.Read:
		parts = append(parts, t.access(s.View, s.Model))
		t.bind(s.Into)
	case *ir.Write:
		t.bind(s.Arg)
		parts = append(parts, t.access(s.View, s.Model))
	}
	return []string{form(fmt.Sprintf("%T", s), parts...)}
}

func (t *text) access(view *ir.View, model []ir.Stmt) string {
	if view.Standard {
		model = nil
	}
	return form(fmt.Sprintln(view.Macro, view.Depth), t.variable(view.Var), t.block(model))
}

func (t *text) exprs(all []*ir.Expr) (spelt []string) {
	for _, e := range all {
		spelt = append(spelt, t.expr(e))
	}
	return spelt
}

func (t *text) expr(e *ir.Expr) string {
	if e == nil {
		return "_"
	}
	if t.call != nil {
		if i, isArgument := t.call.Arguments[e]; isArgument {
			return t.take(fmt.Sprint(i), t.caller.argument(e, t.unit))
		}
	}
	if rest := t.held.without(e); rest != e {
		return t.expr(rest)
	} else if spelt, ok := t.constant(e); ok {
		return spelt
	}
	defer t.unbind(len(t.scope))
	parts := t.names(e)
	first := len(t.operands)
	for _, arg := range e.Args {
		callee := t.unit
		if e.Op == ir.OpCall {
			callee = cmp.Or(t.units[unitName{"operator", e.Def.Name}], callee)
		}
		parts = append(parts, t.argument(arg, callee))
	}
	isTest := slices.Contains(comparisons, e.Op) && !ir.DependsOnlyOn(e)
	for i, o := range t.operands[first:] {
		if isTest && slices.Contains(e.Args, o.Expr) {
			t.operands[first+i].isCompared = true
		}
	}
	return form(fmt.Sprintf("%d %d %q %q", e.Op, e.Int, e.Str, e.Names), parts...)
}

var comparisons = []ir.Op{ir.OpEq, ir.OpNe, ir.OpLt, ir.OpLe, ir.OpGt, ir.OpGe, ir.OpIn, ir.OpNotIn, ir.OpRange}

// argument spells e, and counts the constants in it among those of the unit that it is given to.
func (t *text) argument(e *ir.Expr, callee *unit) string {
	first := len(t.operands)
	spelt := t.expr(e)
	for _, o := range t.operands[first:] {
		if o.Op == ir.OpCall {
			callee.values[o.value] = true
		}
	}
	return spelt
}

// names spells what e names, and binds what it binds.
func (t *text) names(e *ir.Expr) (parts []string) {
	for _, b := range e.Binders {
		parts = append(parts, form(fmt.Sprint(len(b.Names), b.Tuple), t.expr(b.Set)))
		t.bind(b.Names...)
	}
	for _, d := range e.Defs {
		t.scope = append(t.scope, d)
	}
	for _, d := range e.Defs {
		parts = append(parts, t.definition(d))
	}
	switch local := slices.Index(t.scope, ir.Name(e.Def)); {
	case e.Var != nil:
		return append(append(parts, t.held.addedThrough(t.name, e.Var)...), t.variable(e.Var))
	case e.Op == ir.OpExcept:
		t.bind(e.Bound)
	case e.Bound != nil:
		return append(parts, t.bound(e.Bound))
	case local >= 0:
		return append(parts, fmt.Sprint("@", local))
	case e.Op == ir.OpLambda:
		return append(parts, t.definition(e.Def))
	case e.Def != nil:
		parts = append(parts, t.held.addedFor(t.name, e.Def)...)
		return append(parts, t.refer(e.Def, "operator", e.Def.Name, e.Def.Pos, func(t *text) string { return t.definition(e.Def) }))
	}
	return parts
}

// constant spells a literal or a constant by its value. One that has changed is a unit, so that it is one edit at all its uses.
func (t *text) constant(e *ir.Expr) (spelt string, ok bool) {
	v, known := t.code.valueOf(e)
	if !known {
		return "", false
	}
	spelt = fmt.Sprintf("=%x", v.Digest())
	t.operands = append(t.operands, operand{Expr: e, value: spelt})
	if e.Op != ir.OpCall {
		return spelt, true
	}
	t.unit.values[spelt] = true
	if name := originalName(e.Def); t.changed[name] {
		return t.refer(e.Def, "constant", name, e.Def.Pos, func(*text) string { return spelt }), true
	}
	return spelt, true
}
