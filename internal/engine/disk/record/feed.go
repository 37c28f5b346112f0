package record

import (
	"errors"
	"io/fs"
	"reflect"
	"strings"
)

// Cursor is a place in a log, with the segment that it is in.
type Cursor struct {
	Segment int `json:"segment"`
	Place
}

// Feed is a log's folder that may be on another machine, or have been lost in favour of its copies.
// A Reader asks it for the blocks that no local file has.
type Feed interface {
	fs.FS
	// Local reports whether the log's own folder is on this machine, and is what the FS opens.
	Local() bool
	// EndsAt reports whether the log is known to end at a place, if that is cheap to tell.
	EndsAt(Place) bool
	// After gives the blocks that follow a place. A holder that does not answer has none.
	After(Cursor) Piece
}

// Piece is whole blocks that follow each other, headers included.
type Piece struct {
	Blocks []byte
	// More says that the log may go on after them.
	More bool
}

// Cursor is the end of the block that Next read last.
func (r *Reader) Cursor() Cursor { return Cursor{r.Segment.Number, r.Place} }

// ReadAfter starts to read after a place, without reading what comes before it. The reader gives
// no block if the log has no such place, and its Clock means nothing until the next header.
// It reads nothing from a segment's file beyond the position until, so it is cheap at the end of a log.
func ReadAfter(dir fs.FS, at Cursor, until int64) (*Reader, error) {
	r, err := ReadSegment(dir, at.Segment)
	if err != nil {
		return nil, err
	}
	r.until = until
	if at.Place == r.first.Start {
		return r, nil
	} else if at.Position < r.first.Body.Position {
		return nil, ErrDamaged
	} else if !r.Next() {
		return nil, r.err
	}
	if at.Place != r.Place {
		r.Kind = KindEvents
		r.Place = at.Place
	}
	return r, nil
}

// ReadPiece reads blocks until the log is dry, or they come to size bytes.
func (r *Reader) ReadPiece(size int) (Piece, error) {
	var piece Piece
	for len(piece.Blocks) < size {
		if r.until > 0 && r.Place.Position >= r.until || !r.Next() {
			return piece, r.err
		}
		block, err := r.Bytes()
		if err != nil {
			return piece, err
		}
		piece.Blocks = append(piece.Blocks, block...)
	}
	piece.More = true
	return piece, nil
}

// Frame is what the first bytes of a block say of it.
type Frame struct {
	Size int // of the whole block
	Sum  uint64
	Kind Kind
}

// FrameSize is how many of a block's bytes ReadFrame needs.
const FrameSize = frameSize + 1

// ReadFrame reads the start of a block, and reports whether it is one. It does not check the sum.
func ReadFrame(data []byte) (Frame, bool) {
	size := blockSize(frozen(data))
	if size == 0 || len(data) < FrameSize {
		return Frame{}, false
	}
	return Frame{size, storedSum(frozen(data)), Kind(data[frameSize])}, true
}

// ParseSegment reads the header with which data begins. The error is ErrDamaged if that is not whole.
func ParseSegment(data []byte) (*Segment, error) {
	return parseSegment(strings.NewReader(frozen(data)), int64(len(data)))
}

// nextOfFeed is Next for a Feed. It reads local files for as long as they have the log.
func (r *Reader) nextOfFeed(feed Feed) bool {
	if r.Segment == nil && !feed.Local() {
		r.fed = true
		r.begin(r.first)
		return true
	}
	if !r.fed {
		if r.idle && feed.EndsAt(r.Place) {
			return false
		} else if r.nextOfFiles() {
			return true
		} else if !r.leaveFiles(feed) {
			return false
		}
	}
	if r.window == "" {
		// The piece that has just run out was all that the log held, so it counts as one look.
		if r.drained {
			r.drained = false
			return false
		}
		r.take(feed.After(r.Cursor()))
	}
	if r.window != "" && (r.block() || r.fedHeader()) {
		return true
	}
	r.window = ""
	r.drained = false
	return false
}

func (r *Reader) take(piece Piece) {
	r.window = frozen(piece.Blocks)
	r.drained = !piece.More
}

// leaveFiles reports whether a reader that has found nothing more in local files goes on with the feed.
// That is so if the files are gone, or a copy has what a power cut took from them. Damage is not passed over.
func (r *Reader) leaveFiles(feed Feed) bool {
	if r.Segment == nil || r.err != nil && !errors.Is(r.err, fs.ErrNotExist) {
		return false
	}
	piece := feed.After(r.Cursor())
	if len(piece.Blocks) == 0 && r.err == nil || r.err != nil && feed.Local() {
		return false
	}
	if feed.Local() {
		if end, err := r.End(); err != nil || end != Open && end != Holed {
			return false
		}
	}
	r.Close()
	r.fed = true
	r.err = nil
	r.take(piece)
	return true
}

// fedHeader enters the next segment, if the window begins with its header.
func (r *Reader) fedHeader() bool {
	next, err := parseSegment(strings.NewReader(r.window), int64(len(r.window)))
	if err != nil || !r.leadsTo(next) {
		return false
	}
	size := next.Body.Position - next.Start.Position
	header := r.window[:size]
	rest := r.window[size:]
	r.begin(next)
	r.bytes = header
	r.window = rest
	return true
}

// leadsTo reports whether a segment begins where the reader is.
func (r *Reader) leadsTo(next *Segment) bool {
	return next != nil && next.Start == r.Place && reflect.DeepEqual(next.Identity, r.Segment.Identity)
}

// First is the segment at which the reader starts.
func (r *Reader) First() *Segment { return r.first }
