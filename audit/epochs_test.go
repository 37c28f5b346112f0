package audit

import (
	"bytes"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"
)

// nearestFirst orders the followers' hosts by their distance from the leader's on the ring of five.
// Under load the first two are eager, unless one is slow, and the others lag.
func (r *trial) nearestFirst() {
	leader, way := r.h[0], pick(1, 4)
	for i, steps := range []int{1, 4, 2, 3} {
		r.h[1+i] = (leader + way*steps) % 5
	}
}

// Faults after which followers that lagged are most of those that are left.
var lossesOfTheEager = []fault{
	{"kill the leader and an eager follower", func(r *trial) { r.failover(2, func() { r.kill(r.h[:2]...) }) }},
	{"pause the leader and an eager follower", func(r *trial) { r.failover(2, func() { r.pause(r.h[:2]...) }) }},
	{"kill the leader and both eager followers, and start one", func(r *trial) {
		r.kill(r.h[:3]...)
		r.bar(r.h, func() {})
		r.start(pick(r.h[:3]...))
		r.mustServe(r.h)
	}},
	{"kill those three, and wipe two of them", func(r *trial) {
		r.kill(r.h[:3]...)
		wiped := slices.Delete(slices.Clone(r.h[:3]), 1, 2)
		for _, h := range wiped {
			r.wipe(h)
		}
		r.bar(r.h, func() { r.start(wiped...) })
	}},
}

// single returns one command, or at times a write with reads around it, which an epoch must keep in order.
func (l *load) single(group int) [][]string {
	switch tag := l.cell(group, false); rand.N(8) {
	case 0:
		return l.onCell(read(tag), l.write(tag), readAll(tag))
	case 1:
		return l.onCell(l.write(tag))
	case 2, 3:
		return [][]string{read(tag)}
	}
	return [][]string{l.receipt(group)}
}

// laggedAtDeath counts the lives of a node that ended while it let a follower lag, by its recording.
func (c *cluster) laggedAtDeath(id int) (lives int) {
	events, err := exec.Command(c.tool, "log", "--dir", c.dir, "--redact", "--node", strconv.Itoa(id)).Output()
	must(c.t, err)
	lags := false
	for line := range bytes.Lines(events) {
		switch {
		case bytes.Contains(line, []byte(`"branch":"Defer"`)):
			lags = true
		case bytes.Contains(line, []byte(`"name":"laggards"`)):
			lags = false
		case lags && bytes.Contains(line, []byte(`"kind":"boot"`)):
			lives++
			lags = false
		}
	}
	return lives
}

// Clients without pipelines make hosts work in epochs, and two followers of each group lag. Then the others fail.
func TestLaggingFollowers(t *testing.T) {
	together(t)
	r := newTrial(crowded().create(t))
	l := r.load
	l.values = l.fresh // A large write ends an epoch's wait.
	var leaders []int
	inflict := func(faults []fault) {
		l.stopped.Store(false)
		for i := range 3 * r.groups {
			g, think := i%r.groups, pickByLength(4*time.Millisecond, time.Millisecond)
			l.wg.Go(func() { l.follow(g, think, func() [][]string { return l.single(g) }) })
		}
		for _, f := range faults {
			r.inflict(fault{f.name, func(r *trial) {
				r.nearestFirst()
				r.note("by distance: %v", r.h)
				for _, n := range r.status() {
					if n.Host == r.h[0] && n.Role == "leader" {
						leaders = append(leaders, n.ID)
					}
				}
				time.Sleep(300 * time.Millisecond) // Hosts that were late, after their start, are trusted again.
				f.do(r)
			}})
		}
		l.stop()
	}
	last := len(lossesOfTheEager) - 1
	inflict(slices.Repeat(lossesOfTheEager[:last], pickByLength(1, 5)))
	r.mustVerify(passes, "--lost=-1")
	lagged := 0
	for _, id := range slices.Compact(slices.Sorted(slices.Values(leaders))) {
		lagged += r.laggedAtDeath(id)
	}
	// A starved host spares no follower, so a short run may have none.
	if t.Log(lagged, "leaders were killed while followers lagged"); lagged == 0 && *long > 0 {
		t.Error("the record proves too little")
	}
	inflict(lossesOfTheEager[last:])
	r.finish(r.showsLoss)
}
