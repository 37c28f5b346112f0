package wal_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"instep/internal/engine/disk/wal"
)

// A seal that a power cut has emptied shows nothing, and nor would any copy of it.
func TestASealIsOnTheDiskBeforeItHasItsName(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	err := during(t, "data", filepath.Join(t.TempDir(), "witness"), wal.Need{Latest: true, Alone: true}, func(*wal.Log) error {
		names, _ := filepath.Glob("*.seal") // the pattern is well formed
		seal, err := os.Open(names[0])
		if err != nil {
			return err
		}
		var pages unix.Cachestat_t
		if err := unix.Cachestat(uint(seal.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
			t.Skip("needs cachestat:", err)
		} else if pages.Dirty+pages.Writeback > 0 {
			t.Error("the seal is only in memory")
		}
		return seal.Close()
	})
	if err != nil {
		t.Fatal(err)
	}
}
