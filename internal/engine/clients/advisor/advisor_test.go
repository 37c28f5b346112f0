package advisor_test

import (
	"slices"
	"testing"
	"time"
)

func TestLeadersLeaveSickHostsOnceAndReturnWhenTheyAreWell(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{ms / 10, 20 * ms, 80 * ms} {
		w := newWorld(t, 30, 5)
		for _, m := range w.machines {
			m.delay = roundTrip / 2
		}
		w.run(5 * time.Second)
		w.machines[0].delay += 120 * ms
		w.machines[3].loss = 0.1
		w.machines[5].flush = 90 * ms
		w.machines[8].flush = time.Second
		w.run(2 * time.Second)
		if left := w.leads(0, 3, 5, 8); left > 0 {
			t.Fatalf("with round trips of %v, the sick hosts still lead %d groups", roundTrip, left)
		}
		w.run(time.Minute)
		w.expectMoves(12, "while four hosts were sick")
		for group, leader := range w.leaders {
			for index, n := range w.Group(group) {
				if told := w.machineOf(group, leader).sick[[2]int{group, index}]; told != slices.Contains([]int{0, 3, 5, 8}, n.Host) {
					t.Errorf("the leader of group %d has been told %v of host %d", group, told, n.Host)
				}
			}
		}
		for _, m := range w.machines {
			m.delay = roundTrip / 2
			m.loss = 0
			m.flush = ms
		}
		w.run(5 * time.Second)
		w.expectMoves(24, "once they were well")
		for _, m := range w.machines {
			for node, sick := range m.sick {
				if sick {
					t.Errorf("host %d still takes node %v for sick", m.id, node)
				}
			}
		}
	}
}

func TestNoiseMovesNoLeader(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 3)
	w.each = func() {
		for _, m := range w.machines {
			m.delay = time.Duration(w.rand.ExpFloat64() * float64(4*ms))
			m.flush = time.Duration(w.rand.ExpFloat64() * float64(15*ms))
			m.loss = w.rand.Float64() / 100
		}
		// Every two seconds one host has a bad third of a second.
		if w.now%(2*time.Second) < 300*ms {
			m := w.machines[int(w.now/(2*time.Second))%hosts]
			m.delay = 500 * ms
			m.flush = 500 * ms
			m.loss = 0.5
		}
	}
	w.run(10 * time.Minute)
	w.expectMoves(0, "on a noisy network")
}

func TestHostsThatAreStarvedInTurnKeepTheirLeaders(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 5)
	w.each = func() {
		for _, m := range w.machines {
			m.jitter = time.Duration(w.rand.ExpFloat64() * float64(40*ms))
			m.delay = ms
		}
		w.machines[int(w.now/(2*time.Second))%hosts].delay = 100 * ms
	}
	w.run(2 * time.Minute)
	w.expectMoves(0, "on starved machines")
}

func TestNoiseDoesNotCureASickHost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 5)
	w.machines[0].delay = 120 * ms
	w.run(5 * time.Second)
	for _, m := range w.machines {
		m.jitter = 100 * ms
	}
	w.run(time.Minute)
	w.expectMoves(1, "once the others were noisy")
}

func TestWhatAilsEveryHostMovesNoLeader(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 5)
	for _, m := range w.machines {
		m.delay = 60 * ms
		m.flush = 200 * ms
		m.loss = 0.1
	}
	w.run(time.Minute)
	w.expectMoves(0, "with all hosts slow")
}

func TestAHostThatKeepsRelapsingIsTrustedLessAndLess(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 5)
	// It is slow only while it leads, which is the worst case.
	w.each = func() { w.machines[0].delay = ms + time.Duration(w.leads(0))*120*ms }
	w.run(10 * time.Minute)
	// Its first recovery takes 3 s, and the ninth would end after more than ten minutes.
	if len(w.moves) > 1+2*8 || w.leads(0) > 0 {
		t.Errorf("the lead moved at %v", w.moves)
	}
}

