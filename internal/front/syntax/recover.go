package syntax

import (
	"slices"

	"instep/internal/front/diag"
)

// After a mistake the parser skips to the next definition or statement and goes on, so that one
// run reports several. Text that it skips is not checked, and the tree is then thrown away.

// maxErrors is how many mistakes one run reports.
const maxErrors = 10

// attempt calls parse, and returns the mistake that stopped it, if any.
func (p *parser) attempt(parse func()) (err *diag.Error) {
	defer p.restore(p.depth, p.bullet)
	defer func() {
		switch r := recover().(type) {
		case nil:
		case bailout:
			err = r.err
		default:
			panic(r)
		}
	}()
	parse()
	return nil
}

// recovering calls parse. After a mistake it calls resume, with the index of parse's first
// token, to move to where parsing can go on. If there is no such place, the mistake ends the run.
func (p *parser) recovering(parse func(), resume func(from int) bool) (ok bool) {
	from := p.at
	err := p.attempt(parse)
	if err == nil {
		return true
	}
	if len(p.errs) == maxErrors-1 || !resume(from) {
		panic(bailout{err})
	}
	p.errs = append(p.errs, err)
	return false
}

// startsLine reports whether the current token is the first on its line.
func (p *parser) startsLine() bool { return p.toks[p.at-1].pos.Line < p.peek(0).pos.Line }

// nextUnit moves to a later line that starts a declaration or a definition, no further right than the one at from.
func (p *parser) nextUnit(from int) bool {
	indent := p.toks[from].indent
	for p.at = max(p.at, from+1); p.peek(0).kind != tEOF && p.peek(0).kind != tEnd; p.at++ {
		if p.startsLine() && p.peek(0).indent <= indent && p.atUnit() {
			return true
		}
	}
	return false
}

func (p *parser) atUnit() bool {
	if p.is("CONSTANT", "CONSTANTS", "VARIABLE", "VARIABLES", "THEOREM", "LEMMA", "RECURSIVE", "LOCAL") {
		return true
	}
	at := p.at
	err := p.attempt(func() {
		p.definitionHead(&Decl{})
		p.expect("==")
	})
	p.at = at
	return err == nil
}

// nextStatement moves past the `;` that ends the simple statement at from. A statement
// with a block is not skipped, since what follows a lost bracket would only give false errors.
func (p *parser) nextStatement(from int) bool {
	failed := p.at
	for p.at = from; p.peek(0).kind != tEOF; p.at++ {
		switch {
		case p.is("if", "while", "either", "with", "end", "process", "procedure"):
			return false
		case p.is(";"):
			closes := countOf(p.toks[from:p.at], "}")
			balanced := closes == countOf(p.toks[from:p.at], "{")
			p.at++
			return balanced && p.at > failed
		}
	}
	return false
}

func countOf(toks []token, text string) int {
	return len(slices.DeleteFunc(slices.Clone(toks), func(t token) bool { return !t.is(text) }))
}

// refuseLeftover refuses code that directly follows the end of the algorithm, where
// PlusCal's translator ignores it. The cause is one closing bracket too many.
func (p *parser) refuseLeftover(a *Algorithm) {
	end := p.toks[p.at-1]
	for p.is(";", "}") {
		if t := p.next(); t.is("}") {
			a.SpareBrace = t.pos
		}
	}
	first := p.peek(0)
	rest := &Algorithm{}
	reported := len(p.errs)
	// What does not parse is prose.
	_ = p.attempt(func() {
		for p.section(rest) {
			p.accept(";")
		}
	})
	p.errs = p.errs[:reported]
	if len(rest.Processes)+len(rest.Procedures)+len(rest.Archetypes)+len(rest.Parts)+len(rest.Macros)+len(rest.Mappings) > 0 {
		panic(bailout{diag.Errorf(first.pos, "this follows the end of the algorithm, so it would be left out").
			Notef(end.pos, "the algorithm ends here")})
	}
}
