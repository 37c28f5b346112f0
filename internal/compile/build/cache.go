package build

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// The cache keeps whatever a process holds, what was built or found within the time recent, and cacheEntries more.
const (
	recent       = 5 * time.Minute
	cacheEntries = 16
)

// heldBinaries has an open file for each binary that this process has built or found. It may need one
// at any later time, as after checks that take an hour, so it holds them until it ends.
var heldBinaries sync.Map

// useCached holds a binary of the cache. If that is missing, the file built, if one is named, becomes it.
func useCached(binary, built string) error {
	defer lockCache(filepath.Dir(binary))()
	err := os.Chtimes(binary, time.Now(), time.Now())
	if err != nil && built != "" {
		err = os.Rename(built, binary)
	}
	if err != nil {
		return err
	}
	held, err := hold(binary)
	if err != nil {
		return err
	}
	if earlier, had := heldBinaries.Swap(binary, held); had {
		return earlier.(*os.File).Close()
	}
	return nil
}

// hold keeps an entry of the cache from being pruned until the result is closed.
func hold(entry string) (*os.File, error) {
	file, err := os.Open(entry)
	if err == nil {
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_SH) // without the lock, a build can at worst fail and be run again
	}
	return file, err
}

func isHeld(entry string) bool {
	file, err := os.Open(entry)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == syscall.EWOULDBLOCK
}

// lockCache keeps one build from deleting a binary as unused while another marks it as used.
func lockCache(cache string) (unlock func()) {
	dir, err := os.Open(cache)
	if err != nil {
		return func() {} // there is no cache yet
	}
	_ = syscall.Flock(int(dir.Fd()), syscall.LOCK_EX) // without the lock, a build can at worst fail and be run again
	return func() { _ = dir.Close() }
}

// prune deletes what the cache has not used for longest. What it cannot delete stays for the next time.
func prune(cache string) {
	defer lockCache(cache)()
	entries, _ := os.ReadDir(cache)
	var old []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > recent {
			old = append(old, info)
		}
	}
	slices.SortFunc(old, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range old[min(len(old), cacheEntries):] {
		if entry := filepath.Join(cache, info.Name()); !isHeld(entry) {
			_ = os.RemoveAll(entry)
		}
	}
}
