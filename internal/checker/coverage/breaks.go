package coverage

import (
	"fmt"

	"instep/internal/model/fault"
	"instep/internal/model/layout"
)

// findBreaks notes each port on which the design can tell a broken connection, though no check broke one.
func (f *finder) findBreaks(placed *layout.Layout, checks []Evidence) {
	for _, r := range fault.Breakable(f.design, placed) {
		if !f.happened[event{broken: r.Var.Name}] {
			f.add(r.Var.Pos, "broken connection on "+r.Var.Name,
				fmt.Sprintf("no check broke a connection to %s while its node stayed up, as a network can before the client knows", r.Var.Short),
				"add the line `CONSTANT MaxBreaks = 1` to "+f.config(checks)+", or to another check in which a client connects through the standard macros")
		}
	}
}
