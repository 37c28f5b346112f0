package watch

import (
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/process/budget"
)

// This file shares out the memory that a machine's hosts leave, and decides when a worker that was evicted goes on.

const (
	// leastMemory is what a worker needs to be worth starting.
	leastMemory = 32 << 20
	// An evicted worker is started again when it would have a quarter more room or all that it had, or else after this long.
	evictedPause = time.Minute
)

// allotment is the memory that a machine's hosts and workers may use together, and the part of it that is free for one.
type allotment struct{ all, room int64 }

// isAmple reports whether the room is at least what the hosts take, which is about what a check of their present needs.
func (a allotment) isAmple() bool { return 2*a.room >= a.all }

// heapLimit is what a worker's garbage collector aims to stay within.
func (a allotment) heapLimit() int64 { return a.room / 8 * 7 }

// eviction is the end of a worker that had more memory than there was room for.
type eviction struct {
	allotment
	size int64
	at   time.Time
}

// guardMemory evicts workers, the stand-ins first, until they fit in what the hosts leave.
func (c *checker) guardMemory(hosts int64) {
	all := budget.OfMachine(c.Cluster, c.name)
	left := allotment{all, all - hosts}
	for _, d := range slices.SortedStableFunc(slices.Values(c.duties), func(a, b *duty) int { return a.rank - b.rank }) {
		left.room -= d.fit(left)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.left = left
}

// spareMemory has the room that neither the hosts nor the workers have in use.
func (c *checker) spareMemory() allotment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.left
}

// fit kills the worker if it has more memory than there is room for, and gives what it keeps. The checker's own goroutine calls it.
func (d *duty) fit(left allotment) int64 {
	p := d.worker.Load()
	if p == nil || p.hasExited() {
		return 0
	}
	size, shared := resident(p.Pid)
	size -= shared // the checker runs the same program, so killing the worker would not free its pages
	if size <= left.room {
		p.limitHeap(left.heapLimit())
		return size
	}
	d.evicted.Store(&eviction{left, size, time.Now()})
	_ = p.Kill() // it may have exited
	return 0
}

const noMemory = "the hosts leave no memory for checking"

func (e *eviction) problem() string {
	return fmt.Sprintf("checking has given up its %d MiB of memory to the hosts, and waits for room", e.size>>20)
}

// isOver reports whether another worker is worth starting, with some room.
func (e *eviction) isOver(room int64) bool {
	return room > min(e.size, e.room+e.room/4) || time.Since(e.at) >= evictedPause
}

// mayStart reports whether a worker is due and has room. It keeps the report true to the memory that is spare now.
func (d *duty) mayStart() bool {
	room := d.spareMemory().room
	e := d.evicted.Load()
	isDue := time.Now().After(d.startAt)
	if e != nil {
		isDue = e.isOver(room) // the pause is for workers that fail
	}
	switch {
	case room < leastMemory:
		d.report.Problem = noMemory
		return false
	case e != nil && !isDue:
		d.report.Problem = e.problem()
	case e != nil || d.report.Problem == noMemory:
		d.report.Problem = ""
	}
	return isDue
}
