package wal_test

import (
	"io"
	"io/fs"
	"syscall"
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

// badPage is a disk with one page of its first segment that cannot be read, nor written but whole.
type badPage struct {
	wal.Disk
	at int64
}

type badReader struct {
	fs.File
	*badPage
}

type badWriter struct {
	wal.File
	*badPage
}

func (d *badPage) Open(name string) (fs.File, error) {
	f, err := d.Disk.Open(name)
	if err == nil && name == record.SegmentName(1) {
		f = badReader{f, d}
	}
	return f, err
}

func (d *badPage) Write(name string) (wal.File, error) {
	f, err := d.Disk.Write(name)
	if err == nil && name == record.SegmentName(1) {
		f = badWriter{f, d}
	}
	return f, err
}

func (d *badPage) touches(p []byte, at int64) bool { return at < d.at+4096 && d.at < at+int64(len(p)) }

func (f badReader) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.File.(io.ReaderAt).ReadAt(p, at)
	if f.touches(p[:n], at) {
		return int(max(f.at-at, 0)), syscall.EIO
	}
	return n, err
}

func (f badWriter) WriteAt(p []byte, at int64) (int, error) {
	if at <= f.at && f.at+4096 <= at+int64(len(p)) {
		f.at = -4096
	} else if f.touches(p, at) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(p, at)
}

func TestAPageThatCannotBeReadKeepsNoLogShut(t *testing.T) {
	for count := 20; count < 50; count++ {
		for at := int64(4096); at < 3*4096; at += 4096 {
			l, _, disk := afterSmallFlushes(t, count)
			l.mount.End()
			cfg := l.Config
			cfg.Disk = &badPage{disk.Mount(), at}
			if _, _, err := wal.Open(cfg, &l.nodes); err != nil {
				t.Errorf("after %d flushes, the page at %d gave: %v", count, at, err)
			}
		}
	}
}
