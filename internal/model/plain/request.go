package plain

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file says what a request looks like: a record with a field for each choice that a step makes.

// field is one choice of a request.
type field struct{ name, typeText string }

var (
	labelField  = field{"label", "Bytes"}
	branchField = field{"branch", "Int"}
)

// form is the requests of one port.
type form struct {
	shapes     [][]field // of each path that reads one
	isSettled  bool      // all paths have been seen
	isLabelled bool      // a request names the label that it is for
}

// findForm goes through the steps for the form of requests, on which the statements that take them apart depend.
func (p *port) findForm() {
	findShapes := func() {
		p.shapes = nil
		for _, step := range p.process.Steps {
			p.served(step)
		}
	}
	findShapes()
	p.isLabelled = len(p.Requests) > 1 || slices.ContainsFunc(p.shapes, func(shape []field) bool { return len(shape) == 0 })
	if p.isLabelled {
		findShapes() // that field may have taken a choice's name
	}
	p.isSettled = true
}

func (f *form) fieldNames() (names []string) {
	for _, field := range slices.Concat(f.shapes...) {
		names = append(names, field.name)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// isBare reports whether a request is just the value of its only field.
func (f *form) isBare() bool { return len(f.fieldNames()) == 1 }

func (f *form) typeText() string {
	if f.isBare() {
		return f.shapes[0][0].typeText
	}
	return recordsText(f.shapes)
}

func recordsText(shapes [][]field) string {
	var records []string
	for _, shape := range shapes {
		var fields []string
		for _, f := range shape {
			fields = append(fields, f.name+": "+f.typeText)
		}
		records = append(records, "{"+strings.Join(fields, ", ")+"}")
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(records))), " | ")
}

// use adds a field to a path, and gives the condition that the request has it, and its value.
// It gets a number if its name is taken on this path, or has another type on another.
func (p *port) use(at path, f field) (longer path, has, given *ir.Expr) {
	isTaken := func() bool {
		return slices.ContainsFunc(at.fields, func(o field) bool { return o.name == f.name }) ||
			slices.ContainsFunc(slices.Concat(p.shapes...), func(o field) bool { return o.name == f.name && o != f })
	}
	for name, n := f.name, 2; isTaken(); n++ {
		f.name = fmt.Sprint(name, n)
	}
	at.fields = append(slices.Clip(at.fields), f)
	if p.isBare() {
		return at, operation(ir.OpAnd), at.body()
	}
	return at, hasField(at.body(), f.name), fieldOf(at.body(), f.name)
}

func fieldOf(record *ir.Expr, name string) *ir.Expr {
	return applied(record, literal(value.String(name)))
}

func hasField(record *ir.Expr, name string) *ir.Expr {
	return operation(ir.OpIn, literal(value.String(name)), operation(ir.OpDomain, record))
}

func (at path) body() *ir.Expr { return fieldOf(at.request, "body") }

// hasNoMore is, at the end of a path, the condition that it has used all of its request.
func (f *form) hasNoMore(at path) *ir.Expr {
	if !f.isSettled {
		f.shapes = append(f.shapes, at.fields)
	}
	lacks := operation(ir.OpAnd)
	for _, name := range f.fieldNames() {
		if !slices.ContainsFunc(at.fields, func(f field) bool { return f.name == name }) {
			lacks.Args = append(lacks.Args, operation(ir.OpNot, hasField(at.body(), name)))
		}
	}
	return lacks
}
