package wal_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/runtime/schema"
)

var errRefused = errors.New("refused")

// choosy is histories that refuse one chunk.
type choosy struct {
	histories
	refused string
}

func (c *choosy) Replay(slot int, events string) error {
	if events == c.refused {
		return errRefused
	}
	return c.histories.Replay(slot, events)
}

func TestALongLogIsReplayedInOrderAndAnyChunkCanRefuseIt(t *testing.T) {
	const blocks = 40
	chunk := func(i int) string { return strings.Repeat(fmt.Sprintf("%4d", i), 40<<10) }
	world := sim.NewWorld(1)
	disk := world.NewDisk()
	open := func(nodes *choosy) (*wal.Log, error) {
		l, _, err := wal.Open(wal.Config{
			Disk: disk.Mount(), Identity: record.Identity{Nodes: make([]record.NodeID, len(nodes.histories))},
			Schema: new(schema.Schema), Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
		}, nodes)
		return l, err
	}
	l := &life{t: t}
	var err error
	l.Log, err = open(new(choosy))
	l.must(err)
	for i := range blocks {
		l.write(1<<(i%3), chunk(i))
	}
	for _, i := range []int{0, blocks / 2, blocks - 1} {
		disk.PowerCut()
		if _, err := open(&choosy{refused: chunk(i)}); !errors.Is(err, errRefused) {
			t.Errorf("chunk %d was refused, and recovery gave the error %v", i, err)
		}
	}
	disk.PowerCut()
	var nodes choosy
	_, err = open(&nodes)
	l.must(err)
	if nodes.histories != l.nodes {
		t.Error("the nodes were given other events than they had written")
	}
}
