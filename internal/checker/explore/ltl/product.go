package ltl

import (
	"context"
	"fmt"
	"math"
	"slices"
)

// product is the reachable part of the graph times the automaton, numbered breadth first.
type product struct {
	node   []int32 // the graph's node
	parent []int32 // -1 for an initial node
	first  []int   // a node's edges are edges[first[n]:first[n+1]]
	edges  []Edge  // Label indexes effects
	// effects has, for each kind of edge, what it does for each duty and then each eventuality.
	effects [][]effect
	duties  int
}

type effect struct{ triggers, responds bool }

func (p *product) out(n int32) []Edge { return p.edges[p.first[n]:p.first[n+1]] }

func (p *product) build(ctx context.Context, g *Graph, a *automaton, duties []duty) error {
	p.duties = len(duties) + len(a.eventualities)
	// allowed gives the automaton's moves on a label, as edges to its states.
	cache := map[Edge][]Edge{}
	kinds := map[string]int32{}
	allowed := func(state, label int32) []Edge {
		list, ok := cache[Edge{state, label}]
		if ok {
			return list
		}
		l := g.Labels[label]
		a.expand(l, a.sets[state], nil, move{}, func(m move) {
			var effects []effect
			for _, d := range duties {
				effects = append(effects, effect{d.trigger.holds(l), d.response.holds(l)})
			}
			for _, e := range a.eventualities {
				effects = append(effects, effect{true, !slices.Contains(m.postponed, e)})
			}
			kind := fmt.Sprint(effects)
			if _, ok := kinds[kind]; !ok {
				kinds[kind] = int32(len(p.effects))
				p.effects = append(p.effects, effects)
			}
			if e := (Edge{a.state(m.next), kinds[kind]}); !slices.Contains(list, e) {
				list = append(list, e)
			}
		})
		cache[Edge{state, label}] = list
		return list
	}
	var states []int32
	numbers := map[int32][]int32{} // by automaton state and node, plus one
	number := func(node, state, parent int32) int32 {
		if numbers[state] == nil {
			numbers[state] = make([]int32, len(g.Edges))
		}
		if numbers[state][node] == 0 {
			p.node = append(p.node, node)
			p.parent = append(p.parent, parent)
			states = append(states, state)
			numbers[state][node] = int32(len(states))
		}
		return numbers[state][node] - 1
	}
	for n := range g.Initial {
		number(int32(n), 0, -1)
	}
	for n := 0; n < len(states); n++ {
		if n%4096 == 0 && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		p.first = append(p.first, len(p.edges))
		for _, e := range g.Edges[p.node[n]] {
			for _, m := range allowed(states[n], e.Label) {
				p.edges = append(p.edges, Edge{number(e.To, m.To, int32(n)), m.Label})
			}
		}
		if len(states) > math.MaxInt32/2 || a.count > maxMoves {
			return ErrTooLarge
		}
	}
	p.first = append(p.first, len(p.edges))
	return nil
}