func TestTheFirstNodeIsNotHandedALeadThatItCouldNotUse(t *testing.T) {
	t.Parallel()
	for name, ail := range map[string]func(w *world){
		"its flushes take a second": func(w *world) { w.machines[0].flush = time.Second },
		"they did, and it has not flushed since": func(w *world) {
			w.machines[0].flush = time.Second
			w.run(2 * step)
			w.machines[0].flush = 0
		},
		"it reaches only the leader": func(w *world) {
			for index := 2; index < 5; index++ {
				w.cut[[2]int{0, w.machineOf(0, index).id}] = true
			}
		},
		"it misses one follower": func(w *world) { w.cut[[2]int{0, w.machineOf(0, 4).id}] = true },
		"it is about to stop":    func(w *world) { w.machines[0].advisor.Leaving = true },
	} {
		w := newWorld(t, 10, 5)
		w.elect(0, 1)
		ail(w)
		w.run(time.Minute)
		w.expectMoves(0, name)
	}
}

func TestAFirstNodeThatLosesTheLeadForNoVisibleReasonMustWait(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 5)
	w.machines[0].losesLead = true
	w.elect(0, 2)
	w.run(30 * time.Second)
	w.expectMoves(1, "in half a minute")
}

func TestALeadThatWasPlacedStaysUntilTheNextElection(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 5)
	w.machines[0].advisor.Placed(w.now, 0, 1)
	w.elect(0, 1)
	w.run(time.Minute)
	w.expectMoves(0, "after it was placed")
	w.elect(0, 2)
	w.run(5 * time.Second)
	if w.leaders[0] != 0 {
		t.Errorf("node %d leads", w.leaders[0])
	}
}

func TestLeadersLeaveAHostThatClientsDoNotReach(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{step, 500 * ms, time.Second} {
		w := newWorld(t, 30, 5)
		w.machines[0].idle = true
		began := w.now
		follower := w.machineOf(0, 3)
		waits := false
		w.each = func() {
			if w.leaders[0] == 0 && (w.now-began)%timeout == 0 {
				waits = follower.table.Referrals.Doubted(0)
				follower.table.Referrals.Refer(0)
			}
		}
		w.run(2*time.Second + 2*step)
		if w.leads(0) > 0 || w.leaders[0] != 3 || timeout == time.Second && !waits {
			t.Fatalf("with a timeout of %v, it leads %d groups, node %d has the first, and the last client waited: %v", timeout, w.leads(0), w.leaders[0], waits)
		}
		w.run(10 * time.Minute)
		w.expectMoves(3, "with no sign of a client")
		w.machines[0].idle = false
		w.each = func() {}
		w.machines[0].table.Referrals.Visit()
		w.run(time.Minute)
		w.expectMoves(6, "after a client came")
	}
}

func TestOneMisconfiguredClientMakesNoLeaderWander(t *testing.T) {
	t.Parallel()
	// The client ignores redirects, and asks some follower ten times a second.
	pester := func(w *world) {
		w.each = func() { w.machineOf(0, (w.leaders[0]+1)%5).table.Referrals.Refer(0) }
	}
	w := newWorld(t, 10, 5)
	pester(w)
	w.run(time.Minute)
	w.expectMoves(0, "beside other clients")
	if w.machineOf(0, 1).table.Referrals.Doubted(0) {
		t.Error("redirects wait, though the leader has clients")
	}

	// With no other client, this looks like a leader that cannot be reached. Only a minority can be that.
	for _, m := range w.machines {
		m.idle = true
	}
	w.run(30 * time.Second)
	if w.terms[0] > 2 {
		t.Errorf("with no other client, leaders moved at %v", w.moves)
	}
}

func TestTryingAFollowerByHandMovesNoLeader(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 5)
	w.machines[0].idle = true
	w.run(15 * time.Second)
	for _, pause := range []time.Duration{time.Second, 3 * time.Second, time.Second, 3 * time.Second} {
		w.machineOf(0, 1).table.Referrals.Refer(0)
		w.run(pause)
	}
	w.expectMoves(0, "after four redirects")
}

func TestAnUnansweredProbeMovesLeadersOnlyIfClientsAreHeardElsewhere(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 5)
	for _, m := range w.machines {
		m.idle = true
	}
	w.each = w.machineOf(0, 2).table.Referrals.Visit
	w.run(10 * time.Second)
	w.expectMoves(0, "while an idle client refreshed its slot map")

	w = newWorld(t, 10, 5)
	for _, m := range w.machines {
		m.idle = true
	}
	w.each = w.machines[0].table.Referrals.Miss
	w.run(10 * time.Second)
	w.expectMoves(0, "when all clients had died")
	w.machineOf(0, 2).table.Referrals.Visit()
	w.run(3 * step)
	if w.leaders[0] != 2 {
		t.Errorf("node %d leads, and a client has asked node 2 for the slot map", w.leaders[0])
	}
}
