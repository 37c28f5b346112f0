package sim

import (
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing/fstest"
	"time"

	"instep/internal/engine/disk/wal"
)

const sectorSize, pageSize = 512, 4096

// Disk is a machine's data folder, witness and tail. What has not been flushed is in
// the kernel's cache: it outlives a process, but a power cut keeps only some of it.
//
// A flush fails as on Linux. Some of its pages never reach the disk, yet the cache marks them
// as clean. Reads go on showing them and later flushes succeed, until the pages are evicted.
type Disk struct {
	// Latency is the usual time that a flush or any other job takes.
	Latency time.Duration
	// Full makes writes that extend a file fail, and Failing makes flushes fail.
	Full, Failing bool
	// GoodFlushes is how many more flushes succeed before Failing takes effect.
	GoodFlushes int
	// FlushError is what those flushes give. The default is EIO; a thin volume gives ENOSPC.
	FlushError syscall.Errno
	// Size, if not 0, is how many bytes the files can take in all.
	Size int
	// Overflows counts the writes that failed because of Size.
	Overflows int
	// Garbles has a power cut fill with noise some of the pages that have unflushed changes, whatever else they held.
	Garbles bool
	// NoAllocate makes it a file system without fallocate.
	NoAllocate bool
	// Crowded is how many of the next readings of its space find none free.
	Crowded int
	// Tail holds the files of the log's tail, by name. NoMemory keeps them from growing.
	Tail     map[string][]byte
	NoMemory bool

	world   *World
	files   map[string]*inode
	lists   []map[string]*inode // the last that is durable, and each since
	witness []byte
	writes  uint64
	hung    bool
}

// NewDisk makes an empty disk.
func (w *World) NewDisk() *Disk {
	d := &Disk{world: w, Latency: time.Millisecond, Tail: map[string][]byte{}}
	d.Restore(nil)
	return d
}

// Open implements fs.FS. It reads through the cache.
func (d *Disk) Open(name string) (fs.File, error) {
	files := fstest.MapFS{}
	if data, found := d.Tail[name]; found {
		files[name] = &fstest.MapFile{Data: data}
	}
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

// PowerCut loses the witness, the tail, the later changes of names, and for each sector the
// later unflushed writes. No process may be using the disk.
func (d *Disk) PowerCut() {
	r := d.world.Rand
	names := d.lists[r.IntN(len(d.lists))]
	files := map[string][]byte{}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		f := names[name]
		b := f.durable
		lost := map[int]bool{}
		odds := 1 + r.IntN(16)
		for _, c := range f.pending[:r.IntN(len(f.pending)+1)] {
			if c.data == nil {
				b = c.apply(b)
			}
			for at, rest := c.at, c.data; len(rest) > 0; {
				n := min(len(rest), sectorSize-at%sectorSize)
				lost[at/sectorSize] = lost[at/sectorSize] || r.IntN(odds+1) == 0
				if !lost[at/sectorSize] {
					b = change{at: at, data: rest[:n]}.apply(b)
				}
				at += n
				rest = rest[n:]
			}
		}
		if d.Garbles {
			d.garble(b, f.pending)
		}
		files[name] = b
	}
	d.witness = nil
	clear(d.Tail)
	d.Restore(files)
}

// garble fills most pages of a file with noise that changes touch. A truncation touches the page that it cuts.
func (d *Disk) garble(file []byte, changes []change) {
	r := d.world.Rand
	noise := rand.NewChaCha8([32]byte{byte(r.Uint32())})
	for _, c := range changes {
		for page := c.at - c.at%pageSize; page < c.at+len(c.data); page += pageSize {
			if page < len(file) && r.IntN(4) > 0 {
				_, _ = noise.Read(file[page:min(page+pageSize, len(file))]) // it never fails
			}
		}
	}
}

// DropCache evicts every clean page, as a kernel that needs memory does.
func (d *Disk) DropCache() {
	for _, f := range d.files {
		f.evict(math.MaxInt64)
	}
}

// Evict implements wal.Disk.
func (d *Disk) Evict(name string, size int64) {
	if f := d.files[name]; f != nil {
		f.evict(size)
	}
}

// Rot flips a bit of a file, on the disk and in the cache. A process may be using the disk.
func (d *Disk) Rot(name string, offset int64) {
	f := d.files[name]
	bit := byte(1) << d.world.Rand.IntN(8)
	f.data[offset] ^= bit
	if offset < int64(len(f.durable)) {
		f.durable[offset] ^= bit
	}
}

// Used is the size of all files.
func (d *Disk) Used() (size int) {
	for _, f := range d.files {
		size += len(f.data)
	}
	return size
}

// lacksRoom reports whether a file cannot grow to a size.
func (d *Disk) lacksRoom(f *inode, size int) bool {
	growth := size - len(f.data)
	if growth > 0 && !d.Full && d.Size > 0 && d.Used()+growth > d.Size {
		d.Overflows++
		return true
	}
	return growth > 0 && d.Full
}

// Mount is one process's use of a Disk.
type Mount struct {
	*Disk
	// beforeChange may end the process.
	beforeChange func()
	jobs         []*job
	running      *job
	flush        *job // the last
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
func (m *Mount) End() {
	m.dead = true
	m.witness = slices.Clone(m.witness)
	m.Tail = m.CopyTail()
}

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
func (m *Mount) GoFlush(run func()) {
	m.Go(run)
	m.flush = m.jobs[len(m.jobs)-1]
}

// WaitFlush implements wal.Disk.
func (m *Mount) WaitFlush() {
	if i := slices.Index(m.jobs, m.flush); i >= 0 {
		m.runJob(i)
	}
}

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
	m.beforeChange()
	if m.dead {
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
	delete(m.files, from)
	if to != "" {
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
	return &file{mount: m, inode: m.files[name]}, nil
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
	if m.Size > 0 {
		return int64(max(0, m.Size-m.Used())), int64(m.Size), nil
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
