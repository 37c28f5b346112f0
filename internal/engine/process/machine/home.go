package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
)

// A note in run/ names a host's home: the folder in which it last ran. So a copy of the folder knows its original.
// Before the host takes a step in the copy, it changes the original's note to say that it has moved.

// A note is one of these, and a path.
const (
	ranIn   = "ran in "
	movedTo = "moved to "
)

// ErrMoved is the cause of RequireHome's error for a folder that its host has left.
var ErrMoved = errors.New("this folder lacks what it has confirmed there")

func (m Machine) homeNote(dir string, host int) string {
	return filepath.Join(dir, "run", filepath.Base(m.Witness(host))+".home")
}

// home reads a host's note. Without one, dir is empty.
func (m Machine) home(host int) (dir string, hasMoved bool, err error) {
	text, err := os.ReadFile(m.homeNote(m.Dir, host))
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	}
	dir, hasMoved = strings.CutPrefix(string(text), movedTo)
	return strings.TrimPrefix(dir, ranIn), hasMoved, err
}

// RequireHome refuses a folder that a host has left for a copy of it.
func (m Machine) RequireHome(host int) error {
	dir, hasMoved, err := m.home(host)
	if hasMoved {
		return fmt.Errorf("the host has since run in %s (if that was only a trial, delete %s); %w", dir, m.homeNote(m.Dir, host), ErrMoved)
	}
	return err
}

// MakeHome must follow each boot of a host, before any step. It retires the folder in which the host last ran, if that is another.
func (m Machine) MakeHome(host int) error {
	last, hasMoved, err := m.home(host)
	if err != nil || last == m.Dir && !hasMoved {
		return err
	}
	note := m.homeNote(m.Dir, host)
	if err := m.retire(last, host); err != nil {
		return fmt.Errorf("the host last ran in %s, which could start again without what is confirmed here: %w; "+
			"delete that folder, or %s if this is only a trial", last, err, note)
	}
	err = deploy.WriteFile(note, []byte(ranIn+m.Dir), 0o600)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil // a full disk must not stop a host that has room in its log
	}
	return err
}

// retire notes in a folder that a host has moved here, if that is another copy of this one and has the host's data.
func (m Machine) retire(dir string, host int) error {
	if !m.hasCopyAt(dir, host) {
		return nil
	} else if kernel.ByteIsTakenAt(dir, markOf(HostLock(host))) {
		return errors.New("it runs there now")
	}
	note := m.homeNote(dir, host)
	if err := os.MkdirAll(filepath.Dir(note), 0o700); err != nil {
		return err
	}
	return errors.Join(deploy.WriteFile(note, []byte(movedTo+m.Dir), 0o600), deploy.SyncDir(dir))
}

func (m Machine) hasCopyAt(dir string, host int) bool {
	if !filepath.IsAbs(dir) {
		return false
	}
	other, err := Open(dir)
	if err != nil || other.ID != m.ID || host >= len(other.Hosts) || !other.HasRun(host) {
		return false
	}
	here, unread := os.Stat(m.Dir)
	there, err := os.Stat(dir)
	return unread == nil && err == nil && !os.SameFile(here, there)
}
