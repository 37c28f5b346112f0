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

// A folder remembers its last run of Trust for each group. No safety between runs depends on that.
const (
	eraFile     = "trust-eras"     // the first term of the era
	lastRunFile = "trust-lineages" // the lastRun
)

// lastRun is what a folder knows of its last run of Trust for a group.
type lastRun struct {
	Lineage []string `json:"lineage,omitempty"`
	// Unfinished says that it has not reached all the nodes that were to get it.
	Unfinished bool `json:"unfinished,omitempty"`
	// Sure has the nodes that unfinished runs found sure. One that hears of the era before its order comes is sure no more.
	Sure []int `json:"sure,omitempty"`
	// Ordered has the nodes that were to get the unfinished run's order. Release 0.5.0 notes none.
	Ordered []int `json:"ordered,omitempty"`
}

// onceSure gives Sure, or none if the group has served in the run's era, since its leader then had all that counts.
// A node shows that by being sure in that era without an order: only a committed entry can have made it so.
func (r lastRun) onceSure(group []Node) []int {
	hasCaughtUp := func(n Node) bool {
		return !slices.Contains(r.Ordered, n.ID) && slices.Equal(n.era().lineage, r.Lineage)
	}
	if len(r.Ordered) > 0 && len(r.Lineage) > 0 && slices.ContainsFunc(sureNodes(group), hasCaughtUp) {
		return nil
	}
	return r.Sure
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
	runs, err := readByGroup[lastRun](f, lastRunFile)
	if err != nil {
		return err
	}
	runs[group] = lastRun{Lineage: runs[group].Lineage}
	return writeByGroup(f, lastRunFile, runs)
}
