package audit

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// A leader whose flushes become slow hands over, and leads again once they are not.
func TestSlowDisk(t *testing.T) {
	if *long == 0 || exec.Command("strace", "-o", os.DevNull, "true").Run() != nil {
		t.Skip("needs strace, and -long: on a busy machine every disk is slow")
	}
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 2))
		first := r.members(0)[0]
		awaitLead := func(leads bool) {
			took := r.eventually(func() string {
				if n := r.leader(0); !n.Serving || (n.ID == first.ID) != leads {
					return fmt.Sprintf("node %d should lead: %v", first.ID, leads)
				}
				return ""
			})
			t.Logf("node %d leads: %v, after %v", first.ID, leads, took)
		}
		awaitLead(true)
		r.onlyRedirects("a leader's flushes take 200 ms", func() {
			slow := startJob(t, exec.CommandContext(t.Context(), "strace", "-f", "-o", os.DevNull, "-p", strconv.Itoa(r.hosts[first.Host].cmd.Process.Pid),
				"-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=200000"))
			awaitLead(false)
			must(t, slow.cmd.Process.Signal(syscall.SIGINT))
			<-slow.done
			awaitLead(true)
		})
		r.finish(passes, "--lost=-1")
	})
}

// A group elects a leader although an election's two flushes outlast its timer, of 400 to 700 ms.
func TestSlowElections(t *testing.T) {
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	from := now()
	r.restartWith("INSTEP_FLUSH_DELAY=500ms")
	cutOff := fault{"cut off the leader and a follower", func(r *trial) {
		r.net.split(r.h[:2], r.h[2:])
		r.bar(r.h[:2], func() { r.failover(2, func() {}) })
	}}
	faults := []fault{processFaults[0], cutOff}
	r.inflictAll(pickByLength([]fault{pick(faults...)}, faults), pickByLength(1, 4))
	r.stopped = append(r.stopped, span{from: from, to: now(), nodes: r.nodesOn(r.all()...)})
	for _, s := range r.failovers {
		t.Logf("%s: a write after %v", s.why, (s.to - s.from).Round(time.Millisecond))
	}
	r.restartWith()
	r.finish(passes, "--lost=-1")
}
