package wal

import (
	"errors"
	"sync"
)

const (
	// A large file is written in pieces of pieceSize, and flushed after each pacedBytes.
	pieceSize  = 512 << 10
	pacedBytes = 2 << 20
	// Larger writes get larger pages in the kernel's cache, and overwriting a few bytes of one costs more.
	pacedWrite = 64 << 10
)

// pieces has memory for direct writes. Go begins an object of this size at the start of a page.
var pieces = sync.Pool{New: func() any { return new([pieceSize]byte) }}

// pacedWriter writes a large file from its start, past the kernel's cache. It
// flushes as it goes, so that a flush of the log never queues behind much of it.
type pacedWriter struct {
	file       File
	piece      []byte // not written yet
	at, synced int64
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	for done := 0; done < len(p); {
		n := min(len(p)-done, cap(w.piece)-len(w.piece))
		w.piece = append(w.piece, p[done:done+n]...)
		done += n
		if len(w.piece) < cap(w.piece) {
			break
		}
		w.file.Direct(true)
		err := w.writePiece()
		if err == nil && w.at-w.synced >= pacedBytes {
			err = w.sync()
		}
		if err != nil {
			return done, err
		}
	}
	return len(p), nil
}

func (w *pacedWriter) writePiece() error {
	n, err := w.file.WriteAt(w.piece, w.at)
	w.at += int64(n)
	w.piece = w.piece[:0]
	return err
}

func (w *pacedWriter) sync() error {
	err := w.file.Sync()
	w.synced = w.at
	w.file.Evict()
	if err != nil && !isFull(err) {
		return failedFlush{err}
	}
	return err
}

// failedFlush is the error of a flush of a new file, unless that found no room.
type failedFlush struct{ error }

func (f failedFlush) Unwrap() error { return f.error }

// finish writes the last piece, which need not be whole pages, through the cache.
func (w *pacedWriter) finish() error {
	w.file.Direct(false)
	if len(w.piece) > 0 {
		if err := w.writePiece(); err != nil {
			return err
		}
	}
	return w.sync()
}

// create makes a durable file, which it leaves open. It removes one that it could not finish.
func create(disk Disk, name string, content func(*pacedWriter) error) (File, int64, error) {
	f, err := disk.Write(name)
	if err != nil {
		return nil, 0, err
	}
	piece := pieces.Get().(*[pieceSize]byte)
	defer pieces.Put(piece)
	w := &pacedWriter{file: f, piece: piece[:0]}
	err = content(w)
	if err == nil {
		err = w.finish()
	}
	if err != nil {
		return nil, 0, errors.Join(err, f.Close(), disk.Remove(name))
	}
	return f, w.at, nil
}

// writeFile makes a durable file that holds data.
func writeFile(disk Disk, name string, data []byte) error {
	f, _, err := create(disk, name, func(w *pacedWriter) error {
		_, err := w.Write(data)
		return err
	})
	if err != nil {
		return err
	}
	return f.Close()
}
