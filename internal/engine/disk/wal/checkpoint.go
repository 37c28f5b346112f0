package wal

import (
	"io"
	"math"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
)

const (
	tempFile = "checkpoint.tmp"

	// A node's checkpoint is due when the log has grown by this many times the size of all
	// of them, so that checkpoints cost a fixed share of the writing and of a recovery.
	spanFactor = 2
	minSpan    = 64 << 20
	// A log that grows so fast that they would come more often than calmPeriod gets up to
	// maxStretch times the span: the disk is then the bottleneck, and a recovery takes longer.
	calmPeriod = 20 * time.Second
	maxStretch = 4
	// While they would take less than calmRate bytes a second, the span is only one part in calmShare
	// of their size. A recovery then costs little more than loading them. See journal/fast-restart.md.
	calmRate  = 16 << 20
	calmShare = 2
)

// checkpoints is the part of a Log that writes checkpoints.
type checkpoints struct {
	nodes     []saved // by slot
	due       int64   // no checkpoint is due before this position
	notBefore int64   // nor before this one, after one that had no room
	share     float64 // of a node's part of the span, after which the next is due
	savedAt   uint64  // the clock when the last began
	// changed is where the design last changed, or 0. Checking starts at each node's first checkpoint after it.
	changed int64

	writing      task
	written      *record.CheckpointFile // in the temporary file
	writtenSize  int64                  // set by that task
	expected     int64                  // the most that it should come to
	loggedBefore int64                  // of its node, when it began
	abandoned    error                  // why the last was not finished, if it had no room
}

// saved is one node's checkpoints.
type saved struct {
	positions []int64 // rising
	size      int64   // of the last
	logged    int64   // bytes of the node's events since the last
	stale     bool    // the disk cannot rebuild the node as it is now
	wanted    bool    // its next checkpoint should not wait for its turn
}

// nextSize is the most that the node's next checkpoint should take. What a
// node gains comes from its events, and it may hold that twice for a while.
func (s *saved) nextSize() int64 { return s.size + 2*s.logged }

func (s *saved) last() int64 {
	if len(s.positions) == 0 {
		return 0
	}
	return s.positions[len(s.positions)-1]
}

// Stale reports whether damage has left a node in need of a new checkpoint.
func (l *Log) Stale(slot int) bool { return l.nodes[slot].stale || l.nodes[slot].last() < l.wholeFrom }

// Hasten makes a node's checkpoint due at once.
func (l *Log) Hasten(slot int) {
	l.nodes[slot].wanted = true
	l.due = 0
}

// Due gives the slot of a node that should be checkpointed now, or -1. Nodes take
// turns, evenly spaced along the log, so that the disk's extra work never comes in bursts.
func (l *Log) Due() int {
	if l.place.Position < max(l.due, l.notBefore) || l.written != nil || l.tidying.running {
		return -1
	}
	var size, latest int64
	oldest := 0
	for i := range l.nodes {
		if l.Stale(i) || l.nodes[i].wanted {
			return i
		}
		s := &l.nodes[i]
		size += s.size
		latest = max(latest, s.last())
		if s.last() < l.nodes[oldest].last() {
			oldest = i
		}
	}
	if l.nodes[oldest].last() < l.changed || l.makesRoom(&l.nodes[oldest]) {
		return oldest
	}
	part := l.share / float64(len(l.nodes))
	period := float64(l.clock-l.savedAt) / 1e6 / part
	own := l.span(size, period)
	// The second bound makes up for turns that came late.
	l.due = min(latest+int64(part*float64(own)), l.nodes[oldest].last()+own)
	if l.place.Position < l.due {
		l.due = min(l.due, l.place.Position+int64(part*float64(l.span(size, math.Inf(1))))/16) // a span shrinks with time
		return -1
	}
	return oldest
}

// span is how far the log may grow in a round of checkpoints of this total size, which would take period seconds.
func (l *Log) span(size int64, period float64) int64 {
	least := min(minSpan, l.Retain/4)
	usual := max(spanFactor*size, least)
	switch {
	case period < calmPeriod.Seconds():
		return max(usual, min(maxStretch*usual, l.Retain/2))
	case period*calmRate < float64(size):
		return usual
	}
	return max(size/calmShare, least)
}

