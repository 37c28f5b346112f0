package mirror

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/deploy"
)

const (
	// One copy may take half as much as a host retains of its own log, or minLimit if that is more.
	minLimit = 256 << 20
	// A copy that no stream feeds may be of a lost log. It is the last thing to go for room until it has rested for graceTime.
	graceTime = time.Minute
	// A log that grows by more than hastyRate bytes a second gets only minLimit, and no checkpoints. Its oldest segment is
	// written over by its next, as spare. Memory that the kernel's cache has not had yet costs several times as much.
	hastyRate = 32 << 20
	spare     = "spare"
	// partial is the name of a checkpoint until it is whole.
	partial = "checkpoint.tmp"
)

// Keeper holds the copies that other hosts send to one host.
type Keeper struct {
	cluster  *deploy.Cluster
	host     int
	dir      string
	log      *slog.Logger
	room     atomic.Int64 // the most that all copies may take
	kept     atomic.Int64 // what they took at the last look, with the next segment
	arriving atomic.Int64 // the size of the last segment that began to arrive

	mu       sync.Mutex // also held while files are deleted
	intakes  map[LogID]*intake
	closed   bool
	reported string // the last error that was logged
}

// copyState is what a keeper holds of one log.
type copyState struct {
	Start       int64                   `json:"start"`
	End         record.Cursor           `json:"end"` // only in the answer to streamPath; zero if it has nothing
	Checkpoints []record.CheckpointFile `json:"checkpoints"`
	Limit       int64                   `json:"limit"`           // the most bytes that the copy may take
	Hasty       bool                    `json:"hasty,omitempty"` // the log grows too fast for checkpoints to be of use

	conn net.Conn // the sender's end of the stream
}

// NewKeeper makes a host's keeper. Until SetRoom, only the limits of the copies themselves bound them.
func NewKeeper(c *deploy.Cluster, host int, log *slog.Logger) *Keeper {
	k := &Keeper{cluster: c, host: host, dir: Dir(c, host), log: log, intakes: map[LogID]*intake{}}
	k.room.Store(-1)
	return k
}

// SetRoom says how many bytes all the copies may take. It does not wait for the disk.
func (k *Keeper) SetRoom(bytes int64) {
	if before := k.room.Swap(bytes); before < 0 || bytes < before && bytes < k.kept.Load() {
		go k.makeRoom()
	}
}

// Kept implements wal.Copy.
func (k *Keeper) Kept() int64 { return k.kept.Load() }

// limits are the most that one copy may take, and all of them.
func (k *Keeper) limits() (one, all int64) {
	one = max(cmp.Or(k.cluster.RetainMiB<<20, wal.DefaultRetain)/2, minLimit)
	all = 2 * one
	if room := k.room.Load(); room >= 0 {
		all = min(all, room)
	}
	return min(one, all), all
}

// Stop takes what has arrived, and ends the streams.
func (k *Keeper) Stop() {
	k.mu.Lock()
	k.closed = true
	var intakes []*intake
	for _, in := range k.intakes {
		intakes = append(intakes, in)
	}
	k.mu.Unlock()
	for _, in := range intakes {
		in.end()
	}
}

// admit makes a connection the one that feeds a copy, once the one before has ended. It gives nil if the keeper has stopped.
func (k *Keeper) admit(id LogID, conn net.Conn) *intake {
	k.mu.Lock()
	defer k.mu.Unlock()
	for k.intakes[id] != nil {
		before := k.intakes[id]
		k.mu.Unlock()
		before.end()
		k.mu.Lock()
	}
	if k.closed {
		return nil
	}
	k.intakes[id] = &intake{keeper: k, id: id, dir: filepath.Join(k.dir, id.folder()), conn: conn, done: make(chan struct{})}
	return k.intakes[id]
}

func (k *Keeper) dismiss(in *intake) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.intakes, in.id)
	close(in.done)
}

// report logs why a stream ended, if that was for a file, and is news.
func (k *Keeper) report(id LogID, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if failure, ok := errors.AsType[*fs.PathError](err); ok && failure.Err.Error() != k.reported {
		k.reported = failure.Err.Error()
		k.log.Warn("cannot keep a copy of another host's log", "of", id.Host, "error", err)
	}
}

// state describes a copy, but for its end.
func (k *Keeper) state(id LogID) copyState {
	dir := os.DirFS(filepath.Join(k.dir, id.folder()))
	segments, checkpoints := listFiles(dir)
	held := copyState{Checkpoints: checkpointsOf(checkpoints)}
	held.Limit, _ = k.limits()
	held.Hasty = k.isHasty(id)
	if first := firstHeader(dir, segments); first != nil {
		held.Start = first.Start.Position
	}
	return held
}

