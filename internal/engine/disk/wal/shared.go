package wal

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/kernel"
	"instep/internal/engine/process/tune"
)

// Buffer is memory that outlives the process but not the machine's boot.
type Buffer interface {
	// Resize gives the memory, with another size. It keeps its content, and begins at the start of a page.
	Resize(size int) ([]byte, error)
	// Store copies bytes to an offset, unless they are there.
	Store(p []byte, offset int)
}

// sharedFile is a Buffer in a file system in memory.
type sharedFile struct {
	file   *os.File
	mapped []byte // as long as the file can get
	size   int
}

// Buffer implements Disk.
func (d *Dir) Buffer(name string) (Buffer, error) {
	f, err := os.OpenFile(d.witness.Name()+name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, largestSegment, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), f.Close())
	}
	s := &sharedFile{file: f, mapped: mapped}
	d.buffers = append(d.buffers, s)
	return s, nil
}

func (s *sharedFile) Resize(size int) ([]byte, error) {
	var err error
	if size > s.size {
		err = s.grow(size)
	}
	if err != nil {
		size = s.size
	}
	if err := s.file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	tune.CountShared(int64(size - s.size))
	s.size = size
	return s.mapped[:size:size], err
}

// grow writes the new pages, which turns a full file system into an error, not a signal at the first store.
// Other hosts and programs need that file system too, so half of it is left to them.
func (s *sharedFile) grow(size int) error {
	free, total, err := kernel.Space(s.file)
	if err != nil {
		return err
	}
	if s.size > 0 && total > 0 && 2*(free-int64(size-s.size)) < total {
		return unix.ENOSPC
	}
	for at := s.size; at < size; at += len(zeros) {
		if _, err := s.file.WriteAt(zeros[:min(len(zeros), size-at)], int64(at)); err != nil {
			return err
		}
	}
	return nil
}

func (s *sharedFile) Store(p []byte, offset int) {
	if len(p) > 0 && &p[0] != &s.mapped[offset] {
		copy(s.mapped[offset:s.size], p)
	}
}

func (s *sharedFile) close() error {
	tune.CountShared(-int64(s.size))
	return errors.Join(unix.Munmap(s.mapped), s.file.Close())
}
