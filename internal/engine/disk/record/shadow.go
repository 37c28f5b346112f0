package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// A disk may garble any page that it is writing when the power goes, and a segment's last page is written at each flush.
// So a page with flushed bytes is written again only while a shadow has those bytes too. That is a file of the data folder:
//
//	XXH3 of the rest | length | segment | branch | offset | bytes
//
// Each number has 8 bytes, and whatever follows the bytes means nothing. Only recovery reads shadows.
const (
	// ShadowPrefix and a number make a shadow's name.
	ShadowPrefix = "shadow-"
	// RunningShadows is how many shadows a log's flushes write in turn. They have the lowest numbers.
	RunningShadows = 2
	shadowHead     = 40
)

// Shadow is a copy of some of a segment's bytes.
type Shadow struct {
	Segment int
	Branch  uint64 // the segment's BranchID
	Offset  int64
	Bytes   []byte
}

// ShadowName is the name of a shadow's file.
func ShadowName(number int) string { return fmt.Sprint(ShadowPrefix, number) }

// Encode gives the content of the shadow's file, in b if that has room.
func (s Shadow) Encode(b []byte) []byte {
	b = b[:0]
	for _, number := range [...]uint64{0, uint64(len(s.Bytes)), uint64(s.Segment), s.Branch, uint64(s.Offset)} {
		b = binary.LittleEndian.AppendUint64(b, number)
	}
	b = append(b, s.Bytes...)
	binary.LittleEndian.PutUint64(b, xxh3.Hash(b[8:]))
	return b
}

func decodeShadow(b []byte) (s Shadow, whole bool) {
	if len(b) < shadowHead {
		return s, false
	}
	number := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
	length := number(1)
	if length > uint64(len(b)-shadowHead) || number(4) >= maxPosition || xxh3.Hash(b[8:shadowHead+length]) != number(0) {
		return s, false
	}
	return Shadow{int(number(2)), number(3), int64(number(4)), b[shadowHead:][:length]}, true
}

// Shadowed is a data folder whose segments read as its shadows have them.
type Shadowed struct {
	fs.FS
	// Shadows has those that are whole and belong to a segment of the folder, oldest first.
	Shadows []Shadow
	// Last is the later of the two that flushes write in turn, so no flush has ended beyond it.
	// It is nil unless both are whole, and it is among Shadows.
	Last *Shadow
	// Next is a number that is higher than that of any shadow's file.
	Next int
}

// ReadShadows reads a data folder's shadows.
func ReadShadows(dir fs.FS) (*Shadowed, error) {
	names, err := fs.ReadDir(dir, ".")
	if err != nil {
		return nil, err
	}
	var numbers, segments []int
	for _, e := range names {
		if number, ok := SegmentNumber(e.Name()); ok {
			segments = append(segments, number)
		} else if number, _ := strconv.Atoi(strings.TrimPrefix(e.Name(), ShadowPrefix)); e.Name() == ShadowName(number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	d := &Shadowed{FS: dir}
	var running []Shadow
	for _, number := range numbers {
		d.Next = number + 1
		content, err := ReadFile(dir, ShadowName(number))
		if err != nil {
			return nil, err
		}
		s, whole := decodeShadow(content)
		if whole && number >= 0 && number < RunningShadows {
			running = append(running, s)
		}
		if !whole || !slices.Contains(segments, s.Segment) {
			continue
		}
		// A garbled page may have taken the header.
		header, err := readSegment(dir, s.Segment)
		if err != nil {
			return nil, err
		}
		if header == nil || header.BranchID() == s.Branch {
			d.Shadows = append(d.Shadows, s)
		}
	}
	if len(running) == RunningShadows {
		last := slices.MaxFunc(running, func(a, b Shadow) int { return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.End(), b.End())) })
		if slices.ContainsFunc(d.Of(last.Segment), func(s Shadow) bool { return s.Branch == last.Branch }) {
			d.Last = &last
		}
	}
	return d, nil
}

// Of lists the shadows of one segment.
func (d *Shadowed) Of(segment int) []Shadow {
	return slices.DeleteFunc(slices.Clone(d.Shadows), func(s Shadow) bool { return s.Segment != segment })
}

// Open implements fs.FS. A shadow never makes a file longer.
func (d *Shadowed) Open(name string) (fs.File, error) {
	number, isSegment := SegmentNumber(name)
	shadows := d.Of(number)
	if !isSegment || len(shadows) == 0 {
		return d.FS.Open(name)
	}
	f, _, err := openFile(d.FS, name)
	if err != nil {
		return nil, err
	}
	return &shadowedFile{f, shadows}, nil
}

type shadowedFile struct {
	*file
	shadows []Shadow
}

func (f *shadowedFile) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.file.ReadAt(p, at)
	for _, s := range f.shadows {
		s.Cover(p[:n], at)
	}
	return n, err
}

// Cover puts the shadow's bytes in their places in p, which is the segment from an offset on.
func (s Shadow) Cover(p []byte, at int64) {
	if from := max(at, s.Offset); from < min(at+int64(len(p)), s.End()) {
		copy(p[from-at:], s.Bytes[from-s.Offset:])
	}
}

// End is the offset that follows the shadow's bytes.
func (s Shadow) End() int64 { return s.Offset + int64(len(s.Bytes)) }
