package jsonport

import (
	"time"

	"instep/internal/engine/network/netio"
)

// A client that has gone and one that has only closed its half look the same until they are sent something:
// the kernel of the first resets the stream, and that of the second acknowledges it. A space before the next line is harmless.

// probe is the state of the last such space.
type probe uint8

const (
	noProbe probe = iota
	probeSent
	probeAged // it had been acknowledged at the last tick, and proves nothing after the next
)

// streaming is how long a reply stands in for a probe, if the client has not hung up. One that had gone would reset the stream.
const streaming = 50 * time.Millisecond

const (
	// seekEvery is the time between two looks at a paused connection.
	seekEvery  = linger / 2
	errNoReply = "no reply came in time"
	errUnread  = "the connection is closed, and nothing was read from this line on"
)

// Awaits implements port.Attended.
func (p *Port) Awaits(conn int64) bool {
	c := p.conns[conn]
	switch {
	case c == nil || c.gone:
		return false
	case !c.mayHaveLeft():
		return true
	case netio.IsBroken(c.stream):
		c.Drop()
		return false
	case c.probe == noProbe:
		c.stream.Write([]byte{' '})
		c.probe = probeSent
		return false
	}
	return c.Undelivered() == 0
}

// seekEnd finds out whether the client of a long paused connection has gone, or has closed its half and waits in vain.
// Its closing may be all that can make room, also in a node that is behind, unless the design has never heard of the connection.
func (c *conn) seekEnd(now time.Duration) {
	if answered := c.port.oldest; answered != 0 && answered < c.newest {
		c.inVain = 0 // its turn may yet come
	}
	switch {
	case c.seq == 0 || !c.full():
		c.soughtAt = now
		c.inVain = 0
	case now < c.soughtAt+seekEvery:
	case netio.IsBroken(c.stream):
		c.Drop()
	case c.inVain >= linger && !c.ending:
		c.abandon(errNoReply)
		c.say(answer{Line: c.line + 1, Error: errUnread})
		c.close()
	default:
		c.soughtAt = now
		if c.stream.Queued() > 0 || !c.mayHaveLeft() {
			return
		}
		c.stream.Write([]byte{' '})
		if netio.HasHungUp(c.stream) {
			c.inVain += seekEvery
		}
	}
}

func (c *conn) mayHaveLeft() bool {
	return c.ending || netio.HasHungUp(c.stream) || c.port.net.Now() >= c.streamsTill && netio.IsBackedUp(c.stream)
}

func (c *conn) ageProbe() {
	if c.probe == probeAged {
		c.probe = noProbe
	} else if c.probe == probeSent && !c.gone && c.Undelivered() == 0 {
		c.probe = probeAged
	}
}
