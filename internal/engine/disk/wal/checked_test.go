package wal_test

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/runtime/schema"
)

const retain = 1 << 20

// checkedLog opens a log with a budget, whose checkpoints have a size. It gives a function that writes some times retain to it.
func checkedLog(t *testing.T, budget int64, state int) (dir string, write func(retains int, checked bool) wal.Stats) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir = t.TempDir()
	disk, err := wal.OpenDir(dir, filepath.Join(t.TempDir(), "witness"))
	must(err)
	l, _, err := wal.Open(wal.Config{
		Options: wal.Options{Retain: retain, KeepUnchecked: true, Budget: budget}, Disk: disk, Schema: &schema.Schema{}, Identity: record.Identity{Nodes: []record.NodeID{{}}},
		Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: rand.Uint64,
	}, new(restored))
	must(err)
	t.Cleanup(func() { must(errors.Join(l.Close(), disk.Close())) })
	return dir, func(retains int, checked bool) wal.Stats {
		for range retains * 8 {
			l.Begin(0)
			l.Add(0, make([]byte, retain/8))
			must(l.End())
			must(l.Flush())
			if checked {
				must(wal.MarkChecked(disk, l.Stats().Position))
			}
			_, err := l.Wait()
			must(err)
			if l.Due() == 0 {
				must(l.Save(0, record.Progress{}, func(w io.Writer) error {
					_, err := w.Write(make([]byte, state))
					return err
				}))
			}
		}
		return l.Stats()
	}
}

func TestALogIsKeptUntilItIsCheckedWithinABound(t *testing.T) {
	dir, write := checkedLog(t, 34*retain, 0)
	if s := write(6, false); s.Kept != s.Position {
		t.Errorf("unchecked log was deleted: %+v", s)
	}
	if s := write(2, true); s.Kept > 3*retain || s.Unchecked > 0 {
		t.Errorf("checked log was kept: %+v", s)
	}
	if s := write(20, false); s.Kept > 17*retain || s.Unchecked == 0 {
		t.Errorf("unchecked log has no bound: %+v", s)
	}
	checkpoints, err := filepath.Glob(filepath.Join(dir, "*.checkpoint"))
	if err != nil || len(checkpoints) > 6 {
		t.Errorf("the unchecked log has %d checkpoints", len(checkpoints))
	}
}

func TestALargeStateKeepsMoreUncheckedLog(t *testing.T) {
	_, write := checkedLog(t, 100*retain, 3*retain)
	if s := write(20, false); s.Kept != s.Position {
		t.Errorf("unchecked log was deleted: %+v", s)
	}
}

func TestAPinHoldsItsBaseAndTheLogSince(t *testing.T) {
	dir, write := checkedLog(t, 200*retain, 0)
	pin := write(6, true).Position
	write(40, false)
	folder, err := record.List(os.DirFS(dir))
	if err != nil {
		t.Fatal(err)
	}
	base := record.Base(folder.CheckpointsOf(0), folder.Segments[0].Start.Position, pin)
	if base > pin-record.Overlap || base < pin-record.Overlap-retain {
		t.Errorf("a check from %d would start at %d", pin, base)
	}
}
