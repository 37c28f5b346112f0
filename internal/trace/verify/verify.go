// Package verify checks a cluster's recording against a design, by replay.
//
// The logs are read in rounds. A round has, from every log, the blocks up to
// one reading of the Lamport clock, so it ends at a consistent cut. In a round,
//
//  1. each node's events are run again in the evaluator, nodes in parallel;
//  2. each group compares the messages that were read with those that were sent;
//  3. each group's invariants are evaluated.
//
// The next round is read meanwhile. Memory depends on the nodes' state and the
// size of a round, and not on the length of the recording. The first round with
// a failure is the last, and its failure with the lowest clock is causally first.
package verify

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/checker/compiled"
	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
)

// Options says how to check. The zero value checks what has been recorded so far.
type Options struct {
	Workers int // 0 means one for each core
	// Follow goes on checking until the context ends or every host has stopped, and marks what it has checked.
	Follow bool
	// Foreign says that the design is not the cluster's own, so no mark is made or believed.
	Foreign bool
	// Built, if set, is the cluster's own. It lets a report say what a node did in place of what the design does.
	Built *Design
	// Invariants are TLA+ formulas over the state of a group's nodes.
	Invariants []string
	// SkipMacros holds reads against the real resources' rules only, and not the design's own macros.
	SkipMacros bool
	// Losses, unless nil, lists the hosts that lost power or a disk. A gap on any other is a failure.
	Losses []int
	// Redact leaves recorded values out of the result.
	Redact bool
	// Entered, if set, is told of each step and each branch of a statement that the replay enters, at least once.
	Entered func(compiled.Branch)
	// Progress, if set, is called after each round with the totals so far.
	Progress func(events, bytes int64)
	// Report, if set, is called about once a second with the verdict so far.
	Report func(*Result)
	// Opening, if set, is called before the logs are opened, and again whenever the check must begin anew. It may wait for them.
	Opening func()
	// Alert, if set, is given a failure at once. Explaining it then takes a replay from a checkpoint, and adds to the same Result.
	Alert func(*Result)
	// Groups, unless nil, lists the only groups to check. Marks then cover those alone.
	Groups []int
	// SkipFailure has a follower go on from each node's last checkpoint, and not from its mark. What lies between is a gap.
	SkipFailure bool
	// Patience is how long a read waits for the log of its sender, before that counts as lost. 0 means 30 s.
	Patience time.Duration
	// Absence is the least time for which a follower is ready to go back for a host that is down, if its copy leaves a gap.
	// It stays ready for as long as the other hosts keep what that needs. 0 means a minute.
	Absence time.Duration
	// RoundBytes is how much of each log a round takes at most. 0 picks a size.
	RoundBytes int
}

func (o Options) patience() time.Duration { return cmp.Or(o.Patience, 30*time.Second) }

func (o Options) wants(group int) bool { return o.Groups == nil || slices.Contains(o.Groups, group) }

// run is one check of a recording.
type run struct {
	Options
	recording Recording
	marks     *marks
	model     *model     // nil if no log has a header
	logs      []*hostLog // of the hosts that have a node to check
	nodes     []*node    // by group, then by index
	groups    []*group

	began, reported time.Time
	clock           uint64 // of the last round
	earlierBytes    int64  // checked in logs that have ended
	behind          bool   // it was interrupted, well short of the logs' ends
	concluded       bool   // the logs' ends have been judged
	marked          bool   // a round has gone into the marks

	awaited     []int             // the hosts whose return could close a gap; no mark moves meanwhile
	surveyed    time.Time         // when canGoBack last looked
	stranded    bool              // it has found that going back would leave gaps of its own
	absentSince map[int]time.Time // by host: since when this run and those before it have had only its copy
}

// Run checks a recording. An error means that it could not: the design does
// not load, a file cannot be read, or the context ended without Follow.
func Run(ctx context.Context, d *Design, recording Recording, opts Options) (*Result, error) {
	opts.Workers = cmp.Or(opts.Workers, runtime.GOMAXPROCS(0))
	began := time.Now()
	marks, err := loadMarks(recording, opts)
	if err != nil {
		return nil, err
	}
	absentSince := map[int]time.Time{}
	for {
		if opts.Opening != nil {
			opts.Opening()
		}
		r := &run{Options: opts, recording: recording, marks: marks, began: began, absentSince: absentSince}
		result, err := r.check(ctx, d)
		for _, l := range r.logs {
			l.close()
		}
		// What was checked before an error stays checked.
		if err := marks.save(true); err != nil {
			return nil, err
		}
		if errors.Is(err, mirror.ErrUnreachable) && ctx.Err() == nil {
			time.Sleep(pollEvery)
			err = errReplaced
		}
		if errors.Is(err, errReplaced) {
			opts.SkipFailure = opts.SkipFailure && !r.marked // the marks have the floors
			continue
		} else if err != nil {
			return nil, err
		}
		if result.FirstBad != nil {
			if opts.Alert != nil {
				opts.Alert(result)
			}
			r.explainSending(ctx, d, result.FirstBad)
			r.explainEvent(ctx, d, result.FirstBad)
		}
		result.Seconds = time.Since(began).Seconds()
		return result, nil
	}
}

