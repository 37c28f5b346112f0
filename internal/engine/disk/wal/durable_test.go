package wal_test

import (
	"io"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
)

// noting is a disk that notes which files are flushed.
type noting struct {
	wal.Disk
	flushed map[string]bool
}

type notedFile struct {
	wal.File
	note func()
}

func (d noting) Write(name string) (wal.File, error) {
	f, err := d.Disk.Write(name)
	return notedFile{f, func() { d.flushed[name] = true }}, err
}

func (f notedFile) Sync() error {
	f.note()
	return f.File.Sync()
}

// The files may have been copied into place, and be only in the kernel's cache.
func TestRecoveryFlushesAllThatItRestsOn(t *testing.T) {
	world := sim.NewWorld(1)
	disk := world.NewDisk()
	l := begin(t, world, disk)
	l.write(0b111, "first")
	for range 40 {
		l.add(1000)
		l.must(l.Flush())
	}
	l.must(l.Save(0, record.Progress{}, func(io.Writer) error { return nil }))
	l.mount.End()

	cfg, flushed := l.Config, map[string]bool{}
	cfg.Disk = noting{disk.Mount(), flushed}
	folder, err := record.List(cfg.Disk)
	l.must(err)
	_, _, err = wal.Open(cfg, &l.nodes)
	l.must(err)
	needed := []string{folder.Checkpoints[len(folder.Checkpoints)-1].Name()}
	for _, s := range folder.Segments {
		needed = append(needed, record.SegmentName(s.Number))
	}
	for _, name := range needed {
		if !flushed[name] {
			t.Errorf("%s was not flushed", name)
		}
	}
}
