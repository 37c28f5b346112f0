package sealmodel

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	walks = flag.Int64("walks", 10_000, "how many walks each whole rule takes")
	first = flag.Int64("first", 0, "the seed of the first walk")
)

const steps = 400

func newWorld(f flaw, oldDisks int) *world {
	w := &world{flaw: f, oldDisks: oldDisks, entries: make([]entry, 1, 64), drawn: nodes}
	for n := range w.node {
		w.node[n].sure = true
		w.host[n] = host{process: w.draw(), hasMemory: true, isRegistered: true, register: register{id: n + 1, peers: [nodes]int{1, 2, 3, 4, 5}}}
	}
	return w
}

// walker has the weights that one walk has drawn.
type walker struct {
	*world
	*rand.Rand
	campaigns, proposals, restarts, shuffles int // of 100 steps
	clean, reboots, backs, wipes             int // of 8 restarts
	questions, roundLength, mostUnsure       int
	stubbornFrom                             int
	side                                     int  // of the partition
	isCut                                    bool // node 0 seldom reaches node 1 when it asks
}

// walk gives the invariant that a seed's walk breaks, if any. Even seeds leap.
func (w *world) walk(seed int64) string {
	r := rand.New(rand.NewPCG(uint64(seed), 0))
	w.isImpatient = seed%4 >= 2 && (w.flaw == none || w.flaw == waived)
	if seed%2 == 0 {
		w.leap(r)
		return w.brokenSeal()
	}
	k := walker{world: w, Rand: r, campaigns: 1 + r.IntN(6), proposals: 2 + r.IntN(15), restarts: 1 + r.IntN(20), shuffles: r.IntN(8),
		clean: r.IntN(10), reboots: 3 + r.IntN(7), backs: 1 + r.IntN(7), wipes: r.IntN(3) * r.IntN(3),
		questions: 1 + r.IntN(10), roundLength: 3 + r.IntN(10), mostUnsure: 1 + r.IntN(nodes), stubbornFrom: r.IntN(steps / 2), isCut: r.IntN(2) == 0}
	for i := range steps {
		k.runHosts(i)
		k.runNodes(i)
		if i%100 == 99 || w.stale {
			if name := w.broken(); name != "" {
				return name
			}
		}
	}
	return ""
}

func (k *walker) reaches(a, b int) bool { return k.side>>a&1 == k.side>>b&1 }

// runHosts lets hosts start and register. From a random step on, node 0 is slow at that.
func (k *walker) runHosts(step int) {
	for n := range k.host {
		switch h := &k.host[n]; {
		case h.phase == linked:
		case h.phase == stopped:
			if k.IntN(8) == 0 {
				k.start(n)
			}
		case n == 0 && step >= k.stubbornFrom && k.old&1 != 0 && k.isCut:
			if referee := k.IntN(nodes); k.old>>referee&1 != 0 || referee == 1 {
				k.ask(n, referee)
			} else if k.IntN(30) == 0 {
				k.endRound(n)
			}
		default:
			for i := k.IntN(k.questions + 1); i > 0 && h.phase != linked; i-- {
				if referee := k.IntN(nodes); k.IntN(k.roundLength) == 0 {
					k.endRound(n)
				} else if k.reaches(n, referee) && (!k.isCut || n != 0 || referee != 1 || k.old&1 != 0) {
					k.ask(n, referee)
				}
			}
		}
	}
}

// runNodes makes node 0 stubborn from a random step on: it then hears only replies, and reaches mostly unsure nodes.
func (k *walker) runNodes(step int) {
	n, m := k.IntN(nodes), k.IntN(nodes)
	for try := 0; try < 8 && k.node[m].role == follower; try++ {
		m = k.IntN(nodes)
	}
	reaches := k.reaches(n, m)
	isStubborn := step >= k.stubbornFrom && k.node[0].role != follower
	if isStubborn && m == 0 {
		reaches = !k.node[n].sure || k.IntN(8) == 0
	}
	switch p := k.IntN(100); {
	case p < k.proposals:
		k.propose(m)
	case isStubborn && n == 0:
	case p < k.proposals+k.restarts:
		k.restart(n)
	case p < k.proposals+k.restarts+k.shuffles:
		k.side = k.IntN(1<<nodes) & k.IntN(1<<nodes) & k.IntN(1<<nodes)
	case k.host[n].phase != linked:
	case p < k.proposals+k.restarts+k.shuffles+k.campaigns:
		k.campaign(n)
	case p >= 98:
		k.accept(n, k.IntN(len(k.entries)))
	case reaches && k.node[m].role == candidate:
		k.vote(n, m)
		if k.IntN(2) == 0 {
			k.propose(m)
		}
	case reaches && k.node[m].role == leader:
		k.accept(n, k.node[m].log)
		k.rejoin(n)
	}
}

