package cluster

import (
	"os"
	"regexp"
	"sync"
	"testing"
	"time"
)

// outages gives the times from each of a host's stops to its next start, as it has logged them.
func outages(f *Folder, host int) (spans [][2]time.Time) {
	lines := regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg=(stopped|started) `)
	var stopped time.Time
	for _, line := range lines.FindAllStringSubmatch(string(must(os.ReadFile(f.LogFile(host)))), -1) {
		if at := must(time.Parse(time.RFC3339, line[1])); line[2] == "stopped" {
			stopped = at
		} else if !stopped.IsZero() {
			spans = append(spans, [2]time.Time{stopped, at})
		}
	}
	return spans
}

func TestTwoRestartsAtOnceTakeTurns(t *testing.T) {
	t.Parallel()
	const rounds = 5
	f := newFleet(t, 3)
	for range rounds {
		var both sync.WaitGroup
		for m, name := range []string{"m0", "m1"} {
			both.Go(func() {
				if _, err := f.file(m).Restart(t.Context(), []string{name}, time.Minute, t.Logf); err != nil {
					t.Error(err)
				}
			})
		}
		both.Wait()
	}
	f.stop(0, 1)
	first, second := outages(f.folders[0], 0), outages(f.folders[1], 1)
	if len(first) != rounds || len(second) != rounds {
		t.Fatalf("the hosts restarted %d and %d times", len(first), len(second))
	}
	for i := range rounds {
		if first[i][0].Before(second[i][1]) && second[i][0].Before(first[i][1]) {
			t.Errorf("two nodes of three were down at once: %v and %v", first[i], second[i])
		}
	}
}

// The store's leader names the node after it. If that one restarted next, the lead would move at every host.
func TestAHostRestartsAfterItsHeir(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	must(f.file(0).Restart(t.Context(), nil, time.Minute, t.Logf))
	f.stop(0, 1, 2)
	for host := range 2 {
		if own, heirs := outages(f.folders[host], host), outages(f.folders[host+1], host+1); own[0][0].Before(heirs[0][1]) {
			t.Errorf("host %d restarted at %v, and its heir at %v", host, own[0], heirs[0])
		}
	}
}
