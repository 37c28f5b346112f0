package proxy

import (
	"time"

	"instep/internal/engine/network/netio"
)

// A library that resends a pipeline begins at its first command, however long ago that came. So the writes of a pipeline are
// remembered for as long as it goes on, and one that has met a suspect is refused to its end, also once no write is suspect.
//
// Nothing marks that end. A client is taken to go on while it is held up: within a command, with replies that it does not take,
// or with commands that wait past their time.

// untaken is more than a client that reads has on its way to it for long.
const untaken = 64 << 10

// span is what may be one pipeline of a client.
type span struct {
	startedAt time.Duration
	heldUpAt  time.Duration // 0 if it has not been
	wasStuck  bool          // it was held up long after its last bytes
	// refusedFrom is when all its writes are taken for resent ones, if it has had one that may be; or 0.
	refusedFrom time.Duration
}

// isLong reports whether the client has been held up in its span, and may not have finished that.
func (c *client) isLong(now time.Duration) bool {
	return c.heldUpAt != 0 && now < max(c.heard, c.heldUpAt)+longestPipeline
}

// extendSpan notes that bytes have come. They begin a new span, unless the client was held up when its last ones came, or since.
// A resend whose refusals are kept back has no replies to be held up by. That sign is only for redis-py, as a stream of calls gives it too.
func (c *client) extendSpan(now time.Duration) {
	isRefused := c.resendsAnew && len(c.overrun) > 0 && c.piece >= shortPiece
	if !c.isMidway && !isRefused && (!c.isLong(now) || c.heard > c.heldUpAt+stopQuiet) {
		c.span = span{startedAt: now}
	}
}

// tickSpan looks whether the client is held up. Only one that has just sent much is worth a call to the kernel.
func (c *client) tickSpan(now time.Duration) {
	sendsMuch := c.piece >= shortPiece && c.heard >= c.proxy.lookedAt
	isExcused := c.forwarded < len(c.owed) && now >= c.owed[c.forwarded].deadline && now < c.excusedUntil
	if c.isMidway || c.isPaused || isExcused || c.stream.Queued() > 0 || sendsMuch && !c.isClosed && netio.Undelivered(c.stream) > untaken {
		c.heldUpAt = now
	}
}

// mayResendFrom gives the start of the client's span if that is long and has a write without an id, and otherwise now.
func (c *client) mayResendFrom(now time.Duration) time.Duration {
	if c.isLong(now) && c.hasWrittenAround(c.startedAt) {
		return min(c.startedAt, now)
	}
	return now
}

// hasWrittenAround reports whether a write without an id has come since some time, or within reach before it.
func (c *client) hasWrittenAround(at time.Duration) bool {
	return c.wroteAt != 0 && c.wroteAt+c.proxy.reach() >= at
}

// isLongResend reports whether the span has met a suspect, and has lasted too long for its writes to be judged one by one.
func (c *client) isLongResend() bool {
	return c.refusedFrom != 0 && (c.proxy.suspectUntil == 0 || c.proxy.net.Now() >= c.refusedFrom)
}
