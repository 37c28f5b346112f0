package machine

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
)

// A lock has two parts. A mark on the cluster's folder says that it is held, and nobody can delete that.
// A lock on a file in run/ says by which process. The holder makes the file again if it is deleted.

// The bytes of a file in run/. A process locks the first for as long as it lives. A tool that
// cannot signal that process, because it is in another PID namespace, marks the second to ask it to stop.
const (
	aliveByte = iota
	stopByte
)

// watchPeriod is how often a process looks at its lock.
const watchPeriod = 500 * time.Millisecond

func lockFile(dir, name string) string { return filepath.Join(dir, "run", name) }

// markOf is the byte of the cluster's folder that stands for a lock.
func markOf(name string) int64 { return int64(xxh3.HashString(name) >> 2) }

// ownName, added to a lock's name, gives a second mark by which this process knows its own locks.
// It must not open their files, since closing any descriptor of a file would unlock that.
var ownName = rand.Text()

func aliveLock() *unix.Flock_t { return &unix.Flock_t{Type: unix.F_WRLCK, Start: aliveByte, Len: 1} }

// Held is a lock that this process holds.
type Held struct {
	name         string
	folder, file *os.File
	obeys        atomic.Bool
	released     chan struct{}
	watcher      sync.WaitGroup
}

// Lock takes a lock of the cluster folder dir, until it is released or the process ends.
func Lock(dir, name string) (*Held, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := deploy.OpenOwn(dir)
	if err != nil {
		return nil, err
	}
	h := &Held{name: name, folder: folder, released: make(chan struct{})}
	if err := h.take(); err != nil {
		h.Release()
		return nil, err
	}
	h.watcher.Go(h.watch)
	return h, nil
}

// take lets the file decide between processes that come at once. The mark decides if the file has been deleted, and within one process.
func (h *Held) take() error {
	mark := markOf(h.name)
	if kernel.ByteIsTaken(h.folder, mark) {
		return h.inUse()
	}
	if err := h.lockFile(); err != nil {
		return err
	}
	if err := errors.Join(kernel.MarkByte(h.folder, markOf(h.name+ownName)), kernel.MarkByte(h.folder, mark)); err != nil {
		return err
	}
	if kernel.ByteIsTaken(h.folder, mark) {
		return h.inUse()
	}
	return nil
}

// lockFile locks the file in run/, which it makes if there is none.
func (h *Held) lockFile() error {
	if h.file == nil || kernel.HasMoved(h.file) {
		path := lockFile(h.folder.Name(), h.name)
		if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
		f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_ = h.file.Close() // if there is one; nothing was written
		h.file = f
	}
	if unix.FcntlFlock(h.file.Fd(), unix.F_SETLK, aliveLock()) != nil {
		return h.inUse()
	}
	return nil
}

func (h *Held) inUse() error {
	user := "another process"
	if pid, _ := Holder(h.folder.Name(), h.name); pid != 0 {
		user = fmt.Sprint("process ", pid)
	}
	return fmt.Errorf("%s is in use by %s", lockFile(h.folder.Name(), h.name), user)
}

// ObeyStop makes this process send itself Halt when Stop is called for the lock in another PID namespace, or when it is Stranded.
func (h *Held) ObeyStop() { h.obeys.Store(true) }

// Stranded reports whether the cluster's folder has left its path. What is there now may be another cluster's.
func (h *Held) Stranded() bool { return kernel.HasMoved(h.folder) }

// Leaving reports whether this process is Stranded, and will stop for that.
func (h *Held) Leaving() bool { return h.obeys.Load() && h.Stranded() }

func (h *Held) watch() {
	for halted := false; ; {
		select {
		case <-h.released:
			return
		case <-time.After(watchPeriod):
		}
		stranded := h.Stranded()
		// A folder without its cluster file is being deleted, which a new file would hinder.
		if _, err := os.Stat(filepath.Join(h.folder.Name(), deploy.FileName)); err == nil && !stranded {
			_ = h.lockFile() // the mark holds meanwhile
		}
		if (stranded || kernel.ByteIsTaken(h.file, stopByte)) && h.obeys.Load() && !halted {
			halted = true
			if stranded {
				slog.Warn("stopping, because the cluster's folder has been moved or deleted", "dir", h.folder.Name())
			}
			_ = syscall.Kill(os.Getpid(), Halt) // a process may always signal itself
		}
	}
}

// Release gives up the lock.
func (h *Held) Release() {
	close(h.released)
	h.watcher.Wait()
	_ = kernel.Release(h.folder) // nothing was written to either
	_ = h.file.Close()
}

// Holder reports whether a lock is held, and by which process. The pid is one of the caller's PID
// namespace. It is 0 if the holder cannot be seen from there, or has yet to make its deleted file again.
func Holder(dir, name string) (pid int, held bool) {
	if kernel.ByteIsTakenAt(dir, markOf(name+ownName)) {
		return os.Getpid(), true
	}
	if f, err := os.Open(lockFile(dir, name)); err == nil {
		defer func() { _ = f.Close() }()
		if lock := aliveLock(); unix.FcntlFlock(f.Fd(), unix.F_GETLK, lock) == nil && lock.Type != unix.F_UNLCK {
			return max(int(lock.Pid), 0), true
		}
	}
	return 0, kernel.ByteIsTakenAt(dir, markOf(name))
}
