package coverage

import (
	"fmt"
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

// findFoundings notes the boots that start blank somewhere in each check. A new cluster's all start founded.
func (f *finder) findFoundings(placed *layout.Layout, checks []Evidence) {
	for _, role := range placed.Roles {
		for _, v := range standardBoots(role.Processes) {
			if !role.Processes[0].Placed && !slices.ContainsFunc(checks, func(c Evidence) bool { return slices.Contains(c.founded, v.Name) }) {
				f.add(v.Pos, "founding of "+v.Name,
					fmt.Sprintf(`the nodes of a new cluster all read "founded" from %s, but no check started so`, v.Short),
					"let it start as Boots(ids) in "+f.config(checks))
			}
		}
	}
}

// foundedBoots names the boots of a model that can start as those of a new cluster.
func foundedBoots(d *ir.Design) (names []string) {
	isOther := func(end value.Value) bool {
		return !end.IsRecord() || !value.Equal(end.Field("state"), value.String("founded"))
	}
	isFounded := func(boot value.Value) bool {
		return !isOther(boot) || boot.IsFunc() && !slices.ContainsFunc(boot.Items(), isOther)
	}
	for _, v := range standardBoots(d.Processes) {
		// What cannot be evaluated shows no founding.
		if initials, _ := eval.New(d).Machine().Initials(v); slices.ContainsFunc(initials, isFounded) {
			names = append(names, v.Name)
		}
	}
	return names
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
