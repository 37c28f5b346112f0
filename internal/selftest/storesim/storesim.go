// Package storesim runs a compiled store, with its real host and Redis gateway, in
// the simulator. Each seed draws a layout, a load and a mix of faults. A run passes if
// the history is linearizable, the store recovers once the faults stop, and the
// recording passes the trace checker.
package storesim

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"instep/gateway/redis"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/host"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/internal/ops/simulate/trial"
	"instep/internal/selftest/storesim/history"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
	"instep/runtime/node"
)

const (
	// faultTime is how long faults go on, and recoveryTime how long the store then has to be whole again.
	faultTime, recoveryTime = 6 * time.Second, 20 * time.Second
	// searchTime bounds the real time that the search for an order takes on one hash slot.
	searchTime = time.Minute
	// keepAll is more log than a run writes.
	keepAll = 2 << 20
	// losslessSeeds keeps the draws of RunLossless apart from those of Run.
	losslessSeeds = 1 << 40
)

var errNotWhole = errors.New("the store is not whole")

// Store is a compiled design, and its source for the trace checker.
type Store struct {
	Design *node.Design
	Source *verify.Design
}

// Result is what a run did.
type Result struct {
	Attempts, Answered int
	Events             int64 // that were checked
	Gaps               bool  // that a fault or the limit on the disk accounts for
	MustPass           bool  // nothing could account for a gap
	Faults             map[sim.Fault]int
	// Recovery is the simulated time from the last fault until every node was sure and every key had been read.
	Recovery time.Duration
}

type run struct {
	*sim.Cluster
	file           *deploy.Cluster
	tags, active   []*tag // active is by group
	attempts       []history.Attempt
	made, sessions int
	over           bool
	moveOdds       int // a node is ordered to hand over at one in so many ticks, or never if it is 0
	// inboxes, unless it is nil, has each node's port for a scene's own orders.
	inboxes map[int]*inbox
	working int // clients that may have attempts which are not recorded yet
}

// Run runs one seed. The hosts log to log.
func (s Store) Run(seed uint64, log *slog.Logger) (Result, error) {
	return s.runWith(seed, log, setup{})
}

// RunLossless runs one seed with only the faults that lose no event, and with room for its whole recording. That must pass.
func (s Store) RunLossless(seed uint64, log *slog.Logger) (Result, error) {
	return s.runWith(seed|losslessSeeds, log, setup{isLossless: true})
}

// setup is what a scene fixes of a run. The seed draws each number that is 0.
type setup struct {
	groups int
	pause  time.Duration // about how long clients wait between requests
	// smallDisks is the size of a small disk, in those of smallDisk, if it is not 1.
	smallDisks int
	// isApart gives each host a machine's name. Only round trips between machines count as waiting in queues.
	isApart bool
	// isLossless leaves out all that may cost a recorded event.
	isLossless bool
	// stepped, unless nil, follows each iteration of a host.
	stepped func(*host.Host)
}

// smallDisk is less than most runs write.
const smallDisk = 384 << 10

