// Package diag holds source positions and the errors that point at them.
// An error of this package means that the user's input is at fault.
package diag

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Pos is a place in a source file. Lines and columns count from 1.
type Pos struct {
	File string `json:"file"`
	Line int    `json:"line"`
	Col  int    `json:"column"`
}

// String gives file:line:column, or the file alone if there is no line.
func (p Pos) String() string {
	if p.Line == 0 {
		return p.File
	}
	return fmt.Sprintf("%s:%d:%d", p.File, p.Line, p.Col)
}

// Note is a related place or, without a position, a hint.
type Note struct {
	Pos
	Msg string `json:"message"`
}

// Error is one mistake in a design or its settings.
type Error struct {
	Pos
	Msg   string `json:"message"`
	Notes []Note `json:"notes,omitempty"`
}

// Errorf makes an Error at pos.
func Errorf(pos Pos, format string, args ...any) *Error {
	return &Error{Pos: pos, Msg: fmt.Sprintf(format, args...)}
}

// Notef adds a note to e and returns e. A zero pos makes it a hint.
func (e *Error) Notef(pos Pos, format string, args ...any) *Error {
	e.Notes = append(e.Notes, Note{Pos: pos, Msg: fmt.Sprintf(format, args...)})
	return e
}

func (e *Error) Error() string {
	var b strings.Builder
	if e.File != "" {
		fmt.Fprintf(&b, "%s: ", e.Pos)
	}
	b.WriteString(e.Msg)
	for _, n := range e.Notes {
		if n.File == "" {
			fmt.Fprintf(&b, "\n    hint: %s", n.Msg)
		} else {
			fmt.Fprintf(&b, "\n    %s: %s", n.Pos, n.Msg)
		}
	}
	return b.String()
}

// List is several mistakes found in one run.
type List []*Error

func (l List) Error() string {
	lines := make([]string, len(l))
	for i, e := range l {
		lines[i] = e.Error()
	}
	return strings.Join(lines, "\n")
}

// Err returns l as an error, or nil if it is empty.
func (l List) Err() error {
	if len(l) == 0 {
		return nil
	}
	return l
}

// Distinct returns l with only the first error at each place.
func (l List) Distinct() (distinct List) {
	for _, e := range l {
		if !slices.ContainsFunc(distinct, func(old *Error) bool { return old.Pos == e.Pos }) {
			distinct = append(distinct, e)
		}
	}
	return distinct
}

// Merge joins errors that are each nil or a List, in the order of their lines.
func Merge(errs ...error) (all List) {
	for _, err := range errs {
		list, _ := errors.AsType[List](err)
		all = append(all, list...)
	}
	slices.SortStableFunc(all, func(a, b *Error) int { return a.Line - b.Line })
	return all
}

// Count puts a number before a noun: "1 node", "2 processes".
func Count[N int | int64](n N, noun string) string {
	switch {
	case n == 1:
	case strings.HasSuffix(noun, "s"):
		noun += "es"
	default:
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}
