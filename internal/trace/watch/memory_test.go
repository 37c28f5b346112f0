package watch

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"
	"time"
)

const mib = 1 << 20

// evictedDuty is on a machine that has 300 MiB for its hosts and workers.
func evictedDuty(t *testing.T) *duty {
	d := dutyOf(t, 0)
	d.log = slog.New(slog.DiscardHandler)
	d.report = reportOf(0, 0, time.Hour)
	d.left.all = 300 * mib
	return d
}

// evict ends a worker that had some room, a while ago.
func (d *duty) evict(size, room int64, ago time.Duration) {
	d.left.room = room
	d.evicted.Store(&eviction{d.left, size, time.Now().Add(-ago)})
	d.ended(nil)
}

func TestAnEvictedWorkerStartsAgainOnceItHasMoreRoom(t *testing.T) {
	for _, c := range []struct {
		had, has int64
		ago      time.Duration
		problem  string
	}{
		{90 * mib, 0, 0, "leave no memory"},
		{90 * mib, 100*mib - 1, 0, "given up its 100 MiB"},
		{90 * mib, 100*mib + 1, 0, ""},
		{60 * mib, 70 * mib, 0, "given up its 100 MiB"},
		{60 * mib, 80 * mib, 0, ""}, // much of what it had may have been garbage
		{90 * mib, 90 * mib, evictedPause, ""},
	} {
		d := evictedDuty(t)
		d.evict(100*mib, c.had, c.ago)
		d.left.room = c.has
		starts := d.mayStart()
		if starts != (c.problem == "") || starts != (d.report.Problem == "") || !strings.Contains(d.report.Problem, c.problem) {
			t.Errorf("%+v: it starts: %t, and says %q", c, starts, d.report.Problem)
		}
	}
}

func TestAnEvictedWorkerWaitsOnlyForRoom(t *testing.T) {
	d := evictedDuty(t)
	for i := range 8 {
		d.evict(100*mib, 90*mib, 0)
		for _, c := range []struct {
			room    int64
			problem string
		}{{0, "leave no memory"}, {100*mib - 1, "given up its 100 MiB"}, {100*mib + 1, ""}} {
			d.left.room = c.room
			if starts := d.mayStart(); starts != (c.problem == "") || starts != (d.report.Problem == "") || !strings.Contains(d.report.Problem, c.problem) {
				t.Errorf("after eviction %d, with %+v: it starts: %t, and says %q", i+1, c, starts, d.report.Problem)
			}
		}
	}
}

func TestOnlyABacklogThatNeverFitsIsSkipped(t *testing.T) {
	const ample, scarce = 250 * mib, 100 * mib
	for name, c := range map[string]struct {
		between, after func(*duty)
		skips          bool
	}{
		"no progress":            {skips: true},
		"progress":               {between: func(d *duty) { d.report.Until = d.report.Until.Add(time.Second) }},
		"hosts that are large":   {after: func(d *duty) { d.left.room = scarce }},
		"a stand-in is ahead":    {after: func(d *duty) { d.hear(t, reportOf(0, 1, time.Minute)) }},
		"a skip that was no use": {after: func(d *duty) { d.stall.skips++ }},
	} {
		d := evictedDuty(t)
		d.evict(ample+1, ample, stallPatience+time.Second)
		d.evict(ample, scarce, 0)
		if d.left.room = ample; d.mustSkipBacklog() {
			t.Fatal("one eviction with ample room is enough")
		}
		if c.between != nil {
			c.between(d)
		}
		d.evict(ample+1, ample, 0)
		if c.after != nil {
			c.after(d)
		}
		if d.mustSkipBacklog() != c.skips {
			t.Errorf("with %s, it should skip: %t", name, c.skips)
		}
	}
}

func TestAWorkersHeapLimitFollowsItsRoom(t *testing.T) {
	told := filepath.Join(t.TempDir(), "told")
	p, err := startWorker("sh", 50*mib, "-c", `exec head -n 1 >"$0"`, told)
	if err != nil {
		t.Fatal(err)
	}
	defer p.kill()
	d := evictedDuty(t)
	d.worker.Store(p)
	d.fit(allotment{8000 * mib, 8000 * mib})
	select {
	case <-p.exited:
	case <-time.After(20 * time.Second):
		t.Fatal("the worker was told nothing")
	}
	text, _ := os.ReadFile(told)
	before := debug.SetMemoryLimit(-1)
	ObeyLimits(strings.NewReader(string(text)))
	if got := debug.SetMemoryLimit(before); got != 7000*mib {
		t.Errorf("it was told %q, and its limit is %d", text, got)
	}
}
