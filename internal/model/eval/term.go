package eval

import (
	"fmt"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// Term is an expression together with the meaning of its free names. It belongs
// to no machine. It lets a caller take a temporal formula apart.
type Term struct {
	Expr  *ir.Expr
	Scope *Scope
}

// Scope gives one name a value, a term or a LET's definitions, on top of another Scope. Nil is the empty one.
type Scope struct {
	up    *Scope
	name  *ir.Bound
	value value.Value
	term  Term
	defs  []*ir.Def
}

// Sub is e in t's scope.
func (t Term) Sub(e *ir.Expr) Term { return Term{e, t.Scope} }

// Bind is t with name standing for v.
func (t Term) Bind(name *ir.Bound, v value.Value) Term {
	return Term{t.Expr, &Scope{up: t.Scope, name: name, value: value.Keep(v)}}
}

// Unfold replaces a call by the operator's body, a LET by its body, or a
// parameter by its argument. It reports false if t is none of those.
func (t Term) Unfold() (Term, bool) {
	e := t.Expr
	switch e.Op {
	case ir.OpLet:
		return Term{e.Args[0], &Scope{up: t.Scope, defs: e.Defs}}, true
	case ir.OpCall:
		return t.call(e.Def, t.Scope)
	case ir.OpBound:
		arg := t.Scope.argument(e.Bound)
		for len(e.Args) > 0 && arg.Expr != nil && arg.Expr.Op == ir.OpBound {
			arg = arg.Scope.argument(arg.Expr.Bound)
		}
		if arg.Expr != nil && len(e.Args) > 0 {
			return t.call(arg.Expr.Def, arg.Scope)
		} else if arg.Expr != nil {
			return arg, true
		}
	}
	return t, false
}

func (t Term) call(def *ir.Def, s *Scope) (Term, bool) {
	if def.Body == nil {
		return t, false
	}
	for i, param := range def.Params {
		s = &Scope{up: s, name: param, term: t.Sub(t.Expr.Args[i])}
	}
	return Term{def.Body, s}, true
}

func (s *Scope) argument(name *ir.Bound) Term {
	for ; s != nil; s = s.up {
		if s.name == name {
			return s.term
		}
	}
	return Term{}
}

// TermKey is equal only for terms that mean the same.
type TermKey struct {
	expr   *ir.Expr
	values string // of the innermost quantifiers' names, if the expression uses them
	rest   *Scope
}

// KeyOf is the same for the instances of a quantifier's body that does not use its name.
func (p *Program) KeyOf(t Term) TermKey {
	key := TermKey{expr: t.Expr, rest: t.Scope}
	free := p.analysis.of(t.Expr).free
	for ; key.rest != nil && key.rest.name != nil && key.rest.term.Expr == nil; key.rest = key.rest.up {
		if i := slices.Index(free, key.rest.name); i >= 0 {
			key.values += fmt.Sprintf("%d=%q", i, key.rest.value.String())
		}
	}
	return key
}

// Level is a TLA+ expression's level.
type Level uint8

// The levels.
const (
	Constant Level = iota
	StateLevel
	ActionLevel
	Temporal
)

// Level is t's level.
func (p *Program) Level(t Term) Level {
	s := p.analysis.of(t.Expr)
	level := Constant
	switch {
	case s.traits&temporal != 0:
		level = Temporal
	case s.traits&primes != 0:
		level = ActionLevel
	case s.traits&variables != 0:
		level = StateLevel
	}
	for _, name := range s.free {
		if arg := t.Scope.argument(name); arg.Expr != nil {
			level = max(level, p.Level(arg))
		}
	}
	return level
}

// scope translates s for compiling against f.
func (m *Machine) scope(s *Scope, f *frame) Compiler {
	if s == nil {
		return Compiler{m: m, frame: f}
	}
	c := m.scope(s.up, f)
	switch {
	case s.name == nil:
		for _, d := range s.defs {
			c.env = &env{up: c.env, def: d}
		}
		for i, n := 0, c.env; i < len(s.defs); i, n = i+1, n.up {
			n.scope = c
		}
		return c
	case s.term.Expr == nil:
		return c.WithConstant(s.name, s.value)
	}
	return c.WithArgument(s.name, s.term.Expr, m.scope(s.term.Scope, f), nil)
}
