package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"instep/internal/engine/process/deploy"
)

// ownNames has patterns for all that a cluster may make, replace or delete in its folder.
var ownNames = []string{
	deploy.FileName, "bin", "ca.pem", "change", "chaos", "checked.json", "checked-*.json", "copies", "design",
	"earlier", "evidence", "host-*", "incoming", "logs", "ops", "run", passFile, "verdicts", "vote.json",
}

func isOwnName(name string) bool {
	return slices.ContainsFunc(ownNames, func(pattern string) bool {
		matches, _ := filepath.Match(pattern, name) // the patterns are valid
		return matches
	})
}

// requireRoom refuses a folder for a new cluster if it has anything that the cluster would take for its own.
func requireRoom(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if name := entry.Name(); isOwnName(name) && (name != "run" || !holdsOnlyLock(filepath.Join(dir, name))) {
			return fmt.Errorf("%s has %s, which a cluster would take for its own; a new cluster needs a folder of its own", dir, name)
		}
	}
	return err
}

// holdsOnlyLock reports whether run/ is as a command left it that failed to make a cluster.
func holdsOnlyLock(run string) bool {
	entries, err := os.ReadDir(run)
	return err == nil && !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "tool" })
}
