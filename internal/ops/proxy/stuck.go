package proxy

import "time"

// While a long pipeline goes on, the record keeps the writes of all clients. One that does not read can make that last for ever.
// So once it has been silent for a while, its own writes are noted again every second, and the others' expire.

// mostOwnWrites is how many a client remembers for that. If its pipeline has more, the record keeps those of all.
const mostOwnWrites = 64 << 10

// ownWrites has those of a client's writes without an id that it may resend, the oldest first.
type ownWrites struct {
	written  []ownWrite
	forgotAt time.Duration // when the last came for which there was no room, or 0
}

type ownWrite struct {
	hash uint32
	at   time.Duration
}

func (c *client) noteOwnWrite(hash uint32) {
	if c.written = append(c.written, ownWrite{hash, c.heard}); len(c.written) > mostOwnWrites {
		c.forgotAt, c.written = c.written[0].at, c.written[1:]
	}
}

// trimOwnWrites forgets those that are out of reach.
func (c *client) trimOwnWrites(now time.Duration) {
	for from := c.mayResendFrom(now); len(c.written) > 0 && c.written[0].at+c.proxy.reach() < from; {
		if c.written = c.written[1:]; len(c.written) == 0 {
			c.written = nil
		}
	}
}

// keepsOwnWrites reports whether the record need not be held back for the client.
func (c *client) keepsOwnWrites() bool {
	return c.wasStuck && (c.forgotAt == 0 || c.forgotAt+c.proxy.reach() < c.startedAt)
}

// renewStuck notes the writes of stuck clients again, if that is due.
func (p *proxy) renewStuck(now time.Duration) {
	if now < p.renewsAt {
		return
	}
	p.renewsAt = now + time.Second
	for _, c := range p.clients {
		c.wasStuck = c.wasStuck || c.heldUpAt > c.heard+longestPipeline
		if c.keepsOwnWrites() && c.isLong(now) {
			for _, w := range c.written {
				p.recent.note(w.hash, p.reach())
			}
		}
	}
}
