package plain_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The porter hears nothing until the caller has finished, so each ring is still on its way.
func TestEachCopyOfAMessageToASetMayArrive(t *testing.T) {
	const (
		ring    = `bell := bell \cup {"ring"}`
		knock   = `bell := bell \cup {"knock"}`
		counted = `a: while (n < 4) { n := n + 1; ` + ring + ` };`
		listed  = `a: ` + ring + `; b: ` + ring + `; c: ` + ring + `; d: ` + ring + `;`
		endless = `a: either { ` + ring + `; goto a } or skip;`
		inTurns = `a: ` + ring + `; b: ` + knock + `; c: either goto a or skip;`
		inOrder = `a: either { ` + ring + `; goto a } or skip; b: either { ` + knock + `; goto b } or skip;`
	)
	for _, c := range []struct {
		caller, first, invariant string
		holds                    bool
	}{
		{counted, "TRUE", "heard <= 3", false},
		{counted, "TRUE", "heard <= 4", true},
		{listed, "TRUE", "heard <= 3", false},
		{listed, "TRUE", "heard <= 4", true},
		{endless, "TRUE", "heard <= 5", false},
		{inTurns, "TRUE", "heard <= 7", false},
		{counted, "Cardinality(bell) < 9", "heard <= 3", false},
		{counted, "Cardinality(bell) < 9", "heard <= 4", true},
		{inOrder, `bell = {m}`, "~late", true},
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "bell.tla"), []byte(`---- MODULE bell ----
EXTENDS Naturals, FiniteSets
(* --algorithm bell {
    variables bell = {}, door = {};
    process (caller = 1) variable n = 0; { `+c.caller+` open: door := door \cup {"open"} }
    process (porter = 2) variables heard = 0, knocked = FALSE, late = FALSE; {
    wait: await "open" \in door;
    hear: while (heard < 9) {
            with (m \in bell) {
                await `+c.first+`;
                bell := bell \ {m};
                heard := heard + 1;
                late := late \/ (knocked /\ m = "ring");
                knocked := knocked \/ m = "knock";
            }
        }
    }
} *)
Inv == `+c.invariant+`
====
---- CONFIG bell ----
INVARIANT Inv
CHECK_DEADLOCK FALSE
====`), 0o600))
		report := checked(t, open(t, dir, "[mailbox.bell]\nkind = 'set'\n[mailbox.door]\nkind = 'set'\n")).String()
		if want := map[bool]string{true: "ok: ", false: "Inv is violated"}[c.holds]; !strings.Contains(report, want) {
			t.Errorf("%s, with %s and %s, gives: %.200s", c.caller, c.first, c.invariant, report)
		}
	}
}
