package mirror

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/deploy"
)

// A host tells its keeper what a copy no longer needs. The keeper deletes more only when its disk budget is short.
const (
	// A copy that no stream feeds may be of a lost log. It is the last thing to go for room until it has rested for graceTime.
	graceTime = time.Minute
	// A log that grows by more than hastyRate bytes a second gets no checkpoints. Its oldest segment is written over
	// by its next, as spare. Memory that the kernel's cache has not had yet costs several times as much.
	hastyRate = 32 << 20
	spare     = "spare"
	// It counts as hasty for this long after each such segment, so a burst, such as a snapshot, is soon over.
	hastyTime = 2 * time.Second
	// Its copy waits for the checker until it has hastyMost bytes. Once it has lost the checker's place, it keeps only hastyLeast.
	hastyMost  = 2 << 30
	hastyLeast = 256 << 20
)

// retainOf is how much of its own log a host keeps.
func retainOf(c *deploy.Cluster) int64 { return cmp.Or(c.RetainMiB<<20, wal.DefaultRetain) }

// trim deletes what a host says that its copy no longer needs.
func (k *Keeper) trim(t trimming) {
	k.mu.Lock()
	defer k.mu.Unlock()
	c := k.inspect(t.LogID)
	for _, f := range c.checkpoints {
		if slices.Contains(t.Drop, f.Name) {
			_ = os.Remove(filepath.Join(c.dir, f.Name))
		}
	}
	if in := k.intakes[t.LogID]; in != nil {
		in.needed = t.From
	}
	if c.hasty {
		t.From -= min(hastyLeast, retainOf(k.cluster)) // these segments are the next spares
	}
	for c.oldestEndsBefore(t.From) {
		c.dropOldest()
	}
	k.count(k.stored())
}

// release deletes a host's copies, but for that of one log and the newest others that fit in half of its retention.
// Those go too as soon as their room is needed.
func (k *Keeper) release(kept LogID) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	copies := k.stored()
	var size int64
	for _, c := range slices.Backward(copies) {
		if c.id.Host != kept.Host || c.id == kept {
			continue
		} else if c.fed {
			return errors.New("a stream that the host has left has not ended yet")
		}
		k.superseded[c.id] = true
		size += c.size()
		if size > retainOf(k.cluster)/2 {
			c.remove()
		}
	}
	k.count(copies)
	return nil
}

// flushLost flushes the copies of a host's logs before its present one, since no other disk has those.
// A file that cannot be flushed is no worse off than before.
func (k *Keeper) flushLost(present LogID) {
	k.mu.Lock()
	lost := slices.DeleteFunc(k.stored(), func(c *storedCopy) bool { return c.id.Host != present.Host || c.id == present || c.superseded })
	k.mu.Unlock()
	for _, c := range lost {
		for _, segment := range c.segments {
			if f, err := os.Open(filepath.Join(c.dir, segment.Name)); err == nil {
				_ = errors.Join(f.Sync(), f.Close())
			}
		}
	}
}

// recycle makes a spare for the next segment of a hasty copy, and holds the copy to its limit.
func (k *Keeper) recycle(in *intake) {
	k.mu.Lock()
	defer k.mu.Unlock()
	c := k.inspect(in.id)
	if c.oldestEndsBefore(in.needed) {
		c.dropOldest()
	}
	for len(c.segments) > 1 && c.size() > hastyLeast && (k.cluster.NoCheck || c.size() > hastyMost || c.start() > in.needed) {
		c.dropOldest()
	}
}

// makeRoom deletes what the room does not allow: first old copies that nothing feeds, and then the oldest segments of the others.
func (k *Keeper) makeRoom() {
	k.mu.Lock()
	defer k.mu.Unlock()
	copies := k.stored()
	isShort := func() bool { return k.count(copies) > k.room.Load() }
	for _, c := range copies {
		if c.isExpendable() && isShort() {
			c.remove()
		}
	}
	for _, c := range slices.Backward(copies) {
		for isShort() && len(c.segments) > 1 {
			c.dropOldest()
		}
		if !c.fed && isShort() {
			c.remove()
		}
	}
	k.count(copies)
}

// roomFor is the most that one copy can take without crowding out another that matters.
func (k *Keeper) roomFor(id LogID) int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	room := k.room.Load() - k.arriving.Load()
	for _, c := range k.stored() {
		if c.id != id && !c.isExpendable() {
			room -= c.size()
		}
	}
	return max(room, 0)
}

// count notes what all the copies take, with the next segment, and gives that.
func (k *Keeper) count(copies []*storedCopy) int64 {
	size := k.arriving.Load()
	for _, c := range copies {
		size += c.size()
	}
	k.kept.Store(size)
	return size
}

// stored lists the copies, the least recently written first. The caller holds the mutex.
func (k *Keeper) stored() (copies []*storedCopy) {
	entries, _ := os.ReadDir(k.dir) // without the folder there is no copy
	for _, e := range entries {
		if id, ok := parseFolder(e.Name()); ok {
			copies = append(copies, k.inspect(id))
		}
	}
	slices.SortFunc(copies, func(a, b *storedCopy) int { return cmp.Compare(a.modified(), b.modified()) })
	return copies
}

// storedCopy is a copy's files. Deleting them may fail, and is then tried again at the next look.
type storedCopy struct {
	id                    LogID
	dir                   string
	superseded            bool
	fed, hasty            bool
	segments, checkpoints []file
}

func (k *Keeper) inspect(id LogID) *storedCopy {
	c := &storedCopy{id: id, dir: filepath.Join(k.dir, id.folder()), fed: k.intakes[id] != nil}
	c.hasty = c.fed && k.intakes[id].isHasty()
	c.superseded = k.superseded[id]
	c.segments, c.checkpoints = listFiles(os.DirFS(c.dir))
	return c
}

func (c *storedCopy) size() int64 { return totalSize(c.segments) + totalSize(c.checkpoints) }

func (c *storedCopy) modified() int64 { return lastOf(c.segments).Modified }

// isExpendable reports whether the copy is the first to go for room.
func (c *storedCopy) isExpendable() bool {
	return !c.fed && (c.superseded || time.Since(time.Unix(0, c.modified())) > graceTime)
}

// start is the position at which the copy begins, or 0 if it has no header.
func (c *storedCopy) start() int64 {
	if first := firstHeader(os.DirFS(c.dir), c.segments); first != nil {
		return first.Start.Position
	}
	return 0
}

// oldestEndsBefore reports whether the copy would still begin before a position without its oldest segment.
func (c *storedCopy) oldestEndsBefore(position int64) bool {
	return len(c.segments) > 1 && c.start()+c.segments[0].Size < position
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
	start := c.start()
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(f file) bool {
		return f.position() <= start && os.Remove(filepath.Join(c.dir, f.Name)) == nil
	})
}
