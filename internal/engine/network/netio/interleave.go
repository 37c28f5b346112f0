package netio

import (
	"slices"
	"time"
)

// Replies to clients take half of a busy loop's time, and a peer that waits for this host would wait for all of them.
// So an Epoll that interleaves keeps them as a backlog, which Flush leaves as soon as an urgent connection has something.
// Clients are not read while the backlog is long, so that their next requests make one batch. See journal/interleaving.md.

const (
	// Flush looks at the sockets after each sliceSends connections.
	sliceSends = 16
	// Clients are read when leadSends connections are left. What they cause then travels while those are written.
	leadSends = 24
	// A connection with bulkBytes to send joins no backlog. Pipelines make long turns, for which their replies would wait.
	bulkBytes = 1 << 10
	// Clients are read after maxUnread at the latest, however long the backlog stays.
	maxUnread = 10 * time.Millisecond
)

// interleaving is the part of an Epoll that puts urgent connections first.
type interleaving struct {
	backlog []*conn // dirty connections that are not urgent, oldest first
	readAt  time.Duration
	called  bool // since the last Poll, an urgent connection or the Waker has had an event
}

// Urgent says that a connection is a peer's, which waits for no client's.
func Urgent(c Conn) {
	if plain, ok := underlying(c).(*conn); ok {
		plain.urgent = true
	}
}

// flushInSlices sends what the urgent connections have, and then the backlog until the owner has better things to do.
func (e *Epoll) flushInSlices() {
	for _, c := range e.dirty {
		if c.urgent {
			c.flush()
		}
	}
	for _, c := range e.dirty {
		if c.queued >= bulkBytes {
			c.flush()
		} else if !c.urgent {
			e.backlog = append(e.backlog, c)
		}
	}
	clear(e.dirty)
	e.dirty = e.dirty[:0]
	sent := 0
	for _, c := range e.backlog {
		c.flush()
		sent++
		left := len(e.backlog) - sent
		if left == leadSends || left > 0 && sent%sliceSends == 0 && e.isCalled() {
			break
		}
	}
	e.backlog = slices.Delete(e.backlog, 0, sent)
}

// isCalled looks at the sockets, and reports whether the next Poll has anything urgent.
func (e *Epoll) isCalled() bool {
	e.mark(e.wait(0))
	return e.called || e.state.Load() == woken
}

// postponesClients reports whether this Poll serves only the urgent connections.
func (e *Epoll) postponesClients() bool {
	if len(e.backlog) > leadSends && e.now < e.readAt+maxUnread {
		return true
	}
	e.readAt = e.now
	return false
}
