package compiled

import (
	"fmt"
	"path/filepath"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/syntax"
)

// Source finds what the user wrote at a position. What it lacks was made by
// the lowering, or comes from a standard module or a setting.
type Source struct {
	Exprs   map[diag.Pos]Written[*syntax.Expr] // but for x[k] and x.f, which have the position of x
	Stmts   map[diag.Pos]Written[*syntax.Stmt]
	Assigns map[diag.Pos]Written[syntax.Assign]
	Labels  map[diag.Pos]Written[*syntax.Label]
	Arms    map[*syntax.Expr]Written[*syntax.Expr] // of a CASE, by their conditions

	owner string
	seen  map[[2]string]int
}

// Written is a piece of a module, with a name that only an edit of the piece itself, or of its twins, changes.
type Written[T any] struct {
	Syntax T
	// Owner is the definition, macro or label that has the piece.
	Owner string
	// Text is the piece, cut short. For a number or a boolean it is the piece around it, and for an IF or a CASE its first condition.
	Text string
	twin int // how many earlier pieces have the same Owner and Text
}

// Name puts the owner before a description of the piece, and a number after it if it has a twin.
func (w Written[T]) Name(description string) string {
	if w.twin > 0 {
		return fmt.Sprintf("%s: %s (%d)", w.Owner, description, w.twin+1)
	}
	return w.Owner + ": " + description
}

// Brief cuts a long text short.
func Brief(text string) string {
	const longest = 80
	if runes := []rune(text); len(runes) > longest {
		return string(runes[:longest-3]) + "..."
	}
	return text
}

// SourceOf reads the user's modules of d.
func SourceOf(d *ir.Design) (*Source, error) {
	s := &Source{
		Exprs: map[diag.Pos]Written[*syntax.Expr]{}, Stmts: map[diag.Pos]Written[*syntax.Stmt]{},
		Assigns: map[diag.Pos]Written[syntax.Assign]{}, Labels: map[diag.Pos]Written[*syntax.Label]{},
		Arms: map[*syntax.Expr]Written[*syntax.Expr]{}, seen: map[[2]string]int{},
	}
	for _, file := range d.Sources {
		if filepath.Ext(file.Name) == ".cfg" || filepath.Dir(file.Name) == lower.StandardDir {
			continue
		}
		m, err := syntax.ParseModule(file.Name, []byte(file.Text))
		if err != nil {
			return nil, err
		}
		s.module(m)
	}
	return s, nil
}

// written names a piece. Pieces of different kinds are never twins.
func written[T any](s *Source, piece T, kind, text string) Written[T] {
	w := Written[T]{Syntax: piece, Owner: s.owner, Text: Brief(text)}
	key := [2]string{s.owner, kind + " " + w.Text}
	w.twin = s.seen[key]
	s.seen[key]++
	return w
}

func (s *Source) module(m *syntax.Module) {
	s.definitions(m.Decls)
	a := m.Algorithm
	if a == nil {
		return
	}
	s.definitions(a.Defs)
	for _, routines := range [][]*syntax.Routine{a.Macros, a.Procedures, a.Archetypes, a.Parts} {
		for _, r := range routines {
			s.owner = r.Name.Text
			s.stmts(r.Name.Text, r.Body)
		}
	}
	for _, p := range a.Processes {
		s.owner = p.Name.Text
		s.stmts(p.Name.Text, p.Body)
	}
}

func (s *Source) definitions(decls []*syntax.Decl) {
	for _, d := range decls {
		if d.Inner != nil {
			s.module(d.Inner)
		} else if d.Body != nil {
			s.owner = d.Name.Text
			s.expr(d.Body, d.Name.Text+" == "+d.Body.String())
		}
	}
}

func (s *Source) stmts(routine string, list []*syntax.Stmt) {
	for _, stmt := range list {
		if label := stmt.Label; label != nil {
			s.owner = routine
			s.Labels[label.Name.Pos] = written(s, label, "label", label.Name.Text)
			s.owner = label.Name.Text
		}
		text := stmt.String()
		s.Stmts[stmt.Pos] = written(s, stmt, "statement", text)
		for _, a := range stmt.Assigns {
			s.Assigns[a.Target.Pos] = written(s, a, "assignment", a.String())
			s.expr(a.Target, text)
			s.expr(a.Value, a.String())
		}
		for _, arg := range stmt.Args {
			s.expr(arg.Value, text)
		}
		if stmt.Binding != nil {
			s.expr(stmt.Binding.Init, text)
		}
		s.expr(stmt.Expr, text)
		owner := s.owner
		for _, block := range stmt.Blocks {
			s.stmts(routine, block)
			s.owner = owner
		}
	}
}

// expr adds e, which may be nil, and its parts. around is the text that has e.
func (s *Source) expr(e *syntax.Expr, around string) {
	if e == nil {
		return
	}
	text := e.String()
	switch {
	case e.Kind == syntax.Index || e.Kind == syntax.Field:
	case e.Kind == syntax.Number || e.Text == "-." || e.IsName():
		s.Exprs[e.Pos] = written(s, e, text, around)
	case e.Kind == syntax.If || e.Kind == syntax.Case:
		s.Exprs[e.Pos] = written(s, e, "condition", e.Args[0].String())
	default:
		s.Exprs[e.Pos] = written(s, e, "expression "+e.Text, text)
	}
	for i := 0; e.Kind == syntax.Case && i+1 < len(e.Args); i += 2 {
		s.Arms[e.Args[i]] = written(s, e.Args[i], "arm", e.Args[i].String())
	}
	for _, d := range e.Defs {
		if d.Body != nil {
			s.expr(d.Body, d.Name.Text+" == "+d.Body.String())
		}
	}
	for i, b := range e.Bounds {
		if i == 0 || b.Set != e.Bounds[i-1].Set {
			s.expr(b.Set, text)
		}
	}
	for i, arg := range e.Args {
		if e.Kind == syntax.Record {
			s.expr(arg, e.Names[i].Text+" |-> "+arg.String())
		} else {
			s.expr(arg, text)
		}
	}
	for _, u := range e.Updates {
		for _, key := range u.Path {
			s.expr(key, u.String())
		}
		s.expr(u.Value, u.String())
	}
}

// Canonical is pos with one spelling of its file's name, however the file was found.
func Canonical(pos diag.Pos) diag.Pos {
	pos.File = filepath.Clean(pos.File)
	return pos
}
