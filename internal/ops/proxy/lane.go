package proxy

import (
	"slices"
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/network/netio"
)

const (
	// A link has at most laneWindow requests without a reply, and takes no more while they have laneBytes.
	laneWindow = 4096
	laneBytes  = 4 << 20
	// eagerDials is how many links a lane may try between two ticks.
	eagerDials = 3
	// A slot whose request has held up a link for heldAfter may have a locked key. Its requests then go apart, for heldFor.
	heldAfter = 100 * time.Millisecond
	heldFor   = 10 * time.Second
)

// weight is how long a request may hold up those behind it. A group has a lane for each but the last, and about mostApart for that.
type weight uint8

const (
	quick weight = iota // a client's only request, which reads and so waits for no flush
	light
	heavy // a large value, a scan, or a part of a deep pipeline
	apart // it may wait for another group
)

// lane carries requests to a group's leader, and keeps their order from one link to the next.
type lane struct {
	proxy   *proxy
	group   *group
	awaited *group // see laneApart
	waiting queue  // not on the link
	link    *link  // nil until it is needed
	session

	isListed   bool // in the proxy's due
	isWaiting  bool // it has had something to send since its last reply
	waitsSince time.Duration
	dials      int // since the last tick
}

func (l *lane) take(q *request) {
	q.lane = l
	l.waiting = append(l.waiting, q)
	l.wake()
}

// wake has the lane send what it can, before the next flush.
func (l *lane) wake() {
	if !l.isListed {
		l.isListed = true
		l.proxy.due = append(l.proxy.due, l)
	}
}

// send serves the lanes that have been woken.
func (p *proxy) send() {
	for len(p.due) > 0 {
		l := p.due[len(p.due)-1]
		p.due = p.due[:len(p.due)-1]
		p.sentAt = p.net.Now()
		l.isListed = false
		if !l.group.isRetired {
			l.send()
		}
	}
}

func (l *lane) isBusy() bool {
	return len(l.waiting) > 0 || l.hasLooseWrite() || l.link != nil && len(l.link.flight) > 0
}

func (l *lane) waited() time.Duration { return l.proxy.net.Now() - l.waitsSince }

// delay is how long the lane has been without a reply that it needs.
func (l *lane) delay() time.Duration {
	if !l.isWaiting {
		return 0
	}
	return l.waited()
}

func (l *lane) isStalled() bool { return l.delay() >= suspectAfter }

// send moves requests to the link, in order, until one must wait.
func (l *lane) send() {
	now := l.proxy.net.Now()
	if l.link.isOpen() {
		l.settleIfDue()
	}
	for len(l.waiting) > 0 {
		q := l.waiting[0]
		if !q.isDone && now >= q.deadline {
			q.expire()
		}
		if !q.isDone {
			if !l.link.hasRoom() || l.proxy.followsLooseWrite(q) || q.effect == writes && !l.number(q) {
				break
			}
			l.link.send(q)
		}
		l.waiting.pop()
	}
	if !l.isBusy() {
		return
	}
	if !l.isWaiting {
		l.isWaiting = true
		l.waitsSince = now
	}
	if l.link == nil && l.dials < eagerDials {
		l.dials++
		l.dial()
	}
}

// progress notes a reply from the leader.
func (l *lane) progress() {
	l.isWaiting = false
	l.wake()
}

func (l *lane) tick() {
	l.dials = 0
	if !l.isBusy() {
		return
	}
	l.wake()
	l.hurry()
	if k, now := l.link, l.proxy.net.Now(); k.isOpen() && len(k.flight) > 0 && k.flight[0].client != nil && now >= k.heard+heldAfter {
		l.proxy.heldUntil[k.flight[0].slot] = now + heldFor
	}
	if k := l.link; k != nil && k.isDead() {
		k.Closed(nil)
	} else if k.isOpen() && k.isClogged() {
		l.unclog()
	} else if l.isStalled() {
		l.group.hunt(l)
	}
}

// What is known of the attempts on a link that is dropped: each reports whether that of a write may have run, or may yet.
func mayHaveRun(*request) bool      { return true }
func wereRefused(*request) bool     { return false }
func haveNoSession(q *request) bool { return q.number == 0 }

// drop closes the link. Its requests wait for the next, unless sending them again could repeat them or change their order.
func (l *lane) drop(mayRun func(*request) bool) {
	flight := l.link.flight
	netio.Abort(l.link.stream)
	l.link = nil
	flight = slices.DeleteFunc(flight, func(q *request) bool { return q.client == nil })
	for _, q := range flight {
		q.inFlight = false
		q.inDoubt = q.inDoubt || q.effect != reads && mayRun(q)
	}
	l.waiting = append(flight, l.waiting...)
	l.sift()
	l.wake()
}

// sift fails the waiting requests that are not safe to send. A request must not follow a later
// write of its client that may have run. Among numbered writes, the group itself sees to that.
func (l *lane) sift() {
	// Of a client's later writes, one may have run; one without a number may have.
	overtaken, unordered := map[*client]bool{}, map[*client]bool{}
	for _, q := range slices.Backward(l.waiting) {
		if l.name == "" {
			q.number = 0
		}
		isSafe := !overtaken[q.client] && (!q.inDoubt || q.effect == writesOnce)
		if q.number != 0 {
			isSafe = !unordered[q.client]
		}
		if !isSafe && !q.isDone {
			q.giveUp(respio.ErrInterrupted, errPassed)
		}
		if q.inDoubt {
			overtaken[q.client] = true
			unordered[q.client] = unordered[q.client] || q.number == 0
		}
	}
}
