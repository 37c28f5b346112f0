package sealmodel

import "math/rand/v2"

const leaps = 150

// leap is a walk in which no node takes a step of Raft, and one that has links may become sure at any time.
// Each move is a whole restart or round, so it reaches flaws that take four or five disks to go back, one after another.
func (w *world) leap(r *rand.Rand) {
	backs, heals, reboots, halts := 2+r.IntN(5), 2+r.IntN(7), 5+r.IntN(4), 1+r.IntN(5) // of 8
	slowFrom := r.IntN(2 * leaps)                                                      // node 0 then asks one referee at a time
	for i := 0; i < leaps && !w.stale; i++ {
		n := r.IntN(nodes)
		h := &w.host[n]
		isSlow := n == 0 && i >= slowFrom && h.phase == waiting && w.old&1 != 0
		if !isSlow && (h.phase == linked || r.IntN(3) == 0) && (n != 1 || r.IntN(8) == 0) {
			w.leapRestart(n, r, reboots, backs)
		}
		if h.phase == stopped || r.IntN(8) < halts {
			continue
		}
		// Node 1 seldom hears of the true starts of node 0.
		missed := r.IntN(nodes)
		if n == 0 && w.old&1 == 0 && r.IntN(4) > 0 {
			missed = 1
		}
		alsoMissed := n
		if w.isImpatient && r.IntN(2) == 0 {
			alsoMissed = r.IntN(nodes)
		}
		for range 2 {
			for referee := range nodes {
				if referee != missed && referee != alsoMissed && (!isSlow || referee == 1 || w.old>>referee&1 != 0) {
					w.ask(n, referee)
				}
			}
			if h.phase != linked && (!isSlow || r.IntN(8) == 0) {
				w.endRound(n)
			}
		}
		if h.phase == linked && r.IntN(8) < heals {
			w.becomeSure(n)
		}
	}
}

func (w *world) leapRestart(n int, r *rand.Rand, reboots, backs int) {
	h := &w.host[n]
	w.stop(n, r.IntN(8) > 0)
	if r.IntN(8) < reboots {
		w.reboot(n)
	}
	if r.IntN(8) < backs {
		w.goBack(n, h.copies[len(h.copies)-1-min(r.IntN(len(h.copies)), r.IntN(4))])
	}
	w.start(n)
}
