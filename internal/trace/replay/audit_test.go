package replay

import (
	"strconv"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/front/value"
)

// audits runs a step of testdata/Audits.tla, and gives the number of runs that were audited, and the last of them.
func audits(t *testing.T, process, entries, runs int) (count, last int) {
	constants := map[string]string{"Entries": strconv.Itoa(entries)}
	design, err := lower.Load(lower.Options{Module: "testdata/Audits.tla", Constants: constants})
	if err != nil {
		t.Fatal(err)
	}
	p := design.Processes[process]
	n, err := New(design).Node(design.Processes[process:][:1], []value.Value{value.Int(int64(process))}, p.Locals, nil)
	if err != nil {
		t.Fatal(err)
	}
	step := n.Step(p.Steps[0])
	failure, _ := n.Try(func() {
		for run := range runs {
			step.Run()
			if step.audited != nil && !n.budgets[0].paused {
				count++
				last = run
			}
		}
	})
	if failure != nil {
		t.Fatal(failure)
	}
	return count, last
}

func TestAuditsGoOnAtEverySizeAtABoundedCost(t *testing.T) {
	const helper, rebuilt = 0, 1
	if count, _ := audits(t, helper, 200_000, 20_000); count != 20_000 {
		t.Errorf("%d runs that change one of many entries are audited", count)
	}
	if count, _ := audits(t, rebuilt, 10, 20_000); count != 20_000 {
		t.Errorf("%d runs that rebuild a small function are audited", count)
	}
	const entries, runs = 50_000, 2 * (maxDebt - resumeDebt)
	if count, last := audits(t, rebuilt, entries, runs); count*entries > maxDebt+runs || last < runs/2 {
		t.Errorf("%d runs that rebuild a large function are audited, up to run %d", count, last)
	}
}
