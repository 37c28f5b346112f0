package storesim

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"instep/internal/engine/process/deploy"
)

// These scenes have enough groups and writes for the hosts to work in epochs, and for some followers to lag.

const (
	busyGroups = 20
	// busyRate is the writes a second of each group.
	busyRate = 1000
)

// busy is a cluster whose groups are all being written to.
type busy struct {
	*run
	leaders []deploy.Node
	seen    []latencies // by group
}

// startBusy fails unless the load makes some follower of each group lag.
func (s Store) startBusy(seed uint64) (*busy, error) {
	r, err := s.startSteady(seed, deploy.HostLayout, busyGroups, ms/2)
	if err != nil {
		return nil, err
	}
	b := &busy{run: r, seen: make([]latencies, busyGroups)}
	for group := range busyGroups {
		leader, _ := r.leaderOf(group)
		b.leaders = append(b.leaders, leader)
		r.offer(leader, busyRate, r.newTag(group).name, 1, &b.seen[group])
	}
	r.Run(200*ms + r.About(time.Second)/2)
	if !r.Until(100*ms, b.allLag) {
		return nil, fmt.Errorf("some group has no laggard: %s", r.describe())
	}
	clear(b.seen)
	return b, r.Err
}

// allLag reports whether each group has a follower that is several entries behind its leader.
func (b *busy) allLag() bool {
	applied := map[int]int64{}
	for _, m := range b.Machines {
		for _, n := range m.Host.Nodes() {
			applied[n.Node.ID], _ = n.Vars["applied"].(int64)
		}
	}
	lagging := map[int]bool{}
	for _, n := range b.file.Nodes {
		if applied[n.ID]+4 < applied[b.leaders[n.Group].ID] {
			lagging[n.Group] = true
		}
	}
	return len(lagging) == busyGroups
}

// troubleBusyHosts fails if writes wait for a follower that has stopped or has a slow disk, while others lag.
func (s Store) troubleBusyHosts(seed uint64) (report string, _ error) {
	troubles := []struct {
		name   string
		strike fault
	}{
		{"nothing", func(*run, int) {}},
		{"a kill", kill},
		{"silence", silence},
		{"a slow disk", func(r *run, host int) { r.Machines[host].Disk.Latency = 90 * ms }},
	}
	for i, trouble := range troubles {
		b, err := s.startBusy(seed*failovers + uint64(i))
		if err != nil {
			return report, err
		}
		trouble.strike(b.run, 0)
		b.Run(time.Second)
		var times []time.Duration
		for group, seen := range b.seen {
			if b.leaders[group].Host == 0 {
				continue
			}
			if seen.failed > 0 || len(seen.writes) < busyRate*8/10 {
				return report, fmt.Errorf("after %s, group %d has %d replies and %d errors",
					trouble.name, group, len(seen.writes), seen.failed)
			}
			times = append(times, seen.writes...)
		}
		report += fmt.Sprintf("after %s: writes p50 %v, longest %v\n",
			trouble.name, quantile(times, 0.5), quantile(times, 1))
		if quantile(times, 1) > 25*ms {
			return report, errors.New("a write took over 25 ms")
		}
	}
	return report, nil
}

// killBusyLeaders allows the gap that killLeaders does, although the new leader's majority needs laggards.
// Every other time, one of the two followers that are up to date is killed too.
func (s Store) killBusyLeaders(seed uint64) (string, error) {
	var gaps []time.Duration
	for i := range uint64(failovers / 2) {
		b, err := s.startBusy(seed*failovers + i)
		if err != nil {
			return "", err
		}
		kill(b.run, b.leaders[0].Host)
		if i%2 == 1 {
			kill(b.run, b.file.Group(0)[2].Host)
		}
		gap, err := b.timeWrite(b.leaders[0])
		if err != nil {
			return "", err
		}
		gaps = append(gaps, gap)
	}
	report := fmt.Sprintf("median gap %v, longest %v\n", quantile(gaps, 0.5), quantile(gaps, 1))
	if quantile(gaps, 1) > 30*ms {
		return report, errors.New("a gap is longer than 30 ms")
	}
	return report, nil
}

// faultsWhenBusy is Run, with many groups and eager clients.
func (s Store) faultsWhenBusy(seed uint64) (report string, _ error) {
	for i := range uint64(2) {
		result, err := s.runWith(seed*2+i, slog.New(slog.DiscardHandler), setup{groups: busyGroups / 2, pause: 2 * ms})
		report += fmt.Sprintf("%d answers, %d events, faults %v\n", result.Answered, result.Events, result.Faults)
		if err != nil {
			return report, err
		}
	}
	return report, nil
}
