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
	// Progress, if set, is called after each round with the totals so far.
	Progress func(events, bytes int64)
	// RoundBytes is how much of each log a round takes at most. 0 picks a size.
	RoundBytes int
}

// run is one check of a recording.
type run struct {
	Options
	recording Recording
	marks     *marks
	model     *model // nil if no log has a header
	logs      []*hostLog
	nodes     []*node // by id: by group, then by index
	groups    []*group
	behind    bool // it was interrupted, well short of the logs' ends
	workers   []worker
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
	for {
		r := &run{Options: opts, recording: recording, marks: marks}
		result, err := r.check(ctx, d)
		for _, l := range r.logs {
			l.close()
		}
		// What was checked before an error stays checked.
		if err := marks.save(true); err != nil {
			return nil, err
		}
		if errors.Is(err, errReplaced) {
			continue
		} else if err != nil {
			return nil, err
		}
		if result.FirstBad != nil {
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
	reading, cancel := context.WithCancel(ctx)
	defer cancel()
	rounds := make(chan *round)
	var readErr error
	go func() {
		defer close(rounds)
		readErr = r.read(reading, rounds)
	}()
	var err error
	failed, owing := false, true
	for next := range rounds {
		if failed || err != nil {
			continue
		}
		owing = next.owing
		if failed, err = r.checkRound(next); failed || err != nil {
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
	hosts := r.recording.Hosts
	r.logs = make([]*hostLog, len(hosts))
	errs := make([]error, len(hosts))
	parallel(r.Workers, len(hosts), func(_, id int) { r.logs[id], errs[id] = openLog(r.recording, id, r.marks.Hosts[id], r.Follow) })
	if err := errors.Join(errs...); err != nil {
		return err
	}
	if r.model, err = bindLogs(d, r.logs, r.recording.Replicas); r.model == nil {
		return err
	} else if err := r.model.addInvariants(r.Invariants); err != nil {
		return err
	}
	r.model.findMacros(!r.SkipMacros)
	if r.RoundBytes == 0 {
		r.RoundBytes = r.roundBytes()
	}
	r.workers = make([]worker, r.Workers)
	r.groups = newGroups(r.model, r.recording)
	parallel(r.Workers, len(hosts), func(_, id int) {
		for slot, place := range hosts[id].Nodes {
			g := r.groups[place.Group]
			if g.nodes[place.Index], errs[id] = newNode(r.model, g, r.logs[id], slot); errs[id] != nil {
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

// nodesOf lists a host's nodes by slot.
func (r *run) nodesOf(l *hostLog) (nodes []*node) {
	for _, at := range l.Nodes {
		nodes = append(nodes, r.groups[at.Group].nodes[at.Index])
	}
	return nodes
}

// roundBytes keeps a round near 192 MiB, and makes enough rounds for invariants to be sampled.
func (r *run) roundBytes() int {
	size := min(max((192<<20)/len(r.logs), 256<<10), 4<<20)
	if len(r.model.invariants) > 0 {
		var longest int64
		for _, l := range r.logs {
			longest = max(longest, l.length())
		}
		size = min(size, max(int(longest/200), 256))
	}
	return size
}

// checkRound reports whether anything failed.
func (r *run) checkRound(next *round) (failed bool, err error) {
	// The busiest nodes go first, so that no worker is left with one at the end.
	order := slices.Clone(r.nodes)
	slices.SortFunc(order, func(a, b *node) int { return next.bytes[b.id] - next.bytes[a.id] })
	replayed := make([]atomic.Int32, len(r.groups))
	parallel(r.Workers, len(order), func(w, i int) {
		n := order[i]
		if r.workers[w].replay(n, next.items[n.id]); int(replayed[n.id/r.recording.Replicas].Add(1)) == len(n.group.nodes) {
			n.group.check(next)
		}
	})
	var events, bytes int64
	for _, n := range r.nodes {
		events, failed, err = events+n.checked(), failed || n.failure != nil, cmp.Or(err, n.err)
	}
	for id, l := range r.logs {
		l.checked = next.taken[id]
		bytes += max(l.checked-l.start, 0)
		if r.Follow && !r.Foreign && !failed && err == nil {
			if m := next.marks[id]; m != nil {
				m.count(r.nodesOf(l))
				r.marks.advance(id, *m, r.nodesOf(l))
			}
			err = l.mark(false)
		}
	}
	if err == nil {
		err = r.marks.save(false)
	}
	if r.Progress != nil {
		r.Progress(events, bytes)
	}
	return failed, err
}
