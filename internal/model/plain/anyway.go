package plain

import (
	"maps"
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file works out what a client could do *anyway*: from some place on, with the shadows of its variables, and
// without one more message. A late message does no harm by leading the client to one of those deeds.
// The ways are followed by *twins* of the client, which are values. LateMessages.tla says what they hold.

// Twins are followed for so many steps, and while there are at most so many. What lies beyond does not count as possible.
const (
	twinSteps = 64
	mostTwins = 64
)

// twin is the scope of a statement that a twin runs.
type twin struct {
	shadows
	state *ir.Expr
}

// defineDeeds makes the operator that gives the deeds of a set of twins, and of the given number of their steps.
// It must come before the steps get their shadows.
func (a *audit) defineDeeds() {
	twins, left, one := &ir.Bound{Name: "twins"}, &ir.Bound{Name: "left"}, &ir.Bound{Name: "twin"}
	a.deeds = &ir.Def{Name: "Deeds", Params: []*ir.Bound{twins, left}, Recursive: true}
	s := a.lateScript().with("twins", named(twins)).with("left", named(left)).with("twin", named(one))
	step := operation(ir.OpCase)
	for _, next := range a.process.Steps {
		s.with("label", literal(value.String(next.Label)))
		step.Args = append(step.Args, s.expr("twin.at = label"), twin{shadows{audit: a}, named(one)}.run(next.Body))
	}
	step.Args = append(step.Args, literal(value.EmptySet))
	s.with("later", a.deedsOf(unionOver(one, s.expr("twins"), orNone(step)), s.expr("left - 1")))
	a.deeds.Body = s.with("most", number(mostTwins)).expr(`IF Cardinality(twins) \notin 1..most \/ left = 0 THEN {} ELSE DeedsSoFar(twins) \cup later`)
}

func (a *audit) deedsOf(twins, steps *ir.Expr) *ir.Expr {
	name := &ir.Bound{Name: "next"}
	return unionOver(name, operation(ir.OpSet, twins), &ir.Expr{Op: ir.OpCall, Def: a.deeds, Args: []*ir.Expr{named(name), steps}})
}

// anyway is the set of deeds to which the rest of the step could lead without late messages, or any others.
func (h shadows) anyway(rest []ir.Stmt) *ir.Expr {
	vars := operation(ir.OpTuple)
	for _, read := range h.written {
		vars.Args = append(vars.Args, h.plainShadow(read))
	}
	first := h.lateScript().with("label", h.label()).with("values", vars).expr("Twin(label, values)")
	deeds := h.deedsOf(orNone(twin{shadows: h}.becoming(first, rest)), number(twinSteps))
	return &ir.Expr{Op: ir.OpLet, Defs: []*ir.Def{h.deeds}, Args: []*ir.Expr{deeds}}
}

// run is the set of the twins that finish a step by body. None takes a message, makes a choice or begins another request.
func (t twin) run(body []ir.Stmt) *ir.Expr {
	if len(body) == 0 {
		return operation(ir.OpSet, t.state)
	}
	s, rest, none := t.lateScript().with("twin", t.state), body[1:], literal(value.EmptySet)
	switch stmt := body[0].(type) {
	case *ir.Goto:
		return s.with("label", literal(value.String(stmt.Label))).expr("{[twin EXCEPT !.at = label]}")
	case *ir.If:
		return operation(ir.OpIf, t.value(stmt.Cond), t.run(slices.Concat(stmt.Then, rest)), t.run(slices.Concat(stmt.Else, rest)))
	case *ir.Either:
		ways := operation(ir.OpSet)
		for _, branch := range stmt.Branches {
			ways.Args = append(ways.Args, orNone(t.run(slices.Concat(branch.Body, rest))))
		}
		return operation(ir.OpBigUnion, ways)
	case *ir.Await:
		if !t.needsMessage(stmt) {
			return operation(ir.OpIf, t.value(stmt.Cond), t.run(rest), none)
		}
	case *ir.Let:
		if _, isResult := t.results[stmt.Name]; isResult {
			return s.with("result", t.value(stmt.Value)).expr(`{[Doing(twin, Reply(result)) EXCEPT !.at = ""]}`)
		}
		name, meaning := new(*stmt.Name), t.value(stmt.Value)
		t.names = maps.Collect(maps.All(t.names))
		t.names[stmt.Name] = named(name)
		return bound(name, meaning, t.run(rest))
	case *ir.Assign:
		if i := slices.IndexFunc(t.written, assignedBy(stmt)); i >= 0 {
			changed := t.value(except(targetOf(stmt), stmt.Path, stmt.Value, &ir.Bound{}))
			return t.becoming(s.with("i", number(i+1)).with("changed", changed).expr("[twin EXCEPT !.values[i] = changed]"), rest)
		} else if t.isSend(stmt) {
			return t.becoming(s.with("deed", t.value(t.sending(stmt))).expr("Doing(twin, deed)"), rest)
		} else if stmt.Var != t.effects && !t.isMailbox(stmt.Var) { // only a new request assigns to effects
			return t.run(rest)
		}
	case *ir.Assert, *ir.Print, *ir.Cut:
		return t.run(rest)
	}
	return none
}

// becoming runs body in another state.
func (t twin) becoming(state *ir.Expr, body []ir.Stmt) *ir.Expr {
	name := &ir.Bound{Name: "twin"}
	t.state = named(name)
	return unionOver(name, operation(ir.OpSet, state), t.run(body))
}

// value is e with the twin's variables.
func (t twin) value(e *ir.Expr) *ir.Expr {
	for i, read := range t.written {
		if slices.Contains(ir.Mentions(e), read.Var) {
			e = t.lowered(t.ReplaceRead(e, read, applied(t.state, literal(value.String("values")), number(i+1)), nil))
		}
	}
	return t.freshly(closure{Expr: t.lowered(t.Replace(e, nil, nil, t.names))}, t.inBoxes)
}

func (a *audit) isSend(s ir.Stmt) bool {
	return slices.ContainsFunc(a.boxes, func(b *mailbox) bool { return b.isAddedTo([]ir.Stmt{s}) })
}

// sending is the deed of a send. It is what that would make of the mailbox as it is at the start.
func (a *audit) sending(send *ir.Assign) *ir.Expr {
	added := a.lowered(a.Replace(operation(ir.OpTuple, operands(send)...), send.Var, send.Var.Init, nil))
	return a.lateScript().with("name", literal(value.String(send.Var.Name))).with("added", added).expr("Sending(name, added)")
}

// unionOver is UNION {e : name \in set}.
func unionOver(name *ir.Bound, set, e *ir.Expr) *ir.Expr {
	return operation(ir.OpBigUnion, &ir.Expr{Op: ir.OpMap, Binders: []ir.Binder{{Names: []*ir.Bound{name}, Set: set}}, Args: []*ir.Expr{e}})
}

// orNone is a set, or the empty one if that has no value.
func orNone(set *ir.Expr) *ir.Expr {
	return operation(ir.OpIf, operation(ir.OpDefined, set), set, literal(value.EmptySet))
}
