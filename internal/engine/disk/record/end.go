package record

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
)

const sectorSize = 512

// End says why Next returned false, when Err is nil and nothing is writing the log.
func (r *Reader) End() (End, error) {
	if r.fed && r.Kind == KindStop {
		return Stopped, nil
	} else if r.fed {
		return Open, nil
	}
	folder, err := List(r.dir)
	if err != nil {
		return "", err
	}
	name := SegmentName(r.Segment.Number)
	data, err := ReadFile(r.dir, name)
	if err != nil {
		return "", err
	}
	end := tail(data, int(min(r.Offset(), int64(len(data)))))
	if r.Segment.Reused {
		end = Open // only a witness, a checkpoint or a later segment can show that there was more
	} else if end == Damaged {
		return Damaged, nil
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
	case int64(len(data)) < r.Segment.Size:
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
		data, err := ReadFile(r.dir, SegmentName(number))
		return tail(data[:headEnd(data)], 0), err
	}
	switch s := &folder.Segments[i]; {
	case !reflect.DeepEqual(s.Identity, r.Segment.Identity) || s.Start.Position <= r.Place.Position:
		return Damaged, nil
	case !slices.Contains(folder.Numbers, number-1):
		return Shortened, nil
	}
	return Holed, nil
}

// headEnd is where a segment's header would end. An old segment's bytes may follow.
func headEnd(data []byte) int {
	end := frameSize
	if len(data) >= end && data[end-1] == parity(data) {
		end += int(binary.LittleEndian.Uint32(data))
	}
	return min(end, len(data))
}

// tail judges the bytes of a file from at on, where no valid block starts. A write
// that a kill or a power cut interrupts leaves whole sectors blank, or the file short.
func tail(data []byte, at int) End {
	used := len(data)
	for used-sectorSize > at && blank(data[used-sectorSize:used]) {
		used -= sectorSize
	}
	for used > at && data[used-1] == 0 {
		used--
	}
	if used == at {
		return Open
	}
	claimed := at + frameSize
	if len(data) >= claimed && data[claimed-1] == parity(data[at:]) {
		claimed += int(binary.LittleEndian.Uint32(data[at:]))
	}
	for from := at; from < min(claimed, len(data)); from += sectorSize - from%sectorSize {
		if blank(data[from:min(from+sectorSize-from%sectorSize, len(data))]) {
			if from >= used {
				return Open
			}
			return Holed
		}
	}
	if claimed > len(data) {
		return Open
	}
	return Damaged
}

func blank(b []byte) bool {
	var zeros [sectorSize]byte
	return bytes.Equal(b, zeros[:len(b)])
}
