package audit

import (
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"testing"
	"time"
)

// processes returns each machine's `run`, and all that those have started.
func (c *cluster) processes() (pids []int) {
	for _, h := range c.hosts {
		pids = append(append(pids, h.cmd.Process.Pid), children(h.cmd.Process.Pid)...)
	}
	return slices.Sorted(slices.Values(pids))
}

// SIGHUP ends and restarts no supervisor, host or checker, and costs clients nothing.
func TestHangup(t *testing.T) {
	together(t)
	// Under nohup, the cluster would inherit that the signal is ignored. A handler is not inherited.
	if signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	r := newTrial(planCluster(t, design, true))
	r.awaitCopies()
	r.eventually(func() string {
		if pids := r.processes(); len(pids) != 3*len(r.hosts) {
			return fmt.Sprintf("the machines do not each have a supervisor, a host and a checker: %v", pids)
		}
		return ""
	})
	before := r.processes()
	r.onlyRedirects("every process gets SIGHUP", func() {
		for range 5 {
			for _, pid := range before {
				must(t, syscall.Kill(pid, syscall.SIGHUP))
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
	r.conclude()
	r.mustVerify(passes)
	if after := r.processes(); !slices.Equal(before, after) {
		t.Errorf("the processes were %v, and after SIGHUP %v", before, after)
	}
}
