package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// RequireDepartedErased follows a Set of some assignments. A machine that has left keeps its old_disks and its list of hosts,
// and so does a disk that goes back. If they can make a majority, the new value holds only once the former have no disks.
func (f *Folder) RequireDepartedErased(assignments []string) error {
	count := f.OldDisksOf(f.OldDisks)
	if _, isAssigned := valuesOf(assignments)["old_disks"]; !isAssigned || count == 0 {
		return nil
	}
	departed := map[string]bool{}
	for _, h := range f.Hosts {
		if len(f.Logged(h.ID)) == 0 {
			continue
		} else if f.WasRemoved(h.Machine) {
			departed[h.Machine] = true
		}
		for generation := 1; generation < h.Generation; generation++ {
			departed[fmt.Sprintf("%s before replacement %d", h.Machine, generation)] = true
		}
	}
	if count+int64(len(departed)) <= int64(f.Replicas/2) {
		return nil
	}
	return &Unfinished{fmt.Sprintf("Every host has the settings, but do not rely on old_disks yet. Machines that have left may have a lower value, "+
		"and could make a majority with disks that go back: %s.\nErase their cluster folders, and run this again with --departed-erased.",
		strings.Join(slices.Sorted(maps.Keys(departed)), ", "))}
}
