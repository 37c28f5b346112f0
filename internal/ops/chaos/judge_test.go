package chaos

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/ops/cluster"
	"instep/internal/ops/load"
)

// judgeDuring judges a cluster from a copy of its file, for as long as faults runs.
func judgeDuring(t *testing.T, f *cluster.Folder, recovery time.Duration, faults func()) *Judgement {
	c := *f.Cluster
	c.Dir = t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	o := options(t, f, time.Hour)
	o.Target.Folder = new(*f)
	o.Target.Cluster = &c
	o.Clients, o.Recovery, o.Progress = 4, recovery, func(format string, args ...any) {
		if t.Logf(format, args...); strings.Contains(format, "clients are using") {
			faults()
			cancel()
		}
	}
	j := must(Judge(ctx, o))
	if err := j.Save(c.Dir); err != nil {
		t.Fatal(err)
	}
	return j
}

// useAccounts is another load, which lasts for a second.
func useAccounts(t *testing.T, f *cluster.Folder) {
	o := load.Options{Keys: 1000, ValueSize: 100, Threads: 1, Machines: 1, Timeout: time.Second}
	if err := o.AimAt(f.Cluster); err != nil {
		t.Fatal(err)
	}
	if r := must(must(load.New(t.Context(), o)).Run(t.Context(), load.Shape{Rate: 2000, Writes: 0.5, Connections: 4, Pipeline: 64, Duration: time.Second})); r.Wrong > 0 {
		t.Errorf("the other load saw:\n%v", r)
	}
}

func TestJudgeBesideOtherFaultsAndLoads(t *testing.T) {
	t.Parallel()
	f := store(t, deploy.Plan{Groups: 2, Replicas: 3, Password: "sesame"}, "", "")
	killLeader := func() {
		nodes := f.Status(t.Context()).Nodes[3:]
		leader := nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.RoleLeader })]
		// A kill alone leaves a gap too short to be reported.
		_ = syscall.Kill(leader.Pid, syscall.SIGSTOP)
		time.Sleep(500 * time.Millisecond)
		_ = syscall.Kill(leader.Pid, syscall.SIGKILL)
	}
	j := judgeDuring(t, f, time.Minute, func() {
		useAccounts(t, f)
		killLeader()
		useAccounts(t, f)
	})
	if j.Result != "pass" || j.History.Answered == 0 || j.Load.ReadBack == 0 || !strings.Contains(j.String(), "group 1: ") {
		t.Errorf("through a failover:\n%v", j)
	}
	if err := f.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	if j := judgeDuring(t, f, 3*time.Second, killLeader); j.Result != "incomplete" || !strings.Contains(j.String(), "1] could not be read back") {
		t.Errorf("without a majority:\n%v", j)
	}
}

// A group of one whose disk is lost is founded again, as no operator should. It then serves, without its data.
func TestJudgeFindsLostWrites(t *testing.T) {
	t.Parallel()
	f := store(t, deploy.Plan{Replicas: 1}, "", "")
	j := judgeDuring(t, f, time.Minute, func() {
		useAccounts(t, f)
		must(f.Down(t.Context()))
		if err := errors.Join(os.RemoveAll(f.DataDir(0)), os.RemoveAll(f.WitnessDir()), f.Found(""), f.Start(0)); err != nil {
			t.Fatal(err)
		}
	})
	if j.Result != "fail" || j.History.Result != "fail" {
		t.Error(j)
	}
}

func TestTheCalmOutlastsAStall(t *testing.T) {
	t.Parallel()
	f := store(t, deploy.Plan{Layout: deploy.NodeLayout}, "", "")
	o := observer{Options: options(t, f, time.Second), patience: time.Minute}
	nodes := f.Status(t.Context()).Nodes
	signal := func(s syscall.Signal) {
		for _, n := range nodes {
			if n.Pid == 0 || syscall.Kill(n.Pid, s) != nil {
				t.Errorf("node %d did not get %v", n.ID, s)
			}
		}
	}
	signal(syscall.SIGSTOP)
	resumed := make(chan struct{})
	time.AfterFunc(2*settleTime, func() { signal(syscall.SIGCONT); close(resumed) })
	ended, end := context.WithCancel(t.Context())
	end()
	seen := must(o.Target.Use(ended, o.clients()))
	<-resumed
	if seen.CalmAnswers < settleAnswers {
		t.Errorf("the calm had %d answers", seen.CalmAnswers)
	}
}
