package verify_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"instep/internal/trace/verify"
)

// victim is the node in which bugs act.
const victim = 2

// The driver finds where a bug first changes a record by running the same seed
// without it. That owes nothing to the checker, which must name the same event.
// A fault that lies between events need only be laid on the right node.
func TestPlantedBugsAreCaughtAtTheirFirstEvent(t *testing.T) {
	t.Parallel()
	for _, b := range readBugs() {
		if b.name == "" {
			continue
		}
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			r := simulate(t, "restarts", b.name)
			for _, roundBytes := range []int{0, 300} {
				bad := r.expect(verify.Options{RoundBytes: roundBytes}, verify.Fail).FirstBad
				reason, afterwards := strings.CutPrefix(b.reason, "afterwards: ")
				placed := fmt.Sprintln(bad.Node, bad.Event) == r.output || afterwards && bad.Node == victim
				explained := slices.ContainsFunc(strings.Split(reason, " // "), func(part string) bool { return strings.Contains(bad.Reason, part) })
				if !placed || bad.Afterwards != afterwards || !explained {
					t.Fatalf("want node and event %q, for %q; got:\n%v", r.output, b.reason, bad)
				}
			}
		})
	}
}