// parallel calls do(worker, i) for each i below n.
func parallel(workers, n int, do func(worker, i int)) {
	var next atomic.Int64
	var all sync.WaitGroup
	for w := range min(workers, n) {
		all.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(w, i)
			}
		})
	}
	all.Wait()
}

func (r *run) check(ctx context.Context, d *Design) (*Result, error) {
	if err := r.prepare(d); err != nil {
		return nil, err
	}
	logs := &source{Options: r.Options, recording: r.recording, logs: slices.Clone(r.logs)}
	defer func() {
		for _, l := range logs.logs {
			l.close()
		}
	}()
	reading, cancel := context.WithCancel(ctx)
	defer cancel()
	rounds := make(chan *round)
	var readErr error
	go func() {
		defer close(rounds)
		if r.model != nil || r.Follow {
			readErr = logs.read(reading, rounds)
		}
	}()
	var err error
	failed := false
	owing := true
	for next := range rounds {
		if failed || err != nil {
			continue
		}
		owing = next.owing
		failed, err = r.checkRound(next)
		if failed || err != nil {
			cancel()
		}
	}
	if err = cmp.Or(err, readErr); err != nil {
		return nil, err
	} else if ctx.Err() != nil && !r.Follow {
		return nil, ctx.Err()
	}
	r.behind = ctx.Err() != nil && r.model != nil && (owing || slices.ContainsFunc(r.logs, (*hostLog).farAhead))
	return r.conclude(failed)
}

