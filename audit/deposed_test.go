package audit

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

// attached is the connections that a leader has served before a fault, and a counter that they have read.
type attached struct {
	*trial
	conns []*conn
	key   string
}

// attach opens connections to the leader's own address and to its host's, and reads a new counter on each.
func (r *trial) attach() attached {
	a := attached{trial: r, key: "{" + r.load.newTag("counter", r.group) + "}"}
	r.query(r.group, []string{"INCR", a.key})
	for i := range 24 {
		n := r.on(r.h[:1])[0]
		if i%2 == 1 && n.HostAddr != "" {
			n.Addr = n.HostAddr
		}
		c, err := dialLive(n)
		must(r.t, err)
		c.pipeline(r.group, patient, []string{"GET", a.key})
		a.conns = append(a.conns, c)
	}
	return a
}

// raise has one of the hosts acknowledge a greater value of the counter, and returns it.
func (a attached) raise(hosts []int) (value int) {
	a.eventually(func() string {
		for _, n := range a.on(hosts) {
			c, err := dial(n)
			if err != nil {
				continue
			}
			o := c.pipeline(a.group, patient, []string{"INCR", a.key})[0]
			if c.close(); o.outcome() == answered {
				value, _ = strconv.Atoi(o.reply[1:])
				return ""
			}
		}
		return "no successor has taken a write"
	})
	return value
}

// mustNotLag reads the counter on every connection: on some before the leader wakes, and on the others soon after.
func (a attached) mustNotLag(least int, wake func()) {
	var wg sync.WaitGroup
	for i, c := range a.conns {
		wg.Go(func() {
			defer c.close()
			if i >= len(a.conns)/3 {
				time.Sleep(rand.N(pick(30*time.Millisecond, 100*time.Millisecond, 800*time.Millisecond)))
			}
			for _, o := range c.pipeline(a.group, patient, slices.Repeat([][]string{{"GET", a.key}}, pick(1, 1, 20))...) {
				if o.outcome() != answered {
					continue
				}
				if value, _ := strconv.Atoi(o.reply[1:]); value < least {
					a.t.Errorf("%s: a stale read, after %d was acknowledged: %v", a.name, least, o)
				}
			}
		})
	}
	time.Sleep(20 * time.Millisecond)
	wake()
	wg.Wait()
}

// outvote pauses the leader and one follower, so that neither learns that the other three have a new leader.
func (r *trial) outvote() (a attached, least int) {
	a = r.attach()
	r.net.split(r.h[:2], r.h[2:])
	r.pause(r.h[:2]...)
	return a, a.raise(r.h[2:])
}

// changeSides moves the third host to the old leader's side. Nothing that was held back arrives.
func (r *trial) changeSides() {
	r.net.resetIf(func(way [2]int) bool { return way[0] == r.h[2] || way[1] == r.h[2] })
	r.net.split(r.h[:3], r.h[3:])
	r.net.join(r.h[:3])
}

// forgetfulVoter gives the old leader a third node, which has lost its vote for the successor with its disk.
func forgetfulVoter(lose func(r *trial, h int)) func(*trial) {
	return func(r *trial) {
		r.copyDisks(r.h[2])
		a, least := r.outvote()
		r.kill(r.h[2])
		lose(r, r.h[2])
		r.changeSides()
		r.start(r.h[2])
		time.Sleep(rand.N(500 * time.Millisecond))
		r.bar(r.h, func() { a.mustNotLag(least, func() { r.resume(r.h[:2]...) }) })
	}
}

// Faults after which a leader that does not know of its successor hears from a majority, or from all that it asked before.
var deposals = []fault{
	{"a voter for the successor is wiped, and joins the old leader", forgetfulVoter((*trial).wipe)},
	{"a voter for the successor gets an old or empty disk, and joins the old leader",
		forgetfulVoter(func(r *trial, h int) { r.spoil(h) })},
	{"a voter for the successor joins the old leader, perhaps after a restart", func(r *trial) {
		a, least := r.outvote()
		if oneIn(2) {
			r.kill(r.h[2])
		}
		r.changeSides()
		r.start(r.h[2])
		time.Sleep(rand.N(500 * time.Millisecond))
		a.mustNotLag(least, func() { r.resume(r.h[:2]...) })
	}},
	{"a paused leader wakes to the answers that were held back, and to no later one", func(r *trial) {
		a := r.attach()
		r.pause(r.h[0])
		time.Sleep(50 * time.Millisecond)
		r.net.block(r.h[1:], r.h[:1])
		least := a.raise(r.h[1:])
		r.bar(r.h[:1], func() { a.mustNotLag(least, func() { r.resume(r.h[0]) }) })
	}},
	{"a paused leader wakes among all the others", func(r *trial) {
		a := r.attach()
		r.pause(r.h[0])
		a.mustNotLag(a.raise(r.h[1:]), func() { r.resume(r.h[0]) })
	}},
	{"a leader and a follower are cut off one way, and healed as clients read", func(r *trial) {
		a := r.attach()
		if oneIn(2) {
			r.net.block(r.h[:2], r.h[2:])
		} else {
			r.net.split(r.h[:2], r.h[2:])
		}
		a.mustNotLag(a.raise(r.h[2:]), r.net.heal)
	}},
}

// A deposed leader gives the clients that stay with it no value that its successor has overwritten.
func TestDeposedLeaders(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 2))
		r.inflictAll(deposals, pickByLength(1, 4))
		r.finish(r.showsLoss)
	})
}
