package wal

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/blocking"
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
	// Buffer opens one of record.TailFiles, which Open gives too.
	Buffer(name string) (Buffer, error)
	// Go runs a job on another thread. GoFlush is the same for the log's flushes,
	// which are frequent and come one at a time. Wait waits for all jobs, and WaitFlush for that one.
	Go(job func())
	GoFlush(job func())
	Wait()
	WaitFlush()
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
	// Direct makes writes go past the kernel's cache, if the file system can do that.
	// Their offsets, sizes and memory must then be whole pages.
	Direct(on bool)
	// Evict lets the kernel forget its copy of what has been flushed.
	Evict()
}

// Dir is a Disk in the operating system's files.
type Dir struct {
	fs.FS
	path, witness string
	mapped        []byte
	buffers       []*sharedFile
	jobs          sync.WaitGroup
	flusher       *flusher
}

// OpenDir opens a data folder, which it makes if need be. The witness file
// belongs on a file system in memory. The caller keeps other processes out.
func OpenDir(path, witness string) (*Dir, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	return &Dir{FS: record.DirFS(path, witness), path: path, witness: witness}, syncPath(filepath.Dir(path))
}

// Close waits for jobs and lets go of the memory of the witness and the tail.
func (d *Dir) Close() error {
	d.Wait()
	if d.flusher != nil {
		d.flusher.close()
		d.flusher = nil
	}
	var err error
	if d.mapped != nil {
		err = unix.Munmap(d.mapped)
	}
	for _, b := range d.buffers {
		err = errors.Join(err, b.close())
	}
	d.mapped = nil
	d.buffers = nil
	return err
}

// Write implements Disk.
func (d *Dir) Write(name string) (File, error) {
	f, err := os.OpenFile(filepath.Join(d.path, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return &osFile{File: f, fd: int(f.Fd())}, nil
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
	_, err = f.ReadAt(content, 0)
	if err == io.EOF {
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
		d.flusher = newFlusher()
	}
	d.flusher.start(job)
}

// Wait implements Disk.
func (d *Dir) Wait() {
	d.jobs.Wait()
	d.WaitFlush()
}

// WaitFlush implements Disk.
func (d *Dir) WaitFlush() {
	if d.flusher != nil {
		d.flusher.pending.Wait()
	}
}

type osFile struct {
	*os.File
	fd     int
	direct bool
	synced bool // a Sync has covered every WriteAt
}

func (f *osFile) Direct(on bool) {
	flags := 0
	if on {
		flags = unix.O_DIRECT
	}
	if _, err := unix.FcntlInt(uintptr(f.fd), unix.F_SETFL, flags); err == nil {
		f.direct = on
	}
}

// WriteAt leaves to the kernel's cache whatever a direct write does not take: some
// file systems accept the flag and refuse the write. Other errors are final.
func (f *osFile) WriteAt(p []byte, offset int64) (int, error) {
	f.synced = false
	if !f.direct || len(p) == 0 {
		return f.File.WriteAt(p, offset)
	}
	n, _, errno := blocking.Syscall6(unix.SYS_PWRITE64, uintptr(f.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(offset), 0, 0)
	switch {
	case errno == unix.EINVAL || errno == unix.EINTR:
		n = 0
	case errno != 0:
		return 0, &fs.PathError{Op: "write", Path: f.Name(), Err: errno}
	case int(n) == len(p):
		return len(p), nil
	}
	f.Direct(false)
	rest, err := f.File.WriteAt(p[n:], offset+int64(n))
	return int(n) + rest, err
}

func (f *osFile) Sync() error {
	for {
		switch _, _, errno := blocking.Syscall6(unix.SYS_FDATASYNC, uintptr(f.fd), 0, 0, 0, 0, 0); errno {
		case 0:
			f.synced = true
			return nil
		case unix.EINTR:
		default:
			return &fs.PathError{Op: "flush", Path: f.Name(), Err: errno}
		}
	}
}

func (f *osFile) Allocate(size int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(f.fd, 0, 0, size))
}

// Evict is only advice, so it has no error.
func (f *osFile) Evict() { _ = unix.Fadvise(f.fd, 0, 0, unix.FADV_DONTNEED) }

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
