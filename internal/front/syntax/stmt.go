package syntax

import "instep/internal/front/diag"

// Compound = "{" Statements "}"
func (p *parser) compound() []*Stmt {
	p.expect("{")
	list := p.statements()
	p.expect("}")
	return list
}

func (p *parser) atBlockEnd() bool {
	if p.braces {
		return p.is("}")
	}
	return p.is("end", "else", "elsif", "or")
}

// Statements = Statement {";" Statement} [";"]; no ";" is needed after a "}"
func (p *parser) statements() (list []*Stmt) {
	for {
		if !p.recovering(func() { list = append(list, p.statement()...) }, p.nextStatement) {
			list = append(list, &Stmt{})
			if p.atBlockEnd() {
				return list
			}
			continue
		}
		closed := p.braces && p.toks[p.at-1].is("}", ";")
		separated := p.accept(";")
		if p.atBlockEnd() {
			return list
		}
		if !separated && !closed {
			p.expected("`;`")
		}
	}
}

// Statement = [Name ":" ["+" | "-"]] (Compound | Unlabelled)
func (p *parser) statement() []*Stmt {
	defer p.restore(p.depth, p.bullet)
	p.deeper()
	if p.atVariable() && p.peek(1).is("::") {
		panic(bailout{diag.Errorf(p.peek(2).pos, "the label of this statement is written with two colons").
			Notef(p.peek(1).pos, "write `%s:`", p.peek(0).text)})
	}
	var label *Label
	if p.atVariable() && p.peek(1).is(":") {
		at := p.at
		label = &Label{Name: p.name()}
		p.next()
		if p.is("+", "-") {
			label.Modifier = p.next().text
		}
		p.note(&label.Notes, OnNothing, at, at)
	}
	if !p.braces || !p.is("{") {
		s := p.unlabelled()
		s.Label = label
		return []*Stmt{s}
	}
	list := p.compound()
	if label != nil {
		if second := list[0].Label; second != nil {
			p.failAt(second.Name.Pos, "this statement already has the label `%s`", label.Name.Text)
		}
		list[0].Label = label
	}
	return list
}

// block parses the body of an if, while, either or with.
func (p *parser) block() []*Stmt {
	if p.braces {
		return p.statement()
	}
	return p.statements()
}

// closeBlock parses the `end what` of the P syntax.
func (p *parser) closeBlock(what string) {
	if !p.braces {
		p.end(what)
	}
}

// acceptArm parses the `else` or `or` that continues a statement, and any ";" before it.
func (p *parser) acceptArm(word string) bool {
	if p.is(";") && p.peek(1).is(word) {
		p.next()
	}
	return p.accept(word)
}

// Condition = "(" Expr ")" in the C syntax, and Expr keyword in the P syntax
func (p *parser) condition(keyword string) *Expr {
	if p.braces {
		p.expect("(")
		keyword = ")"
	}
	e := p.expr()
	p.expect(keyword)
	return e
}

func (p *parser) unlabelled() *Stmt {
	s := &Stmt{Pos: p.peek(0).pos}
	switch {
	case p.accept("skip"):
	case p.accept("await", "when"):
		s.Kind = StmtAwait
		s.Expr = p.expr()
	case p.accept("assert"):
		s.Kind = StmtAssert
		s.Expr = p.expr()
	case p.accept("print"):
		s.Kind = StmtPrint
		s.Expr = p.expr()
	case p.modular && !p.peek(1).is(":=") && p.accept("yield"):
		s.Kind = StmtYield
		s.Expr = p.expr()
	case p.accept("goto"):
		s.Kind = StmtGoto
		if p.peek(0).kind == tString {
			s.Name = p.next().name()
		} else {
			s.Name = p.name()
		}
	case p.accept("return"):
		s.Kind = StmtReturn
	case p.accept("call"):
		s.Kind = StmtCall
		s.Name = p.name()
		s.Args = p.callArguments()
	case p.accept("if"):
		p.ifArms(s)
		p.closeBlock("if")
	case p.accept("while"):
		s.Kind = StmtWhile
		s.Expr = p.condition("do")
		s.Blocks = [][]*Stmt{p.block()}
		p.closeBlock("while")
	case p.accept("either"):
		s.Kind = StmtEither
		s.Blocks = [][]*Stmt{p.block()}
		for p.acceptArm("or") {
			s.Blocks = append(s.Blocks, p.block())
		}
		p.closeBlock("either")
	case p.accept("with"):
		p.with(s)
	case p.atFor():
		p.forLoop(s)
	case !p.atVariable():
		p.expected("a statement")
	case p.peek(1).is("("):
		s.Kind = StmtMacro
		s.Name = p.name()
		s.Args = p.callArguments()
	default:
		s.Kind = StmtAssign
		for len(s.Assigns) == 0 || p.accept("||") {
			s.Assigns = append(s.Assigns, p.assignment())
		}
	}
	return s
}

// IfArms = Condition Block ["elsif" IfArms | "else" Block]
func (p *parser) ifArms(s *Stmt) {
	defer p.restore(p.depth, p.bullet)
	p.deeper()
	s.Kind = StmtIf
	s.Expr = p.condition("then")
	s.Blocks = [][]*Stmt{p.block(), nil}
	if pos := p.peek(0).pos; !p.braces && p.accept("elsif") {
		s.Blocks[1] = []*Stmt{{Pos: pos}}
		p.ifArms(s.Blocks[1][0])
	} else if p.acceptArm("else") {
		s.Blocks[1] = p.block()
	}
}

// With = "with" ("(" Bindings ")" Block | Bindings "do" Block "end" "with")
func (p *parser) with(s *Stmt) {
	defer p.restore(p.depth, p.bullet)
	parenthesised := p.accept("(")
	if p.braces && !parenthesised {
		p.expected("`(`")
	}
	for {
		p.deeper()
		s.Kind = StmtWith
		s.Binding = p.varDecl()
		if s.Binding.Init == nil {
			p.expected("`=` or `\\in`")
		}
		if !p.accept(",", ";") || !p.atVariable() {
			break
		}
		inner := &Stmt{Pos: p.peek(0).pos}
		s.Blocks = [][]*Stmt{{inner}}
		s = inner
	}
	if parenthesised {
		p.expect(")")
	}
	if !p.braces {
		p.expect("do")
	}
	s.Blocks = [][]*Stmt{p.block()}
	p.closeBlock("with")
}

// atFor reports whether a loop begins here. The word is not reserved, so a variable or a macro may have it as its name.
func (p *parser) atFor() bool {
	if !p.modular || !p.is("for") {
		return false
	}
	if p.braces {
		return p.peek(1).is("(") && p.peek(3).is(`\in`)
	}
	return p.peek(2).is(`\in`)
}

// For = "for" ("(" Name "\in" Expr ")" Block | Name "\in" Expr "do" Block "end" "for")
func (p *parser) forLoop(s *Stmt) {
	p.next()
	opening := "do"
	if p.braces {
		p.expect("(")
		opening = ")"
	}
	s.Kind = StmtFor
	s.Binding = p.varDecl()
	p.expect(opening)
	s.Blocks = [][]*Stmt{p.block()}
	p.closeBlock("for")
}

// Assignment = Name {Key | "." Name} ":=" Expr
func (p *parser) assignment() Assign {
	defer p.restore(p.depth, p.bullet)
	name := p.name()
	target := p.suffixes(&Expr{Pos: name.Pos, Text: name.Text})
	p.expect(":=")
	return Assign{target, p.expr()}
}
