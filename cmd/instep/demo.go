package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"instep/internal/checker/check"
	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/front/source"
	"instep/internal/model/project"
	"instep/internal/ops/cluster"
	"instep/internal/ops/load"
	"instep/internal/trace/verify"
)

type demoCmd struct {
	Port int `placeholder:"P" env:"INSTEP_PORT" help:"The first port (default: 7000, or the first free run above it)."`
}

const (
	demoGroups = 3
	demoRate   = 20_000
	demoLength = 5 * time.Second
	// demoConfig is the store's quickest exhaustive check. The build requires the others, whose results come with the design.
	demoConfig = "leaders.cfg"
)

// demoResult is what each stage found.
type demoResult struct {
	Result    string             `json:"result"`
	Check     *check.Report      `json:"check"`
	Transfers *load.LedgerReport `json:"transfers"`
	Load      *load.Report       `json:"load"`
	Verify    *verify.Result     `json:"verify"`
}

func (r demoResult) String() string { return "demo: " + r.Result }

func (c *demoCmd) Run(ctx context.Context, out *Output) (err error) {
	dir, err := os.MkdirTemp("", "instep-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	p, err := unpackStore(filepath.Join(dir, "kv"))
	if err != nil {
		return err
	}
	var r demoResult

	out.Progress("== Check the account store's design, within the bounds of %s", demoConfig)
	r.Check, err = checkQuickly(ctx, p, out)
	if err != nil {
		return err
	}

	out.Progress("\n== Compile it, and start %d groups", demoGroups)
	options := cluster.Options{Dir: filepath.Join(dir, "cluster"), Plan: deploy.Plan{Groups: demoGroups, Port: c.Port},
		Build: build.Options{Project: p, Progress: out.Progress}}
	defer func() {
		if f, absent := cluster.Open(options.Dir); absent == nil {
			err = errors.Join(err, f.Remove(context.WithoutCancel(ctx)))
		}
	}()
	f, err := cluster.Up(ctx, options)
	if err != nil {
		return out.clusterError(err)
	}
	out.Progress("%v", f.Status(ctx))

	out.Progress("\n== Move money between the groups, and judge each reply")
	r.Transfers, err = moveMoney(ctx, f)
	if err != nil {
		return err
	}
	for _, line := range slices.Concat([]string{r.Transfers.String()}, r.Transfers.Wrong, r.Transfers.Unjudged) {
		out.Progress("%s", line)
	}

	out.Progress("\n== Offer %d requests a second, and kill a leader meanwhile", demoRate)
	r.Load, err = loadThroughKill(ctx, f, out)
	if err != nil {
		return err
	}
	out.Progress("%v", r.Load)

	out.Progress("\n== Restart it, stop the cluster, and replay the recording against the design")
	if _, err := cluster.Up(ctx, cluster.Options{Dir: f.Dir}); err != nil {
		return out.clusterError(err)
	}
	r.Verify, err = stopAndVerify(ctx, f)
	if err != nil {
		return err
	}
	out.Progress("%v\n", r.Verify)

	r.Result = r.Load.Result
	if r.Verify.Result == verify.Fail || len(r.Transfers.Wrong) > 0 {
		r.Result = "fail"
	} else if len(r.Transfers.Unjudged) > 0 && r.Result == "pass" {
		r.Result = "incomplete"
	} else if r.Verify.Result == verify.Gaps && r.Result == "pass" {
		r.Result = "incomplete"
		out.Progress("Hosts delete their recording early when the disk is nearly full. Set TMPDIR to a disk with more room.")
	}
	if err := out.Result(r); err != nil {
		return err
	}
	return clientVerdicts[r.Result]
}

// checkQuickly runs the check of demoConfig. One that does not pass is an error.
func checkQuickly(ctx context.Context, p *project.Project, out *Output) (*check.Report, error) {
	quick := slices.DeleteFunc(check.Plan(p), func(c project.Check) bool { return filepath.Base(c.Config) != demoConfig })
	report, err := check.All(ctx, p, quick, check.Options{})
	if err != nil {
		return nil, err
	}
	// This configuration leaves some steps to the others, so it is no news that they never ran.
	brief := *report.Result
	brief.NeverRan = nil
	out.Progress("%v", &brief)
	return report, checkExit(report)
}

func stopAndVerify(ctx context.Context, f *cluster.Folder) (*verify.Result, error) {
	if _, err := f.Down(ctx); err != nil {
		return nil, err
	}
	flags := recordingFlags{folderFlag: folderFlag{f.Dir}}
	design, err := flags.open(ctx)
	if err != nil {
		return nil, err
	}
	return verify.Run(ctx, design, flags.recordingOf(0), verify.Options{Losses: []int{}, Invariants: design.Settings.Invariants})
}

// unpackStore writes the bundled design of the store to dir.
func unpackStore(dir string) (*project.Project, error) {
	if err := project.Copy(source.Bundled("kv"), dir); err != nil {
		return nil, err
	}
	return project.Open(dir)
}

func moveMoney(ctx context.Context, f *cluster.Folder) (*load.LedgerReport, error) {
	g, err := load.NewForLedgers(ctx, f.Cluster)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return g.RunLedgers(ctx, load.Ledgers{Rate: 1000, Seed: 1, Each: 50, Patience: 5 * time.Second}), nil
}

func loadThroughKill(ctx context.Context, f *cluster.Folder, out *Output) (*load.Report, error) {
	nodes := f.Status(ctx).Nodes
	leader := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.RoleLeader })
	if leader < 0 {
		return nil, errors.New("the cluster has no leader")
	}
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	g, err := load.New(ctx, load.Options{Addrs: addrs, Keys: 10_000, Skew: 0.99, ValueSize: 100, Threads: 1, Machines: 1, Timeout: time.Second})
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(demoLength/3, func() {
		n := nodes[leader]
		if err := syscall.Kill(n.Pid, syscall.SIGKILL); err != nil {
			out.Progress("node %d cannot be killed: %v", n.ID, err)
		} else {
			out.Progress("killed node %d, the leader of group %d", n.ID, n.Group)
		}
	}).Stop()
	report, err := g.Run(ctx, load.Shape{Rate: demoRate, Writes: 0.21, Connections: 12, Pipeline: 64, Duration: demoLength, Seed: freshSeed(0)})
	if err != nil {
		return nil, err
	}
	return report, g.ReadBack(ctx, report)
}
