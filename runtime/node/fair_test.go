package node_test

import (
	"slices"
	"testing"
	"time"

	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/wire"
)

// branching is scripted, for one process whose step has Role.Branches.
func branching(step, branches int, steps ...func(*node.Tx) bool) (*rig, *script) {
	return scriptedWith(func(d *node.Design) {
		d.Roles[0].Branches = make([][]node.Vars, len(steps))
		d.Roles[0].Branches[step] = slices.Repeat([]node.Vars{1}, branches)
	}, 1, steps...)
}

// tick takes the timer's expiry, if there is one.
func tick(tx *node.Tx) bool {
	if !tx.Timer(nodetest.Tick) {
		return false
	}
	tx.Rearm(nodetest.Tick)
	return true
}

func TestNestedEithersOfABusyNodeAllRun(t *testing.T) {
	var taken [8]int
	r, _ := scripted(1, func(tx *node.Tx) bool {
		way := 0
		for range 3 {
			branch, _ := tx.Either(2)
			way = 2*way + branch
		}
		taken[way]++
		tx.Changed(1)
		return true
	})
	for range 8 {
		r.turn(t, 0)
	}
	if slices.Contains(taken[:], 0) {
		t.Fatalf("ways taken: %v", taken)
	}
}

func TestSlowStepsEndARunEarly(t *testing.T) {
	steps := 0
	r, _ := scripted(1, func(tx *node.Tx) bool {
		steps++
		time.Sleep(time.Millisecond)
		tx.Changed(1)
		return steps < 500
	})
	r.MaxRun = 10 * time.Millisecond
	if err := r.Run(0); err != nil || steps > 64 || !r.Runnable() {
		t.Fatalf("took %d steps, and is runnable: %t; error: %v", steps, r.Runnable(), err)
	}
}

func TestChoicesOfATimedLoopAllRun(t *testing.T) {
	for name, choose := range map[string]func(*node.Tx) int{
		"with":           func(tx *node.Tx) int { return tx.Pick(4) },
		"two withs":      func(tx *node.Tx) int { return 2*tx.Pick(2) + tx.Pick(2) },
		"either":         func(tx *node.Tx) int { branch, _ := tx.Either(4); return branch },
		"whole branches": (*node.Tx).Branch,
	} {
		var s *script
		var r *rig
		var taken [4]int
		wait := func(tx *node.Tx) bool {
			if !tick(tx) {
				return false
			}
			s.labels[0] = 1
			return true
		}
		act := func(tx *node.Tx) bool {
			taken[choose(tx)]++
			tx.Changed(1)
			s.labels[0] = 0
			return true
		}
		if name == "whole branches" {
			r, s = branching(1, 4, wait, act)
		} else {
			r, s = scripted(1, wait, act)
		}
		for i := range 400 {
			r.turn(t, time.Duration(i)*time.Second)
		}
		if slices.Contains(taken[:], 0) {
			t.Errorf("%s: ways taken: %v", name, taken)
		}
	}
}

func TestBranchesThatCompeteForATimerAllRun(t *testing.T) {
	var taken [3]int
	r, _ := branching(0, 3, func(tx *node.Tx) bool {
		if !tick(tx) {
			return false
		}
		taken[tx.Branch()]++
		return true
	})
	for i := range 400 {
		r.turn(t, time.Duration(i)*time.Second)
	}
	if slices.Contains(taken[:], 0) {
		t.Fatalf("branches taken: %v", taken)
	}
}

// Of the 3 * 4 * 50 ways through step 0, one reads a message. The rest only move the label.
func TestIdleLoopSleepsOnlyWhenNoChoiceHasAnEffect(t *testing.T) {
	var s *script
	r, s := branching(0, 3, func(tx *node.Tx) bool {
		inner, _ := tx.Either(4)
		if element := tx.Pick(50); tx.Branch() == 1 && inner == 2 && element == 7 {
			return tx.Receive(nodetest.Net) != nil
		}
		s.labels[0] = 1
		return true
	}, func(*node.Tx) bool {
		s.labels[0] = 0
		return true
	})
	for seq := range 5 {
		r.turn(t, 0)
		if r.Runnable() || r.Inputs() != 0 {
			t.Fatalf("after %d messages: runnable %v, %d unread", seq, r.Runnable(), r.Inputs())
		}
		r.Deliver(nodetest.Net, 1, wire.Held, node.Message{Seq: uint64(seq)})
	}
}

func TestEachOfManyBusyProcessesRuns(t *testing.T) {
	for _, coarse := range []bool{false, true} {
		var taken [6]int
		var steps []func(*node.Tx) bool
		for i := range taken {
			steps = append(steps, func(tx *node.Tx) bool {
				taken[i]++
				tx.Changed(1)
				tx.Dirty()
				return true
			})
		}
		r, _ := scriptedWith(func(d *node.Design) { d.Coarse = coarse }, len(steps), steps...)
		for range 200 {
			if err := r.Run(0); err != nil {
				t.Fatal(err)
			}
			r.Recording()
		}
		if slices.Contains(taken[:], 0) {
			t.Errorf("coarse %v: steps taken: %v", coarse, taken)
		}
	}
}

func TestProcessesThatCompeteForATimerAllRun(t *testing.T) {
	var taken [3]int
	var steps []func(*node.Tx) bool
	for i := range taken {
		steps = append(steps, func(tx *node.Tx) bool {
			if !tick(tx) {
				return false
			}
			taken[i]++
			return true
		})
	}
	r, _ := scripted(len(steps), steps...)
	for i := range 400 {
		r.turn(t, time.Duration(i)*time.Second)
	}
	if slices.Contains(taken[:], 0) {
		t.Fatalf("steps taken: %v", taken)
	}
}
