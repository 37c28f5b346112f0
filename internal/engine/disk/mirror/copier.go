package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/deploy"
)

// Task is what a Copier copies.
type Task struct {
	// Dir is the cluster's folder on the keeper's machine.
	Dir         string
	Share, Host int
	Origin      int   // in whose name the log is written, if the host is a fork
	Slots       []int // the host's that are of the share
	// Retain is how much of its log the host keeps when no pin holds more.
	Retain int64
	// Lead is how far the copy may run ahead of the pin, beside a few times the state, before it pauses.
	Lead int64
	// Unchecked says that the cluster has no checker, so the copy follows the log's end in place of a pin.
	Unchecked bool
	// Bodies is the share's, or nil if its streams are never thin.
	Bodies *Bodies
}

// TaskOf is what a cluster's Tasks for a share have in common.
func TaskOf(c *deploy.Cluster, share int) Task {
	return Task{
		Dir: c.Dir, Share: share, Retain: cmp.Or(c.RetainMiB<<20, wal.DefaultRetain),
		Lead: min(cmp.Or(c.DiskMiB<<20/2, maxLead), maxLead), Unchecked: c.NoCheck,
	}
}

// Copier keeps one host's recording of one share. It reads no clock and makes no connection: a Keeper or a simulator
// drives it. One goroutine calls Request, Begin, Receive and End for each stream. Any may call the other methods.
type Copier struct {
	Task
	intake
	offeredUntil atomic.Uint64 // the clock up to which the host's messages have come
	received     atomic.Uint64 // bytes
	wantsSave    atomic.Bool   // the next Advice is to have Save
	allowance    atomic.Int64  // its part of the machine's budget, or 0 if that has none

	// These belong to the goroutine that calls Upkeep.
	cuts       map[stateFile]cut
	undigested []undigested

	mu    sync.Mutex
	parts []*stored // oldest first
	grant Grant     // the last, with the latest State
	// offered has the host's checkpoints that the copier has yet to take or turn down.
	offered []Checkpoint
	afresh  bool // the last part is to be fetched again, with its bases
	latest  bool // those are to be the last checkpoints
	// reading is the pin by which the copy is trimmed, and judged the clock up to which the share has been checked.
	reading     Pin
	judged      uint64
	passed      uint64 // the clock before which no check needs more log. Prepare leaves it as it is.
	firstPin    Pin    // the first since Prepare
	released    Pin    // the one that the host is told
	unreachable bool   // the last request for a stream got no grant
	pressure    Pressure
	patience    int // how many more times the other keepers are asked, if some do not answer
	awaited     int // how often they have been asked in vain whether their streams have ended
}

// OpenCopier takes over the parts that an earlier copier left.
func OpenCopier(t Task) (*Copier, error) {
	c := &Copier{Task: t}
	parts, err := rankedParts(os.DirFS(t.Dir), t.Share, t.Host, true)
	if err != nil {
		return nil, err
	}
	for i, part := range parts {
		status, err := part.Status()
		if errors.Is(err, record.ErrDamaged) {
			status = Status{State: Sealed, Rank: -1}
		} else if err != nil {
			return nil, err
		}
		p, err := loadStored(filepath.Join(t.Dir, part.Name), status)
		isOpen := i == len(parts)-1 && !status.State.Ended() && status.Ending == ""
		if err == nil && (isOpen || status.Ending != "" && status.End.Position > 0) { // neither has been flushed
			err = cmp.Or(p.recheck(), p.note(false))
		}
		if err != nil {
			return nil, err
		}
		c.parts = append(c.parts, p)
	}
	// An empty part stays if its keeper had heard from the host, since that may be all that shows a lost log.
	c.removeParts(func(p *stored) bool {
		return p.status.Heard == 0 && (len(p.folder.Segments) == 0 || p.status.Ending != "" && p.status.End.Position == 0)
	})
	if p := c.open(); p != nil {
		c.afresh = p.status.Lacking
		return c, p.note(false)
	}
	return c, nil
}

