package build

import (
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
