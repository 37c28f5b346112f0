package watch

import (
	"testing"
	"time"
)

func TestAWorkerTakesTheCoresThatItNeeds(t *testing.T) {
	now := time.Now()
	c := cores{most: 8, measured: now}
	var used time.Duration
	for _, step := range []struct {
		what   string
		behind time.Duration
		busy   float64
		want   int
	}{
		{"it keeps up on half a core", time.Second, 0.5, 1},
		{"its core is full", 4 * time.Second, 1, 2},
		{"it is late", 7 * time.Second, 2, 8},
		{"it is catching up", 4 * time.Second, 8, 8},
		{"it has caught up", time.Second, 2, 3},
	} {
		now = now.Add(corePeriod)
		used += time.Duration(step.busy * float64(corePeriod))
		if got := c.fit(now, step.behind, used); got != step.want {
			t.Errorf("when %s, it takes %d cores", step.what, got)
		}
	}
}
