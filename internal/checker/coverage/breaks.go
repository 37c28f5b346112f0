package coverage

import (
	"fmt"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/fault"
	"instep/internal/model/layout"
	"instep/internal/model/project"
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

// Reconnecting is the name by which a waiver accepts a check that passes only since a restart silences its clients.
const Reconnecting = "reconnecting clients"

// MayReconnect reports whether a design lacks that waiver, so that a client which keeps its `conn` must be heard after a restart.
func MayReconnect(settings project.Settings) bool {
	return !slices.ContainsFunc(settings.Waivers, func(w project.Waiver) bool { return w.Name == Reconnecting })
}

// probeLostSends puts a probe in the arm of the standard PortSend that drops its request.
func (p *Probes) probeLostSends(d *ir.Design) {
	for _, def := range d.Defs {
		if def.Module == "Resources" && def.Name == "PortSend" && def.Body.Op == ir.OpIf {
			isBroken := &def.Body.Args[0]
			*isBroken = &ir.Expr{Op: ir.OpAnd, Pos: def.Pos, Args: []*ir.Expr{*isBroken, p.probe(ir.OpProbe, event{lostSend: true})}}
		}
	}
}

// IsSilenced reports whether a hit of probe n says that a restart may have silenced a client.
func (p *Probes) IsSilenced(n int) bool {
	return len(p.faults) > 0 && n == slices.Index(p.events, event{lostSend: true})
}

func (f *finder) findSilenced(checks []Evidence) {
	for _, c := range checks {
		if c.Reconnected != "" {
			f.add(diag.Pos{File: f.project.Path(c.config)}, Reconnecting,
				"a client goes on sending on a connection that a restart has ended, so the node never hears it; if it connects again, "+c.Reconnected,
				"mend the design; or, if it relies on a new `conn` for each connection, let the client take one once ~PortIsOpen")
		}
	}
}
