package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
)

// A host's home is the folder in which it last ran. A note in run/ names it, so from any copy of a cluster's folder the notes
// lead there. Another folder may become the home only if its log has the block that the home's receipt names.
// That is judged before any boot. After the boot and before any step, the old home's note is changed to name the new one.

// A note is one of these, and a path without links.
const (
	ranIn   = "ran in "
	movedTo = "moved to "
)

// ErrMoved is the cause of RequireHome's error for a folder that is behind its host's home.
var ErrMoved = errors.New("this folder may lack what it has confirmed there")

func (m Machine) receiptIn(dir string, host int) string {
	return filepath.Join(dir, "run", filepath.Base(m.Receipt(host)))
}

func (m Machine) homeNote(dir string, host int) string {
	return filepath.Join(dir, "run", filepath.Base(m.Witness(host))+".home")
}

// trail is where a host's notes lead from this folder.
type trail struct {
	note string // this folder's own
	last string // the last other folder on the way, if there is any
	gone string // where the host has moved to from there, if that cannot be reached
}

func (m Machine) followNotes(host int) (t trail, err error) {
	for passed := []string{m.Dir}; ; passed = append(passed, t.last) {
		at := passed[len(passed)-1]
		text, err := os.ReadFile(m.homeNote(at, host))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return t, err
		}
		if at == m.Dir {
			t.note = string(text)
		}
		next, hasMoved := strings.CutPrefix(string(text), movedTo)
		next = strings.TrimPrefix(next, ranIn)
		// A retired folder that names itself has been put in its successor's place.
		if !m.hasCopyAt(next, host) || isSameFile(next, at) {
			if hasMoved {
				t.gone = next
			}
			return t, nil
		}
		// The notes go in a circle if a host died between changing two of them.
		if slices.ContainsFunc(passed, func(dir string) bool { return isSameFile(dir, next) }) {
			return t, nil
		}
		t.last = next
	}
}

func (m Machine) hasCopyAt(dir string, host int) bool {
	if !filepath.IsAbs(dir) {
		return false
	}
	other, err := Open(dir)
	return err == nil && other.ID == m.ID && host < len(other.Hosts) && (other.HasRun(host) || exists(m.receiptIn(dir, host)))
}

func isSameFile(a, b string) bool {
	first, unread := os.Stat(a)
	second, err := os.Stat(b)
	return unread == nil && err == nil && os.SameFile(first, second)
}

// RequireHome refuses a folder that is not a host's home, unless it has all that the host has flushed there.
// With ErrMoved it gives the home's receipt, if it has found one.
func (m Machine) RequireHome(host int) (*record.Receipt, error) {
	t, err := m.followNotes(host)
	switch {
	case err != nil:
		return nil, err
	case t.gone != "":
		return nil, fmt.Errorf("the host has since run in %s, where its folder no longer is "+
			"(if its data is now here, delete %s; %s); %w", t.gone, m.homeNote(m.Dir, host), m.trialAdvice(host), ErrMoved)
	case t.last == "":
		return nil, nil
	}
	content, err := os.ReadFile(m.receiptIn(t.last, host))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	flushed := record.ReadReceipt(content)
	if flushed != nil && m.HasRun(host) {
		if isHere, err := flushed.IsIn(os.DirFS(m.DataDir(host))); isHere || err != nil {
			return nil, err
		}
	}
	return flushed, fmt.Errorf("the host has since run in %s (%s); %w", t.last, m.trialAdvice(host), ErrMoved)
}

// trialAdvice says how to part this folder from a copy. The two share a witness and a tail, so each makes the other look old.
func (m Machine) trialAdvice(host int) string {
	return fmt.Sprintf("if either folder is only for a trial, delete %s, and also %s* whenever you change between them",
		m.homeNote(m.Dir, host), m.Witness(host))
}

// TryHome gives the error that MakeHome would, and changes no note. A boot that could not be followed by MakeHome
// would make the old home look old.
func (m Machine) TryHome(host int) error {
	return m.changeNotes(host, func(name, text string) error {
		if err := writeNote(name+".new", text); err != nil {
			return err
		}
		return os.Remove(name + ".new")
	})
}

// MakeHome must follow each boot of a host, before any step. It retires the host's home, if that is another folder.
func (m Machine) MakeHome(host int) error { return m.changeNotes(host, writeNote) }

func (m Machine) changeNotes(host int, write func(name, text string) error) error {
	here, unresolved := filepath.EvalSymlinks(m.Dir)
	t, err := m.followNotes(host)
	if err := errors.Join(unresolved, err); err != nil || t.note == ranIn+here {
		return err
	}
	note := m.homeNote(m.Dir, host)
	if t.last != "" {
		if kernel.ByteIsTakenAt(t.last, markOf(HostLock(host))) {
			return fmt.Errorf("the host is running in %s; stop it there, or delete %s if this is only a trial", t.last, note)
		}
		if err := write(m.homeNote(t.last, host), movedTo+here); err != nil {
			return fmt.Errorf("the host last ran in %s, which could start again without what is confirmed here: %w; "+
				"make that folder writable or delete it (%s)", t.last, err, m.trialAdvice(host))
		}
	}
	return write(note, ranIn+here)
}

func writeNote(name, text string) error {
	run := filepath.Dir(name)
	if err := os.MkdirAll(run, 0o700); err != nil {
		return err
	}
	return errors.Join(deploy.WriteFile(name, []byte(text), 0o600), deploy.SyncDir(filepath.Dir(run)))
}
