package workload

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"instep/runtime/declare"
)

// This file draws requests for a port with declared commands.

// menu is the forms of a port's commands that reach the design, whichever address they are sent to.
type menu struct {
	all, reads []*declare.Syntax
	writes     []*declare.Syntax // that another command can wrap
}

func newMenu(commands []declare.Command) (m menu, err error) {
	for _, c := range commands {
		syntax, err := declare.ParseSyntax(c.Syntax)
		if err != nil {
			return m, err
		} else if c.Refuse != "" || c.Groups != "" {
			continue
		}
		m.all = append(m.all, syntax)
		if c.Reads {
			m.reads = append(m.reads, syntax)
		} else if !syntax.Wraps {
			m.writes = append(m.writes, syntax)
		}
	}
	return m, nil
}

// command draws the words of one form.
func (s *source) command(m menu, form *declare.Syntax) []string {
	words := []string{strings.ToUpper(form.Name)}
	add := func(params ...declare.Param) {
		for _, p := range params {
			words = append(words, s.argument(p))
		}
	}
	add(form.Params[:form.Fixed]...)
	if form.Repeated {
		for range max(s.count()-1, form.MinRepeats) {
			add(form.Params[form.Fixed:]...)
		}
	}
	for _, option := range form.Options {
		if s.rand.IntN(2) == 0 {
			continue
		}
		choice := s.rand.IntN(len(option.Follow))
		words = append(words, strings.ToUpper(form.Params[option.Param].Words[choice]))
		for _, i := range option.Follow[choice] {
			add(form.Params[i])
		}
	}
	if form.Wraps && len(m.writes) > 0 {
		words = slices.Concat(words, s.command(m, pick(s.rand, m.writes)))
	}
	return words
}

func (s *source) argument(p declare.Param) string {
	const longest = 1 << 16
	switch p.Kind {
	case declare.Word:
		return pick(s.rand, p.Words)
	case declare.Int:
		return strconv.FormatInt(s.integer(p.Min, p.Max), 10)
	}
	text := s.text()
	if p.Key && !s.goesToExtremes() {
		text = s.key()
	} else if !p.Key && s.rand.IntN(3) == 0 {
		text = strconv.FormatInt(s.integer(math.MinInt64, math.MaxInt64), 10)
	}
	length := min(max(int64(len(text)), p.Min), p.Max)
	if p.Max <= longest && s.goesToExtremes() {
		length = p.Max
	}
	return (text + strings.Repeat("x", int(min(length, longest))))[:min(length, longest)]
}
