package watch

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
)

// update is a line of a worker's output.
type update struct {
	verdict.Findings
	Problem string `json:"problem,omitempty"`
}

// worker follows one share's logs.
type worker struct {
	cluster *deploy.Cluster
	share   verdict.Share
	logs    *mirror.Logs
	out     *json.Encoder
	unkept  error // why some of the evidence is missing

	mu      sync.Mutex
	checked map[int]verdict.Place // by host
	until   time.Time             // as last reported
}

// marksFile is where a machine keeps its progress in a share. On one machine, it is where every check looks for it.
func marksFile(c *deploy.Cluster, machine string, share int) string {
	if machine == "" {
		return verify.MarksFile(c)
	}
	return filepath.Join(verdict.Dir(c), fmt.Sprintf("marks-%d-%s.json", share, machine))
}

// Work follows one share until ctx ends, its hosts have stopped or an event is bad. It writes a line of JSON about once a second.
func Work(ctx context.Context, c *deploy.Cluster, machine string, share int, skipFailure bool, out io.Writer) error {
	shares := verdict.Shares(c)
	if share < 0 || share >= len(shares) {
		return fmt.Errorf("the cluster has no share %d", share)
	}
	design, err := verify.Open(filepath.Join(c.Dir, "design"), c.Replicas)
	if err != nil {
		return err
	}
	w := &worker{cluster: c, share: shares[share], out: json.NewEncoder(out), checked: map[int]verdict.Place{}}
	if w.logs, err = mirror.NewLogs(c, func(host int) bool { return c.Hosts[host].Machine == machine }); err != nil {
		return err
	}
	recording := verify.OfLogs(c, w.logs)
	recording.Marks = marksFile(c, machine, share)
	for host := range recording.Hosts {
		recording.Hosts[host].Mark = func(log uint64, position int64) error {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.checked[host] = verdict.Place{Log: log, Position: position}
			return nil
		}
	}
	options := verify.Options{Follow: true, SkipFailure: skipFailure, Invariants: design.Settings.Invariants, Report: w.progress, Alert: w.alert}
	options.Opening = func() { w.awaitHosts(ctx) }
	if len(shares) > 1 {
		options.Groups = w.share.Groups
	}
	result, err := verify.Run(ctx, design, recording, options)
	switch {
	case err != nil:
		return err
	case result.Result == verify.Fail:
		return w.conclude(ctx, design, recording, result)
	case ctx.Err() == nil:
		w.progress(result)
	}
	return nil
}

// hostPatience is how long a worker that is starting waits for hosts that are down, before it makes do with their copies.
// That is cheaper than going back for a host that was only restarting.
const hostPatience = 3 * time.Second

func (w *worker) awaitHosts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, hostPatience)
	defer cancel()
	hosts := slices.Clone(w.share.Hosts)
	// A log that has been lost is with its keeper.
	for _, host := range w.share.Hosts {
		if keepers := mirror.Keepers(w.cluster, host); len(keepers) > 0 {
			hosts = append(hosts, keepers[0])
		}
	}
	w.logs.Await(ctx, hosts)
}

// progress reports a verdict so far. A failure is left to alert, since a log's end has yet to be judged.
func (w *worker) progress(result *verify.Result) {
	if result.Result != verify.Fail {
		_ = w.out.Encode(w.describe(result)) // without a reader, the worker is about to be killed
	}
	if c, err := deploy.Load(w.cluster.Dir); len(w.silentHosts()) > 0 && err == nil {
		w.logs.Reconfigure(c) // a machine may have been replaced
	}
}

func (w *worker) silentHosts() []int {
	return slices.DeleteFunc(slices.Clone(w.share.Hosts), func(host int) bool { return !w.logs.Silent(host) })
}

func (w *worker) describe(result *verify.Result) update {
	w.mu.Lock()
	defer w.mu.Unlock()
	u := update{Findings: verdict.Findings{
		Result: string(result.Result), Events: result.Events + result.CheckedBefore,
		Gaps: len(result.Gaps), LostTails: len(result.LostTails), Checked: maps.Clone(w.checked),
	}}
	// Logs that cannot be reached look idle, which says nothing about the present.
	if silent := len(w.silentHosts()); silent > len(w.share.Hosts)/2 {
		u.Problem = fmt.Sprintf("the checker cannot reach %d of its %d hosts", silent, len(w.share.Hosts))
	} else if len(result.Awaited) > 0 {
		u.Problem = fmt.Sprintf("the checker waits for host %d, which is down, and whose copy is not enough", result.Awaited[0])
	} else if result.Clock > 0 {
		w.until = time.UnixMicro(int64(result.Clock))
	}
	u.Until = w.until
	if result.FirstBad != nil {
		u.Evidence = w.evidenceDir(result.FirstBad)
		u.FirstBad, _, _ = strings.Cut(result.FirstBad.String(), "\n")
	} else if u.Events == 0 {
		u.Result = verdict.None
		u.Gaps = 0
	}
	u.Detail, _ = json.Marshal(result) // its types cannot fail
	return u
}
