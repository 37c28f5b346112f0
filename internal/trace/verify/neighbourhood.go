package verify

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"

	"instep/internal/trace/feed"
	"instep/internal/trace/parallel"
)

// Neighbourhood is the failure's trail and the last events of its group's other
// nodes up to then, in a causal order. A log that cannot be read adds nothing.
func Neighbourhood(ctx context.Context, d *Design, recording feed.Recording, f *Failure, redact bool) []Event {
	lanes := make([][]Event, recording.Replicas)
	parallel.For(runtime.GOMAXPROCS(0), len(lanes), func(_, i int) {
		q := Query{Node: recording.Table.NodeID(f.Group, i), From: math.MaxInt64, Redact: redact, Limit: brief, Clock: f.Clock, until: f.Clock}
		if q.Node == f.Node {
			q.To = f.Event
		} else if n, err := trace(ctx, d, recording, q, nil); err == nil {
			q.To = n.events
		}
		q.until = 0
		if q.To > 0 {
			lanes[i], _, _ = recent(ctx, d, recording, q)
		}
	})
	// Of the other nodes' events, the last few are shown, and the last few that talk. So is the sending of whatever is read.
	events := slices.Clone(f.Trail)
	for i, lane := range lanes {
		if recording.Table.NodeID(f.Group, i) != f.Node {
			events = append(events, telling(lane, 2, 4)...)
		}
	}
	for _, e := range events {
		for _, effect := range e.Effects {
			if from := effect.From; from != nil {
				to := *from
				to.Node = e.Node
				lane := lanes[recording.Table.Nodes[from.Node].Index]
				if i := slices.IndexFunc(lane, func(e Event) bool { return e.sends(to) }); i >= 0 {
					events = append(events, lane[i])
				}
			}
		}
	}
	slices.SortFunc(events, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Clock, b.Clock), a.Node-b.Node, cmp.Compare(a.Event, b.Event))
	})
	return slices.CompactFunc(events, func(a, b Event) bool { return a.Node == b.Node && a.Event == b.Event })
}

func (e Event) sends(to Peer) bool {
	return slices.ContainsFunc(e.Effects, func(effect Effect) bool { return slices.Contains(effect.To, to) })
}
