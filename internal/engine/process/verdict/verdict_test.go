package verdict_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
)

func fleet(t *testing.T, machines, groups int) *deploy.Cluster {
	plan := deploy.Plan{Groups: groups, Replicas: 5, Layout: deploy.HostLayout, Hosts: 1, Port: 7000, Password: "p"}
	for i := range machines {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", i), Address: fmt.Sprint("192.0.2.", i+1)})
	}
	c, err := deploy.Place(plan)
	if err != nil {
		t.Fatal(err)
	}
	c.Dir = t.TempDir()
	return c
}

func TestEachMachineChecksOneShareOfOtherMachines(t *testing.T) {
	c := fleet(t, 40, 120)
	var groups []int
	var first []string
	for _, s := range verdict.Shares(c) {
		groups = append(groups, s.Groups...)
		first = append(first, s.Checkers[0])
		if len(s.Hosts) != 5 || len(s.Audience(c)) != 5+verdict.MaxCheckers {
			t.Errorf("share %+v has the audience %v", s, s.Audience(c))
		}
	}
	slices.Sort(first)
	if len(groups) != 120 || len(slices.Compact(first)) != 40 {
		t.Errorf("%d groups are checked by %v", len(groups), first)
	}
}

func TestWhichReportAMachineKeeps(t *testing.T) {
	c, now := fleet(t, 5, 5), time.Now()
	for _, step := range []struct {
		what, result       string
		rank, acknowledged int
		behind             time.Duration
		kept               bool
	}{
		{"a stand-in's first", verdict.Pass, 1, 0, 0, true},
		{"the first checker's, a second earlier", verdict.Pass, 0, 0, time.Second, false},
		{"the first checker's, once it has caught up", verdict.Pass, 0, 0, 0, true},
		{"a stand-in's failure", verdict.Fail, 2, 0, time.Hour, true},
		{"a pass after it", verdict.Pass, 0, 0, 0, false},
		{"its acknowledgement", verdict.None, 2, 1, time.Hour, true},
		{"the failure again", verdict.Fail, 0, 0, 0, false},
	} {
		r := &verdict.Report{Machine: step.what, Rank: step.rank, Acknowledged: step.acknowledged, Findings: verdict.Findings{Result: step.result, Until: now.Add(-step.behind)}}
		if err := verdict.Store(c, r); err != nil {
			t.Fatal(err)
		}
		if got, _ := verdict.Load(c, 0); (got.Machine == step.what) != step.kept {
			t.Errorf("after %s, the machine has %s", step.what, got.Machine)
		}
	}
}

func TestAFailureAndItsAcknowledgementAreNeverWrittenWithoutAFlush(t *testing.T) {
	c := fleet(t, 5, 5)
	store := func(r *verdict.Report) error {
		// This is in the way of a write that is not flushed.
		if err := os.MkdirAll(filepath.Join(verdict.Dir(c), fmt.Sprint(".arriving-", os.Getpid())), 0o700); err != nil {
			t.Fatal(err)
		}
		return verdict.Store(c, r)
	}
	if store(&verdict.Report{Share: 1}) == nil {
		t.Fatal("the test no longer tells the two kinds of write apart")
	}
	failed := &verdict.Report{Findings: verdict.Findings{Result: verdict.Fail}}
	for i, r := range []*verdict.Report{failed, failed, {Acknowledged: 1, Skips: true}} {
		if err := store(r); err != nil {
			t.Errorf("report %d: %v", i, err)
		}
	}
}

func TestAClockThatIsAheadHidesNoLag(t *testing.T) {
	findings := verdict.Findings{Result: verdict.Pass, Until: time.Now().Add(50 * time.Minute), Ahead: time.Hour}
	if s := verdict.Summarise([]*verdict.Report{{Sent: time.Now(), Findings: findings}}); s.BehindSeconds < 600 {
		t.Error(s)
	}
}

// The checker stores its failure again each second, and `instep acknowledge` is another process.
func TestAnAcknowledgementIsNotUndoneByAnotherProcess(t *testing.T) {
	const folder = "INSTEP_TEST_REPEAT_FAILURE_IN"
	c := fleet(t, 5, 5)
	if dir := os.Getenv(folder); dir != "" {
		c.Dir = dir
		repeatFailure(t, c)
	}
	checker := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	checker.Env = append(os.Environ(), folder+"="+c.Dir)
	if err := checker.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = checker.Wait() }) // the context has killed it
	for count := range 20 {
		for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			if r, _ := verdict.Load(c, 0); r != nil && r.Result == verdict.Fail && r.Acknowledged != count {
				t.Fatalf("acknowledgement %d was undone", count)
			} else if r != nil && r.Result == verdict.Fail {
				break
			} else if time.Now().After(end) {
				t.Fatal("the other process stores no failure")
			}
		}
		if err := verdict.Store(c, &verdict.Report{Acknowledged: count + 1, Skips: true}); err != nil {
			t.Fatal(err)
		}
	}
}

// repeatFailure keeps storing a failure until the process is killed. It finds another soon after each is acknowledged.
func repeatFailure(t *testing.T, c *deploy.Cluster) {
	failed := &verdict.Report{Findings: verdict.Findings{Result: verdict.Fail}}
	for {
		if err := verdict.Store(c, failed); err != nil {
			t.Fatal(err)
		}
		if r, _ := verdict.Load(c, 0); r != nil {
			failed.Acknowledged = r.Acknowledged
		}
		time.Sleep(100 * time.Microsecond)
	}
}
