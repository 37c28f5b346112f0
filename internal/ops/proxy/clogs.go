package proxy

import "slices"

// A reply's size is only guessed. So after small ones, a client can put many reads of large values on a link
// that others share. Once those wait, the link is given up, and the reads go back to their client, to leave at their true cost.

// leastClog is the number of reads that are worth a new link.
const leastClog = 8

// noteSize keeps the client of the last reply, if that was large and much more than expected.
func (k *link) noteSize(q *request, size int) {
	k.hog = nil
	if size >= largeSize && size > 2*int(q.cost) {
		k.hog = q.client
	}
}

// isClogged reports whether another client has long waited behind reads of that one.
func (k *link) isClogged() bool {
	p := k.lane.proxy
	ahead := 0
	for _, q := range k.flight {
		switch {
		case k.hog == nil:
			return false
		case q.client == k.hog && q.effect == reads:
			ahead++
		case q.client != nil && q.client != k.hog && ahead >= leastClog:
			return p.net.Now() >= q.deadline-p.Timeout+heldAfter
		}
	}
	return false
}

// unclog takes back those of that client's reads which none of its writes follows. Dropping the link fails the others.
func (l *lane) unclog() {
	c := l.link.hog
	l.drop(mayHaveRun)
	for _, q := range slices.Backward(l.waiting) {
		if q.client == c && q.effect != reads {
			break
		} else if q.client == c && !q.isDone {
			q.lane = nil
			c.countInLanes(q, -1)
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(q *request) bool { return q.lane == nil })
	c.forwarded = 0
	c.advance()
}
