package record

import (
	"encoding/binary"
	"reflect"
	"slices"
)

const sectorSize = 512

// End says why Next returned false, when Err is nil and nothing is writing the log. It is for data folders, and not for copies.
func (r *Reader) End() (End, error) {
	folder, err := List(r.dir)
	if err != nil {
		return "", err
	}
	f, size, err := openFile(r.dir, SegmentName(r.Segment.Number))
	if err != nil {
		return "", err
	}
	defer closeFile(f)
	// In a segment that was used before, only a witness, a checkpoint or a later segment can show that there was more.
	end := Open
	if !r.Segment.Reused {
		if end, err = f.tail(min(r.Offset(), size), size); err != nil || end == Damaged {
			return end, err
		}
	}
	for _, number := range folder.Numbers {
		if number <= r.Segment.Number {
			continue
		}
		later, err := r.later(folder, number)
		if err != nil || later == Damaged || later == Shortened {
			return later, err
		}
		if later == Holed {
			end = Holed
		}
	}
	switch {
	case size < r.Segment.Size:
		return Shortened, nil
	case end == Open && r.Kind == KindStop:
		return Stopped, nil
	}
	return end, nil
}

// later judges a segment file that the log does not reach.
func (r *Reader) later(folder *Folder, number int) (End, error) {
	i := slices.IndexFunc(folder.Segments, func(s Segment) bool { return s.Number == number })
	if i < 0 {
		return r.headless(number)
	}
	switch s := &folder.Segments[i]; {
	case !reflect.DeepEqual(s.Identity, r.Segment.Identity) || s.Start.Position <= r.Place.Position:
		return Damaged, nil
	case !slices.Contains(folder.Numbers, number-1):
		return Shortened, nil
	}
	return Holed, nil
}

// headless judges a segment file without a valid header, by the bytes that the header would have. An old segment's may follow.
func (r *Reader) headless(number int) (End, error) {
	f, size, err := openFile(r.dir, SegmentName(number))
	if err != nil {
		return "", err
	}
	defer closeFile(f)
	claimed, err := f.claimedEnd(0, size)
	if err != nil {
		return "", err
	}
	return f.tail(0, min(claimed, size))
}

// claimedEnd is where a block that starts at an offset would end, by its frame. The file ends at size.
func (f *file) claimedEnd(at, size int64) (int64, error) {
	end := at + frameSize
	frame, err := f.readRange(at, min(end, size))
	if len(frame) == frameSize && frame[frameSize-1] == parity(frame) {
		end += int64(binary.LittleEndian.Uint32(frame))
	}
	return end, err
}

// tail judges the bytes from at up to size, where no valid block starts. A write
// that a kill or a power cut interrupts leaves whole sectors blank, or the file short.
func (f *file) tail(at, size int64) (End, error) {
	if isBlank, err := f.isBlank(at, size); err != nil || isBlank {
		return Open, err
	}
	claimed, err := f.claimedEnd(at, size)
	if err != nil {
		return "", err
	}
	for from := at; from < min(claimed, size); from = sectorEnd(from) {
		if isHole, err := f.isBlank(from, min(sectorEnd(from), size)); err != nil {
			return "", err
		} else if !isHole {
			continue
		}
		if isLast, err := f.isBlank(from, size); err != nil || isLast {
			return Open, err
		}
		return Holed, nil
	}
	if claimed > size {
		return Open, nil
	}
	return Damaged, nil
}

func sectorEnd(offset int64) int64 { return offset - offset%sectorSize + sectorSize }