// stagger draws when the next checkpoint is due, so that a group's nodes do not all write at once.
func (l *Log) stagger() { l.share = 0.75 + float64(l.Random()%256)/1024 }

// Checkpoint starts to write a node's state as of the end of the log. No other
// checkpoint may be under way: call it when Due says.
func (l *Log) Checkpoint(slot int, p record.Progress, state func(io.Writer) error) {
	c := &record.Checkpoint{
		Version: record.Version, Log: l.header.Log, Slot: slot, Place: l.place,
		Check: l.header.Checks[slot], Progress: p, Schema: l.Schema,
	}
	l.written = &record.CheckpointFile{Slot: slot, Position: l.place.Position}
	l.savedAt = l.clock
	l.expected = l.nodes[slot].nextSize()
	l.loggedBefore = l.nodes[slot].logged
	l.abandoned = nil
	l.nodes[slot].wanted = false
	l.start(&l.writing, func() error {
		f, size, err := create(l.Disk, tempFile, func(w *pacedWriter) error { return record.WriteCheckpoint(w, c, state) })
		l.writtenSize = size
		if err != nil {
			return err
		}
		return f.Close()
	})
}

// Save is Checkpoint, and waits until the file has its name. Call it after Wait and Flush.
func (l *Log) Save(slot int, p record.Progress, state func(io.Writer) error) error {
	l.Checkpoint(slot, p, state)
	if _, err := l.Wait(); err != nil {
		return err
	}
	return l.abandoned
}

func (l *Log) pollCheckpoint() {
	if err := l.ranOutOfRoom(&l.writing); err != nil {
		l.Logger.Warn("the disk has no room for a checkpoint; trying again later", "error", err)
		l.abandoned = err
		l.written = nil
		l.notBefore = l.place.Position + l.minSegment()
	}
	l.finished(&l.writing)
}

// adoptCheckpoint counts the written checkpoint as its node's last, once the log is on
// disk up to it. It gives the file that is to get its name, or else nil.
func (l *Log) adoptCheckpoint() *record.CheckpointFile {
	c := l.written
	if c == nil || l.writing.running || l.flushed < c.Position {
		return nil
	}
	s := &l.nodes[c.Slot]
	s.positions = append(s.positions, c.Position)
	s.size = l.writtenSize
	s.logged -= l.loggedBefore
	s.stale = false
	l.written = nil
	l.due = 0
	l.stagger()
	l.stats.Checkpoints++
	l.stats.CheckpointBytes += s.size
	return c
}

// oldCheckpoints forgets the checkpoints that are not worth their room, and names them.
// Beside the last and the base, a few are kept, so that checking can start near the start of the log as that moves.
func (l *Log) oldCheckpoints() (names []string) {
	// A log that waits for the checker is longer than Retain, and its checkpoints are then further apart.
	spacing := max(l.Retain, l.place.Position-l.kept[0].start) / 4
	for slot := range l.nodes {
		s := &l.nodes[slot]
		next := l.kept[0].start
		last := s.last()
		base := l.base(slot)
		anchored := l.changed == 0
		if next == 0 {
			next = spacing
		}
		s.positions = slices.DeleteFunc(s.positions, func(at int64) bool {
			if at == last || at == base || at >= next || at >= l.changed && !anchored && at >= l.kept[0].start {
				next = at + spacing
				anchored = anchored || at >= l.changed
				return false
			}
			names = append(names, record.CheckpointFile{Slot: slot, Position: at}.Name())
			return true
		})
	}
	return names
}

// olderCheckpoints forgets all but each node's last checkpoint, and names them.
func (l *Log) olderCheckpoints() (names []string) {
	for slot := range l.nodes {
		s := &l.nodes[slot]
		for ; len(s.positions) > 1; s.positions = s.positions[1:] {
			names = append(names, record.CheckpointFile{Slot: slot, Position: s.positions[0]}.Name())
		}
	}
	return names
}
