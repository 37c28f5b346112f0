package storesim

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"instep/internal/engine/process/deploy"
)

// wrongClocks fails unless keys expire to the millisecond, with right clocks and with a minority that is hours off.
func (s Store) wrongClocks(seed uint64) (report string, _ error) {
	const off = 3 * time.Hour
	// Each case has the errors of the leader's clock and of the next two.
	for _, errs := range [][3]time.Duration{{}, {off}, {-off}, {0, off, off}, {0, -off, -off}, {off, off}, {off, -off}} {
		r, err := s.startSteady(seed, deploy.HostLayout, 1, 2*ms)
		if err != nil {
			return report, err
		}
		r.Run(time.Second) // the level rises
		leader, _ := r.leaderOf(0)
		c := r.newCaller(leader.Client)
		c.await("SET", "lasting", "1", "EX", "3600")
		for i, by := range errs {
			r.Machines[(leader.Host+i)%len(r.Machines)].SetClockError(by)
		}
		if err := cmp.Or(c.watchExpiry(), r.awaitRest(), c.watchExpiry(), c.expireAtRest(leader), r.Err); err != nil {
			return report, fmt.Errorf("with clocks off by %v: %w", errs, err)
		} else if got := c.await("GET", "lasting"); got != "$1" {
			return report, fmt.Errorf("with clocks off by %v, a key that has an hour left reads %q", errs, got)
		}
		report += fmt.Sprintf("on time with clocks off by %v\n", errs)
	}
	return report, nil
}

// slowClocks fails if one clock that is behind ends a lease early.
func (s Store) slowClocks(seed uint64) (report string, _ error) {
	const lag = 10 * time.Second
	// The slow clock is the leader's, or a follower's while only a bare majority runs.
	for slow, paused := range []int{0, len(s.Design.Schema.Nodes) / 2} {
		r, err := s.startSteady(seed, deploy.HostLayout, 1, 2*ms)
		if err != nil {
			return report, err
		}
		r.Run(time.Second) // the level rises
		leader, _ := r.leaderOf(0)
		pause := func(on bool) {
			for i := range paused {
				r.Machines[(leader.Host+2+i)%len(r.Machines)].Pause(on)
			}
		}
		r.Machines[(leader.Host+slow)%len(r.Machines)].SetClockError(-lag)
		c := r.newCaller(leader.Client)
		c.await("TTL", "lease")
		pause(true)
		r.Run(lag + 350*ms) // the slow clock now shows what the last poll gave
		first := c.await("SET", "lease", "one", "NX", "EX", "9")
		pause(false)
		r.Run(2 * time.Second)
		second := c.await("SET", "lease", "two", "NX", "EX", "9")
		said := fmt.Sprintf("with %d paused, two takers of a lease get %q and %q\n", paused, first, second)
		if (first == "+OK") == (second == "+OK") || r.Err != nil {
			return report, cmp.Or(r.Err, errors.New(said))
		}
		report += said
	}
	return report, nil
}

// swayClock gives a command with a lifetime of 5 s to a leader whose clock is a little behind.
// That clock is then as much ahead, and a repeat just before the end must not run.
func swayClock(command string) func(Store, uint64) (string, error) {
	return func(s Store, seed uint64) (string, error) {
		const off = 450 * ms
		r, err := s.startSteady(seed, deploy.HostLayout, 1, 2*ms)
		if err != nil {
			return "", err
		}
		r.Run(time.Second) // the level rises
		leader, _ := r.leaderOf(0)
		c := r.newCaller(leader.Client)
		r.Machines[leader.Host].SetClockError(-off)
		first := c.await(strings.Fields(command)...)
		r.Machines[leader.Host].SetClockError(off)
		r.Run(4800 * ms)
		second := c.await(strings.Fields(command)...)
		said := fmt.Sprintf("%s gets %q, and 4.8 s later %q\n", command, first, second)
		if got := first + second; r.Err == nil && got != ":1:1" && got != "+OK_" {
			return "", errors.New(said)
		}
		return said, r.Err
	}
}

// await sends a command, and gives its reply.
func (c *caller) await(words ...string) string { return c.awaitFor(time.Second, words...) }

func (c *caller) awaitFor(limit time.Duration, words ...string) (got string) {
	c.call(words, func(reply string, _ time.Duration) { got = reply })
	c.Until(limit, func() bool { return got != "" })
	return got
}

// watchExpiry reads a key from when it is set until after its time.
func (c *caller) watchExpiry() error {
	const life = 1200 * ms
	earliest := c.Now() + life
	c.await("SET", "brief", "1", "PX", fmt.Sprint(life.Milliseconds()))
	latest := c.Now() + life + ms
	for sent := c.Now(); sent < latest+50*ms; sent = c.Now() {
		if got := c.await("GET", "brief"); (got != "$1" || sent > latest) && (got != "_" || c.Now() < earliest) {
			return fmt.Errorf("a key that ends between %v and %v reads %q between %v and %v", earliest, latest, got, sent, c.Now())
		}
	}
	return nil
}

// expireAtRest fails unless a group rests while a key waits for its time, wakes to remove it, and rests again.
func (c *caller) expireAtRest(leader deploy.Node) error {
	steps := func() int64 { return c.Machines[leader.Host].Host.Stats().Steps }
	end := c.Now() + 2*time.Minute
	c.await("SET", "unread", "1", "EX", "120")
	c.Run(recoveryTime)
	before := steps()
	if c.Run(end - c.Now()); steps() > before {
		return errors.New("an idle group took a step before any deadline")
	}
	if c.Run(200 * ms); steps() == before {
		return errors.New("an idle group slept through a deadline")
	}
	return c.awaitRest()
}
