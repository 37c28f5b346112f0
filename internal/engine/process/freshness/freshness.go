// Package freshness decides whether a host may boot on what its folder holds, from evidence that is outside its log.
// A disk cannot show by itself that it is empty because it was wiped, that it has gone back, or that it has a twin.
//
//	Question                 Evidence                           Kept by             Rule
//	Is the cluster new?      The tickets that each referee      The referees        Host.MayFound
//	                         saw before its first boot
//	Is the log the latest?   The witness, and the receipt       The host            package wal
//	  without a witness      The last position that it told     The referees        Comparison.Ask
//	  on another computer    The lives that it has named        Its peers           Lives.Meet
//	  after a clean stop     Its seal, and its starts since     The referees        Registry.Spend
//	Is this the one folder?  The home mark                      The folder          Host.RequireHome
//
// A host's referees are hosts on other machines, so a cluster on one machine has none but for seals. They answer as soon as their
// processes run, before they are cleared themselves, so hosts that start together do not deadlock. No rule reads a clock.
// Package evidence weighs their answers.
package freshness

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// Host is one host in one copy of a cluster's folder.
type Host struct {
	Machine machine.Machine
	ID      int
}

// onDisk names a file of the host's in run/.
func (h Host) onDisk(suffix string) string {
	return filepath.Join(h.Machine.Dir, "run", filepath.Base(h.inMemory(suffix)))
}

// withData names a file in the host's data folder, which a copy has even if it leaves run/ out.
func (h Host) withData(suffix string) string {
	return filepath.Join(h.Machine.DataDir(h.ID), filepath.Base(h.inMemory(suffix)))
}

// noteWithData writes such a file if it fits. A full disk must not stop a host that has room in its log.
func (h Host) noteWithData(suffix, text string) error {
	if err := deploy.WriteFile(h.withData(suffix), []byte(text), 0o600); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	return nil
}

// inMemory names a file beside the host's witness, which a reboot takes.
func (h Host) inMemory(suffix string) string { return h.Machine.Witness(h.ID) + suffix }

// readIfAny gives no bytes for a file that is missing, and noise for a sector that cannot be read.
func readIfAny(name string) ([]byte, error) {
	return readIfIn(os.DirFS(filepath.Dir(name)), filepath.Base(name))
}

func readIfIn(dir fs.FS, name string) ([]byte, error) {
	content, err := record.ReadFile(dir, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func removeDurably(name string) error {
	if err := os.Remove(name); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return deploy.SyncDir(filepath.Dir(name))
}
