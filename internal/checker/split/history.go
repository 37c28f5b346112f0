package split

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/checker/explore"
	"instep/internal/front/value"
	"instep/internal/model/fault"
)

// This file says what a history is: all that clients do to the ports, which is to send and to close, each break, and every reply
// that reaches a port, whether or not a client of the model takes it. A real client sees a reply at some later
// time, and on a port whose protocol has no order of its own, a connection's replies in the order of their arrival.
// Other groups have clients too, so a history also has the letters that those see.

// graph is a model's states and steps, with each step's label taken apart.
type graph struct {
	*explore.Graph
	notes [][]fault.Note // by label
	// acts has, by label, a line for each thing that a client does, or a fault. replies has those that arrive.
	acts    []string
	replies [][]reply
	reopens [][]string // by label, the ends at which a client's next request opens its connection anew
	// restarts has the acts that are faults, each with the act of a plain restart of the same node.
	restarts map[string]string
	ordered  func(port string) bool
	overruns map[uint32][]overrun // by state
}

// reply is one that reaches a port. Those of one lane are seen in order.
type reply struct {
	lane, text string
	end        string // the port and the node
	value      value.Value
}

// newGraph takes g's labels apart. ordered says whether the order of a port's replies can be seen.
func newGraph(g *explore.Graph, ordered func(port string) bool) *graph {
	n := &graph{Graph: g, ordered: ordered}
	for _, label := range g.Labels {
		notes := fault.Notes(label)
		n.notes = append(n.notes, notes)
		n.acts = append(n.acts, actsIn(notes))
		n.replies = append(n.replies, n.repliesIn(notes))
		n.reopens = append(n.reopens, reopensIn(notes))
	}
	return n
}

// showFaults makes acts of the faults that damage a node and, with plain, of all its restarts.
// The unsplit model can then explain a history only with the faults that the split model had.
func (g *graph) showFaults(plain bool) {
	g.restarts = map[string]string{}
	for label, notes := range g.notes {
		for _, n := range notes {
			if n.Kind != fault.Fault || !plain && n.Value.Text() == fault.LostMemory {
				continue
			}
			act := fmt.Sprintf("node %s %s", n.Node, n.Value.Text())
			if actsIn(notes) != "" {
				g.acts[label] = actsIn(notes) + "\n" + act // a client that also meddles must do both in the other model
			} else {
				g.acts[label] = act
				g.restarts[act] = fmt.Sprintf("node %s %s", n.Node, fault.LostMemory)
			}
		}
	}
}

// event is a step's part of a history, with a line for each thing. It is empty for a step that clients cannot see.
func (g *graph) event(label uint32) string {
	if len(g.replies[label]) == 0 {
		return g.acts[label]
	}
	var lines []string
	for _, r := range g.replies[label] {
		lines = append(lines, r.text)
	}
	return strings.Join(lines, "\n")
}

// portEvent is a member of a field of PortHistory: a request, a reply or a connection, at one node's port.
type portEvent struct {
	port       string
	node, item value.Value
}

func portEvents(notes []fault.Note, field string) (all []portEvent) {
	for _, n := range notes {
		if n.Kind == fault.PortEvents {
			for _, e := range n.Value.Field(field).Items() {
				all = append(all, portEvent{n.Node.Text(), e.Items()[0], e.Items()[1]})
			}
		}
	}
	return all
}

// arrivals lists the replies that reach a port in a step.
func arrivals(notes []fault.Note) (all []portEvent) {
	for _, n := range notes {
		if n.Kind == fault.Arrive {
			for _, out := range n.Value.Items() {
				all = append(all, portEvent{n.Node.Text(), out.Field("to"), out.Field("value")})
			}
		}
	}
	return all
}

func reopensIn(notes []fault.Note) (ends []string) {
	for _, n := range notes {
		if n.Kind == fault.Reopen {
			ends = append(ends, portEvent{port: n.Node.Text(), node: n.Value}.end())
		}
	}
	return ends
}

func (e portEvent) end() string { return fmt.Sprintf("%s[%s]", e.port, e.node) }

func (e portEvent) connection() string {
	return fmt.Sprintf("%s, conn %s", e.end(), e.item.Field("conn"))
}

func (e portEvent) request() string {
	return fmt.Sprintf("%s, seq %s", e.connection(), e.item.Field("seq"))
}

func (e portEvent) String() string { return fmt.Sprintf("%s: %s", e.request(), e.item.Field("body")) }

