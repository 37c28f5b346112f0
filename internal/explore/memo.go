package explore

import (
	"sync"
	"sync/atomic"

	"instep/internal/value"
)

// A process's step, or a formula, reads a few slots of a state, and has the
// same result in every state that agrees on those. A memo is a decision tree
// that the evaluator's own reads have grown: each inner node names the slot
// that was read next, and each leaf holds the result. A slot that a step
// assigns counts as read.
type memo struct {
	tree  atomic.Pointer[tree]
	limit int // of a tree's edges; a full tree is replaced by an empty one
}

type tree struct {
	// edges maps a node's number and a slot's value to a node. Key 0 leads to the root.
	leaves list[leaf]
	edges  table
	mu     sync.Mutex
}

// node is a leaf's index, or an inner node's number and slot.
type node uint64

const leafBit = 1 << 63

func (n node) slot() uint32         { return uint32(n) }
func (n node) key(id uint32) uint64 { return uint64(n)>>32<<32 | uint64(id) }

// leaf is the result of an action or of a formula.
type leaf struct {
	outcomes []outcome
	holds    bool
}

// outcome is one successor, as a difference from the state.
type outcome struct {
	changes []change
	hash    uint64 // what it adds to the state's hash
	vars    varSet // the variables it changes
	label   uint32 // for Labelled
}

// varSet is a set of variables that may have too many members: their indices are taken modulo 64.
type varSet uint64

const allVars = ^varSet(0)

func oneVar(index int) varSet { return 1 << (index % 64) }

// cursor is one worker's last way down a memo. The states that a worker visits
// in a row are alike, so most of the way is usually the same again.
type cursor struct {
	*memo
	in   *tree
	path []change // the slots that were tested, with the values they had
	from []node   // the node that tested each
	leaf *leaf    // where the path ended, if at a leaf
	off  bool     // the memo is not in use
}

// find gives the result for the state ids, or nil.
func (c *cursor) find(ids []uint32) *leaf {
	same := 0
	for same < len(c.path) && ids[c.path[same].slot] == c.path[same].id {
		same++
	}
	if same == len(c.path) && c.leaf != nil || c.off {
		return c.leaf
	}
	var n node
	if t := c.tree.Load(); t != c.in || len(c.path) == 0 {
		c.in, same, n = t, 0, node(t.edges.get(0))
	} else {
		same = min(same, len(c.path)-1)
		n = c.from[same]
	}
	c.path, c.from, c.leaf = c.path[:same], c.from[:same], nil
	for n != 0 && n&leafBit == 0 {
		id := ids[n.slot()]
		c.path, c.from = append(c.path, change{n.slot(), id}), append(c.from, n)
		n = node(c.in.edges.get(n.key(id)))
	}
	if n != 0 {
		c.leaf = c.in.leaves.at(uint32(n))
	}
	return c.leaf
}

// add notes the result of an evaluation that read these slots of ids, in this order.
func (c *cursor) add(ids []uint32, read []uint32, result leaf) {
	t := c.tree.Load()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.edges.used > c.limit {
		c.tree.CompareAndSwap(t, &tree{})
		return
	}
	key, known := uint64(0), true
	for _, slot := range read {
		var n node
		if known {
			n = node(t.edges.get(key))
		}
		if n == 0 {
			known, n = false, node(t.edges.used+1)<<32|node(slot)
			t.edges.put(key, uint64(n))
		} else if n&leafBit != 0 || n.slot() != slot {
			panic("explore: two evaluations that saw the same values read different slots")
		}
		key = n.key(ids[slot])
	}
	if !known || t.edges.get(key) == 0 {
		t.edges.put(key, leafBit|uint64(t.leaves.add(result)))
	}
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
	t.of, t.read, t.impure = of, t.read[:0], false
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
			t.marked[slot], t.read = true, append(t.read, uint32(slot))
		}
	}
}

// Effect implements eval.Watcher.
func (t *tracker) Effect() { t.impure = true }
