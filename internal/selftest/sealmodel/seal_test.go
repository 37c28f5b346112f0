package sealmodel

import "instep/internal/engine/process/freshness/evidence"

const (
	linked  = iota // the host runs, and takes part
	held           // it runs, and has no links until its start is registered
	waiting        // it has a seal and no register, and has not booted
	stopped
)

type register struct {
	id     int
	starts [nodes]uint64
	peers  [nodes]int // the ids of theirs
}

type seal struct {
	exists, sure bool
	earlier      uint64
	referees     [nodes]int
	register
	linkings int // of its host so far; only the invariant reads it
}

type disk struct {
	term, log int
	blank     bool
	seal      seal
}

type extract struct {
	process int
	register
}

type host struct {
	phase, process  int
	startID         uint64
	hasMemory       bool
	isRegistered    bool
	register        // in memory
	seal            seal
	copies          []disk
	round, answered [nodes]extract
	linkings        int
}

func (w *world) draw() int {
	w.drawn++
	return w.drawn
}

func (w *world) copyDisk(n int) {
	h, x := &w.host[n], &w.node[n]
	h.copies = append(h.copies, disk{x.term, x.log, x.blank, h.seal})
}

func (w *world) stop(n int, isClean bool) {
	h := &w.host[n]
	if isClean && h.phase == linked && h.isRegistered {
		h.seal, h.isRegistered = seal{true, w.node[n].sure, h.starts[n], h.peers, h.register, h.linkings}, false
	}
	h.phase, w.node[n].role = stopped, follower
	w.copyDisk(n)
}

func (w *world) reboot(n int) {
	w.host[n].hasMemory, w.host[n].isRegistered, w.node[n].sure = false, false, false
}

// goBack gives a stopped node another disk, if the faults that are tolerated allow that.
func (w *world) goBack(n int, d disk) {
	old, wiped := w.old|1<<n, w.wiped&^(1<<n)
	if d.blank {
		old, wiped = w.old&^(1<<n), w.wiped|1<<n
	}
	if count(old|wiped) <= minority && count(old) <= w.oldDisks {
		x := &w.node[n]
		x.term, x.log, x.blank, x.sure, w.host[n].seal = d.term, d.log, d.blank, false, d.seal
		w.old, w.wiped = old, wiped
	}
}

func (w *world) link(n int, isRegistered bool) {
	h := &w.host[n]
	h.phase, h.seal, h.hasMemory, h.isRegistered = linked, seal{}, true, isRegistered
	h.linkings++
}

func (w *world) start(n int) {
	h, x := &w.host[n], &w.node[n]
	if h.startID>>63 != 0 {
		return
	}
	w.boots++
	x.born, h.phase, h.process = w.boots, held, w.draw()
	h.round, h.answered = [nodes]extract{}, [nodes]extract{}
	switch {
	case h.hasMemory:
		h.seal, h.isRegistered = seal{}, h.isRegistered || w.flaw == byWitness && x.sure
	case h.seal.exists:
		h.phase, h.register = waiting, h.seal.register
	default:
		h.register, h.hasMemory, h.isRegistered = register{id: w.draw()}, true, w.flaw == unsealed
	}
	if h.isRegistered {
		w.link(n, true)
		return
	}
	h.startID = max(h.startID<<1, 1)
	if w.flaw == startOnDisk && h.phase == waiting {
		h.seal.earlier |= h.startID
		w.copyDisk(n)
	}
}

func (w *world) ask(n, referee int) {
	h, r := &w.host[n], &w.host[referee]
	if n == referee || r.phase == stopped {
		return
	}
	if h.phase != linked || !h.isRegistered {
		r.starts[n] |= h.startID
	}
	r.peers[n], h.peers[referee] = h.id, r.id
	h.starts[n] |= r.starts[n]
	if r.phase == waiting && w.flaw != unflushed {
		r.seal.register = r.register
	}
	h.round[referee] = extract{r.process, r.register}
}

func (w *world) endRound(n int) {
	h := &w.host[n]
	said, vouching, heard := map[int]evidence.Ballot{}, 0, h.starts
	for referee := range h.round {
		e := &h.round[referee]
		if e.process == 0 {
			continue
		}
		if e.process == h.answered[referee].process || w.flaw == oneRound {
			refutes := e.starts[n]&^(h.seal.earlier|h.startID) != 0
			said[referee] = evidence.Ballot{Vouches: !refutes && (e.id == h.seal.referees[referee] || w.flaw == anyRegister), Refutes: refutes}
			if said[referee].Vouches {
				vouching++
			}
			for k := range heard {
				heard[k] |= e.starts[k]
			}
		}
		h.answered[referee].process, e.process = e.process, 0
	}
	e := evidence.Seal{Groups: []int{0}, Panels: [][]int{refereesOf[n]}, Said: said}
	isQuorum, counts := e.IsQuorum(), e.Verdict() == evidence.Intact
	if w.flaw == twoReferees {
		isQuorum, counts = len(said) >= 2, vouching >= 2
	}
	if !isQuorum {
		w.linkEarly(n, len(said))
		return
	}
	if h.phase == waiting && w.flaw != noMerge {
		h.starts = heard
	}
	if h.phase == waiting && counts {
		w.counted++
		w.stale = w.stale || h.seal.linkings != h.linkings
		if h.seal.sure {
			w.becomeSure(n)
		}
	} else if h.phase == waiting && w.flaw != sameRegister {
		h.id = w.draw()
	}
	w.link(n, true)
}

var refereesOf = [nodes][]int{{1, 2, 3, 4}, {0, 2, 3, 4}, {0, 1, 3, 4}, {0, 1, 2, 4}, {0, 1, 2, 3}}

// linkEarly follows a round that was too small to register a start. A host that waits gives its seal up, as for a trust.
// One that has booted takes part if the number of old disks allows it.
func (w *world) linkEarly(n, told int) {
	switch h := &w.host[n]; {
	case !w.isImpatient || told < 2:
	case h.phase == waiting:
		h.phase, h.seal, h.hasMemory, h.id = held, seal{}, true, w.draw()
	case told >= evidence.ToLink(nodes-1, w.oldDisks) || w.flaw == waived:
		w.link(n, false)
	}
}
