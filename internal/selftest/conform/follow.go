package conform

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"instep/internal/model/eval"
)

const (
	// maxNodes is the most that a drawn design has.
	maxNodes = 4
	// maxTries bounds the successors that a search looks at. A run that is a behaviour takes a few for each event.
	maxTries = 1_000_000
	// A real number from firstOpaque up is a nonce or a connection, which the model numbers in its own way.
	firstOpaque = 1 << 32
)

// position is a way of explaining a trace up to some event.
type position struct {
	state eval.State
	// aliases pairs real nonces and connections with the model's, one to one.
	aliases []alias
	nodes   [maxNodes]nodePosition
	// doubtful lists the messages that were on lossy links when the faults ended.
	doubtful []int64
	promise  int // for sorting
}

type alias struct{ real, model int64 }

type nodePosition struct {
	// lost says that the node's steps are being left out, since its next fault takes them back.
	// That is sound whichever steps it hits: the rest of the trace must do without them.
	lost bool
	// flushing is how many of the model's unflushed steps the running flush covers.
	flushing int64
}

// follower searches, depth first, for a behaviour of a model that does what a trace did.
type follower struct {
	*model
	design *Design
	trace  []*event
	seen   map[visit]bool
	uses   map[int64][]use

	// The furthest event that could not be followed, the model's state before it, and why.
	furthest  int
	stuck     eval.State
	complaint string
}

type visit struct {
	event          int
	state, aliases uint64
	nodes          [maxNodes]nodePosition
}

var errUndecided = errors.New("the search gave up")

// follow requires that a trace is a behaviour of the model. An error is a modelFailure, errUndecided, or a disagreement.
func follow(m *model, design *Design, trace []*event) error {
	f := &follower{model: m, design: design, trace: trace, seen: map[visit]bool{}, uses: findUses(trace)}
	m.tries = 0
	for _, s := range m.initial {
		if followed, err := f.from(0, position{state: s}); followed || err != nil {
			return err
		}
	}
	if f.tries >= maxTries {
		return fmt.Errorf("%w; it got no further than this: %s", errUndecided, f.report())
	}
	return errors.New(f.report())
}

func (f *follower) from(i int, p position) (followed bool, err error) {
	if i == len(f.trace) {
		return true, nil
	}
	v := visit{event: i, state: digest(p.state), nodes: p.nodes}
	for _, a := range p.aliases {
		v.aliases = v.aliases*0x9e3779b97f4a7c15 + uint64(a.real^a.model)
	}
	if f.seen[v] || f.tries >= maxTries {
		return false, nil
	}
	f.seen[v] = true
	if i > f.furthest || f.stuck == nil {
		f.furthest = i
		f.stuck = p.state
	}
	next, err := f.explain(i, p)
	for _, q := range next {
		if followed, err := f.from(i+1, q); followed || err != nil {
			return followed, err
		}
	}
	return false, err
}

// explain lists the positions that can follow p by event i, the likeliest first.
func (f *follower) explain(i int, p position) ([]position, error) {
	e := f.trace[i]
	n := &p.nodes[e.node]
	switch e.kind {
	case stepEvent:
		return f.step(e, p)
	case failureEvent:
		_, err := f.successors(f.nodes[e.node].processes[e.states[0].index], p.state, all)
		return nil, err
	case faultEvent:
		*n = nodePosition{}
		return f.fault(i, p)
	case bootEvent:
		if _, ok := f.matches(p.state, e, p.aliases); !ok {
			return nil, nil
		}
	case flushBegunEvent:
		n.flushing = f.unflushed(e.node, p.state)
	case flushDoneEvent:
		return f.flush(e.node, p)
	case clientEvent:
		states, err := f.successors(f.client, f.ordered(p.state, e.order), all)
		return p.at(states), err
	case calmEvent:
		p.doubtful = f.onLossyLinks(p.state)
	case idleEvent:
		complaint, err := f.enabled(e, p)
		if complaint != "" || err != nil {
			f.complaint = complaint
			return nil, err
		}
	}
	return []position{p}, nil
}

// at gives p with each of the states.
func (p position) at(states []eval.State) (positions []position) {
	for _, p.state = range states {
		positions = append(positions, p)
	}
	return positions
}

