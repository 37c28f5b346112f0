package wal_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/selftest/known"
	"instep/runtime/schema"
)

// watchedDisk notes where the last write of any file began.
type watchedDisk struct {
	wal.Disk
	offset *int64
}

func (d watchedDisk) Write(name string) (wal.File, error) {
	f, err := d.Disk.Write(name)
	return watchedFile{f, d.offset}, err
}

type watchedFile struct {
	wal.File
	offset *int64
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	*f.offset = offset
	return f.File.WriteAt(p, offset)
}

func TestAFlushWritesNoFlushedByteAgain(t *testing.T) {
	dir, err := wal.OpenDir(t.TempDir(), filepath.Join(t.TempDir(), "witness"))
	if err != nil {
		t.Fatal(err)
	}
	var began, flushed int64
	l, _, err := wal.Open(wal.Config{
		Disk: watchedDisk{dir, &began}, Schema: &schema.Schema{}, Identity: record.Identity{Nodes: []record.NodeID{{}}},
		Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: rand.Uint64,
	}, new(restored))
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		flushed = l.Position()
		l.Begin(0)
		l.Add(0, []byte("event"))
		err = errors.Join(err, l.End(), l.Flush())
	}
	if err := errors.Join(err, l.Close(), dir.Close()); err != nil {
		t.Fatal(err)
	}
	if began < flushed {
		err = fmt.Errorf("the log was flushed up to %d, and the next write began at %d", flushed, began)
	}
	known.Issue(t, "a-torn-page-takes-acknowledged-writes", err)
}
