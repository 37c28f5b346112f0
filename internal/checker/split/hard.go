package split

import (
	"context"
	"slices"

	"instep/internal/checker/explore"
	"instep/internal/front/value"
	"instep/internal/model/fault"
)

// hardCase is a pattern of steps in which a split could change what clients see.
// It is a small automaton, which reads the notes of the steps along a path, and
// always ends with a reply to a client.
type hardCase struct {
	text   string
	begin  func(notes []fault.Note) []phase
	follow func(p phase, notes []fault.Note) (next phase, alive bool)
	// config is the first that reached it, and pipelined the first in which it began on a path where a client pipelines.
	config, pipelined string
}

// phase is how far a path has come. node and subject, which is a message or a process, are digests.
type phase struct {
	node, subject uint64
	exposed       bool // the message was delivered, or something ran inside the cut
	past          bool // the crash has come, or the cut step has ended
}

// awaitingReply is the last phase.
var awaitingReply = phase{exposed: true, past: true}

func has(notes []fault.Note, kind fault.NoteKind, where func(fault.Note) bool) bool {
	return slices.ContainsFunc(notes, func(n fault.Note) bool { return n.Kind == kind && (where == nil || where(n)) })
}

func (p phase) atNode(n fault.Note) bool { return n.Node.Digest() == p.node }

// hardCases lists what the exploration must reach for the i-th declaration to pass.
func hardCases(i int, d fault.Declaration, hasDisk bool) []*hardCase {
	own := func(n fault.Note) bool { return n.Split == i }
	// from begins a phase at each note of the kind, in a step that also passes when.
	from := func(kind fault.NoteKind, exposed bool, when func(fault.Note, []fault.Note) bool) func([]fault.Note) []phase {
		return func(notes []fault.Note) (phases []phase) {
			for _, n := range notes {
				if n.Kind == kind && when(n, notes) {
					arrives := slices.ContainsFunc(answers(notes), func(reply value.Value) bool { return kind == fault.Send && value.Equal(reply, n.Value) })
					phases = append(phases, phase{node: n.Node.Digest(), subject: n.Value.Digest(), exposed: exposed || arrives})
				}
			}
			return phases
		}
	}
	declared := func(n fault.Note, _ []fault.Note) bool { return own(n) }
	switch d.Kind {
	case fault.EarlySend:
		return []*hardCase{{
			text:   "its output is delivered, a crash loses the step that sent it, and a client then gets a reply",
			begin:  from(fault.Send, false, func(n fault.Note, all []fault.Note) bool { return own(n) && has(all, fault.Dirty, nil) }),
			follow: untilLost,
		}}
	case fault.LazyWrite:
		leaves := func(n fault.Note, all []fault.Note) bool {
			return has(all, fault.Stale, own) && (n.Split >= 0 || !has(all, fault.Dirty, nil))
		}
		return []*hardCase{{
			text:  "an output that follows a write is delivered, a crash loses the write, and a client then gets a reply",
			begin: from(fault.Send, false, leaves), follow: untilLost,
		}}
	case fault.FlushedView:
		return []*hardCase{{
			text:  "a crash loses a write that the view did not show yet, and a client then gets a reply",
			begin: from(fault.Stale, true, declared), follow: untilLost,
		}}
	}

	var cases []*hardCase
	add := func(text string, follow func(phase, []fault.Note) (phase, bool)) {
		cases = append(cases, &hardCase{text: text + ", and a client then gets a reply", begin: from(fault.Pause, false, declared), follow: follow})
	}
	if len(d.Role.Processes) > 1 {
		add("another process of the node runs at the cut", untilResumed(func(p phase, notes []fault.Note) bool {
			return has(notes, fault.Run, p.atNode) || has(notes, fault.Resume, p.atNode)
		}))
	}
	if hasDisk {
		add("the node fails at the cut", func(p phase, notes []fault.Note) (phase, bool) {
			if has(notes, fault.Restart, p.atNode) {
				return awaitingReply, true
			}
			return p, !resumes(p, notes)
		})
	}
	if cases == nil {
		add("another node or a client takes a step at the cut", untilResumed(func(_ phase, notes []fault.Note) bool {
			return has(notes, fault.Run, nil) || has(notes, fault.Resume, nil) || has(notes, fault.PortEvents, nil)
		}))
	}
	return cases
}

