package sim

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"syscall"
)

// inode is a file: what the cache shows, what the disk has, and the changes in between.
type inode struct {
	data, durable []byte
	pending       []change
	// unwritten lists the pages that a failed flush has left clean, and not on the disk.
	unwritten map[int]bool
}

// evict forgets the clean pages among the first size bytes. They are next read from the disk.
func (f *inode) evict(size int64) {
	for page := range f.unwritten {
		from := page * pageSize
		to := min((page+1)*pageSize, len(f.data))
		if int64(to) > size {
			continue
		}
		delete(f.unwritten, page)
		if from < to {
			clear(f.data[from:to])
			copy(f.data[from:to], f.durable[min(from, len(f.durable)):])
		}
	}
}

// change is a write or, if data is nil, a truncation.
type change struct {
	number uint64
	job    *job
	at     int
	data   []byte
}

func (c change) apply(b []byte) []byte {
	if end := c.at + len(c.data); end > len(b) {
		b = append(b, make([]byte, end-len(b))...)
	}
	if c.data == nil {
		return b[:c.at]
	}
	copy(b[c.at:], c.data)
	return b
}

// file is an inode that is open for writing.
type file struct {
	mount *Mount
	*inode
	direct bool
}

// Direct only makes writes keep to whole pages. They can still be lost in every way that cached ones can.
func (f *file) Direct(on bool) { f.direct = on }

func (f *file) add(at int64, data []byte) {
	m := f.mount
	m.writes++
	// A write makes its pages dirty, with all that they hold.
	for page := int(at) / pageSize; len(f.unwritten) > 0 && page*pageSize < int(at)+len(data); page++ {
		if from := page * pageSize; f.unwritten[page] && from < len(f.data) {
			delete(f.unwritten, page)
			f.pending = append(f.pending, change{m.writes, m.running, from, slices.Clone(f.data[from:min(from+pageSize, len(f.data))])})
		}
	}
	c := change{m.writes, m.running, int(at), data}
	f.data = c.apply(f.data)
	f.pending = append(f.pending, c)
}

func (f *file) WriteAt(p []byte, at int64) (int, error) {
	m := f.mount
	if m.dead {
		return 0, syscall.EIO
	} else if f.direct && (at%pageSize != 0 || len(p)%pageSize != 0) {
		return 0, syscall.EINVAL
	}
	err := m.change()
	if err == nil && m.lacksRoom(f.inode, int(at)+len(p)) {
		err = syscall.ENOSPC
	}
	if err != nil {
		// The kernel may have copied some sectors.
		end := int(at) + m.world.Rand.IntN(len(p)+1)
		p = p[:max(0, end-end%sectorSize-int(at))]
	}
	if len(p) > 0 {
		f.add(at, slices.Clone(p))
	}
	return len(p), err
}

func (f *file) Truncate(size int64) error {
	err := f.mount.change()
	if err == nil {
		f.add(size, nil)
	}
	return err
}

func (f *file) Allocate(size int64) error {
	if f.mount.NoAllocate {
		return syscall.EOPNOTSUPP
	} else if f.mount.lacksRoom(f.inode, int(size)) {
		return syscall.ENOSPC
	}
	return f.Truncate(size)
}

func (f *file) Evict() { f.evict(math.MaxInt64) }

func (f *file) Sync() error {
	m := f.mount
	if err := m.change(); err != nil {
		return err
	} else if m.GoodFlushes > 0 {
		m.GoodFlushes--
	} else if m.Failing {
		f.failFlush()
		return cmp.Or(m.FlushError, syscall.EIO)
	}
	n := 0
	for i, c := range f.pending {
		if m.running == nil || c.job == m.running || c.number <= m.running.writes {
			n = i + 1
		}
	}
	for _, c := range f.pending[:n] {
		f.durable = c.apply(f.durable)
	}
	f.pending = slices.Delete(f.pending, 0, n)
	return nil
}

// failFlush writes some of the dirty pages, and marks them all as clean.
func (f *file) failFlush() {
	r := f.mount.world.Rand
	dirty := map[int]bool{}
	for _, c := range f.pending {
		for page := c.at / pageSize; page*pageSize < c.at+len(c.data); page++ {
			dirty[page] = true
		}
	}
	f.pending = nil
	f.durable = change{at: len(f.data)}.apply(f.durable)
	if f.unwritten == nil {
		f.unwritten = map[int]bool{}
	}
	for _, page := range slices.Sorted(maps.Keys(dirty)) {
		from := min(page*pageSize, len(f.data))
		if r.IntN(4) == 0 {
			copy(f.durable[from:], f.data[from:min(from+pageSize, len(f.data))])
		} else {
			f.unwritten[page] = true
		}
	}
}

func (*file) Close() error { return nil }
