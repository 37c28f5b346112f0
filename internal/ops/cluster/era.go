package cluster

import (
	"cmp"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"instep/internal/engine/process/admin"
	"instep/runtime/declare"
)

// Each run of Trust begins an era of terms, and adds a random incarnation to the group's lineage. Two runs that know
// nothing of each other cannot be ordered, so the store's nodes go from one lineage only to another that begins with it.
// The stores of earlier releases have no lineage, and go by the tags in a term:
//
//	term = ((run*eraTags + tag of the last era without an incarnation)*eraTags + tag)*eraTerms + terms since
//
// Group.tla in the store has the nodes' side of this, and package seatmodel has the model.
const (
	eraTerms = 100_000
	eraTags  = 10_000
	runTerms = eraTags * eraTags * eraTerms
	mostRuns = 900 // for one group, so that a term fits in a hint of who leads, and in a float of JSON
)

// era is a place in a group's history.
type era struct {
	term    int64
	lineage []string
}

var incarnationText = regexp.MustCompile(`\w+`)

// era is where a node is. It reports its lineage as the text of a sequence.
func (n Node) era() era {
	text, _ := n.Vars[declare.LineageVar].(string)
	return era{n.term, incarnationText.FindAllString(text, -1)}
}

// keepsLineage reports whether all nodes of a group that answer run a design with a lineage.
func keepsLineage(group []Node) bool { return !slices.ContainsFunc(group, lacksLineage) }

// lacksLineage reports false for a node that Status.unsealed takes to be up, since it has shown no variables yet.
func lacksLineage(n Node) bool {
	return n.Up() && n.Role != string(admin.Sealed) && n.Vars[declare.LineageVar] == nil
}

// requireOneRelease refuses a group in which one node has an incarnation, and another runs a design without a lineage.
// An unfinished upgrade can leave it so. The first ignores the second, whatever their orders.
func requireOneRelease(group []Node) error {
	if keepsLineage(group) || !slices.ContainsFunc(group, func(n Node) bool { return len(n.era().lineage) > 0 }) {
		return nil
	}
	old := group[slices.IndexFunc(group, lacksLineage)]
	if old.progress > 0 && !slices.ContainsFunc(group, func(n Node) bool { return len(n.era().lineage) > 0 && n.progress > 0 }) {
		return refuseTrust("node %d has not been upgraded, and the nodes of the last run of trust, which have applied nothing, do not hear it\n"+
			"    hint: keep its disk; start those nodes with their data folders moved aside, and trust it with them", old.ID)
	}
	return refuseTrust("node %d has not been upgraded, and the nodes of the last run of trust do not hear it until it is\n"+
		"    hint: stop host %d, trust other nodes, such as a blank replacement, and then start it with its data folder moved aside, and finish the upgrade", old.ID, old.Host)
}

func (e era) tag() int64 { return e.term / eraTerms % eraTags }

func (e era) parentTag() int64 { return e.term / eraTerms / eraTags % eraTags }

// follows reports whether a node in another era, whose term is no higher, would enter this one.
func (e era) follows(other era) bool {
	if known := len(other.lineage); known > 0 {
		return len(e.lineage) >= known && slices.Equal(e.lineage[:known], other.lineage)
	}
	return other.term < runTerms || e.term-other.term < eraTerms || e.parentTag() == other.tag()
}

// isKin reports whether nodes in two eras hear each other.
func (e era) isKin(other era) bool {
	return e.term >= other.term && e.follows(other) || other.term >= e.term && other.follows(e)
}

// next is the era that a run with some number begins after this one.
func (e era) next(run int64, hasIncarnation bool) era {
	parent := e.tag()
	if len(e.lineage) > 0 {
		parent = e.parentTag()
	}
	e.term = run*runTerms + (parent*eraTags+1+mathrand.Int64N(eraTags-1))*eraTerms
	if hasIncarnation {
		e.lineage = append(slices.Clip(e.lineage), rand.Text())
	}
	return e
}

// beginEras gives each group a new era, whose terms are beyond all that its nodes which answer, or this folder, know of.
// It refuses a group whose nodes are in eras that cannot be ordered. The sure nodes and the chosen ones are to get the order.
func (f *Folder) beginEras(nodes []Node, groups []int, chosen ...int) (map[int]era, error) {
	terms, err := readByGroup[int64](f, eraFile)
	if err != nil {
		return nil, err
	}
	runs, err := readByGroup[lastRun](f, lastRunFile)
	if err != nil {
		return nil, err
	}
	begun := map[int]era{}
	for _, g := range groups {
		last := era{terms[g], runs[g].Lineage}
		group := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Group != g })
		reached, err := latestEra(group, last)
		if err = cmp.Or(requireOneRelease(group), err); err != nil {
			return nil, err
		}
		// Absent nodes may be in the folder's last era, and can then follow.
		if reached.term == 0 || runs[g].Unfinished && len(last.lineage) > len(reached.lineage) && last.isKin(reached) {
			reached = last
		}
		run := max(reached.term, last.term)/runTerms + 1
		if run > mostRuns {
			return nil, fmt.Errorf("group %d has been trusted %d times, and has no term left", g, mostRuns)
		}
		begun[g] = reached.next(run, keepsLineage(group))
		sure := runs[g].onceSure(group)
		var ordered []int
		for _, n := range group {
			if n.isSure() {
				sure = append(sure, n.ID)
			}
			if n.isSure() || slices.Contains(chosen, n.ID) {
				ordered = append(ordered, n.ID)
			}
		}
		slices.Sort(sure)
		terms[g] = begun[g].term
		runs[g] = lastRun{Lineage: begun[g].lineage, Unfinished: true, Sure: slices.Compact(sure), Ordered: ordered}
	}
	if err := writeByGroup(f, eraFile, terms); err != nil {
		return nil, err
	}
	return begun, writeByGroup(f, lastRunFile, runs)
}

// latestEra gives the last era that a group's nodes are in, if any. It refuses unless each follows the one below it.
// A new era brings all of them into one election, which goes by the numbers of terms, and only then is the higher also the later.
// last is the era that this folder began last.
func latestEra(group []Node, last era) (reached era, _ error) {
	nodes := slices.DeleteFunc(slices.Clone(group), func(n Node) bool { return n.term < runTerms })
	slices.SortStableFunc(nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.term, b.term), slices.Compare(a.era().lineage, b.era().lineage))
	})
	var histories []string
	known := ""
	for i, n := range nodes {
		if i == 0 || !n.era().follows(reached) {
			histories = append(histories, fmt.Sprint("node ", n.ID))
		} else {
			histories[len(histories)-1] += fmt.Sprint(" and node ", n.ID)
		}
		reached = n.era()
		if n.term/eraTerms == last.term/eraTerms && slices.Equal(reached.lineage, last.lineage) {
			known = fmt.Sprintf("; this folder's last run of trust began the history of node %d", n.ID)
		}
	}
	if len(histories) <= 1 {
		return reached, nil
	}
	return era{}, refuseTrust("earlier runs of trust have left group %d with different histories, and nothing shows which is the latest: that of %s\n"+
		"    hint: keep one: stop the nodes of the others, empty their data folders, start them, and name them too%s",
		nodes[0].Group, strings.Join(histories, ", and that of "), known)
}

// isLeftOut reports whether a node and the leader that serves its group ignore each other.
func isLeftOut(n Node, group []Node) bool {
	return n.leaderless && slices.ContainsFunc(group, func(leader Node) bool { return leader.Serving && !n.era().isKin(leader.era()) })
}
