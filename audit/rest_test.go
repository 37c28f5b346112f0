package audit

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// restsAfter is how long a group goes without a write before it rests.
const restsAfter = 4 * time.Second

// Faults that strike while no client is there. Clients come only when the fault calls wake.
var restingFaults = []fault{
	{"kill a resting leader", func(r *trial) {
		r.kill(r.h[0])
		r.awaitSuccessor()
	}},
	{"pause a resting leader, and wake it cut off", func(r *trial) {
		r.pause(r.h[0])
		r.awaitSuccessor()
		r.wake()
		r.mustServe(r.h[1:])
		r.isolate(r.h[0])
		r.bar(r.h[:1], func() { r.resume(r.h[0]) })
	}},
	{"cut off a resting leader and a follower, just before clients come", func(r *trial) {
		r.net.split(r.h[:2], r.h[2:])
		r.bar(r.h[:2], func() { r.failover(2, r.wake) })
	}},
	{"wipe two resting nodes, and kill two once those are sure", func(r *trial) {
		wiped := pick(r.h[:2], r.h[3:])
		r.kill(wiped...)
		for _, h := range wiped {
			r.wipe(h)
		}
		r.mend(r.name)
		r.kill(r.h[2], pick(r.h[0], r.h[4]))
		r.mustServe(r.h)
	}},
	{"take three resting followers away", func(r *trial) {
		for _, h := range r.h[2:] {
			pick(r.kill, r.pause, r.isolate)(h)
		}
		r.bar(r.h, r.wake)
	}},
	{"cut a resting leader off one way", func(r *trial) {
		if oneIn(2) {
			r.net.block(r.h[:1], r.h[1:])
		} else {
			r.net.block(r.h[1:], r.h[:1])
		}
		r.awaitSuccessor()
		r.bar(r.h[:1], r.wake)
	}},
	{"kill a resting group, and start three", func(r *trial) {
		r.kill(r.h...)
		r.start(r.h[2:]...)
		r.awaitSuccessor()
	}},
}

func (r *trial) wake() { r.load.start(5 * time.Millisecond) }

// awaitSuccessor waits until another host leads the group. It sends no request to the store.
func (r *trial) awaitSuccessor() {
	r.eventually(func() string {
		for _, n := range r.status() {
			if n.Group == r.group && n.Role == "leader" && n.Serving && n.Host != r.h[0] {
				return ""
			}
		}
		return r.name + ": no other node leads"
	})
}

// awaitRest stops the clients, and waits until the cluster has recorded nothing for a second.
func (r *trial) awaitRest() {
	r.load.stop()
	time.Sleep(restsAfter)
	events := r.verify().Events
	r.eventually(func() string {
		time.Sleep(time.Second)
		before := events
		if events = r.verify().Events; events != before {
			return fmt.Sprintf("an idle cluster has recorded %d more events", events-before)
		}
		return ""
	})
}

// A group with no clients records nothing. It still replaces a failed leader and mends a wiped node, and a resting leader answers nothing stale.
func TestRestingGroups(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, map[string]int{"node": 1, "host": 2}[layout]))
		r.load.values = r.load.fresh
		for _, i := range rand.Perm(len(restingFaults))[:pickByLength(3, len(restingFaults))] {
			r.load.stop()
			r.wake()
			time.Sleep(200 * time.Millisecond)
			r.awaitRest()
			r.inflict(restingFaults[i])
		}
		for _, s := range r.failovers {
			if s.to-s.from > limit {
				pickByLength(t.Logf, t.Errorf)("broken: a failover takes at most 2 s\n%s took %v", s.why, s.to-s.from)
			}
		}
		if len(r.lost) > 0 {
			r.finish(r.showsLoss)
		} else {
			r.finish(passes, "--lost=-1")
		}
	})
}