func (k *Keeper) isHasty(id LogID) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.intakes[id] != nil && k.intakes[id].hasty.Load()
}

// takeCheckpoint adds a checkpoint to a copy.
func (k *Keeper) takeCheckpoint(id LogID, name string, content io.Reader, size int64) error {
	if _, ok := record.CheckpointOf(name); !ok {
		return errors.New("that is no checkpoint's name")
	} else if limit, _ := k.limits(); size > limit/4 {
		return errors.New("it has no room for the checkpoint")
	}
	dir := filepath.Join(k.dir, id.folder())
	f, err := os.OpenFile(filepath.Join(dir, partial), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	// The checkpoint is flushed before it gets its name, since a torn one would be taken for damage.
	if err := errors.Join(wal.CopyPaced(f, content), f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	defer k.makeRoom()
	return os.Rename(f.Name(), filepath.Join(dir, name))
}

// trim deletes what a check that has passed a position would not need to start again.
func (k *Keeper) trim(id LogID, checked int64) copyState {
	k.mu.Lock()
	c := k.inspect(id)
	if first := firstHeader(os.DirFS(c.dir), c.segments); first != nil {
		base := wal.Base(checkpointsOf(c.checkpoints), len(first.Nodes), checked)
		for start := first.Start.Position; len(c.segments) > 1 && start+c.segments[0].Size < base; {
			start += c.segments[0].Size
			c.dropOldest()
		}
	}
	k.mu.Unlock()
	return k.state(id)
}

// makeRoom deletes what the limits do not allow: first old copies that nothing feeds, and then the oldest segments of the others.
func (k *Keeper) makeRoom() {
	k.mu.Lock()
	defer k.mu.Unlock()
	one, all := k.limits()
	var copies []*storedCopy
	entries, _ := os.ReadDir(k.dir) // without the folder there is no copy
	for _, e := range entries {
		if id, ok := parseFolder(e.Name()); ok {
			copies = append(copies, k.inspect(id))
		}
	}
	slices.SortFunc(copies, func(a, b *storedCopy) int { return cmp.Compare(a.modified(), b.modified()) })
	total := func() int64 {
		size := k.arriving.Load()
		for _, c := range copies {
			size += c.size()
		}
		return size
	}
	for _, c := range copies {
		limit := one
		if c.hasty {
			limit = min(one, minLimit)
		}
		for c.fed && c.size() > limit && len(c.segments) > 1 {
			c.dropOldest()
		}
	}
	for _, c := range copies {
		if !c.fed && time.Since(time.Unix(0, c.modified())) > graceTime && total() > all {
			c.remove()
		}
	}
	for _, c := range slices.Backward(copies) {
		for total() > all && len(c.segments) > 1 {
			c.dropOldest()
		}
		if !c.fed && total() > all {
			c.remove()
		}
	}
	k.kept.Store(total())
}

// storedCopy is a copy's files. Deleting them may fail, and is then tried again at the next look.
type storedCopy struct {
	dir                   string
	fed, hasty            bool
	segments, checkpoints []file
}

func (k *Keeper) inspect(id LogID) *storedCopy {
	c := &storedCopy{dir: filepath.Join(k.dir, id.folder()), fed: k.intakes[id] != nil}
	c.hasty = c.fed && k.intakes[id].hasty.Load()
	c.segments, c.checkpoints = listFiles(os.DirFS(c.dir))
	return c
}

func (c *storedCopy) size() int64 { return totalSize(c.segments) + totalSize(c.checkpoints) }

func (c *storedCopy) modified() int64 {
	if len(c.segments) == 0 {
		return 0
	}
	return c.segments[len(c.segments)-1].Modified
}

func (c *storedCopy) remove() {
	_ = os.RemoveAll(c.dir)
	c.segments = nil
	c.checkpoints = nil
}

// dropOldest deletes the oldest of two or more segments, and the checkpoints before the next.
func (c *storedCopy) dropOldest() {
	oldest := filepath.Join(c.dir, c.segments[0].Name)
	if c.hasty {
		_ = os.Link(oldest, filepath.Join(c.dir, spare)) // one spare is enough
	}
	_ = os.Remove(oldest)
	c.segments = c.segments[1:]
	first := firstHeader(os.DirFS(c.dir), c.segments)
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(f file) bool {
		return first != nil && f.checkpoint().Position <= first.Start.Position && os.Remove(filepath.Join(c.dir, f.Name)) == nil
	})
}
