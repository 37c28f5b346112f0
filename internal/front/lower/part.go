package lower

import (
	"slices"
	"strconv"

	"instep/internal/front/diag"
	"instep/internal/front/syntax"
)

// part is a piece of a definition's text, named as in Inv!2, Inv!label or Inv!(x).
type part struct {
	value
	located
}

// partOf returns the body of the definition d as called with args, or nil if d has no text.
func (l *lowerer) partOf(d *definition, args []*syntax.Expr, sc scope) *part {
	if d.decl == nil || slices.Max(append(d.arities(), 0)) > 0 {
		return nil
	}
	inner := *d.scope
	for i, p := range d.decl.Params {
		inner = inner.with(p.Name.Text, &fixed{expr: l.expr(args[i], sc)})
	}
	return &part{located: located{d.decl.Body, inner}}
}

// selectPart applies the selector of e, which is a Select, to whole. The result may be a definition of a LET.
func (l *lowerer) selectPart(whole *part, e *syntax.Expr, sc scope) (entity, []*syntax.Expr) {
	text := whole.expr
	args := e.Args[1:]
	switch e.Text {
	case ":":
		return whole, nil
	case "(":
		return l.partWithNames(text, boundNames(text), whole.sc, e, sc), nil
	}
	if text.Kind == syntax.Let {
		whole = &part{located: located{text, l.letScope(text, whole.sc)}}
		if slices.ContainsFunc(text.Defs, func(d *syntax.Decl) bool { return d.Name.Text == e.Text }) {
			return whole.sc.find(e.Text), args
		}
	}
	if n, ok := operandNumber(e.Text, text); ok {
		if operands := operandsOf(text); n >= 1 && n <= len(operands) {
			return &part{located: located{operands[n-1], whole.sc}}, nil
		}
	} else if labelled, inner := l.findLabel(text, e.Text, whole.sc); labelled != nil {
		return l.partWithNames(labelled, labelled.Names, inner, e, sc), nil
	}
	l.errorf(e.Pos, "this definition has no part `%s`", e.Text).Notef(text.Pos, "the part before it is here")
	return nil, nil
}

// partWithNames is the body of text, with the arguments of the selector e in the place of names.
func (l *lowerer) partWithNames(text *syntax.Expr, names []syntax.Name, inner scope, e *syntax.Expr, sc scope) entity {
	args := e.Args[1:]
	if len(args) != len(names) {
		l.errorf(e.Pos, "this part binds %s, but is given %d", diag.Count(len(names), "name"), len(args)).Notef(text.Pos, "it is here")
		return nil
	}
	for i, name := range names {
		inner = inner.with(name.Text, &fixed{expr: l.expr(args[i], sc)})
	}
	return &part{located: located{text.Args[0], inner}}
}

func boundNames(e *syntax.Expr) (names []syntax.Name) {
	for _, b := range e.Bounds {
		names = append(names, b.Names...)
	}
	return names
}

// operandNumber reads a selector that counts operands from 1.
func operandNumber(selector string, of *syntax.Expr) (n int, ok bool) {
	switch selector {
	case "<<":
		return 1, true
	case ">>":
		return len(operandsOf(of)), true
	}
	n, err := strconv.Atoi(selector)
	return n, err == nil
}

// operandsOf lists what a number selects from. For a form that binds names, that is their sets.
func operandsOf(e *syntax.Expr) (list []*syntax.Expr) {
	switch {
	case e.Kind == syntax.Labelled:
		return operandsOf(e.Args[0])
	case e.Chained && len(e.Args) > 2: // a /\ b /\ c is (a /\ b) /\ c
		last := len(e.Args) - 1
		left := *e
		left.Args = e.Args[:last]
		return []*syntax.Expr{&left, e.Args[last]}
	case len(e.Bounds) == 0:
		return e.Args
	}
	for _, b := range e.Bounds {
		if b.Set != nil && !slices.Contains(list, b.Set) {
			list = append(list, b.Set)
		}
	}
	return list
}

// findLabel finds `name:: ...` in e, and the scope around it but for quantified names, which the label has as parameters.
func (l *lowerer) findLabel(e *syntax.Expr, name string, sc scope) (*syntax.Expr, scope) {
	switch {
	case e.Kind == syntax.Labelled && e.Text == name:
		return e, sc
	case e.Kind == syntax.Let:
		sc = l.letScope(e, sc)
	}
	for _, arg := range e.Args {
		if found, inner := l.findLabel(arg, name, sc); found != nil {
			return found, inner
		}
	}
	return nil, sc
}

// letScope is sc with the definitions of a LET. No LET is lowered around a part, so each
// use of a definition gets one of its own.
func (l *lowerer) letScope(e *syntax.Expr, sc scope) scope {
	for _, d := range e.Defs {
		if d.Body != nil {
			sc = sc.with(d.Name.Text, &inlined{decl: d, sc: sc})
		}
	}
	return sc
}

// inlined is a definition of a LET, as seen from a part.
type inlined struct {
	decl *syntax.Decl
	sc   scope
}

func (d *inlined) arities() []int { return aritiesOf(d.decl.Params) }
