package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// The reasons for which a log may lack its end.
const (
	missingLog = "its log is missing"
	noWitness  = "its host did not stop on purpose, and no witness shows that its log is whole"
)

// hostLog reads one log of a host, and judges its beginning and its end.
type hostLog struct {
	// These are set when the log is opened.
	Host
	id      int
	cluster string
	hurried bool // a follower has found a bad event, and its alert cannot wait until every checkpoint has been read
	follow  bool
	skips   bool    // Options.SkipFailure
	floors  []int64 // by slot: a follower replays nothing before these positions
	wanted  []bool  // by slot: the node's group is being checked
	folder  *record.Folder
	opened  []bool         // for each of its Checkpoints
	reader  *record.Reader // nil if there is nothing to read
	schema  *schema.Schema // of its last segment
	spans   []span
	lineage *lineage // once the log is bound
	sources func(hash string) string
	version int             // of its last segment
	witness *record.Witness // as it was before reading

	start    int64 // of the first segment that is read
	upgraded bool  // the segments before that are another design's
	partial  bool  // it was listed from its copies, while its host did not answer
	blank    bool  // it began on an empty disk, in a cluster that had been founded before

	prior    *mark // the host's when the check began, if any
	trusted  int64 // it vouches for the log up to here
	cutBack  bool  // it is of this log, which no longer holds its end
	outdated bool  // it is of a later log, so all of this one has been checked

	// These belong to the goroutine that reads.
	clock    uint64 // of the last block that was read
	position int64  // of its end
	pending  backlog
	dry      bool      // the reader has found nothing more
	heard    time.Time // when it last found something
	listed   time.Time
	obscured time.Time // when one of its keepers was last silent
	waiting  time.Time // when it first seemed to have ended, after what was last heard
	later    []fs.FS   // the host's logs after this one
	// unvouched says why a log that has gone quiet may have lost its end.
	unvouched string
	accounted uint64 // the clock up to which that is known

	starts      []record.Place // of the last segments that were read
	handed      record.Place   // the end of what take has handed out
	handedClock uint64

	// These belong to the goroutine that checks. seen and quietEnd are clock and unvouched, as of its round.
	seen            uint64
	quietEnd        string
	known           uint64 // as in its stretch of the round
	settled         uint64 // what was read up to this clock has its sending at hand, if that is recorded
	checked, marked int64
	markedAt        time.Time
	reconsidered    time.Time // when offersMore last looked
	failure         *Failure
	lostTail        string // why events may be missing at the end
	tornEnd         bool   // the witness shows that no power cut did that
}

// name is the log's id, or 0 if the host has none.
func (l *hostLog) name() uint64 {
	if l.folder == nil || len(l.folder.Segments) == 0 {
		return 0
	}
	return l.folder.Segments[0].Log
}

func (l *hostLog) wantedSlots() (slots []int) {
	for slot, wanted := range l.wanted {
		if wanted {
			slots = append(slots, slot)
		}
	}
	return slots
}

// open lists the log, and finds where to begin.
func (l *hostLog) open() error {
	l.witness = l.readWitness()
	var err error
	l.folder, err = record.List(l.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		l.folder = new(record.Folder)
	} else if err != nil {
		return fmt.Errorf("host %d: %w", l.id, err)
	}
	l.partial = isPartial(l.Dir)
	segments := l.folder.Segments
	l.opened = make([]bool, len(l.folder.Checkpoints))
	if len(segments) == 0 {
		l.lostTail = missingLog
		return l.judgeHeadless()
	}
	for _, s := range segments {
		if s.Cluster != l.cluster || s.Host != l.id || !slices.Equal(s.Nodes, l.Nodes) {
			l.refuse(fmt.Sprintf("%s belongs to host %d of cluster %q", record.SegmentName(s.Number), s.Host, s.Cluster))
			return nil
		}
	}
	if number := l.folder.Numbers[0]; number < segments[0].Number {
		l.refuse(record.SegmentName(number) + " has no whole header")
		return nil
	}
	l.schema = segments[len(segments)-1].Schema
	l.version = segments[len(segments)-1].Version
	l.spans = spansOf(segments, l.sources)
	l.start = l.spans[0].position
	l.upgraded = l.start > segments[0].Start.Position
	if err := l.recognise(); err != nil {
		return l.readError(err)
	} else if l.follow {
		l.skipChecked()
		l.setFloors()
	}
	l.reader, l.blank = l.folder.Read(l.start), l.start == 0 && beginsBlank(l.folder)
	return nil
}

