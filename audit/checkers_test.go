package audit

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// Machines are killed with their checkers, and keep their disks and witnesses. The checkers' verdict stays a pass, with no lost tail.
func TestKilledCheckers(t *testing.T) {
	together(t)
	r := newTrial(planCluster(t, design, true))
	r.watchVerdict(noFailure) // Until a killed host answers, the verdict lists what would be lost with it.
	r.load.start(pickByLength(20*time.Millisecond, 2*time.Millisecond))
	for _, f := range slices.Repeat([]fault{kills[1], {"kill all", killAll(3)}}, pickByLength(1, 4)) {
		r.inflict(f)
	}
	r.conclude()
	r.mustVerify(passes)
	r.mustVerify(passes, "--replay", "--lost=-1")
}

// While a lost machine is down, no pass leaves its nodes out, however soon it is asked for.
// A verdict may first say that a group has not been checked lately. Then another checker takes over, and names them.
func TestVerdictWithMachineDown(t *testing.T) {
	together(t)
	r := newTrial(planCluster(t, design, true))
	r.inflictAll([]fault{{"a machine is lost", func(r *trial) {
		r.loseMachine(pick(r.h...))
		r.mustServe(r.h)
		r.eventually(func() string {
			v := r.verify()
			if hasGaps(v) && strings.Contains(v.text, "have not been checked") {
				t.Log("the checkers are behind:", v.Gaps)
				return v.text
			}
			if !r.namesJustTheLost(v) {
				t.Errorf("with a machine down, verify exited with %d: %s", v.code, v.text)
			}
			return ""
		})
	}}}, pickByLength(1, 5))
	r.conclude()
}
