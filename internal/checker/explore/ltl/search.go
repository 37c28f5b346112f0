package ltl

import (
	"context"
	"math"
	"slices"
)

// Label has a byte for each atom, which is zero where the atom is false.
type Label string

// Edge leads to a node, and has the label with that index.
type Edge struct{ To, Label int32 }

// Graph has nodes numbered from 0. The first Initial of them are where paths start.
type Graph struct {
	Initial int
	Edges   [][]Edge
	Labels  []Label
}

// Lasso is an infinite path: Nodes, and then Nodes[Loop:] for ever.
type Lasso struct {
	Nodes []int32
	Loop  int
}

// Find returns a path that satisfies f, or nil if there is none.
func Find(ctx context.Context, g *Graph, f *Formula) (*Lasso, error) {
	var duties []duty
	var rest []*Formula
	for _, c := range f.operands(and) {
		if d, ok := c.asDuty(); ok {
			duties = append(duties, d)
		} else {
			rest = append(rest, c)
		}
	}
	p := &product{}
	if err := p.build(ctx, g, newAutomaton(rest), duties); err != nil {
		return nil, err
	}
	return p.search(ctx)
}

// region is a set of nodes, without the edges that trigger a banned duty.
type region struct {
	nodes  []int32
	banned []int
}

// finder holds the scratch space of a search. member[n] == stamp says that n is in the region at hand.
type finder struct {
	*product
	member, index, low []int32
	stamp              int32
}

func (f *finder) focus(r region) {
	f.stamp++
	for _, n := range r.nodes {
		f.member[n] = f.stamp
		f.index[n] = 0
	}
}

func (f *finder) inside(r region, e Edge) bool {
	if f.member[e.To] != f.stamp {
		return false
	}
	for _, d := range r.banned {
		if f.effects[e.Label][d].triggers {
			return false
		}
	}
	return true
}

// search finds the fair component that is nearest to an initial node. A
// component in which a duty is triggered and never met may still hold a cycle
// that avoids the trigger, so it is searched again without those edges.
func (p *product) search(ctx context.Context) (*Lasso, error) {
	n := len(p.node)
	f := &finder{product: p, member: make([]int32, n), index: make([]int32, n), low: make([]int32, n)}
	all := region{nodes: make([]int32, n)}
	for i := range all.nodes {
		all.nodes[i] = int32(i)
	}
	var best region
	nearest := int32(n)
	for todo := []region{all}; len(todo) > 0; {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		r := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		for _, nodes := range f.components(r) {
			c := region{nodes, r.banned}
			if slices.Min(nodes) >= nearest {
				continue
			}
			switch sum := f.summary(c); {
			case sum == nil:
			case slices.Contains(sum, effect{triggers: true}):
				c.banned = slices.Clone(c.banned)
				for d, e := range sum {
					if e.triggers && !e.responds {
						c.banned = append(c.banned, d)
					}
				}
				todo = append(todo, c)
			default:
				best = c
				nearest = slices.Min(nodes)
			}
		}
	}
	if best.nodes == nil {
		return nil, nil
	}
	return f.lasso(best, nearest), nil
}

// summary joins the effects of r's edges. It is nil if r has none.
func (f *finder) summary(r region) []effect {
	f.focus(r)
	var sum []effect
	for _, n := range r.nodes {
		for _, e := range f.out(n) {
			if !f.inside(r, e) {
				continue
			}
			if sum == nil {
				sum = make([]effect, f.duties)
			}
			for d, x := range f.effects[e.Label] {
				sum[d] = effect{sum[d].triggers || x.triggers, sum[d].responds || x.responds}
			}
		}
	}
	return sum
}

// components is Tarjan's algorithm, with an explicit stack.
func (f *finder) components(r region) [][]int32 {
	f.focus(r)
	type frame struct {
		node  int32
		edges []Edge
		base  int // the node's place in open
	}
	var (
		found  [][]int32
		open   []int32
		frames []frame
		count  int32
	)
	visit := func(n int32) {
		count++
		f.index[n] = count
		f.low[n] = count
		frames = append(frames, frame{n, f.out(n), len(open)})
		open = append(open, n)
	}
	for _, root := range r.nodes {
		if f.index[root] == 0 {
			visit(root)
		}
		for len(frames) > 0 {
			top := &frames[len(frames)-1]
			if len(top.edges) > 0 {
				switch e := top.edges[0]; {
				case !f.inside(r, e):
				case f.index[e.To] == 0:
					visit(e.To) // the edge is looked at again afterwards
					continue
				default:
					f.low[top.node] = min(f.low[top.node], f.low[e.To])
				}
				top.edges = top.edges[1:]
				continue
			}
			if f.low[top.node] == f.index[top.node] {
				found = append(found, slices.Clone(open[top.base:]))
				for _, n := range open[top.base:] {
					f.low[n] = math.MaxInt32
				}
				open = open[:top.base]
			}
			frames = frames[:len(frames)-1]
		}
	}
	return found
}

// lasso goes to entry by a shortest path, and then round r until no duty is owed.
func (f *finder) lasso(r region, entry int32) *Lasso {
	var path []int32
	for n := entry; n >= 0; n = f.parent[n] {
		path = append(path, n)
	}
	slices.Reverse(path)
	l := &Lasso{Loop: len(path) - 1}
	f.focus(r)
	sum := make([]effect, f.duties)
	for {
		at := path[len(path)-1]
		goal := func(e Edge) bool { return e.To == entry }
		if owed := slices.Index(sum, effect{triggers: true}); owed >= 0 {
			goal = func(e Edge) bool { return f.effects[e.Label][owed].responds }
		} else if at == entry && len(path) > l.Loop+1 {
			break
		}
		for _, e := range f.route(r, at, goal) {
			path = append(path, e.To)
			for d, x := range f.effects[e.Label] {
				sum[d] = effect{sum[d].triggers || x.triggers, sum[d].responds || x.responds}
			}
		}
	}
	for _, n := range path[:len(path)-1] {
		l.Nodes = append(l.Nodes, f.node[n])
	}
	return l
}

// route is a shortest list of r's edges that starts at from and ends with a goal. There must be one.
func (f *finder) route(r region, from int32, goal func(Edge) bool) []Edge {
	type arrival struct {
		from int32
		by   Edge
	}
	came := map[int32]arrival{from: {}}
	for queue := []int32{from}; ; queue = queue[1:] {
		n := queue[0]
		for _, e := range f.out(n) {
			if !f.inside(r, e) {
				continue
			}
			if goal(e) {
				edges := []Edge{e}
				for ; n != from; n = came[n].from {
					edges = append(edges, came[n].by)
				}
				slices.Reverse(edges)
				return edges
			}
			if _, ok := came[e.To]; !ok {
				came[e.To] = arrival{n, e}
				queue = append(queue, e.To)
			}
		}
	}
}
