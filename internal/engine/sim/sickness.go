package sim

import (
	"time"

	"instep/internal/engine/network/netio"
)

// resendAfter is TCP's least timeout.
const resendAfter = 200 * time.Millisecond

// Sickness is what befalls the packets that one machine sends.
type Sickness struct {
	Delay time.Duration
	// Loss is the chance that a packet has to be sent again. Those behind it on its connection wait for it.
	Loss float64
}

// SetSickness gives a machine a Sickness. The zero value cures it.
func (w *World) SetSickness(machine int, s Sickness) { w.sickness[machine] = s }

// suffer counts a packet, and gives the time that its machine's Sickness adds to it.
func (c *conn) suffer() time.Duration {
	w := c.net.world
	s := w.sickness[c.net.machine]
	c.segments.Sent++
	if s.Loss == 0 || w.Rand.Float64() >= s.Loss {
		return s.Delay
	}
	c.segments.Sent++
	c.segments.Resent++
	return s.Delay + resendAfter
}

// Segments implements netio.SegmentCounter.
func (c *conn) Segments() netio.Segments { return c.segments }
