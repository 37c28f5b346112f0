package serve

import (
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A group's time never goes back, so a moment in which most clocks are far ahead would expire its data and hold up
// its deadlines for as long. This file keeps such a moment from the designs.

const (
	// greatestStep is the most by which the time of day may jump ahead and be believed at once.
	greatestStep = 10 * time.Second
	// probation is how long a greater jump must last.
	probation = 10 * time.Minute
)

// steadyClock follows the machine's time of day, but goes on by the time since boot during a jump's probation.
type steadyClock struct {
	log     *slog.Logger
	machine func() (wall time.Time, uptime time.Duration)

	mu       sync.Mutex
	watching bool // another reading is due
	// When the machine booted: by the last reading that was believed, and by the one that put it latest.
	booted, latest time.Time
	// doubted is the uptime at which a jump was first seen, or 0.
	doubted time.Duration
}

// newTimeOfDay gives the clock that a host's designs read. It believes the machine's as it is now.
func newTimeOfDay(log *slog.Logger) func() time.Time {
	c := &steadyClock{log: log, machine: machineClocks}
	c.read()
	return c.read
}

func machineClocks() (wall time.Time, uptime time.Duration) {
	wall = time.Now().Round(0)
	var sinceBoot unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot) // Linux always has it
	return wall, time.Duration(sinceBoot.Nano())
}

// read gives the time. A quiet group reads no clock, so during a probation this goes on reading, to see the jump end.
func (c *steadyClock) read() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.at(c.machine())
	if c.doubted != 0 && !c.watching {
		c.watching = true
		time.AfterFunc(time.Second, func() {
			c.mu.Lock()
			c.watching = false
			c.mu.Unlock()
			c.read()
		})
	}
	return now
}

// at gives the time to go by when the machine's clocks have these readings.
func (c *steadyClock) at(wall time.Time, uptime time.Duration) time.Time {
	booted := wall.Add(-uptime)
	if jump := booted.Sub(c.latest); jump > greatestStep && !c.latest.IsZero() {
		if c.doubted == 0 {
			c.doubted = uptime
			c.log.Warn("the machine's clock has jumped ahead, and is not believed yet; if it is right, restart this host or wait",
				"by", jump.Round(time.Second), "wait", probation)
		}
		if uptime-c.doubted < probation {
			return c.booted.Add(uptime)
		}
	}
	c.booted, c.doubted = booted, 0
	if booted.After(c.latest) {
		c.latest = booted
	}
	return wall
}
