// Package live runs the clients of package workload against a real cluster of any design.
package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/versions"
	"instep/internal/model/project"
	"instep/internal/ops/cluster"
	"instep/internal/ops/load"
	"instep/internal/ops/subject"
	"instep/internal/ops/workload"
	"instep/runtime/declare"
)

const (
	// watchEvery is how often the nodes are asked who leads.
	watchEvery = 250 * time.Millisecond
	// usedFile, in a cluster's folder, says that these clients have changed its state.
	usedFile = "chaos/used"
)

// Target is a running cluster and its design.
type Target struct {
	*cluster.Folder
	*subject.Subject
}

// ownDesign is the folder of a cluster's design. An upgrade ends by rewriting that file by file, so while one is
// under way, it is the stored sources of the installed version.
func ownDesign(f *cluster.Folder) string {
	stored := versions.Folder{Cluster: f.Cluster}
	if from, _ := stored.UnderWay(); from != "" {
		return cmp.Or(stored.Sources(stored.Installed()), f.DesignDir())
	}
	return f.DesignDir()
}

// Open describes a cluster by the design at path or, if that is empty, by its own copy.
func Open(ctx context.Context, f *cluster.Folder, path string) (*Target, error) {
	if path == "" {
		path = ownDesign(f)
		if _, err := os.Stat(path); err != nil {
			return nil, fmt.Errorf("%s has no copy of the cluster's design; name the design with --design", f.Dir)
		}
	}
	p, err := project.Open(path)
	if err != nil {
		return nil, err
	}
	constants := map[string]string{}
	if p.Replicas != "" {
		constants[p.Replicas] = strconv.Itoa(f.Replicas)
	}
	s, err := subject.Open(ctx, p, nil, constants)
	if err != nil {
		return nil, err
	}
	ports := len(s.Description.Ports)
	if ports == 0 {
		return nil, errors.New("the design has no port for clients")
	} else if len(s.Built.Schema.Nodes) != f.Replicas || ports != max(f.Ports, 1) {
		return nil, fmt.Errorf("%s is not the cluster's design: it has other nodes or ports", path)
	}
	return &Target{f, s}, nil
}

// RequireInitialState refuses to judge a cluster whose state an earlier run has changed, unless that is of no account:
// each run has names of its own, and no reply that is judged depends on other names.
func (t *Target) RequireInitialState() error {
	if _, err := os.Stat(filepath.Join(t.Dir, usedFile)); err != nil || t.Specification == nil {
		return nil
	}
	seesAll := slices.ContainsFunc(t.Description.Ports, func(p workload.Port) bool {
		return slices.ContainsFunc(p.Declared.Commands, func(c declare.Command) bool { return c.Groups != "" })
	})
	if !t.Description.HasNames() || seesAll && !t.Specification.HasKeys() {
		return errors.New("an earlier run has changed this cluster's state, and the specification begins with the initial one; start a new cluster")
	}
	return nil
}

// Options says how to use a cluster. Use fills in the workload's Cluster, Rand, Prefix, Leader and Done.
type Options struct {
	workload.Options
	Seed uint64
	// Warm is the time before the measurement begins.
	Warm time.Duration
	// Patience, if not 0, makes a run whose history is kept.
	// It ends with workload's Finish, which may stall for so long.
	Patience time.Duration
	// Calm is how long the clients go on as they were once the context has ended. A machine may stall for all that time,
	// so they also go on until CalmAnswers of the requests that they sent in it have been answered, but not beyond Patience.
	Calm        time.Duration
	CalmAnswers int
}

