package wal

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"instep/runtime/record"
)

const (
	// CheckedFile, in a data folder, holds in decimal the position up to which the log has been checked.
	// It only feeds the host's counts and warnings: no verdict rests on it.
	CheckedFile = "checked"
	tempFile    = "checkpoint.tmp"

	// A node's checkpoint is due when the log has grown by this many times the size of all
	// of them, so that checkpoints cost a fixed share of the writing and of a recovery.
	spanFactor = 2
	minSpan    = 64 << 20
	// A log that grows so fast that they would come more often than calmPeriod gets up to
	// maxStretch times the span: the disk is then the bottleneck, and a recovery takes longer.
	calmPeriod = 20 * time.Second
	maxStretch = 4
	// The disk is nearly full with less than a twentieth free, or this much if that is less.
	maxReserve = 8 << 30
)

// checkpoints is the part of a Log that writes checkpoints and deletes old files.
type checkpoints struct {
	nodes []saved // by slot
	due   int64   // no checkpoint is due before this position
	// changed is where the design last changed, or 0. Checking starts at each node's first checkpoint after it.
	changed int64

	writing     task
	written     *record.CheckpointFile // in the temporary file
	writtenSize int64                  // set by that task

	tidying    task
	untidy     bool
	wasCrowded bool // as that task began
	// Set by that task.
	crowded   bool
	unchecked int64
	reported  bool
}

// saved is one node's checkpoints.
type saved struct {
	positions []int64 // rising
	size      int64   // of the last
	clock     uint64  // when it was written
	share     float64 // of the span, after which the next is due
}

func (s *saved) last() int64 {
	if len(s.positions) == 0 {
		return 0
	}
	return s.positions[len(s.positions)-1]
}

// stagger draws when a node's next checkpoint is due, so that a group's nodes do not all write at once.
func (l *Log) stagger(s *saved) { s.share = 0.75 + float64(l.Random()%256)/1024 }

// Due gives the slot of a node that should be checkpointed now, or -1.
func (l *Log) Due() int {
	if l.place.Position < l.due || l.written != nil || l.tidying.running {
		return -1
	}
	var size int64
	for i := range l.nodes {
		size += l.nodes[i].size
	}
	span, first := max(spanFactor*size, min(minSpan, l.Retain/4)), -1
	for i := range l.nodes {
		s := &l.nodes[i]
		if s.last() < l.changed {
			return i
		}
		own := span
		if s.clock != 0 && time.Duration(l.clock-s.clock)*time.Microsecond < time.Duration(s.share*float64(calmPeriod)) {
			own = max(span, min(maxStretch*span, l.Retain/2))
		}
		if at := s.last() + int64(s.share*float64(own)); first < 0 || at < l.due {
			first, l.due = i, at
		}
	}
	if l.place.Position < l.due {
		l.due = min(l.due, l.place.Position+span/64) // a stretch ends with time
		return -1
	}
	return first
}

// Checkpoint starts to write a node's state as of the end of the log. No other
// checkpoint may be under way: call it when Due says, or after Wait and Flush and Wait.
func (l *Log) Checkpoint(slot int, p record.Progress, state func(io.Writer) error) {
	c := &record.Checkpoint{Version: record.Version, Log: l.header.Log, Slot: slot, Place: l.place, Progress: p, Schema: l.Schema}
	l.written = &record.CheckpointFile{Slot: slot, Position: l.place.Position}
	l.start(&l.writing, func() error {
		f, size, err := create(l.Disk, tempFile, func(w *pacedWriter) error { return record.WriteCheckpoint(w, c, state) })
		if l.writtenSize = size; err != nil {
			return err
		}
		return f.Close()
	})
}

func (l *Log) pollCheckpoints() {
	l.finished(&l.writing)
	tidied := l.finished(&l.tidying)
	if tidied && l.unchecked > 0 {
		if l.stats.Unchecked += l.unchecked; !l.reported {
			l.Logger.Warn("deleting recordings that have not been checked, to bound the disk", "retain_bytes", l.Retain, "disk_nearly_full", l.wasCrowded)
		}
		l.unchecked, l.reported = 0, true
	}
	if l.err != nil || l.tidying.running {
		return
	}
	// A reading of the free space is acted on at once, or never.
	crowded := tidied && l.crowded && l.oldestIsSpare()
	if c := l.written; c != nil && !l.writing.running && l.flushed >= c.Position {
		s := &l.nodes[c.Slot]
		s.positions, s.size, l.written, l.due = append(s.positions, c.Position), l.writtenSize, nil, 0
		s.clock = l.clock
		l.stagger(s)
		l.stats.Checkpoints++
		l.stats.CheckpointBytes += s.size
		l.tidy(c.Name(), crowded)
	} else if l.untidy || crowded {
		l.tidy("", crowded)
	}
}

// oldestIsSpare reports whether recovery can do without the oldest segment.
func (l *Log) oldestIsSpare() bool {
	return len(l.segments) > 1 && !slices.ContainsFunc(l.nodes, func(s saved) bool { return s.last() < l.segments[1] })
}

// tidy gives the new checkpoint its name, if there is one, and then deletes what is no longer kept.
// A crowded disk loses one more segment, and its space is then read again.
func (l *Log) tidy(name string, crowded bool) {
	l.untidy, l.wasCrowded = false, crowded
	from, number := l.segments[0], l.header.Number+1-len(l.segments)
	var segments []string
	for l.oldestIsSpare() && (crowded && segments == nil || l.place.Position-l.segments[0] > l.Retain) {
		segments = append(segments, record.SegmentName(number+len(segments)))
		l.segments = l.segments[1:]
	}
	to := l.segments[0]
	old := append(l.oldCheckpoints(), segments...)
	l.start(&l.tidying, func() (err error) {
		if name != "" {
			if err := errors.Join(l.Disk.Rename(tempFile, name), l.Disk.SyncDir()); err != nil {
				return err
			}
		}
		if to > from {
			l.unchecked = max(0, to-max(from, checked(l.Disk)))
		}
		for _, name := range old {
			if err := l.Disk.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		free, total, err := l.Disk.Space()
		l.crowded = free < min(total/20, maxReserve)
		return err
	})
}

// oldCheckpoints forgets the checkpoints that are not worth their room, and names them.
// Beside the last, a few are kept, so that checking can start near the start of the log as that moves.
func (l *Log) oldCheckpoints() (names []string) {
	for slot := range l.nodes {
		s := &l.nodes[slot]
		next, last, anchored := l.segments[0], s.last(), l.changed == 0
		if next == 0 {
			next = l.Retain / 4
		}
		s.positions = slices.DeleteFunc(s.positions, func(at int64) bool {
			if at == last || at >= next || at >= l.changed && !anchored && at >= l.segments[0] {
				next, anchored = at+l.Retain/4, anchored || at >= l.changed
				return false
			}
			names = append(names, record.CheckpointFile{Slot: slot, Position: at}.Name())
			return true
		})
	}
	return names
}

// checked reads CheckedFile. Without it, nothing has been checked.
func checked(disk Disk) int64 {
	text, _ := fs.ReadFile(disk, CheckedFile)
	position, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return position
}
