package proxy

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"instep/gateway/respio"
)

var seeds = flag.Uint64("seeds", 300, "the number of runs of TestRandomFaults")

// caller appends the number of each of its writes to a key of its own, and reads that.
type caller struct {
	*wire
	key   string
	kinds []effect
}

func (c *caller) call(kind effect, isLarge bool) {
	write := fmt.Sprintf("add %s %d,\n", c.key, len(c.kinds))
	if isLarge {
		write = strings.Replace(write, ",", strings.Repeat(",", largeSize), 1)
	}
	c.send([...]string{reads: "get " + c.key + "\n", writes: write, writesOnce: fmt.Sprintf("once b %s/%d %s", c.key, len(c.kinds), write)}[kind])
	c.kinds = append(c.kinds, kind)
}

func applied(value string) (numbers []int) {
	for text := range strings.FieldsFuncSeq(value, func(r rune) bool { return r == ',' }) {
		numbers = append(numbers, atoi(text))
	}
	return numbers
}

// judge holds a caller's replies against its key's last value, and counts those that are no errors.
func (c *caller) judge(t *testing.T, value string) (successes int) {
	var replies []string
	for range c.kinds {
		end, outcome := respio.ReplyEnd(c.out, 0)
		if outcome != respio.Complete {
			t.Fatalf("%d commands got %d replies", len(c.kinds), len(replies))
		}
		replies = append(replies, parse(c.out[:end]).Text)
		c.out = c.out[end:]
	}
	isUnknown := func(i int) bool { return strings.HasPrefix(replies[i], "-ERR outcome unknown") }
	mayBeLate := func(i int) bool { return c.kinds[i] == writesOnce && isUnknown(i) }
	ran := slices.DeleteFunc(applied(value), mayBeLate)
	if !slices.IsSorted(ran) || len(slices.Compact(slices.Clone(ran))) < len(ran) {
		t.Fatalf("the writes ran as %v", ran)
	}
	for i, reply := range replies {
		before, hasRun := slices.BinarySearch(ran, i)
		if reply[0] == '$' && !slices.Equal(slices.DeleteFunc(applied(reply[1:]), mayBeLate), ran[:before]) ||
			c.kinds[i] != reads && !isUnknown(i) && hasRun != (reply == "+OK") ||
			reply[0] == '-' && !strings.HasPrefix(reply, map[bool]string{true: "-UNAVAILABLE ", false: "-ERR "}[c.kinds[i] == reads || !isUnknown(i)]) {
			t.Fatalf("command %d got %.200q, but the writes ran as %v", i, reply, ran)
		} else if reply[0] != '-' {
			successes++
		}
	}
	return successes
}

// disturb does one thing that a node or the network may do.
func (w *world) disturb(r *rand.Rand) {
	w.send()
	s := w.stores[0]
	w.wires = slices.DeleteFunc(w.wires, func(to *wire) bool { return to.closed && len(to.out) == 0 })
	to := &wire{closed: true}
	used := slices.DeleteFunc(slices.Clone(w.wires), func(to *wire) bool { _, isIdle := to.handler.(*lookout); return isIdle })
	if len(used) > 0 {
		to = used[r.IntN(len(used))]
	}
	switch n := r.IntN(100); {
	case n < 4:
		to.sever()
	case n < 8:
		s.leader = r.IntN(3)
	case n < 13:
		w.paused[r.IntN(3)] = n < 10
	case n < 14:
		clear(s.sessions)
	case n < 16 && strings.Contains(string(to.out[:min(len(to.out), 20)]), "NUMBERED"):
		to.lose()
	case n < 18:
		w.pass(timeout / 2)
	case n < 28:
		w.pass(tickEvery)
	case n < 75:
		w.step(to)
	default:
		to.deliver()
	}
}

// Nodes here also run what came on connections that the proxy has long since closed.
func TestRandomFaults(t *testing.T) {
	commands, successes := 0, 0
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, "")
			var callers []*caller
			for i := range 3 {
				callers = append(callers, &caller{wire: w.connect(""), key: fmt.Sprint("{b}", i)})
			}
			for range 150 {
				callers[r.IntN(len(callers))].call([]effect{reads, reads, writes, writes, writes, writesOnce}[r.IntN(6)], r.IntN(60) == 0)
				for range r.IntN(6) {
					w.disturb(r)
				}
			}
			clear(w.paused[:])
			w.pass(timeout)
			for _, c := range callers {
				commands += len(c.kinds)
				successes += c.judge(t, w.stores[0].values[c.key])
			}
			w.expect(w.connect("add b 1\nget b\n"), "+OK", bulk("1"))
		})
	}
	if t.Logf("%d of %d commands succeeded", successes, commands); successes < commands/2 {
		t.Error("that is too few")
	}
}
