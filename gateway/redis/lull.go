package redis

import "time"

// Before version 7.2, redis-py's asyncio client gets a new map in one way only: it closes all its connections, to every
// host, and then resends each command that has no reply. That repeats no write if none is under way anywhere.
//
// All hosts hear of a new leader at about the same time, so each then begins a lull, in which it gives its nodes no command
// of such a client. Once the earlier ones have had time to finish, it closes the client's connections. None of the commands
// that are then resent has run. A client that is idle finds all its connections closed, so it has none under way either.
const (
	// These count from the last move of a lead.
	lullCloseFrom  = 150 * time.Millisecond
	lullCloseUntil = 250 * time.Millisecond // so that the client can close its other connections within the lull
	lullEnd        = 400 * time.Millisecond
	// maxLull bounds a lull while leads keep moving.
	maxLull = 3 * time.Second
	// hintLag is how long such a client's redirect waits for the news that begins a lull.
	hintLag = 100 * time.Millisecond
)

// lull is a host's part in that.
type lull struct {
	conns          map[int64]*conn // all of such clients
	moves          int64           // as the hints last counted them
	began, movedAt time.Duration
	isOn           bool // as of the last tick or command
	tickedAt       time.Duration
}

// inLull takes note of any new leader, and reports whether the host is in a lull.
func (r *Router) inLull() bool {
	l, now := &r.lull, r.net.Now()
	if moves := r.hints.Moves(); moves != l.moves {
		if l.moves == 0 || now >= l.movedAt+lullEnd {
			l.began = now
		}
		l.moves = moves
		l.movedAt = now
	}
	isOn := l.moves > 0 && now < min(l.movedAt+lullEnd, l.began+maxLull)
	l.isOn = l.isOn || isOn
	return isOn
}

// isLulled reports whether the connection's next declared command must wait.
func (c *conn) isLulled() bool { return c.isOldAsyncPy && c.router.inLull() }

// awaitsLull reports whether the redirect of a request should wait, since a lull may send its client on instead.
func (c *conn) awaitsLull(e *entry) bool {
	return c.isLulled() || c.isOldAsyncPy && c.router.net.Now() < e.arrived+hintLag
}

// tickLull closes the connections that are due, or lets them all go on.
func (r *Router) tickLull() {
	l, now := &r.lull, r.net.Now()
	isOn := r.inLull()
	if !l.isOn || now < l.tickedAt+hostTick {
		return
	}
	l.tickedAt = now
	l.isOn = isOn
	isDue := now >= l.movedAt+lullCloseFrom && now < l.movedAt+lullCloseUntil
	if isOn && !isDue {
		return
	}
	for _, c := range inOrder(l.conns) {
		switch {
		case isOn && c.openedAt <= l.movedAt && c.owesOnlyRedirects():
			c.close()
		case !isOn && !c.isPaused && !c.place.inLine:
			c.stream.Pause(true) // so that it is offered again what it has left
			c.stream.Pause(false)
		}
	}
}

// owesOnlyRedirects reports whether no request that lacks its reply can have run.
func (c *conn) owesOnlyRedirects() bool {
	for i := range c.owed {
		if c.entry(c.first+uint32(i)).state != refused {
			return false
		}
	}
	return true
}
