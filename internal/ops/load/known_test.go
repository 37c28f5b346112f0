package load

import (
	"errors"
	"testing"
	"time"

	"instep/internal/selftest/known"
)

// A write of another key is in flight from 1 ms on. Meanwhile a key is set at 2 ms, set again after that reply, and then read.
func TestAStaleReadIsFoundBesideASlowWrite(t *testing.T) {
	const key, slow, first, second = 7, time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond
	judged := func(settled time.Duration) error {
		c := newChecker(accounts, testKeys, func() time.Duration { return 2 * second })
		replaced := c.appendValue(nil, write{key, first}, MinValue)
		c.acknowledged(key, slow)
		c.acknowledged(key, settled)
		return c.judge(key, c.floor(key), replaced, false)
	}
	if judged(second) == nil {
		t.Fatal("the replaced value passes with no write in flight")
	}
	var wrong error
	if judged(slow) == nil {
		wrong = errors.New("the replaced value passes")
	}
	known.Issue(t, "load-misses-a-slightly-stale-read", wrong)
}