func (k *walker) restart(n int) {
	unsure := 0
	for m := range k.node {
		if !k.node[m].sure && m != n {
			unsure++
		}
	}
	if unsure >= k.mostUnsure {
		return
	}
	h, isClean := &k.host[n], k.IntN(8) < k.clean
	for referee := range nodes {
		if isClean && h.phase == linked && k.reaches(n, referee) {
			k.ask(n, referee)
		}
	}
	k.stop(n, isClean)
	if k.IntN(8) < k.reboots {
		k.reboot(n)
	}
	if k.IntN(8) < k.wipes {
		k.goBack(n, disk{blank: true})
	} else if k.IntN(8) < k.backs {
		d := h.copies[len(h.copies)-1-min(k.IntN(len(h.copies)), k.IntN(5))]
		// A copy may also be from any moment at which the node ran.
		if term, log := k.IntN(k.node[n].term+1), k.IntN(len(k.entries))*k.IntN(2); k.IntN(8) >= k.clean && k.entries[log].term <= term {
			d = disk{term: term, log: log}
		}
		k.goBack(n, d)
	}
	if k.IntN(4) > 0 {
		k.start(n)
	}
}

// search takes walks side by side. It counts those that fail and the seals that count, and describes one failure.
func search(f flaw, oldDisks int) (failures, seals int64, example string) {
	var next atomic.Int64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := next.Add(1); seed <= *walks; seed = next.Add(1) {
				w := newWorld(f, oldDisks)
				broken := w.walk(*first + seed)
				mu.Lock()
				if seals += int64(w.counted); broken != "" {
					failures++
					example = fmt.Sprintf("seed %d breaks %s", *first+seed, broken)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return failures, seals, example
}

func TestTheWholeRuleHolds(t *testing.T) {
	for oldDisks := range minority + 1 {
		t.Run(fmt.Sprint(oldDisks), func(t *testing.T) {
			failures, seals, example := search(none, oldDisks)
			if t.Logf("%d of %d walks fail, and %d seals count", failures, *walks, seals); failures > 0 || seals == 0 {
				t.Error(example)
			}
		})
	}
}

var searchesFlaws = flag.Bool("flaws", false, "count the walks in which each flaw shows, in place of replaying one")

func TestEachWeakerRuleFails(t *testing.T) {
	for name, c := range map[string]struct {
		flaw     flaw
		oldDisks int
		seed     int64
	}{
		"twoReferees":    {twoReferees, 2, 999976},
		"byWitness":      {byWitness, 2, 1000000},
		"unsealed":       {unsealed, 2, 999948},
		"startOnDisk":    {startOnDisk, 2, 1000000},
		"anyRegister":    {anyRegister, 2, 2998},
		"sameRegister":   {sameRegister, 2, 900760},
		"oneRound":       {oneRound, 2, 398200},
		"noMerge":        {noMerge, 2, 993374},
		"unflushed":      {unflushed, 2, 999120},
		"waived":         {waived, 2, 34662},
		"smallerQuorum2": {smallerQuorum, 2, 998941},
		"smallerQuorum1": {smallerQuorum, 1, 999949},
		"blanksAreFree1": {blanksAreFree, 1, 938829},
		"blanksAreFree0": {blanksAreFree, 0, 999921},
	} {
		t.Run(name, func(t *testing.T) {
			if *searchesFlaws {
				failures, _, example := search(c.flaw, c.oldDisks)
				t.Logf("%d of %d walks fail; %s", failures, *walks, example)
			} else if newWorld(c.flaw, c.oldDisks).walk(c.seed) == "" {
				t.Error("its walk breaks nothing")
			}
		})
	}
}
