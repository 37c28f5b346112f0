package deploy

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Absolute gives a name without "..", from the root, for what the kernel takes a name to mean.
// filepath.Abs drops ".." as text, which leads elsewhere if it follows a symbolic link. Other links are kept.
func Absolute(name string) (string, error) {
	name, err := fromRoot(name)
	if err != nil {
		return "", err
	}
	last := strings.LastIndex(name+"/", "/../")
	if last < 0 {
		return filepath.Clean(name), nil
	}
	end := last + len("/..")
	above, err := filepath.EvalSymlinks(name[:end])
	return filepath.Join(above, name[end:]), err
}

// mostLinks is how many symbolic links Linux follows for one name.
const mostLinks = 40

// IsWithin reports whether the way to a file, which need not exist, ends at a folder or takes any name from it.
// It goes a part at a time, as the kernel does, and for a relative name also the way by which the current folder was entered.
func IsWithin(name, dir string) bool {
	folder, missing := os.Stat(dir)
	name, err := fromRoot(name)
	if missing != nil || err != nil {
		return false
	}
	at, rest := "/", strings.Split(name, "/")
	isThere := func() bool {
		info, err := os.Stat(at)
		return err == nil && os.SameFile(info, folder)
	}
	for links := 0; len(rest) > 0 && links <= mostLinks; {
		part := rest[0]
		rest = rest[1:]
		if !slices.Contains([]string{"", ".", ".."}, part) && isThere() {
			return true
		}
		target, err := os.Readlink(filepath.Join(at, part))
		if err != nil { // it is no link
			at = filepath.Join(at, part)
			continue
		}
		links++
		rest = append(strings.Split(target, "/"), rest...)
		if filepath.IsAbs(target) {
			at = "/"
		}
	}
	return isThere()
}

// fromRoot puts the current folder before a relative name, and drops nothing.
func fromRoot(name string) (string, error) {
	if filepath.IsAbs(name) {
		return name, nil
	}
	current, err := os.Getwd()
	return current + "/" + name, err
}
