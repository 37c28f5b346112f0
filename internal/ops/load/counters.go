package load

import (
	"strconv"
	"sync/atomic"
)

// counterSize is the length of a counter's name.
const counterSize = keySize + len("{}:n")

// appendCounter appends the name of the counter that goes with key k. It has the key as its tag, and so is in the same slot.
func (s keyspace) appendCounter(b []byte, k uint32) []byte {
	return append(s.appendKey(append(b, '{'), k), "}:n"...)
}

// counter is what is known of a key's counter.
type counter struct {
	highest atomic.Int64 // that an increment has returned
	first   atomic.Int64 // what the first answered one returned, or 0
	sent    atomic.Int64 // attempts, whatever became of them
}

// increment notes an attempt on a key's counter, and gives the highest value that one has returned.
func (c *checker) increment(key uint32) int64 {
	c.counts()[key].sent.Add(1)
	return c.counts()[key].highest.Load()
}

// judgeIncrement says what is wrong with reply as the answer to an increment that was sent once its counter had reached before.
// If shared, other generators increment it too.
func (c *checker) judgeIncrement(key uint32, before int64, reply []byte, shared bool) error {
	after, err := strconv.ParseInt(string(reply), 10, 64)
	if err != nil || after <= before {
		return c.wrong(key, "has a counter that an increment brought to %.30q, after it had reached %d", reply, before)
	}
	known := &c.counts()[key]
	raise(&known.highest, after)
	known.first.CompareAndSwap(0, after)
	if first, sent := known.first.Load(), known.sent.Load(); !shared && after-first >= sent {
		return c.wrong(key, "has a counter that rose from %d to %d, though only %d more increments were sent", first, after, sent-1)
	}
	return nil
}
