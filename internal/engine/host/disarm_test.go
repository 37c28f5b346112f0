package host_test

import (
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
)

// retiring is a Tally that disarms its witness in the step that takes its total to retiredAt.
type retiring struct{ *nodetest.Tally }

const retiredAt = 7

func (m retiring) Step(tx *node.Tx, step int) bool {
	before := m.Total
	taken := m.Tally.Step(tx, step)
	if m.Total == retiredAt && before != retiredAt {
		tx.Arm(false)
	}
	return taken
}

func TestAKillKeepsNoDisarmingStepBesideAnArmedWitness(t *testing.T) {
	kept := 0
	for point := 1; point <= 6; point++ {
		r := newRig(t, 1, 1, 1, node.KindLink)
		tally := r.design.New
		r.design.New = func(i int) node.Machine { return retiring{tally(i).(*nodetest.Tally)} }
		m := r.Machines[0]
		m.Start()
		r.add(0, 1)
		m.CrashAt(point, false)
		r.clients[0].add(retiredAt - 1)
		r.Run(50 * time.Millisecond)
		m.Kill()
		m.CrashAt(0, false)
		m.Start()
		got := m.Host.Nodes()[0]
		if got.Vars["total"] != int64(retiredAt) {
			continue
		}
		kept++
		if got.Boot != record.Unknown {
			t.Errorf("killed at point %d, the node keeps the step and boots %v", point, got.Boot)
		}
	}
	if kept == 0 {
		t.Fatal("no kill kept the step")
	}
}
