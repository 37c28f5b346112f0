package verify

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"instep/runtime/record"
)

// pollEvery is how long Follow waits once it has caught up.
const pollEvery = 100 * time.Millisecond

// round is the events of all nodes between two consistent cuts.
type round struct {
	items [][]item // by node
	bytes []int    // by node
	taken []int64  // by host: the position of the cut
	seen  []uint64 // by host: the highest clock that its log is known to reach
	marks []*mark  // by host: at the cut, or nil
	owing bool     // some of what the logs held when the check began is in no round yet
}

// read sends rounds until it has caught up, or with Follow until every host has stopped.
func (r *run) read(ctx context.Context, rounds chan<- *round) error {
	for owing := true; r.model != nil || r.Follow; {
		cut, err := r.cut()
		if err != nil {
			return err
		}
		next := r.take(cut)
		owing = owing && slices.ContainsFunc(r.logs, func(l *hostLog) bool { return l.owes(next.taken[l.id]) })
		next.owing = owing
		if r.model != nil {
			select {
			case rounds <- next:
			case <-ctx.Done():
				return nil
			}
		}
		if !r.Follow && !owing {
			break
		} else if !r.Follow {
			continue
		}
		if slices.ContainsFunc(r.logs, func(l *hostLog) bool { return l.dry && l.replaced() }) {
			return errReplaced
		} else if !slices.ContainsFunc(r.logs, (*hostLog).running) {
			break
		} else if !slices.ContainsFunc(r.logs, func(l *hostLog) bool { return !l.dry }) {
			select {
			case <-time.After(pollEvery):
			case <-ctx.Done():
				return nil
			}
		}
	}
	return nil
}

// owes reports whether some of what the log held when the check began is in no round yet.
func (l *hostLog) owes(taken int64) bool {
	if l.dry && len(l.pending) == 0 {
		return false
	} else if w := l.witness; w == nil || taken < w.Place.Position {
		return true
	}
	// A witness that has not moved belongs to a host that is not writing, so the log has an end to reach.
	now := l.readWitness()
	return now == nil || now.Place == l.witness.Place
}

func (l *hostLog) running() bool {
	return l.failure == nil && (!l.dry || len(l.pending) > 0 || l.reader == nil || l.reader.Kind != record.KindStop)
}

// cut reads ahead, and gives a clock up to which all blocks are at hand that any
// of them depends on. A block is written before its messages leave, so that is
// so once a look at every log has found no new block up to that clock.
func (r *run) cut() (uint64, error) {
	cut := uint64(math.MaxUint64)
	errs, had := make([]error, len(r.logs)), make([]int, len(r.logs))
	for first := true; ; first = false {
		parallel(r.Workers, len(r.logs), func(_, id int) {
			had[id] = len(r.logs[id].pending)
			errs[id] = r.logs[id].fill(max(r.RoundBytes, 1))
		})
		if err := cmp.Or(errs...); err != nil {
			return 0, err
		}
		var highest uint64
		for _, l := range r.logs {
			if highest = max(highest, l.clock); !l.dry {
				cut = min(cut, l.clock)
			}
		}
		cut = min(cut, highest)
		if !first && !slices.ContainsFunc(r.logs, func(l *hostLog) bool {
			return len(l.pending) > had[l.id] && l.pending[had[l.id]].clock <= cut
		}) {
			return cut, nil
		}
	}
}

func (r *run) take(cut uint64) *round {
	nodes := r.recording.Groups * r.recording.Replicas
	next := &round{
		items: make([][]item, nodes), bytes: make([]int, nodes),
		taken: make([]int64, len(r.logs)), seen: make([]uint64, len(r.logs)), marks: make([]*mark, len(r.logs)),
	}
	parallel(r.Workers, len(r.logs), func(_, id int) {
		l := r.logs[id]
		items, bytes := make([][]item, len(l.Nodes)), make([]int, len(l.Nodes))
		for slot := range items {
			items[slot] = make([]item, 0, len(l.pending)/len(items)+1)
		}
		next.seen[id] = l.clock
		next.taken[id] = l.take(cut, func(slot int, it item) {
			items[slot] = append(items[slot], it)
			bytes[slot] += len(it.events)
		})
		next.marks[id] = l.reached()
		for slot, n := range l.Nodes {
			node := n.Group*r.recording.Replicas + n.Index
			next.items[node], next.bytes[node] = items[slot], bytes[slot]
		}
	})
	return next
}
