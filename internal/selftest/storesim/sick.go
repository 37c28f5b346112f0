package storesim

import (
	"errors"
	"fmt"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/runtime/declare"
)

// leaveWithin is how soon leaders must have left a sick machine.
const leaveWithin = 3 * time.Second

// inBothLayouts makes a scene of one that runs on an advised cluster.
func inBothLayouts(play func(a *advised) (string, error)) func(Store, uint64) (string, error) {
	return func(s Store, seed uint64) (report string, _ error) {
		for _, layout := range []deploy.Layout{deploy.NodeLayout, deploy.HostLayout} {
			a, err := s.startAdvised(seed, layout)
			if err != nil {
				return report, err
			}
			line, err := play(a)
			report += fmt.Sprintf("%s layout: %s\n", layout, line)
			err = errors.Join(a.Err, err)
			if err != nil {
				return report, err
			}
		}
		return report, nil
	}
}

// sickMachine is a scene in which host 0 is sick for a while. Its leaders must leave soon and stay away,
// it must not set the latency as a follower either, and it must lead again once it is well.
func sickMachine(network sim.Sickness, flush time.Duration) func(Store, uint64) (string, error) {
	return inBothLayouts(func(a *advised) (string, error) {
		calm := quantile(a.since(0), 0.99)
		disk := a.Machines[0].Disk
		usual := disk.Latency
		began := a.Now()
		a.SetSickness(0, network)
		disk.Latency += flush
		if !a.Until(leaveWithin, func() bool { return !a.leads(0) }) {
			return "", fmt.Errorf("it still leads after %v", leaveWithin)
		}
		left := a.Now() - began
		a.Run(leaveWithin - left)
		terms := a.terms()
		a.Run(20 * time.Second)
		p99 := quantile(a.since(began+leaveWithin), 0.99)
		report := fmt.Sprintf("left after %v; p99 %v, and %v when calm", left.Round(ms), p99, calm)
		if p99 > 2*calm || a.terms() != terms {
			return report, fmt.Errorf("p99 has doubled, or there were elections (%d)", a.terms()-terms)
		}
		a.SetSickness(0, sim.Sickness{})
		disk.Latency = usual
		if !a.Until(recoveryTime, func() bool { return a.leads(0) }) {
			return report, errors.New("it does not lead again once it is well")
		}
		return report, nil
	})
}

// noClients cuts host 0 off from the clients alone. Its groups must serve soon, and go on serving.
func noClients(a *advised) (string, error) {
	began := a.Now()
	a.Cut(0, sim.Outside, true)
	a.Cut(sim.Outside, 0, true)
	a.Run(leaveWithin)
	terms := a.terms()
	a.Run(time.Minute)
	longest := quantile(a.since(began-userTimeout), 1)
	report := fmt.Sprintf("longest wait %v, with a client's timeout of %v", longest, userTimeout)
	if longest > leaveWithin || a.terms() != terms {
		return report, fmt.Errorf("that is too long, or there were later elections (%d)", a.terms()-terms)
	}
	return report, nil
}

// drainTwo drains hosts 0 and 1 together. Each of their leads must leave them, in at most two handovers.
func drainTwo(a *advised) (string, error) {
	terms := a.terms()
	for _, h := range a.hosts[:2] {
		for _, b := range h.inboxes {
			b.give(declare.Drain, 0)
		}
	}
	a.Run(time.Second)
	elections := a.terms() - terms
	report := fmt.Sprintf("%d elections in a second", elections)
	if a.leads(0) || a.leads(1) || elections > 2*int64(a.file.Groups) {
		return report, errors.New("the draining hosts pass a lead to each other")
	}
	return report, nil
}

// unfitFirstNode is a scene in which host 0 loses its leads, and comes back with an ailment. It must not be handed any.
func unfitFirstNode(ail func(a *advised)) func(Store, uint64) (string, error) {
	return inBothLayouts(func(a *advised) (string, error) {
		a.Machines[0].Kill()
		a.Run(time.Second)
		ail(a)
		began := a.Now()
		terms := a.terms()
		a.Machines[0].Start()
		a.Run(30 * time.Second)
		longest := quantile(a.since(began), 1)
		report := fmt.Sprintf("longest wait %v, and %d elections", longest, a.terms()-terms)
		if longest > 100*ms || a.terms() != terms {
			return report, errors.New("there was an outage")
		}
		return report, nil
	})
}

func slowFlushes(a *advised) { a.Machines[0].Disk.Latency = time.Second }

// partialPartition leaves host 0 a link to just the leader of its first group.
func partialPartition(a *advised) {
	leader, _ := a.leaderOf(0)
	for other := 1; other < len(a.Machines); other++ {
		a.Cut(0, other, other != leader.Host)
		a.Cut(other, 0, other != leader.Host)
	}
}
