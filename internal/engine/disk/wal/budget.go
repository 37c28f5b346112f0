package wal

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"instep/internal/engine/disk/record"
)

// A data folder has a budget: what it takes now, plus its share of the free space. The budget must
// hold each node's last checkpoint, the next one while it is written, what all nodes have gained since theirs,
// the log since the oldest of them, and a margin for the log's growth meanwhile. All else is kept only while there is room.
const (
	// The margin is four segments and this part of the budget.
	marginShare = 8
	// Other programs use the disk too. Nothing that recovery can do without is kept with
	// less than a twentieth of it free, or this much if that is less.
	maxReserve = 8 << 30
	// measurePeriod is the longest time between two readings of the space.
	measurePeriod = 5 * time.Second
)

// space is a reading of the disk.
type space struct {
	budget int64
	used   int64 // without the checkpoints that are being written
	low    bool  // less than the reserve is free
	aside  bool  // there are files that were set aside
	// checkpoints is their sizes by name. They are most of the files, and never change.
	checkpoints map[string]int64
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// measure reads the space, with the help of an earlier reading. Any thread may call it.
func (c *Config) measure(last space) (space, error) {
	entries, err := fs.ReadDir(c.Disk, ".")
	if err != nil {
		return space{}, err
	}
	s := space{checkpoints: make(map[string]int64, len(last.checkpoints))}
	for _, e := range entries {
		size, isCheckpoint := last.checkpoints[e.Name()]
		if !isCheckpoint {
			info, err := e.Info()
			if err != nil {
				continue // it has been renamed or removed since
			}
			size = info.Size()
			_, isCheckpoint = record.CheckpointOf(e.Name())
		}
		if isCheckpoint {
			s.checkpoints[e.Name()] = size
		}
		s.budget += size
		if !strings.HasPrefix(e.Name(), draftPrefix) {
			s.used += size
		}
		s.aside = s.aside || strings.HasPrefix(e.Name(), asidePrefix)
	}
	free, total, err := c.Disk.Space()
	s.low = free < min(total/20, maxReserve)
	s.budget += int64(float64(free) / max(c.Sharers, 1)) // at a stop, all write their checkpoints at once
	if c.Budget > 0 {
		s.budget = min(s.budget, c.Budget)
	}
	return s, err
}

// room is what the budget has left once every node has a new checkpoint, since no segment can go before that.
// Each then takes what its node has gained, and the old ones go one by one, or with the drafts that replace them.
func (l *Log) room() int64 {
	var gained, beside int64
	for i := range l.nodes {
		s := &l.nodes[i]
		gained += s.nextSize() - s.size + max(l.leastSize-s.size, 0)
		beside = max(beside, s.size)
	}
	var drafted int64
	for _, d := range l.drafts {
		s := &l.nodes[d.Slot]
		drafted += s.size
		gained -= s.nextSize() - d.expected // what it has logged since is not in the draft
	}
	return l.space.budget - l.space.used - gained - max(beside, drafted)
}

func (l *Log) margin() int64 { return l.space.budget/marginShare + 4*l.maxSegment() }

// setSafeUntil works out how far the log can grow from the position at which the space was read.
// Each byte may also add two to the next checkpoint.
func (l *Log) setSafeUntil(position int64) { l.safeUntil = position + (l.room()-3*l.maxSegment())/3 }

// Behind reports whether the log has outrun the work that makes room for it. Nodes should take no steps meanwhile.
func (l *Log) Behind() bool {
	return l.place.Position >= l.safeUntil && (l.tidying.running || l.spare.running || len(l.drafts) > 0)
}

// Full reports whether the nodes' state is about as large as the budget can hold, so that it should not grow.
func (l *Log) Full() bool {
	return l.slack() < 0 && slices.ContainsFunc(l.nodes, func(s saved) bool { return s.size > 0 })
}

// slack is how much of the budget the nodes' state does not need.
func (l *Log) slack() int64 {
	var all, largest int64
	for i := range l.nodes {
		all += max(l.nodes[i].size, l.leastSize)
		largest = max(largest, l.nodes[i].size)
	}
	return l.space.budget - (all + largest + l.margin() + l.space.budget/marginShare)
}

// makesRoom reports whether the node with the oldest checkpoint should have a new one early. That
// lets segments go and, if the state was too large, shows whether it has shrunk.
func (l *Log) makesRoom(oldest *saved) bool {
	if l.pressed && l.place.Position-oldest.last() >= 2*l.maxSegment() {
		return true
	}
	return l.now-l.savedAt > calmPeriod/time.Duration(len(l.nodes)) && l.Full()
}
