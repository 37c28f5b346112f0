package machines

import (
	"slices"
	"testing"

	"instep/internal/engine/sim"
	"instep/internal/model/project"
	"instep/internal/ops/subject"
)

func TestAMachinesInvariantsAreClaimedUnderEveryFault(t *testing.T) {
	t.Parallel()
	p := edited(t, "bank")
	p.Checks = slices.DeleteFunc(p.Checks, func(c project.Check) bool { return c.Config != "commands.cfg" && c.Config != "reboots.cfg" })
	claims := must(must(subject.Open(t.Context(), p, nil, nil)).Claims())
	covered := map[string]bool{}
	for _, invariant := range claims.Invariants {
		covered[invariant.Name] = claims.Covers(invariant, map[sim.Fault]int{sim.Kill: 1, sim.Power: 1})
	}
	if !slices.Contains(claims.Faults, sim.Power) || !covered["MachineInvariantsHoldInOneGroup"] {
		t.Errorf("under %v, the claims are %v", claims.Faults, covered)
	}
}
