package sealmodel

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"instep/internal/engine/process/freshness/evidence"
)

// This file walks a node that arms no witness through kills, reboots, snapshots, a second computer, and changes of its referees.

// loneFlaw is a part of that rule that is left out.
type loneFlaw int

const (
	whole        loneFlaw = iota
	unheard               // outputs wait for no referee
	noContest             // a referee does not note a start
	noOthers              // former referees are not asked
	unheardIsNew          // any disk that knows of no referee may be a new host's
)

type loneDisk struct {
	log      int // an index into parents
	wasHeard bool
}

type computer struct {
	loneDisk
	hasWitness bool
}

type keeper struct {
	log         int // 0 if it has none
	isContested bool
}

type lone struct {
	*rand.Rand
	flaw      loneFlaw
	parents   []int // of each flush
	confirmed int
	computers [2]computer
	snapshots []loneDisk
	keepers   []keeper // all that have ever been referees
	referees  []int
	mayChange bool
	isOneSet  bool // the referees are its group; otherwise each is a panel

	// These are the running process's.
	on        *computer
	isNoted   bool
	hasBooted bool
	said      map[int]evidence.Testimony
	heard     map[int]bool // of the last flush
}

func (l *lone) holds(log, flush int) bool {
	for log > flush {
		log = l.parents[log]
	}
	return log == flush
}

func (l *lone) panels() [][]int {
	if l.isOneSet {
		return [][]int{l.referees}
	}
	return slices.Collect(slices.Chunk(l.referees, 1))
}

func (l *lone) ask(referee int) {
	k := &l.keepers[referee]
	l.said[referee] = evidence.Testimony{Knows: k.log > 0, Refutes: !l.holds(l.on.log, k.log), Booted: true, Contests: k.isContested}
	k.isContested = k.isContested || l.isNoted && l.flaw != noContest
}

func (l *lone) decide() {
	e := evidence.Log{Panels: l.panels(), Said: l.said, HasWitness: l.on.hasWitness, IsNoted: l.isNoted, WasHeard: l.on.wasHeard}
	// Once machines have joined, only an empty disk may be a new host's. That is the rule for a replacement, and a founder's is stricter.
	hasRun := l.on.log > 0 || l.on.hasWitness
	e.WasHeard = e.WasHeard || len(l.keepers) > len(l.referees) && hasRun && l.flaw != unheardIsNew
	for other := range l.keepers {
		if !slices.Contains(l.referees, other) && l.flaw != noOthers {
			e.Others = append(e.Others, other)
		}
	}
	if e.Verdict() == evidence.Intact {
		l.hasBooted, l.on.hasWitness = true, true
		l.flush()
	} else if e.MustBeNoted() {
		l.isNoted = true
		clear(l.said)
	}
}

func (l *lone) flush() {
	l.parents = append(l.parents, l.on.log)
	l.on.log, l.heard = len(l.parents)-1, map[int]bool{}
}

func (l *lone) tell(referee int) {
	if _, has := l.said[referee]; !has {
		l.ask(referee)
	}
	if l.said[referee].Refutes {
		l.on = nil
		return
	}
	l.keepers[referee], l.heard[referee], l.on.wasHeard = keeper{log: l.on.log}, true, true
}

// rest is what happens while no process runs, and the next start.
func (l *lone) rest() {
	c := &l.computers[l.IntN(2)]
	switch l.IntN(8) {
	case 0:
		c.hasWitness = false
	case 1:
		*c = computer{loneDisk: l.snapshots[len(l.snapshots)-1-min(l.IntN(len(l.snapshots)), l.IntN(4))]}
	case 2:
		if l.mayChange && len(l.keepers) < 5 { // a machine joins, or the node moves
			l.referees[l.IntN(2)], l.keepers = len(l.keepers), append(l.keepers, keeper{})
		}
	default:
		l.on, l.isNoted, l.hasBooted, l.said = c, !c.hasWitness, false, map[int]evidence.Testimony{}
	}
}

// step reports false if the node confirms a flush that lacks an earlier one which it has confirmed.
func (l *lone) step() bool {
	switch p := l.IntN(12); {
	case l.on == nil:
		l.rest()
	case p == 0:
		l.snapshots, l.on = append(l.snapshots, l.on.loneDisk), nil
	case !l.hasBooted && p < 6:
		if referee := l.IntN(len(l.keepers)); slices.Contains(l.referees, referee) || l.flaw != noOthers {
			l.ask(referee)
		}
	case !l.hasBooted:
		l.decide()
	case p < 3:
		l.flush()
	case p < 7:
		l.tell(l.referees[l.IntN(len(l.referees))])
	case evidence.IsHeard(l.panels(), l.heard) || l.flaw == unheard:
		if !l.holds(l.on.log, l.confirmed) {
			return false
		}
		l.confirmed = l.on.log
	}
	return true
}

// walkAlone gives how many walks fail, and how many confirm anything. A group of 1 has two neighbours.
func walkAlone(f loneFlaw, replicas int) (failures, served int64) {
	for seed := range *walks / 2 {
		l := &lone{Rand: rand.New(rand.NewPCG(uint64(*first+seed), 1)), flaw: f, parents: []int{0}, snapshots: []loneDisk{{}}, isOneSet: replicas > 1}
		l.computers[0].hasWitness, l.keepers = true, make([]keeper, max(replicas-1, 2))
		for referee := range l.keepers {
			l.referees = append(l.referees, referee)
		}
		l.mayChange = replicas == 1 && seed%2 == 0
		for range steps {
			if !l.step() {
				failures++
				break
			}
		}
		served += int64(min(l.confirmed, 1))
	}
	return failures, served
}

func TestANodeWithoutAWitnessLosesNothingThatItHasConfirmed(t *testing.T) {
	for _, replicas := range []int{1, 3, 4, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			if failures, served := walkAlone(whole, replicas); failures > 0 || served == 0 {
				t.Errorf("%d of %d walks fail, and %d confirm anything", failures, *walks/2, served)
			}
		})
	}
}

func TestEachWeakerRuleForSuchANodeFails(t *testing.T) {
	flaws := map[string]loneFlaw{"unheard": unheard, "noContest": noContest, "noOthers": noOthers, "unheardIsNew": unheardIsNew}
	for _, name := range slices.Sorted(maps.Keys(flaws)) {
		failures, _ := walkAlone(flaws[name], 1)
		if t.Logf("%s: %d of %d walks fail", name, failures, *walks/2); failures == 0 {
			t.Fail()
		}
	}
}
