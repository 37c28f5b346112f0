package explore

import (
	"sync"
	"sync/atomic"

	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// A process's step, or a formula, reads a few slots of a state, and has the
// same result in every state that agrees on those. A slot that a step assigns
// counts as read. Which slot is read next depends only on what was read before,
// so a memo can be a decision tree that the evaluator's own reads have grown.
// It has an inner node only where two evaluations first saw different values,
// and each leaf lists all its reads, to be compared in one sweep.
type memo struct {
	tree  atomic.Pointer[tree]
	limit int // of a tree's size; a full tree is replaced by an empty one
}

type tree struct {
	leaves list[leaf]
	edges  table // from an inner node and its slot's value to a node; key 0 leads to the root
	mu     sync.Mutex
	size   int // about its bytes
}

// node is a leaf, or the inner node that was added with that leaf, and the slot that it tests.
type node uint64

const leafBit = 1 << 31

func newNode(leaf, slot uint32) node { return node(leaf+1)<<32 | node(slot) }
func (n node) leaf() uint32          { return uint32(n>>32) - 1 }
func (n node) slot() uint32          { return uint32(n) }
func (n node) inner() bool           { return n != 0 && n&leafBit == 0 }
func (n node) key(id uint32) uint64  { return uint64(n)>>32<<32 | uint64(id) }

// leaf is the result of an action or of a formula.
type leaf struct {
	read     []change // the slots, with the values they had
	outcomes []outcome
	holds    bool
	fork     uint32 // the index in read of the slot that its inner node tests
}

// agreed is the number of l's reads, from the first, that would see the same in ids.
func (l *leaf) agreed(ids []uint32) int {
	for i, r := range l.read {
		if ids[r.slot] != r.id {
			return i
		}
	}
	return len(l.read)
}

// outcome is one successor, as a difference from the state.
type outcome struct {
	changes []change
	hash    uint64 // what it adds to the state's hash
	vars    varSet // the variables it changes
	label   uint32 // for Labelled
	path    *eval.Path
}

// varSet is a set of variables that may have too many members: their indices are taken modulo 64.
type varSet uint64

const allVars = ^varSet(0)

func oneVar(index int) varSet { return 1 << (index % 64) }

// cursor is one worker's use of a memo. The states that a worker visits in a
// row are alike, so the last leaf is often the next one too.
type cursor struct {
	*memo
	last *leaf
	off  bool // the memo is not in use
}

// find gives the result for the state ids, or nil.
func (c *cursor) find(ids []uint32) *leaf {
	if l := c.last; c.off || l != nil && l.agreed(ids) == len(l.read) {
		return l
	}
	t := c.tree.Load()
	n := node(t.edges.get(0))
	for n.inner() {
		n = node(t.edges.get(n.key(ids[n.slot()])))
	}
	if n != 0 {
		if l := t.leaves.at(n.leaf()); l.agreed(ids) == len(l.read) {
			c.last = l
			return l
		}
	}
	return nil
}

// add notes the result of an evaluation that read these slots of ids, in this order.
func (c *cursor) add(ids []uint32, read []uint32, result leaf) {
	result.read = make([]change, len(read))
	for i, slot := range read {
		result.read[i] = change{slot, ids[slot]}
	}
	t := c.tree.Load()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.size > c.limit {
		c.tree.CompareAndSwap(t, &tree{})
		return
	}
	t.size += 128 + 8*len(read) + 96*len(result.outcomes)

	// Any leaf below the last node on the way is as like the new one as any in the tree.
	root := node(t.edges.get(0))
	nearest := root
	for n := root; n.inner(); {
		n = node(t.edges.get(n.key(ids[n.slot()])))
		if n != 0 {
			nearest = n
		}
	}
	if root == 0 {
		t.edges.put(0, uint64(newNode(t.leaves.add(result), leafBit)))
		return
	}
	other := t.leaves.at(nearest.leaf())
	fork := other.agreed(ids)
	if fork == len(other.read) {
		return // another worker was quicker
	} else if fork >= len(read) || read[fork] != other.read[fork].slot {
		panic("explore: two evaluations that saw the same values read different slots")
	}
	result.fork = uint32(fork)
	index := t.leaves.add(result)
	key := uint64(0)
	below := root
	for below.inner() && t.leaves.at(below.leaf()).fork <= result.fork {
		key = below.key(ids[below.slot()])
		below = node(t.edges.get(key))
	}
	added := newNode(index, leafBit)
	if below != 0 {
		split := newNode(index, read[fork])
		t.edges.put(split.key(other.read[fork].id), uint64(below))
		t.edges.put(split.key(ids[read[fork]]), uint64(added))
		added = split
	}
	t.edges.put(key, uint64(added))
}

// tracker lists the slots that one evaluation reads, in the order of their first reading.
type tracker struct {
	of     *vector
	read   []uint32
	marked []bool
	impure bool // the evaluation printed, or looked at something other than the state
}

func (t *tracker) start(of *vector) {
	for _, slot := range t.read {
		t.marked[slot] = false
	}
	t.of = of
	t.read = t.read[:0]
	t.impure = false
}

// Touch implements eval.Watcher.
func (t *tracker) Touch(variable int, key value.Value) {
	x := &t.of.vars[variable]
	from, to := x.first, x.end
	if !key.IsNone() && !x.domain.IsNone() {
		if i := x.domain.Place(key); i >= 0 {
			from, to = from+i, from+i+1
		}
	}
	for slot := from; slot < to; slot++ {
		if !t.marked[slot] {
			t.marked[slot] = true
			t.read = append(t.read, uint32(slot))
		}
	}
}

// Effect implements eval.Watcher.
func (t *tracker) Effect() { t.impure = true }
