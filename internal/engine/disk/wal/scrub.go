package wal

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
)

// The scrub reads, from the disk itself, all that a recovery would: each node's last checkpoint
// and the log since the oldest. A running node has its state in memory, so a new
// checkpoint mends any damage, and nothing is asked of the other replicas.
const (
	// scrubRate is how many bytes are read in a second, in slices of at most scrubSlice of that time.
	// A slice of a busy host must be short, since its loop may wait for the core meanwhile.
	scrubRate  = 8 << 20
	scrubSlice = 100 * time.Millisecond
	// Files are read scrubWindow at a time. The kernel would read megabytes ahead, and flushes would queue behind that.
	scrubWindow = 128 << 10
	// After a pass the scrub rests scrubRest times as long as that takes at this rate, and at least minRest.
	scrubRest = 1.5
	minRest   = 5 * time.Second
)

// scrubber is the part of a Log that looks for rot.
type scrubber struct {
	scrubbing  task
	queue      []*scrubbed // what is left of this pass
	scratch    []byte      // for the file that is being read
	readBefore int64       // Stats.Scrubbed, as this pass began
	slicedAt   time.Duration
	nextPass   time.Duration
	// spoilt says that the segment that is being written is damaged, so the log must move on from it.
	spoilt bool
}

// scrubbed is a file in a pass: a checkpoint, or else a segment.
type scrubbed struct {
	checkpoint *record.CheckpointFile
	segment    keptSegment
	end        int64 // the position up to which the segment is on disk

	// Set by the task.
	state  *record.CheckpointReader
	blocks *record.Reader
	read   int64
	result error // nil until the file is done with; io.EOF if it is whole
}

// Tick lets the Log do its work in the background. Call it several times a second.
func (l *Log) Tick(now time.Duration) {
	l.now = now
	if now >= l.measureAt {
		l.measureAt = now + measurePeriod
		l.ageTail()
		l.flushReceipt()
		l.untidy = true
	}
	if l.spoilt && l.err == nil {
		l.leaveSegment()
	}
	// While the folder is being tidied, a new checkpoint may not have its name yet.
	if l.err != nil || l.scrubbing.running || l.tidying.running || now < l.nextPass {
		return
	}
	if l.queue == nil {
		l.queue = l.neededFiles()
		l.scratch = make([]byte, scrubWindow)
		l.readBefore = l.stats.Scrubbed
	}
	for len(l.queue) > 0 && (l.queue[0].result != nil || !l.needs(l.queue[0])) {
		l.closeScrubbed()
		l.queue = l.queue[1:]
	}
	if len(l.queue) == 0 {
		l.queue = nil
		seconds := float64(l.stats.Scrubbed-l.readBefore) / scrubRate
		l.nextPass = now + max(minRest, time.Duration(scrubRest*seconds*float64(time.Second)))
		return
	}
	files := slices.Clone(l.queue)
	size := int64(min(now-l.slicedAt, scrubSlice).Seconds() * scrubRate)
	l.slicedAt = now
	l.start(&l.scrubbing, func() error {
		for _, f := range files {
			before := f.read
			f.readOn(l.Disk, size, l.scratch)
			size -= f.read - before
			if size <= 0 || f.result == nil {
				break
			}
		}
		return nil
	})
}

func (l *Log) neededFiles() (files []*scrubbed) {
	for slot := range l.nodes {
		if at := l.nodes[slot].last(); at > 0 {
			files = append(files, &scrubbed{checkpoint: &record.CheckpointFile{Slot: slot, Position: at}})
		}
	}
	for i, s := range l.kept {
		f := &scrubbed{segment: s, end: min(l.placed, l.endOf(i))}
		if f.end > s.start && l.needs(f) {
			files = append(files, f)
		}
	}
	return files
}

// endOf is the position at which a kept segment ends.
func (l *Log) endOf(i int) int64 {
	if i+1 < len(l.kept) {
		return l.kept[i+1].start
	}
	return l.place.Position
}

// needs reports whether a recovery would read a file, and no mending is under way that replaces it.
func (l *Log) needs(f *scrubbed) bool {
	if c := f.checkpoint; c != nil {
		return l.nodes[c.Slot].last() == c.Position
	}
	i := slices.Index(l.kept, f.segment)
	if i < 0 || f.segment.start < l.wholeFrom || l.spoilt {
		return false
	}
	return i == len(l.kept)-1 || slices.ContainsFunc(l.nodes, func(s saved) bool { return s.needs(l.endOf(i)) })
}

