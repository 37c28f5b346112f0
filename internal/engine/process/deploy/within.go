package deploy

import (
	"os"
	"path/filepath"
	"strings"
)

// Absolute gives a name without "..", from the root, for what the kernel takes a name to mean.
// filepath.Abs drops ".." as text, which leads elsewhere if it follows a symbolic link. Other links are kept.
func Absolute(name string) (string, error) {
	if !filepath.IsAbs(name) {
		current, err := os.Getwd()
		if err != nil {
			return "", err
		}
		name = current + "/" + name
	}
	last := strings.LastIndex(name+"/", "/../")
	if last < 0 {
		return filepath.Clean(name), nil
	}
	end := last + len("/..")
	above, err := filepath.EvalSymlinks(name[:end])
	return filepath.Join(above, name[end:]), err
}

// IsWithin reports whether the way to a file, which need not exist, leads through a folder or ends there.
// A name with ".." counts if it does so as text, or as the kernel reads it.
func IsWithin(name, dir string) bool {
	folder, err := os.Stat(dir)
	if err != nil {
		return false
	}
	for _, absolute := range []func(string) (string, error){filepath.Abs, Absolute} {
		if name, err := absolute(name); err == nil && leadsThrough(name, folder) {
			return true
		}
	}
	return false
}

func leadsThrough(name string, folder os.FileInfo) bool {
	for ; name != "/"; name = filepath.Dir(name) {
		resolved, _ := filepath.EvalSymlinks(name) // it is empty if that part does not exist
		for ; resolved != "" && resolved != "/"; resolved = filepath.Dir(resolved) {
			if info, err := os.Stat(resolved); err == nil && os.SameFile(info, folder) {
				return true
			}
		}
	}
	return false
}
