package streamsim_test

import (
	"fmt"
	"testing"
	"time"

	"instep/internal/selftest/known"
)

// lateness is less than the time between a real host's ticks.
const lateness = 13 * time.Millisecond

// loseLate hinders host 0's stream to its checker, and destroys that host's machine soon after. The standby is lazy.
// It gives an error if nobody judges the last event whose message has come. A design that read that would have a gap.
func loseLate(t *testing.T, hinder func(*link)) error {
	for seed := -1; seed >= -3; seed-- {
		w := newWorld(t, seed, 0)
		w.awaitReady()
		w.Run(time.Second)
		hinder(w.checkers[0].keepers[0].link)
		w.Run(lateness - latency)
		w.quiet = true
		w.Run(latency)
		w.quiet = false
		last := w.events[w.hosts[0].state]
		w.After(time.Second, w.cutPower(0))
		w.wipe(0)
		w.Run(time.Second)
		if gaps := w.verdict(); len(gaps) > 0 {
			t.Fatalf("seed %d: the gaps are %q", seed, gaps)
		}
		if !last.judged {
			return fmt.Errorf("seed %d: nobody has judged %+v, whose message has come", seed, last)
		}
	}
	return nil
}

func TestAHostMayBeLostAsItsStreamBeginsToYield(t *testing.T) {
	t.Parallel()
	if err := loseLate(t, func(l *link) { l.yields = true }); err != nil {
		t.Fatal(err)
	}
}

func TestAHostMayBeLostWhileItsMessagesOutrunItsStream(t *testing.T) {
	t.Parallel()
	known.Issue(t, "a-lost-machine-at-the-peak-leaves-a-gap", loseLate(t, func(l *link) { l.detour = lateness }))
}
