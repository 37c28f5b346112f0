package host_test

import (
	"strconv"
	"testing"
	"time"

	"instep/internal/engine/sim"
	"instep/runtime/node"
)

// pacedGroup is five hosts whose nodes exchange messages all the time. They are on this many machines.
func pacedGroup(t *testing.T, machines int, latency time.Duration) *rig {
	r := newRig(t, 1, 1, 5, node.KindLink)
	for i := range r.file.Hosts {
		r.file.Hosts[i].Machine = "m" + strconv.Itoa(i%machines)
	}
	r.Latency = latency
	r.Steady = true
	r.StartAll()
	r.Run(time.Second)
	return r
}

// paceAfter gives the first host's pace after a second in which some hosts' packets are delayed.
func (r *rig) paceAfter(delay time.Duration, hosts ...int) time.Duration {
	for _, host := range hosts {
		r.SetSickness(host, sim.Sickness{Delay: delay})
	}
	r.Run(time.Second)
	return r.Machines[0].Host.Stats().Pace
}

func TestThePaceFollowsQueuesBetweenMachines(t *testing.T) {
	const slight = 300 * time.Microsecond
	r := pacedGroup(t, 5, 500*time.Microsecond)
	if pace := r.paceAfter(0); pace > slight {
		t.Errorf("without queues the pace is %v", pace)
	}
	if pace := r.paceAfter(50*time.Millisecond, 1, 2); pace > slight {
		t.Errorf("with two sick peers the pace is %v", pace)
	}
	r.paceAfter(0, 1, 2)
	if pace := r.paceAfter(2*time.Millisecond, 0); pace > 0 {
		t.Errorf("with a queue of 2 ms the pace is %v", pace)
	}
	if pace := r.paceAfter(8*time.Millisecond, 0); pace < time.Millisecond || pace > 2*time.Millisecond {
		t.Errorf("with a queue of 8 ms the pace is %v", pace)
	}
	if pace := r.paceAfter(50*time.Millisecond, 0); pace > 5*time.Millisecond {
		t.Errorf("with a queue of 50 ms the pace is %v", pace)
	}
	r.paceAfter(0, 0)
	if pace := r.paceAfter(0); pace > slight {
		t.Errorf("after the queue has gone the pace is %v", pace)
	}
}

func TestDistanceIsNoQueue(t *testing.T) {
	r := pacedGroup(t, 5, 50*time.Microsecond)
	r.paceAfter(20*time.Millisecond, 0)
	r.Run(10 * time.Second)
	if pace := r.paceAfter(0); pace > 300*time.Microsecond {
		t.Errorf("ten seconds after the way became longer, the pace is %v", pace)
	}
}

func TestHostsOfOneMachineIgnoreTheirRoundTrips(t *testing.T) {
	r := pacedGroup(t, 1, 500*time.Microsecond)
	if pace := r.paceAfter(10*time.Millisecond, 0); pace != 0 {
		t.Errorf("the pace is %v", pace)
	}
}
