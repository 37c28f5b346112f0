package build

import (
	"slices"
	"strings"
	"testing"
)

func TestANodeHasOneWitness(t *testing.T) {
	const oneNode = "[[node]]\nprocesses = ['D', 'C']\n"
	for name, c := range map[string]struct {
		cacheBoots, cacheStep, settings string
		isRefused                       bool
	}{
		"two variables":            {"b", "boot[self] := TRUE;", oneNode, true},
		"one variable":             {"a", "boot[self] := TRUE;", oneNode, false},
		"two nodes":                {"b", "boot[self] := TRUE;", "", false},
		"two that nothing can arm": {"b", "", oneNode, false},
	} {
		_, err := generate(Options{Project: written(t, map[string]string{"instep.toml": c.settings, "two.tla": `---- MODULE two ----
EXTENDS Integers, Instep
(* --mpcal two {
    archetype Desk(ref boot[_]) variables told = ""; { start: told := boot[self]; }
    archetype Cache(ref boot[_]) variables warm = FALSE; { open: warm := boot[self] = "intact"; ` + c.cacheStep + ` }
    variables a = Boots({1, 2}), b = Boots({2});
    process (D = 1) == instance Desk(ref a[_]) mapping @1[_] via Boot;
    process (C = 2) == instance Cache(ref ` + c.cacheBoots + `[_]) mapping @1[_] via Boot;
} *)
====`})})
		if c.isRefused != (err != nil) || err != nil && !strings.Contains(err.Error(), "one witness") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A host starts a node that reads Boot on any disk, and leaves it to the design to notice.
func TestChecksMustDamageANodeThatReadsBoot(t *testing.T) {
	const reads, arms = `told := boot[self];`, `told := boot[self]; boot[self] := TRUE;`
	for name, c := range map[string]struct {
		step, mark, budget string
		want               []string
	}{
		"it reads":            {reads, "@durable", "", []string{"wipe of D"}},
		"it reads and arms":   {arms, "@durable", "", []string{"wipe of D", "rollback of D"}},
		"it is wiped":         {reads, "@durable", "MaxWipes = 1", nil},
		"it has both":         {arms, "@durable", "MaxWipes = 1 MaxRollbacks = 1", nil},
		"only another fails":  {reads, "@durable", "MaxWipes = 1 MayFail <- IsCache", []string{"restart of D", "wipe of D"}},
		"it has no disk":      {arms, "", "", nil},
		"it only writes Boot": {"boot[self] := TRUE;", "@durable", "", nil},
	} {
		got, _ := holes(t, Options{Project: written(t, map[string]string{
			"two.cfg": "INVARIANT Small\nCHECK_DEADLOCK FALSE\nCONSTANTS MaxCrashes = 1 " + c.budget,
			"two.tla": `---- MODULE two ----
EXTENDS Integers, Instep
(* --mpcal two {
    archetype Desk(ref boot[_]) variables told = "",
        last = 0; \* ` + c.mark + `
    { start: last := 1; ` + c.step + ` }
    archetype Cache(ref boot[_]) variables warm = FALSE; { open: warm := boot[self] = "intact"; }
    variables boots = Boots({1, 2});
    process (D = 1) == instance Desk(ref boots[_]) mapping @1[_] via Boot;
    process (C = 2) == instance Cache(ref boots[_]) mapping @1[_] via Boot;
} *)
Small == pc[1] \in {"start", "Done"}
IsCache(n) == n = 2
====`})})
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the holes are %q", name, got)
		}
	}
}