// open gives the part that a stream may go on with, or nil. The caller holds the mutex, as for all that follow.
func (c *Copier) open() *stored {
	if len(c.parts) == 0 {
		return nil
	}
	last := c.parts[len(c.parts)-1]
	if last.status.State.Ended() || last.status.Ending != "" {
		return nil
	}
	return last
}

func (c *Copier) removeParts(unwanted func(*stored) bool) {
	c.parts = slices.DeleteFunc(c.parts, func(p *stored) bool {
		return unwanted(p) && os.RemoveAll(p.dir) == nil
	})
}

// Request is what to ask the host for.
func (c *Copier) Request() Request {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := Request{Slots: c.Slots, Afresh: c.afresh, Latest: c.latest, Bodies: c.Bodies != nil, Batches: true}
	if c.Unchecked {
		r.Most = c.Retain / uncheckedShare
	}
	p := c.open()
	if p == nil || len(p.folder.Segments) == 0 {
		return r
	}
	r.Branch = p.status.HeardBranch
	r.Log = p.last().Log
	r.End = p.status.End
	if p.status.Lacking {
		return r
	}
	based := p.start()
	for _, slot := range c.Slots {
		based = max(based, record.Base(p.folder.CheckpointsOf(slot), p.start(), 0))
	}
	for _, s := range p.folder.Segments[1:] {
		if s.Start.Position >= based {
			r.Starts = append(r.Starts, s.Start)
		}
	}
	return r
}

// Begin prepares for the stream that a host has granted, in answer to the last Request.
func (c *Copier) Begin(g Grant) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.intake = intake{}
	c.grant = g
	c.unreachable = false
	c.offered = slices.Clone(g.Checkpoints)
	p := c.open()
	// Even if the host has all that the part does, another keeper may have more of a branch that it has left.
	stays := p != nil && p.status.HeardBranch == g.Branch
	end := g.From
	var err error
	switch {
	case stays && g.Contains && !g.Afresh:
		if p.status.End.Position > end.Position {
			end = p.status.End // it has been topped up since the request
		}
	case stays && g.Afresh && (g.Contains || len(p.folder.Segments) == 0):
		p, err = c.refill(p, p.status.Rank)
	case c.afresh && p != nil && g.Contains:
		c.patience = keeperTries
		p, err = c.refill(p, 0)
	default:
		p, err = c.beginPart(p, g)
	}
	if err != nil {
		return err
	}
	// A part that was seeded without its bases is fetched again at once.
	c.afresh = c.afresh || p.status.Lacking && p.status.Rank == 0 && !p.filling
	if g.Afresh {
		c.afresh = false
		c.latest = false
		p.filling = true
		p.bases = g.Bases
		p.status.Lacking = true
	}
	p.block = record.Block{Place: end.Place, Clock: end.Clock}
	p.status.End = end
	p.status.Clock = end.Clock
	p.status.Heard = g.Clock
	p.status.HeardBranch = g.Branch
	p.status.HeardFlushed = g.Flushed
	p.status.Generation = g.generation
	p.status.State = Behind
	p.status.WasLive = false
	c.receiving = p
	c.at.Place = g.From.Place
	return p.note(true)
}

// refill empties a part of which the host has everything, and gives it a rank.
func (c *Copier) refill(old *stored, rank int) (*stored, error) {
	old.status.Lacking = true
	if err := old.note(true); err != nil {
		return nil, err
	}
	for name := range old.sizes {
		old.remove(name)
	}
	p := newStored(old.dir)
	p.status.Rank = rank
	c.parts[len(c.parts)-1] = p
	return p, nil
}

// beginPart ends a part, which may be nil, and makes the next.
func (c *Copier) beginPart(old *stored, g Grant) (*stored, error) {
	isSeeded := old != nil && slices.ContainsFunc(old.folder.Segments[min(1, len(old.folder.Segments)):], func(s record.Segment) bool {
		return s.Start == g.From.Place
	})
	if !g.Afresh && !isSeeded {
		return nil, errors.New("the copy has changed since the host was asked")
	}
	c.patience = keeperTries
	if old != nil {
		old.status.State = Behind
		old.status.Ending = Sealed
		if g.Dropped {
			old.status.Ending = Dropped
			old.status.WasLive = false
		}
		if old.status.WasLive {
			c.patience = 0
		}
		if err := old.note(true); err != nil {
			return nil, err
		}
	}
	p, err := c.makePart(Status{State: Behind, Lacking: true})
	if err == nil && !g.Afresh {
		p.status.Lacking = !c.hasBases(old, g.From.Position+record.Overlap)
		err = p.seed(old, g.From.Place)
	}
	if err != nil {
		return nil, err
	}
	c.parts = append(c.parts, p)
	return p, nil
}