// judgeHeadless judges a folder in which no segment has a header. A host that
// starts on an empty disk has one such for a moment, and may still have its old witness.
func (l *hostLog) judgeHeadless() error {
	numbers := l.folder.Numbers
	checkpoints := len(l.folder.Checkpoints)
	if len(numbers) == 0 || len(numbers) == 1 && checkpoints == 0 && l.witness == nil {
		return nil
	}
	if slices.Equal(numbers, []int{1}) && checkpoints == 0 {
		data, err := fs.ReadFile(l.Dir, record.SegmentName(1))
		if err != nil {
			return l.readError(err)
		} else if !slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) {
			return nil
		} else if now, err := record.List(l.Dir); err == nil && len(now.Segments) > 0 {
			return errReplaced
		}
	}
	l.refuse("no segment of its log has a whole header")
	return nil
}

// readError is errReplaced if the host has deleted a segment since it was listed.
func (l *hostLog) readError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errReplaced
	}
	return fmt.Errorf("host %d: %w", l.id, err)
}

// beginsBlank looks ahead to a log's first boot, since other logs read from the lost one before then.
func beginsBlank(folder *record.Folder) bool {
	r := folder.Read(0)
	defer r.Close()
	for r.Next() {
		if len(r.Chunks) > 0 {
			in := wire.NewReader(r.Chunks[0].Events)
			return record.ReadEvent(&in).State != record.Founded
		}
	}
	return false
}

// maxBacklog is how much of a live log an interrupted follower may leave unchecked, and still pass.
const maxBacklog = 64 << 20

func (l *hostLog) farAhead() bool {
	w := l.readWitness()
	return w != nil && w.Place.Position-l.checked > maxBacklog
}

func (l *hostLog) readWitness() *record.Witness {
	if l.Witness == nil {
		return nil
	}
	return record.ReadWitness(l.Witness())
}

// refuse fails the log as a whole, and reads no more of it.
func (l *hostLog) refuse(reason string) {
	l.failure = &Failure{Reason: fmt.Sprintf("host %d: %s", l.id, reason)}
	l.close()
	l.reader = nil
}

func (l *hostLog) close() {
	if l != nil && l.reader != nil {
		l.reader.Close()
	}
}

// length is about how many bytes there are to read.
func (l *hostLog) length() int64 {
	if l.reader == nil {
		return 0
	}
	end := l.folder.Segments[len(l.folder.Segments)-1].Start.Position
	if l.witness != nil {
		end = max(end, l.witness.Place.Position)
	}
	for _, c := range l.folder.Checkpoints {
		end = max(end, c.Position)
	}
	return end - l.start
}

// fill reads until the log is dry or limit bytes are pending.
func (l *hostLog) fill(limit int) error {
	r := l.reader
	before := l.position
	for l.dry = false; l.pending.bytes < limit; {
		if r == nil || !r.Next() {
			l.dry = true
			break
		}
		l.clock = r.Clock
		l.position = r.Place.Position
		if r.Kind == record.KindHeader {
			l.starts = append(l.starts, r.Segment.Start)
		}
		if boot := r.Segment.Boot; r.Kind == record.KindHeader && boot != nil {
			if !record.SameSchema(r.Segment.Schema, l.schemaAt(r.Segment.Start.Position)) || boot.Lost != nil && !l.wasListed(r.Segment) {
				return errReplaced
			}
		}
		l.pending.push(r, l.wanted)
	}
	if l.position != before {
		l.heard = time.Now()
		l.unvouched = ""
	}
	if r != nil && r.Err() != nil {
		return l.readError(r.Err())
	}
	return nil
}

// wasListed reports whether a segment was there when the log was opened. If nodes
// were lost at its boot and it was not, they must be followed anew, from their new checkpoints.
func (l *hostLog) wasListed(s *record.Segment) bool {
	return s.Number <= l.folder.Segments[len(l.folder.Segments)-1].Number
}

