package machine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The bytes of a file in run/. A process locks the first for as long as it lives. A tool that
// cannot signal that process, because it is in another PID namespace, locks the second to ask it to stop.
const (
	aliveByte = iota
	stopByte
)

// stopCheck is how often a process looks for a request to stop.
const stopCheck = 500 * time.Millisecond

func writeLock(offset int64) *unix.Flock_t {
	return &unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
}

// Held is a lock that this process holds.
type Held struct {
	file     *os.File
	released chan struct{}
	watcher  sync.WaitGroup
}

// Lock takes a lock of the cluster folder dir, until it is released or the process ends.
// The process that holds a lock must not ask for its Holder, which would release it.
func Lock(dir, name string) (*Held, error) {
	if err := os.MkdirAll(filepath.Join(dir, "run"), 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, "run", name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(f.Fd(), unix.F_SETLK, writeLock(aliveByte)); err != nil {
		user := "another process"
		if pid, _ := Holder(dir, name); pid != 0 {
			user = fmt.Sprint("process ", pid)
		}
		return nil, errors.Join(fmt.Errorf("%s is in use by %s", f.Name(), user), f.Close())
	}
	return &Held{file: f, released: make(chan struct{})}, nil
}

// ObeyStop makes this process send itself Halt when Stop is called for the lock in another PID namespace.
func (h *Held) ObeyStop() {
	h.watcher.Go(func() {
		for {
			select {
			case <-h.released:
				return
			case <-time.After(stopCheck):
			}
			if lock := writeLock(stopByte); unix.FcntlFlock(h.file.Fd(), unix.F_GETLK, lock) == nil && lock.Type != unix.F_UNLCK {
				_ = syscall.Kill(os.Getpid(), Halt) // a process may always signal itself
				return
			}
		}
	})
}

// Release gives up the lock.
func (h *Held) Release() {
	close(h.released)
	h.watcher.Wait()
	_ = h.file.Close() // nothing was written
}

// Holder reports whether a lock is held, and by which process. The pid is
// one of the caller's PID namespace, or 0 if the holder cannot be seen from there.
func Holder(dir, name string) (pid int, held bool) {
	f, err := os.Open(filepath.Join(dir, "run", name))
	if err != nil {
		return 0, false
	}
	defer func() { _ = f.Close() }()
	lock := writeLock(aliveByte)
	if unix.FcntlFlock(f.Fd(), unix.F_GETLK, lock) != nil || lock.Type == unix.F_UNLCK {
		return 0, false
	}
	return max(int(lock.Pid), 0), true
}

// The signals that end a host cleanly.
const (
	Drain = syscall.SIGTERM // hand over leadership first
	Halt  = syscall.SIGINT
)

// stopTimeout is how long a process may take to stop before it is killed.
const stopTimeout = time.Minute

// ErrOutOfReach says that a process did not stop when asked, and cannot be killed from this PID namespace.
var ErrOutOfReach = errors.New("it runs in another PID namespace, and did not stop when asked; stop it from there")

// Stop ends the holders of some locks, and waits for that. A holder in another PID namespace gets Halt, whatever the signal.
func (m Machine) Stop(ctx context.Context, signal syscall.Signal, locks ...string) error {
	for _, name := range locks {
		pid, held := Holder(m.Dir, name)
		if held && pid == 0 {
			request, err := m.requestStop(name)
			if err != nil {
				return err
			}
			defer func() { _ = request.Close() }()
		} else if err := m.signal(name, signal, syscall.SIGCONT); err != nil {
			return err
		}
	}
	killAt := time.Now().Add(stopTimeout)
	for running := m.held(locks); len(running) > 0; running = m.held(running) {
		if time.Now().After(killAt) {
			if err := m.kill(running); err != nil {
				return err
			}
		}
		if err := Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// held gives those of some locks that have a holder.
func (m Machine) held(locks []string) (held []string) {
	for _, name := range locks {
		if _, is := Holder(m.Dir, name); is {
			held = append(held, name)
		}
	}
	return held
}

func (m Machine) kill(locks []string) (err error) {
	for _, name := range locks {
		if pid, held := Holder(m.Dir, name); held && pid == 0 {
			err = errors.Join(err, fmt.Errorf("%s: %w", name, ErrOutOfReach))
		} else {
			err = errors.Join(err, m.signal(name, syscall.SIGKILL))
		}
	}
	return err
}

// requestStop asks the holder of a lock to stop, until the file is closed.
func (m Machine) requestStop(name string) (*os.File, error) {
	f, err := os.OpenFile(filepath.Join(m.Dir, "run", name), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	// This kind of lock belongs to the descriptor, so it outlasts calls of Holder. It is shared, so two tools can ask at once.
	request := writeLock(stopByte)
	request.Type = unix.F_RDLCK
	if err := unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, request); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, ErrOutOfReach), f.Close())
	}
	return f, nil
}

// signal sends signals to the holder of a lock, if it has one that can be seen from here.
func (m Machine) signal(name string, signals ...syscall.Signal) error {
	pid, _ := Holder(m.Dir, name)
	if pid == 0 {
		return nil
	}
	p, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer func() { _ = p.Release() }()
	// From here on p is one process, whoever gets its number later. It is the right one if the number still holds the lock.
	if again, _ := Holder(m.Dir, name); again != pid {
		return nil
	}
	for _, s := range signals {
		if err := p.Signal(s); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return fmt.Errorf("stop process %d: %w", pid, err)
		}
	}
	return nil
}
