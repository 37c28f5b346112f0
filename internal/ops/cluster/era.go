package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Each run of Trust begins an era of terms. Two runs that know nothing of each other cannot be ordered, so an era names
// the one that it follows, and the store's nodes go from one era to another only along such a link:
//
//	term = ((run*eraTags + parent's tag)*eraTags + tag)*eraTerms + terms since
//
// Group.tla in the store has the nodes' side of this.
const (
	eraTerms = 100_000
	eraTags  = 10_000
	runTerms = eraTags * eraTags * eraTerms
	mostRuns = 900 // for one group, so that a term fits in a hint of who leads, and in a float of JSON
	// eraFile has the first term of the last era that this folder began for each group.
	eraFile = "trust-eras"
)

func eraTag(term int64) int64 { return term / eraTerms % eraTags }

func parentTag(term int64) int64 { return eraTag(term / eraTags) }

// isForeign reports whether a node in the term own would ignore a node in the other term.
func isForeign(term, own int64) bool {
	return own >= runTerms && term-own >= eraTerms && parentTag(term) != eraTag(own)
}

// beginEras gives each group the first term of a new era. That is beyond all that its nodes which answer, or this folder, know of.
// It refuses a group whose nodes are in eras that cannot be ordered.
func (f *Folder) beginEras(nodes []Node, groups []int) (map[int]int64, error) {
	begun, err := readByGroup[int64](f, eraFile)
	if err != nil {
		return nil, err
	}
	lineages, err := readByGroup[lineage](f, lineageFile)
	if err != nil {
		return nil, err
	}
	for _, g := range groups {
		known := lineages[g]
		if !known.has(begun[g]) {
			known = lineage{Sure: known.Sure} // a release that keeps none has run since
		}
		group := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Group != g })
		inEras := slices.DeleteFunc(slices.Clone(group), func(n Node) bool { return n.term < runTerms })
		slices.SortStableFunc(inEras, func(a, b Node) int { return cmp.Compare(a.term, b.term) })
		if err := requireOneHistory(inEras, known, begun[g]); err != nil {
			return nil, err
		}
		reached := begun[g]
		var terms []int64
		for _, n := range inEras {
			terms = append(terms, n.term)
			reached = n.term
		}
		run := slices.Max(append([]int64{reached, begun[g]}, known.Eras...))/runTerms + 1
		if run > mostRuns {
			return nil, fmt.Errorf("group %d has been trusted %d times, and has no term left", g, mostRuns)
		}
		parent, isResumed := known.resumes(terms)
		if !isResumed {
			parent = eraTag(reached)
		}
		begun[g] = run*runTerms + (parent*eraTags+1+rand.Int64N(eraTags-1))*eraTerms
		lineages[g] = known.then(terms, sureNodes(group), begun[g])
	}
	if err := writeByGroup(f, lineageFile, lineages); err != nil {
		return nil, err
	}
	return begun, writeByGroup(f, eraFile, begun)
}

// requireOneHistory refuses unless each era that a group's nodes are in names the one below it, or the lineage has both.
// A new era brings all of them into one election, which goes by the numbers of terms, and only along such links is the
// higher also the later. The nodes are in the order of their terms, and last is the era that this folder began last.
func requireOneHistory(nodes []Node, eras lineage, last int64) error {
	var histories []string
	known := ""
	for i, n := range nodes {
		if i == 0 || isForeign(n.term, nodes[i-1].term) && !eras.has(n.term, nodes[i-1].term) {
			histories = append(histories, fmt.Sprint("node ", n.ID))
		} else {
			histories[len(histories)-1] += fmt.Sprint(" and node ", n.ID)
		}
		if n.term/eraTerms == last/eraTerms {
			known = fmt.Sprintf("; this folder's last run of trust began the history of node %d", n.ID)
		}
	}
	if len(histories) <= 1 {
		return nil
	}
	return fmt.Errorf("nothing was changed: earlier runs of trust have left group %d with different histories, and nothing shows which is the latest: that of %s\n"+
		"    hint: keep one: stop the nodes of the others, empty their data folders, start them, and name them too%s",
		nodes[0].Group, strings.Join(histories, ", and that of "), known)
}

// isLeftOut reports whether a node and the leader that serves its group ignore each other.
func isLeftOut(n Node, group []Node) bool {
	for _, leader := range group {
		if n.leaderless && leader.Serving && (isForeign(n.term, leader.term) || isForeign(leader.term, n.term)) {
			return true
		}
	}
	return false
}
