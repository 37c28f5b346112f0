package gogen

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"instep/internal/diag"
	"instep/internal/ir"
	"instep/internal/types"
)

// writer writes the body of one Go function.
type writer struct {
	*generator
	machine  *machine // nil outside a node's methods
	out      *strings.Builder
	names    namer
	declared []string
	scope    scope
	pos      diag.Pos
	located  bool // the function goes into steps.go, so its lines are marked
	risks    []risk
	step     stepState
}

// scope is what the Go block being written can see.
type scope struct {
	values   map[*types.Local]string // computed
	memos    map[*types.Local]string // computed if the variable of this name is Ok
	pending  []*types.Local          // bound, and perhaps not computed
	closures map[*types.Function]string
	found    map[string]string // lookups that have been made, within one expression
	depth    string            // the parameter that counts recursive calls, if there is one
}

func (g *generator) newWriter(params ...string) *writer {
	return &writer{generator: g, out: &strings.Builder{}, names: newNamer(params...), scope: scope{
		values: map[*types.Local]string{}, memos: map[*types.Local]string{}, closures: map[*types.Function]string{},
		found: map[string]string{},
	}}
}

func (w *writer) line(format string, args ...any) {
	w.writeMarked(fmt.Sprintf(format, args...) + "\n")
}

// capture gives what write writes, as a block of its own.
func (w *writer) capture(write func()) string {
	out, outer, pos := w.out, w.scope, w.pos
	w.out = &strings.Builder{}
	w.scope = scope{maps.Clone(outer.values), maps.Clone(outer.memos), slices.Clip(outer.pending), maps.Clone(outer.closures), maps.Clone(outer.found), outer.depth}
	write()
	text := w.out.String()
	w.out, w.scope, w.pos = out, outer, pos
	return text
}

// block writes head { ... }.
func (w *writer) block(head string, write func()) { w.line("%s {\n%s}", head, w.capture(write)) }

// body ends the function, and gives its text between the braces.
func (w *writer) body() string { return dropUnused("{\n"+w.out.String()+"}", w.declared) + "\n\n" }

func (w *writer) name(hint string) string {
	name := w.names.fresh(localName(hint))
	w.declared = append(w.declared, name)
	return name
}

// define declares a new variable that holds code.
func (w *writer) define(hint, code string, t *types.Type) string {
	name := w.name(hint)
	if t != nil && t.Kind == types.Int && constant.MatchString(code) {
		code = "int64(" + code + ")"
	}
	w.line("%s := %s", name, code)
	return name
}

// zero declares a new variable with its zero value.
func (w *writer) zero(hint string, t *types.Type) string {
	name := w.name(hint)
	w.line("var %s %s", name, w.goType(t))
	return name
}

// cheap gives code in a form that can be repeated, as long as no variable changes.
func (w *writer) cheap(hint, code string) string {
	if constant.MatchString(code) || plainPlace.MatchString(code) {
		return code
	}
	return w.define(hint, code, nil)
}

// place gives code in a form that can take a pointer method.
func (w *writer) place(hint, code string) string {
	if addressable(code) {
		return code
	}
	return w.define(hint, code, nil)
}

// header gives code in a form that can stand between if or for and their brace.
func (w *writer) header(code string) string {
	if hasBrace(code) {
		return w.define("test", code, nil)
	}
	return code
}

// drop evaluates code whose value does not matter.
func (w *writer) drop(code string) {
	if code != unit {
		w.line("_ = %s", code)
	}
}

func (w *writer) known(l *types.Local) bool { return w.scope.values[l] != "" }

// local gives the value of a name, and computes it if this is the first time that it is needed.
func (w *writer) local(l *types.Local) string {
	if w.known(l) {
		return w.scope.values[l]
	}
	var code string
	if memo := w.scope.memos[l]; memo != "" {
		w.block("if !"+memo+".Ok", func() { w.line("%s.V, %[1]s.Ok = %s, true", memo, w.expr(l.Value)) })
		code = memo + ".V"
	} else if code = w.named(l.Name, l.Value); w.step.lent[l] && strings.HasPrefix(code, "*") {
		code = "*" + w.define(l.Name, addressOf(code), nil)
	} else if !constant.MatchString(code) && (!plainPlace.MatchString(code) || strings.HasPrefix(code, "n.")) {
		code = w.define(l.Name, code, l.Type)
	}
	w.scope.values[l] = code
	return code
}

// remember makes sure that a name is computed at most once from here on, however often it is used.
func (w *writer) remember(l *types.Local) {
	switch {
	case w.known(l) || w.scope.memos[l] != "":
	case types.Total(l.Value, w.known):
		w.local(l)
	default:
		w.scope.memos[l] = w.name(l.Name)
		w.line("var %s data.Opt[%s]", w.scope.memos[l], w.goType(l.Type))
	}
}

// beforeLoop remembers the names from outside that a loop or a closure uses.
func (w *writer) beforeLoop(inside ...*types.Expr) {
	uses := w.uses(inside...)
	for _, l := range w.scope.pending {
		if uses[l] > 0 {
			w.remember(l)
		}
	}
}

// uses counts the mentions of each name, also by way of names that have not been computed.
func (w *writer) uses(all ...*types.Expr) map[*types.Local]int {
	count, entered := map[*types.Local]int{}, map[*types.Function]bool{}
	var walk func(e *types.Expr)
	walk = func(e *types.Expr) {
		if e.Op == ir.OpBound {
			if count[e.Local]++; count[e.Local] == 1 && e.Local.Value != nil && !w.known(e.Local) {
				walk(e.Local.Value)
			}
		}
		if f := e.Function; f != nil && f.Closure && !entered[f] {
			entered[f] = true
			walk(f.Body)
		}
		for _, a := range e.Operands() {
			walk(a)
		}
	}
	for _, e := range all {
		walk(e)
	}
	return count
}

// enter binds the names of a Let.
func (w *writer) enter(let *types.Expr) {
	uses := w.uses(let.Args[0])
	for _, l := range let.Locals {
		if w.scope.pending = append(w.scope.pending, l); uses[l] < 2 {
			continue
		}
		if types.Needs(let.Args[0], l) {
			w.local(l)
		} else {
			w.remember(l)
		}
	}
}

// leave forgets the names of a Let, whose values may be different when it is next entered.
func (w *writer) leave(let *types.Expr) {
	for _, l := range let.Locals {
		delete(w.scope.values, l)
		delete(w.scope.memos, l)
	}
	w.scope.pending = slices.DeleteFunc(slices.Clone(w.scope.pending), func(l *types.Local) bool { return slices.Contains(let.Locals, l) })
}

// helper names a function of values.go, and writes it the first time.
func (g *generator) helper(key, name, signature string, write func(w *writer)) string {
	if g.helpers[key] == "" {
		g.helpers[key] = g.globals.fresh(name)
		w := g.newWriter("v", "a", "b", "r", "d")
		write(w)
		fmt.Fprintf(&g.support, "func %s%s %s", g.helpers[key], signature, w.body())
	}
	return g.helpers[key]
}