func (f *follower) step(e *event, p position) ([]position, error) {
	if p.nodes[e.node].lost {
		return []position{p}, nil
	}
	f.wanted = e.states[0].variables
	next, err := f.matching(f.nodes[e.node].processes[e.states[0].index], e, p)
	if e.losable {
		p.nodes[e.node].lost = true
		next = append(next, p)
	}
	return next, err
}

func (f *follower) fault(i int, p position) (next []position, err error) {
	e := f.trace[i]
	p.state = f.ordered(p.state, order{node: e.node})
	for _, name := range e.faults {
		if action := f.faults[name]; action != nil {
			more, err := f.matching(action, e, p)
			if err != nil {
				return nil, err
			}
			next = append(next, more...)
		}
	}
	f.sortByPromise(i, next)
	if all := f.unflushed(e.node, p.state); all > 0 && slices.Contains(e.faults, "Kill") {
		// Recovery flushes what a kill left. A flush just before the kill looks the same, and may be needed to arm the witness.
		p.nodes[e.node].flushing = all
		flushed, err := f.flush(e.node, p)
		p.nodes[e.node].flushing = 0
		for _, q := range flushed {
			killed, _ := f.matching(f.faults["Kill"], e, q) // it did not fail above
			next = append(next, killed...)
		}
		if err != nil {
			return nil, err
		}
	}
	if e.optional {
		next = slices.Insert(next, 0, p)
	}
	return next, nil
}

func (f *follower) unflushed(node int, s eval.State) int64 {
	count, _ := f.nodes[node].unflushed.Value(s, nil) // the length of a sequence, or 0
	return count.Int()
}

func (f *follower) flush(node int, p position) (next []position, err error) {
	covered := p.nodes[node].flushing
	p.nodes[node].flushing = 0
	if covered == 0 {
		return []position{p}, nil
	}
	left := f.unflushed(node, p.state) - covered
	for _, action := range f.flushes {
		states, err := f.successors(action, p.state, func(s eval.State) bool { return f.unflushed(node, s) == left })
		if err != nil {
			return nil, err
		}
		next = append(next, p.at(states)...)
	}
	return next, nil
}

// matching lists the successors of p in which the event's processes are as they really were.
func (f *follower) matching(action *eval.Action, e *event, p position) (next []position, err error) {
	var aliases [][]alias
	states, err := f.successors(action, p.state, func(s eval.State) bool {
		more, ok := f.matches(s, e, p.aliases)
		if ok {
			aliases = append(aliases, more)
		}
		return ok
	})
	next = p.at(states)
	for i := range next {
		next[i].aliases = aliases[i]
	}
	return next, err
}

// matches reports whether s agrees with an event, given the aliases so far and those that it adds.
func (f *follower) matches(s eval.State, e *event, aliases []alias) ([]alias, bool) {
	n := &f.nodes[e.node]
	for _, real := range e.states {
		id := n.ids[real.index]
		if own(s, f.PC, id).Text() != real.label {
			return nil, false
		}
		for _, v := range n.variables[real.index] {
			pair := alias{real: real.variables[v.Name], model: own(s, v, id).Int()}
			switch {
			case pair.real < firstOpaque:
				if pair.real != pair.model {
					return nil, false
				}
			case slices.Contains(aliases, pair):
			case pair.model < firstMessage || slices.ContainsFunc(aliases, func(a alias) bool { return a.real == pair.real || a.model == pair.model }):
				return nil, false
			default:
				aliases = append(slices.Clip(aliases), pair)
			}
		}
	}
	return aliases, true
}

// report says what could not be followed, and then what led to it.
func (f *follower) report() string {
	var b strings.Builder
	e := f.trace[f.furthest]
	if e.kind == idleEvent {
		fmt.Fprintf(&b, "the nodes are idle, but in the model %s\n", f.complaint)
	} else {
		fmt.Fprintf(&b, "the model cannot follow a %s\n", e.kind)
	}
	for _, e := range f.trace[:f.furthest+1] {
		fmt.Fprintf(&b, "  %s\n", e)
	}
	fmt.Fprintf(&b, "before the last event, the model may be in this state:\n%s", f.describe(f.stuck))
	return b.String()
}