// untilLost waits for the subject's delivery and for a crash that loses all that the node has not flushed.
func untilLost(p phase, notes []fault.Note) (phase, bool) {
	is := func(v value.Value) bool { return v.Digest() == p.subject }
	if has(notes, fault.Receive, func(n fault.Note) bool { return is(n.Value) }) || slices.ContainsFunc(answers(notes), is) {
		p.exposed = true
	}
	p.past = p.past || has(notes, fault.LoseAll, p.atNode)
	return p, p.past || !has(notes, fault.Flush, p.atNode) && !has(notes, fault.Restart, p.atNode)
}

func resumes(p phase, notes []fault.Note) bool {
	return has(notes, fault.Resume, func(n fault.Note) bool { return n.Value.Digest() == p.subject })
}

// untilResumed waits for a step that intrudes, and then for the rest of the cut step.
func untilResumed(intrudes func(phase, []fault.Note) bool) func(phase, []fault.Note) (phase, bool) {
	return func(p phase, notes []fault.Note) (phase, bool) {
		if resumes(p, notes) {
			return awaitingReply, p.exposed
		}
		p.exposed = p.exposed || intrudes(p, notes)
		return p, !has(notes, fault.Restart, p.atNode)
	}
}

func (c *hardCase) beginsIn(g *graph) bool {
	for _, e := range g.Edges {
		if len(c.begin(g.notes[e.Label])) > 0 {
			return true
		}
	}
	return false
}

// meets reports whether one path of g has the beginning of the case and one of the marked states, in either order.
func (c *hardCase) meets(g *graph, marked bitset) bool {
	const begun, passed, both = 1, 2, 3
	begins := make([]bool, len(g.notes))
	for label, notes := range g.notes {
		begins[label] = len(c.begin(notes)) > 0
	}
	_, ok := g.shortest(both, func(done int, e explore.Edge) (int, bool) {
		if begins[e.Label] {
			done |= begun
		}
		if marked.has(e.To) {
			done |= passed
		}
		return done, true
	})
	return ok
}

// occursIn searches the product of g and the automaton.
func (c *hardCase) occursIn(ctx context.Context, g *graph) bool {
	// A layer is the states met in one phase, and where each label leads from it.
	type layer struct {
		phase
		seen bitset
		next map[uint32]*layer // nil for a label that ends the attempt
	}
	type visit struct {
		*layer
		state uint32
	}
	layers := map[phase]*layer{}
	layerOf := func(p phase) *layer {
		if p.exposed && p.past {
			p = awaitingReply
		}
		if layers[p] == nil {
			layers[p] = &layer{p, newBitset(g.States()), map[uint32]*layer{}}
		}
		return layers[p]
	}
	starts := make([][]phase, len(g.notes))
	replies := make([]bool, len(g.notes))
	for label, notes := range g.notes {
		starts[label] = c.begin(notes)
		replies[label] = len(answers(notes)) > 0
	}

	var stack []visit
	push := func(l *layer, state uint32) {
		if l != nil && l.seen.add(state) {
			stack = append(stack, visit{l, state})
		}
	}
	for _, first := range g.Edges {
		for _, p := range starts[first.Label] {
			push(layerOf(p), first.To)
		}
		for len(stack) > 0 && ctx.Err() == nil {
			v := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			for _, e := range g.From(v.state) {
				next, known := v.next[e.Label]
				if v.phase == awaitingReply {
					next = v.layer
					if replies[e.Label] {
						return true
					}
				} else if !known {
					if p, alive := c.follow(v.phase, g.notes[e.Label]); alive {
						next = layerOf(p)
					}
					v.next[e.Label] = next
				}
				push(next, e.To)
			}
		}
	}
	return false
}
