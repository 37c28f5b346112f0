package wal

import (
	"errors"
	"time"
)

// write is whole pages for a file. One without a file does nothing.
type write struct {
	file   File
	pages  []byte
	offset int64
}

func (w write) durably() error {
	if w.file == nil {
		return nil
	}
	if _, err := w.file.WriteAt(w.pages, w.offset); err != nil {
		return failedWrite(err)
	}
	return w.file.Sync()
}

// flushPlan is what one flush writes, in order.
type flushPlan struct {
	before write   // a shadow
	blocks *buffer // nil if that shadow has them all
	full   []fullSegment
	file   File
	// This shadow comes last, so that a power cut garbles it or the segment, and never both. See isTorn.
	after   write
	reseals bool
}

// Flushing reports whether a flush is running.
func (l *Log) Flushing() bool { return l.flush.running }

// Flushed is the position up to which the log is durable.
func (l *Log) Flushed() int64 { return l.flushed }

// WantsFlush reports whether a full segment, a long tail or a checkpoint waits for a flush.
func (l *Log) WantsFlush() bool {
	return len(l.full) > 0 || l.tailIsDue() || l.waitsBeyond(l.flushing)
}

// StartFlush begins to flush the blocks so far. No flush may be running.
func (l *Log) StartFlush() {
	l.planFlush(l.mayWriteOnce())
	l.Disk.GoFlush(l.track(&l.flush, l.runFlush))
}

// Flush flushes the blocks so far to their segments, on this thread. No flush may be running.
func (l *Log) Flush() error {
	if l.err == nil {
		l.planFlush(false)
		l.flush.err = l.runFlush()
		l.flushEnded(l.check(l.flush.err) == nil)
	}
	return l.err
}

// mayWriteOnce reports whether a flush may be one write. A quiet log goes to its segment, which is what the scrub reads.
func (l *Log) mayWriteOnce() bool { return l.header.WritesOnce && l.sinceFlush <= lazyPeriod }

// planFlush takes the blocks so far for runFlush.
func (l *Log) planFlush(mayWriteOnce bool) {
	size := l.Gathered()
	p := flushPlan{full: l.full, file: l.file, reseals: l.Needs.Alone}
	if mayWriteOnce && l.bare != 0 && size <= l.shadowRoom() && l.isWithinSegment() && l.other.fits(l.filling.last().end, l.mostBytes()) {
		p.before = l.shadowOfBare(int(size))
		l.swapBuffers(int(size))
	} else {
		p.before = l.shadowOfBare(0)
		if mayWriteOnce && size*shadowSlack <= l.shadowRoom() {
			l.bare = l.header.Number
			l.nextShadow = 0
		} else {
			p.after = l.shadowOfEnd()
		}
		p.blocks = l.swapBuffers(0)
	}
	l.planned = p
	l.full = nil
	l.flushing = l.place.Position
	l.owed = l.receipt()
}

// isWithinSegment reports whether the next flush has only one segment, and does not make that longer.
func (l *Log) isWithinSegment() bool {
	return len(l.full) == 0 && len(l.filling.runs) == 1 && toPageEnd(l.offset()) <= l.header.Size
}

// runFlush carries out the plan, on any thread.
func (l *Log) runFlush() error {
	p := &l.planned
	time.Sleep(l.FlushDelay)
	if err := p.before.durably(); err != nil || p.blocks == nil {
		return err
	}
	if err := p.blocks.write(); err != nil {
		return failedWrite(err)
	}
	for _, s := range p.full {
		if err := s.file.Sync(); err != nil {
			return err
		}
	}
	if err := p.file.Sync(); err != nil {
		return err
	}
	if err := p.after.durably(); err != nil {
		return err
	}
	return errors.Join(truncate(p.full), l.sealFlush())
}

// truncate cuts full segments short, so that a reader can tell if those after them are missing.
// A cut within a page would have the file system write that page again.
func truncate(full []fullSegment) error {
	for _, s := range full {
		if !s.isLong {
			continue
		}
		if err := s.file.Truncate(toPageEnd(s.used)); err != nil {
			return err
		}
	}
	return nil
}

// unwritten is the error of a flush whose write found no room. The tail still has its blocks.
type unwritten struct{ error }

func (u unwritten) Unwrap() error { return u.error }

func failedWrite(err error) error {
	if isFull(err) {
		return unwritten{err}
	}
	return err
}

func (l *Log) flushEnded(well bool) {
	for _, s := range l.planned.full {
		// Nobody waits for this. The kernel can use the pages again while they are warm.
		l.Disk.Go(func() {
			s.file.Evict()
			_ = s.file.Close() // the flush has reported what a close could
		})
	}
	l.planned.full = nil
	if well {
		l.flushed = l.flushing
		if l.planned.blocks != nil {
			l.placed = l.flushed
		}
		l.stats.Flushes++
		l.other.empty()
		_ = l.check(l.Receipt.write(l.owed)) // l.err has it
	} else if l.flush.err != nil && !errors.As(l.flush.err, new(unwritten)) {
		// The kernel may now show bytes that the disk lacks, so nothing can vouch for it.
		clear(l.memory)
	}
}
