package syntax

import (
	"slices"

	"instep/internal/front/diag"
)

// MaxDepth is how deeply expressions and statements may nest.
const MaxDepth = 1000

type parser struct {
	lex   *lexer
	toks  []token
	at    int
	depth int
	// bullet is the indent of the innermost open bulleted list, or -1. An
	// operator at or left of it does not continue the current item.
	bullet      int
	inAlgorithm bool
	modular     bool
	braces      bool // the algorithm uses the C syntax
	noted       []noted
	errs        diag.List // the mistakes that parsing went on after
}

// bailout carries a syntax error up to run.
type bailout struct{ err *diag.Error }

// run calls parse on a parser that starts at the given offset.
func run(file, src string, start int, parse func(*parser)) error {
	p := &parser{lex: newLexer(file, src, start), bullet: -1}
	if err := p.attempt(func() { parse(p) }); err != nil {
		p.errs = append(p.errs, err)
	}
	if len(p.errs) > 0 {
		return p.errs
	}
	return nil
}

func (p *parser) failAt(pos diag.Pos, format string, args ...any) {
	panic(bailout{diag.Errorf(pos, format, args...)})
}

// expected reports that the current token is not what the grammar needs.
func (p *parser) expected(what string) {
	t := p.peek(0)
	if t.kind == tError {
		p.failAt(t.pos, "%s", t.text)
	}
	p.failAt(t.pos, "expected %s, found %s", what, t)
}

func (p *parser) peek(n int) token {
	for len(p.toks) <= p.at+n {
		p.toks = append(p.toks, p.lex.next())
	}
	return p.toks[p.at+n]
}

func (p *parser) next() token {
	t := p.peek(0)
	p.at++
	return t
}

func (t token) is(texts ...string) bool {
	return (t.kind == tSymbol || t.kind == tKeyword || t.kind == tName) && slices.Contains(texts, t.text)
}

func (p *parser) is(texts ...string) bool { return p.peek(0).is(texts...) }

func (p *parser) accept(texts ...string) bool {
	if !p.is(texts...) {
		return false
	}
	p.at++
	return true
}

func (p *parser) expect(text string) token {
	if !p.is(text) {
		p.expected("`" + text + "`")
	}
	return p.next()
}

func (t token) name() Name { return Name{t.text, t.pos} }

func (p *parser) name() Name {
	if p.peek(0).kind != tName {
		p.expected("a name")
	}
	return p.next().name()
}

// commaList parses `item {, item}`.
func commaList[T any](p *parser, item func() T) []T {
	list := []T{item()}
	for p.accept(",") {
		list = append(list, item())
	}
	return list
}

// listUntil parses `[item {, item}] closer`.
func listUntil[T any](p *parser, closer string, item func() T) (list []T) {
	if !p.is(closer) {
		list = commaList(p, item)
	}
	p.expect(closer)
	return list
}

// deeper counts one more level of nesting. The caller restores p.depth.
func (p *parser) deeper() {
	p.depth++
	if p.depth > MaxDepth {
		p.failAt(p.peek(0).pos, "nested more than %d levels deep", MaxDepth)
	}
}

func (p *parser) restore(depth, bullet int) {
	p.depth = depth
	p.bullet = bullet
}
