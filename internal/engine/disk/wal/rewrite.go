package wal

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"syscall"

	"instep/internal/engine/disk/record"
)

// rewritePiece is how much of a segment recovery writes again at a time.
const rewritePiece = 2 << 20

// voidTail has rewrite blank the length of the block at which the log is cut. If it was only
// a read of that block that failed, a later one would follow it past the start of the next segment.
func (r *recovery) voidTail() error {
	const length = "\x00\x00\x00\x00"
	in := r.reader
	info, err := fs.Stat(r.Disk, record.SegmentName(in.Segment.Number))
	if err == nil && !r.vouched && in.Offset()+int64(len(length)) <= info.Size() {
		r.unflushed.add(rawBlock{segment: in.Segment.Number, offset: in.Offset(), end: in.Place.Position + int64(len(length)), bytes: length})
	}
	return err
}

// noteMended counts the segments as damaged that lack what their shadows have, and they once had.
func (r *recovery) noteMended() error {
	for i, segment := range r.kept {
		for _, s := range r.view.Of(segment.number) {
			end := s.End()
			if segment.start+end >= cmp.Or(r.tailFrom, r.place.Position) {
				end -= s.Ahead
			}
			stored, err := record.ReadRange(r.Disk, record.SegmentName(s.Segment), s.Offset, min(end, r.endOf(i)-segment.start))
			if err != nil {
				return err
			}
			if !bytes.HasPrefix(s.Bytes, stored) {
				r.damaged = append(r.damaged, s.Segment)
			}
		}
	}
	return nil
}

// rewrite writes again the blocks that no flush is known to have covered, and what shadows have, and flushes all that recovery has read.
// The segments lack those that were read from the tail. For the others a flush alone would not do: when one fails,
// Linux marks its pages as clean and goes on showing them, so that later flushes succeed while the disk still lacks them.
//
// It writes only bytes of blocks whose sums the replay has checked. A second read of the disk could fail, or give others.
func (r *recovery) rewrite() error {
	err := r.closeFull() // of an earlier try
	if err != nil {
		return err
	}
	for i, s := range r.kept {
		used := r.endOf(i) - s.start
		pages := r.doubtful(s.number, used)
		if r.endOf(i) < r.readFrom && pages == nil {
			continue
		}
		if err := r.rewriteSegment(s.number, pages, used); err != nil {
			return err
		}
	}
	if err := r.flushLoaded(); err != nil {
		return err
	}
	r.flushed = r.place.Position
	r.flushing = r.flushed
	r.placed = r.flushed
	return nil
}

// flushLoaded flushes the checkpoints from which the nodes were rebuilt. Whoever copied them here may not have.
func (r *recovery) flushLoaded() error {
	for slot := range r.nodes {
		file := record.CheckpointFile{Slot: slot, Position: r.nodes[slot].last()}
		if file.Position == 0 {
			continue
		}
		f, err := r.Disk.Write(file.Name())
		if err != nil {
			return err
		} else if err := errors.Join(r.syncFile(f), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

// doubtful gives the whole pages of a segment that rewrite must write. The log has its first used bytes.
func (r *recovery) doubtful(segment int, used int64) (pages []span) {
	for _, b := range r.unflushed.blocks {
		if b.segment == segment && b.end > r.flushedTo {
			pages = append(pages, b.span().pages())
		}
	}
	for _, s := range r.view.Of(segment) {
		if s.Offset < used {
			pages = append(pages, span{s.Offset, min(s.End(), used)}.pages())
		}
	}
	return joined(pages)
}

func (r *recovery) rewriteSegment(number int, pages []span, used int64) error {
	name := record.SegmentName(number)
	info, err := fs.Stat(r.Disk, name)
	if err != nil {
		return err
	}
	f, err := r.Disk.Write(name)
	if err != nil {
		return err
	}
	blocks := r.blocksOf(number)
	spans := common(pages, blocks.known(used))
	size := info.Size()
	for _, s := range spans {
		size = max(size, s.to)
	}
	// The flush after the boots also truncates it, once the next header is on disk.
	r.full = append(r.full, fullSegment{f, used, size > toPageEnd(used)})
	if spans == nil {
		return r.syncFile(f)
	}
	for _, s := range spans {
		for from := s.from; from < s.to; from += rewritePiece {
			piece := make([]byte, min(s.to-from, rewritePiece))
			if err := blocks.cover(piece, from); err != nil {
				return err
			}
			if err := r.overwrite(f, record.Shadow{Segment: number, Branch: r.branchOf(number), Offset: from, Bytes: piece}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *recovery) branchOf(number int) uint64 {
	for i := range r.folder.Segments {
		if s := &r.folder.Segments[i]; s.Number == number {
			return s.BranchID()
		}
	}
	return 0
}

// overwrite writes pages of a segment durably. They may hold what was acknowledged, so a new shadow has them meanwhile.
func (r *recovery) overwrite(f File, s record.Shadow) error {
	name := record.ShadowName(r.view.Next)
	r.view.Next++
	if err := writeFile(r.Disk, name, s.Encode(nil)); err != nil {
		return err
	}
	if err := r.Disk.SyncDir(); err != nil {
		return err
	}
	if err := r.writeOver(f, s); err != nil {
		return err
	}
	if err := r.syncFile(f); err != nil {
		return err
	}
	return r.Disk.Remove(name)
}

// writeOver puts a shadow's bytes in their segment. To write a part of a page the kernel must read it, so one
// that cannot be read is written whole, with the noise that a reader finds in the rest of it.
func (r *recovery) writeOver(f File, s record.Shadow) error {
	_, err := f.WriteAt(s.Bytes, s.Offset)
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	pages := span{s.Offset, s.End()}.pages()
	whole, unread := record.ReadRange(r.Disk, record.SegmentName(s.Segment), pages.from, pages.to)
	if unread != nil || !record.HasUnreadablePage(whole) {
		return err
	}
	whole = append(whole, make([]byte, int(pages.to-pages.from)-len(whole))...)
	s.Cover(whole, pages.from)
	_, err = f.WriteAt(whole, pages.from)
	return err
}

func (r *recovery) syncFile(f File) error {
	if err := f.Sync(); err != nil {
		return r.check(failedFlush{err})
	}
	return nil
}

func (r *recovery) closeFull() (err error) {
	for _, s := range r.full {
		err = errors.Join(err, s.file.Close())
	}
	r.full = nil
	return err
}
