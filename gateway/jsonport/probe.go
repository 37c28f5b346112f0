package jsonport

import "instep/internal/engine/network/netio"

// A client that has gone and one that has only closed its half look the same until they are sent something:
// the kernel of the first resets the stream, and that of the second acknowledges it. A space before the next line is harmless.

// probe is the state of the last such space.
type probe uint8

const (
	noProbe probe = iota
	probeSent
	probeAged // it had been acknowledged at the last tick, and proves nothing after the next
)

// Awaits implements port.Attended.
func (p *Port) Awaits(conn int64) bool {
	c := p.conns[conn]
	switch {
	case c == nil || c.gone:
		return false
	case !c.ending && !netio.MayHaveLeft(c.stream):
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

func (c *conn) ageProbe() {
	if c.probe == probeAged {
		c.probe = noProbe
	} else if c.probe == probeSent && !c.gone && c.Undelivered() == 0 {
		c.probe = probeAged
	}
}
