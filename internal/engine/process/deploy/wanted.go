package deploy

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// DesignKey, in Wanted, has the hash of a version. The other keys are those of Settings.
const DesignKey = "design"

// Wanted is the changes of the settings and of the version, by key. A machine notes one only once it has made it,
// so one that finds a later change at another machine has missed or lost that. See journal/absent-machines.md.
type Wanted map[string]Change

// Change is the value that a command gave a key. Its number is above all that most machines had for that key.
type Change struct {
	Number int    `json:"number"`
	Value  string `json:"value"`
}

// Since gives the changes that are later than those of other.
func (w Wanted) Since(other Wanted) Wanted {
	later := Wanted{}
	for key, c := range w {
		if cmp.Or(c.Number-other[key].Number, cmp.Compare(c.Value, other[key].Value)) > 0 {
			later[key] = c
		}
	}
	return later
}

// Assignments gives the changes of settings, each as KEY=VALUE.
func (w Wanted) Assignments() (assignments []string) {
	for key, change := range w {
		if key != DesignKey {
			assignments = append(assignments, key+"="+change.Value)
		}
	}
	return assignments
}

// Merge takes the later changes of other.
func (w Wanted) Merge(other Wanted) { maps.Copy(w, other.Since(w)) }

// wantedFile is among the programs, so that a machine which joins gets it.
func (c *Cluster) wantedFile() string { return filepath.Join(c.Dir, "bin", "wanted.json") }

// Wanted gives the changes that the folder has noted.
func (c *Cluster) Wanted() (w Wanted) {
	if text, err := os.ReadFile(c.wantedFile()); err != nil || json.Unmarshal(text, &w) != nil || w == nil {
		return Wanted{} // the other machines have them
	}
	return w
}

// NoteWanted adds changes to the folder's.
func (c *Cluster) NoteWanted(made Wanted) error {
	if len(made.Since(c.Wanted())) == 0 {
		return nil
	}
	return c.editWanted(func(all Wanted) { all.Merge(made) })
}

// sharedKeys are the settings in which no machine may differ from the others.
var sharedKeys = []string{"old_disks", strictKey, "repair_after"}

// undone is the Value of a change that a folder has noted, and no longer has. No setting takes it.
const undone = "?"

// Undone gives the changes of shared keys that the folder has noted, and that are not among those in force.
// Its cluster file has then been edited, or has come from a folder that missed them. A safer value may stay either way.
func (c *Cluster) Undone(inForce Wanted) Wanted {
	noted := c.Wanted()
	maps.DeleteFunc(noted, func(key string, change Change) bool {
		return !slices.Contains(sharedKeys, key) || change.Value == undone || inForce[key] == change || c.isSaferThan(key, change.Value)
	})
	return noted
}

// isSaferThan reports whether the cluster file's value of a key guards against all that another value does.
func (c *Cluster) isSaferThan(key, value string) bool {
	own := c.Current().Settings
	switch key {
	case "old_disks":
		return c.OldDisksOf(own.OldDisks) >= c.OldDisksOf(Count(value))
	case strictKey:
		return own.StrictWrites || own.StrictLibraries && value == "false"
	}
	return false
}

// DropUndone takes back the folder's notes of the Undone changes, so that it is found to have missed those.
func (c *Cluster) DropUndone(inForce Wanted) error {
	dropped := c.Undone(inForce)
	for key, change := range dropped {
		dropped[key] = Change{change.Number - 1, undone}
	}
	if len(dropped) == 0 {
		return nil
	}
	return c.editWanted(func(all Wanted) { maps.Copy(all, dropped) })
}

func (c *Cluster) editWanted(change func(Wanted)) error {
	_, err := c.Edit(func(*Cluster) error { // for its lock
		all := c.Wanted()
		change(all)
		text, _ := json.Marshal(all) // its types cannot fail
		return WriteFile(c.wantedFile(), text, 0o600)
	})
	return err
}
