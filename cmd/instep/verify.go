package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/agent"
	"instep/internal/trace/page"
	"instep/internal/trace/verify"
	"instep/internal/trace/watch"
)

// recordingFlags say which recording is read, and with which design.
type recordingFlags struct {
	folderFlag
	Design string   `placeholder:"DESIGN" help:"Use this design, and not the one that the cluster was built from."`
	Lib    []string `placeholder:"DIR" sep:"none" help:"A folder to search for modules."`
	Redact bool     `help:"Leave recorded keys and values out."`

	cluster *deploy.Cluster // set by open
}

// built is the cluster's copy of its design.
func (f *recordingFlags) built() string { return filepath.Join(f.Dir, "design") }

func (f *recordingFlags) open() (*verify.Design, verify.Recording, error) {
	m, err := machine.Open(f.Dir)
	if err != nil {
		return nil, verify.Recording{}, err
	}
	f.cluster = m.Cluster
	logs, err := mirror.NewLogs(m.Cluster, f.isHere)
	if err != nil {
		return nil, verify.Recording{}, err
	}
	design, err := verify.Open(cmp.Or(f.Design, f.built()), m.Replicas, f.Lib...)
	return design, verify.OfLogs(m.Cluster, logs), err
}

// isHere reports whether a host's files are in this folder, and not on another machine.
func (f *recordingFlags) isHere(host int) bool {
	_, missing := os.Stat(f.cluster.DataDir(host))
	return missing == nil || f.cluster.Hosts[host].Machine == ""
}

type verifyCmd struct {
	recordingFlags
	Follow     bool     `help:"Keep up with a running cluster until it stops or Ctrl-C, and let it delete what has been checked."`
	Invariant  []string `sep:"none" xor:"cuts" placeholder:"FORMULA" help:"Also evaluate this on consistent cuts of each group. May be repeated."`
	Lost       *[]int   `placeholder:"HOST" help:"The hosts that lost power or a disk; -1 for none. A gap on any other is then a failure."`
	SkipMacros bool     `help:"Hold resources to the real ones' rules only, and do not execute the design's own mapping macros."`
	HTML       string   `name:"html" placeholder:"FILE" help:"Also write the report as one HTML page, with a diagram around the bad event."`
	Workers    int      `placeholder:"N" help:"How many cores to use. The default is all."`

	Replay bool   `help:"On several machines, fetch all that the hosts keep and replay it here, instead of asking their checkers."`
	Serve  string `xor:"cuts" placeholder:"MACHINE" help:"Replay this machine's logs for a --remote check, until Ctrl-C."`
	Remote bool   `xor:"cuts" help:"Check a cluster on several machines, on each of which verify --serve is running."`
	Port   int    `default:"6999" help:"The port of --serve on each machine."`
}

// progressEvery is the time between lines of progress.
const progressEvery = 5 * time.Second

func (c *verifyCmd) Run(ctx context.Context, out *Output) error {
	if c.Workers < 0 {
		return errors.New("--workers cannot be negative")
	}
	design, recording, err := c.open()
	if err != nil {
		return err
	}
	verify.TuneCollector()
	shown := time.Now()
	opts := verify.Options{
		Workers: c.Workers, Follow: c.Follow, Foreign: c.Design != "", Redact: c.Redact, SkipMacros: c.SkipMacros,
		Invariants: append(design.Settings.Invariants, c.Invariant...),
		Progress: func(events, bytes int64) {
			if time.Since(shown) >= progressEvery {
				shown = time.Now()
				out.Progress("%d events checked (%.0f MB)", events, float64(bytes)/1e6)
			}
		},
	}
	if opts.Foreign {
		opts.Built, _ = verify.Open(c.built(), recording.Replicas, c.Lib...) // it only adds to a report
	}
	if c.Lost != nil {
		opts.Losses = append([]int{}, *c.Lost...)
	}
	if c.Serve != "" {
		return agent.Serve(ctx, c.cluster, c.Serve, c.Port, verify.NewReplayer(design, recording, opts), func(address string) {
			out.Progress("machine %s checks its logs for `instep verify --remote` at %s", c.Serve, address)
		})
	}
	result, err := c.check(ctx, out, design, recording, opts)
	if beyond := verify.BeyondLimit(err); beyond != nil {
		result, err = beyond, nil
	}
	if errors.Is(err, context.Canceled) {
		out.Progress("interrupted before a verdict")
		return Incomplete
	} else if err != nil {
		return err
	} else if err := out.Result(result); err != nil {
		return err
	}
	if c.HTML != "" {
		var html bytes.Buffer
		if err := page.Write(context.WithoutCancel(ctx), &html, design, recording, result, c.Redact); err != nil {
			return err
		} else if err := os.WriteFile(c.HTML, html.Bytes(), 0o600); err != nil {
			return err
		}
	}
	return map[verify.Verdict]error{verify.Fail: Violation, verify.Gaps: Incomplete}[result.Result]
}

