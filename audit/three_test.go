package audit

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"
)

// Faults for a group of three that lose nothing from a disk.
var processFaultsOfThree = []fault{
	{"kill the leader", func(r *trial) { r.failover(1, func() { r.kill(r.h[0]) }) }},
	{"stop the leader", (*trial).stopLeader},
	{"pause the leader, and wake it cut off", func(r *trial) {
		r.failover(1, func() { r.pause(r.h[0]) })
		r.isolate(r.h[0])
		r.bar(r.h[:1], func() { r.resume(r.h[0]) })
	}},
	{"take two away", takeAway(2)},
	{"kill all", killAll(2)},
	{"storm", (*trial).storm},
}

var diskFaultsOfThree = []fault{
	{"one loses its disk and the only other current node is down", func(r *trial) {
		r.isolate(r.h[2])
		spoiled := pick(r.h[:2]...)
		r.copyDisks(spoiled)
		r.mustServe(r.h[:2])
		time.Sleep(300 * time.Millisecond)
		r.kill(r.h[:2]...)
		r.spoil(spoiled)
		r.net.reset() // Otherwise the bytes that were held back would bring the stale node up to date.
		r.net.heal()
		r.bar(r.h, func() { r.start(spoiled) })
	}},
	{"all reboot and one loses its disk", func(r *trial) {
		spoiled := pick(r.h...)
		r.copyDisks(spoiled)
		r.mustServe(r.h)
		r.kill(r.h...)
		r.spoil(spoiled)
		r.reboot(r.h...)
		r.bar(r.h, func() { r.start(r.h[:2]...) })
	}},
}

// Groups of three keep the same promises. These also have a password and TLS, and some clients speak RESP3.
func TestThreeWithTLS(t *testing.T) {
	t.Parallel()
	for _, layout := range pickByLength([]string{"host"}, []string{"host", "node"}) {
		t.Run(layout, func(t *testing.T) {
			r := newTrial(recipe{layout: layout, groups: 2, options: []string{"--replicas", "3"}, password: fmt.Sprint("p", rand.Uint64())}.create(t))
			r.inflictAll(processFaultsOfThree, pickByLength(1, 3))
			if v := r.verify("--lost=-1"); !passes(v) {
				t.Errorf("after kills, pauses and cuts, verify exited with %d: %s", v.code, v.text)
			}
			r.inflictAll(diskFaultsOfThree, pickByLength(1, 4))
			must(t, r.load.readBack())
			r.end(syscall.SIGINT, r.all()...)
			if v := r.verify(); !r.showsLoss(v) {
				t.Errorf("after disks were lost, verify exited with %d: %s", v.code, v.text)
			}
			r.report(record{r.load.ops, r.barred, r.stopped})
		})
	}
}
