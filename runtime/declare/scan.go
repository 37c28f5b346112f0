package declare

import (
	"regexp"
	"strconv"
	"strings"
)

var (
	tokenPattern = regexp.MustCompile(`\.\.\.?|\|->|<<|>>|\\o|"(?:[^"\\]|\\.)*"|-?\d+\b|\w[\w-]*(?:\.[A-Za-z][\w-]*)*|\S`)
	namePattern  = regexp.MustCompile(`^\w*[A-Za-z]`)
)

// scanner reads the tokens of one declaration. After the first mistake, it is at the end.
type scanner struct {
	text   string
	tokens [][]int // the start and end of each that is left
	err    error
}

func newScanner(text string) *scanner {
	return &scanner{text: text, tokens: tokenPattern.FindAllStringIndex(text, -1)}
}

// peek is the next token, or "" at the end.
func (s *scanner) peek() string {
	if len(s.tokens) == 0 {
		return ""
	}
	return s.text[s.tokens[0][0]:s.tokens[0][1]]
}

func (s *scanner) place() Place {
	if len(s.tokens) == 0 {
		return Place{s.text, len(s.text)}
	}
	return Place{s.text, s.tokens[0][0]}
}

func (s *scanner) next() string {
	token := s.peek()
	s.tokens = s.tokens[min(1, len(s.tokens)):]
	return token
}

// accept passes over the next token if it is this one.
func (s *scanner) accept(token string) bool {
	return s.peek() == token && s.next() == token
}

func (s *scanner) expect(token string) {
	if !s.accept(token) {
		s.expected("`" + token + "`")
	}
}

func (s *scanner) expected(what string) {
	found := "the end"
	if s.peek() != "" {
		found = "`" + s.peek() + "`"
	}
	s.fail(s.place().Errorf("expected %s, found %s", what, found))
}

func (s *scanner) fail(err *Error) {
	if s.err == nil {
		s.err = err
	}
	s.tokens = nil
}

// finish gives the first mistake, counting any token that is left.
func (s *scanner) finish() error {
	if s.peek() != "" {
		s.expected("the end")
	}
	return s.err
}

func (s *scanner) name(what string) string {
	if !namePattern.MatchString(s.peek()) {
		s.expected(what)
	}
	return s.next()
}

// atWord reports whether the next token is a name in capitals.
func (s *scanner) atWord() bool {
	return namePattern.MatchString(s.peek()) && s.peek() == strings.ToUpper(s.peek())
}

// number reads an integer, if one is next.
func (s *scanner) number() (n int64, ok bool) {
	n, err := strconv.ParseInt(s.peek(), 10, 64)
	if err == nil {
		s.next()
	}
	return n, err == nil
}
