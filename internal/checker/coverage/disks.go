package coverage

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
)

// findLostDisks notes the disks that a host would accept for its node's sake, and that no check gave to that node.
// A node that reads Boot starts on an empty disk, and on an old one if it also writes to Boot.
func (f *finder) findLostDisks(placed *layout.Layout, checks []Evidence) {
	for _, role := range placed.Roles {
		reads, writes := bootAccesses(placed, role)
		// A node of plain processes has no faults in the model. Its read of Boot is the tool's own.
		if !reads || !fault.HasDisk(placed, role) || role.Processes[0].Placed {
			continue
		}
		require := func(kind, disk string) {
			if !slices.ContainsFunc(checks, func(c Evidence) bool { return c.struck(role, kind) }) {
				f.add(role.Processes[0].Pos, strings.ToLower(kind)+" of "+role.Name,
					fmt.Sprintf("a node of %s uses Boot, so its host starts it on %s disk, but no check gave it one", role.Name, disk),
					fmt.Sprintf("add the line `CONSTANT Max%ss = 1` to %s, and let MayFail allow these nodes", kind, f.config(checks)))
			}
		}
		require("Wipe", "an empty")
		if writes {
			require("Rollback", "an old")
		}
	}
}

// start says of each boot of a model whether all its ends are founded in one initial state.
type start map[string]bool

// findFoundings notes the boots with which no check starts as a new cluster does: with all of them founded at once.
func (f *finder) findFoundings(placed *layout.Layout, checks []Evidence) {
	var boots []*ir.Var
	for _, role := range placed.Roles {
		if !role.Processes[0].Placed {
			boots = append(boots, standardBoots(role.Processes)...)
		}
	}
	founded := map[string]bool{}
	for _, c := range checks {
		for _, s := range c.starts {
			isBlank := func(v *ir.Var) bool {
				isFounded, isInModel := s[v.Name]
				return isInModel && !isFounded
			}
			if !slices.ContainsFunc(boots, isBlank) {
				maps.Copy(founded, s)
			}
		}
	}
	for _, v := range boots {
		if !founded[v.Name] {
			f.add(v.Pos, "founding of "+v.Name,
				fmt.Sprintf(`the nodes of a new cluster all read "founded" from %s and from any other boot, but no check started so`, v.Short),
				fmt.Sprintf("let each boot start as Boots(ids) in %s, and let its initial predicate and its constraints allow that", f.config(checks)))
		}
	}
}

// startsOf lists the different starts among the initial states that a check of d goes on from. It ends at one that is all founded.
func startsOf(d *ir.Design) (all []start) {
	boots := standardBoots(d.Processes)
	if len(boots) == 0 || d.Model.Init == nil {
		return nil
	}
	machine := eval.New(d).Machine()
	machine.Level = 1
	var constraints []*eval.Formula
	for _, c := range d.Model.Constraints {
		constraints = append(constraints, machine.Formula(eval.Term{Expr: c.Expr}))
	}
	// An initial predicate that cannot be evaluated shows no founding.
	_ = machine.Init(func(state eval.State) bool {
		// The check passes, so an error comes only of a constraint that asks about the search, as for its duration.
		if slices.ContainsFunc(constraints, func(c *eval.Formula) bool {
			holds, err := c.Holds(state, nil)
			return err == nil && !holds
		}) {
			return true
		}
		s := start{}
		for _, v := range boots {
			s[v.Name] = isFounded(state[v.Index])
		}
		if !slices.ContainsFunc(all, func(known start) bool { return maps.Equal(known, s) }) {
			all = append(all, s)
		}
		return slices.ContainsFunc(boots, func(v *ir.Var) bool { return !s[v.Name] })
	})
	return all
}

// isFounded reports whether a boot, or each of its ends, is that of a new cluster.
func isFounded(boot value.Value) bool {
	isOther := func(end value.Value) bool {
		return !end.IsRecord() || !value.Equal(end.Field("state"), value.String("founded"))
	}
	return !isOther(boot) || boot.IsFunc() && !slices.ContainsFunc(boot.Items(), isOther)
}

// standardBoots lists the variables that some of the processes map via Boot.
func standardBoots(processes []*ir.Process) (all []*ir.Var) {
	for _, p := range processes {
		for _, v := range p.Views {
			if v.Standard && layout.View(v.Macro) == layout.Boot && !slices.Contains(all, v.Var) {
				all = append(all, v.Var)
			}
		}
	}
	return all
}

// bootAccesses says what the steps of a role do with Boot.
func bootAccesses(placed *layout.Layout, role *layout.Role) (reads, writes bool) {
	for _, p := range role.Processes {
		for _, step := range p.Steps {
			ir.WalkStmts(step.Body, func(s ir.Stmt) {
				if view, _ := ir.Access(s); view != nil && placed.ViewOf(view) == layout.Boot {
					_, isRead := s.(*ir.Read)
					reads = reads || isRead
					writes = writes || !isRead
				}
			})
		}
	}
	return reads, writes
}

// struck reports whether the check had a fault of that kind, and let a node of the role fail.
// MayFail is one test for all kinds, and the model can damage any node that has Boot.
func (e Evidence) struck(role *layout.Role, kind string) bool {
	happened := e.happened()
	return slices.Contains(happened, event{restart: role.Name}) &&
		slices.ContainsFunc(happened, func(ev event) bool { return strings.HasPrefix(ev.fault, e.config+": fault "+kind) })
}
