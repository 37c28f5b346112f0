package record

import (
	"io/fs"
	"reflect"
	"strings"
)

// Cursor is a place in a log, with what a reader needs to go on from there.
type Cursor struct {
	Segment int `json:"segment"`
	Place
	Clock uint64 `json:"clock"`
}

// Cursor is the end of the block that Next read last.
func (r *Reader) Cursor() Cursor { return Cursor{r.Segment.Number, r.Place, r.Clock} }

// First is the segment at which the reader starts.
func (r *Reader) First() *Segment { return r.first }

// StartCursor is the place before a segment's header.
func (s *Segment) StartCursor() Cursor { return Cursor{s.Number, s.Start, s.Clock} }

// ReadAfter starts to read a data folder after a place, without reading what comes before it.
// The reader gives no block if the log has no such place.
func ReadAfter(dir fs.FS, at Cursor) (*Reader, error) {
	r, err := ReadSegment(dir, at.Segment)
	if err != nil || at.Place == r.first.Start {
		return r, err
	}
	if at.Position < r.first.Body.Position {
		return nil, ErrDamaged
	}
	if !r.Next() {
		return nil, r.err
	}
	if at.Place != r.Place {
		r.Kind = KindEvents
		r.Place = at.Place
		r.Clock = at.Clock
	}
	return r, nil
}

// Contains reports whether a data folder's log goes through a place. It reads up to one segment.
func Contains(dir fs.FS, at Cursor) (bool, error) {
	s, err := readSegment(dir, at.Segment)
	if s == nil {
		return false, err
	}
	r := &Reader{dir: dir, first: s}
	defer r.Close()
	for r.Next() && r.Place.Position < at.Position {
	}
	return r.Place == at.Place || s.Start == at.Place, r.err
}

// leadsTo reports whether a segment begins where the reader is.
func (r *Reader) leadsTo(next *Segment) bool {
	return next != nil && next.Start == r.Place && reflect.DeepEqual(next.Identity, r.Segment.Identity)
}

// ParseSegment reads the header with which data begins. The error is ErrDamaged if that is not whole.
func ParseSegment(data []byte) (*Segment, error) {
	return parseSegment(strings.NewReader(frozen(data)), int64(len(data)))
}

// Overlap is how much checked log a new check reads again, for the messages that were on their way.
const Overlap = 1 << 20

// Base is the one rule for what a check needs of a log. Given the rising positions of a node's checkpoints, it gives
// the position at which a check from the pin starts that node: its last checkpoint an Overlap before the pin, or else
// the start of a log that has lost nothing. Failing both, it gives the first checkpoint in the log, or -1.
func Base(checkpoints []int64, logStart, pin int64) int64 {
	base := int64(-1)
	if logStart == 0 {
		base = 0
	}
	for _, at := range checkpoints {
		if at >= logStart && (at <= pin-Overlap || base < 0) {
			base = at
		}
	}
	return base
}

// CheckpointsOf lists the positions of one node's checkpoints, rising.
func (f *Folder) CheckpointsOf(slot int) (positions []int64) {
	for _, c := range f.Checkpoints {
		if c.Slot == slot {
			positions = append(positions, c.Position)
		}
	}
	return positions
}
