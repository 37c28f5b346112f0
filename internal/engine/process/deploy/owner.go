package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// A cluster folder is private to the user who runs the cluster, so operators work in it as root. Root then acts for
// that user: what it writes there becomes the user's, and so do the processes that it starts. See journal/operators.md.

// user is a file's owner.
type user struct{ uid, gid int }

// actingFor gives the user of the cluster in dir, if this process is root and that is another.
// The owner of run/ has run the cluster here. Until someone has, the owner of the cluster file is meant to.
func actingFor(dir string) (u user, isOther bool) {
	var stat unix.Stat_t
	if os.Geteuid() != 0 || unix.Stat(filepath.Join(dir, FileName), &stat) != nil {
		return u, false
	}
	_ = unix.Stat(filepath.Join(dir, "run"), &stat) // if it is missing, stat stays the cluster file's
	u = user{int(stat.Uid), int(stat.Gid)}
	return u, u.uid != 0 && u.reaches(dir)
}

// reaches reports whether a user may enter dir. One who may not is only left over from where the folder was copied.
func (u user) reaches(dir string) bool {
	for dir, _ = filepath.Abs(dir); dir != "/"; dir = filepath.Dir(dir) {
		var stat unix.Stat_t
		if unix.Stat(dir, &stat) != nil {
			return false
		}
		byGroup := int(stat.Gid) == u.gid && stat.Mode&unix.S_IXGRP != 0
		if int(stat.Uid) != u.uid && !byGroup && stat.Mode&unix.S_IXOTH == 0 {
			return false
		}
	}
	return true
}

// User is the id of the user who runs the cluster, which is this process's unless root acts for another.
func (c *Cluster) User() int {
	if u, isOther := actingFor(c.Dir); isOther {
		return u.uid
	}
	return os.Getuid()
}

// HandOver gives all that root has made in a cluster's folder to the cluster's user.
// The path may be anywhere in the folder. If it is in none, nothing is done.
func HandOver(path string) error {
	dir, err := filepath.Abs(path)
	for ; err == nil && dir != "/"; dir = filepath.Dir(dir) {
		if u, isOther := actingFor(dir); isOther {
			return u.take(dir)
		}
	}
	return err
}

// take makes root's files under dir the user's. The user controls the names there, so no link is followed out of it.
func (u user) take(dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	return fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = root.Lstat(name)
		}
		if err == nil && name != "." && isRoots(info) {
			err = root.Lchown(name, u.uid, u.gid)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // running hosts delete files
		}
		return err
	})
}

// isRoots reports whether a file belongs to root, and has no second name, by which it might be one from elsewhere.
func isRoots(info fs.FileInfo) bool {
	stat := info.Sys().(*syscall.Stat_t)
	return stat.Uid == 0 && (info.IsDir() || stat.Nlink == 1)
}

// BecomeUser makes this process the cluster's user for good, if root has started it for another.
func BecomeUser(dir string) error {
	u, isOther := actingFor(dir)
	if !isOther {
		return nil
	}
	// A change of user hides the process's entries in /proc, which the user's tools read.
	err := errors.Join(u.take(dir), syscall.Setgroups(nil), syscall.Setgid(u.gid), syscall.Setuid(u.uid),
		unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0))
	if err != nil {
		return fmt.Errorf("cannot become user %d, who runs the cluster in %s: %w", u.uid, dir, err)
	}
	return nil
}
