package audit

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"instep/audit/known"
)

// stored is how many pairs a group holds. Unlike DBSIZE, it counts those that have expired.
func (c *cluster) stored(group int) int {
	count, err := strconv.Atoi(elements(c.query(group, []string{"BACKUP.STATE"})[0].reply)[0][1:])
	must(c.t, err)
	return count
}

const leastSweptPerSecond = 20_000

// setExpiring gives the first group some thousands of keys that expire together.
func (r *trial) setExpiring(keys int, deadline time.Time) {
	const batch = 1000
	for first := 0; first < keys; first += batch {
		var commands [][]string
		for i := range batch {
			commands = append(commands, []string{"SET", fmt.Sprint("brief", first+i), "v", "PXAT", fmt.Sprint(deadline.UnixMilli())})
		}
		r.tally(r.query(0, commands...)...)
	}
}

// keepFull takes up the room that the first group regains, until it refuses a small write at or after a time, or the limit has passed.
// The queues and checkpoints of a fill count as used memory while they last, so a full host can have room a little later.
func (r *trial) keepFull(until, limit time.Time) {
	c, err := dial(r.leader(0))
	must(r.t, err)
	defer c.close()
	for time.Now().Before(limit) {
		left := time.Until(until)
		if !r.load.send(c, 0, patient, r.load.receipt(0))[0].gotOOM() {
			r.note("taking up room that the group has regained")
			r.load.send(c, 0, patient, r.largeReceipts(0)...)
		} else if left <= 0 {
			return
		} else {
			time.Sleep(min(left, 200*time.Millisecond))
		}
	}
}

// Keys that expire together, in a full cluster that nobody asks anything, go at four fifths of the promised rate or more.
func TestExpiredKeysAreRemoved(t *testing.T) {
	onlyLong(t)
	const keys, budgetMiB = 100_000, 160
	r := newTrial(recipe{layout: "node", groups: 1, memoryMiB: budgetMiB, options: []string{"--replicas", "3", "--retain", "64"}, direct: true}.create(t))
	deadline := time.Now().Add(90 * time.Second) // The set-up takes 15 s, and on a busy machine over 30.
	r.setExpiring(keys, deadline)
	expiring := r.stored(0)
	r.load.full.Store(true)
	r.fill(budgetMiB)
	if expiring < keys || time.Until(deadline) < time.Second {
		t.Fatalf("the test proves nothing: %d pairs expire in %v", expiring, time.Until(deadline))
	}
	r.keepFull(deadline.Add(-time.Second), deadline)
	lasting := r.stored(0) - expiring
	if time.Now().After(deadline) {
		t.Fatal("the test proves nothing, since memory was not full before the keys expired")
	}

	const allowed = keys * time.Second / leastSweptPerSecond
	time.Sleep(time.Until(deadline) + allowed)
	if got := r.stored(0); got != lasting {
		t.Errorf("%v after %d pairs expired, the group holds %d, and not the %d that last", allowed, expiring, got, lasting)
	}
	r.excuseDelays()
	r.conclude()
}

// That rate does not depend on the disks.
func TestExpiredKeysAreRemovedOnSlowDisks(t *testing.T) {
	onlyLong(t)
	const keys = 20_000
	r := newTrial(recipe{layout: "node", groups: 1, options: []string{"--replicas", "3", "--retain", "64"}, direct: true}.create(t))
	r.restartWith("INSTEP_FLUSH_DELAY=50ms")
	deadline := time.Now().Add(30 * time.Second)
	if r.setExpiring(keys, deadline); time.Now().After(deadline) {
		t.Fatal("the test proves nothing, since keys expired while others were set")
	}
	const allowed = time.Second + keys*time.Second/leastSweptPerSecond
	time.Sleep(time.Until(deadline) + allowed)
	var wrong error
	if left := r.stored(0); left > 0 {
		wrong = fmt.Errorf("%v after %d keys expired, the group holds %d pairs", allowed, keys, left)
	}
	r.eventually(func() string {
		if left := r.stored(0); left > 0 {
			return fmt.Sprintf("%d pairs are left", left)
		}
		return ""
	})
	known.Issue(t, "slow-commits-slow-the-removal-of-expired-keys", wrong)
}
