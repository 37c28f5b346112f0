package plain

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// This file refuses the client processes whose nodes would do what their model does not, or what nobody has asked for.
// A design that a cluster already has is not vetted.

// refuseOwnChoices refuses a choice that no request makes, in a branch of a request's label that a message sets off.
func (p *port) refuseOwnChoices(body []ir.Stmt) {
	for _, s := range body {
		either, isEither := s.(*ir.Either)
		if !isEither && p.needsRequest(s) {
			return
		}
		for i, block := range ir.Blocks(s) {
			if !isEither {
				p.refuseOwnChoices(*block)
			} else if hasStmt(*block, p.needsMessage) && !hasStmt(*block, usesResource) {
				ir.WalkStmts(*block, func(s ir.Stmt) { p.refuseOwnChoice(s, either.Branches[i]) })
			}
		}
		if isEither {
			return
		}
	}
}

func (p *port) refuseOwnChoice(s ir.Stmt, in ir.Branch) {
	choice, ok := s.(*ir.Choose)
	if !ok || p.drawsMessage(s) || slices.ContainsFunc(p.boxes, func(b *mailbox) bool { return b.sought[choice.Name] || b.awaited[choice.Set] }) {
		return
	}
	err := p.errorf(choice.Pos, "client.%s: the node would choose %s by itself, with no request", p.process.Name, choice.Name.Name)
	err.note(in.Pos, "this branch needs no request, since it may wait for a message")
	hint(err, "for a request to choose, take the message in another branch, and await a variable here; for the node to choose, do that at a label that takes no requests")
}

// refuseStaleInitials refuses a variable whose initial value would be another by the time of the first request, which computes it.
func (p *port) refuseStaleInitials(locals []*ir.Var) {
	for _, v := range locals {
		for _, read := range ir.Mentions(v.Own) {
			if read.Process != p.process && slices.ContainsFunc(p.compiled(), func(q *ir.Process) bool {
				return q != p.process && slices.ContainsFunc(q.Steps, func(s *ir.Step) bool { return assigns(s, read) })
			}) {
				hint(p.errorf(v.Pos, "client.%s: %s gets its initial value with the first request, and %s may have changed by then", p.process.Name, v.Short, read.Short),
					"declare it before the first variable that is declared with \\in, or let it read a copy that is declared there")
			}
		}
	}
}

// refuseWidening refuses the set that the settings give a choice, if that drops a condition which the design has put on it.
func (p *port) refuseWidening(choice *ir.Choose, values *ir.Expr, at path) {
	name := choice.Name.Name
	keeps := func(e *ir.Expr) bool {
		return ir.Reaches(values, func(o *ir.Expr) bool { return o.Var == e.Var && o.Bound == e.Bound })
	}
	ir.Reach(func(e *ir.Expr) {
		dropped := ""
		if e.Var != nil && !p.isConstant(e.Var) {
			dropped = e.Var.Short
		} else if e.Op == ir.OpBound && (e.Bound == p.process.Self || at.names[e.Bound.Name] != nil && at.names[e.Bound.Name].Bound == e.Bound) {
			dropped = e.Bound.Name
		}
		if dropped != "" && !keeps(e) {
			hint(p.errorf(choice.Pos, "client.%s.values: this set depends on %s, and values.%s does not, so a real client could choose what the design forbids", p.process.Name, dropped, name),
				"give this choice another name, or use %s in its values too", dropped)
		}
	}, choice.Set)
	if first := p.widened[name]; first == nil {
		p.widened[name] = choice
	} else if !p.standForTheSame(first.Set, choice.Set) {
		err := p.errorf(choice.Pos, "client.%s.values: values.%s would stand for two different sets", p.process.Name, name)
		err.note(first.Pos, "the other is here")
		hint(err, "give one of these choices another name")
	}
}

// standForTheSame reports whether two sets of a model are equal, or are ranges that differ only in how far they go.
func (p *port) standForTheSame(a, b *ir.Expr) bool {
	a, b = behindNames(a), behindNames(b)
	if ir.Same(a, b) || a.Op == ir.OpRange && b.Op == ir.OpRange && ir.Same(a.Args[0], b.Args[0]) {
		return true
	}
	return ir.DependsOnlyOn(operation(ir.OpTuple, a, b), p.process.Self) && !slices.ContainsFunc(p.instancesOf(p.process), func(in instance) bool {
		return p.valueIn(in, operation(ir.OpEq, a, b)) != value.True
	})
}
