package replay

import (
	"slices"
	"strconv"
	"testing"

	"instep/internal/front/lower"
	"instep/internal/front/value"
)

// The processes of testdata/Audits.tla.
const (
	helper = iota
	rebuilder
	mixed
	grower
	vast
)

// auditedRuns runs the step of a process, and lists the runs that were compared, counted from 1.
func auditedRuns(t *testing.T, process, entries, runs int) (compared []int, n *Node) {
	constants := map[string]string{"Entries": strconv.Itoa(entries)}
	design, err := lower.Load(lower.Options{Module: "testdata/Audits.tla", Constants: constants})
	if err != nil {
		t.Fatal(err)
	}
	p := design.Processes[process]
	n, err = New(design).Node(design.Processes[process:][:1], []value.Value{value.Int(int64(process))}, p.Locals, nil)
	if err != nil {
		t.Fatal(err)
	}
	step := n.Step(p.Steps[0])
	failure, _ := n.Try(func() {
		for run := 1; run <= runs; run++ {
			switch step.Run() {
			case Compared:
				compared = append(compared, run)
			case Unneeded:
				t.Fatalf("run %d is not counted", run)
			}
		}
	})
	if failure != nil {
		t.Fatal(failure)
	}
	return compared, n
}

func TestAuditsGoOnAtEverySizeAtABoundedCost(t *testing.T) {
	if compared, _ := auditedRuns(t, helper, 200_000, 20_000); len(compared) != 20_000 {
		t.Errorf("%d runs that change one of many entries are audited", len(compared))
	}
	if compared, _ := auditedRuns(t, rebuilder, 10, 20_000); len(compared) != 20_000 {
		t.Errorf("%d runs that rebuild a small function are audited", len(compared))
	}
	const entries, runs = 50_000, 2 * (maxDebt - resumeDebt)
	compared, _ := auditedRuns(t, rebuilder, entries, runs)
	if last := compared[len(compared)-1]; len(compared)*entries > maxDebt+runs || last < runs/2 {
		t.Errorf("%d runs that rebuild a large function are audited, up to run %d", len(compared), last)
	}
}

func TestABusyStatementLeavesARareOneItsAudits(t *testing.T) {
	compared, _ := auditedRuns(t, mixed, 50_000, 5000)
	if len(compared) > 200 {
		t.Errorf("%d runs are audited", len(compared))
	}
	for rare := 1000; rare <= 5000; rare += 1000 {
		if !slices.Contains(compared, rare) {
			t.Errorf("run %d is not audited", rare)
		}
	}
}

func TestAGrowingValueIsAuditedAtEachSize(t *testing.T) {
	const runs = 100_000
	compared, _ := auditedRuns(t, grower, 0, runs)
	work, last := 0, 0
	for _, size := range append(compared, runs) {
		if size > last+last/4+1 {
			t.Errorf("no size between %d and %d is audited", last, size)
		}
		work += size
		last = size
	}
	if work > 2*maxDebt {
		t.Errorf("the audits built %d items", work)
	}
}

func TestAStatementThatCannotBeComparedIsNamed(t *testing.T) {
	if compared, n := auditedRuns(t, vast, 10, 100); len(compared) > 0 || len(n.NeverCompared()) != 1 {
		t.Errorf("runs %v are compared, and never %v", compared, n.NeverCompared())
	}
	if _, n := auditedRuns(t, mixed, 50_000, 1500); n.NeverCompared() != nil {
		t.Errorf("%v is never compared", n.NeverCompared())
	}
}
