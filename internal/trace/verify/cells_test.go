package verify_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/trace/verify"
)

// The lab's recording is checked against copies of the design that have their own macro on a timer or on the clock.
func TestOwnMacrosOnOtherResources(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	const (
		timer, clock = "mapping @8 via Timer", "mapping @6[_] via Clock"
		spend        = "await $variable < 5; $variable := $variable + 1;"
	)
	for name, c := range map[string]struct {
		mapping, read, write string
		verdict              verify.Verdict
		text                 string
		count                int // the bad event is the node's step with this many reads of the resource so far
	}{
		"a guess":                     {timer, "with (b \\in BOOLEAN) { yield b; }", "assert FALSE; yield 0;", verify.Pass, "", 0},
		"a timer that never fires":    {timer, "yield FALSE;", "yield 0;", verify.Fail, "tick yields FALSE", 1},
		"a timer that must be armed":  {timer, "await $variable = 1; $variable := 0; yield TRUE;", "yield 1;", verify.Pass, "", 0},
		"a budget that nodes share":   {timer, spend + "yield TRUE;", "yield $variable;", verify.Gaps, "ambiguous", 0},
		"a state that cannot be told": {timer, "with (i \\in 0..600) { $variable := i; yield TRUE; }", "yield $variable;", verify.Gaps, "more than 512 states", 0},
		"a bound only for the model":  {timer, "await $variable < Budget; yield TRUE;", "yield 0;", verify.Pass, "reads through Own", 0},
		"a timer that counts faults":  {timer, "await FaultsSoFar > 9; yield TRUE;", "yield 0;", verify.Gaps, "macro Own cannot be run", 0},
		"any time":                    {clock, "with (now \\in Nat) { $variable := now; yield now; }", "yield 0;", verify.Pass, "", 0},
		"a budget for each node":      {clock, spend + "with (now \\in Nat) { yield now; }", "yield 0;", verify.Fail, "macro Own cannot yield", 6},
	} {
		t.Run(name, func(t *testing.T) {
			r := &recorded{Cluster: r.Cluster, t: t, design: r.design}
			r.edit("Node == ", "CONSTANT Budget Node == ")
			r.edit("macro Count", "mapping macro Own { read { "+c.read+" } write { "+c.write+" } } macro Count")
			r.edit(c.mapping, c.mapping[:strings.LastIndex(c.mapping, " ")]+" Own")
			change(filepath.Join(r.design, "instep.toml"), func(b []byte) []byte {
				return []byte(strings.Replace(string(b), "[resource.tick]", "[resource.clocks]\nkind = \"clock\"\n[resource.tick]\nkind = \"timer\"", 1))
			})
			r.expect(verify.Options{SkipMacros: true}, verify.Pass, "reads through Own")
			for _, roundBytes := range []int{0, 200} {
				result := r.expect(verify.Options{RoundBytes: roundBytes}, c.verdict, c.text)
				if executed := len(result.Unexecuted) == 0; executed == (strings.Contains(c.read, "Budget") || strings.Contains(c.read, "Faults")) {
					t.Errorf("not executed: %v", result.Unexecuted)
				} else if bad := result.FirstBad; bad != nil {
					events := slices.DeleteFunc(r.events(verify.Query{Node: bad.Node, From: 1}), func(e verify.Event) bool {
						return e.Branch != map[string]string{timer: "Count", clock: "Tidy"}[c.mapping]
					})
					if want := events[c.count-1].Event; bad.Event != want {
						t.Errorf("want event %d, got %v", want, bad)
					}
				}
			}
		})
	}
}
