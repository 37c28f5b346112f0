package lower

import (
	"maps"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// A mark that is passed over can lose data silently. So each one counts, or is refused.

// flagsOf gives the fields of m by the names of their marks.
func flagsOf(m *ir.Marks) map[string]*bool {
	return map[string]*bool{"durable": &m.Durable, "lazy": &m.Lazy, "ghost": &m.Ghost, "status": &m.Status}
}

// marks reads a declaration's annotations. A near miss is an error; other words are left to other tools.
func (l *lowerer) marks(name syntax.Name, notes syntax.Notes) ir.Marks {
	m := ir.Marks{Doc: notes.Doc, Type: notes.Type}
	if m.Type != "" {
		m.TypePos = name.Pos
	}
	known := flagsOf(&m)
	for _, mark := range notes.Marks {
		if flag := known[mark]; flag != nil {
			*flag = true
		} else if best := nearest(mark, maps.Keys(known)); best != "" {
			l.errorf(name.Pos, "`%s` has the unknown mark @%s", name.Text, mark).Notef(diag.Pos{}, "did you mean @%s?", best)
		}
	}
	return m
}

// isOurs reports whether m is a mark of instep's. Outside the algorithm, or on a definition, a type is for other tools.
func isOurs(m syntax.Mark) bool {
	if m.Name == syntax.TypeMark {
		return m.InAlgorithm && m.On != syntax.OnDefinition
	}
	return flagsOf(&ir.Marks{})[m.Name] != nil
}

// vetMarks refuses the marks of a file that no variable has taken.
func (l *lowerer) vetMarks(marks []syntax.Mark) {
	for _, m := range marks {
		isMisspelt := m.Leads && m.On <= syntax.AmongVariables && nearest(m.Name, maps.Keys(flagsOf(&ir.Marks{}))) != ""
		switch {
		case !isOurs(m) && !isMisspelt:
		case m.Leads && m.On == syntax.OnReference:
			l.onReferences = append(l.onReferences, m)
		case m.Leads && m.On != syntax.OnVariable:
			l.errorf(m.Pos, "this @%s belongs to no variable, so it would be ignored", m.Name).
				Notef(diag.Pos{}, "put it on the variable's line or directly above it, once; or put it in backquotes if it is only mentioned")
		case !m.Leads && m.InAlgorithm && m.On != syntax.OnNothing && m.On != syntax.OnDefinition && !isSettled(m, marks):
			l.errorf(m.Pos, "this comment has @%s where it does not count", m.Name).
				Notef(diag.Pos{}, "start the comment with the mark and a space, or with `@type:`; or put it in backquotes if it is only mentioned")
		}
	}
}

// isSettled reports whether a mention's variable has that mark all the same, or another that says how it is kept.
func isSettled(mention syntax.Mark, marks []syntax.Mark) bool {
	keeps := func(m syntax.Mark) bool { return m.Name == "durable" || m.Name == "lazy" }
	return slices.ContainsFunc(marks, func(m syntax.Mark) bool {
		return m.Leads && (m.Name == mention.Name || keeps(m) && keeps(mention)) &&
			slices.ContainsFunc(m.Of, func(name syntax.Name) bool { return slices.Contains(mention.Of, name) })
	})
}

// vetReference refuses a mark on a ref parameter, unless the global for which it stands has it too.
func (l *lowerer) vetReference(param syntax.Name, global *ir.Var) {
	for _, m := range l.onReferences {
		has := global.Type != ""
		if m.Name != syntax.TypeMark {
			has = *flagsOf(&global.Marks)[m.Name]
		}
		if !has && slices.Contains(m.Of, param) {
			l.errorf(m.Pos, "this @%s would be ignored, since `%s` only stands for `%s`", m.Name, param.Text, global.Short).
				Notef(global.Pos, "put it here")
		}
	}
}
