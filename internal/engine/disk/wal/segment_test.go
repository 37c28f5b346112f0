package wal_test

import (
	"log/slog"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/runtime/schema"
)

// naming is a disk that notes the files which are opened for writing before they exist.
type naming struct {
	wal.Disk
	made map[string]bool
}

func (d naming) Write(name string) (wal.File, error) {
	if f, err := d.Open(name); err != nil {
		d.made[name] = true
	} else if err := f.Close(); err != nil {
		return nil, err
	}
	return d.Disk.Write(name)
}

// A power cut may garble a file that is being filled. Recovery would take that for rot, if the file had a segment's name.
func TestNoSegmentIsMadeUnderItsOwnName(t *testing.T) {
	world := sim.NewWorld(1)
	disk := naming{world.NewDisk().Mount(), map[string]bool{}}
	l := &life{t: t}
	var err error
	l.Log, _, err = wal.Open(wal.Config{
		Options: wal.Options{Retain: 48 << 10}, Disk: disk, Identity: record.Identity{Nodes: make([]record.NodeID, len(l.nodes))},
		Schema: new(schema.Schema), Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
	}, &l.nodes)
	l.must(err)
	for range 30 {
		l.write(1, string(make([]byte, 1000)))
	}
	folder, err := record.List(disk)
	l.must(err)
	last := folder.Numbers[len(folder.Numbers)-1]
	if last < 3 || len(disk.made) == 0 {
		t.Fatalf("the log has reached segment %d, and has made %v", last, disk.made)
	}
	for number := range last + 1 {
		if name := record.SegmentName(number); disk.made[name] {
			t.Errorf("%s had its name before it was blank", name)
		}
	}
}
