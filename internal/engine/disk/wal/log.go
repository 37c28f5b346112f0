// Package wal writes a host's log, checkpoints and witness in the formats of
// package record, and recovers them.
//
// One thread owns a Log. It stores each block in the tail, in shared memory.
// Flushes, new segments, checkpoints and deletions are jobs on other threads, and
// Poll collects their results. After any error the Log takes no more writes,
// except that a checkpoint or a segment for which there is no room is tried again later.
package wal

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
	"unsafe"

	"instep/internal/engine/disk/record"
	"instep/runtime/schema"
)

// Options are the settings of a Log. The zero value of each is its default.
type Options struct {
	// Retain is how many bytes of log are kept, unless recovery needs more or the disk is nearly full. The default is 2 GiB.
	Retain int64
	// KeepUnchecked keeps more than that while the checker has not passed it, as far as the budget allows.
	KeepUnchecked bool
	// Budget is the most bytes that the data folder should take. It never takes more than its share of the disk's free space.
	Budget int64
	// Sharers is the inverse of its share of the free space. The default is 1.
	Sharers float64
	// MaxSegment bounds the size of a segment, which recovery may hold in memory whole,
	// and of each of the tail's two buffers. The default and the most is 32 MiB.
	MaxSegment int64
	// Recovery is how many bytes of checkpoints and log a recovery should have to read.
	Recovery int64
	// EvenCheckpoints leaves out the draws that stagger checkpoints, so that a few of them show their cost.
	EvenCheckpoints bool
	// Format is record.Version, which is the default, or record.LastVersion.
	Format int
	// FlushDelay is added to each flush, to measure what a slower disk would do.
	FlushDelay time.Duration
}

// Config is what a Log needs.
type Config struct {
	Options
	Disk Disk
	// Identity's Log is used only if the disk is empty.
	Identity   record.Identity
	Generation int
	// Vacant lists the slots whose nodes have moved away. Their events are passed over, and their checkpoints deleted.
	Vacant []int
	Schema *schema.Schema
	Logger *slog.Logger
	// Copy, if set, is given each block once the log has it.
	Copy Copy
	// Wake is called, on another thread, when Poll has something to collect.
	Wake func()
	// Waker, if it is not 0, is an eventfd that does the same when the kernel writes to it.
	Waker int
	// Needs is what the nodes must find on the disk. Open refuses one that has less, and leaves its log as it is.
	Needs Need
	// Accept, if set, is given the error for a disk that does not meet the Needs, even waived ones. Its result takes the place of that.
	Accept func(loss error) error
	// Beside is recorded with the boot.
	Beside record.Company
	// Receipt, if set, is kept up to date, and is evidence for Open.
	Receipt *Receipt
	// Random gives 64 random bits.
	Random func() uint64
}

// Copy takes a log off its machine. The thread that owns the Log calls it, so it never waits.
// Arguments are valid only during the call.
type Copy interface {
	// Began takes the blocks that begin a segment, and end at a place.
	Began(header string, end record.Cursor)
	// Stored takes any other block.
	Stored(block *record.Block)
	// Saved tells of a checkpoint that has got its name.
	Saved(file record.CheckpointFile, size int64)
}

// Stats counts what a Log has done.
type Stats struct {
	Blocks, Bytes, Flushes       int64
	Checkpoints, CheckpointBytes int64
	Spills                       int64 // times that the tail was full, so that the loop waited for the disk
	Position                     int64 // the end of the log
	Unflushed                    int64 // bytes of log that no flush has covered
	Kept                         int64 // bytes of log on disk
	Unchecked                    int64 // bytes of log that were deleted before they were checked
	Budget, Used                 int64 // bytes that the data folder may take, and does
	Scrubbed, Rotten             int64 // bytes that the scrub has read, and files in which it found damage
}

// Log is an open log.
type Log struct {
	Config
	stats Stats
	err   error
	// now is the time of the last Tick, by which periods are measured. The blocks' clock stands almost still while it is ahead of the time of day.
	now time.Duration

	header     record.Header // of the segment that is being written, but with the latest Checks
	headerSize int64         // roughly
	file       File
	place      record.Place
	clock      uint64
	block      []byte       // being built, in the tail for as long as it fits
	parts      record.Block // the same, for the Copy

	flush             task
	planned           flushPlan // of that task
	flushing, flushed int64
	placed            int64          // the segments have the log up to here on disk, and a shadow has the rest of what is flushed
	owed              record.Receipt // once the running flush has ended
	receipting        task

	witness record.Witness
	memory  []byte
	half    int

	tail
	shadows
	submitter
	segments
	checkpoints
	tidier
	scrubber
}

// task is a job that runs at most once at a time.
type task struct {
	running bool
	done    atomic.Bool
	err     error
}

func (l *Log) start(t *task, job func() error) { l.Disk.Go(l.track(t, job)) }

func (l *Log) track(t *task, job func() error) func() {
	t.running = true
	return func() {
		t.err = job()
		t.done.Store(true)
		l.Wake()
	}
}

// finished reports, once, that a task has ended well.
func (l *Log) finished(t *task) bool {
	if !t.running || !t.done.Load() {
		return false
	}
	t.running = false
	t.done.Store(false)
	return l.check(t.err) == nil
}

// ranOutOfRoom collects a task that has failed for lack of space, and gives its error. The Log goes on.
func (l *Log) ranOutOfRoom(t *task) error {
	if !t.running || !t.done.Load() || !isFull(t.err) {
		return nil
	}
	t.running = false
	t.done.Store(false)
	l.untidy = true
	return t.err
}

