package sim

import (
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"testing/fstest"
	"time"

	"instep/runtime/wal"
)

const sectorSize = 512

// Disk is a machine's data folder and witness. What has not been flushed is in
// the kernel's cache: it outlives a process, but a power cut keeps only some of it.
type Disk struct {
	// Latency is the usual time that a flush or any other job takes.
	Latency time.Duration
	// Full makes writes that extend a file fail, and Failing makes flushes fail.
	Full, Failing bool
	// Crowded is how many of the next readings of its space find none free.
	Crowded int

	world   *World
	files   map[string]*inode
	lists   []map[string]*inode // the last that is durable, and each since
	witness []byte
	writes  uint64
	hung    bool
}

type inode struct {
	data, durable []byte
	pending       []change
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

// NewDisk makes an empty disk.
func (w *World) NewDisk() *Disk {
	d := &Disk{world: w, Latency: time.Millisecond}
	d.Restore(nil)
	return d
}

// Open implements fs.FS. It reads through the cache.
func (d *Disk) Open(name string) (fs.File, error) {
	files := fstest.MapFS{}
	for other, f := range d.files {
		if name == "." || name == other {
			files[other] = &fstest.MapFile{Data: f.data}
		}
	}
	return files.Open(name)
}

// Witness is the content of the witness file, or nil.
func (d *Disk) Witness() []byte { return d.witness }

// Copy is what a copy of the folder would hold.
func (d *Disk) Copy() map[string][]byte {
	files := map[string][]byte{}
	for name, f := range d.files {
		files[name] = slices.Clone(f.data)
	}
	return files
}

// Restore replaces the folder with a copy. No process may be using the disk.
func (d *Disk) Restore(files map[string][]byte) {
	d.files = map[string]*inode{}
	for name, data := range files {
		d.files[name] = &inode{data: slices.Clone(data), durable: slices.Clone(data)}
	}
	d.lists = []map[string]*inode{maps.Clone(d.files)}
}

// PowerCut loses the witness, the later changes of names, and for each sector the
// later unflushed writes. No process may be using the disk.
func (d *Disk) PowerCut() {
	r := d.world.Rand
	names, files := d.lists[r.IntN(len(d.lists))], map[string][]byte{}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		f := names[name]
		b, lost, odds := f.durable, map[int]bool{}, 1+r.IntN(16)
		for _, c := range f.pending[:r.IntN(len(f.pending)+1)] {
			if c.data == nil {
				b = c.apply(b)
			}
			for at, rest := c.at, c.data; len(rest) > 0; {
				n := min(len(rest), sectorSize-at%sectorSize)
				if lost[at/sectorSize] = lost[at/sectorSize] || r.IntN(odds+1) == 0; !lost[at/sectorSize] {
					b = change{at: at, data: rest[:n]}.apply(b)
				}
				at, rest = at+n, rest[n:]
			}
		}
		files[name] = b
	}
	d.witness = nil
	d.Restore(files)
}

// Mount is one process's use of a Disk.
type Mount struct {
	*Disk
	// beforeChange may end the process.
	beforeChange func()
	jobs         []*job
	running      *job
	dead         bool
}

// job is work on another thread. It runs all at once, some time after it was
// started. Its flushes cover only the writes that were made by then, and its own.
type job struct {
	run    func()
	writes uint64
	due    bool
}

// Mount starts a process's use of the disk.
func (d *Disk) Mount() *Mount { return &Mount{Disk: d, beforeChange: func() {}} }

// End ends the process: nothing that it does from now on has an effect.
func (m *Mount) End() { m.dead, m.witness = true, slices.Clone(m.witness) }

// Hang stops or resumes jobs.
func (m *Mount) Hang(hung bool) {
	m.hung = hung
	m.runDue()
}

// Go implements wal.Disk.
func (m *Mount) Go(run func()) {
	j := &job{run: run, writes: m.writes}
	m.jobs = append(m.jobs, j)
	m.world.After(m.world.About(m.Latency), func() {
		j.due = true
		m.runDue()
	})
}

// GoFlush implements wal.Disk.
func (m *Mount) GoFlush(run func()) { m.Go(run) }

func (m *Mount) runDue() {
	for !m.hung && !m.dead {
		i := slices.IndexFunc(m.jobs, func(j *job) bool { return j.due })
		if i < 0 {
			return
		}
		m.runJob(i)
	}
}

func (m *Mount) runJob(i int) {
	m.running = m.jobs[i]
	m.jobs = slices.Delete(m.jobs, i, i+1)
	m.running.run()
	m.running = nil
}

// Wait implements wal.Disk.
func (m *Mount) Wait() {
	for len(m.jobs) > 0 {
		m.runJob(0)
	}
}

func (m *Mount) change() error {
	if m.beforeChange(); m.dead {
		return syscall.EIO
	}
	return nil
}

// rename gives a file a name, takes one from it, or both.
func (m *Mount) rename(f *inode, from, to string) error {
	if err := m.change(); err != nil {
		return err
	} else if f == nil {
		return fs.ErrNotExist
	}
	if delete(m.files, from); to != "" {
		m.files[to] = f
	}
	m.lists = append(m.lists, maps.Clone(m.files))
	return nil
}

// Write implements wal.Disk.
func (m *Mount) Write(name string) (wal.File, error) {
	if m.files[name] == nil {
		if err := m.rename(new(inode), "", name); err != nil {
			return nil, err
		}
	}
	return file{m, m.files[name]}, nil
}

// Rename implements wal.Disk.
func (m *Mount) Rename(from, to string) error { return m.rename(m.files[from], from, to) }

// Remove implements wal.Disk.
func (m *Mount) Remove(name string) error { return m.rename(m.files[name], name, "") }

// SyncDir implements wal.Disk.
func (m *Mount) SyncDir() error {
	err := m.change()
	if err == nil {
		m.lists = m.lists[len(m.lists)-1:]
	}
	return err
}

// Space implements wal.Disk.
func (m *Mount) Space() (free, total int64, err error) {
	if m.Crowded > 0 {
		m.Crowded--
		return 0, 1 << 40, nil
	}
	return 1 << 40, 1 << 40, nil
}

// Witness implements wal.Disk.
func (m *Mount) Witness(size int) ([]byte, error) {
	if m.witness == nil {
		m.witness = make([]byte, size)
	}
	return m.witness, nil
}

type file struct {
	mount *Mount
	*inode
}

func (f file) add(at int64, data []byte) {
	m := f.mount
	m.writes++
	c := change{m.writes, m.running, int(at), data}
	f.data, f.pending = c.apply(f.data), append(f.pending, c)
}

func (f file) WriteAt(p []byte, at int64) (int, error) {
	m := f.mount
	if m.dead {
		return 0, syscall.EIO
	}
	err := m.change()
	if err == nil && m.Full && int(at)+len(p) > len(f.data) {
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

func (f file) Truncate(size int64) error {
	err := f.mount.change()
	if err == nil {
		f.add(size, nil)
	}
	return err
}

func (f file) Allocate(size int64) error {
	if f.mount.Full {
		return syscall.ENOSPC
	}
	return f.Truncate(size)
}

func (file) Evict() {}

func (f file) Sync() error {
	m := f.mount
	if err := m.change(); err != nil || m.Failing {
		return syscall.EIO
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

func (file) Close() error { return nil }
