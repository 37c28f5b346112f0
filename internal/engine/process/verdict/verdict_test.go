package verdict_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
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
		{"the first checker's, once it has caught up", verdict.Pass, 0, 0, time.Second, true},
		{"a stand-in's failure", verdict.Fail, 2, 0, time.Hour, true},
		{"a pass after it", verdict.Pass, 0, 0, 0, false},
		{"its acknowledgement", verdict.None, 2, 1, time.Hour, true},
		{"the failure again", verdict.Fail, 0, 0, 0, false},
	} {
		r := &verdict.Report{Machine: step.what, Rank: step.rank, Acknowledged: step.acknowledged, Findings: verdict.Findings{Result: step.result, Until: now.Add(-step.behind)}}
		if err := verdict.Store(c, "m0", r); err != nil {
			t.Fatal(err)
		}
		if got, _ := verdict.Load(c, 0); (got.Machine == step.what) != step.kept {
			t.Errorf("after %s, the machine has %s", step.what, got.Machine)
		}
	}
}

func TestAHostIsCheckedAsFarAsItsSlowestShare(t *testing.T) {
	c := fleet(t, 5, 2)
	if err := errors.Join(os.Mkdir(c.DataDir(0), 0o700), wal.InviteChecks(c.DataDir(0))); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		share         int
		position, all int64
	}{{0, 900_000, 0}, {1, 500, 500}, {1, 1_000_000, 900_000}} {
		if err := verdict.Store(c, "m0", &verdict.Report{Share: step.share, Findings: verdict.Findings{Checked: map[int]verdict.Place{0: {Position: step.position}}}}); err != nil {
			t.Fatal(err)
		} else if got := wal.Checked(os.DirFS(c.DataDir(0))); got != step.all {
			t.Errorf("after %+v, the host has been checked up to %d", step, got)
		}
	}
}

func TestANewDiskIsNotToldHowFarTheLostOneWasChecked(t *testing.T) {
	c := fleet(t, 5, 1)
	witness := record.Witness{Log: 2, Armed: []byte{0}}
	file := make([]byte, record.WitnessSize(1))
	witness.Store(file, 0)
	t.Cleanup(func() { _ = os.RemoveAll(c.WitnessDir()) })
	if err := errors.Join(os.Mkdir(c.DataDir(0), 0o700), wal.InviteChecks(c.DataDir(0))); err != nil {
		t.Fatal(err)
	} else if err := errors.Join(os.Mkdir(c.WitnessDir(), 0o700), os.WriteFile(c.Witness(0), file, 0o600)); err != nil {
		t.Fatal(err)
	}
	for log, want := range map[uint64]int64{1: 0, 2: 500} {
		checked := map[int]verdict.Place{0: {Log: log, Position: 500}}
		if err := verdict.Store(c, "m0", &verdict.Report{Findings: verdict.Findings{Checked: checked}}); err != nil {
			t.Fatal(err)
		} else if got := wal.Checked(os.DirFS(c.DataDir(0))); got != want {
			t.Errorf("after a report on log %d, log 2 has been checked up to %d", log, got)
		}
	}
}

func TestACheckerAddsNothingToAFolderThatIsBeingDeleted(t *testing.T) {
	c := fleet(t, 5, 1)
	report := &verdict.Report{Findings: verdict.Findings{Checked: map[int]verdict.Place{0: {Position: 500}}}}
	if err := errors.Join(os.Mkdir(c.DataDir(0), 0o700), verdict.Store(c, "m0", report), os.Remove(c.DataDir(0))); err != nil {
		t.Error(err)
	}
}
