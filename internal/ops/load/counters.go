package load

import "strconv"

// counterSize is the length of a counter's name.
const counterSize = keySize + len("{}:n")

// appendCounter appends the name of the counter that goes with key k. It has the key as its tag, and so is in the same slot.
func (s keyspace) appendCounter(b []byte, k uint32) []byte {
	return append(s.appendKey(append(b, '{'), k), "}:n"...)
}

// count is the highest value that an increment of a key's counter has returned.
func (c *checker) count(key uint32) int64 { return c.counts()[key].Load() }

// judgeIncrement says what is wrong with reply as the answer to an increment that was sent once its counter had reached before.
func (c *checker) judgeIncrement(key uint32, before int64, reply []byte) error {
	after, err := strconv.ParseInt(string(reply), 10, 64)
	if err != nil || after <= before {
		return c.wrong(key, "has a counter that an increment brought to %.30q, after it had reached %d", reply, before)
	}
	raise(&c.counts()[key], after)
	return nil
}
