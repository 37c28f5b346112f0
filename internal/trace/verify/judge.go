package verify

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"instep/internal/trace/feed"
	"instep/internal/trace/parallel"
)

// run is the judge: all that one check knows of a recording. It learns of the logs and of the time only from the
// rounds that it is given, so the same rounds at the same times give the same verdict.
type run struct {
	Options
	recording feed.Recording
	marks     *marks
	handovers feed.Handovers // that this check and its earlier attempts have found
	model     *model         // nil if no log has a header
	hosts     []*host        // that have a node to check
	nodes     []*node        // by group, then by index
	groups    []*group
	postbook  *postbook

	began, now, credited time.Time
	failingSince         time.Time // since when each verdict so far has been a failure, or zero
	contestedSince       time.Time // the same for a letter whose reader has yet to be asked
	invented             *Failure  // at such a letter, once it has been

	extras  []string // the invariants that are not in the design's settings
	vouched judgedBy // by the marks at which the check began

	clock, latest uint64 // of the last round
	behind        bool   // it was interrupted, short of the logs' ends
	concluded     bool   // the logs' ends have been judged
}

// makeNodes makes the groups and their nodes, given the slots to check of each host.
func (r *run) makeNodes(d *Design, slots [][]int) error {
	if err := r.bindInvariants(d); err != nil {
		return err
	}
	r.model.program.Entered = r.Entered
	for _, m := range r.model.lineage.models {
		m.findMacros(!r.SkipMacros)
		m.workers = make([]worker, r.Workers)
	}
	r.groups = newGroups(r.model, &r.recording, &r.Options)
	errs := make([]error, len(r.hosts))
	parallel.For(r.Workers, len(r.hosts), func(_, i int) {
		h := r.hosts[i]
		for _, slot := range slots[i] {
			g := r.group(h.Nodes[slot].Group)
			n, err := newNode(r.model, g, h, slot)
			errs[i] = cmp.Or(errs[i], err)
			g.nodes[n.index] = n
			h.nodes = append(h.nodes, n)
		}
	})
	for _, g := range r.groups {
		r.nodes = append(r.nodes, g.nodes...)
	}
	if slices.Contains(r.nodes, nil) {
		return errors.New("a node of the cluster is on no host")
	}
	r.postbook = newPostbook(r.nodes, r.marks.Senders, r.Skip)
	for _, g := range r.groups {
		g.postbook = r.postbook
	}
	return cmp.Or(errs...)
}

// group finds one of the groups that are checked.
func (r *run) group(id int) *group {
	at, _ := slices.BinarySearchFunc(r.groups, id, func(g *group, id int) int { return g.id - id })
	return r.groups[at]
}

// job is one node's share of a round.
type job struct {
	node   *node
	batch  *feed.Batch
	enters bool // it starts anew, in another part
}

// workerBytes is about what a worker replays in a third of the time between two polls.
const workerBytes = 8 << 20

// workersFor is how many workers a round gets. Each needs its own seats and its own cache,
// so a follower that has caught up takes only as many as keep it there.
func (r *run) workersFor(next *feed.Round, jobs []job) int {
	if !next.CaughtUp || slices.ContainsFunc(jobs, func(j job) bool { return j.enters }) {
		return r.Workers
	}
	return min(r.Workers, next.Bytes()/workerBytes+1)
}

// judge replays a round, and reports whether anything has failed. compares says that the checkpoints which wait are
// to be compared too.
func (r *run) judge(next *feed.Round, now time.Time, compares bool) (failed bool, err error) {
	r.now, r.clock, r.latest = now, next.Clock, next.Latest
	var jobs []job
	for i, h := range r.hosts {
		if h.Part != nil && next.Stretches[i].Part != h.Part {
			r.compareCheckpoints()
		}
		jobs = append(jobs, h.begin(&next.Stretches[i])...)
	}
	if r.model != nil {
		workers := r.workersFor(next, jobs)
		entering := slices.DeleteFunc(slices.Clone(jobs), func(j job) bool { return !j.enters })
		parallel.For(workers, len(entering), func(_, i int) { entering[i].node.enter() })
		r.renewCredit()
		if r.model.lineage.hasInvariants() && !r.Samples && (!r.Follow || next.Bytes() <= maxInterleaved) {
			r.interleave(jobs, workers)
		} else {
			r.replay(jobs, workers)
		}
	}
	if compares {
		r.compareCheckpoints()
	}
	for _, h := range r.hosts {
		h.end()
	}
	if failed, err := r.outcome(); failed || err != nil {
		return failed, err
	}
	for _, mayGoBack := range []func() error{r.decideContests, r.collectDebts, r.reorder} {
		if err := mayGoBack(); err != nil {
			return false, err
		}
	}
	r.limitWaiting()
	return false, nil
}

// outcome reports whether anything has failed so far.
func (r *run) outcome() (failed bool, err error) {
	for _, n := range r.nodes {
		failed = failed || n.failure != nil
		err = cmp.Or(err, n.err)
	}
	return failed || r.endsAtLetter() || slices.ContainsFunc(r.hosts, func(h *host) bool { return h.Failure != "" }), err
}

// schedule sorts jobs, and gives lists of them for the workers to take in turn. Each is in three, and runs once.
// The busiest nodes go first, so that no worker is left with one at the end. Each brings the rest of its group, whose
// shared tables and messages then stay in one core's cache. Once every group has had a worker, the idle ones help with
// a group from its other end, and then with single nodes.
func schedule(jobs []job) (turns [][]int) {
	slices.SortFunc(jobs, func(a, b job) int { return len(b.batch.Events) - len(a.batch.Events) })
	turnOf := map[*group]int{}
	for i, j := range jobs {
		turn, ok := turnOf[j.node.group]
		if !ok {
			turn = len(turns)
			turnOf[j.node.group] = turn
			turns = append(turns, nil)
		}
		turns[turn] = append(turns[turn], i)
	}
	for _, group := range turns {
		reversed := slices.Clone(group)
		slices.Reverse(reversed)
		turns = append(turns, reversed)
	}
	for i := range jobs {
		turns = append(turns, []int{i})
	}
	return turns
}

// replay runs layer 1 for each job, and the other layers for each group once its nodes are done.
func (r *run) replay(jobs []job, workers int) {
	turns := schedule(jobs)
	taken := make([]atomic.Bool, len(jobs))
	replayed := make([]atomic.Int32, r.recording.Groups)
	parallel.For(min(workers, len(jobs)), len(turns), func(w, turn int) {
		var recent recentMessages
		if len(turns[turn]) > 2 {
			recent = recentMessages{}
		}
		for _, i := range turns[turn] {
			if taken[i].Swap(true) {
				continue
			}
			n := jobs[i].node
			n.recent = recent
			n.follow(jobs[i].batch, func(m *model) *worker { return &m.workers[w] })
			n.recent = nil
			if int(replayed[n.group.id].Add(1)) == len(n.group.nodes) {
				n.group.check()
			}
		}
	})
	// A seat that stays with its worker stays in a cache, which pays if it serves several nodes in each round.
	if len(jobs) < r.Workers*r.recording.Replicas {
		for _, m := range r.model.lineage.models {
			m.seats.gather(m.workers)
		}
	}
}

func (r *run) showProgress() {
	if r.Progress == nil {
		return
	}
	var events int64
	for _, n := range r.nodes {
		events += n.replayed
	}
	r.Progress(events, r.bytes())
}

// bytes is how much of the logs has been replayed.
func (r *run) bytes() (total int64) {
	for _, h := range r.hosts {
		total += h.bytes
	}
	return total
}
