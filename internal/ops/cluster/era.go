package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"instep/internal/engine/process/deploy"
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

// isForeign reports whether a node in the term own would ignore a node in the other term.
func isForeign(term, own int64) bool {
	return own >= runTerms && term-own >= eraTerms && eraTag(term/eraTags) != eraTag(own)
}

// beginEras gives each group the first term of a new era. That is beyond all that its nodes which answer, or this folder, know of.
func (f *Folder) beginEras(nodes []Node, groups []int) (map[int]int64, error) {
	name := filepath.Join(f.Dir, eraFile)
	begun := map[int]int64{}
	if text, err := os.ReadFile(name); err == nil {
		if err := json.Unmarshal(text, &begun); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	reached := map[int]int64{}
	for _, n := range nodes {
		reached[n.Group] = max(reached[n.Group], n.term)
	}
	for _, g := range groups {
		run := max(reached[g], begun[g])/runTerms + 1
		if run > mostRuns {
			return nil, fmt.Errorf("group %d has been trusted %d times, and has no term left", g, mostRuns)
		}
		parent := reached[g]
		if parent < runTerms {
			parent = begun[g]
		}
		begun[g] = run*runTerms + (eraTag(parent)*eraTags+1+rand.Int64N(eraTags-1))*eraTerms
	}
	text, err := json.Marshal(begun)
	if err != nil {
		return nil, err
	}
	return begun, deploy.WriteFile(name, append(text, '\n'), 0o600)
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
