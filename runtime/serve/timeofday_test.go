package serve

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAJumpOfTheClockIsBelievedOnlyIfItLasts(t *testing.T) {
	const month = 30 * 24 * time.Hour
	// After a pause, the machine's clock is off by so much, and the host's by so much.
	type reading struct{ pause, machine, host time.Duration }
	for name, readings := range map[string][]reading{
		"two wrong seconds":    {{time.Second, month, 0}, {2 * time.Second, month, 0}, {time.Second, 0, 0}},
		"a jump that lasts":    {{time.Second, month, 0}, {probation - 1, month, 0}, {1, month, month}},
		"two brief jumps":      {{time.Second, month, 0}, {time.Second, 0, 0}, {probation, month, 0}},
		"a small step":         {{time.Second, greatestStep, greatestStep}},
		"a step back and over": {{time.Second, -month, -month}, {time.Second, month, -month}, {time.Second, 0, 0}},
		"a long idle time":     {{month, 0, 0}},
	} {
		booted, uptime := time.Unix(1_800_000_000, 0), time.Hour
		c := steadyClock{log: slog.New(slog.DiscardHandler)}
		c.at(booted.Add(uptime), uptime)
		for i, r := range readings {
			uptime += r.pause
			right := booted.Add(uptime)
			if off := c.at(right.Add(r.machine), uptime).Sub(right); off != r.host {
				t.Errorf("%s: reading %d is %v off, and not %v", name, i+1, off, r.host)
			}
		}
	}
}

func TestTwoShortJumpsAreNoLongOneThoughNobodyReadsTheClockBetween(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var off atomic.Int64
		booted := time.Now().Add(-time.Hour)
		c := steadyClock{log: slog.New(slog.DiscardHandler), machine: func() (time.Time, time.Duration) {
			return time.Now().Add(time.Duration(off.Load())), time.Since(booted)
		}}
		c.read()
		for jump := range 2 {
			off.Store(int64(time.Hour))
			if ahead := time.Until(c.read()); ahead != 0 {
				t.Errorf("at jump %d, the time is %v ahead", jump+1, ahead)
			}
			off.Store(0)
			time.Sleep(2 * probation)
		}
	})
}