func (r *run) prepare(d *Design) (err error) {
	var hosts []int
	for id, h := range r.recording.Hosts {
		if r.Groups == nil || slices.ContainsFunc(h.Nodes, func(n record.NodeID) bool { return r.wants(n.Group) }) {
			hosts = append(hosts, id)
		}
	}
	r.logs = make([]*hostLog, len(hosts))
	errs := make([]error, len(hosts))
	parallel(len(hosts), len(hosts), func(_, i int) {
		r.logs[i], errs[i] = openLog(r.recording, hosts[i], r.marks.Hosts[hosts[i]], r.Options)
	})
	if err := errors.Join(errs...); err != nil {
		return err
	}
	if err := requireVersions(r.logs, r.recording); err != nil && r.Follow && !r.Foreign {
		return err
	}
	r.model, err = bindVersions(d, r.logs, r.recording)
	if r.model == nil {
		return err
	} else if err := r.model.addInvariants(r.Invariants); err != nil {
		return err
	}
	r.model.program.Entered = r.Entered
	r.model.findMacros(!r.SkipMacros && len(r.model.lineage.models) == 1) // a macro's state is that of one version
	if r.RoundBytes == 0 {
		r.RoundBytes = r.roundBytes()
	}
	for _, m := range r.model.lineage.models {
		m.workers = make([]worker, r.Workers)
	}
	r.groups = newGroups(r.model, r.recording, r.Options)
	parallel(r.Workers, len(r.logs), func(_, i int) {
		l := r.logs[i]
		for _, slot := range l.wantedSlots() {
			g := r.group(l.Nodes[slot].Group)
			g.nodes[l.Nodes[slot].Index], errs[i] = newNode(r.model, g, l, slot)
			if errs[i] != nil {
				return
			}
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	return r.listNodes()
}

func (r *run) listNodes() error {
	for _, g := range r.groups {
		r.nodes = append(r.nodes, g.nodes...)
	}
	if slices.Contains(r.nodes, nil) {
		return errors.New("a node of the cluster is on no host")
	}
	return nil
}

// group finds one of the groups that are checked.
func (r *run) group(id int) *group {
	at, _ := slices.BinarySearchFunc(r.groups, id, func(g *group, id int) int { return g.id - id })
	return r.groups[at]
}

// nodesOf lists those of a host's nodes that are checked.
func (r *run) nodesOf(l *hostLog) (nodes []*node) {
	for _, slot := range l.wantedSlots() {
		at := l.Nodes[slot]
		nodes = append(nodes, r.group(at.Group).nodes[at.Index])
	}
	return nodes
}

const (
	// A round has about roundBytes of all logs together, within these bounds for each.
	roundBytes  = 64 << 20
	leastOfALog = 256 << 10
	mostOfALog  = 4 << 20
	// With invariants, a recording is cut about sampledCuts times. Each round finds the nodes'
	// states outside the cache, so unless the recording is short, a node gets at least leastOfANode.
	sampledCuts    = 200
	shortRecording = 16 << 20
	leastOfANode   = 64 << 10
)

// roundBytes is how much of each log a round takes at most. A follower has a round for each poll in any case.
func (r *run) roundBytes() int {
	size := min(max(roundBytes/len(r.logs), leastOfALog), mostOfALog)
	if len(r.model.invariants) == 0 || r.Follow {
		return size
	}
	var longest, total int64
	for _, l := range r.logs {
		longest = max(longest, l.length())
		total += l.length()
	}
	least := 256
	if total > shortRecording {
		least = leastOfANode * len(r.logs[0].Nodes)
	}
	return min(size, max(int(longest/sampledCuts), least))
}

// job is one node's part of a round.
type job struct {
	node  *node
	batch *batch
}

// enter brings the logs and their nodes up to the start of a round, and lists its jobs.
func (r *run) enter(next *round) (jobs []job, err error) {
	r.clock = next.clock
	for i := range next.stretches {
		s := &next.stretches[i]
		nodes := r.nodesOf(s.log)
		if old := r.logs[i]; old != s.log {
			r.earlierBytes += max(old.checked-old.start, 0)
			r.logs[i] = s.log
			for _, n := range nodes {
				err = cmp.Or(err, n.moveTo(s.log))
			}
		}
		s.log.seen = s.seen
		s.log.checked = s.taken
		s.log.quietEnd = s.unvouched
		s.log.known = s.known
		for _, n := range nodes {
			n.moved = len(s.batches[n.slot].items) > 0
			jobs = append(jobs, job{n, &s.batches[n.slot]})
		}
	}
	return jobs, err
}

// workerBytes is about what a worker replays in a third of the time between two polls.
const workerBytes = 8 << 20

// workersFor is how many workers a round gets. Each needs its own seats and its own cache,
// so a follower that has caught up takes only as many as keep it there.
func (r *run) workersFor(next *round) int {
	if !next.caughtUp {
		return r.Workers
	}
	return min(r.Workers, next.bytes()/workerBytes+1)
}

// checkRound reports whether anything failed.
func (r *run) checkRound(next *round) (failed bool, err error) {
	if r.model == nil {
		r.report()
		return false, nil
	}
	jobs, err := r.enter(next)
	if err != nil {
		return false, err
	}
	// The busiest nodes go first, so that no worker is left with one at the end.
	slices.SortFunc(jobs, func(a, b job) int { return len(b.batch.events) - len(a.batch.events) })
	replayed := make([]atomic.Int32, r.recording.Groups)
	parallel(r.workersFor(next), len(jobs), func(w, i int) {
		g := jobs[i].node.group
		jobs[i].node.follow(jobs[i].batch, func(m *model) *worker { return &m.workers[w] })
		if int(replayed[g.id].Add(1)) == len(g.nodes) {
			g.check(next.clock, &r.Options)
		}
	})
	// A seat that stays with its worker stays in a cache, which pays if it serves several nodes in each round.
	if len(jobs) < r.Workers*r.recording.Replicas {
		for _, m := range r.model.lineage.models {
			m.seats.gather(m.workers)
		}
	}
	for _, n := range r.nodes {
		failed = failed || n.failure != nil
		err = cmp.Or(err, n.err)
	}
	if r.Follow && !r.Foreign && !failed && err == nil {
		err = r.advanceMarks(next)
	}
	if !failed && !errors.Is(err, errReplaced) {
		r.report()
	}
	return failed, err
}

func (r *run) advanceMarks(next *round) (err error) {
	if err := r.reconsider(); err != nil || len(r.awaited) > 0 {
		return err
	}
	// The marks move together, so that they stay a consistent cut: a read that is undecided needs its sender's log again.
	isDecided := !slices.ContainsFunc(r.groups, func(g *group) bool { return g.judgedUpTo() < next.clock })
	r.marked = r.marked || isDecided
	for _, s := range next.stretches {
		nodes := r.nodesOf(s.log)
		if s.mark != nil && isDecided {
			s.mark.count(nodes)
			s.mark.carry(nodes, len(r.groups))
			r.marks.advance(s.log.id, *s.mark, nodes)
		}
		r.marks.keepGaps(s.log, nodes)
		if isDecided {
			err = cmp.Or(err, s.log.mark(false))
		}
	}
	return cmp.Or(err, r.marks.save(false))
}

// report tells the caller how far the check has come.
func (r *run) report() {
	if r.Progress != nil {
		events := int64(0)
		bytes := r.earlierBytes
		for _, n := range r.nodes {
			events += n.checked()
		}
		for _, l := range r.logs {
			bytes += max(l.checked-l.start, 0)
		}
		r.Progress(events, bytes)
	}
	if r.Report != nil && time.Since(r.reported) >= reportEvery {
		r.reported = time.Now()
		r.Report(r.verdict())
	}
}

// reportEvery is a little short of busyPoll, so that a round that ends early does not skip a report.
const reportEvery = 800 * time.Millisecond
