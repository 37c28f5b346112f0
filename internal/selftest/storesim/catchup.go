package storesim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/ops/resp"
)

// cutOffLeader parts the only group's leader from the other hosts, until heal is called.
func (r *run) cutOffLeader() (leader deploy.Node, others []int, heal func()) {
	leader, _ = r.leaderOf(0)
	others = slices.DeleteFunc(r.Rand.Perm(len(r.Machines)), func(host int) bool { return host == leader.Host })
	block := func(blocked bool) {
		r.block([]int{leader.Host}, others, blocked)
		r.block(others, []int{leader.Host}, blocked)
	}
	block(true)
	return leader, others, func() { block(false) }
}

// slowDeposedLeader brings back a leader whose log ends in entries that were overruled. It runs only now and
// then, as over a slow link, so it answers each batch together with the beat behind it. It must still catch up.
func (s Store) slowDeposedLeader(seed uint64) (string, error) {
	r, err := s.startSteady(seed, deploy.HostLayout, 1, 2*ms)
	if err != nil {
		return "", err
	}
	leader, others, heal := r.cutOffLeader()
	if r.takeWrite([]int{leader.Host}, 200*ms) {
		return "", errors.New("a leader that was cut off took a write")
	}
	for range 20 {
		if !r.takeWrite(others, recoveryTime) {
			return "", cmp.Or(r.Err, fmt.Errorf("the others took no write: %s", r.describe()))
		}
	}
	// A restart drops what the links held back, which would bring the node up to date.
	machine := r.Machines[leader.Host]
	kill(r, leader.Host)
	r.Run(time.Second)
	machine.Start()
	heal()

	began := r.Now()
	for !r.whole() {
		if r.Err != nil || r.Now() > began+recoveryTime {
			return "", cmp.Or(r.Err, fmt.Errorf("the deposed leader did not catch up: %s", r.describe()))
		}
		machine.Pause(true)
		r.Run(150 * ms)
		machine.Pause(false)
		r.Run(ms)
	}
	return fmt.Sprintf("it caught up in %v\n", (r.Now() - began).Round(ms)), nil
}

// leadAgain has a leader lose writes, and then lead again with a shorter log. The client of those writes must still be able to read.
func (s Store) leadAgain(seed uint64) (string, error) {
	r, err := s.startSteady(seed, deploy.HostLayout, 1, 2*ms)
	if err != nil {
		return "", err
	}
	leader, _, heal := r.cutOffLeader()
	c := r.newCaller(leader.Client)
	key := r.newTag(0).name
	for range 20 {
		c.call([]string{"SET", key, "lost"}, func(string, time.Duration) {})
		r.Run(5 * ms)
	}
	r.Run(5 * time.Second) // the client is told that the outcomes are unknown
	heal()

	// The others' leaders are killed until it is the first one's turn.
	for range 50 {
		if !r.Until(recoveryTime, r.whole) {
			return "", cmp.Or(r.Err, fmt.Errorf("the group is not whole: %s", r.describe()))
		} else if now, _ := r.leaderOf(0); now.Host != leader.Host {
			kill(r, now.Host)
			r.Run(time.Second)
			r.StartAll()
			continue
		}
		var answer string
		c.call([]string{"EXISTS", key}, func(reply string, _ time.Duration) { answer = reply })
		if r.Run(time.Second); answer != ":0" {
			return "", cmp.Or(r.Err, fmt.Errorf("the read got %q: %s", answer, r.describe()))
		}
		return "the read was answered\n", nil
	}
	return "", errors.New("the first leader never led again")
}

// catchUpUnderAppends has a follower take a snapshot, while each pipeline of a client changes more than a message can hold.
func (s Store) catchUpUnderAppends(seed uint64) (string, error) {
	const keys = 20
	r, err := s.startSteady(seed, deploy.HostLayout, 1, 2*ms)
	if err != nil {
		return "", err
	}
	r.Run(time.Second) // the level rises
	leader, _ := r.leaderOf(0)
	follower, c := r.Machines[(leader.Host+1)%len(r.Machines)], r.newCaller(leader.Client)
	follower.Kill()
	r.Run(3 * time.Second) // the leader keeps little log for a node that is dead
	var pipeline []byte
	for i := range 3 * keys { // and never more than its table's worth
		c.await("SET", fmt.Sprint(i%keys), strings.Repeat("x", 900_000))
	}
	for i := range keys {
		pipeline = resp.AppendCommand(pipeline, []string{"APPEND", fmt.Sprint(i), "a line"})
	}
	follower.Start()

	began, wasHollow := r.Now(), false
	for r.Err == nil && r.Now() < began+5*time.Second {
		if len(c.calls) == 0 {
			c.calls = slices.Repeat([]call{{then: func(string, time.Duration) {}}}, keys)
			c.stream.Write(pipeline)
			c.net.Flush()
		}
		r.Run(10 * ms)
		isHollow := follower.Host != nil && fmt.Sprint(follower.Host.Nodes()[0].Vars["applied"]) == "-1"
		if wasHollow && !isHollow {
			return fmt.Sprintf("it caught up in %v\n", (r.Now() - began).Round(ms)), nil
		}
		wasHollow = isHollow
	}
	return "", cmp.Or(r.Err, fmt.Errorf("the follower has finished no snapshot: %s", r.describe()))
}
