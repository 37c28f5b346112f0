package machine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"instep/internal/engine/process/kernel"
)

// The signals that end a host cleanly.
const (
	Drain = syscall.SIGTERM // hand over leadership first
	Halt  = syscall.SIGINT
)

// stopTimeout is how long a process may take to stop before it is killed.
const stopTimeout = time.Minute

// ErrOutOfReach says that a process did not stop when asked, and cannot be killed because its pid is not known here.
var ErrOutOfReach = errors.New("it runs in another PID namespace, or has lost its lock file, and did not stop when asked; stop it by hand")

// Stop ends the holders of some locks, and waits for that. A holder in another PID namespace gets Halt, whatever the signal.
func (m Machine) Stop(ctx context.Context, signal syscall.Signal, locks ...string) error {
	var told []string
	killAt := time.Now().Add(stopTimeout)
	for running := m.held(locks); len(running) > 0; running = m.held(running) {
		for _, name := range running {
			if slices.Contains(told, name) {
				continue
			}
			request, err := m.tell(name, signal)
			if errors.Is(err, fs.ErrNotExist) {
				continue // the holder is about to make its lock file again
			} else if err != nil {
				return err
			}
			told = append(told, name)
			if request != nil {
				defer func() { _ = kernel.Release(request) }()
			}
		}
		if time.Now().After(killAt) {
			if err := m.kill(running); err != nil {
				return err
			}
			killAt = time.Now().Add(stopTimeout)
		}
		if err := Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// tell signals the holder of a lock. One that cannot be signalled is asked to stop, until the request is closed.
func (m Machine) tell(name string, signal syscall.Signal) (request *os.File, err error) {
	if pid, held := Holder(m.Dir, name); pid != 0 || !held {
		return nil, m.signal(name, signal, syscall.SIGCONT)
	}
	request, err = os.Open(lockFile(m.Dir, name))
	if err != nil {
		return nil, err
	}
	if kernel.MarkByte(request, stopByte) != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, ErrOutOfReach), request.Close())
	}
	return request, nil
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