// take hands out the pending blocks up to a clock, in a batch for each slot.
func (l *hostLog) take(clock uint64, batches []batch) {
	if last, taken := l.pending.take(clock, batches); taken {
		l.handed = last.end
		l.handedClock = last.clock
	}
}

// errReplaced says that a log that was being followed is no longer the one in its folder.
var errReplaced = errors.New("a log was replaced")

// replaced reports whether a host whose log has gone quiet has started on another one.
func (l *hostLog) replaced() bool {
	folder, err := record.List(l.Dir)
	if err != nil || len(folder.Segments) == 0 {
		return false
	} else if l.reader == nil {
		return true
	}
	now := l.reader.Segment
	if folder.Segments[0].Number > now.Number+1 {
		return true // the host has deleted what was to be read next
	}
	return slices.ContainsFunc(folder.Segments, func(s record.Segment) bool {
		return s.Boot != nil && (s.Log != now.Log || s.Number == now.Number && s.Body != now.Body ||
			s.Number > now.Number && s.Start.Position < l.position)
	})
}

// finish judges the end of a log that has been read to its end.
func (l *hostLog) finish() error {
	if l.reader == nil || !l.dry || l.reader.Segment == nil || len(l.later) > 0 {
		return nil
	}
	r := l.reader
	w := l.witness
	end, err := r.End()
	gone := errors.Is(err, fs.ErrNotExist) // a host that writes on may have deleted the last segment that was read
	if err != nil && !gone {
		return fmt.Errorf("host %d: %w", l.id, err)
	}
	place, where := r.Place, fmt.Sprintf("byte %d of %s", r.Offset(), record.SegmentName(r.Segment.Number))
	fail := func(reason string) {
		l.failure = &Failure{Reason: fmt.Sprintf("host %d: %s", l.id, reason)}
	}
	if !l.hurried {
		if err := l.strayCheckpoint(); err != nil {
			fail(err.Error())
		}
	}
	own := w != nil && w.Log == r.Segment.Log
	if own && w.Place.Position <= place.Position && (gone || end != record.Stopped && end != record.Open) && l.grows() {
		return nil
	} else if gone {
		return errReplaced
	}
	switch {
	case end == record.Damaged:
		fail("its log is damaged at " + where)
	case end == record.Shortened:
		fail("its log has been cut short: it breaks off at " + where)
	case w != nil && !own:
		if now := l.readWitness(); now != nil && now.Log != w.Log {
			return errReplaced // its host was starting on an empty disk
		}
		fail("its log is not the one that it last wrote, as its witness shows")
	case own && w.Place.Position > place.Position:
		fail(fmt.Sprintf("its log ends at %s, but its witness shows that %d more bytes were written", where, w.Place.Position-place.Position))
	case own && w.Place.Position == place.Position && w.Place != place:
		fail("its log has been rewritten: its last checksum is not the one in its witness")
	case slices.ContainsFunc(l.folder.Checkpoints, func(c record.CheckpointFile) bool { return c.Position > place.Position }):
		fail("its log ends at " + where + ", before one of its checkpoints")
	case end == record.Holed:
		l.lostTail = "its log ends in blank sectors, as a power cut leaves it"
		l.tornEnd = own
	case end == record.Open && !own:
		l.lostTail = noWitness
	}
	return nil
}

// growthTime is how long a running host may take to write its next block.
const growthTime = 100 * time.Millisecond

// grows reports whether the log is being written, so that its end cannot be judged.
func (l *hostLog) grows() bool {
	time.Sleep(growthTime)
	w := l.readWitness()
	return w != nil && w.Place.Position > l.position
}

// mark tells the host how far its log has been checked: about once a second, and at the end.
func (l *hostLog) mark(last bool) error {
	position := max(l.checked, l.trusted)
	if l.Mark == nil || position <= l.marked || !last && time.Since(l.markedAt) < time.Second {
		return nil
	}
	l.marked, l.markedAt = position, time.Now()
	if err := l.Mark(l.name(), position); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
