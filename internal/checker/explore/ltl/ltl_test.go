package ltl

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// truth evaluates f at position i of a lasso of labels, straight from the definitions.
func truth(f *Formula, labels []Label, loop, i int) bool {
	switch f.kind {
	case atom:
		return f.holds(labels[i])
	case and, or:
		want := f.kind == or
		return slices.ContainsFunc(f.args, func(a *Formula) bool { return truth(a, labels, loop, i) == want }) == want
	}
	want := f.kind == eventually
	for j := min(i, loop); j < len(labels); j++ {
		if truth(f.args[0], labels, loop, j) == want {
			return want
		}
	}
	return !want
}

func satisfies(g *Graph, f *Formula, l Lasso) bool {
	var labels []Label
	for i, n := range l.Nodes {
		to := l.Nodes[l.Loop]
		if i+1 < len(l.Nodes) {
			to = l.Nodes[i+1]
		}
		at := slices.IndexFunc(g.Edges[n], func(e Edge) bool { return e.To == to })
		if at < 0 {
			return false
		}
		labels = append(labels, g.Labels[g.Edges[n][at].Label])
	}
	return l.Nodes[0] == 0 && truth(f, labels, l.Loop, 0)
}

// anyShortLasso tries every lasso of up to six nodes.
func anyShortLasso(g *Graph, f *Formula, path []int32) bool {
	for loop := range path {
		if satisfies(g, f, Lasso{path, loop}) {
			return true
		}
	}
	return len(path) < 6 && slices.ContainsFunc(g.Edges[path[len(path)-1]], func(e Edge) bool {
		return anyShortLasso(g, f, append(path, e.To))
	})
}

func drawFormula(t *rapid.T, depth int) *Formula {
	if depth == 0 {
		return Atom(rapid.IntRange(0, 1).Draw(t, "atom"))
	}
	sub := func() *Formula { return drawFormula(t, rapid.IntRange(0, depth-1).Draw(t, "depth")) }
	switch rapid.IntRange(0, 6).Draw(t, "op") {
	case 0:
		return Not(sub())
	case 1:
		return And(sub(), sub())
	case 2:
		return Or(sub(), sub())
	case 3:
		return Always(sub())
	case 4:
		return Eventually(sub())
	case 5:
		return Always(Eventually(sub()))
	}
	return Or(Eventually(Always(Not(sub()))), Always(Eventually(sub())))
}

func TestFindAgreesWithTheDefinitions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			g := &Graph{Initial: 1, Edges: make([][]Edge, 3), Labels: []Label{"\x00\x00", "\x00\x01", "\x01\x00", "\x01\x01"}}
			for from := range g.Edges {
				for to := range int32(3) {
					if label := rapid.Int32Range(0, 5).Draw(t, "label"); label < 4 {
						g.Edges[from] = append(g.Edges[from], Edge{to, label})
					}
				}
			}
			f := And(drawFormula(t, 3), drawFormula(t, 2))
			l, err := Find(t.Context(), g, f)
			switch {
			case err != nil:
				t.Fatal(err)
			case l != nil && !satisfies(g, f, *l):
				t.Fatalf("%v does not satisfy the formula", *l)
			case l == nil && anyShortLasso(g, f, []int32{0}):
				t.Fatal("a path was missed")
			}
		}
	})
}
