package cluster

import (
	"io/fs"
	"os"
	"path/filepath"

	"instep"
	"instep/internal/engine/process/deploy"
)

// addOpsFiles puts the systemd unit and the alert rules in a folder.
func addOpsFiles(dir string) error {
	return fs.WalkDir(instep.Ops, "ops", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(filepath.Join(dir, name), 0o700)
		}
		text, err := instep.Ops.ReadFile(name)
		if err != nil {
			return err
		}
		return deploy.WriteFile(filepath.Join(dir, name), text, 0o600)
	})
}
