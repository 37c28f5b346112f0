package storesim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"instep/gateway/redis"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/sim"
	"instep/internal/ops/resp"
)

// Load is a fixed series of GETs and SETs, which is sent at a fixed rate whatever the store does.
type Load struct {
	// Operations is how many are counted.
	Operations int

	groups, valueSize int
	keys, connections int // for each group
	// Each millisecond, so many sends go to random groups. A send has a pipeline of operations.
	sends, pipeline int
}

// Loads have the shapes of the benchmark's cases, and about their rates for each group.
var Loads = map[string]Load{
	"headline":  {Operations: 32_000, groups: 20, valueSize: 100, keys: 500, connections: 32, sends: 64, pipeline: 1},
	"pipelined": {Operations: 192_000, groups: 10, valueSize: 100, keys: 2000, connections: 2, sends: 4, pipeline: 128},
	"large":     {Operations: 8000, groups: 10, valueSize: 4096, keys: 50, connections: 32, sends: 16, pipeline: 1},
	"lone":      {Operations: 4000, groups: 1, valueSize: 100, keys: 100, connections: 4, sends: 1, pipeline: 1},
}

// warmUp is how many operations are sent first, for buffers to reach their sizes.
func (l Load) warmUp() int { return l.Operations / 4 }

// writePercent is the benchmark's share of writes.
const writePercent = 21

// crowd is the clients of a load. It does little for each operation, since some of that is counted with the store's.
type crowd struct {
	*run
	load       Load
	net        *sim.Net
	random     *rand.Rand // apart from the world's, so that the store cannot change the operations
	popular    []int      // a sample of keys by Zipf's law
	groups     []target
	value      string // the reply to each GET
	unanswered int
}

// target is one group, as the crowd sees it.
type target struct {
	gets, sets [][]byte // by key
	lines      []*line
	sends      int
}

// line is one connection, with the replies that it expects.
type line struct {
	*crowd
	stream   netio.Conn
	expected []string
	next     int
}

func (r *run) newCrowd(load Load) *crowd {
	value := strings.Repeat("v", load.valueSize)
	c := &crowd{run: r, load: load, net: r.newClient(0).net, random: rand.New(rand.NewPCG(1, 1))}
	for range 1 << 12 {
		c.popular = append(c.popular, int(math.Pow(float64(load.keys+1), c.random.Float64()))-1)
	}
	c.groups = make([]target, load.groups)
	c.value = fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
	for i, missing := 0, load.groups*load.keys; missing > 0; i++ {
		key := fmt.Sprintf("key:%016d", i)
		if t := &c.groups[r.file.GroupOf(redis.Slot([]byte(key)))]; len(t.gets) < load.keys {
			t.gets = append(t.gets, resp.AppendCommand(nil, []string{"GET", key}))
			t.sets = append(t.sets, resp.AppendCommand(nil, []string{"SET", key, value}))
			missing--
		}
	}
	for g := range c.groups {
		leader, _ := r.leaderOf(g)
		for range load.connections {
			l := &line{crowd: c}
			l.stream = c.net.Dial(leader.Client, l)
			c.groups[g].lines = append(c.groups[g].lines, l)
		}
	}
	return c
}

// preload sets every key.
func (c *crowd) preload() {
	for _, t := range c.groups {
		for i, set := range t.sets {
			t.lines[i%len(t.lines)].ask(set, "+OK\r\n")
		}
		c.net.Flush()
		c.wait()
	}
}

// offer sends so many operations, and waits for their replies.
func (c *crowd) offer(operations int) {
	for sent := range operations / c.load.pipeline {
		c.send(&c.groups[c.random.IntN(len(c.groups))])
		if (sent+1)%c.load.sends == 0 {
			c.net.Flush()
			c.Run(time.Millisecond)
		}
	}
	c.net.Flush()
	c.wait()
}

func (c *crowd) send(t *target) {
	t.sends++
	l := t.lines[t.sends%len(t.lines)]
	for range c.load.pipeline {
		key := c.popular[c.random.IntN(len(c.popular))]
		if c.random.IntN(100) < writePercent {
			l.ask(t.sets[key], "+OK\r\n")
		} else {
			l.ask(t.gets[key], c.value)
		}
	}
}

func (c *crowd) wait() {
	if !c.Until(recoveryTime, func() bool { return c.unanswered == 0 || c.Err != nil }) {
		c.Err = errors.New("an operation has no reply")
	}
}

func (l *line) ask(command []byte, reply string) {
	l.stream.Write(command)
	l.expected = append(l.expected, reply)
	l.unanswered++
}

// Received implements netio.Handler.
func (l *line) Received(p []byte) (used int) {
	for ; l.next < len(l.expected); l.next++ {
		want := l.expected[l.next]
		got := p[used:min(len(p), used+len(want))]
		if string(got) != want[:len(got)] {
			l.Err = cmp.Or(l.Err, fmt.Errorf("a client got %.80q, and not %.80q", p[used:], want))
		}
		if len(got) < len(want) {
			return used
		}
		used += len(want)
		l.unanswered--
	}
	l.expected = l.expected[:0]
	l.next = 0
	return used
}

// Closed implements netio.Handler.
func (l *line) Closed(err error) {
	l.Err = cmp.Or(l.Err, fmt.Errorf("a client lost its connection: %w", err))
}
