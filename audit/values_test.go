package audit

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// largeValue is often as long as the value that it replaces, and often at the edge of a size class.
func largeValue() string {
	if oneIn(8) {
		return strconv.Itoa(mathrand.N(1000))
	}
	b := make([]byte, pick(4096, 4096, 4096, 16384, 1024+mathrand.N(16<<10), pick(1023, 1024, 1025, 16383, 16385, 40_000, 70_000)))
	_, _ = rand.Read(b)
	return string(b)
}

// Large values in a large table read back exactly, through checkpoints, kills and snapshots to wiped nodes.
func TestLargeValues(t *testing.T) {
	together(t)
	for _, layout := range pickByLength([]string{"host"}, []string{"host", "node"}) {
		t.Run(layout, func(t *testing.T) {
			// The small retention makes checkpoints frequent.
			r := newTrial(recipe{layout: layout, groups: pickByLength(1, 2), options: []string{"--retain", "32"}, direct: true}.create(t))
			follow := r.startVerify("--follow")
			r.load.values = largeValue
			r.load.start(pickByLength(20*time.Millisecond, 4*time.Millisecond))
			faults := append(kills[:len(kills):len(kills)], fault{"wipe two, and then leave one other", func(r *trial) {
				r.kill(r.h[:2]...)
				r.wipe(r.h[0])
				r.wipe(r.h[1])
				r.mend("two wipes")
				r.kill(r.h[2:4]...) // One of those that got a snapshot is now likely to lead.
				r.mustServe(r.h)
			}})
			ops := 0
			for _, size := range pickByLength([]string{"4096"}, []string{"4096", "1024", "16384", "16000", "20000"}) {
				j := r.startTraffic(pickByLength(3*time.Second, 12*time.Second),
					"--threads 2 --connections 8 --preload --keys 3000 --skew 0 --writes 0.5 --value-size "+size+" --rate "+pickByLength("2000", "8000"))
				for first := true; first || j.running(); first = false {
					for _, i := range mathrand.Perm(len(faults)) {
						r.inflict(faults[i])
					}
				}
				ops += j.traffic(t).Ops
			}
			r.conclude()
			running := r.verify()
			r.end(syscall.SIGINT, r.all()...)
			// Checkpoints are compared with the replayed state, so this also judges the tables of followers.
			for name, v := range map[string]verdict{"running": running, "followed": follow.verdict(t), "stopped": r.verify()} {
				if !r.showsLoss(v) || v.Events == 0 && (name != "stopped" || !r.onlyLastCheckpoints()) {
					t.Errorf("after wipes, verify of the %s cluster exited with %d: %s", name, v.code, v.text)
				}
			}
			t.Log(ops, "ops of instep load")
		})
	}
}
