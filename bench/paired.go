package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A shared machine's speed can change twofold within minutes, which hides any gain between two trials.
// In the paired mode all of a case's systems stay up, and take short slices of load in turn. Each
// round then gives a ratio of two measurements that were made seconds apart.

const (
	portsPerSystem = 1000
	// stairStep is how much the offered rate rises after a slice that holds, and falls after one that does not.
	stairStep = 1.05
	// settlingRounds come first and do not count. In them leaders move, heaps grow and the stairs find their level.
	settlingRounds = 4
)

// contender is one system in the paired mode.
type contender struct {
	*trial
	offered float64             // the rate of its next slice, with a latency limit
	homes   map[int]unix.CPUSet // while it is parked: the cores on which each of its threads ran
}

// runPaired runs the trials of one case.
func (c *runCmd) runPaired(ctx context.Context, trials []trial) (err error) {
	var all []*contender
	defer func() {
		for _, s := range all {
			s.unpark()
			err = errors.Join(err, s.finish(ctx, nil))
		}
	}()
	for i, t := range trials {
		if copies := countOf(trials[:i], t.system.text); copies > 0 {
			t.system.text += " #" + strconv.Itoa(copies+1)
		}
		s := &contender{trial: &t}
		all = append(all, s)
		if err := s.enter(ctx); err != nil {
			return s.explain(err)
		}
	}
	for round := -settlingRounds; round < c.Rounds; round++ {
		// Every other round goes backwards, so that no system always follows the same one.
		order := slices.Clone(all)
		if round%2 != 0 {
			slices.Reverse(order)
		}
		for _, s := range order {
			if err := s.slice(ctx, round); err != nil {
				return s.explain(err)
			}
		}
	}
	return nil
}

func countOf(trials []trial, system string) int {
	return len(slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return t.system.text != system }))
}

// enter starts the system, fills it, finds about what it can do, and parks it.
func (s *contender) enter(ctx context.Context) error {
	fmt.Fprintf(os.Stderr, "starting %s on %s\n", s.name, s.system.text)
	if err := s.start(ctx); err != nil {
		return err
	}
	if err := s.preload(ctx); err != nil {
		return err
	}
	top, err := s.offer(ctx, s.shape, 4*s.Slice)
	s.offered = 0.7 * top.rate
	return errors.Join(err, s.park())
}

// slice gives the system the servers' cores for one slice. It notes the figures unless the round is negative.
func (s *contender) slice(ctx context.Context, round int) error {
	s.unpark()
	shape := s.shape
	climbs := s.Within > 0 && shape.Rate == 0
	if climbs {
		shape.Rate = s.offered
	}
	if shape.Rate > 0 {
		shape.MaxLag = 2 * loose
	}
	x, err := s.offer(ctx, shape, s.Slice)
	if err != nil {
		return err
	}
	if climbs {
		s.climb(x, round)
	}
	if round >= 0 {
		s.noteSlice(x, climbs)
	}
	return s.park()
}

// climb sets the next rate. The rates so come to lie around the one at which half the slices hold.
func (s *contender) climb(x sample, round int) {
	step := stairStep
	if round < 0 {
		step *= stairStep * stairStep
	}
	if x.holds(s.Within) {
		s.offered *= step
	} else {
		s.offered /= step
	}
}

func (s *contender) noteSlice(x sample, climbs bool) {
	switch {
	case climbs:
		s.note(fmt.Sprintf("ops/s at %v", s.Within), higher, x.offered)
	case s.shape.Connections == 1:
		s.note("read p50, ms", lower, x.read50)
		s.note("write p50, ms", lower, x.write50)
	default:
		s.note("ops/s", higher, x.rate)
	}
	s.note("server CPU for each, µs", lower, 1e6*x.cores/x.rate)
	s.note("p99, ms", lower, x.p99())
	s.note("resident MiB", neither, float64(s.servers.resident())/(1<<20))
}

// park moves the system's threads to the load's cores, so that its idle work costs the others nothing.
// Stopping the processes would not do: they would wake to expired timers, and hold elections.
func (s *contender) park() error {
	away, err := coreSet(s.LoadCores)
	s.homes = map[int]unix.CPUSet{}
	for _, thread := range s.servers.threads() {
		var home unix.CPUSet
		if unix.SchedGetaffinity(thread, &home) == nil { // else it has ended
			s.homes[thread] = home
			_ = unix.SchedSetaffinity(thread, &away)
		}
	}
	return err
}

// unpark moves the threads back. Those that began meanwhile get all the servers' cores.
func (s *contender) unpark() {
	if s.homes == nil {
		return
	}
	all, _ := coreSet(s.ServerCores)
	for _, thread := range s.servers.threads() {
		home, known := s.homes[thread]
		if !known {
			home = all
		}
		_ = unix.SchedSetaffinity(thread, &home)
	}
	s.homes = nil
}

func coreSet(cores string) (set unix.CPUSet, err error) {
	first, last, err := coreRange(cores)
	for core := first; core <= last; core++ {
		set.Set(core)
	}
	return set, err
}
