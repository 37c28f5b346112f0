package syntax

// Claim = Expr | "ASSUME" Hypothesis {"," Hypothesis} "PROVE" Expr
func (p *parser) claim() *Expr {
	defer p.restore(p.depth, p.bullet)
	p.deeper()
	if p.peek(1).is("::") && p.peek(2).is("ASSUME") {
		p.at += 2
	}
	t := p.peek(0)
	if !p.accept("ASSUME") {
		return p.expr()
	}
	for p.skipHypothesis(); p.accept(","); {
		p.skipHypothesis()
	}
	p.expect("PROVE")
	p.expr()
	return &Expr{Kind: Opaque, Pos: t.pos, Text: "using ASSUME ... PROVE as a formula"}
}

// Hypothesis = Claim | ["NEW"] [Level] Param ["\in" Expr]
func (p *parser) skipHypothesis() {
	isNew := p.accept("NEW")
	if !p.accept("CONSTANT", "VARIABLE", "STATE", "ACTION", "TEMPORAL") && !isNew {
		p.claim()
		return
	}
	p.param()
	if p.accept(`\in`) {
		p.expr()
	}
}

// Proof = ["PROOF"] ("OBVIOUS" | "OMITTED" | "BY" Facts | {Step} QEDStep Proof)
//
// The steps before a QED are passed over as tokens, since a QED step at the
// level of the first step is the only way for them to end.
func (p *parser) skipProof() {
	for p.accept("PROOF"); p.peek(0).kind == tStep; p.accept("PROOF") {
		first := p.next()
		numbered := first.text != "*" && first.text != "+"
		for last, open := first, 1; open > 0; {
			switch t := p.next(); {
			case t.kind == tEOF || t.kind == tEnd:
				p.failAt(first.pos, "this proof has no QED step")
			case t.kind == tStep:
				last = t
				if !numbered && t.text == "+" {
					open++
				}
			case t.is("QED") && (!numbered || last.text == first.text):
				open--
			}
		}
	}
	if !p.accept("OBVIOUS", "OMITTED") && p.accept("BY") {
		p.skipFacts()
	}
}

// Facts = ["ONLY"] [Fact {"," Fact}] [("DEF" | "DEFS") Defined {"," Defined}]
func (p *parser) skipFacts() {
	p.accept("ONLY")
	if !p.is("DEF", "DEFS") {
		commaList(p, func() *Expr {
			p.accept("MODULE")
			return p.expr()
		})
	}
	if p.accept("DEF", "DEFS") {
		commaList(p, func() Name {
			p.accept("MODULE")
			name := p.operatorName()
			for p.accept("!") {
				name = p.operatorName()
			}
			return name
		})
	}
}
