package split

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"instep/internal/checker/explore"
	"instep/internal/front/value"
	"instep/internal/model/fault"
)

// graph is a model's states and steps, with each step's label taken apart.
type graph struct {
	*explore.Graph
	notes  [][]fault.Note // by label
	events []string       // by label: what clients see, a line for each event; empty if nothing
	// restarts has the events that are faults, each with the event of a plain restart of the same node.
	restarts map[string]string
	marked   bitset // all clear between uses
}

func newGraph(g *explore.Graph) *graph {
	n := &graph{Graph: g, marked: newBitset(g.States())}
	for _, label := range g.Labels {
		notes := fault.Notes(label)
		n.notes = append(n.notes, notes)
		n.events = append(n.events, eventsIn(notes))
	}
	return n
}

// showFaults makes events of the faults that damage a node and, with plain, of all its restarts.
// The unsplit model can then explain a history only with the faults that the split model had.
func (g *graph) showFaults(plain bool) {
	g.restarts = map[string]string{}
	for label, notes := range g.notes {
		for _, n := range notes {
			if n.Kind == fault.Fault && g.events[label] == "" && (plain || n.Value.Text() != fault.LostMemory) {
				g.events[label] = fmt.Sprintf("node %s %s", n.Node, n.Value.Text())
				g.restarts[g.events[label]] = fmt.Sprintf("node %s %s", n.Node, fault.LostMemory)
			}
		}
	}
}

const replyText = "reply from"

func eventsIn(notes []fault.Note) string {
	var lines []string
	for _, n := range notes {
		if n.Kind != fault.PortEvents {
			continue
		}
		for _, way := range []struct{ field, text string }{{"taken", replyText}, {"sent", "request to"}} {
			for _, e := range n.Value.Field(way.field).Items() {
				node := e.Items()[0]
				m := e.Items()[1]
				lines = append(lines, fmt.Sprintf("%s %s[%s], conn %s, seq %s: %s",
					way.text, n.Node.Text(), node, m.Field("conn"), m.Field("seq"), m.Field("body")))
			}
		}
	}
	return strings.Join(lines, "\n")
}

// replies lists the replies that clients take in a step.
func replies(notes []fault.Note) (taken []value.Value) {
	for _, n := range notes {
		if n.Kind == fault.PortEvents {
			for _, e := range n.Value.Field("taken").Items() {
				taken = append(taken, e.Items()[1])
			}
		}
	}
	return taken
}

type bitset []uint64

func newBitset(n int) bitset { return make(bitset, (n+63)/64) }

// add reports whether i is new.
func (b bitset) add(i uint32) bool {
	old := b[i/64]
	b[i/64] |= 1 << (i % 64)
	return b[i/64] != old
}

func (g *graph) initial() []uint32 {
	states := make([]uint32, g.Initial)
	for i := range states {
		states[i] = uint32(i)
	}
	return states
}

// after gives, for each event that can come next from one of the states, the
// states that it leads to, sorted. Steps that clients cannot see may go before it.
func (g *graph) after(states []uint32) map[string][]uint32 {
	next := map[string][]uint32{}
	queue := slices.Clone(states)
	for _, s := range queue {
		g.marked.add(s)
	}
	for i := 0; i < len(queue); i++ {
		for _, e := range g.From(queue[i]) {
			if event := g.events[e.Label]; event != "" {
				next[event] = append(next[event], e.To)
			} else if g.marked.add(e.To) {
				queue = append(queue, e.To)
			}
		}
	}
	for _, s := range queue {
		g.marked[s/64] = 0
	}
	for event, states := range next {
		slices.Sort(states)
		next[event] = slices.Compact(states)
	}
	return next
}

func hashOf(states []uint32) xxh3.Uint128 {
	return xxh3.Hash128(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(states))), 4*len(states)))
}

// extraHistory finds a shortest history that split has and unsplit has not, or
// nil. It prefers one that ends in a reply: a request can differ only because a
// client of the model looks at more than its port. It follows each history with
// the set of states that it can lead to in each graph, and counts the pairs of
// sets that it met.
func extraHistory(ctx context.Context, split, unsplit *graph) (extra []string, classes int) {
	type pair struct {
		history        []string
		split, unsplit []uint32
	}
	seen := map[[2]xxh3.Uint128]bool{}
	for queue := []pair{{nil, split.initial(), unsplit.initial()}}; len(queue) > 0 && ctx.Err() == nil; {
		p := queue[0]
		queue[0] = pair{}
		queue = queue[1:]
		has := split.after(p.split)
		allowed := unsplit.after(p.unsplit)
		for _, event := range slices.Sorted(maps.Keys(has)) {
			history := append(slices.Clip(p.history), event)
			if restart, isFault := split.restarts[event]; isFault {
				// Clients do not see a fault, so the unsplit model may have it, a milder one or none.
				states := slices.Concat(allowed[event], allowed[restart], p.unsplit)
				slices.Sort(states)
				allowed[event] = slices.Compact(states)
			}
			if allowed[event] == nil {
				if strings.Contains(event, replyText) {
					return history, len(seen) + 1
				} else if extra == nil {
					extra = history
				}
				continue
			}
			if key := [2]xxh3.Uint128{hashOf(has[event]), hashOf(allowed[event])}; !seen[key] {
				seen[key] = true
				queue = append(queue, pair{history, has[event], allowed[event]})
			}
		}
	}
	return extra, len(seen) + 1
}

// pathOf finds a shortest path with the history, which g must have.
func (g *graph) pathOf(history []string) explore.Path {
	type visit struct {
		via    explore.Edge
		done   int // events of the history
		parent int // in queue
	}
	seen := make([]bitset, len(history)+1)
	for i := range seen {
		seen[i] = newBitset(g.States())
	}
	var queue []visit
	for _, s := range g.initial() {
		seen[0].add(s)
		queue = append(queue, visit{explore.Edge{To: s}, 0, -1})
	}
	i := 0
	for ; queue[i].done < len(history); i++ {
		for _, e := range g.From(queue[i].via.To) {
			done := queue[i].done
			if event := g.events[e.Label]; event == history[done] {
				done++
			} else if event != "" {
				continue
			}
			if seen[done].add(e.To) {
				queue = append(queue, visit{e, done, i})
			}
		}
	}
	var path explore.Path
	for ; queue[i].parent >= 0; i = queue[i].parent {
		path.Edges = append(path.Edges, queue[i].via)
	}
	path.Start = queue[i].via.To
	slices.Reverse(path.Edges)
	return path
}

// describe lists a path's events, each with the number of the state it leads to.
func (g *graph) describe(path explore.Path) (lines []string) {
	for i, e := range path.Edges {
		for line := range strings.Lines(g.events[e.Label]) {
			lines = append(lines, fmt.Sprintf("step %d: %s", i+2, strings.TrimSpace(line)))
		}
	}
	return lines
}

// along is the graph that has only the path.
func (g *graph) along(path explore.Path) *graph {
	line := &explore.Graph{Initial: 1, Labels: g.Labels, Ends: make([]int, len(path.Edges)+1)}
	for i, e := range path.Edges {
		line.Edges = append(line.Edges, explore.Edge{To: uint32(i + 1), Label: e.Label})
		line.Ends[i] = i + 1
		line.Ends[i+1] = i + 1
	}
	return newGraph(line)
}
