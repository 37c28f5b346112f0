package audit

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// strictDesign returns a copy of the store with one more invariant: no table has the poison key.
func strictDesign(t *testing.T) string {
	const head = "\ninvariants = ["
	invariant := fmt.Sprintf(`'\A n \in DOMAIN table : %q \notin DOMAIN table[n]', `, poison)
	return editedDesign(t, edit{"instep.toml", head, head + invariant})
}

// A running cluster's checker finds a broken invariant by itself. The failure stays until it is acknowledged, and the service goes on.
func TestBadEvent(t *testing.T) {
	together(t)
	r := newTrial(planCluster(t, strictDesign(t), true))
	r.load.start(40 * time.Millisecond)
	r.mustVerify(passes)
	r.name = "a bad event"
	r.group = r.slots[slotOf(poison)]
	r.query(r.group, []string{"SET", poison, "1"})
	r.eventually(func() string {
		if v := r.liveVerdict(); v.Result != "fail" {
			return fmt.Sprintf("an invariant is broken, and the verdict in status is %+v", v)
		}
		if !slices.ContainsFunc(r.all(), func(h int) bool { return r.metric(h, "instep_verdict_failed") > 0 }) {
			return "an invariant is broken, and no host has instep_verdict_failed"
		}
		if kept, _ := filepath.Glob(filepath.Join(r.dir, "machine-*", "evidence", "*")); len(kept) == 0 {
			return "an invariant is broken, and no machine has kept evidence"
		}
		return ""
	})
	r.mustServe(r.all())
	r.query(r.group, []string{"DEL", poison})
	r.inflict(fault{"kill all", killAll(3)})
	r.mustVerify(func(v verdict) bool { return v.Result == "fail" && v.code == 1 && strings.Contains(v.text, poison) })

	for _, command := range []string{"restart", "acknowledge"} {
		r.load.stop()
		if out, err := r.instep(command); err != nil {
			t.Fatalf("%s: %v: %s", command, err, out)
		}
	}
	r.conclude()
	r.mustVerify(hasGaps)
}
