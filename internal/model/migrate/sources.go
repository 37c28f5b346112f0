package migrate

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/runtime/schema"
)

// This file follows a part of a rule's result back to the stored data, by the rule's text. It may find too much, but never too little.

// Part is a stored variable, or a part of one.
type Part struct {
	Var string
	// Keys lead to the part, as TLA+ text. There are none for the whole variable.
	Keys []string
}

// Overlaps reports whether two parts have data in common.
func (p Part) Overlaps(other Part) bool {
	shared := min(len(p.Keys), len(other.Keys))
	return p.Var == other.Var && slices.Equal(p.Keys[:shared], other.Keys[:shared])
}

// Sources gives the parts of the data before a route, which h owns, on which a part of the data after it may depend.
func (h *History) Sources(route schema.Route, made Part) []Part {
	t := tracer{History: h, machine: eval.New(h.loaded.Design).Machine(), inside: map[*ir.Def]bool{}}
	var path []key
	for _, text := range made.Keys {
		k := key{text: text}
		if v, err := h.constant("a key", text); err == nil {
			k.value = &v
		}
		path = append(path, k)
	}
	t.variable(route.Stages, made.Var, path)
	return t.found
}

// key is a known index. A model value may have only its text.
type key struct {
	text  string
	value *value.Value
}

// meaning is what a name stands for: a key, an expression among other names, or else the data after some stages.
type meaning struct {
	key    *key
	expr   *ir.Expr
	names  names
	stages []schema.Stage
}

// names lacks those that range over a set. That set is followed as a whole.
type names map[*ir.Bound]meaning

func (n names) with(name *ir.Bound, m meaning) names {
	more := maps.Clone(n)
	more[name] = m
	return more
}

type tracer struct {
	*History
	machine *eval.Machine
	inside  map[*ir.Def]bool // the recursive definitions that are being followed
	found   []Part
}

// variable follows a part of a variable as some stages leave it.
func (t *tracer) variable(stages []schema.Stage, name string, path []key) {
	for i, stage := range slices.Backward(stages) {
		if j := slices.IndexFunc(stage.Rules, func(r schema.Rule) bool { return r.Var == name }); j >= 0 {
			rule := t.Rules[stage.Rules[j].Number]
			t.follow(rule.Body, names{rule.Params[0]: {stages: stages[:i]}}, path)
			return
		}
	}
	part := Part{Var: name}
	for _, k := range path {
		part.Keys = append(part.Keys, k.text)
	}
	t.found = append(t.found, part)
}

// follow finds the sources of the part of e that a path leads to.
func (t *tracer) follow(e *ir.Expr, n names, path []key) {
	if e == nil || ir.DependsOnlyOn(e) {
		return
	}
	switch {
	case e.Op == ir.OpBound && len(e.Args) == 0:
		if m, known := n[e.Bound]; m.expr != nil {
			t.follow(m.expr, m.names, path)
		} else if known && m.key == nil { // readsOf has seen that a field's name follows
			t.variable(m.stages, path[0].value.Text(), path[1:])
		}
	case e.Op == ir.OpApply && t.keyOf(e.Args[1], n) != nil:
		t.follow(e.Args[0], n, append([]key{*t.keyOf(e.Args[1], n)}, path...))
	case e.Op == ir.OpLet:
		t.follow(e.Args[0], n, path)
	case e.Op == ir.OpCall && !e.Def.Recursive && e.Def.Body != nil:
		inner := n
		for i, param := range e.Def.Params {
			inner = inner.with(param, meaning{expr: e.Args[i], names: n})
		}
		t.follow(e.Def.Body, inner, path)
	case e.Op == ir.OpIf:
		t.follow(e.Args[0], n, nil)
		for i, ruledOutBy := range []string{"FALSE", "TRUE"} {
			if k := t.keyOf(e.Args[0], n); k == nil || k.text != ruledOutBy {
				t.follow(e.Args[1+i], n, path)
			}
		}
	case len(path) == 0 || !t.followPart(e, n, path):
		t.followWhole(e, n)
	}
}

// followPart is follow for an expression that builds a function, if it can tell its parts apart.
func (t *tracer) followPart(e *ir.Expr, n names, path []key) bool {
	k, rest := path[0], path[1:]
	switch {
	case e.Op == ir.OpFunc && len(e.Binders) == 1 && !e.Binders[0].Tuple:
		if set := e.Binders[0].Set; set.Op == ir.OpDomain {
			t.follow(set.Args[0], n, path)
		} else {
			t.follow(set, n, nil)
		}
		t.follow(e.Args[0], n.with(e.Binders[0].Names[0], meaning{key: &k}), rest)
	case e.Op == ir.OpTuple && k.value != nil && k.value.IsInt():
		if i := k.value.Int(); i >= 1 && i <= int64(len(e.Args)) {
			t.follow(e.Args[i-1], n, rest)
		}
	case e.Op == ir.OpExcept && t.keyOf(e.Args[2], n) != nil:
		t.follow(e.Args[0], n, path)
		if t.keyOf(e.Args[2], n).text == k.text {
			t.follow(e.Args[0], n, path[:1]) // for @
			for _, arg := range e.Args[1:] {
				t.follow(arg, n, nil)
			}
		}
	default:
		return false
	}
	return true
}

// followWhole finds the sources of everything in e.
func (t *tracer) followWhole(e *ir.Expr, n names) {
	for _, b := range e.Binders {
		t.follow(b.Set, n, nil)
	}
	for _, arg := range e.Args {
		t.follow(arg, n, nil)
	}
	if m := n[e.Bound]; e.Op == ir.OpBound {
		t.follow(m.expr, m.names, nil)
	} else if e.Def != nil && !t.inside[e.Def] {
		t.inside[e.Def] = e.Def.Recursive
		t.follow(e.Def.Body, n, nil)
		delete(t.inside, e.Def)
	}
}

// keyOf gives the value of e, or nil if that depends on data or is not known.
func (t *tracer) keyOf(e *ir.Expr, n names) *key {
	if m := n[e.Bound]; e.Op == ir.OpBound && len(e.Args) == 0 {
		if m.expr != nil {
			return t.keyOf(m.expr, m.names)
		}
		return m.key
	} else if e.Op == ir.OpCall && len(e.Args) == 0 && !e.Def.Recursive && e.Def.Body != nil {
		return t.keyOf(e.Def.Body, n)
	}
	// The evaluator is given only what needs no LET or call around it.
	needsScope := func(e *ir.Expr) bool {
		return e.Op == ir.OpCall && (t.inside[e.Def] || !ir.DependsOnlyOn(e.Def.Body, e.Def.Params...))
	}
	if e.Op == ir.OpLambda || ir.Reaches(e, needsScope) {
		return nil
	}
	term := eval.Term{Expr: e}
	var known []*ir.Bound
	for name := range n {
		if !ir.Reaches(e, func(e *ir.Expr) bool { return e.Op == ir.OpBound && e.Bound == name }) {
			continue
		}
		if k := t.keyOf(&ir.Expr{Op: ir.OpBound, Bound: name}, n); k != nil && k.value != nil {
			term = term.Bind(name, *k.value)
			known = append(known, name)
		}
	}
	if !ir.DependsOnlyOn(e, known...) {
		return nil
	}
	v, err := t.machine.Formula(term).Value(nil, nil)
	if err != nil {
		return nil
	}
	v = value.Keep(v)
	return &key{v.String(), &v}
}
