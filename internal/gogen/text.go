package gogen

import (
	"bytes"
	"fmt"
	"go/scanner"
	"go/token"
	"regexp"
	"slices"
	"strings"
)

// This file looks at Go text. An expression that begins with * is a place behind a pointer.

type lexeme struct {
	token  token.Token
	text   string
	offset int
	depth  int // of brackets around it
}

func scan(code string) []lexeme {
	var s scanner.Scanner
	file := token.NewFileSet().AddFile("", 1, len(code))
	s.Init(file, []byte(code), nil, 0)
	var all []lexeme
	for depth := 0; ; {
		pos, t, text := s.Scan()
		switch t {
		case token.EOF:
			return all
		case token.RPAREN, token.RBRACK, token.RBRACE:
			depth--
		}
		all = append(all, lexeme{t, text, file.Offset(pos), depth})
		if t == token.LPAREN || t == token.LBRACK || t == token.LBRACE {
			depth++
		}
	}
}

// The precedences of Go's operators.
const (
	precAnd = iota + 2
	_
	precAdd
	precMul
	precUnary
	precPrimary
)

// operand puts code in parentheses unless it binds at least this tightly.
func operand(code string, precedence int) string {
	for i, l := range scan(code) {
		p := l.token.Precedence()
		if i == 0 && (p > 0 || l.token == token.NOT) {
			p = precUnary
		}
		if l.depth == 0 && p > 0 && p < precedence {
			return "(" + code + ")"
		}
	}
	return code
}

// terms splits code at each && or || that is outside all brackets.
func terms(code string, op token.Token) (parts []string) {
	from := 0
	for _, l := range scan(code) {
		if l.depth == 0 && l.token == op {
			parts, from = append(parts, strings.TrimSpace(code[from:l.offset])), l.offset+len(op.String())
		}
	}
	return append(parts, strings.TrimSpace(code[from:]))
}

// addTerms adds code to the operands of an && or an ||, without the repeats to which go vet objects.
func addTerms(codes []string, code string, op token.Token) []string {
	for _, term := range terms(operand(code, op.Precedence()), op) {
		if !slices.Contains(codes, term) {
			codes = append(codes, term)
		}
	}
	return codes
}

// negate is the opposite of a condition.
func negate(code string) string {
	opposite := map[token.Token]string{token.EQL: "!=", token.NEQ: "==", token.LSS: ">=", token.GEQ: "<", token.GTR: "<=", token.LEQ: ">"}
	for _, op := range []token.Token{token.LOR, token.LAND} {
		parts := terms(code, op)
		if len(parts) == 1 {
			continue
		}
		for i := range parts {
			if parts[i] = negate(bare(parts[i])); op == token.LOR {
				parts[i] = operand(parts[i], precAnd)
			}
		}
		return strings.Join(parts, map[token.Token]string{token.LOR: " && ", token.LAND: " || "}[op])
	}
	for _, l := range scan(code) {
		if l.depth == 0 && opposite[l.token] != "" {
			return code[:l.offset] + opposite[l.token] + code[l.offset+len(l.token.String()):]
		}
	}
	if rest, ok := strings.CutPrefix(code, "!"); ok {
		return bare(rest)
	}
	return "!" + code
}

// bare takes off parentheses that enclose all of code.
func bare(code string) string {
	for _, l := range scan(code) {
		if l.depth == 0 && l.offset > 0 && l.offset < len(code)-1 {
			return code
		}
	}
	if strings.HasPrefix(code, "(") {
		return code[1 : len(code)-1]
	}
	return code
}

func hasBrace(code string) bool {
	return slices.ContainsFunc(scan(code), func(l lexeme) bool { return l.token == token.LBRACE })
}

// dot is code.member.
func dot(code, member string) string {
	if strings.HasPrefix(code, "*") && operand(code, precUnary) == code {
		return code[1:] + "." + member
	}
	return operand(code, precPrimary) + "." + member
}

// addressOf is &code.
func addressOf(code string) string {
	if strings.HasPrefix(code, "*") {
		return code[1:]
	}
	return "&" + code
}

// call is code.method(args).
func call(code, method string, args ...string) string {
	return dot(code, method) + "(" + strings.Join(args, ", ") + ")"
}

var (
	plainPlace = regexp.MustCompile(`^[A-Za-z_]\w*(\.\w+|\[\w+\])*$`)
	constant   = regexp.MustCompile(`^(-?\d+|true|false|"([^"\\]|\\.)*"|sym[A-Z]\w*|[A-Z]\w*)$`)
	pointers   = map[string]bool{"has": true, "Ref": true, "Must": true, "Edit": true}
)

// addressable reports whether & can be applied to code.
func addressable(code string) bool {
	ok, name := !constant.MatchString(code), ""
	for _, l := range scan(code) {
		switch {
		case l.depth > 0:
		case l.token == token.IDENT:
			name = l.text
		case l.token == token.LPAREN:
			ok = pointers[name] || strings.HasPrefix(code[l.offset:], "(*") && l.offset == 0
		case l.token == token.LBRACE:
			ok = false
		}
	}
	return ok
}

// qualifiers lists the names that come before a dot and after none.
func qualifiers(code string) map[string]bool {
	found := map[string]bool{}
	all := scan(code)
	for i, l := range all {
		if l.token == token.IDENT && i+1 < len(all) && all[i+1].token == token.PERIOD && (i == 0 || all[i-1].token != token.PERIOD) {
			found[l.text] = true
		}
	}
	return found
}

// dropUnused rewrites the declarations of those names that code never reads, which Go forbids.
func dropUnused(code string, names []string) string {
	read := map[string]bool{}
	all := scan(code)
	for i, l := range all {
		if l.token == token.IDENT && i > 0 && all[i-1].token != token.PERIOD && all[i-1].token != token.VAR && i+1 < len(all) {
			next := all[i+1].token
			declares := next == token.COMMA && i+3 < len(all) && all[i+3].token == token.DEFINE
			read[l.text] = read[l.text] || all[i-1].token == token.MUL || next != token.DEFINE && !declares && next != token.ASSIGN && next != token.COLON
		}
	}
	for _, name := range names {
		if read[name] {
			continue
		}
		if strings.Contains(code, "\n"+name+" = ") {
			code = regexp.MustCompile(`\n`+name+` := .*`).ReplaceAllString(code, "$0\n_ = "+name)
		} else {
			code = strings.NewReplacer("\nfor "+name+" := range ", "\nfor range ", "\nfor _, "+name+" := range ", "\nfor range ",
				"\n"+name+" := ", "\n_ = ", "\n"+name+", ", "\n_, ").Replace(code)
		}
		code = regexp.MustCompile(`\nvar `+name+` .*`).ReplaceAllString(code, "$0\n_ = "+name)
	}
	return code
}

// markPrefix begins a comment line that gives the position of the lines after it.
// No comment from a design can begin so, since those are made printable.
const markPrefix = "// \u2060"

// takeMarks takes the marks out of a file, and gives them as the items of a []data.Line.
func takeMarks(source []byte) (rest []byte, lines string) {
	var table strings.Builder
	next, last := 1, ""
	for line := range bytes.Lines(source) {
		pos, ok := strings.CutPrefix(strings.TrimSpace(string(line)), markPrefix)
		if !ok {
			rest, next = append(rest, line...), next+1
		} else if pos != last {
			fmt.Fprintf(&table, "{Go: %d, Pos: %s},\n", next, pos)
			last = pos
		}
	}
	return rest, table.String()
}
