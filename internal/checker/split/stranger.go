package split

import (
	"maps"
	"slices"

	"instep/internal/checker/explore"
	"instep/internal/front/value"
	"instep/internal/model/fault"
)

// A design's own clients do only what their author thought of, and a real client may send any request at any time.
// So the models are compared again with a fault.Stranger, who has the requests that those clients were seen to send.

const (
	// A stranger sends this many requests, and then more while both models have at most strangerStates states.
	fewestRequests = 2
	mostRequests   = 3
	strangerStates = 500_000
)

// menusIn gathers what the clients of g send to each port.
func menusIn(g *graph) (menus []fault.Menu) {
	sent := map[string][]portEvent{}
	for _, notes := range g.notes {
		for _, e := range portEvents(notes, "sent") {
			sent[e.port] = append(sent[e.port], e)
		}
	}
	for _, port := range slices.Sorted(maps.Keys(sent)) {
		menu := fault.Menu{Port: port}
		for _, e := range sent[port] {
			menu.Bodies = append(menu.Bodies, e.item.Field("body"))
			menu.Conns = append(menu.Conns, e.item.Field("conn"))
		}
		menu.Bodies = value.Set(menu.Bodies...).Items()
		menu.Conns = slices.Clone(value.Set(menu.Conns...).Items())
		for last := menu.Conns[len(menu.Conns)-1]; last.IsInt() && len(menu.Conns) < mostRequests; menu.Conns = append(menu.Conns, last) {
			last = value.Int(last.Int() + 1)
		}
		menus = append(menus, menu)
	}
	return menus
}

// pipelined marks the states that a client reaches by sending a request behind one that has no reply yet.
func (g *graph) pipelined() bitset {
	first := map[string]portEvent{}
	for _, notes := range g.notes {
		for _, e := range portEvents(notes, "sent") {
			first[e.request()] = e
		}
	}
	marked := newBitset(g.States())
	for _, open := range first {
		g.markPipelinesBehind(open, marked)
	}
	return marked
}

func (g *graph) markPipelinesBehind(open portEvent, marked bitset) {
	isOpen := func(e portEvent) bool { return e.request() == open.request() }
	isBehind := func(e portEvent) bool { return e.connection() == open.connection() && !isOpen(e) }
	var sends, follows, answers []bool // by label
	for _, notes := range g.notes {
		sent := portEvents(notes, "sent")
		sends = append(sends, slices.ContainsFunc(sent, isOpen))
		follows = append(follows, slices.ContainsFunc(sent, isBehind))
		answers = append(answers, slices.ContainsFunc(arrivals(notes), isOpen))
	}
	if !slices.Contains(follows, true) {
		return
	}
	seen := newBitset(g.States())
	var waiting []uint32
	visit := func(e explore.Edge) {
		if follows[e.Label] {
			marked.add(e.To)
		} else if !answers[e.Label] && seen.add(e.To) {
			waiting = append(waiting, e.To)
		}
	}
	for _, e := range g.Edges {
		if sends[e.Label] {
			visit(e)
		}
	}
	for i := 0; i < len(waiting); i++ {
		for _, e := range g.From(waiting[i]) {
			visit(e)
		}
	}
}
