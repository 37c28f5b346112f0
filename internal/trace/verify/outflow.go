package verify

import (
	"fmt"
	"slices"
)

// A node now and then records the sum of what it has handed to its host, and this file compares that.
// No checkpoint has the sum so far, or the outputs that are held. So a replay that begins at one takes the total
// of both from the check before it, as it passes the place where that has ended.

// outflow adds up the outputs that have left, until the node next records its own sum.
type outflow struct {
	sum     uint64
	partial bool // some came from steps that were not replayed
	ahead   int  // how many of those in the sum are still held
}

func (t *outflow) add(o output) {
	if o.isSummed {
		t.ahead--
		return
	}
	t.sum += o.digest + o.postmark
	t.partial = t.partial || o.digest == 0
}

// compareLeft compares the sum of what the node has handed to its host with that of what could leave.
func (n *node) compareLeft(sum uint64) {
	if n.left.ahead > 0 {
		n.left.sum -= sum // the comparison waits for the last of those
		return
	}
	if !n.left.partial && sum != n.left.sum {
		f := n.fail("what has lately left the node is not its early outputs and those that it has released")
		f.Allowed, f.Recorded = fmt.Sprintf("digest %016x", n.left.sum), fmt.Sprintf("digest %016x", sum)
	}
	n.left = outflow{}
}

// unattested is the sum of the outputs that a life had made by a place in its log, and that no recorded sum had covered.
type unattested struct {
	Nonce    uint64 `json:"nonce"`
	Events   int64  `json:"events"`
	Position int64  `json:"position"`
	Sum      uint64 `json:"sum"`
}

// lacksOutputs reports whether some that have yet to be compared are of steps before the node's base.
func (n *node) lacksOutputs() bool {
	return n.left.partial || slices.ContainsFunc(n.held, func(o output) bool { return o.digest == 0 && !o.isSummed })
}

// takeUnattested makes up for those, if the replay is at the place of its unattested sum. No item comes before next.
func (n *node) takeUnattested(next int64) {
	u := n.unattested
	isThere := n.boot != nil && n.boot.nonce == u.Nonce && n.events == u.Events && n.from <= u.Position && u.Position < next
	if !isThere || !n.lacksOutputs() {
		return
	}
	for i := range n.held {
		n.held[i].isSummed = true
	}
	n.left = outflow{sum: u.Sum, ahead: len(n.held)}
}

// noteUnattested follows a round that has taken the node up to a position, beyond what was checked before.
func (n *node) noteUnattested(position int64) {
	n.takeUnattested(position + 1)
	if n.boot == nil || n.lacksOutputs() {
		return
	}
	n.unattested = unattested{Nonce: n.boot.nonce, Events: n.events, Position: position, Sum: n.left.sum}
	for _, o := range n.held {
		if !o.isSummed {
			n.unattested.Sum += o.digest + o.postmark
		}
	}
}
