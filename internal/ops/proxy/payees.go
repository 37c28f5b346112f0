package proxy

import (
	"slices"
	"time"
)

// A group keeps the order of a client's commands for a transfer's payee only if it has both. So the proxy holds a command
// for the payee behind the transfer, and a transfer behind the commands for its payee. Two credits may pass each other.
// It does the first within a group too, since the time of a command that waits at a node for a transfer cannot begin anew.

// slotsInUse counts a client's requests in lanes, while those are apart. A transfer waits for all lighter ones anyway.
type slotsInUse struct {
	byOwnSlot, byFarSlot map[uint16]int
}

// farSlots gives those of a request's other slots that are not its own.
func farSlots(q *request) []uint16 {
	return slices.DeleteFunc(slices.Clone(q.otherSlots), func(slot uint16) bool { return slot == q.slot })
}

// countInLanes adds a request to those in lanes, or with -1 takes it off.
func (c *client) countInLanes(q *request, change int) {
	c.inLanes += change
	c.cost += change * int(q.cost)
	if c.weight != apart {
		return
	} else if c.byOwnSlot == nil {
		c.slotsInUse = slotsInUse{map[uint16]int{}, map[uint16]int{}}
	}
	add := func(counts map[uint16]int, slot uint16) {
		if counts[slot] += change; counts[slot] == 0 {
			delete(counts, slot)
		}
	}
	add(c.byOwnSlot, q.slot)
	for _, slot := range q.farSlots {
		add(c.byFarSlot, slot)
	}
}

// awaitsPayee reports whether a request must wait for an earlier one of the client, because of a transfer's payee.
func (c *client) awaitsPayee(q *request) bool {
	groups := &c.proxy.bySlot
	return c.byFarSlot[q.slot] > 0 ||
		slices.ContainsFunc(q.farSlots, func(slot uint16) bool { return c.byOwnSlot[slot] > 0 && groups[slot] != groups[q.slot] })
}

// excuseHeld notes that a group has answered a request. If the client gets that reply now, and its queue is held for
// a payee, the time of those in the queue begins anew. A library that may time a pipeline whole gets no more than for a long one.
// A queue that may fill gets nothing: the proxy would read slowly, and a library resends when its write times out.
// Nor does any while the proxy stops, which must answer all before it ends the connection.
func (c *client) excuseHeld(answered *request) {
	if answered != c.owed[0] || c.forwarded == len(c.owed) || !c.awaitsPayee(c.owed[c.forwarded]) {
		return
	} else if len(c.owed) >= maxOwed/2 || c.proxy.exceeds(c.pending, maxPending/2) || c.proxy.isStopping {
		return
	}
	p := c.proxy
	from := p.net.Now()
	if from >= c.deadlineOf(c.owed[c.forwarded]) {
		return // the proxy has stood still, and the client may have given up
	} else if isNamed := c.raisesErrors || c.isPHP; c.isTimedWhole || !isNamed {
		from = min(from, c.overrunsAt())
	}
	c.excusedUntil = max(c.excusedUntil, from+p.Timeout)
}

// failHeld gives up on requests that a stalled group has held for half their time, so that those behind them have the rest.
func (c *client) failHeld(now time.Duration) {
	for c.forwarded < len(c.owed) {
		first, q := c.owed[0], c.owed[c.forwarded]
		if q.isDone || q.lane != nil || !c.awaitsPayee(q) || first.lane == nil || !first.lane.isStalled() ||
			now < c.deadlineOf(q)-c.proxy.Timeout/2 {
			return
		}
		q.expire()
	}
}
