package coverage

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/ir"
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
