package host_test

import (
	"testing"
	"time"

	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/schema"
)

// lookout is a Tally that reads a detector without a period, and counts how often it begins to suspect node 1.
type lookout struct {
	node.Machine
	suspects bool
	alarms   int
}

func (l *lookout) Step(tx *node.Tx, step int) bool {
	suspects := tx.Suspects(nodetest.Boot+1, 1)
	if suspects && !l.suspects {
		l.alarms++
	}
	l.suspects = suspects
	return l.Machine.Step(tx, step)
}

// watchedPair is two hosts whose nodes exchange messages all the time. The first has the lookout.
func watchedPair(t *testing.T, latency time.Duration) (*rig, *lookout) {
	r := newRig(t, 1, 1, 2, node.KindLink)
	r.Latency = latency
	r.Steady = true
	d := r.design
	d.Schema.Resources = append(d.Schema.Resources, schema.Resource{Kind: node.KindDetector})
	d.Settings = append(d.Settings, node.Settings{})
	plain := d.New
	l := &lookout{Machine: plain(0)}
	d.New = func(i int) node.Machine { return []node.Machine{l, plain(1)}[i] }
	r.StartAll()
	r.Run(3 * time.Second)
	return r, l
}

func (r *rig) pause(machine int, d time.Duration) {
	r.Machines[machine].Pause(true)
	r.Run(d)
	r.Machines[machine].Pause(false)
}

func TestTheWatcherSuspectsSoonAndNotWithoutCause(t *testing.T) {
	for _, latency := range []time.Duration{20 * time.Microsecond, 10 * time.Millisecond, 40 * time.Millisecond} {
		r, l := watchedPair(t, latency)
		if r.Run(20 * time.Second); l.alarms > 0 {
			t.Fatalf("latency %v: %d false alarms", latency, l.alarms)
		}
		health := r.Machines[0].Host.Peer(1)
		if health.Fastest < 2*latency*9/10 || health.RoundTrip > 2*latency*11/10+time.Millisecond {
			t.Errorf("latency %v: measured %+v", latency, health)
		}
		r.Machines[1].Pause(true)
		if !r.Until(260*time.Millisecond+6*latency, func() bool { return l.suspects }) {
			t.Errorf("latency %v: a silent host is not suspected", latency)
		}
		r.Machines[1].Pause(false)
		if r.Run(time.Second); l.suspects {
			t.Errorf("latency %v: it is still suspected after it has woken", latency)
		}
		r.Machines[1].Kill()
		if !r.Until(time.Millisecond+2*latency, func() bool { return l.suspects }) {
			t.Errorf("latency %v: a closed link is no news", latency)
		}
	}
}

func TestShortStallsMakeTheWatcherPatient(t *testing.T) {
	r, l := watchedPair(t, time.Millisecond)
	for _, stall := range []time.Duration{150, 300, 600} {
		r.pause(1, stall*time.Millisecond)
		r.Run(time.Second)
	}
	if l.alarms > 0 {
		t.Errorf("%d alarms", l.alarms)
	}
	r.Run(time.Minute)
	if timeout := r.Machines[0].Host.Peer(1).Timeout; timeout > 300*time.Millisecond {
		t.Errorf("after a calm minute the timeout is %v", timeout)
	}
}

func TestAHostThatWasStalledItselfBlamesNobody(t *testing.T) {
	r, l := watchedPair(t, time.Millisecond)
	r.Machines[1].Pause(true)
	r.Run(10 * time.Millisecond)
	r.pause(0, 1500*time.Millisecond)
	r.Run(50 * time.Millisecond)
	r.Machines[1].Pause(false)
	if r.Run(time.Second); l.alarms > 0 {
		t.Errorf("%d alarms", l.alarms)
	}
}

func TestAPeerThatCannotHearIsSuspected(t *testing.T) {
	r, l := watchedPair(t, time.Millisecond)
	r.Cut(0, 1, true)
	if !r.Until(600*time.Millisecond, func() bool { return l.suspects }) {
		t.Fatal("it is not suspected")
	}
	r.Cut(0, 1, false)
	if r.Run(time.Second); l.suspects {
		t.Fatal("it is still suspected after the cut")
	}
}

func TestIdleHostsFallIntoStep(t *testing.T) {
	r := newRig(t, 1, 1, 5, node.KindLink)
	r.Steady = true
	r.design.Settings[nodetest.Tick].Period = time.Hour
	for _, m := range r.Machines {
		m.Start()
		r.Run(37 * time.Millisecond)
	}
	r.Run(10 * time.Second)
	// In each slice of 10 ms, the first host either sleeps or has a burst of work.
	bursts := 0
	for range 1000 {
		before := r.Machines[0].Host.Stats().Iterations
		if r.Run(10 * time.Millisecond); r.Machines[0].Host.Stats().Iterations > before {
			bursts++
		}
	}
	if bursts > 70 {
		t.Errorf("an idle host woke in %d bursts in ten seconds", bursts)
	}
}

func TestHeartbeatsCarryVitalsAndNameStuckNodes(t *testing.T) {
	r, l := watchedPair(t, time.Millisecond)
	r.Machines[1].Host.SetNote("a note")
	r.Machines[1].Hang(true)
	r.clients[1].add(1)
	r.Run(1500 * time.Millisecond)
	if health := r.Machines[0].Host.Peer(1); l.suspects || health.Note != "a note" || health.Flush < time.Second {
		t.Fatalf("during a slow flush: suspected %v, with %+v", l.suspects, health)
	}
	if r.Run(time.Second); !l.suspects {
		t.Fatal("a node with a hung disk is not suspected")
	}
	r.Machines[1].Hang(false)
	if r.Run(time.Second); l.suspects {
		t.Fatal("it is still suspected after the flush")
	}
}
