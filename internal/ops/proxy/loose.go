package proxy

import (
	"maps"
	"slices"

	"instep/internal/ops/resp"
)

// A numbered write whose client was told that its outcome is unknown is loose, until its group has settled its number.
// It could still run, so the commands that must come after it wait: those that touch its slot, and its client's for its group.
//
// Its client's commands for other groups wait too, but only for half the timeout: a group that is down must not stop the rest.
// One that serves has settled it by then. It is told on a connection of its own, since the write may wait behind a locked key.

// looseWrites has the highest number of a session's loose writes, for each slot and each client that has one.
type looseWrites struct {
	bySlot    map[uint16]int64
	byClient  map[*client]int64
	isHurried bool // their SESSION.SETTLE has been sent apart, and has no reply
}

// abandon notes that a write which may still run is not sent again. Nothing can end one without a number.
func (w *looseWrites) abandon(q *request) {
	if q.number == 0 {
		return
	} else if w.bySlot == nil {
		*w = looseWrites{bySlot: map[uint16]int64{}, byClient: map[*client]int64{}}
	}
	w.bySlot[q.slot] = max(w.bySlot[q.slot], q.number)
	w.byClient[q.client] = max(w.byClient[q.client], q.number)
	p := q.client.proxy
	q.client.heldUntil = p.net.Now() + p.Timeout/2
}

// hurry settles the lane's loose writes on a new connection, while a client waits for that.
func (l *lane) hurry() {
	p := l.proxy
	isAwaited := false
	for c := range l.byClient {
		isAwaited = isAwaited || p.net.Now() < c.heldUntil
	}
	if !isAwaited || l.isHurried {
		return
	}
	name, upTo := l.name, l.mayBeSettled()
	if upTo <= l.settled {
		return
	}
	l.isHurried = true
	p.inquire(&inquiry{addrs: []string{l.group.leader}, timeout: p.Timeout / 2,
		script: p.loggedIn().add(resp.NoResend...).add(l.settleCommand(upTo)...),
		judge: func(_ string, replies [][]byte) error {
			if replies[1][0] == '+' && l.name == name {
				l.hasSettled(upTo)
			}
			return nil
		},
		done: func(error) { l.isHurried = false }})
}

// awaitsOwnLooseWrite reports whether a request must wait for one of its client's, in whatever group. It keeps half its time.
func (c *client) awaitsOwnLooseWrite(q *request) bool {
	p := c.proxy
	return c.heldUntil > p.tickedAt && p.net.Now() < min(c.heldUntil, q.deadline-p.Timeout/2) && slices.ContainsFunc(p.groups, func(g *group) bool {
		return slices.ContainsFunc(g.lanes, func(l *lane) bool { return l.byClient[c] != 0 })
	})
}

// release takes off the writes up to a number, and wakes what waits for them.
func (l *lane) release(settled int64) {
	if !l.hasLooseWrite() {
		return
	}
	maps.DeleteFunc(l.bySlot, func(_ uint16, number int64) bool { return number <= settled })
	maps.DeleteFunc(l.byClient, func(_ *client, number int64) bool { return number <= settled })
	for _, g := range l.proxy.groups {
		for _, each := range g.lanes {
			each.wake()
		}
	}
	for _, c := range l.proxy.clients {
		c.advance()
	}
}

func (w *looseWrites) hasLooseWrite() bool { return len(w.bySlot) > 0 }

// followsLooseWrite reports whether a request must wait for one. The group itself orders those that have a number.
func (p *proxy) followsLooseWrite(q *request) bool {
	isHeld := func(slot uint16) bool {
		return slices.ContainsFunc(p.bySlot[slot].lanes, func(l *lane) bool {
			return l.hasLooseWrite() && (l.bySlot[slot] != 0 || l.byClient[q.client] != 0)
		})
	}
	return q.number == 0 && (isHeld(q.slot) || slices.ContainsFunc(q.otherSlots, isHeld) ||
		q.isKeyless && slices.ContainsFunc(p.bySlot[q.slot].lanes, (*lane).hasLooseWrite))
}