func (s Store) runWith(seed uint64, log *slog.Logger, set setup) (Result, error) {
	w := sim.NewWorld(seed)
	groups := cmp.Or(set.groups, 1+w.Rand.IntN(4)/3)
	pick := func(values ...time.Duration) time.Duration { return values[w.Rand.IntN(len(values))] }
	replicas := len(s.Design.Schema.Nodes)
	file, err := deploy.Place(deploy.Plan{Groups: groups, Replicas: replicas, Layout: deploy.HostLayout, Hosts: replicas, Port: 7000})
	if err != nil {
		return Result{}, err
	}
	file.ID = strconv.FormatUint(seed, 10)
	file.Secret = "secret"
	if set.isApart {
		for i := range file.Hosts {
			file.Hosts[i].Machine = fmt.Sprint("m", i)
		}
		if err := file.Reindex(); err != nil {
			return Result{}, err
		}
	}
	r := &run{file: file}
	// Most runs keep their whole recording. The others roll segments and write checkpoints all the time.
	whole := keepAll * int64((groups+1)/2)
	options := host.Options{Retain: []int64{16 << 10, 128 << 10, whole, whole}[w.Rand.IntN(4)]}
	faults := sim.Faults
	if w.Rand.IntN(4) == 0 {
		faults = slices.DeleteFunc(slices.Clone(faults), sim.Fault.LosesEvents)
	}
	if set.isLossless {
		options.Retain = whole
		faults = slices.DeleteFunc(slices.Clone(faults), func(f sim.Fault) bool { return f.LosesEvents() || f == sim.FullDisk })
	}
	r.Cluster = w.NewCluster(file, func(cfg *host.Config) {
		cfg.Design, cfg.Options, cfg.Frontend = s.Design, options, r.frontends(s.Design, cfg)
		cfg.Log = log.With("host", cfg.Host, "booted", w.Now())
	})
	if set.stepped != nil {
		r.Stepped = func(id int) { set.stepped(r.Machines[id].Host) }
	}
	w.Latency = pick(100*time.Microsecond, time.Millisecond, 5*time.Millisecond)
	diskSize := []int{0, 0, 0, smallDisk * max(set.smallDisks, 1)}[w.Rand.IntN(4)]
	if set.isLossless {
		diskSize = 0
	}
	for _, m := range r.Machines {
		m.Disk.Latency = pick(200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond)
		m.Disk.Size = diskSize
	}
	// Faults begin once the cluster has been created.
	r.StartAll()
	if !r.Until(recoveryTime, r.whole) {
		return Result{}, cmp.Or(r.Err, errors.New("a new cluster does not serve"))
	}
	for g := range file.Groups {
		r.active = append(r.active, r.newTag(g))
		for i := range 4 {
			r.working++
			c := r.newClient(g)
			c.reader = i == 0
			c.work(cmp.Or(set.pause, pick(5*time.Millisecond, 30*time.Millisecond)))
		}
	}
	nemesis := r.Unleash(pick(150*time.Millisecond, 400*time.Millisecond, time.Second), faults)
	nemesis.Target, r.moveOdds = r.leader, []int{0, 0, 10, 50}[w.Rand.IntN(4)]
	r.Run(faultTime)
	nemesis.Calm()

	result := Result{Faults: nemesis.Counts}
	recovered := r.recover()
	r.Until(recoveryTime, func() bool { return r.working == 0 })
	verdict := history.Check(r.attempts, searchTime)
	result.Attempts = verdict.Attempts
	result.Answered = verdict.Answered
	switch {
	case r.Err != nil:
		return result, r.Err
	case verdict.Result != "pass":
		for _, a := range verdict.Bad {
			log.Info("attempt", "conn", a.Conn, "call", a.Call, "return", a.Return, "words", a.Words, "reply", a.Reply)
		}
		return result, fmt.Errorf("history: %s: %s", verdict.Result, verdict.Reason)
	}
	if id := slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return m.Disk.Overflows > 0 }); id >= 0 && len(nemesis.Losses) == 0 {
		return result, fmt.Errorf("host %d filled its own disk", id)
	} else if recovered < 0 {
		return result, fmt.Errorf("%w %v after the last fault: %s", errNotWhole, recoveryTime, r.describe())
	}
	result.Recovery = recovered
	recording := feed.OfCluster(file)
	for id, m := range r.Machines {
		if w.Rand.IntN(2) == 0 {
			m.Stop()
		}
		m.Kill()
		h := &recording.Hosts[id]
		h.Dir = m.Disk
		h.Witness = m.Disk.Witness
	}
	nemesis.UndoRot()
	checked, err := verify.Run(context.Background(), s.Source, recording, verify.Options{Workers: 1, Losses: nemesis.Losses, Invariants: s.Source.Settings.Invariants})
	if err = cmp.Or(r.Err, err); err != nil {
		return result, err
	}
	result.Events = checked.Events
	result.Gaps = checked.Result == verify.Gaps
	if checked.Result == verify.Fail {
		text, _ := json.MarshalIndent(checked.FirstBad, "", "  ")
		return result, fmt.Errorf("the recording fails: %s", text)
	}
	// A host deletes old segments to keep within its retention or a small disk, or to start on a full one.
	mayDelete := options.Retain != whole || diskSize != 0 || nemesis.Counts[sim.FullDisk] > 0
	result.MustPass = len(nemesis.Losses) == 0 && !mayDelete
	if result.Gaps && len(nemesis.Losses) == 0 && (!mayDelete || !onlyDeletions(checked)) {
		return result, fmt.Errorf("the recording has gaps that nothing accounts for: %+v", checked.Gaps)
	}
	return result, nil
}

