package faithful

import (
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// A process that is only in the model never takes a step in a real run, except as real clients do.
// Such a run is a behaviour of the model if the process is no client, and a fair one if the process may stop.

// leftOutProcesses refuses the model-only processes on which the nodes depend, or on which liveness may.
func (c Compiled) leftOutProcesses(liveness bool) (errs diag.List) {
	read := ir.Mentions(c.code()...)
	state := c.nodeState()
	for _, p := range c.Layout.ModelOnly {
		writes := assignments(p)
		listed := slices.Contains(c.Settings.ModelOnly, p.Name)
		fair := p.Fairness != ir.Unfair
		harmless := listed && (!fair || !liveness) && !slices.ContainsFunc(writes, c.actsAsClient)

		changesNode := func(s *ir.Assign) bool {
			return !s.Var.PerSelf && slices.Contains(state, s.Var) && slices.Contains(read, s.Var)
		}
		sends := func(s *ir.Assign) bool { return c.isLink(s.Var) }
		if i := slices.IndexFunc(writes, changesNode); i >= 0 && !harmless {
			errs = append(errs, writesNodeState(p, writes[i]))
		} else if i := slices.IndexFunc(writes, sends); i >= 0 && fair && !listed {
			errs = append(errs, usesLink(p, writes[i]))
		}
	}
	return errs
}

// assignments lists p's assignments, with those in its mapping macros.
func assignments(p *ir.Process) (all []*ir.Assign) {
	for _, step := range p.Steps {
		ir.WalkModels(step.Body, func(s ir.Stmt) {
			if assign, ok := s.(*ir.Assign); ok {
				all = append(all, assign)
			}
		})
	}
	return all
}

// actsAsClient reports whether s changes a port or a channel, as something outside the design really does.
func (c Compiled) actsAsClient(s *ir.Assign) bool {
	r := c.Layout.ResourceOf(s.Var)
	return r != nil && (r.Kind == layout.KindPort || r.Kind == layout.KindExternal)
}

func writesNodeState(p *ir.Process, s *ir.Assign) *diag.Error {
	err := diag.Errorf(s.Pos, "%s is only in the model, and writes %s, which compiled code reads; no real node would see that", p.Name, s.Var.Short).
		Notef(p.Pos, "%s is declared here", p.Name)
	err = hint(err, "send the value through a port or a link, or make %s an archetype instance that is part of the node", p.Name)
	return hint(err, "if it stands for a fault, is not fair and uses no port, add model_only = [%q] to %s", p.Name, project.FileName)
}

func usesLink(p *ir.Process, s *ir.Assign) *diag.Error {
	err := diag.Errorf(s.Pos, "%s is a fair process that uses the link %s, but only archetype instances are compiled", p.Name, s.Var.Short).
		Notef(p.Pos, "%s is declared here", p.Name)
	return hint(err, "make it an archetype instance or, if the nodes need nothing from it, add model_only = [%q] to %s", p.Name, project.FileName)
}
