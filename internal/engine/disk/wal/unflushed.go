package wal

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"instep/internal/engine/disk/record"
)

// maxUnflushedHeld is how many bytes of unflushed blocks recovery keeps in memory. A host whose
// flush hung may have gigabytes of them. The older ones are read again when they are rewritten.
const maxUnflushedHeld = 8 << 20

// rawBlock is a block as it was read.
type rawBlock struct {
	segment     int
	offset, end int64 // in its file, and in the log
	bytes       string
	// Once the bytes have been let go, these describe them.
	size         int64
	sum          uint64
	source       string // the file that they were read from
	sourceOffset int64
}

// unflushed is the last blocks of the log, which the disk may lack.
type unflushed struct {
	blocks   []rawBlock
	released int // how many of the first have no bytes
	held     int // the bytes of the others
}

func (u *unflushed) add(b rawBlock) {
	u.blocks = append(u.blocks, b)
	u.held += len(b.bytes)
	for u.held > maxUnflushedHeld {
		old := &u.blocks[u.released]
		old.size = int64(len(old.bytes))
		old.sum = xxh3.HashString(old.bytes)
		u.held -= len(old.bytes)
		old.bytes = ""
		u.released++
	}
}

// dropUpTo forgets the blocks that a flush has covered.
func (u *unflushed) dropUpTo(flushed int64) {
	for len(u.blocks) > 0 && u.blocks[0].end <= flushed {
		u.held -= len(u.blocks[0].bytes)
		u.released = max(u.released-1, 0)
		u.blocks[0] = rawBlock{}
		u.blocks = u.blocks[1:]
	}
}

func (b rawBlock) length() int64 { return max(b.size, int64(len(b.bytes))) }

func (b rawBlock) span() span { return span{b.offset, b.offset + b.length()} }

// segmentBlocks goes through the blocks of one segment that recovery has kept.
type segmentBlocks struct {
	disk    fs.FS
	left    []rawBlock
	current record.Shadow // the last that was loaded
}

func (r *recovery) blocksOf(segment int) *segmentBlocks {
	blocks := slices.DeleteFunc(slices.Concat(r.shadowed.blocks, r.unflushed.blocks), func(b rawBlock) bool { return b.segment != segment })
	slices.SortStableFunc(blocks, func(a, b rawBlock) int { return cmp.Compare(a.offset, b.offset) })
	return &segmentBlocks{disk: r.view, left: slices.CompactFunc(blocks, func(a, b rawBlock) bool { return a.span() == b.span() })}
}

// known gives the parts of the segment that the blocks fill. The log has its first used bytes, and zeros fill its last page.
func (s *segmentBlocks) known(used int64) (spans []span) {
	for _, b := range s.left {
		part := b.span()
		if part.to >= used {
			part.to = toPageEnd(part.to)
		}
		spans = append(spans, part)
	}
	return joined(spans)
}

// cover puts the blocks' bytes in their places in a piece of the segment. Each piece must follow the last.
func (s *segmentBlocks) cover(piece []byte, at int64) (err error) {
	s.current.Cover(piece, at)
	for ; len(s.left) > 0 && s.left[0].offset < at+int64(len(piece)); s.left = s.left[1:] {
		s.current.Offset = s.left[0].offset
		if s.current.Bytes, err = s.left[0].appendTo(s.current.Bytes[:0], s.disk); err != nil {
			return err
		}
		s.current.Cover(piece, at)
	}
	return nil
}

// appendTo appends the block's bytes to run. If they were let go, it takes them from their
// source. After a failed flush the kernel may have dropped them since they were replayed.
func (b rawBlock) appendTo(run []byte, disk fs.FS) ([]byte, error) {
	if b.size == 0 {
		return append(run, b.bytes...), nil
	}
	opened, err := disk.Open(b.source)
	if err != nil {
		return nil, err
	}
	defer func() { _ = opened.Close() }() // it was only read
	file := opened.(io.ReaderAt)          // recovery has read it so before
	from := len(run)
	run = slices.Grow(run, int(b.size))[:from+int(b.size)]
	if n, err := file.ReadAt(run[from:], b.sourceOffset); n < int(b.size) {
		return nil, fmt.Errorf("reading %s again: %w", b.source, err)
	}
	if xxh3.Hash(run[from:]) != b.sum {
		return nil, fmt.Errorf("%s changed during recovery; start the host again", b.source)
	}
	return run, nil
}
