package freshness

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/handover"
)

func (h Host) distrustFile(node int) string {
	return filepath.Join(h.Machine.DataDir(h.ID), handover.WentBackFile(node))
}

// Distrust notes, with a node's data, that this has gone back.
func (h Host) Distrust(node int) error { return deploy.WriteFile(h.distrustFile(node), nil, 0o600) }

// IsDistrusted reports whether that note is there.
func (h Host) IsDistrusted(node int) bool {
	_, err := os.Stat(h.distrustFile(node))
	return !errors.Is(err, fs.ErrNotExist)
}

// EndDistrust removes it.
func (h Host) EndDistrust(node int) error { return removeDurably(h.distrustFile(node)) }
