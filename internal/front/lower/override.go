package lower

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// A configuration can give a definition another body in two ways, as in TLC.
//
// `Op <- Other` replaces a name: each use of the name that the root module
// knows, wherever that use is written. An INSTANCE makes new names, such as
// I!Op, and those keep their meaning. So Other can call the original.
//
// `Op <- [Module]Other` replaces the definition itself, under all its names.

// nameID identifies a name, whatever world its module is elaborated in.
type nameID struct {
	name string
	pos  diag.Pos // of the definition, or of the INSTANCE that made the name
}

// meaning lowers what an operator stands for, given its parameters.
type meaning func(params []*ir.Bound) *ir.Expr

// instanced returns the member of m that `INSTANCE d` makes of e.
// A definition that needs no substitution keeps its name, unless it becomes LOCAL.
func instanced(e member, d *syntax.Decl, m *module) member {
	substituted := e.home.hasParams()
	if substituted {
		e.home = m
	}
	if substituted || d.Local {
		e.id.pos = d.Module.Pos
		e.entity = e.original
	}
	e.local = d.Local
	e.imported = true
	return e
}

// hasParams reports whether m has a constant or a variable.
func (m *module) hasParams() bool {
	return slices.ContainsFunc(m.order, func(name string) bool { return m.names[name].param })
}

// replaceName makes the root module's name stand for lower.
func (l *lowerer) replaceName(name syntax.Name, lower meaning) {
	old := l.replaceable(name, l.root)
	if old == nil {
		return
	}
	if d, ok := old.entity.(*definition); ok && d.def.Constant {
		d.body = lower
		return
	}
	d := l.replacement(name, old.entity, lower)
	l.overrides[old.id] = d
	for _, m := range l.modules {
		if e := m.names[name.Text]; e != nil && e.id == old.id {
			e.entity = d
		}
	}
}

// replaceDefinition makes the definition that m knows by name stand for lower.
func (l *lowerer) replaceDefinition(name syntax.Name, m *module, lower meaning) {
	old := l.replaceable(name, m)
	if old == nil {
		return
	}
	switch e := old.original.(type) {
	case *builtin:
		e.replacement = l.replacement(name, e, lower)
	case *definition:
		e.body = lower
		e.recursive = false
		l.redefined[nameID{name.Text, e.def.Pos}] = lower
		for _, other := range l.modules {
			l.redefine(name.Text, other.names[name.Text])
		}
	}
}

// noteOverride lists in the model a setting that has been applied to m.
func (l *lowerer) noteOverride(s syntax.Setting, m *module) {
	e := m.names[s.Name.Text]
	if e == nil {
		return
	}
	o := ir.Override{Name: s.Name.Text, Pos: s.Name.Pos, With: s.Text}
	replacement := e.entity
	if b, ok := e.original.(*builtin); ok {
		o.Builtin = &b.op
		if s.Module.Text != "" {
			replacement = b.replacement
		}
	}
	if d, ok := replacement.(*definition); ok {
		o.Def = d.def
		l.design.Model.Overrides = append(l.design.Model.Overrides, o)
	}
}

// replaceEverywhere gives a constant or definition its production value, under every name.
func (l *lowerer) replaceEverywhere(name syntax.Name, lower meaning) {
	l.replaceName(name, lower)
	if e := l.root.names[name.Text]; e != nil {
		if _, ok := e.original.(*definition); ok {
			l.replaceDefinition(name, l.root, lower)
		}
	}
}

// redefine gives e the body that the configuration has for its definition, if there is one.
func (l *lowerer) redefine(name string, e *member) {
	if e == nil || e.param {
		return
	}
	if d, ok := e.original.(*definition); ok && l.redefined[nameID{name, d.def.Pos}] != nil {
		d.body = l.redefined[nameID{name, d.def.Pos}]
		d.recursive = false
	}
}

// replaceable returns m's member for name, or reports why it cannot be given a value.
func (l *lowerer) replaceable(name syntax.Name, m *module) *member {
	found := l.lookup(name, scope{mod: m})
	if found == nil {
		return nil
	}
	switch found.(type) {
	case *definition, *builtin:
		if e := m.names[name.Text]; e != nil {
			return e
		}
	}
	l.errorf(name.Pos, "`%s` is not a constant or a definition, so it cannot be given a value", name.Text)
	return nil
}

// replacement makes the definition that takes the place of old.
func (l *lowerer) replacement(name syntax.Name, old entity, lower meaning) *definition {
	d := newDefinition(name, l.root, len(old.arities()), lower)
	for i, arity := range old.arities() {
		d.def.Params[i].Arity = arity
	}
	if original, ok := old.(*definition); ok {
		d.def.Module = original.def.Module
		d.def.Pos = original.def.Pos
		d.def.Marks = original.def.Marks
	}
	d.replaces = true
	l.root.definitions = append(l.root.definitions, d)
	return d
}
