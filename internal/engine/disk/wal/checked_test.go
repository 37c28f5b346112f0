package wal_test

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/runtime/schema"
)

func TestALogIsKeptUntilItIsCheckedWithinABound(t *testing.T) {
	const retain = 1 << 20
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	disk, err := wal.OpenDir(dir, filepath.Join(t.TempDir(), "witness"))
	must(err)
	l, _, err := wal.Open(wal.Config{
		Options: wal.Options{Retain: retain, KeepUnchecked: true, Budget: 34 * retain}, Disk: disk, Schema: &schema.Schema{}, Identity: record.Identity{Nodes: []record.NodeID{{}}},
		Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: rand.Uint64,
	}, new(restored))
	must(err)
	defer func() { must(l.Close()); must(disk.Close()) }()
	write := func(retains int, checked bool) wal.Stats {
		for range retains * 8 {
			l.Begin(0)
			l.Add(0, make([]byte, retain/8))
			must(l.End())
			must(l.Flush())
			if checked {
				must(wal.MarkChecked(dir, l.Stats().Position))
			}
			_, err := l.Wait()
			must(err)
			if l.Due() == 0 {
				must(l.Save(0, record.Progress{}, func(io.Writer) error { return nil }))
			}
		}
		return l.Stats()
	}
	if s := write(6, false); s.Kept != s.Position {
		t.Errorf("unchecked log was deleted: %+v", s)
	}
	if s := write(2, true); s.Kept > 3*retain || s.Unchecked > 0 {
		t.Errorf("checked log was kept: %+v", s)
	} else if s.Spare != s.Budget/3 {
		t.Errorf("copies do not have their share: %+v", s)
	}
	if s := write(20, false); s.Kept > 17*retain || s.Unchecked == 0 {
		t.Errorf("unchecked log has no bound: %+v", s)
	} else if s.Spare >= s.Budget/3 {
		t.Errorf("copies do not make way for unchecked log: %+v", s)
	}
	checkpoints, err := filepath.Glob(filepath.Join(dir, "*.checkpoint"))
	must(err)
	if len(checkpoints) > 6 {
		t.Errorf("the unchecked log has %d checkpoints", len(checkpoints))
	}
}
