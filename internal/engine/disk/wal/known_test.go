package wal_test

import (
	"fmt"
	"io/fs"
	"log/slog"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/internal/selftest/known"
)

// killedInRewrite ends its process once recovery's own shadow is on the disk, before the segment has those bytes.
type killedInRewrite struct{ *sim.Mount }

func (d killedInRewrite) SyncDir() error {
	err := d.Mount.SyncDir()
	if shadows, _ := fs.Glob(d.Disk, record.ShadowPrefix+"*"); len(shadows) > record.RunningShadows {
		d.End()
	}
	return err
}

func TestAKillDuringRecoveryIsNoDamage(t *testing.T) {
	var wrong error
	for _, isKilledAgain := range []bool{false, true} {
		l, world, disk := afterSmallFlushes(t, 3)
		l.add(200) // only the tail has this
		l.mount.End()
		if isKilledAgain {
			_, _, err := wal.Open(wal.Config{
				Disk: killedInRewrite{disk.Mount()}, Identity: l.Identity, Schema: l.Schema,
				Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: world.Rand.Uint64,
			}, &l.nodes)
			if err == nil {
				t.Fatal("the recovery was not killed")
			}
		}
		if l.open(world, disk, 1, &l.nodes); len(l.nodes[0]) != 4*200 {
			t.Fatalf("%d bytes are left", len(l.nodes[0]))
		}
		if aside, _ := fs.Glob(disk, "damaged-*"); len(aside) > 0 && !isKilledAgain {
			t.Fatalf("one kill sets aside %v", aside)
		} else if len(aside) > 0 {
			wrong = fmt.Errorf("two kills set aside %v", aside)
		}
	}
	known.Issue(t, "a-kill-during-recovery-is-called-damage", wrong)
}
