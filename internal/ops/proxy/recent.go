package proxy

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A cell has the second in which a write with its hash last came, counted from 1, or else 0 or suspect.
const (
	cells    = 1 << 18
	fileSize = 4 * (1 + cells)
	suspect  = 1 << 31
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// recentWrites remembers which writes have lately come, in a mapped file that outlives a kill of the process.
// Writes that share a cell are taken for each other, so it errs only by suspecting too many.
type recentWrites struct {
	path   string
	mapped []byte
	now    *uint32 // the second of the last tick
	cells  []uint32
}

// openRecent maps the file, which it creates if need be.
func openRecent(path string) (*recentWrites, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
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
	mapped, err := unix.Mmap(int(f.Fd()), 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	words := unsafe.Slice((*uint32)(unsafe.Pointer(&mapped[0])), 1+cells)
	return &recentWrites{path, mapped, &words[0], words[1:]}, nil
}

// close also removes the file, unless the next process needs it.
func (r *recentWrites) close(isNeeded bool) error {
	if !isNeeded {
		if err := os.Remove(r.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return unix.Munmap(r.mapped)
}

func (r *recentWrites) setTime(now time.Duration) { *r.now = 1 + uint32(now/time.Second) }

// note records a write, unless it is suspect.
func (r *recentWrites) note(args [][]byte) (isSuspect bool) {
	var hash uint32
	for _, arg := range args {
		hash = crc32.Update(hash, castagnoli, arg)
	}
	cell := &r.cells[hash%cells]
	if *cell != suspect {
		*cell = *r.now
	}
	return *cell == suspect
}

// suspectLast makes suspects of the writes that came within some time of the last tick, forgets the others, and reports whether there is any.
func (r *recentWrites) suspectLast(within time.Duration) (hasAny bool) {
	from := max(int64(*r.now)-int64(within/time.Second)-1, 1)
	for i, cell := range r.cells {
		if int64(cell) >= from {
			r.cells[i], hasAny = suspect, true
		} else {
			r.cells[i] = 0
		}
	}
	return hasAny
}

// acquit ends all suspicion.
func (r *recentWrites) acquit() {
	for i, cell := range r.cells {
		if cell == suspect {
			r.cells[i] = 0
		}
	}
}