func (c *verifyCmd) check(ctx context.Context, out *Output, design *verify.Design, recording verify.Recording, opts verify.Options) (*verify.Result, error) {
	if !c.Remote {
		return c.checkFromHere(ctx, out, design, recording, opts)
	}
	machines, err := agent.Machines(c.cluster, c.Port)
	if err != nil {
		return nil, err
	}
	return verify.RunRemote(ctx, design, recording, machines, opts)
}

// checkFromHere replays the logs if they are all here, or if it must. Otherwise the cluster's own checkers have done that.
func (c *verifyCmd) checkFromHere(ctx context.Context, out *Output, design *verify.Design, recording verify.Recording, opts verify.Options) (*verify.Result, error) {
	if c.Follow || !slices.ContainsFunc(c.cluster.Hosts, func(h deploy.Host) bool { return !c.isHere(h.ID) }) {
		result, err := verify.Run(ctx, design, recording, opts)
		// The running checker holds the nodes' states, so it can follow a lost disk's copy that has no checkpoint.
		if err == nil && result.Result == verify.Gaps && !c.Follow && !opts.Foreign && watch.MayClose(c.cluster, result.Gaps) {
			if _, err = watch.Await(ctx, c.cluster, showProgress(out)); err == nil {
				result, err = verify.Run(ctx, design, recording, opts)
			}
		}
		// A bad event may lie in what has since become a gap.
		if bad := watch.Remembered(c.cluster); bad != nil && err == nil && result.Result == verify.Gaps && !opts.Foreign && !c.Redact && !c.SkipMacros {
			result.Result = verify.Fail
			result.FirstBad = bad
		}
		return result, err
	}
	if !c.Replay && !c.cluster.NoCheck && !opts.Foreign && c.Invariant == nil && c.Lost == nil && !c.SkipMacros && !c.Redact {
		return watch.Await(ctx, c.cluster, showProgress(out))
	}
	return c.replayShares(ctx, design, recording, opts)
}

// replayShares fetches and replays one share at a time, which needs only about one machine's memory.
// As on one machine, what the checker has passed and nobody keeps any more is no gap.
func (c *verifyCmd) replayShares(ctx context.Context, design *verify.Design, recording verify.Recording, opts verify.Options) (*verify.Result, error) {
	scratch, err := os.MkdirTemp("", "instep-verify-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	recording.Marks = filepath.Join(scratch, "marks.json")
	var results []*verify.Result
	began := time.Now()
	for _, share := range verdict.Shares(c.cluster) {
		if err := watch.FetchMarks(ctx, c.cluster, share, recording.Marks); err != nil {
			return nil, err
		}
		opts.Groups = share.Groups
		result, err := verify.Run(ctx, design, recording, opts)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	whole := verify.Merge(results...)
	whole.Seconds = time.Since(began).Seconds()
	return whole, nil
}

// showProgress gives a function that now and then shows the checkers' verdict so far.
func showProgress(out *Output) func(verdict.Summary) {
	shown := time.Now()
	return func(s verdict.Summary) {
		if time.Since(shown) >= progressEvery {
			shown = time.Now()
			out.Progress("%s", s)
		}
	}
}
