package etcdraft

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"instep/bench/peer"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/table"
)

const (
	segmentSize = 32 << 20
	// Overwriting is faster than appending, so this many segments are zeroed at the start, and all are used again.
	zeroedSegments = 3
	pageSize       = 4096
	blockHead      = 16 // the block's number, length and checksum
	// The loop itself submits a write that this many groups wait for.
	busyGroups = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// held is messages that wait for a flush.
type held struct {
	group    *group
	messages []pb.Message
}

// image is one group's part of a checkpoint.
type image struct {
	group, index, term uint64
	table              table.Table
}

// block is one write to the log.
type block struct {
	data   []byte
	images []image // if not nil, the segments before this block are free once these are saved
}

// sharedLog is the log of all of a host's groups, with one flush in flight.
type sharedLog struct {
	open, flying         []byte
	waiting, riding, out []held // for the open block, for the one in flight, and just released
	busy                 bool
	images               []image
	sinceCheckpoint      int64

	blocks chan block
	done   chan error
	writer writer

	kernel    wal.KernelQueue
	waker     int // the eventfd that the kernel signals; 0 if no write is to be submitted
	submitted int // the size of the write that the kernel has, or 0
}

// writer belongs to the goroutine that writes the log while that has a block, and otherwise to the loop.
type writer struct {
	dir        string
	flags      int
	aligned    []byte
	live       []*os.File // the last is being written
	free       chan *os.File
	made       int
	at         int64
	number     uint64
	saving     atomic.Bool
	saveFailed chan error
}

func openLog(dir string, direct bool, wake func()) (*sharedLog, error) {
	l := &sharedLog{blocks: make(chan block, 1), done: make(chan error, 1)}
	w := &l.writer
	w.dir = dir
	w.flags = os.O_WRONLY | os.O_CREATE
	w.free = make(chan *os.File, 1<<16)
	w.saveFailed = make(chan error, 1)
	if direct {
		w.flags |= unix.O_DIRECT | unix.O_DSYNC
	}
	var err error
	if w.aligned, err = unix.Mmap(-1, 0, 4<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	for range zeroedSegments {
		f, err := w.create()
		// Small writes keep the page cache's folios small, and so later flushes cheap.
		zeros := w.aligned[:pageSize]
		if direct {
			zeros = w.aligned
		}
		for at := 0; at < segmentSize && err == nil; at += len(zeros) {
			_, err = f.Write(zeros)
		}
		if err = errors.Join(err, f.Sync()); err != nil {
			return nil, err
		}
		w.free <- f
	}
	go func() {
		for b := range l.blocks {
			l.done <- w.write(b)
			wake()
		}
	}()
	return l, w.rotate()
}

// hold keeps messages until all that has been logged is flushed. It reports false if it already is.
func (l *sharedLog) hold(g *group, messages []pb.Message) bool {
	if len(l.open) > 0 {
		l.waiting = append(l.waiting, held{g, messages})
	} else if l.busy {
		l.riding = append(l.riding, held{g, messages})
	}
	return len(l.open) > 0 || l.busy
}

// start begins a flush, if one is needed and none is running.
func (l *sharedLog) start() (started bool) {
	started = !l.busy && len(l.open) > 0
	if started {
		l.sinceCheckpoint += int64(len(l.open))
		if !l.submit() {
			l.blocks <- block{l.open, l.images}
		}
		l.busy = true
		l.images = nil
		l.open, l.flying = l.flying[:0], l.open
		l.waiting, l.riding = l.riding, l.waiting
	}
	return started
}

// submit gives the open block to the kernel if it is one write to the current segment, and reports whether it did.
func (l *sharedLog) submit() bool {
	w := &l.writer
	size := wholePages(blockHead + len(l.open))
	fits := size <= len(w.aligned) && len(w.live) > 0 && w.at+int64(size) <= segmentSize
	if l.waker == 0 || len(l.waiting) < busyGroups || l.images != nil || !fits {
		return false
	}
	w.frame(l.open)
	if l.kernel.Submit(int(w.live[len(w.live)-1].Fd()), w.aligned[:size], w.at, l.waker) != 0 {
		return false
	}
	l.submitted = size
	return true
}

// collect ends the write that the kernel has, if that is done. One that it turned down goes to the goroutine.
func (l *sharedLog) collect() {
	errno, ended := l.kernel.Result(false)
	switch {
	case !ended:
		return
	case errno == 0:
		l.writer.number++
		l.writer.at += int64(l.submitted)
		l.done <- nil
	case errno == unix.EAGAIN || errno == unix.EINVAL || errno == unix.EOPNOTSUPP:
		l.blocks <- block{data: l.flying}
	default:
		l.done <- errno
	}
	l.submitted = 0
}

// flushed gives the messages that a finished flush releases.
func (l *sharedLog) flushed() ([]held, error) {
	if l.submitted > 0 {
		l.collect()
	}
	select {
	case err := <-l.done:
		clear(l.out)
		l.busy, l.riding, l.out = false, l.out[:0], l.riding
		if err != nil {
			return nil, err
		}
		return l.out, nil
	case err := <-l.writer.saveFailed:
		return nil, err
	default:
		return nil, nil
	}
}

func (l *sharedLog) wantsCheckpoint(after int64) bool {
	return l.sinceCheckpoint >= after && !l.writer.saving.Load()
}

func (l *sharedLog) checkpoint(images []image) {
	l.images = images
	l.sinceCheckpoint = 0
	l.writer.saving.Store(true)
}

func (w *writer) create() (*os.File, error) {
	w.made++
	f, err := os.OpenFile(filepath.Join(w.dir, fmt.Sprintf("%d.log", w.made)), w.flags, 0o600)
	return f, errors.Join(err, deploy.SyncDir(w.dir))
}

func (w *writer) rotate() (err error) {
	var f *os.File
	select {
	case f = <-w.free:
	default:
		if f, err = w.create(); err == nil {
			err = unix.Fallocate(int(f.Fd()), 0, 0, segmentSize)
		}
	}
	w.live = append(w.live, f)
	w.at = 0
	return err
}

func (w *writer) write(b block) error {
	var old []*os.File
	if b.images != nil {
		old = w.live
		w.live = nil
	}
	for data := b.data; len(data) > 0; {
		n := w.frame(data)
		w.number++
		if err := w.put(blockHead + n); err != nil {
			return err
		}
		data = data[n:]
	}
	if b.images != nil {
		go w.save(b.images, old)
	}
	return nil
}

// frame makes the next block in the aligned buffer, and gives how much of data it holds.
func (w *writer) frame(data []byte) (n int) {
	n = copy(w.aligned[blockHead:], data)
	binary.LittleEndian.PutUint64(w.aligned, w.number+1)
	binary.LittleEndian.PutUint64(w.aligned[8:], uint64(n)<<32|uint64(crc32.Checksum(data[:n], castagnoli)))
	return n
}

func wholePages(size int) int { return (size + pageSize - 1) &^ (pageSize - 1) }

// put makes the first size bytes of the aligned buffer durable.
func (w *writer) put(size int) error {
	direct := w.flags&unix.O_DIRECT != 0
	if direct {
		size = wholePages(size)
	}
	if len(w.live) == 0 || w.at+int64(size) > segmentSize {
		if err := w.rotate(); err != nil {
			return err
		}
	}
	f := w.live[len(w.live)-1]
	_, err := f.WriteAt(w.aligned[:size], w.at)
	w.at += int64(size)
	if err != nil || direct {
		return err
	}
	return unix.Fdatasync(int(f.Fd()))
}

// save writes a checkpoint, and then frees the segments that it replaces.
func (w *writer) save(images []image, old []*os.File) {
	name := filepath.Join(w.dir, "checkpoint")
	f, err := os.Create(name + ".new")
	sum := crc32.New(castagnoli)
	out := io.MultiWriter(&trickle{file: f}, sum)
	for _, im := range images {
		err = errors.Join(err, binary.Write(out, binary.LittleEndian, []uint64{im.group, im.index, im.term, uint64(im.table.Len())}), peer.Save(out, im.table))
		im.table.Release()
	}
	if err = errors.Join(err, binary.Write(f, binary.LittleEndian, sum.Sum32()), f.Sync(), f.Close()); err == nil {
		err = errors.Join(os.Rename(f.Name(), name), deploy.SyncDir(w.dir))
	}
	if err != nil {
		w.saveFailed <- err
		return
	}
	for _, f := range old {
		w.free <- f
	}
	w.saving.Store(false)
}

// trickle sends a file to the disk a little at a time, so that no flush of the log queues behind all of it.
type trickle struct {
	file          *os.File
	written, sent int64
}

func (t *trickle) Write(p []byte) (int, error) {
	n, err := t.file.Write(p)
	t.written += int64(n)
	if err == nil && t.written-t.sent >= 1<<20 {
		err = unix.SyncFileRange(int(t.file.Fd()), t.sent, t.written-t.sent, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		t.sent = t.written
	}
	return n, err
}