// Use runs clients until ctx ends, and waits for their last replies.
func (t *Target) Use(ctx context.Context, o Options) (*Report, error) {
	used := filepath.Join(t.Dir, usedFile)
	if err := errors.Join(os.MkdirAll(filepath.Dir(used), 0o700), os.WriteFile(used, nil, 0o600)); err != nil {
		return nil, err
	}
	// A TLS handshake is a coroutine of this loop.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	sockets, err := netio.NewEpoll()
	if err != nil {
		return nil, err
	}
	defer sockets.Close()
	var net netio.Net = sockets
	if t.TLS.Clients {
		config, err := t.TLS.Config(t.Nodes[0].Client)
		if err != nil {
			return nil, err
		}
		net = netio.NewTLS(sockets, config)
	}
	m, err := t.newMeter(o, net.Now())
	if err != nil {
		return nil, err
	}
	o.Cluster = t.Cluster
	o.Rand = rand.New(rand.NewPCG(o.Seed, 0))
	o.Prefix = fmt.Sprintf("%x.", rand.Uint32())
	watching, stopWatching := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWatching()
	o.Leader = t.watchLeaders(watching)
	calmFrom, calmAnswers := time.Duration(math.MaxInt64), 0
	o.Done = func(a workload.Attempt) {
		if a.Outcome == workload.Answered && a.Call >= calmFrom {
			calmAnswers++
		}
		m.count(a)
	}
	clients, err := workload.NewClients(net, t.Description, o.Options)
	if err != nil {
		return nil, err
	}
	turn := func() {
		next := clients.Tick()
		net.Flush()
		net.Poll(min(max(next-net.Now(), 0), watchEvery))
	}
	for ctx.Err() == nil {
		turn()
	}
	for calmFrom = net.Now(); net.Now() < calmFrom+o.Calm || calmAnswers < o.CalmAnswers && net.Now() < calmFrom+o.Patience; {
		turn()
	}
	m.end = net.Now()
	m.report.CalmFrom, m.report.CalmAnswers = calmFrom, calmAnswers
	if o.Patience > 0 {
		m.report.Unread = finish(clients, o.Patience, turn)
	}
	for clients.Stop(); !clients.Idle(); {
		turn()
	}
	clients.Close()
	net.Flush()
	m.report.Surplus = clients.Surplus
	return m.finish(errors.Join(clients.Err, t.Status(context.WithoutCancel(ctx)).FailedStep()))
}

// finish takes turns until the clients have finished or stalled.
// It gives the groups whose keys they could not read back.
func finish(clients *workload.Clients, patience time.Duration, turn func()) (unread []int) {
	clients.Finish()
	for reached, since := 0, time.Now(); time.Since(since) < patience && !clients.Finished(); turn() {
		if progress := clients.Progress(); progress > reached || clients.AwaitOverdue() {
			reached = progress
			since = time.Now()
		}
	}
	return clients.Unread()
}

// watchLeaders keeps asking who leads each group, until ctx ends. Clients of commands are redirected instead.
func (t *Target) watchLeaders(ctx context.Context) func(group int) int {
	if !slices.ContainsFunc(t.Description.Ports, func(p workload.Port) bool { return !p.TakesCommands() }) {
		return func(int) int { return -1 }
	}
	leaders := make([]atomic.Int32, t.Groups)
	ask := func() {
		status := t.Status(ctx)
		for group := range leaders {
			leader := -1
			for index, n := range status.Group(group) {
				if n.Role == cluster.RoleLeader {
					leader = index
				}
			}
			leaders[group].Store(int32(leader))
		}
	}
	ask()
	go func() {
		for machine.Sleep(ctx, watchEvery) == nil {
			ask()
		}
	}()
	return func(group int) int { return int(leaders[group].Load()) }
}

// Report is what the clients saw. Its Wrong counts failed steps and malformed replies; no reply is judged.
type Report struct {
	*load.Report
	Attempts []workload.Attempt `json:"-"` // if they were kept
	// CalmFrom is when the run was told to end, on the clock of the attempts. CalmAnswers counts the answers that the calm had.
	CalmFrom    time.Duration `json:"-"`
	CalmAnswers int           `json:"-"`
	// Unread lists the groups whose keys could not be read back.
	Unread []int `json:"-"`
	// Surplus has the replies that are in no attempt.
	Surplus workload.Surpluses `json:"-"`
	// Broken is a failed step or a malformed reply.
	Broken error `json:"-"`
}
