package verify

import (
	"context"
	"iter"
	"math"
	"slices"
)

// This file finds the event that broke an invariant. It replays the group from the last cut at which that held to
// the first at which it did not, one event at a time, in the order of the clock. Each prefix of that is a cut too.

// station is where a node stands at a cut.
type station struct {
	events int64
	chain  uint64
}

func (n *node) station() station { return station{n.events, n.state.Chain} }

// broken is an invariant, and the cut at which it was found to be false.
type broken struct {
	text  string
	nodes []*node
}

// lane is a node that is replayed event by event. It waits before each.
type lane struct {
	*node
	last int64 // the number of the last event to replay
	next func() (struct{}, bool)
	stop func()
}

func (l *lane) hasMore() bool { return l.events < l.last }

// openLane gives a lane from one station of a node to the node's present state. It gives nil if the log lacks that.
func (r *run) openLane(ctx context.Context, present *node, from station) *lane {
	l := &lane{node: present, last: present.events, stop: func() {}}
	if present.station() == from {
		return l
	}
	p, err := listPart(&r.recording, present.host.id, present.host.part.Copy)
	if err != nil || p.isEmpty() {
		return nil
	}
	h := &host{Host: present.host.Host, id: present.host.id, stretch: stretch{part: p}}
	if l.node, err = newNode(r.model, nil, h, present.slot); err != nil {
		return nil
	}
	l.tracer = &tracer{Query: Query{From: math.MaxInt64}, written: map[string]int64{}}
	l.enterBefore(Query{From: from.events + 1})
	l.next, l.stop = iter.Pull(func(yield func(struct{}) bool) {
		l.tracer.mayGoOn = func() bool { return l.events < from.events || yield(struct{}{}) }
		_ = l.replayPart(ctx) // the lane then ends early
	})
	if _, ok := l.next(); !ok || l.events != from.events || from.events > 0 && l.station() != from {
		l.stop()
		return nil
	}
	return l
}

// exactEvents is for how many events the search evaluates every cut. It then takes ever longer strides.
const exactEvents = 256

// findCulprit gives the failure of the event that broke a group's invariant, or nil if the logs no longer show that.
func (r *run) findCulprit(ctx context.Context, g *group) *Failure {
	from := g.lastGood
	if from == nil {
		from = make([]station, len(g.nodes))
	}
	for {
		f, isExact := r.narrow(ctx, g.broken, from)
		if f == nil || isExact {
			return f
		}
	}
}

// narrow goes on from some stations to a cut at which an invariant is false. It moves them to the last good cut that
// it has evaluated, and reports whether that was just before.
func (r *run) narrow(ctx context.Context, b *broken, from []station) (_ *Failure, isExact bool) {
	var lanes []*lane
	var nodes []*node
	for i, n := range b.nodes {
		l := r.openLane(ctx, n, from[i])
		if l == nil {
			return nil, false
		}
		defer l.stop()
		lanes = append(lanes, l)
		nodes = append(nodes, l.node)
	}
	for count, good := 1, 0; ; count++ {
		l := firstInTurn(lanes)
		if l == nil {
			return nil, false
		}
		before := l.events
		at := l.now()
		l.next()
		if l.events == before || l.failure != nil {
			return nil, false
		}
		if count <= good+good/exactEvents && slices.ContainsFunc(lanes, (*lane).hasMore) {
			continue
		}
		if f := b.testAfter(nodes, l.node); f != nil {
			f.Clock = at.clock
			f.Order = at.order
			return f, count == good+1
		}
		good = count
		for i, n := range nodes {
			from[i] = n.station()
		}
	}
}

// firstInTurn is the lane whose next event is the earliest, or nil.
func firstInTurn(lanes []*lane) (first *lane) {
	for _, l := range lanes {
		if l.hasMore() && (first == nil || l.now().compare(first.now()) < 0) {
			first = l
		}
	}
	return first
}

// testAfter gives the failure of a node's last event, if the invariant is false after it.
func (b *broken) testAfter(nodes []*node, moved *node) *Failure {
	for _, n := range nodes {
		n.state.PutDeferred()
	}
	c := newCut(nodes)
	defer c.close()
	if !slices.Contains(c.due(), b.text) {
		return nil
	}
	if found := c.test(b.text); found != nil && c.isViolation(found) {
		return c.failure(found, moved)
	}
	return nil
}

// blame moves the failure of an invariant to the event that broke it.
func (r *run) blame(ctx context.Context, result *Result) {
	for _, g := range r.groups {
		if g.broken == nil {
			continue
		}
		f := r.findCulprit(context.WithoutCancel(ctx), g)
		if f != nil && result.FirstBad == g.mover.failure {
			result.FirstBad = f
		}
		result.FirstBad = earlier(result.FirstBad, f)
	}
}
