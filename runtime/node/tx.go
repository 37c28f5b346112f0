package node

import (
	"instep/internal/engine/disk/record"
	"instep/runtime/digest"
	"instep/runtime/wire"
)

// Tx is one attempt at a step. During recovery it gives the recorded choices
// and answers instead, and drops outputs.
type Tx struct {
	// Rec is the node's recording. A step appends to it the value that it picked.
	Rec []byte

	chain   uint64
	changed Vars
	dirty   bool
	refused bool   // some resource has been, since the node was last idle
	touched uint64 // resources, by bit
	takes   []take
	effects []effect
	outs    []Output
	bodies  []byte
	body    span    // the body that Compose last saw
	sizes   []int32 // of the bodies in runs of replies
	sequel  sequel

	points  []point // the first depth of them have been passed in this attempt
	depth   int
	chosen  int // for Branch
	process int // for Offers
	dice    dice

	awaitsWrite bool // a Supplied resource wants its write before the next step

	call   record.Call // the last that was recorded or replayed, if it is known
	batch  batch
	in     wire.Reader
	replay *wire.Reader
	node   *Node
}

type span struct{ from, to int }

// point is a choice point with n alternatives, of which i have been tried.
type point struct {
	i, n  int
	first int  // the alternative that is tried first; Pick and Either only
	mark  mark // Either only
}

// alternative is the one that is being tried.
func (p *point) alternative() int {
	if at := p.first + p.i; at < p.n {
		return at
	}
	return p.first + p.i - p.n
}

// undrawn is point.first until the dice have been thrown for it.
const undrawn = -1

// mark is a place in an attempt to go back to.
type mark struct {
	rec, takes, effects, outs, bodies int
	chain                             uint64
	changed                           Vars
	dirty                             bool
}

// Mix folds x into the node's digest chain.
func (tx *Tx) Mix(x uint64) { tx.chain = digest.Mix(tx.chain, x) }

// Changed says that the step changed these variables, and wakes their readers.
// A step that changes no variable, label or resource is not recorded, so call it
// for every write, except perhaps one that stores the value already there.
func (tx *Tx) Changed(v Vars) { tx.changed |= v }

// Dirty says that the step wrote a durable variable.
func (tx *Tx) Dirty() { tx.dirty = true }

// Replay is nil, except during recovery. Then a step reads from it the value
// that it picked, in place of calling Pick and appending to Rec.
func (tx *Tx) Replay() *wire.Reader { return tx.replay }

// Pick chooses one of n elements, counted from 0. It gives -1 if n is 0.
func (tx *Tx) Pick(n int) int {
	if n == 0 {
		return -1
	}
	p := tx.choose(n)
	if p.first == undrawn {
		p.first = tx.dice.below(n)
	}
	return p.alternative()
}

// Either chooses and records one of n branches. The result at is for Retry.
func (tx *Tx) Either(n int) (branch, at int) {
	if tx.replay != nil {
		return int(min(tx.replay.Uint(), uint64(n))), 0
	}
	p := tx.choose(n)
	if p.first == undrawn {
		p.first = tx.dice.firstBranch(n)
	}
	tx.setMark(&p.mark)
	return tx.branch(p), tx.depth - 1
}

// Branch is the branch that the scheduler has chosen, in a step that has Role.Branches.
func (tx *Tx) Branch() int {
	if tx.chosen == record.NoBranch {
		return int(tx.replay.Byte())
	}
	return tx.chosen
}

// Retry is a faster way to fail inside a branch than returning false. The step
// must have undone its writes since Either. Retry gives the branch to run next,
// which may be the same one with other choices inside it, or n if none is left;
// then the step returns false. During recovery it gives a number above any branch.
func (tx *Tx) Retry(at int) (branch int) {
	if tx.replay != nil {
		return 1 << 30
	}
	p := &tx.points[at]
	if !tx.advance(at) {
		tx.depth = at
		return p.n
	}
	tx.depth = at + 1
	tx.rewind(&p.mark)
	return tx.branch(p)
}

func (tx *Tx) branch(p *point) int {
	b := p.alternative()
	tx.Rec = wire.AppendUint(tx.Rec, uint64(b))
	return b
}

// choose passes a choice point with n > 0 alternatives.
func (tx *Tx) choose(n int) *point {
	d := tx.depth
	tx.depth++
	// A point changes its size between two tries only if it depends on a nonce.
	if d == len(tx.points) || tx.points[d].n != n {
		if d == cap(tx.points) {
			tx.points = append(tx.points, point{})
		}
		tx.points = tx.points[:d+1]
		p := &tx.points[d]
		p.i = 0
		p.n = n
		p.first = undrawn
	}
	return &tx.points[d]
}

// advance moves to the next alternative of the last choice point that has one,
// ignoring the first floor points.
func (tx *Tx) advance(floor int) bool {
	for d := len(tx.points) - 1; d >= floor; d-- {
		if p := &tx.points[d]; p.i+1 < p.n {
			p.i++
			tx.points = tx.points[:d+1]
			return true
		}
	}
	tx.points = tx.points[:floor]
	return false
}

func (tx *Tx) setMark(m *mark) {
	tx.sequel.to = nil
	m.rec = len(tx.Rec)
	m.takes = len(tx.takes)
	m.effects = len(tx.effects)
	m.outs = len(tx.outs)
	m.bodies = len(tx.bodies)
	m.chain = tx.chain
	m.changed = tx.changed
	m.dirty = tx.dirty
}

func (tx *Tx) rewind(m *mark) {
	for _, t := range tx.takes[m.takes:] {
		t.undo()
		tx.refused = true
		tx.call = record.Call{}
	}
	// One to a statement, Go stores only the lengths.
	tx.Rec = tx.Rec[:m.rec]
	tx.takes = tx.takes[:m.takes]
	tx.effects = tx.effects[:m.effects]
	tx.outs = tx.outs[:m.outs]
	tx.sequel.to = nil
	tx.bodies = tx.bodies[:m.bodies]
	tx.chain = m.chain
	tx.changed = m.changed
	tx.dirty = m.dirty
}
