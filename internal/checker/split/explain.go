package split

import (
	"cmp"
	"slices"
	"strings"

	"instep/internal/front/value"
)

// world is a state of the unsplit model, in its low half, with the replies that are on their way to clients.
type world uint64

func worldOf(state uint32, w *wire) world { return world(w.id)<<32 | world(state) }

// wire is replies that have reached their ports, and that clients have not seen yet.
type wire struct {
	id      uint32
	replies []reply // sorted by lane, and in order within each
	sending map[uint32]*wire
	seeing  map[string][]*wire
	marked  map[uint32]*page // of the states that have been met with it; empty between uses
}

// cut stands in a lane where its connection has ended. The replies before it may never be seen, though later ones are.
func cut(r reply) reply {
	return reply{lane: r.lane, end: r.end, text: "end of " + r.lane, value: value.None}
}

func (r reply) isCut() bool { return r.value.IsNone() }

// page is a part of a bitset of states.
type page [pageStates / 64]uint64

const pageStates = 4096

// mostWaiting is how many of a lane's replies can wait before a step that sends another.
// Without a bound, a node that streams replies would make the worlds endless. A bound only loses explanations.
const mostWaiting = 8

// explainer follows histories through the unsplit model.
type explainer struct {
	*graph
	wires  []*wire
	byText map[string]*wire
}

func newExplainer(g *graph) *explainer { return &explainer{graph: g, byText: map[string]*wire{}} }

func (x *explainer) first() (worlds []world) {
	for _, state := range x.initial() {
		worlds = append(worlds, worldOf(state, x.wireOf(nil)))
	}
	return worlds
}

func (x *explainer) wireOf(replies []reply) *wire {
	slices.SortStableFunc(replies, func(a, b reply) int { return cmp.Compare(a.lane, b.lane) })
	var text strings.Builder
	for _, r := range replies {
		text.WriteString(r.text + "\n")
	}
	if x.byText[text.String()] == nil {
		w := &wire{id: uint32(len(x.wires)), replies: replies, sending: map[uint32]*wire{}, seeing: map[string][]*wire{}}
		x.byText[text.String()] = w
		x.wires = append(x.wires, w)
	}
	return x.byText[text.String()]
}

// sent is w after a step with that label, or nil if too many replies would wait.
func (x *explainer) sent(w *wire, label uint32) *wire {
	more := x.replies[label]
	if len(more)+len(x.reopens[label]) == 0 {
		return w
	}
	next, known := w.sending[label]
	if !known {
		if !slices.ContainsFunc(more, func(r reply) bool { return w.waiting(r.lane) >= mostWaiting }) {
			next = x.wireOf(slices.Concat(w.replies, w.cuts(x.reopens[label]), more))
		}
		w.sending[label] = next
	}
	return next
}

// acted is w after an act with that label.
func (x *explainer) acted(w *wire, label uint32) *wire {
	if len(x.reopens[label]) == 0 {
		return w
	}
	return x.sent(w, label)
}

// cuts has one for each lane from these ends whose last entry is a reply.
func (w *wire) cuts(ends []string) (all []reply) {
	for i, r := range w.replies {
		if isLast := i+1 == len(w.replies) || w.replies[i+1].lane != r.lane; isLast && !r.isCut() && slices.Contains(ends, r.end) {
			all = append(all, cut(r))
		}
	}
	return all
}

func (w *wire) waiting(lane string) (n int) {
	for _, r := range w.replies {
		if r.lane == lane {
			n++
		}
	}
	return n
}

// seen is what w can be once its client has seen r, which must be the next of its lane, or the next after a cut.
func (x *explainer) seen(w *wire, r reply) []*wire {
	next, known := w.seeing[r.text]
	if !known {
		first := slices.IndexFunc(w.replies, func(o reply) bool { return o.lane == r.lane })
		for i, o := range w.replies {
			if o.text == r.text && (i == first || w.replies[i-1].isCut()) {
				rest := w.replies[i+1:]
				if len(rest) > 0 && rest[0].isCut() {
					rest = rest[1:]
				}
				next = append(next, x.wireOf(slices.Concat(w.replies[:first], rest)))
			}
		}
		w.seeing[r.text] = next
	}
	return next
}

// mark reports whether a state is new with w.
func (w *wire) mark(state uint32) bool {
	if w.marked == nil {
		w.marked = map[uint32]*page{}
	}
	p := w.marked[state/pageStates]
	if p == nil {
		p = new(page)
		w.marked[state/pageStates] = p
	}
	return bitset(p[:]).add(state % pageStates)
}

// options is what can come next from some worlds.
type options struct {
	reached []world            // with no act of a client
	acts    map[string][]world // sorted
}

func (x *explainer) after(worlds []world) options {
	o := options{reached: slices.Clone(worlds), acts: map[string][]world{}}
	for _, from := range worlds {
		x.wires[from>>32].mark(uint32(from))
	}
	for i := 0; i < len(o.reached); i++ {
		w := x.wires[o.reached[i]>>32]
		for _, e := range x.From(uint32(o.reached[i])) {
			if act := x.acts[e.Label]; act != "" {
				o.acts[act] = append(o.acts[act], worldOf(e.To, x.acted(w, e.Label)))
			} else if next := x.sent(w, e.Label); next != nil && next.mark(e.To) {
				o.reached = append(o.reached, worldOf(e.To, next))
			}
		}
	}
	for _, reached := range o.reached {
		x.wires[reached>>32].marked = nil
	}
	for act, worlds := range o.acts {
		o.acts[act] = sortedSet(worlds)
	}
	return o
}

// seeing gives the worlds in which clients have seen the replies next, one after the other.
func (x *explainer) seeing(o options, replies []reply) (worlds []world) {
	for _, from := range o.reached {
		for _, w := range x.seen(x.wires[from>>32], replies[0]) {
			worlds = append(worlds, worldOf(uint32(from), w))
		}
	}
	if len(replies) > 1 {
		return x.seeing(x.after(worlds), replies[1:])
	}
	return sortedSet(worlds)
}
