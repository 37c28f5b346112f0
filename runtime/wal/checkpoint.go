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
	nodes   []saved // by slot
	due     int64   // no checkpoint is due before this position
	share   float64 // of a node's part of the span, after which the next is due
	savedAt uint64  // the clock when the last began
	// changed is where the design last changed, or 0. Checking starts at each node's first checkpoint after it.
	changed int64

	writing     task
	written     *record.CheckpointFile // in the temporary file
	writtenSize int64                  // set by that task

	tidying    task
	untidy     bool
	wasCrowded bool // as that task began
	// Set by that task.
	retiring  []retiredSegment
	crowded   bool
	unchecked int64
	reported  bool
}

// saved is one node's checkpoints.
type saved struct {
	positions []int64 // rising
	size      int64   // of the last
}

func (s *saved) last() int64 {
	if len(s.positions) == 0 {
		return 0
	}
	return s.positions[len(s.positions)-1]
}

// Due gives the slot of a node that should be checkpointed now, or -1. Nodes take
// turns, evenly spaced along the log, so that the disk's extra work never comes in bursts.
func (l *Log) Due() int {
	if l.place.Position < l.due || l.written != nil || l.tidying.running {
		return -1
	}
	var size, latest int64
	oldest := 0
	for i := range l.nodes {
		s := &l.nodes[i]
		if size, latest = size+s.size, max(latest, s.last()); s.last() < l.nodes[oldest].last() {
			oldest = i
		}
	}
	if l.nodes[oldest].last() < l.changed {
		return oldest
	}
	part := l.share / float64(len(l.nodes))
	span := max(spanFactor*size, min(minSpan, l.Retain/4))
	own := span
	if time.Duration(l.clock-l.savedAt)*time.Microsecond < time.Duration(part*float64(calmPeriod)) {
		own = max(span, min(maxStretch*span, l.Retain/2))
	}
	// The second bound makes up for turns that came late.
	if l.due = min(latest+int64(part*float64(own)), l.nodes[oldest].last()+own); l.place.Position < l.due {
		l.due = min(l.due, l.place.Position+int64(part*float64(span))/16) // a stretch ends with time
		return -1
	}
	return oldest
}

// stagger draws when the next checkpoint is due, so that a group's nodes do not all write at once.
func (l *Log) stagger() { l.share = 0.75 + float64(l.Random()%256)/1024 }

// Checkpoint starts to write a node's state as of the end of the log. No other
// checkpoint may be under way: call it when Due says, or after Wait and Flush and Wait.
func (l *Log) Checkpoint(slot int, p record.Progress, state func(io.Writer) error) {
	c := &record.Checkpoint{Version: record.Version, Log: l.header.Log, Slot: slot, Place: l.place, Progress: p, Schema: l.Schema}
	l.written, l.savedAt = &record.CheckpointFile{Slot: slot, Position: l.place.Position}, l.clock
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
	if tidied {
		l.retired, l.retiring = append(l.retired, l.retiring...), nil
	}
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
		l.stagger()
		l.stats.Checkpoints++
		l.stats.CheckpointBytes += s.size
		l.tidy(c.Name(), crowded)
	} else if l.untidy || crowded {
		l.tidy("", crowded)
	}
}

// oldestIsSpare reports whether recovery can do without the oldest segment.
// Besides the checkpoints, it needs the next one's header on disk.
func (l *Log) oldestIsSpare() bool {
	return len(l.starts) > 1 && l.flushed > l.starts[1] &&
		!slices.ContainsFunc(l.nodes, func(s saved) bool { return s.last() < l.starts[1] })
}

// tidy gives the new checkpoint its name, if there is one, and then deletes what is no longer kept.
// A crowded disk loses one more segment, and its space is then read again.
func (l *Log) tidy(name string, crowded bool) {
	l.untidy, l.wasCrowded = false, crowded
	from, number := l.starts[0], l.header.Number+1-len(l.starts)
	var segments []retiredSegment
	for l.oldestIsSpare() && (crowded && segments == nil || l.place.Position-l.starts[0] > l.Retain) {
		segments = append(segments, retiredSegment{number + len(segments), l.starts[1] - l.starts[0]})
		l.starts = l.starts[1:]
	}
	to, old := l.starts[0], l.oldCheckpoints()
	for _, s := range segments {
		if !crowded && len(l.retired)+len(l.retiring) < maxRetired && s.size >= l.header.Size/2 {
			l.retiring = append(l.retiring, s)
		}
	}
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
		if err := l.retire(segments); err != nil {
			return err
		}
		free, total, err := l.Disk.Space()
		l.crowded = free < min(total/20, maxReserve)
		return err
	})
}

// retire takes segments out of the log, oldest first. Those in l.retiring are kept to be used again.
func (l *Log) retire(segments []retiredSegment) error {
	for _, s := range segments {
		name, i, err := record.SegmentName(s.number), slices.Index(l.retiring, s), error(nil)
		if i < 0 {
			err = l.Disk.Remove(name)
		} else if err = l.Disk.Rename(name, s.name()); err == nil {
			err = l.Disk.SyncDir() // or a power cut could leave new bytes under the old name
		} else {
			l.retiring = slices.Delete(l.retiring, i, i+1)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// oldCheckpoints forgets the checkpoints that are not worth their room, and names them.
// Beside the last, a few are kept, so that checking can start near the start of the log as that moves.
func (l *Log) oldCheckpoints() (names []string) {
	for slot := range l.nodes {
		s := &l.nodes[slot]
		next, last, anchored := l.starts[0], s.last(), l.changed == 0
		if next == 0 {
			next = l.Retain / 4
		}
		s.positions = slices.DeleteFunc(s.positions, func(at int64) bool {
			if at == last || at >= next || at >= l.changed && !anchored && at >= l.starts[0] {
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
