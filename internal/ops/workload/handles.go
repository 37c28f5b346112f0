package workload

import (
	"slices"

	"instep/runtime/declare"
)

// This file lets a command use what another has opened. Random bytes seldom name an open session, say. So a command that
// mostly gets errors often takes, for an argument, what one of the same name had when another command last succeeded.

// longestHandle keeps large values out, since those are paid for from the allowance.
const longestHandle = 256

// handle is an argument of a command that succeeded.
type handle struct {
	text string
	from *form
}

func mayBeHandle(p declare.Param, text string) bool {
	size := int64(len(text))
	return p.Kind == declare.Bytes && !p.Key && p.Min <= size && size <= min(p.Max, longestHandle)
}

// keepHandles takes note of a command that succeeded.
func (s *source) keepHandles(f *form, words []string) {
	for i, p := range f.Params[:f.Fixed] {
		if text := words[len(f.Head())+i]; mayBeHandle(p, text) && s.handles[p.Name].text != text {
			s.handles[p.Name] = handle{text, f}
		}
	}
}

// useHandles changes some of a command's words.
func (s *source) useHandles(f *form, words []string) {
	for i, p := range f.Params[:f.Fixed] {
		if h, ok := s.handles[p.Name]; ok && h.from != f && mayBeHandle(p, h.text) && s.rand.IntN(2) == 0 {
			words[len(f.Head())+i] = h.text
		}
	}
}

// sequel gives a request that takes a handle and all its other words from one that has succeeded, or nil.
// It is of a command that has too few results, since a handle that is drawn at random seldom meets its key.
func (c *client) sequel(first *form, request []string) []string {
	for _, f := range c.menu.writes {
		if f == first || c.results[f.declared.Syntax] >= enoughResults {
			continue
		}
		words, hasHandle := f.Head(), false
		for _, p := range f.Params[:f.Fixed] {
			isSame := func(q declare.Param) bool { return q.Name == p.Name && q.Key == p.Key && q.AnyKey == p.AnyKey }
			if i := slices.IndexFunc(first.Params[:first.Fixed], isSame); i >= 0 {
				text := request[len(first.Head())+i]
				words, hasHandle = append(words, text), hasHandle || !p.AnyKey && mayBeHandle(p, text)
			}
		}
		if hasHandle && f.Fixed < first.Fixed && len(words) == len(f.Head())+f.Fixed && c.menu.formOf(words) == f {
			return words
		}
	}
	return nil
}

// followUp has the client send the sequel of an attempt that has succeeded next, if it has one.
func (c *client) followUp(a openAttempt) {
	if words := c.sequel(a.form, a.Request); words != nil && a.tag.hasRoom() {
		next := c.attempt(words)
		next.tag = a.tag
		c.again = &next
	}
}
