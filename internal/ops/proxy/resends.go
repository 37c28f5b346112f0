package proxy

import (
	"cmp"
	"slices"
	"time"

	"instep/gateway/respio"
)

// If the proxy is killed, or stands still until a library gives up, that library sends its last writes again. A resend has
// the bytes of a write that came just before. So those are suspect for a while: they are not run, and their outcome is unknown.
//
// What was sent during a stall waits in sockets, and its client may have given up on it. So no write without an id runs for a
// moment after one. A reply to a connection that its client has closed ends it, with all that it still held.

// resendsWithin is how soon a library resends once the proxy serves again. With their defaults, redis-py waits up to 8 s, and ioredis 5.2.
const resendsWithin = 15 * time.Second

const errSuspect = respio.ErrEarlier + "the proxy was interrupted just after the same write, so this may be its library's resend"

const errStalled = errNotRun + "the proxy has stood still, and its client may have given up on it"

// suspicion is the proxy's part in that.
type suspicion struct {
	recent       *recentWrites
	predecessors []*predecessor
	cutUntil     map[uint32]time.Duration // by the first write of a pipeline that was cut, how long its resend is expected
	overdue      []*client
	renewsAt     time.Duration // see renewStuck
	suspectUntil time.Duration // 0 if no write is suspect
	// The proxy last stood still between these times.
	stalledAt, wokeAt time.Duration
	drainsUntil       time.Duration // what is read until then may have been sent meanwhile
	awaitsHangUp      bool          // no client has been seen to give up at that
}

// reach is how long before an interruption a write that is resent can have come: with the start of its pipeline, unless that is long.
func (p *proxy) reach() time.Duration { return longestPipeline + p.Timeout }

// recordTime tells the record of recent writes the time, and the start of the oldest long pipeline.
func (p *proxy) recordTime(now time.Duration) {
	from := now
	for _, c := range p.clients {
		if !c.keepsOwnWrites() {
			from = min(from, c.mayResendFrom(now))
		}
	}
	p.recent.setTime(from, now)
}

func (p *proxy) expectResends() {
	p.Log("The proxy was interrupted. For %v it refuses repeats of the last writes before that, unless they have ids.", resendsWithin)
	p.suspectUntil = max(p.suspectUntil, p.net.Now()+resendsWithin)
}

// noticeStall looks whether the proxy has stood still. Its last writes are then suspect until it has seen whether any client gave up.
func (p *proxy) noticeStall(now time.Duration) {
	since := max(p.tickedAt, p.wokeAt)
	if p.recent == nil || now < since+tickEvery+p.Timeout {
		return
	}
	p.stalledAt, p.wokeAt, p.drainsUntil = since, now, now+p.Timeout
	for _, c := range p.clients {
		c.hadWritten = c.hasWrittenAround(c.mayResendFrom(since))
	}
	if p.awaitsHangUp = p.recent.suspectLast(p.reach()); p.awaitsHangUp {
		p.suspectUntil = max(p.suspectUntil, now+p.Timeout)
	}
	p.recordTime(now)
}

func (p *proxy) tickSuspicion(now time.Duration) {
	if p.noticeStall(now); p.recent == nil {
		return
	}
	for _, c := range p.clients {
		c.tickLateness(now)
	}
	p.watchPredecessors(now)
	p.listOverdue(now)
	p.watchHangUps(now)
	if p.suspectUntil != 0 && now >= p.suspectUntil {
		p.suspectUntil, p.renewsAt = 0, 0
		p.recent.acquit()
	}
	p.renewStuck(now)
	p.recordTime(now)
}

// watchHangUps keeps the last writes suspect until their clients have given up, or it is clear that none has.
func (p *proxy) watchHangUps(now time.Duration) {
	hasNoReplyYet := func(c *client) bool { return c.hadWritten && len(c.overrun) > 0 }
	switch {
	case !p.awaitsHangUp:
	case slices.ContainsFunc(p.clients, (*client).mayHaveGivenUp):
		p.awaitsHangUp = false
		p.expectResends()
	case now < p.drainsUntil || slices.ContainsFunc(p.clients, hasNoReplyYet):
		p.suspectUntil = max(p.suspectUntil, now+tickEvery)
	default:
		p.awaitsHangUp = false
	}
}

// sentAt gives the earliest time at which the client can have sent some bytes that have come now.
// While long backlogs are still being met for the first time, the sockets are not drained.
func (c *client) sentAt(now time.Duration, size int) time.Duration {
	p := c.proxy
	if p.noticeStall(now); now >= p.drainsUntil || c.heard >= p.wokeAt || !c.isKnown {
		return now
	} else if size >= largeSize {
		p.drainsUntil = now + p.Timeout
	}
	return p.stalledAt
}

// mayBeResend notes a command, and reports whether it must not run.
func (c *client) mayBeResend(e effect, args [][]byte) bool {
	if !e.mayDouble() || !c.isKnown {
		return false
	}
	hash := hashOf(args)
	c.firstWrite = cmp.Or(c.firstWrite, hash|1)
	isSuspect := c.proxy.recent.note(hash, c.proxy.reach())
	if c.inSight >= shortPiece && c.repeatsOverdue(hash) {
		c.refusedFrom = c.heard
	} else if isSuspect && c.refusedFrom == 0 {
		c.refusedFrom = c.heard + pipelineTime
	}
	c.wroteAt = c.heard
	c.noteOwnWrite(hash)
	return isSuspect || c.isLongResend()
}

// mayHaveGivenUp reports whether the client has ended a connection on which it may have awaited a reply during the last stall.
func (c *client) mayHaveGivenUp() bool {
	lastBusy := max(c.heard, c.heldUpAt, c.needsUntil-longestPipeline)
	return (c.isEnding || c.isClosed) && c.hadWritten && (len(c.owed) > 0 || lastBusy >= c.proxy.stalledAt-tickEvery)
}