// check keeps the first error.
func (l *Log) check(err error) error {
	if err != nil && errors.As(err, new(failedFlush)) {
		clear(l.memory) // nothing vouches for a disk that fails a flush of any file
	}
	if l.err == nil {
		l.err = err
	}
	return l.err
}

// Stats is the counts so far.
func (l *Log) Stats() Stats {
	s := l.stats
	s.Position = l.place.Position
	s.Kept = l.place.Position - l.kept[0].start
	s.Unflushed = l.place.Position - l.flushed
	s.Budget = l.space.budget
	s.Used = l.space.used
	return s
}

// Position is the end of the log.
func (l *Log) Position() int64 { return l.place.Position }

// Clock is the clock of the last block.
func (l *Log) Clock() uint64 { return l.clock }

// Begin starts a block, whose clock is at least the given one.
func (l *Log) Begin(clock uint64) { l.begin(record.KindEvents, clock) }

func (l *Log) begin(kind record.Kind, clock uint64) {
	if l.spareFree() && l.offset() >= l.header.Size-min((l.header.Size-l.headerSize)/32, 64<<10) {
		l.roll()
	}
	clock = max(clock, l.clock+1)
	l.block = record.BeginBlock(l.filling.room(), kind, clock-l.clock, l.place.Position-l.flushed)
	l.clock = clock
	l.parts = record.Block{Kind: kind, Start: l.place.Position, Clock: clock, Flushed: l.flushed, Chunks: l.parts.Chunks[:0]}
}

// Add adds a node's events to the block. They must not change before End.
func (l *Log) Add(slot int, events []byte) {
	l.block = l.header.AppendChunk(l.block, slot, events, &l.header.Checks[slot])
	l.parts.Chunks = append(l.parts.Chunks, record.Chunk{Slot: slot, Events: unsafe.String(unsafe.SliceData(events), len(events))})
	l.nodes[slot].logged += int64(len(events))
}

// End puts the block where it outlives the process, and tells the witness.
func (l *Log) End() error {
	block := l.block
	l.block = nil
	if l.err != nil {
		return l.err
	}
	if len(block) > record.MaxBlock {
		return l.check(fmt.Errorf("one turn has recorded %d bytes, and recovery reads at most %d", len(block), record.MaxBlock))
	}
	end := l.header.Seal(block, l.place)
	if err := l.store(block); err != nil {
		return l.check(err)
	}
	l.advance(end)
	l.witness.Place = l.place
	l.witness.Store(l.memory, l.half)
	l.half ^= 1
	if l.Copy != nil {
		l.parts.Place = end
		l.Copy.Stored(&l.parts)
	}
	clear(l.parts.Chunks)
	if l.spareSize == 0 && l.offset() >= l.prepareAt {
		l.prepare()
	}
	if l.place.Position >= l.measureFrom {
		l.untidy = true
	}
	return nil
}

func (l *Log) offset() int64 { return l.place.Position - l.header.Start.Position }

// advance moves the end of the log. A segment grows past its size until the next is ready.
func (l *Log) advance(end record.Place) {
	l.stats.Blocks++
	l.stats.Bytes += end.Position - l.place.Position
	l.place = end
}

// Arm sets a node's bit in the witness, as of the next block.
func (l *Log) Arm(slot int, armed bool) {
	l.witness.Armed[slot/8] &^= 1 << (slot % 8)
	if armed {
		l.witness.Armed[slot/8] |= 1 << (slot % 8)
	}
}

// Disarm clears a node's bit in the witness at once.
func (l *Log) Disarm(slot int) {
	if l.witness.IsArmed(slot) {
		l.Arm(slot, false)
		l.witness.Store(l.memory, 0)
		l.witness.Store(l.memory, 1)
	}
}

// Poll collects the results of jobs, and starts those that were waiting for them.
// It reports whether a flush has ended.
func (l *Log) Poll() (flushed bool, err error) {
	l.collectSubmitted(false)
	if l.flush.running && l.flush.done.Load() {
		flushed = l.finished(&l.flush)
		l.flushEnded(flushed)
	}
	l.finished(&l.receipting)
	l.pollSpare()
	l.pollCheckpoints()
	l.pollScrub()
	l.pollTidy()
	return flushed, l.err
}

// Wait waits for all jobs. It reports whether a flush ended meanwhile.
func (l *Log) Wait() (flushed bool, err error) {
	for {
		l.collectSubmitted(true)
		l.Disk.Wait()
		ended, err := l.Poll()
		flushed = flushed || ended
		if err != nil || !l.writing() && !l.tidying.running {
			return flushed, err
		}
	}
}

// Stop marks the log as ended on purpose, and flushes it. No flush may be running.
func (l *Log) Stop() error {
	l.begin(record.KindStop, 0)
	if err := l.End(); err != nil {
		return err
	}
	return l.Flush()
}

// Close closes the files, and returns the Log's first error.
func (l *Log) Close() error {
	l.collectSubmitted(true)
	l.kernel.close()
	l.Disk.Wait()
	if l.flush.running {
		l.flushEnded(l.finished(&l.flush))
		l.Disk.Wait()
	}
	l.closeScrubbed()
	l.closeTail()
	err := errors.Join(l.err, l.file.Close(), l.dropShadows(), l.Receipt.sync(), removeAll(l.Disk, retiredPrefix))
	for _, s := range l.full {
		err = errors.Join(err, s.file.Close())
	}
	if l.spareFile != nil {
		err = errors.Join(err, l.spareFile.Close(), l.Disk.Remove(record.SegmentName(l.header.Number+1)))
	}
	return err
}
