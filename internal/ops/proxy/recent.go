package proxy

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	buckets  = 1 << 17
	ways     = 4 // the cells of a bucket
	fileSize = int64(unsafe.Sizeof(contents{}))
	suspect  = 1 << 31
	anyHash  = 0
)

// cell stands for the writes with one hash. That is anyHash if its bucket has overflowed.
type cell struct {
	hash uint32
	at   uint32 // the second in which the last came, counted from 1; or 0; or suspect
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// recentWrites remembers which writes have lately come, in a mapped file that outlives a kill of the process.
// Writes that share a cell are taken for each other, so it errs only by suspecting too many.
type recentWrites struct {
	path   string
	file   *os.File
	mapped []byte
	*contents
}

// contents is what the file holds.
type contents struct {
	from  uint32 // the second from which the time that writes are kept counts back: now, or the start of a long pipeline
	now   uint32 // that of the last tick
	ticks uint32
	// firstWrites has the hashes with which some long pipelines began, or 0; see listOverdue.
	firstWrites [64]uint32
	cells       [buckets * ways]cell
}

// openRecent maps the file, which it creates if need be.
func openRecent(path string) (_ *recentWrites, err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = f.Close()
		}
	}()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	} else if int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, fmt.Errorf("%s is another user's", path)
	}
	// A hole would take its room only when it is touched, and a lack of that ends the process.
	if _, err := f.WriteAt(make([]byte, max(fileSize-info.Size(), 0)), info.Size()); err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, int(fileSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	return &recentWrites{path, f, mapped, (*contents)(unsafe.Pointer(&mapped[0]))}, nil
}

// lock shows other processes that this one lives, until it closes the record.
func (r *recentWrites) lock() error {
	return unix.FcntlFlock(r.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}

func (r *recentWrites) isLocked() bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(r.file.Fd(), unix.F_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

func (r *recentWrites) isRemoved() bool {
	_, err := os.Lstat(r.path)
	return errors.Is(err, fs.ErrNotExist)
}

// rename keeps the lock. A file that somebody has removed is lost under any name.
func (r *recentWrites) rename(path string) error {
	if err := os.Rename(r.path, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.path = path
	return nil
}

// close also removes the file, unless the next process needs it.
func (r *recentWrites) close(isNeeded bool) error {
	if !isNeeded {
		if err := os.Remove(r.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(unix.Munmap(r.mapped), r.file.Close())
}

func (r *recentWrites) setTime(from, now time.Duration) {
	r.from, r.now = 1+uint32(from/time.Second), 1+uint32(now/time.Second)
	r.ticks++
}

// oldest gives the first second that is within some time of from.
func (r *recentWrites) oldest(within time.Duration) uint32 {
	return uint32(max(int64(r.from)-int64(within/time.Second)-1, 1))
}

func hashOf(args [][]byte) (hash uint32) {
	for _, arg := range args {
		hash = crc32.Update(hash, castagnoli, arg)
	}
	return hash
}

// note records a write for some time, unless it is suspect.
func (r *recentWrites) note(hash uint32, keep time.Duration) (isSuspect bool) {
	return r.put(int(hash%buckets), cell{hash, r.now}, r.oldest(keep))
}

// noteSuspect makes a write suspect.
func (r *recentWrites) noteSuspect(hash uint32, keep time.Duration) {
	r.put(int(hash%buckets), cell{hash, suspect}, r.oldest(keep))
}

// put adds a cell to a bucket, in which those before the oldest second are free, unless it is suspect there.
func (r *recentWrites) put(index int, next cell, oldest uint32) (isSuspect bool) {
	bucket := r.cells[index*ways:][:ways]
	fits := func(c cell) bool { return c.at >= oldest && (c.hash == next.hash || c.hash == anyHash) }
	if slices.ContainsFunc(bucket, func(c cell) bool { return fits(c) && c.at == suspect }) {
		return true
	}
	if i := slices.IndexFunc(bucket, func(c cell) bool { return c.hash == next.hash && fits(c) }); i >= 0 {
		bucket[i] = next
	} else if i := slices.IndexFunc(bucket, func(c cell) bool { return c.at < oldest }); i >= 0 {
		bucket[i] = next
	} else {
		i = max(slices.IndexFunc(bucket, func(c cell) bool { return c.at != suspect }), 0)
		bucket[i] = cell{anyHash, max(bucket[i].at, next.at)}
	}
	return false
}

// suspectThoseOf adds another record's writes from some second on as suspects, and reports whether there is any.
func (r *recentWrites) suspectThoseOf(other *recentWrites, from uint32, keep time.Duration) (hasAny bool) {
	oldest := r.oldest(keep)
	for i, c := range other.cells[:] {
		if c.at >= from {
			r.put(i/ways, cell{c.hash, suspect}, oldest)
			hasAny = true
		}
	}
	return hasAny
}

// suspectLast makes suspects of the writes that came since some time before from, forgets the others, and reports whether there is any.
func (r *recentWrites) suspectLast(within time.Duration) (hasAny bool) {
	oldest := r.oldest(within)
	for i, c := range r.cells[:] {
		if c.at >= oldest {
			r.cells[i].at, hasAny = suspect, true
		} else {
			r.cells[i].at = 0
		}
	}
	return hasAny
}

// acquit ends all suspicion. The suspects stay on record while a long pipeline goes on, which may be theirs.
func (r *recentWrites) acquit() {
	var at uint32
	if r.from < r.now {
		at = r.from
	}
	for i, c := range r.cells[:] {
		if c.at == suspect {
			r.cells[i].at = at
		}
	}
}