// onlyDeletions reports whether all the gaps are old segments that their hosts have deleted.
func onlyDeletions(checked *verify.Result) bool {
	return !slices.ContainsFunc(checked.Gaps, func(g verify.Gap) bool { return g.Kind != verify.Deleted && g.Kind != verify.Uncompared })
}

// frontends gives a host the front ends of its ports.
func (r *run) frontends(d *node.Design, cfg *host.Config) func(deploy.Node, int) (port.Frontend, error) {
	var router *redis.Router
	return func(n deploy.Node, res int) (port.Frontend, error) {
		if isOrders := d.Settings[res].Protocol == "orders"; isOrders && r.inboxes != nil {
			box, err := newInbox(d, res)
			r.inboxes[n.ID] = box
			return box, err
		} else if isOrders {
			return trial.NewMover(d, res, r.Rand, func() int { return r.moveOdds })
		}
		if router == nil {
			codec, err := redis.NewCodec(d.Schema, d.Schema.Resources[res], d.Declared.Ports[d.Schema.Resources[res].Name])
			if err != nil {
				return nil, err
			}
			router = redis.NewRouter(cfg.Net, cfg.Cluster, hints.NewTable(cfg.Cluster.Groups), codec)
		}
		return router.Open(n)
	}
}

// recover ends the load, and waits until each group has taken a write, every key has
// been read, and every node is sure. It gives the time that took, or -1.
func (r *run) recover() time.Duration {
	began := r.Now()
	left := r.file.Groups
	r.over = true
	r.moveOdds = 0
	for g := range r.file.Groups {
		commands := [][]string{{"SET", history.Keys(r.newTag(g).name)[0], "last"}}
		for _, t := range r.tags {
			if t.group == g {
				commands = append(commands, append([]string{"MGET"}, history.Keys(t.name)...))
			}
		}
		r.newClient(g).readBack(commands, func() { left-- })
	}
	for r.Now()-began < recoveryTime && r.Err == nil {
		r.Run(50 * time.Millisecond)
		if left == 0 && r.whole() {
			return r.Now() - began
		}
	}
	return -1
}

// whole reports whether every node is running and sure, and has applied as much as its group's leader.
func (r *run) whole() bool {
	applied := map[int]any{}
	serving := 0
	for _, m := range r.Machines {
		if m.Host == nil {
			return false
		}
		for _, n := range m.Host.Nodes() {
			if n.Status.Serving {
				serving++
			}
			if other, seen := applied[n.Node.Group]; n.Vars["sure"] != true || seen && other != n.Vars["applied"] {
				return false
			}
			applied[n.Node.Group] = n.Vars["applied"]
		}
	}
	return serving == r.file.Groups
}

func (r *run) leader() int {
	return slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return m.Host != nil && m.Host.Nodes()[0].Status.Role == "leader" })
}

func (r *run) describe() (text string) {
	for i, m := range r.Machines {
		if m.Host == nil {
			text += fmt.Sprintf("\n\thost %d is down", i)
			continue
		}
		for _, n := range m.Host.Nodes() {
			text += fmt.Sprintf("\n\thost %d, group %d, booted %v: %v", i, n.Node.Group, n.Boot, n.Vars)
		}
	}
	return text
}
