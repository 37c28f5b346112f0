package freshness

import (
	"errors"
	"io/fs"
	"os"

	"instep/internal/engine/disk/record"
)

// doubtFile says that the host has found no witness since the machine's boot, or has been retired, and that its log has not been compared since.
// The witness alone cannot say so: settling a log for a change of design makes a new one, and asks nobody.
func (h Host) doubtFile() string { return h.inMemory(".doubted") }

// NoteWitness must come before any boot, with the witness as the process found it.
// It disarms one that is in doubt, which can then still refute a log. So is one of another life than the data's: the new life that
// follows would be taken for the latest, though this computer's last may have ended.
func (h Host) NoteWitness(witness []byte) error {
	found := record.ReadWitness(witness)
	if found == nil {
		return h.doubt()
	}
	isDoubted, unknown := h.IsDoubted()
	_, isSameLife, unread := h.dataLives()
	err := errors.Join(unknown, unread)
	if err == nil && !isSameLife {
		isDoubted, err = true, h.doubt()
	}
	if isDoubted {
		clear(found.Armed)
		found.Store(witness, 0)
		found.Store(witness, 1)
	}
	return err
}

func (h Host) doubt() error {
	if !h.Machine.HasRun(h.ID) || len(h.referees()) == 0 {
		return nil
	}
	return os.WriteFile(h.doubtFile(), nil, 0o600)
}

// IsDoubted reports whether nothing on this machine vouches for the host's log.
func (h Host) IsDoubted() (bool, error) {
	_, err := os.Stat(h.doubtFile())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, err
}

// EndDoubt follows a boot that goes on to take steps.
func (h Host) EndDoubt() error { return os.RemoveAll(h.doubtFile()) }

// Vouched follows the return of a seal's witness, which a kill during the recovery must not cost.
func (h Host) Vouched() error {
	if err := h.renewLife(); err != nil {
		return err
	}
	return h.EndDoubt()
}
