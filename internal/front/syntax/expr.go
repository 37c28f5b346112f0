package syntax

import (
	"slices"
	"strconv"
	"strings"
)

// ParseExpr parses src as one expression.
func ParseExpr(file, src string) (e *Expr, err error) {
	err = run(file, clean([]byte(src)), 0, func(p *parser) {
		e = p.expr()
		if p.peek(0).kind != tEOF {
			p.expected("the end of the expression")
		}
	})
	return e, err
}

func (p *parser) expr() *Expr { return p.operand(nil) }

// continues reports whether the current token can still belong to the open item of a bulleted list.
func (p *parser) continues() bool { return p.peek(0).indent > p.bullet }

func (p *parser) infix() *operator {
	t := p.peek(0)
	if t.kind != tSymbol || !p.continues() || p.inAlgorithm && t.is("||", ":=") {
		return nil
	}
	return infixOps[t.text]
}

// operand parses what follows the operator prev, up to the first operator that binds less tightly.
//
//	Expr = Unary {InfixOp Expr}
func (p *parser) operand(prev *operator) *Expr {
	defer p.restore(p.depth, p.bullet)
	p.deeper()
	left := p.unary()
	var last *operator
	for op := p.infix(); op != nil; op = p.infix() {
		if prev != nil && op.lo <= prev.hi {
			if !prev.prefix && prev.lo <= op.hi && (op != prev || !op.assoc) {
				p.failAt(p.peek(0).pos, "`%s` after `%s` needs parentheses to say which comes first", op.name, prev.name)
			}
			break
		}
		pos := p.next().pos
		right := p.operand(op)
		if op == last && (op.name == `/\` || op.name == `\/` || op.name == `\X`) {
			left.Args = append(left.Args, right)
			left.Chained = op.name != `\X`
			continue
		}
		p.deeper()
		left = &Expr{Pos: pos, Text: op.name, Args: []*Expr{left, right}}
		last = op
	}
	return left
}

// Unary = PrefixOp Expr | BulletedList | Primary {Suffix}
func (p *parser) unary() *Expr {
	t := p.peek(0)
	if t.is(`/\`, `\/`) {
		return p.bulleted()
	}
	if op := prefixOps[t.text]; op != nil && t.kind != tString {
		p.next()
		return &Expr{Pos: t.pos, Text: op.name, Args: []*Expr{p.operand(op)}}
	}
	return p.suffixes(p.primary())
}

// BulletedList = Bullet Expr {Bullet Expr}, with the bullets in one column
func (p *parser) bulleted() *Expr {
	defer p.restore(p.depth, p.bullet)
	first := p.peek(0)
	p.bullet = first.indent
	list := &Expr{Pos: first.pos, Text: first.text}
	for p.is(first.text) && p.peek(0).indent == first.indent {
		p.next()
		list.Args = append(list.Args, p.expr())
	}
	return list
}

// Suffix = "[" Expr {"," Expr} "]" | "." Name | PostfixOp
func (p *parser) suffixes(e *Expr) *Expr {
	for p.continues() {
		t := p.peek(0)
		switch {
		case t.is("["):
			e = &Expr{Kind: Index, Pos: e.Pos, Args: []*Expr{e, p.key()}}
		case t.is("."):
			p.next()
			e = &Expr{Kind: Field, Pos: e.Pos, Text: p.fieldName().Text, Args: []*Expr{e}}
		case t.kind == tSymbol && isPostfix(t.text):
			e = &Expr{Pos: e.Pos, Text: p.next().text, Args: []*Expr{e}}
		default:
			return e
		}
		p.deeper()
	}
	return e
}

func (p *parser) fieldName() Name {
	if p.peek(0).kind == tKeyword {
		return p.next().name()
	}
	return p.name()
}

// enclosed parses an expression inside brackets, where no outer bulleted list can end it.
func (p *parser) enclosed() *Expr {
	defer p.restore(p.depth, p.bullet)
	p.bullet = -1
	return p.expr()
}

// Key = "[" Expr {"," Expr} "]"
func (p *parser) key() *Expr {
	pos := p.expect("[").pos
	keys := commaList(p, p.enclosed)
	p.expect("]")
	if len(keys) == 1 {
		return keys[0]
	}
	return &Expr{Kind: Tuple, Pos: pos, Args: keys}
}

func (p *parser) primary() *Expr {
	t := p.peek(0)
	switch {
	case t.kind == tNumber:
		return p.number()
	case t.kind == tString:
		return &Expr{Kind: String, Pos: t.pos, Text: p.next().text}
	case t.kind == tName && (!p.inAlgorithm || !algorithmKeywords[t.text]):
		return p.application()
	case t.kind == tStep:
		return p.selections(&Expr{Kind: Opaque, Pos: p.next().pos, Text: "a proof step"}, true)
	case p.accept("@"):
		return &Expr{Pos: t.pos, Text: "@"}
	case t.kind == tSymbol && (infixOps[t.text] != nil || isPostfix(t.text)) && p.peek(1).is("("): // as in +(1, 2)
		return &Expr{Pos: t.pos, Text: p.next().text, Args: p.arguments()}
	case p.accept("("):
		e := p.enclosed()
		p.expect(")")
		return e
	case t.is("{"):
		return p.braced()
	case t.is("["):
		return p.bracketed()
	case p.accept("<<"):
		e := &Expr{Kind: Tuple, Pos: t.pos}
		if !p.is(">>") {
			e.Args = commaList(p, p.enclosed)
		}
		if len(e.Args) == 1 && p.accept(">>_") {
			return &Expr{Kind: Angle, Pos: t.pos, Args: []*Expr{e.Args[0], p.subscript()}}
		}
		p.expect(">>")
		return e
	case p.accept("WF_", "SF_"):
		sub := p.subscript()
		p.expect("(")
		action := p.enclosed()
		p.expect(")")
		return &Expr{Kind: Fair, Pos: t.pos, Text: t.text, Args: []*Expr{action, sub}}
	}
	return p.openEnded()
}

// openEnded parses the forms that start with a keyword and reach as far right as they can.
func (p *parser) openEnded() *Expr {
	t := p.peek(0)
	e := &Expr{Pos: t.pos}
	switch {
	case p.accept("IF"):
		e.Kind = If
		e.Args = append(e.Args, p.enclosed())
		p.expect("THEN")
		e.Args = append(e.Args, p.enclosed())
		p.expect("ELSE")
	case p.accept("CASE"):
		return p.caseArms(e)
	case p.accept("LET"):
		e.Kind = Let
		for len(e.Defs) == 0 || !p.accept("IN") {
			if len(e.Defs) > 0 && p.peek(0).kind != tName && !p.is("RECURSIVE", "-.") {
				p.expected("`IN` or a definition")
			}
			e.Defs = append(e.Defs, p.definitions()...)
		}
	case p.accept(`\A`, `\E`, `\AA`, `\EE`, "CHOOSE"):
		e.Kind = map[string]ExprKind{`\A`: Forall, `\E`: Exists, "CHOOSE": Choose, `\AA`: Opaque, `\EE`: Opaque}[t.text]
		e.Text = "`" + t.text + "`"
		e.Bounds = p.bounds()
		if e.Kind == Choose && len(e.Bounds) > 1 {
			p.failAt(t.pos, "CHOOSE binds one name or one tuple")
		}
		p.expect(":")
	case p.accept("LAMBDA"):
		e.Kind = Lambda
		e.Names = commaList(p, p.name)
		p.expect(":")
	default:
		p.expected("an expression")
	}
	e.Args = append(e.Args, p.expr())
	return e
}

// Case = "CASE" Expr "->" Expr {"[]" Expr "->" Expr} ["[]" "OTHER" "->" Expr]
func (p *parser) caseArms(e *Expr) *Expr {
	e.Kind = Case
	for {
		other := len(e.Args) > 0 && p.accept("OTHER")
		if !other {
			e.Args = append(e.Args, p.expr())
		}
		p.expect("->")
		e.Args = append(e.Args, p.expr())
		if other || !p.continues() || !p.accept("[]") {
			return e
		}
	}
}

func (p *parser) number() *Expr {
	t := p.next()
	if strings.Contains(t.text, ".") {
		return &Expr{Kind: Opaque, Pos: t.pos, Text: "a number with a fraction"}
	}
	digits := t.text
	base := 10
	if digits[0] == '\\' {
		base = map[string]int{"b": 2, "o": 8, "h": 16}[strings.ToLower(digits[1:2])]
		digits = digits[2:]
	}
	n, err := strconv.ParseInt(digits, base, 64)
	if err != nil {
		p.failAt(t.pos, "this number does not fit in 64 bits")
	}
	return &Expr{Kind: Number, Pos: t.pos, Int: n}
}

// Application = Name [Arguments] {"!" Name [Arguments]} | Name [Arguments] "::" Expr
func (p *parser) application() *Expr {
	t := p.next()
	e := &Expr{Pos: t.pos, Text: t.text, Args: p.arguments()}
	if p.accept("::") {
		label := &Expr{Kind: Labelled, Pos: t.pos, Text: t.text, Args: []*Expr{p.expr()}}
		for _, param := range e.Args {
			label.Names = append(label.Names, Name{param.Text, param.Pos})
		}
		return label
	}
	return p.selections(e, true)
}

func (p *parser) selections(e *Expr, withArguments bool) *Expr {
	for p.continues() && p.accept("!") {
		p.deeper()
		t := p.peek(0)
		switch {
		case t.kind == tName || t.kind == tSymbol && infixOps[t.text] != nil:
			e = &Expr{Kind: Select, Pos: e.Pos, Text: p.next().text, Args: []*Expr{e}}
			if withArguments {
				e.Args = append(e.Args, p.arguments()...)
			}
		case t.is("("):
			e = &Expr{Kind: Select, Pos: e.Pos, Text: "(", Args: append([]*Expr{e}, p.arguments()...)}
		case t.kind == tNumber || t.is(":", "<<", ">>"):
			e = &Expr{Kind: Select, Pos: e.Pos, Text: p.next().text, Args: []*Expr{e}}
		case p.accept("@"):
			e = &Expr{Kind: Opaque, Pos: e.Pos, Text: "a reference to part of a definition with `@`"}
		default:
			p.expected("a name")
		}
	}
	return e
}

// Arguments = "(" Argument {"," Argument} ")"
func (p *parser) arguments() []*Expr {
	if !p.continues() || !p.accept("(") {
		return nil
	}
	args := commaList(p, p.argument)
	p.expect(")")
	return args
}

// Argument = Expr | Operator
func (p *parser) argument() *Expr {
	t := p.peek(0)
	operator := infixOps[t.text] != nil || prefixOps[t.text] != nil || isPostfix(t.text) || t.text == "-."
	if operator && t.kind != tString && p.peek(1).is(",", ")", "IN") {
		return &Expr{Pos: t.pos, Text: p.next().text}
	}
	return p.enclosed()
}

// subscript parses the v of [A]_v and WF_v(A).
func (p *parser) subscript() *Expr {
	defer p.restore(p.depth, p.bullet)
	p.deeper()
	if t := p.peek(0); t.kind == tName {
		return p.selections(&Expr{Pos: t.pos, Text: p.next().text}, false)
	}
	return p.primary()
}

// Bounds = Bound {"," Bound} | Name {"," Name}
// Bound  = (Name {"," Name} | "<<" Name {"," Name} ">>") "\in" Expr
func (p *parser) bounds() []Bound {
	return slices.Concat(commaList(p, func() []Bound {
		var group []Bound
		if p.accept("<<") {
			group = []Bound{{Names: commaList(p, p.name), Tuple: true}}
			p.expect(">>")
		} else {
			group = commaList(p, func() Bound { return Bound{Names: []Name{p.name()}} })
		}
		if p.accept(`\in`) {
			set := p.enclosed()
			for i := range group {
				group[i].Set = set
			}
		}
		return group
	})...)
}

// asBound reads an expression of the form `x \in S` or `<<x, y>> \in S` as a bound.
func asBound(e *Expr) (b Bound, ok bool) {
	if e.Kind != Apply || e.Text != `\in` || len(e.Args) != 2 {
		return b, false
	}
	b = Bound{Set: e.Args[1], Tuple: e.Args[0].Kind == Tuple}
	names := e.Args[:1]
	if b.Tuple {
		names = e.Args[0].Args
	}
	for _, n := range names {
		if !n.IsName() {
			return b, false
		}
		b.Names = append(b.Names, Name{n.Text, n.Pos})
	}
	return b, len(names) > 0
}

// Braced = "{" [Expr {"," Expr}] "}" | "{" Bound ":" Expr "}" | "{" Expr ":" Bounds "}"
func (p *parser) braced() *Expr {
	e := &Expr{Kind: Set, Pos: p.expect("{").pos}
	if p.accept("}") {
		return e
	}
	parenthesised := p.is("(")
	e.Args = commaList(p, p.enclosed)
	if len(e.Args) == 1 && p.accept(":") {
		if b, ok := asBound(e.Args[0]); ok && !parenthesised {
			e.Kind = Filter
			e.Bounds = []Bound{b}
			e.Args[0] = p.enclosed()
		} else {
			e.Kind = Map
			e.Bounds = p.bounds()
		}
	}
	p.expect("}")
	return e
}

// bracketed parses functions, records, their sets, EXCEPT and [A]_v.
func (p *parser) bracketed() *Expr {
	e := &Expr{Pos: p.expect("[").pos}
	if sep := p.peek(1); sep.is("|->", ":") {
		e.Kind = map[string]ExprKind{"|->": Record, ":": RecordSet}[sep.text]
		e.Args = listUntil(p, "]", func() *Expr {
			name := p.fieldName()
			if slices.ContainsFunc(e.Names, func(n Name) bool { return n.Text == name.Text }) {
				p.failAt(name.Pos, "field `%s` is given twice", name.Text)
			}
			e.Names = append(e.Names, name)
			p.expect(sep.text)
			return p.enclosed()
		})
		return e
	}
	e.Args = commaList(p, p.enclosed)
	switch {
	case p.is("|->") || len(e.Args) > 1:
		e.Kind = Func
		e.Bounds = p.asBounds(e.Args)
		p.expect("|->")
		e.Args = []*Expr{p.enclosed()}
	case p.accept("->"):
		e.Kind = FuncSet
		e.Args = append(e.Args, p.enclosed())
	case p.accept("EXCEPT"):
		e.Kind = Except
		e.Updates = commaList(p, p.update)
	case p.accept("]_"):
		e.Kind = Square
		e.Args = append(e.Args, p.subscript())
		return e
	default:
		p.expected("`|->`, `->`, `EXCEPT` or `]_`")
	}
	p.expect("]")
	return e
}

// asBounds reads the expressions before a `|->` as bounds: `x, y \in S` is a name and a bound.
func (p *parser) asBounds(list []*Expr) (bounds []Bound) {
	waiting := 0
	for i, e := range list {
		b, ok := asBound(e)
		switch {
		case ok:
			for j := i - waiting; j < i; j++ {
				bounds[j].Set = b.Set
			}
			waiting = 0
		case e.IsName() && i < len(list)-1:
			b = Bound{Names: []Name{{e.Text, e.Pos}}}
			waiting++
		default:
			p.failAt(e.Pos, "expected `name \\in set` before `|->`")
		}
		bounds = append(bounds, b)
	}
	return bounds
}

// Update = "!" ("." Name | Key) {"." Name | Key} "=" Expr
func (p *parser) update() (u Update) {
	p.expect("!")
	for len(u.Path) == 0 || p.is(".", "[") {
		if p.accept(".") {
			name := p.fieldName()
			u.Path = append(u.Path, &Expr{Kind: String, Pos: name.Pos, Text: name.Text})
		} else {
			u.Path = append(u.Path, p.key())
		}
	}
	p.expect("=")
	u.Value = p.enclosed()
	return u
}