// makePart makes an empty part, which has no rank.
func (c *Copier) makePart(status Status) (*stored, error) {
	share := filepath.Join(c.Dir, copiesFolder, shareFolder(c.Share))
	// The cluster's own folder is never made here, since an operator may be deleting it.
	for _, dir := range []string{filepath.Dir(share), share} {
		if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	// The folder gets its name once it has a status, so that no reader takes it for a damaged one.
	unnamed, err := os.MkdirTemp(share, "")
	if err != nil {
		return nil, err
	}
	p := newStored(unnamed)
	p.status = status
	if err := p.note(true); err != nil {
		return nil, err
	}
	p.dir = filepath.Join(share, fmt.Sprintf("%d-%s", c.Host, filepath.Base(unnamed)))
	return p, os.Rename(unnamed, p.dir)
}

// End notes that the stream has ended. byHost says that it was the host's end that broke or fell silent.
func (c *Copier) End(byHost bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.receiving
	if p == nil {
		return nil
	}
	p.closeFile()
	p.status.WasLive = byHost && p.status.State == Live && !c.starved
	p.status.State = Unavailable
	if !byHost {
		p.status.State = Behind
	}
	p.status.Clock = p.status.End.Clock
	c.intake = intake{}
	return p.note(false)
}

// Unreachable notes that the host could not be asked for a stream, or that nobody will ask.
func (c *Copier) Unreachable() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unreachable = true
	p := c.open()
	if p == nil || p.status.State == Unavailable {
		return nil
	}
	p.status.State = Unavailable
	return p.note(false)
}

// Pin sets the pin by which the copy is trimmed, and the clock up to which the share has been judged.
// It is that of the check which reads this copy, if there is one.
func (c *Copier) Pin(pin Pin, judged uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.firstPin = cmp.Or(c.firstPin, pin)
	c.reading = pin
	c.judged = judged
	c.passed = max(c.passed, judged)
}

// Release sets the pin that the host is told. No checker of the share may need what comes before that.
func (c *Copier) Release(pin Pin) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.released = cmp.Or(pin, c.released)
}

// Released is the pin for the next Advice.
func (c *Copier) Released() Pin {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.released
}

// Prepare is called before a check starts in the copy. Nothing is trimmed until that has given a Pin.
func (c *Copier) Prepare() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.firstPin = Pin{}
	c.reading = Pin{}
	c.judged = 0
	if p := c.open(); p != nil && p.status.Lacking && !p.filling {
		c.afresh = true
	}
}

// SkipAhead has the copy begin again at the host's last checkpoints, for a check that is to start there.
func (c *Copier) SkipAhead() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.afresh = true
	c.latest = true
	for _, p := range c.parts {
		c.passed = max(c.passed, p.status.End.Clock)
	}
	if p := c.open(); p != nil {
		p.filling = true
		p.bases = nil
		p.status.Lacking = true
		_ = p.note(false) // the check then starts earlier, and may fail again
	}
}

// IsLive reports whether the host sends each block as it writes it, and the copier can store that.
func (c *Copier) IsLive() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.receiving != nil && c.receiving.status.State == Live && !c.starved
}

// offersBodies reports whether the host sends its nodes' messages as they leave. That is so even while
// its own stream waits for one, which under load it does for a moment in most reads.
func (c *Copier) offersBodies() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Bodies != nil && c.receiving != nil && c.receiving.status.State == Live
}

// Size is how many bytes the parts take.
func (c *Copier) Size() (total int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.parts {
		total += p.size()
	}
	return total
}
