package plain

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"instep/internal/front/ir"
)

// This file suggests the settings of clients. Nothing rests on it: the author reads them, and any settings give a run of the model.

var clientNames = regexp.MustCompile(`(?i)client|customer|user|caller`)

// guessClients finds the processes that send before they have heard anything, where others only react. A usual name settles it.
func (d *design) guessClients() map[string]Client {
	found := slices.DeleteFunc(d.placed(), func(p *ir.Process) bool { return !clientNames.MatchString(p.Name) })
	if len(found) == 0 {
		found = slices.DeleteFunc(d.placed(), func(p *ir.Process) bool { return !d.speaksFirst(p) })
	}
	clients := map[string]Client{}
	for _, p := range found {
		if c := d.guessClient(p); len(c.Requests) > 0 && len(found) < len(d.placed()) {
			clients[p.Name] = c
		}
	}
	return clients
}

func (d *design) speaksFirst(p *ir.Process) bool {
	var speaks func(body []ir.Stmt) bool
	speaks = func(body []ir.Stmt) bool {
		for _, s := range body {
			if slices.ContainsFunc(ir.Blocks(s), func(block *[]ir.Stmt) bool { return speaks(*block) }) {
				return true
			} else if d.waitsForMessage([]ir.Stmt{s}) {
				return false
			} else if d.needsRequest(s) && !d.isFreeChoice(s) {
				return true
			}
		}
		return false
	}
	var all []ir.Stmt
	for _, step := range p.Steps {
		all = append(all, step.Body...)
	}
	return speaks(all)
}

// guessClient goes through the labels in the order of the text. A request begins with a choice, or with the first send
// since the last reply. The next label that takes a message has its reply.
func (d *design) guessClient(p *ir.Process) Client {
	c := Client{Reply: map[string]string{}}
	isOpen := false
	for i, step := range slices.DeleteFunc(slices.Clone(p.Steps), isInProcedure) {
		for _, part := range reachable(step, isInProcedure) {
			hears := hasStmt(part.Body, d.needsMessage)
			chooses := hasStmt(part.Body, d.isFreeChoice) && (!hears || !isOpen)
			switch result := d.guessResult(part.Body); {
			case chooses:
				c.Requests = including(c.Requests, part.Label)
				isOpen = true
				d.guessBranchReplies(part, c.Reply)
			case !isOpen && (hasStmt(part.Body, d.needsRequest) || i == 0 && part == step && slices.ContainsFunc(p.Locals, isChosen)):
				c.Requests = including(c.Requests, step.Label)
				isOpen = true
			case isOpen && hasStmt(part.Body, d.hasOwnBranch): // another branch may give up
				d.guessBranchReplies(part, c.Reply)
				isOpen = false
			case isOpen && result != "":
				c.Reply[part.Label] = cmp.Or(gathered(part), result)
				isOpen = false
			}
		}
	}
	for _, step := range p.Steps {
		if len(c.Reply) > 0 && slices.Contains(c.Requests, step.Label) && !d.hearsAfter(step, c.Requests) {
			c.Reply[step.Label] = "TRUE"
		}
	}
	if goesTo(p, doneLabel) {
		c.Rounds = 2
	}
	return c
}

// hearsAfter reports whether a process may wait for a message between step and its next request.
func (d *design) hearsAfter(step *ir.Step, requests []string) bool {
	before := reachable(step, func(next *ir.Step) bool { return !slices.Contains(requests, next.Label) })
	return slices.ContainsFunc(before, func(s *ir.Step) bool { return d.waitsForMessage(s.Body) || d.guessResult(s.Body) != "" })
}

// gathered names the variable in which a label's loop collects its messages, if it has one.
func gathered(step *ir.Step) string {
	if !leaves(step.Body, step) || !ir.RunsOff(step.Body) && !jumpsTo(step, step.Label) {
		return ""
	} else if v := find(step.Process.Locals, func(v *ir.Var) bool { return assigns(step, v) }); v != nil {
		return v.Short
	}
	return "TRUE"
}

func including(labels []string, label string) []string {
	if slices.Contains(labels, label) {
		return labels
	}
	return append(labels, label)
}

// isInProcedure goes by the text, where procedures come before processes.
func isInProcedure(step *ir.Step) bool { return step.Pos.Line < step.Process.Pos.Line }

// reachable lists a step, and those that it leads to by way of steps that pass.
func reachable(step *ir.Step, passes func(*ir.Step) bool) []*ir.Step {
	all := []*ir.Step{step}
	for i := 0; i < len(all); i++ {
		for _, next := range step.Process.Steps {
			if passes(next) && !slices.Contains(all, next) && jumpsTo(all[i], next.Label) {
				all = append(all, next)
			}
		}
	}
	return all
}

func (d *design) guessBranchReplies(step *ir.Step, replies map[string]string) {
	var first *ir.Either
	ir.WalkStmts(step.Body, func(s ir.Stmt) {
		if either, ok := s.(*ir.Either); ok && first == nil {
			first = either
		}
	})
	for i := 0; first != nil && i < len(first.Branches); i++ {
		if body := first.Branches[i].Body; hasStmt(body, d.needsMessage) {
			replies[fmt.Sprintf("%s/%d", step.Label, i+1)] = cmp.Or(d.guessResult(body), "TRUE")
		}
	}
}

// guessResult names the message that body takes from a mailbox, if there is one. That may be spread over several variables.
func (d *design) guessResult(body []ir.Stmt) (text string) {
	var fields []string
	isBound := false
	ir.WalkStmts(body, func(s ir.Stmt) {
		if isBound || !slices.ContainsFunc(ir.Mentions(operands(s)...), d.isMailbox) {
			return
		}
		assign, ok := s.(*ir.Assign)
		if name := boundBy(s); name != nil && name.Pos.Line > 0 && d.variable(name.Name) == nil {
			text, isBound = cmp.Or(text, name.Name), true
		} else if ok && !assign.Var.Ghost && (!d.isMailbox(assign.Var) || assign.Edit == ir.EditTail) {
			part := assign.Var.Short
			if assign.Var.Process == nil && (assign.Own || len(assign.Path) > 0) {
				part += "[self]"
			}
			if d.isMailbox(assign.Var) {
				part = "Head(" + part + ")"
			} else {
				fields = including(fields, assign.Var.Short+" |-> "+part)
			}
			text = cmp.Or(text, part)
		}
	})
	if len(fields) > 1 {
		return "[" + strings.Join(fields, ", ") + "]"
	}
	return text
}
