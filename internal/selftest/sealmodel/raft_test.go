package sealmodel

import "math/bits"

const nodes, minority = 5, 2

const (
	follower = iota
	candidate
	leader
)

// flaw is a part of a rule that is left out.
type flaw int

const (
	none          flaw = iota
	twoReferees        // two of four are enough
	byWitness          // a start with a witness is not registered
	unsealed           // nor is one without a seal
	startOnDisk        // its id is stored in the seal, so that a start can be repeated
	anyRegister        // a register vouches although the seal does not name it
	sameRegister       // a register keeps its id although its seal has not counted
	oneRound           // answers from different moments are added up
	noMerge            // a host whose seal counts takes over no starts from its referees
	unflushed          // a host that waits keeps the starts that it hears of only in memory
	waived             // an operator lets a host link with two referees, however many disks may go back
	smallerQuorum      // one unsure node fewer makes a quorum
	blanksAreFree      // a quorum may have one more blank node
)

// An entry stands for the whole log that ends in it. Entry 0 is the empty log.
type entry struct {
	parent, length, term, at int
	committed                bool
	acks                     replies
}

// replies is three sets of nodes.
type replies struct{ all, sure, blank uint8 }

type node struct {
	term, log, role int
	born, asked     int // the count of boots at its own, and at its campaign; "at >= born" stands for "names its nonce"
	sure, blank     bool
	votes           replies
}

type world struct {
	flaw        flaw
	oldDisks    int
	isImpatient bool // see linkEarly
	node        [nodes]node
	host        [nodes]host
	entries     []entry
	boots       int
	drawn       int
	// The nodes that have gone back, or been wiped, and have not been sure since.
	old, wiped uint8
	counted    int  // seals
	stale      bool // one of those was not its host's last word
}

func count(set uint8) int { return bits.OnesCount8(set) }

// quorum is Quorum in Group.tla.
func (w *world) quorum(r replies) bool {
	absent, blanks := nodes-count(r.all), count(r.blank)
	if w.flaw == smallerQuorum {
		absent = max(absent-1, 0)
	} else if w.flaw == blanksAreFree && absent > 0 {
		blanks = max(blanks-1, 0)
	}
	return count(r.sure) > minority || absent == 0 && blanks <= minority || absent+blanks+w.oldDisks <= minority
}

func (w *world) reply(n int, r *replies) {
	r.all |= 1 << n
	if w.node[n].sure {
		r.sure |= 1 << n
	} else if w.node[n].blank {
		r.blank |= 1 << n
	}
}

func (w *world) isPrefix(a, b int) bool {
	for w.entries[b].length > w.entries[a].length {
		b = w.entries[b].parent
	}
	return a == b
}

func (w *world) answers(n, madeAt int) bool { return w.node[n].sure || madeAt >= w.node[n].born }

func (w *world) campaign(n int) {
	x := &w.node[n]
	x.term, x.role, x.asked, x.votes = x.term+1, candidate, w.boots, replies{}
	w.reply(n, &x.votes)
}

func (w *world) vote(n, c int) {
	x, y := &w.node[n], &w.node[c]
	mine, theirs := &w.entries[x.log], &w.entries[y.log]
	if y.term > x.term && w.answers(n, y.asked) && (theirs.term > mine.term || theirs.term == mine.term && theirs.length >= mine.length) {
		x.term, x.role = y.term, follower
		w.reply(n, &y.votes)
	}
}

func (w *world) propose(n int) {
	x := &w.node[n]
	if x.role == leader || x.role == candidate && w.quorum(x.votes) {
		w.entries = append(w.entries, entry{parent: x.log, length: w.entries[x.log].length + 1, term: x.term, at: w.boots})
		x.role, x.log = leader, len(w.entries)-1
		w.acknowledge(n, x.log)
	}
}

func (w *world) accept(n, s int) {
	x, e := &w.node[n], &w.entries[s]
	if s == 0 || e.term < x.term || x.role == leader && e.term == x.term || !w.answers(n, e.at) {
		return
	}
	x.term, x.role = e.term, follower
	if !w.isPrefix(s, x.log) {
		x.log = s
	}
	for l := range w.node {
		if w.node[l].role == leader && w.node[l].term == e.term {
			w.acknowledge(n, s)
		}
	}
}

func (w *world) acknowledge(n, s int) {
	for term := w.entries[s].term; w.entries[s].term == term; s = w.entries[s].parent {
		if e := &w.entries[s]; w.answers(n, e.at) {
			w.reply(n, &e.acks)
			e.committed = e.committed || w.quorum(e.acks)
		}
	}
}

func (w *world) rejoin(n int) {
	x := &w.node[n]
	for s := x.log; s != 0 && !x.sure; s = w.entries[s].parent {
		if e := &w.entries[s]; e.committed && e.term == x.term && e.at >= x.born {
			w.becomeSure(n)
		}
	}
}

func (w *world) becomeSure(n int) {
	w.node[n].sure, w.node[n].blank = true, false
	w.old &^= 1 << n
	w.wiped &^= 1 << n
}

// broken names the first invariant that does not hold, or is empty.
func (w *world) broken() string {
	for i := range w.entries {
		a := &w.entries[i]
		for j := range w.entries {
			if b := &w.entries[j]; a.term == b.term && i < j && !w.isPrefix(i, j) {
				return "OneLeaderPerTerm"
			} else if a.committed && b.term > a.term && !w.isPrefix(i, j) {
				return "NothingCommittedIsLost"
			}
		}
		behind := 0
		for n := range w.node {
			if w.node[n].sure && w.node[n].term < a.term {
				behind++
			}
		}
		if a.committed && behind > minority {
			return "NoStaleRead"
		}
	}
	return w.brokenSeal()
}

func (w *world) brokenSeal() string {
	if w.stale {
		return "NoOldSealCounts"
	}
	return ""
}