func actsIn(notes []fault.Note) string {
	var lines []string
	for _, e := range portEvents(notes, "sent") {
		lines = append(lines, "request to "+e.String())
	}
	for _, e := range portEvents(notes, "closed") {
		lines = append(lines, fmt.Sprintf("close of %s[%s], conn %s", e.port, e.node, e.item))
	}
	for _, n := range notes {
		switch n.Kind {
		case fault.Break: // the unsplit model must not explain a history by a break that it did not have
			lines = append(lines, fmt.Sprintf("break of %s[%s], conn %s", n.Node.Text(), n.Value.Items()[0], n.Value.Items()[1]))
		case fault.Letter:
			lines = append(lines, fmt.Sprintf("letter to group %s: %s", n.Value.Field("to"), n.Value.Field("body")))
		}
	}
	return strings.Join(lines, "\n")
}

func (g *graph) repliesIn(notes []fault.Note) (all []reply) {
	for _, e := range arrivals(notes) {
		lane := e.request()
		if g.ordered(e.port) {
			lane = e.connection()
		}
		all = append(all, reply{lane, "reply from " + e.String(), e.end(), e.item})
	}
	return all
}

// answers lists the replies that reach a port in a step, and those that a client takes.
func answers(notes []fault.Note) (all []value.Value) {
	for _, e := range slices.Concat(arrivals(notes), portEvents(notes, "taken")) {
		all = append(all, e.item)
	}
	return all
}

// mostUntaken is how many replies may wait at once on a path whose clients take them all.
const mostUntaken = 7

// pathOf finds a shortest path with the history, which g must have. It prefers one on which the model's clients
// take every reply, since their variables then show what they make of the history, and reports whether it has one.
func (g *graph) pathOf(history []string) (path explore.Path, allTaken bool) {
	events := make([]string, len(g.Labels))
	arrived := make([]int, len(g.Labels)) // less those that are taken
	for label, notes := range g.notes {
		events[label] = g.event(uint32(label))
		arrived[label] = len(g.replies[label]) - len(portEvents(notes, "taken"))
	}
	follow := func(done int, e explore.Edge) (int, bool) {
		if done < len(history) && events[e.Label] == history[done] {
			return done + 1, true
		}
		return done, events[e.Label] == "" || done == len(history) && arrived[e.Label] < 0
	}
	// A stage counts the events so far, and then down by the replies that wait.
	const base = mostUntaken + 1
	path, allTaken = g.shortest(len(history)*base, func(stage int, e explore.Edge) (int, bool) {
		done := (stage + mostUntaken) / base
		untaken := done*base - stage + arrived[e.Label]
		done, ok := follow(done, e)
		return done*base - untaken, ok && 0 <= untaken && untaken <= mostUntaken
	})
	if !allTaken {
		path, _ = g.shortest(len(history), follow)
	}
	return path, allTaken
}

// shortest finds a shortest path that gets through all stages.
// advance gives the number of stages that are done after a step, and false if the path may not take it.
func (g *graph) shortest(stages int, advance func(done int, e explore.Edge) (int, bool)) (path explore.Path, ok bool) {
	type visit struct {
		via    explore.Edge
		done   int
		parent int // in queue
	}
	seen := make([]bitset, stages+1)
	for i := range seen {
		seen[i] = newBitset(g.States())
	}
	var queue []visit
	for _, s := range g.initial() {
		seen[0].add(s)
		queue = append(queue, visit{explore.Edge{To: s}, 0, -1})
	}
	i := 0
	for ; i < len(queue) && queue[i].done < stages; i++ {
		for _, e := range g.From(queue[i].via.To) {
			if done, ok := advance(queue[i].done, e); ok && seen[done].add(e.To) {
				queue = append(queue, visit{e, done, i})
			}
		}
	}
	if i == len(queue) {
		return path, false
	}
	for ; queue[i].parent >= 0; i = queue[i].parent {
		path.Edges = append(path.Edges, queue[i].via)
	}
	path.Start = queue[i].via.To
	slices.Reverse(path.Edges)
	return path, true
}

func (g *graph) initial() []uint32 {
	states := make([]uint32, g.Initial)
	for i := range states {
		states[i] = uint32(i)
	}
	return states
}

// describe lists a path's events, each with the number of the state it leads to.
func (g *graph) describe(path explore.Path) (lines []string) {
	for i, e := range path.Edges {
		for line := range strings.Lines(g.event(e.Label)) {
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
	return newGraph(line, g.ordered)
}
