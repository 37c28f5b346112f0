package wal

import (
	"errors"

	"instep/internal/engine/disk/record"
)

// Each flush also writes the log's last page to a shadow, and takes two of those in turn. So while it writes the page
// at which the last flush ended, the other shadow has all that this held. See record.Shadow.

// shadowSize has room for a page, and what the shadow says of it.
const shadowSize = 2 * pageSize

// shadows is the part of a Log that does so.
type shadows struct {
	shadowFiles []File // the first is the next to be written
	// shadowMemory begins at the start of a page, as Go's objects of that size do.
	shadowMemory *[shadowSize]byte
}

// shadowWrite is a flush's write of a shadow.
type shadowWrite struct {
	file  File
	pages []byte
}

// openShadows starts with shadows that have no bytes, and name the end of the log. The segments must have on disk all that earlier ones hold.
func (l *Log) openShadows(end record.Shadow) error {
	if err := errors.Join(l.closeShadows(), removeAll(l.Disk, record.ShadowPrefix)); err != nil {
		return err
	}
	l.shadowMemory = new([shadowSize]byte)
	end.Encode(l.shadowMemory[:])
	fill := func(w *pacedWriter) error {
		_, err := w.Write(l.shadowMemory[:])
		return err
	}
	for number := range record.RunningShadows {
		f, _, err := create(l.Disk, record.ShadowName(number), fill)
		if err != nil {
			return err
		}
		f.Direct(true)
		l.shadowFiles = append(l.shadowFiles, f)
	}
	return nil
}

func (l *Log) closeShadows() (err error) {
	for _, f := range l.shadowFiles {
		err = errors.Join(err, f.Close())
	}
	l.shadowFiles = nil
	return err
}

// dropShadows deletes the shadows of a log that has ended with all its blocks on disk.
func (l *Log) dropShadows() error {
	if err := l.closeShadows(); err != nil || l.err != nil || l.flushed < l.place.Position {
		return err
	}
	return removeAll(l.Disk, record.ShadowPrefix)
}

// nextShadow prepares the shadow for a flush of the blocks so far. No flush may be running.
func (l *Log) nextShadow() shadowWrite {
	page := l.filling.lastPage()
	s := record.Shadow{Segment: l.header.Number, Branch: l.header.BranchID(), Offset: l.offset() - int64(len(page)), Bytes: page}
	size := len(s.Encode(l.shadowMemory[:]))
	l.shadowFiles[0], l.shadowFiles[1] = l.shadowFiles[1], l.shadowFiles[0]
	return shadowWrite{l.shadowFiles[1], l.shadowMemory[:toPageEnd(int64(size))]}
}