func (f *scrubbed) name() string {
	if f.checkpoint != nil {
		return f.checkpoint.Name()
	}
	return record.SegmentName(f.segment.number)
}

// readOn reads about size more bytes. It leaves none of them in the kernel's cache.
func (f *scrubbed) readOn(disk Disk, size int64, scratch []byte) {
	flushed := f.end - f.segment.start
	if f.checkpoint != nil {
		flushed = 1 << 62
	}
	if f.read == 0 {
		disk.Evict(f.name(), flushed)
	}
	if dir := (record.WithoutReadAhead{FS: disk}); f.checkpoint != nil {
		f.result = f.readCheckpoint(dir, size, scratch)
	} else {
		f.result = f.readSegment(dir, size, scratch)
	}
	if f.result != nil {
		f.close()
	}
	disk.Evict(f.name(), flushed)
}

func (f *scrubbed) readCheckpoint(dir fs.FS, size int64, scratch []byte) (err error) {
	if f.state == nil {
		f.state, err = record.OpenCheckpoint(dir, *f.checkpoint)
		if err != nil {
			return err
		}
	}
	for limit := f.read + max(size, 1); f.read < limit && err == nil; {
		var n int
		n, err = f.state.Read(scratch)
		f.read += int64(n)
	}
	return err
}

func (f *scrubbed) readSegment(dir fs.FS, size int64, scratch []byte) (err error) {
	if f.blocks == nil {
		f.blocks, err = record.ReadSegment(dir, f.segment.number)
		if err != nil {
			return err
		}
		f.blocks.Scratch = scratch
	}
	for limit := f.read + size; f.blocks.Next(); {
		f.read = f.blocks.Offset()
		if f.blocks.Place.Position >= f.end {
			return io.EOF
		} else if f.read >= limit {
			return nil
		}
	}
	if err := f.blocks.Err(); err != nil {
		return err
	}
	return record.ErrDamaged
}

func (f *scrubbed) close() {
	if f.state != nil {
		f.state.Close()
	}
	if f.blocks != nil {
		f.blocks.Close()
	}
	f.state = nil
	f.blocks = nil
}

// closeScrubbed closes the file that the scrub is at. Its task must not be running.
func (l *Log) closeScrubbed() {
	if len(l.queue) > 0 {
		l.stats.Scrubbed += l.queue[0].read
		l.queue[0].close()
	}
}

// pollScrub acts on the damage that the last slice found.
func (l *Log) pollScrub() {
	if l.finished(&l.scrubbing) {
		l.mend()
	}
}

// leaveSegment moves on to the next segment as soon as there is one.
func (l *Log) leaveSegment() {
	if l.spareFree() {
		l.roll()
	} else if l.spareSize == 0 && l.offset() >= l.prepareAt {
		l.prepare()
	}
}

// mend makes checkpoints due that replace the damaged files, and sets those aside.
// Any other error in reading a file says nothing about it, and the next pass tries again.
func (l *Log) mend() {
	var rotten []*scrubbed
	for _, f := range l.queue {
		if (errors.Is(f.result, record.ErrDamaged) || errors.Is(f.result, fs.ErrNotExist)) && l.needs(f) {
			l.giveUp(f)
			rotten = append(rotten, f)
		}
	}
	if rotten == nil {
		return
	}
	l.stats.Rotten += int64(len(rotten))
	l.due = 0
	l.start(&l.scrubbing, func() error {
		found := incident{Config: &l.Config, message: "a file has rotted on the disk; replacing it from the running nodes"}
		for _, f := range rotten {
			var err error
			if f.checkpoint != nil {
				err = found.move(f.name())
			} else {
				err = found.copy(f.segment.number)
			}
			if err != nil {
				l.Logger.Warn("a damaged file could not be set aside", "file", f.name(), "error", err)
			}
		}
		return nil
	})
}

// giveUp stops counting on a file.
func (l *Log) giveUp(f *scrubbed) {
	if c := f.checkpoint; c != nil {
		s := &l.nodes[c.Slot]
		s.positions = s.positions[:len(s.positions)-1]
		s.stale = true
	} else if i := slices.Index(l.kept, f.segment); i+1 < len(l.kept) {
		l.wholeFrom = l.endOf(i)
	} else {
		l.spoilt = true
		l.prepareAt = 0
	}
}
