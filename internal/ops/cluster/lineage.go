package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"instep/internal/engine/process/deploy"
)

// lineageFile has the folder's lineage for each group.
const lineageFile = "trust-lineages"

// lineage is what a folder knows of a group's eras beyond what their terms say. Package seatmodel has the model.
type lineage struct {
	// Eras has the first terms of eras that are known to have begun in this order. The folder began the last.
	Eras []int64 `json:"eras"`
	// Unfinished says that the last has not reached all the nodes that were to get it.
	Unfinished bool `json:"unfinished,omitempty"`
	// Sure has the nodes that unfinished runs found sure. One that hears of the era before its order comes is sure no more.
	Sure []int `json:"sure,omitempty"`
}

func eraOf(term int64) int64 { return term - term%eraTerms }

// has reports whether each of some terms is in one of the eras.
func (l lineage) has(terms ...int64) bool {
	return !slices.ContainsFunc(terms, func(term int64) bool { return !slices.Contains(l.Eras, eraOf(term)) })
}

// resumes gives the tag of an unfinished era's parent, unless the terms that nodes are in show an election since that.
// The next era names the same parent, so that the nodes which are away can follow.
func (l lineage) resumes(terms []int64) (parent int64, found bool) {
	if !l.Unfinished || !l.has(terms...) {
		return 0, false
	}
	parent = parentTag(l.Eras[len(l.Eras)-1])
	hasElected := func(term int64) bool { return parentTag(term) == parent && term > eraOf(term) }
	return parent, parent != 0 && !slices.ContainsFunc(terms, hasElected)
}

// then is the lineage once an era has begun among nodes of one history, given their terms in order, and the group's sure nodes.
func (l lineage) then(terms []int64, sure []Node, era int64) lineage {
	if !l.has(terms...) {
		l.Eras = nil
		for _, term := range terms {
			l.Eras = append(l.Eras, eraOf(term))
		}
	}
	for _, n := range sure {
		if !slices.Contains(l.Sure, n.ID) {
			l.Sure = append(l.Sure, n.ID)
		}
	}
	return lineage{Eras: append(slices.Compact(l.Eras), era), Unfinished: true, Sure: l.Sure}
}

// readByGroup reads a file of the folder that has a value for each group. One that is missing has none.
func readByGroup[T any](f *Folder, file string) (map[int]T, error) {
	name := filepath.Join(f.Dir, file)
	values := map[int]T{}
	text, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return values, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &values); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return values, nil
}

func writeByGroup[T any](f *Folder, file string, values map[int]T) error {
	text, _ := json.Marshal(values) // its types cannot fail
	return deploy.WriteFile(filepath.Join(f.Dir, file), append(text, '\n'), 0o600)
}

// finishEra notes that a group's last era has reached all the nodes that were to get it.
func (f *Folder) finishEra(group int) error {
	lineages, err := readByGroup[lineage](f, lineageFile)
	if err != nil {
		return err
	}
	lineages[group] = lineage{Eras: lineages[group].Eras}
	return writeByGroup(f, lineageFile, lineages)
}
