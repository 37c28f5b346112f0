package audit

import (
	"fmt"
	"strconv"
	"testing"
	"time"
)

// stored is how many pairs a group holds. Unlike DBSIZE, it counts those that have expired.
func (c *cluster) stored(group int) int {
	count, err := strconv.Atoi(elements(c.query(group, []string{"BACKUP.STATE"})[0].reply)[0][1:])
	must(c.t, err)
	return count
}

// Keys that expire together, in a full cluster that nobody asks anything, go at four fifths of the promised rate or more.
func TestExpiredKeysAreRemoved(t *testing.T) {
	onlyLong(t)
	const keys, batch, perSecond, budgetMiB = 100_000, 1000, 20_000, 160
	r := newTrial(recipe{layout: "node", groups: 1, memoryMiB: budgetMiB, options: []string{"--replicas", "3", "--retain", "64"}, direct: true}.create(t))
	deadline := time.Now().Add(30 * time.Second)
	for first := 0; first < keys; first += batch {
		var commands [][]string
		for i := range batch {
			commands = append(commands, []string{"SET", fmt.Sprint("brief", first+i), "v", "PXAT", fmt.Sprint(deadline.UnixMilli())})
		}
		r.tally(r.query(0, commands...)...)
	}
	expiring := r.stored(0)
	r.load.full.Store(true)
	r.fill(budgetMiB)
	lasting := r.stored(0) - expiring
	if expiring < keys || time.Until(deadline) < time.Second {
		t.Fatalf("the test proves nothing: %d pairs expire in %v", expiring, time.Until(deadline))
	}
	time.Sleep(time.Until(deadline) - time.Second)
	if o := r.insist(0, patient, r.load.receipt(0))[0]; !o.gotOOM() {
		t.Fatalf("the test proves nothing, since memory is no longer full: %v", o)
	}

	const allowed = keys * time.Second / perSecond
	time.Sleep(time.Until(deadline) + allowed)
	if got := r.stored(0); got != lasting {
		t.Errorf("%v after %d pairs expired, the group holds %d, and not the %d that last", allowed, expiring, got, lasting)
	}
	r.excuseDelays()
	r.conclude()
}
