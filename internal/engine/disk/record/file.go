package record

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"instep/internal/engine/process/linux"
)

// pageSize is the unit in which the kernel fails to read a file.
const pageSize = 4096

type randomAccess interface {
	io.ReaderAt
	fs.File
}

// file reads a page that the disk cannot give as all ones. A bad sector is then
// damage like any other, and costs only what it held.
type file struct{ randomAccess }

func (f *file) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.randomAccess.ReadAt(p, at)
	for errors.Is(err, syscall.EIO) {
		end := min(len(p), n+pageSize-int((at+int64(n))%pageSize))
		for ; n < end; n++ {
			p[n] = 0xff
		}
		if n == len(p) {
			return n, nil
		}
		var more int
		more, err = f.randomAccess.ReadAt(p[n:], at+int64(n))
		n += more
	}
	return n, err
}

func openFile(dir fs.FS, name string) (*file, int64, error) {
	opened, err := dir.Open(name)
	if err != nil {
		return nil, 0, err
	}
	info, err := opened.Stat()
	f, ok := opened.(randomAccess)
	if err == nil && (!ok || !info.Mode().IsRegular()) {
		err = fmt.Errorf("%s is not a regular file", name)
	}
	if err != nil {
		closeFile(opened)
		return nil, 0, err
	}
	return &file{f}, info.Size(), nil
}

// readExactly asks the kernel to read no more of the file than is asked for. At the end of a log, whose writes
// pass its cache, it would otherwise read megabytes of the segment's unused part from the disk at each look.
func (f *file) readExactly() {
	if onDisk, ok := f.randomAccess.(*os.File); ok {
		_ = linux.Fadvise(int(onDisk.Fd()), 0, 0, linux.FADV_RANDOM) // it is only advice
	}
}

// WithoutReadAhead is a folder of whose files the kernel reads only what is asked for.
type WithoutReadAhead struct{ fs.FS }

// Open implements fs.FS.
func (d WithoutReadAhead) Open(name string) (fs.File, error) {
	opened, err := d.FS.Open(name)
	if f, ok := opened.(randomAccess); ok && err == nil {
		(&file{f}).readExactly()
	}
	return opened, err
}

// closeFile closes a file that was only read, so an error means nothing.
func closeFile(f fs.File) { _ = f.Close() }

// ReadFile reads a whole file of a data folder, even one with bad sectors.
func ReadFile(dir fs.FS, name string) ([]byte, error) { return ReadRange(dir, name, 0, maxPosition) }

// ReadRange is ReadFile for the bytes between two offsets, or those of them that the file has.
func ReadRange(dir fs.FS, name string, from, to int64) ([]byte, error) {
	f, size, err := openFile(dir, name)
	if err != nil {
		return nil, err
	}
	defer closeFile(f)
	return f.readRange(from, min(to, size))
}

// HasUnreadablePage reports whether ReadRange has given a whole page as it gives one that the disk cannot read.
func HasUnreadablePage(read []byte) bool {
	return bytes.Contains(read, bytes.Repeat([]byte{0xff}, pageSize))
}

// FirstWritten gives the offset of a file's first byte that is not zero, or -1.
func FirstWritten(dir fs.FS, name string) (int64, error) {
	f, size, err := openFile(dir, name)
	if err != nil {
		return 0, err
	}
	defer closeFile(f)
	return f.firstWritten(0, size)
}

// firstWritten is FirstWritten between two offsets. Most of a segment may be blank, so it reads a piece at a time.
func (f *file) firstWritten(from, to int64) (int64, error) {
	piece := make([]byte, min(to-from, windowSize))
	for at := from; at < to; at += int64(len(piece)) {
		n, err := f.ReadAt(piece[:min(int64(len(piece)), to-at)], at)
		if err != nil && err != io.EOF {
			return 0, err
		}
		if bytes.Count(piece[:n], []byte{0}) < n {
			return at + int64(slices.IndexFunc(piece[:n], func(b byte) bool { return b != 0 })), nil
		}
	}
	return -1, nil
}

func (f *file) isBlank(from, to int64) (bool, error) {
	first, err := f.firstWritten(from, to)
	return first < 0, err
}

// readRange gives the bytes between two offsets, or those of them that the file has.
func (f *file) readRange(from, to int64) ([]byte, error) {
	if from >= to {
		return nil, nil
	}
	b := make([]byte, to-from)
	n, err := f.ReadAt(b, from)
	if err == io.EOF {
		err = nil
	}
	return b[:n], err
}
