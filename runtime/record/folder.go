package record

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// Folder is a listing of a data folder.
type Folder struct {
	dir fs.FS
	// Segments has those with a whole header, by number. Old ones are deleted, so
	// the first need not start at 0; a node is then followed from one of its checkpoints.
	Segments []Segment
	// Numbers lists every segment file, with or without a header.
	Numbers []int
	// Checkpoints is by position, and then by slot.
	Checkpoints []CheckpointFile
}

// Segment is a segment's header, and where that ends.
type Segment struct {
	Header
	Body Place
	// Headless says that the header is damaged, and this is its copy. Only Folder.Salvage gives such.
	Headless bool
}

// List reads the names in a data folder, such as os.DirFS gives, and the headers of its segments.
func List(dir fs.FS) (*Folder, error) {
	entries, err := fs.ReadDir(dir, ".")
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: dir}
	for _, e := range entries {
		var number int
		var c CheckpointFile
		if _, err := fmt.Sscanf(e.Name(), "%d.log", &number); err == nil && e.Name() == SegmentName(number) {
			f.Numbers = append(f.Numbers, number)
		} else if _, err := fmt.Sscanf(e.Name(), "%d-%x.checkpoint", &c.Slot, &c.Position); err == nil && e.Name() == c.Name() {
			f.Checkpoints = append(f.Checkpoints, c)
		}
	}
	slices.Sort(f.Numbers)
	slices.SortFunc(f.Checkpoints, func(a, b CheckpointFile) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), a.Slot-b.Slot)
	})
	for _, number := range slices.Clone(f.Numbers) {
		s, err := readSegment(dir, number)
		if err != nil {
			return nil, err
		}
		if s != nil {
			f.Segments = append(f.Segments, *s)
		} else if _, err := fs.Stat(dir, SegmentName(number)); errors.Is(err, fs.ErrNotExist) {
			f.Numbers = slices.DeleteFunc(f.Numbers, func(n int) bool { return n == number })
		}
	}
	return f, nil
}

// readSegment reads a header. It gives nil if the file is gone, or has no whole header.
func readSegment(dir fs.FS, number int) (*Segment, error) {
	f, size, err := openFile(dir, SegmentName(number))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closeFile(f)
	s := new(Segment)
	s.Body, err = readJSONBlock(f, size, &s.Header, &s.Schema)
	if errors.Is(err, ErrDamaged) || err == nil && (s.Number != number || !s.plausible()) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", SegmentName(number), err)
	}
	s.Body.Position += s.Start.Position
	return s, nil
}

// Read starts to read at the last segment that begins at or before a position,
// or else at the first. The folder must have a segment.
func (f *Folder) Read(position int64) *Reader {
	i := 0
	for i+1 < len(f.Segments) && f.Segments[i+1].Start.Position <= position {
		i++
	}
	return &Reader{dir: f.dir, first: &f.Segments[i]}
}

// ReadSegment starts to read at one segment. The error is ErrDamaged if that is gone, or has no whole header.
func ReadSegment(dir fs.FS, number int) (*Reader, error) {
	s, err := readSegment(dir, number)
	if err != nil {
		return nil, err
	} else if s == nil {
		return nil, ErrDamaged
	}
	return &Reader{dir: dir, first: s}, nil
}
