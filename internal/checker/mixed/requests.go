package mixed

import (
	"maps"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/fault"
	"instep/internal/model/project"
	"instep/runtime/declare"
)

// Package fault keeps a new command from old nodes if its request has a literal of its own.
// This file does so for one that differs only by a number, as `[op |-> "add", n |-> -amount]` may.

// keepNewNumbersFromOldNodes leaves out the states in which an old node has such a request. runs says which version each node runs.
func keepNewNumbersFromOldNodes(mixed *ir.Design, runs *ir.Var, versions pair[Version]) {
	for _, name := range slices.Sorted(maps.Keys(versions[1].Project.Resources)) {
		old := commandsOf(versions[0].Project.Resources[name])
		added := slices.DeleteFunc(commandsOf(versions[1].Project.Resources[name]), func(c command) bool {
			return slices.ContainsFunc(old, func(o command) bool { return slices.Equal(o.Head(), c.Head()) })
		})
		port := slices.IndexFunc(mixed.Vars, func(v *ir.Var) bool { return v.Name == name })
		if len(old) == 0 || len(added) == 0 || port < 0 {
			continue
		}
		for _, o := range old {
			o.admitStandIns()
		}
		isNew := func(request value.Value) bool {
			return slices.ContainsFunc(added, func(c command) bool { return c.makesUnlike(old, request.Field("body")) })
		}
		isPossible := func(both value.Value) value.Value {
			return value.Bool(!slices.ContainsFunc(requestsOfOldNodes(both.Items()[0], both.Items()[1]), isNew))
		}
		both := &ir.Expr{Op: ir.OpTuple, Args: []*ir.Expr{{Op: ir.OpVar, Var: runs}, {Op: ir.OpVar, Var: mixed.Vars[port]}}}
		mixed.Model.Constraints = append(mixed.Model.Constraints, ir.Named{Name: "OldNodesGetOldNumbers", Expr: fault.Native("IsPossible", isPossible, both)})
	}
}

// requestsOfOldNodes lists those that wait in a port. One with a single end counts while all nodes are old.
func requestsOfOldNodes(runs, port value.Value) (requests []value.Value) {
	add := func(end value.Value) {
		if end.IsFunc() && !end.Field("requests").IsNone() {
			requests = append(requests, end.Field("requests").Items()...)
		}
	}
	areAllOld := true
	for i := range runs.Len() {
		if id := runs.Key(i); !fault.RunsOld(runs, id) {
			areAllOld = false
		} else if end, has := port.Get(id); has {
			add(end)
		}
	}
	if areAllOld {
		add(port)
	}
	return requests
}

// command is one that a port declares.
type command struct {
	*declare.Syntax
	request *declare.Term
	text    string // of the request, without layout
}

// commandsOf lists a port's commands, or gives nil if it is not known what its clients can send.
func commandsOf(port project.Resource) (all []command) {
	backup, err := port.Backup.Commands()
	if err != nil || !port.TakesCommands() {
		return nil
	}
	declared := port.Commands
	if len(declared) == 0 {
		declared = port.Usual().Commands
	}
	for _, c := range slices.Concat(declared, backup) {
		if c.Request == "" {
			continue
		}
		syntax, err := declare.ParseSyntax(c.Syntax)
		if err != nil {
			return nil
		}
		request, err := declare.ParseTerm(c.Request, syntax)
		if err != nil {
			return nil
		}
		all = append(all, command{syntax, request, withoutLayout(c.Request)})
	}
	return all
}

// admitStandIns widens c's ranges to 0, since a model's small number may stand for a real one of the same sign.
func (c command) admitStandIns() {
	for i, p := range c.Params {
		c.Params[i].Min = min(p.Min, 0)
		c.Params[i].Max = max(p.Max, 0)
	}
}

// makesUnlike reports whether a request fits c, and has a number from c that none of the others can put in that field.
func (c command) makesUnlike(others []command, request value.Value) (isUnlike bool) {
	if !request.IsFunc() {
		return false
	}
	for i, field := range c.request.Fields {
		switch v, t := request.Field(field), c.request.Items[i]; {
		case t.Kind == declare.TermString && (v.Kind() != value.KindString || v.Text() != t.Text):
			return false
		case !v.IsInt():
		case !c.mayGive(field, v.Int()):
			return false
		case !slices.ContainsFunc(others, func(o command) bool { return o.mayGive(field, v.Int()) }):
			isUnlike = true
		}
	}
	return isUnlike
}

// mayGive is false only if no request of c has n in this field.
func (c command) mayGive(field string, n int64) bool {
	at := slices.Index(c.request.Fields, field)
	if at < 0 {
		return n == 0 || c.request.Kind != declare.TermRecord
	}
	t := c.request.Items[at]
	if t.Kind == declare.TermInt {
		return n == t.Number
	}
	if strings.Contains(c.text, " "+field+" |-> - "+t.Text+" ") {
		if strings.Contains(c.text, " "+field+" |-> "+t.Text+" ") {
			return true // one of the two is in an inner record
		}
		n = -n
	}
	return t.Kind != declare.TermName || n == 0 || !slices.ContainsFunc(c.Params, func(p declare.Param) bool { // an option that is left out is 0
		return p.Name == t.Text && p.Kind == declare.Int && (n < p.Min || n > p.Max)
	})
}
