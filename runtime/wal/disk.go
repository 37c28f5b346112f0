package wal

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"instep/runtime/blocking"
)

// Disk is a data folder, its witness, and the threads that wait for them.
type Disk interface {
	fs.FS
	// Write opens a file for writing, and makes it if there is none.
	Write(name string) (File, error)
	Rename(from, to string) error
	Remove(name string) error
	// SyncDir makes the folder's list of names durable.
	SyncDir() error
	// Evict lets the kernel forget its copy of a file's first bytes, so that they are next read from the disk.
	Evict(name string, size int64)
	// Space gives the free and the total bytes of the file system.
	Space() (free, total int64, err error)
	// Witness gives memory that outlives the process but not the machine's boot. It starts as zeros.
	Witness(size int) ([]byte, error)
	// Go runs a job on another thread. GoFlush is the same for the log's flushes,
	// which are frequent and come one at a time. Wait waits for all jobs.
	Go(job func())
	GoFlush(job func())
	Wait()
}

// File is a file that is open for writing.
type File interface {
	io.WriterAt
	io.Closer
	// Sync makes the file's content and size durable.
	Sync() error
	Truncate(size int64) error
	// Allocate makes the file this long, with room on the disk. The new part reads as zeros.
	// The error is errors.ErrUnsupported on a file system that cannot do so.
	Allocate(size int64) error
	// Evict lets the kernel forget its copy of what has been flushed.
	Evict()
}

// Dir is a Disk in the operating system's files.
type Dir struct {
	fs.FS
	path, witness string
	mapped        []byte
	jobs          sync.WaitGroup
	flusher       *flusher
}

// OpenDir opens a data folder, which it makes if need be. The witness file
// belongs on a file system in memory. The caller keeps other processes out.
func OpenDir(path, witness string) (*Dir, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	return &Dir{FS: os.DirFS(path), path: path, witness: witness}, syncPath(filepath.Dir(path))
}

// Close waits for jobs and lets go of the witness's memory.
func (d *Dir) Close() error {
	if d.Wait(); d.flusher != nil {
		d.flusher.close()
		d.flusher = nil
	}
	if d.mapped == nil {
		return nil
	}
	mapped := d.mapped
	d.mapped = nil
	return unix.Munmap(mapped)
}

// Write implements Disk.
func (d *Dir) Write(name string) (File, error) {
	f, err := os.OpenFile(filepath.Join(d.path, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f, int(f.Fd())}, nil
}

// Rename implements Disk.
func (d *Dir) Rename(from, to string) error {
	return os.Rename(filepath.Join(d.path, from), filepath.Join(d.path, to))
}

// Remove implements Disk.
func (d *Dir) Remove(name string) error { return os.Remove(filepath.Join(d.path, name)) }

// SyncDir implements Disk.
func (d *Dir) SyncDir() error { return syncPath(d.path) }

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Evict implements Disk. It is only advice, so it has no error.
func (d *Dir) Evict(name string, size int64) {
	if f, err := os.Open(filepath.Join(d.path, name)); err == nil {
		_ = unix.Fadvise(int(f.Fd()), 0, size, unix.FADV_DONTNEED)
		_ = f.Close()
	}
}

// Space implements Disk.
func (d *Dir) Space() (free, total int64, err error) {
	var s unix.Statfs_t
	err = unix.Statfs(d.path, &s)
	return int64(s.Bavail) * s.Bsize, int64(s.Blocks) * s.Bsize, os.NewSyscallError("statfs", err)
}

// Witness implements Disk.
func (d *Dir) Witness(size int) ([]byte, error) {
	if err := os.MkdirAll(filepath.Dir(d.witness), 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(d.witness, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// Writing it now turns a full file system into an error, not a signal at the first store.
	content := make([]byte, size)
	if _, err = f.ReadAt(content, 0); err == io.EOF {
		_, err = f.WriteAt(content, 0)
	}
	if err == nil {
		d.mapped, err = unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	return d.mapped, errors.Join(err, f.Close())
}

// Go implements Disk.
func (d *Dir) Go(job func()) { d.jobs.Go(job) }

// GoFlush implements Disk.
func (d *Dir) GoFlush(job func()) {
	if d.flusher == nil {
		d.flusher = newFlusher(&d.jobs)
	}
	d.flusher.start(job)
}

// Wait implements Disk.
func (d *Dir) Wait() { d.jobs.Wait() }

type osFile struct {
	*os.File
	fd int
}

func (f osFile) Sync() error {
	for {
		switch _, _, errno := blocking.Syscall6(unix.SYS_FDATASYNC, uintptr(f.fd), 0, 0, 0, 0, 0); errno {
		case 0:
			return nil
		case unix.EINTR:
		default:
			return &fs.PathError{Op: "flush", Path: f.Name(), Err: errno}
		}
	}
}

func (f osFile) Allocate(size int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(f.fd, 0, 0, size))
}

// Evict is only advice, so it has no error.
func (f osFile) Evict() { _ = unix.Fadvise(f.fd, 0, 0, unix.FADV_DONTNEED) }

// pacedWriter writes a large file from its start, and flushes as it goes, so
// that a flush of the log never queues behind much of it.
type pacedWriter struct {
	file       File
	at, synced int64
	cached     bool // the file is about to be used again
}

const (
	pacedBytes = 2 << 20
	// Larger writes get larger pages in the kernel's cache, and overwriting a few bytes of one costs more.
	pacedWrite = 64 << 10
)

func (w *pacedWriter) Write(p []byte) (int, error) {
	for done := 0; done < len(p); {
		n, err := w.file.WriteAt(p[done:min(len(p), done+pacedWrite)], w.at)
		if done, w.at = done+n, w.at+int64(n); err == nil && w.at-w.synced >= pacedBytes {
			err = w.sync()
		}
		if err != nil {
			return done, err
		}
	}
	return len(p), nil
}

func (w *pacedWriter) sync() error {
	err := w.file.Sync()
	w.synced = w.at
	if !w.cached {
		w.file.Evict()
	}
	return err
}

// create makes a durable file, which it leaves open. It removes one that it could not finish.
func create(disk Disk, name string, content func(*pacedWriter) error) (File, int64, error) {
	f, err := disk.Write(name)
	if err != nil {
		return nil, 0, err
	}
	w := &pacedWriter{file: f}
	if err = content(w); err == nil {
		err = w.sync()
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

// remove removes files, and does not mind those that are gone.
func remove(disk Disk, names ...string) error {
	for _, name := range names {
		if err := disk.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// removeAll removes the files whose names have a prefix.
func removeAll(disk Disk, prefix string) error {
	names, err := fs.Glob(disk, prefix+"*")
	if err != nil {
		return err
	}
	return remove(disk, names...)
}
