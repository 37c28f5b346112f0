package machine

import (
	"os"
	"slices"

	"instep/internal/engine/disk/wal"
)

// HasRun reports whether a host's data folder has any file of a log. What else is there, such as a new disk's lost+found, does not count.
func (m Machine) HasRun(host int) bool {
	entries, _ := os.ReadDir(m.DataDir(host)) // the host's start reports a folder that cannot be read
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return wal.Owns(e.Name()) })
}

// WasStarted reports whether a host has ever been started in this folder. Its messages outlast the loss of its data.
func (m Machine) WasStarted(host int) bool { return m.HasRun(host) || exists(m.LogFile(host)) }
