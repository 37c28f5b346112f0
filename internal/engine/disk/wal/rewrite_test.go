package wal_test

import (
	"bytes"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/runtime/schema"
)

// misreading is a disk on which one read of a segment goes wrong.
type misreading struct {
	wal.Disk
	left  int   // reads until then
	fault error // that it gives; without one, it gives other bytes
}

type misreadFile struct {
	fs.File
	disk *misreading
}

func (d *misreading) Open(name string) (fs.File, error) {
	f, err := d.Disk.Open(name)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return f, err
	}
	return misreadFile{f, d}, nil
}

func (f misreadFile) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.File.(io.ReaderAt).ReadAt(p, at)
	if f.disk.left--; f.disk.left != 0 {
		return n, err
	}
	copy(p, bytes.Repeat([]byte{'?'}, n))
	if f.disk.fault != nil {
		return 0, f.disk.fault
	}
	return n, err
}

// counting is a node that counts its chunks.
type counting struct {
	restored
	chunks int
}

func (c *counting) Reset() { c.chunks = 0 }

func (c *counting) Replay(int, string) error {
	c.chunks++
	return nil
}

func TestARecoveryNeverWritesBackWhatItMisread(t *testing.T) {
	const flushes, blocks = 4, 7
	for _, fault := range []error{syscall.EIO, nil} {
		for read := 1; ; read++ {
			world := sim.NewWorld(1)
			disk := world.NewDisk()
			open := func(d wal.Disk, needs wal.Need) (*wal.Log, int, error) {
				var node counting
				l, _, err := wal.Open(wal.Config{
					Disk: d, Identity: record.Identity{Nodes: make([]record.NodeID, 1)}, Needs: needs,
					Schema: new(schema.Schema), Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
				}, &node)
				return l, node.chunks, err
			}
			mount := disk.Mount()
			l, _, err := open(mount, wal.Need{})
			for i := 1; i <= flushes*blocks+1 && err == nil; i++ {
				l.Begin(0)
				l.Add(0, bytes.Repeat([]byte{byte(i)}, 1500))
				if err = l.End(); err == nil && i%blocks == 0 {
					err = l.Flush()
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			mount.End()

			needs := wal.Need{Data: true, Latest: true}
			mount = disk.Mount()
			bad := &misreading{mount, read, fault}
			if l, _, err := open(bad, needs); err == nil { // it may refuse
				if err := l.Flush(); err != nil {
					t.Fatal(err)
				}
			}
			mount.End()
			if _, chunks, err := open(disk.Mount(), needs); err != nil || chunks != flushes*blocks+1 {
				t.Errorf("after read %d gave %v, the next start found %d blocks: %v", read, fault, chunks, err)
			}
			if bad.left > 0 {
				break
			}
		}
	}
}
