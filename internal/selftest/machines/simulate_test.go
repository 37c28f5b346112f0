package machines

import (
	"slices"
	"testing"

	"instep/internal/engine/sim"
	"instep/internal/front/lower"
	"instep/internal/model/eval"
	"instep/internal/model/project"
	"instep/internal/ops/subject"
)

func TestAMachinesTokensNeedNotBeItsKeys(t *testing.T) {
	t.Parallel()
	loaded := must(lower.Open(must(project.Open(designs + "kv")).Production(nil)))
	model := eval.New(loaded.Design)
	state := make(eval.State, len(loaded.Design.Vars))
	for _, v := range loaded.Design.Vars {
		if text, isUsed := map[string]string{"locked": "{}", "rows": "<<>>", "promised": `"a token" :> <<>>`}[v.Name]; isUsed {
			state[v.Index] = must(model.Machine().Const(must(loaded.Expr(v.Name, `[n \in Node |-> `+text+"]"))))
		}
	}
	if !must(model.Machine().Formula(eval.Term{Expr: must(loaded.Expr("the invariant", "LocksFollowTheRows"))}).Holds(state, nil)) {
		t.Error("the store breaks LocksFollowTheRows while a client waits")
	}
}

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
