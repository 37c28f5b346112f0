package deploy

import (
	"os"
	"path/filepath"
)

// IsWithin reports whether the way to a file, which need not exist, leads through a folder or ends there.
func IsWithin(name, dir string) bool {
	folder, missing := os.Stat(dir)
	name, err := filepath.Abs(name)
	for ; err == nil && missing == nil && name != "/"; name = filepath.Dir(name) {
		resolved, _ := filepath.EvalSymlinks(name) // it is empty if that part does not exist
		for ; resolved != "" && resolved != "/"; resolved = filepath.Dir(resolved) {
			if info, err := os.Stat(resolved); err == nil && os.SameFile(info, folder) {
				return true
			}
		}
	}
	return false
}
