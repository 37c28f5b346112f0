package record

// This file reads past damage, for recovery. The trace checker only asks whether there is any.

import (
	"encoding/json"
	"iter"
	"reflect"
	"slices"
	"strings"

	"instep/runtime/wire"
)

// maxHeader is how far into a segment the copy of its header is looked for.
const maxHeader = 1 << 20

// Salvage adds to Segments those of this cluster that have no whole header, but a whole copy of it.
func (f *Folder) Salvage(cluster string) error {
	for _, number := range f.Numbers {
		at, listed := slices.BinarySearchFunc(f.Segments, number, func(s Segment, number int) int { return s.Number - number })
		if listed {
			continue
		}
		file, size, err := openFile(f.dir, SegmentName(number))
		if err != nil {
			return err
		}
		data, err := file.readRange(0, min(size, maxHeader))
		closeFile(file)
		if err != nil {
			return err
		}
		if s := headerCopy(frozen(data)); s != nil && s.Number == number && s.Cluster == cluster {
			f.Segments = slices.Insert(f.Segments, at, *s)
		}
	}
	return nil
}

// headerCopy finds the copy of a header in the first bytes of a segment, or gives nil.
func headerCopy(data string) *Segment {
	at := strings.Index(data, string(KindCopy)+`{"version":`) - frameSize
	if at < 0 {
		return nil
	}
	s := &Segment{Headless: true}
	body, whole := openBlock(data[at:], 0)
	if !whole || json.Unmarshal([]byte(body[1:]), &s.Header) != nil || s.Version > Version || !s.plausible() {
		return nil
	}
	s.Body = Place{s.Start.Position + int64(at+frameSize+len(body)), storedSum(data[at:])}
	return s
}

// Hole is a stretch of a log that cannot be read as blocks. It may be empty, if a header is all that is damaged.
type Hole struct {
	From, To int64
	segment  *Segment
	bytes    string // what the file has from From on; it may end before To
}

// Skip finds where the log goes on after the place at which Next stopped. It gives what lies
// between, and a new reader whose Next goes on from there. That is nil if nothing whole follows.
func (r *Reader) Skip(folder *Folder) (Hole, *Reader, error) {
	next := r.nextSegment(folder)
	file, size, err := openFile(r.dir, SegmentName(r.Segment.Number))
	if err != nil {
		return Hole{}, nil, err
	}
	if next != nil {
		size = min(size, next.Start.Position-r.Segment.Start.Position)
	}
	rest, err := file.readRange(r.Offset(), size)
	if err != nil {
		closeFile(file)
		return Hole{}, nil, err
	}
	hole := Hole{From: r.Place.Position, segment: r.Segment, bytes: frozen(rest)}
	if place, found := hole.firstWholeBlock(); found {
		hole.To = place.Position
		hole.bytes = hole.bytes[:hole.To-hole.From]
		last := Block{Kind: KindEvents, Place: place, Clock: r.Clock, Flushed: r.Flushed}
		return hole, &Reader{Block: last, Segment: r.Segment, dir: r.dir, file: file}, nil
	}
	closeFile(file)
	if next == nil {
		return Hole{}, nil, nil
	}
	hole.To = next.Start.Position
	return hole, &Reader{Block: Block{Place: next.Start, Flushed: r.Flushed}, dir: r.dir, first: next}, nil
}

// WasWhole reports whether a later block shows that the one at which Next stopped was once whole: by calling
// it flushed, or by being that of the witness, which may be nil. No power cut explains such an end.
func (r *Reader) WasWhole(folder *Folder, w *Witness) (bool, error) {
	for in := r; ; {
		_, next, err := in.Skip(folder)
		if err != nil || next == nil {
			return false, err
		}
		in = next
		shown := false
		for !shown && in.Next() {
			shown = in.Flushed > r.Place.Position || w.Names(in.Segment, in.Place)
		}
		in.Close()
		if shown || in.Err() != nil {
			return shown, in.Err()
		}
	}
}

// nextSegment is the first later segment of the folder that can be of this log, or nil.
func (r *Reader) nextSegment(folder *Folder) *Segment {
	i := slices.IndexFunc(folder.Segments, func(s Segment) bool {
		return s.Number > r.Segment.Number && reflect.DeepEqual(s.Identity, r.Segment.Identity) &&
			(s.Start == r.Place || s.Start.Position > r.Place.Position)
	})
	if i < 0 {
		return nil
	}
	return &folder.Segments[i]
}

// firstWholeBlock gives the place after which a whole block begins. The seed of
// a block's sum is in the frame before it, so this looks for two frames in a row.
func (h *Hole) firstWholeBlock() (Place, bool) {
	if h.segment.Version < 3 {
		return Place{}, false // a block from the file's earlier use would pass for one of this
	}
	for at := range len(h.bytes) {
		size := blockSize(h.bytes[at:])
		if size == 0 || at+size >= len(h.bytes) {
			continue
		}
		place := Place{h.From + int64(at+size), storedSum(h.bytes[at:])}
		if _, whole := openBlock(h.bytes[at+size:], h.segment.seed(place)); whole {
			return place, true
		}
	}
	return Place{}, false
}

// Chunks yields the chunks in the hole that follow their nodes' last ones.
// checks has the last checks by slot, and the caller moves those on.
func (h *Hole) Chunks(checks []uint32) iter.Seq[Chunk] {
	return func(yield func(Chunk) bool) {
		for at := 0; at < len(h.bytes) && h.segment.HasChecks(); {
			in := wire.NewReader(h.bytes[at:])
			c := h.segment.readChunk(&in)
			if in.Bad() || c.Events == "" || !c.Follows(checks[c.Slot]) {
				at++
				continue
			}
			if !yield(c) {
				return
			}
			at += in.Offset()
		}
	}
}
