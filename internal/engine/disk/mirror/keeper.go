package mirror

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/deploy"
)

const (
	// partial is the pattern of a file's name until it is whole.
	partial = "arriving-*.tmp"
	// firstRoom is how much the copies may grow before the host has worked out its disk budget.
	firstRoom = 1 << 30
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

	mu         sync.Mutex // also held while files are deleted
	intakes    map[LogID]*intake
	superseded map[LogID]bool // the copies that their hosts have released
	closed     bool
	reported   string // the last error that was logged
}

// copyState is what a keeper holds of one log.
type copyState struct {
	Empty       bool          `json:"empty,omitempty"`
	Start       int64         `json:"start"`
	End         record.Cursor `json:"end"` // only in the answer to streamPath; zero if it has nothing
	Checkpoints []file        `json:"checkpoints"`
	Limit       int64         `json:"limit"`           // the most bytes that the copy may take
	Hasty       bool          `json:"hasty,omitempty"` // the log grows too fast for checkpoints to be of use

	conn net.Conn // the sender's end of the stream
}

// NewKeeper makes a host's keeper.
func NewKeeper(c *deploy.Cluster, host int, log *slog.Logger) *Keeper {
	k := &Keeper{cluster: c, host: host, dir: Dir(c, host), log: log, intakes: map[LogID]*intake{}, superseded: map[LogID]bool{}}
	k.room.Store(k.count(k.stored()) + firstRoom)
	return k
}

// SetRoom says how many bytes all the copies may take. It does not wait for the disk.
func (k *Keeper) SetRoom(bytes int64) {
	if before := k.room.Swap(bytes); bytes < before && bytes < k.kept.Load() {
		go k.makeRoom()
	}
}

// Kept implements wal.Copy.
func (k *Keeper) Kept() int64 { return k.kept.Load() }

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
	delete(k.superseded, id)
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
	limit := k.roomFor(id)
	k.mu.Lock()
	defer k.mu.Unlock()
	c := k.inspect(id)
	held := copyState{Checkpoints: c.checkpoints, Limit: limit, Hasty: c.hasty, Empty: true}
	if first := firstHeader(os.DirFS(c.dir), c.segments); first != nil {
		held.Start = first.Start.Position
		held.Empty = false
	}
	return held
}

// takeFile adds to a copy a checkpoint, or the segment before its first.
func (k *Keeper) takeFile(id LogID, name string, content io.Reader, size int64) error {
	number, isSegment := record.SegmentNumber(name)
	if _, isCheckpoint := record.CheckpointOf(name); !isSegment && !isCheckpoint {
		return errors.New("that is no part of a log")
	} else if size > k.roomFor(id)/2 {
		return errors.New("it has no room for the file")
	}
	dir := filepath.Join(k.dir, id.folder())
	f, err := os.CreateTemp(dir, partial)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(f.Name()) }() // unless it has its name by then
	// The file is flushed before it gets its name, since a torn one would be taken for damage.
	if err := errors.Join(wal.CopyPaced(f, content), f.Close()); err != nil {
		return err
	}
	defer k.makeRoom()
	k.mu.Lock()
	defer k.mu.Unlock()
	if held := k.inspect(id).segments; isSegment && (len(held) == 0 || held[0].number() != number+1) {
		return errors.New("the copy no longer begins after that segment")
	}
	return os.Rename(f.Name(), filepath.Join(dir, name))
}
