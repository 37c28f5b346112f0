package storesim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/process/deploy"
)

const (
	// A series has this many faults, one after another.
	seriesLength = 20
	// promisedGap is the longest that a failover may take.
	promisedGap = 2 * time.Second
	askEvery    = 40 * ms
)

// mishap is a fault of a group's hosts, which come with the leader's first. It gives those that can go on.
type mishap struct {
	name   string
	strike func(r *run, hosts []int) (survivors []int)
}

// leaderMishaps leave a majority that is sure.
var leaderMishaps = []mishap{
	{"kill", func(r *run, hosts []int) []int { return strikeFirst(r, hosts, kill) }},
	{"silence", func(r *run, hosts []int) []int { return strikeFirst(r, hosts, silence) }},
	{"cut the power", func(r *run, hosts []int) []int { return strikeFirst(r, hosts, cutPower) }},
	{"cut off", func(r *run, hosts []int) []int {
		n := 1 + r.Rand.IntN(2)
		r.block(hosts[:n], hosts[n:], true)
		r.block(hosts[n:], hosts[:n], true)
		return hosts[n:]
	}},
	{"mute", func(r *run, hosts []int) []int {
		r.block(hosts[:1], hosts[1:], true)
		return hosts[1:]
	}},
	{"deafen", func(r *run, hosts []int) []int {
		r.block(hosts[1:], hosts[:1], true)
		return hosts[1:]
	}},
}

// unsureMajority cuts the power of three or more hosts in quick succession, and empties up to two of their disks. It ends as the last starts again.
var unsureMajority = mishap{"cut the power of a majority", func(r *run, hosts []int) []int {
	order := r.Rand.Perm(len(hosts))[:3+r.Rand.IntN(len(hosts)-2)]
	wiped := r.Rand.IntN(3)
	for i, at := range order {
		m := r.Machines[hosts[at]]
		m.PowerCut()
		if i < wiped {
			m.Disk.Restore(nil)
		}
		r.After(r.About(time.Second), m.Start)
		r.Run(r.About(300 * ms))
	}
	r.Until(time.Minute, func() bool { return !slices.ContainsFunc(hosts, func(h int) bool { return r.Machines[h].Host == nil }) })
	return hosts
}}

func cutPower(r *run, host int) { r.Machines[host].PowerCut() }

// strikeFirst strikes one host or two.
func strikeFirst(r *run, hosts []int, strike fault) (others []int) {
	n := 1 + r.Rand.IntN(2)
	for _, host := range hosts[:n] {
		strike(r, host)
	}
	return hosts[n:]
}

func (r *run) block(from, to []int, blocked bool) {
	for _, a := range from {
		for _, b := range to {
			r.Cut(a, b, blocked)
		}
	}
}

// series is a scene in which a busy group meets fault after fault, each as soon as it is whole again. It fails if a gap is longer than allowed.
func series(allowed time.Duration, mishaps ...mishap) func(Store, uint64) (string, error) {
	return func(s Store, seed uint64) (string, error) {
		r, err := s.startSteady(seed, deploy.HostLayout, 1, 2*ms)
		if err != nil {
			return "", err
		}
		r.Steady = false
		for _, m := range r.Machines {
			m.Disk.Latency = []time.Duration{ms / 5, 2 * ms, 20 * ms}[r.Rand.IntN(3)]
		}
		r.active = []*tag{r.newTag(0)}
		for range 4 {
			r.newClient(0).work(10 * ms)
		}
		var gaps []time.Duration
		for i := range seriesLength {
			m := mishaps[r.Rand.IntN(len(mishaps))]
			gap, err := r.meet(m, allowed)
			if err != nil {
				return "", fmt.Errorf("fault %d (%s): %w", i, m.name, err)
			}
			gaps = append(gaps, gap)
		}
		return fmt.Sprintf("median gap %v, longest %v\n", quantile(gaps, 0.5), quantile(gaps, 1)), nil
	}
}

// meet inflicts a fault on the only group, gives the time until a survivor takes a write, and mends it.
func (r *run) meet(m mishap, allowed time.Duration) (gap time.Duration, _ error) {
	r.Run(time.Duration(r.Rand.Int64N(int64(500 * ms))))
	if !r.Until(recoveryTime, r.whole) {
		return 0, cmp.Or(r.Err, fmt.Errorf("the group is not whole: %s", r.describe()))
	}
	leader, _ := r.leaderOf(0)
	hosts := r.Rand.Perm(len(r.Machines))
	at := slices.Index(hosts, leader.Host)
	hosts[0], hosts[at] = hosts[at], hosts[0]

	survivors := m.strike(r, hosts)
	began := r.Now()
	if !r.takeWrite(survivors, allowed) {
		return 0, cmp.Or(r.Err, fmt.Errorf("hosts %v of %v took no write for %v: %s", survivors, hosts, allowed, r.describe()))
	}
	gap = r.Now() - began

	r.Run(time.Duration(r.Rand.Int64N(int64(500 * ms))))
	r.block(hosts, hosts, false)
	for _, machine := range r.Machines {
		machine.Pause(false)
	}
	r.StartAll()
	return gap, r.Err
}

// takeWrite offers a write to the hosts' nodes again and again, and reports whether one takes it in time.
func (r *run) takeWrite(hosts []int, within time.Duration) (taken bool) {
	write := []string{"SET", r.newTag(0).name, "after"}
	for end := r.Now() + within; !taken && r.Now() < end && r.Err == nil; {
		for _, host := range hosts {
			c := r.newCaller(r.file.NodesOn(host)[0].Client)
			c.call(write, func(reply string, _ time.Duration) {
				c.close()
				taken = taken || reply == "+OK"
			})
		}
		r.Until(askEvery, func() bool { return taken })
	}
	return taken
}
