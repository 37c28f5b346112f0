package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/network/yield"
)

// Source streams one host's log to the keepers that subscribe. It is the host's Copy.
type Source struct {
	disk wal.Disk
	// lazy says that blocks wait for the next tick, and not only for a message that they caused.
	lazy      bool
	started   chan struct{}
	branches  branches        // set by Start
	open      context.Context // ends with Close
	hangUp    context.CancelFunc
	sockets   yield.Group // on which the host sends much
	isSending bool        // some of those had more to send at the last tick

	// mu is never held while a disk or the network is waited for, since the host's loop takes it.
	mu      sync.Mutex
	end     record.Cursor
	flushed int64 // as in a Grant
	streams []*Stream
	sizes   []int64     // by slot: of the last checkpoint
	read    [][]message // by slot: the large messages that have come since its last block
	asked   []int       // the slots of which a keeper wants a new checkpoint

	pinning sync.Mutex
	pins    []int64 // by slot
	vacant  []int   // the slots whose nodes have moved away, and so hold no log
}

// NewSource makes the source of a host that has so many nodes. If it is lazy, messages may leave ahead of their blocks.
func NewSource(disk wal.Disk, nodes int, lazy bool, vacant ...int) *Source {
	open, hangUp := context.WithCancel(context.Background())
	return &Source{
		disk: disk, lazy: lazy, vacant: vacant, started: make(chan struct{}), open: open, hangUp: hangUp,
		sizes: make([]int64, nodes), read: make([][]message, nodes), pins: make([]int64, nodes),
	}
}

// Start lets keepers subscribe. The log must have been opened.
func (s *Source) Start() error {
	folder, err := record.List(s.disk)
	if err != nil {
		return err
	}
	s.branches = branchesOf(folder.Segments)
	pin := wal.Checked(s.disk)
	for slot := range s.pins {
		s.pins[slot] = pin
	}
	for _, slot := range s.vacant {
		s.pins[slot] = endless
	}
	for _, c := range s.checkpoints(folder) {
		s.Saved(c.CheckpointFile, c.Size)
	}
	close(s.started)
	return nil
}

func (s *Source) checkpoints(folder *record.Folder) (all []Checkpoint) {
	for _, file := range folder.Checkpoints {
		if info, err := fs.Stat(s.disk, file.Name()); err == nil && file.Slot < len(s.sizes) { // it may have been deleted since
			all = append(all, Checkpoint{file, info.Size()})
		}
	}
	return all
}

// Began implements wal.Copy.
func (s *Source) Began(header string, end record.Cursor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end = end
	for _, t := range s.streams {
		if t.takesBlocks() {
			t.reachEnd()
			t.bytes = t.excerpts.AppendRaw(t.bytes, header, end)
		}
	}
}

// Stored implements wal.Copy.
func (s *Source) Stored(block *record.Block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end.Place = block.Place
	s.end.Clock = block.Clock
	s.flushed = block.Flushed
	for _, t := range s.streams {
		if t.takesBlocks() {
			t.gather(block)
		}
	}
	for _, c := range block.Chunks {
		clear(s.read[c.Slot])
		s.read[c.Slot] = s.read[c.Slot][:0]
	}
}

// Saved implements wal.Copy.
func (s *Source) Saved(file record.CheckpointFile, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sizes[file.Slot] = size
	for _, t := range s.streams {
		if t.wanted[file.Slot] {
			t.news = append(t.news, Checkpoint{file, size})
		}
	}
}

// Sent implements host.Copy.
func (s *Source) Sent(slot int, body []byte, sum uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.streams {
		if t.wanted[slot] {
			t.urgent = !s.lazy
			t.offerBody(body, sum)
		}
	}
}

// Received implements host.Copy.
func (s *Source) Received(slot int, body string) {
	if len(body) < largeBody {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isThin := slices.ContainsFunc(s.streams, func(t *Stream) bool { return t.thin && t.wanted[slot] })
	if isThin && len(s.read[slot]) < maxUnreadBodies {
		s.read[slot] = append(s.read[slot], message{body, xxh3.HashString(body)})
	}
}

// Send implements host.Copy.
func (s *Source) Send() {
	s.mu.Lock()
	defer s.mu.Unlock()
	isHeld := false
	for _, t := range s.streams {
		if t.urgent && !t.isLazy {
			t.send()
			isHeld = isHeld || t.queued > 0
		}
	}
	// Blocks that wait on this machine cover nothing, and the next tick would notice that after their messages had left.
	for _, t := range s.streams {
		if isHeld && t.urgent && !t.isCovered() {
			t.send()
		}
	}
}

// Tick implements host.Copy.
func (s *Source) Tick(clock uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.streams {
		t.tick(clock)
	}
	s.isSending = s.sockets.Look() || slices.ContainsFunc(s.streams, func(t *Stream) bool { return t.queued > 0 })
}

// GiveWay implements host.Copy.
func (s *Source) GiveWay(to []netip.Addr) { s.sockets.GiveWay(to) }

// IsSending implements host.Copy.
func (s *Source) IsSending() bool { return s.isSending }

// TakeAsked gives the slots of which keepers have asked for a new checkpoint since the last call.
func (s *Source) TakeAsked() []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	asked := s.asked
	s.asked = nil
	return asked
}

// Close sends what the network takes at once, and ends the streams that ServeHTTP has begun.
func (s *Source) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.streams {
		if t.phase == live {
			t.vouch(s.end.Clock)
			t.send()
		}
	}
	s.hangUp()
}

// Live reports whether each node's events go to some keeper as they are stored.
func (s *Source) Live() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for slot := range s.sizes {
		if !slices.Contains(s.vacant, slot) && !slices.ContainsFunc(s.streams, func(t *Stream) bool { return t.phase == live && t.wanted[slot] }) {
			return false
		}
	}
	return true
}

// stateSize is the size of all the nodes' last checkpoints. A node that has none counts as the mean of the others.
// The caller holds the mutex.
func (s *Source) stateSize() int64 {
	var total, saved int64
	for _, size := range s.sizes {
		total += size
		saved += min(size, 1)
	}
	return total * int64(len(s.sizes)-len(s.vacant)) / max(saved, 1)
}

// Subscribe begins a stream, after Start. The caller has it catch up, and closes it.
func (s *Source) Subscribe(r Request, out Outlet) (*Stream, Grant, error) {
	if len(s.sizes) == 0 {
		return nil, Grant{}, errors.New("the host has no nodes")
	}
	t := &Stream{source: s, out: out, wanted: make([]bool, len(s.sizes)), fell: make(chan struct{}, 1)}
	t.offersBodies = r.Bodies
	t.batches = r.Batches
	for _, slot := range r.Slots {
		if slot < 0 || slot >= len(t.wanted) {
			return nil, Grant{}, fmt.Errorf("the host has no slot %d", slot)
		}
		t.wanted[slot] = true
	}
	// The stream is listed first, so that it hears of any checkpoint that the grant lacks.
	s.mu.Lock()
	s.streams = append(s.streams, t)
	g := Grant{State: s.stateSize(), Branches: s.branches, Pin: s.end.Position, Clock: s.end.Clock, Flushed: s.flushed}
	g.Batches = r.Batches
	end := s.end.Position
	s.mu.Unlock()
	s.pinning.Lock()
	for _, slot := range r.Slots {
		g.Pin = min(g.Pin, s.pins[slot])
	}
	s.pinning.Unlock()
	if r.Latest {
		g.Pin = end + record.Overlap
	} else if r.Most > 0 {
		g.Pin = max(g.Pin, end-r.Most)
	}
	if err := s.place(&g, r); err != nil {
		t.Close()
		return nil, g, err
	}
	t.past = record.NewExcerpter(t.wanted, g.From)
	return t, g, nil
}

// place decides where a stream begins.
func (s *Source) place(g *Grant, r Request) error {
	folder, err := record.List(s.disk)
	if err != nil {
		return err
	}
	if len(folder.Segments) == 0 {
		return errors.New("the log is gone")
	}
	first := &folder.Segments[0]
	g.Checkpoints = slices.DeleteFunc(s.checkpoints(folder), func(c Checkpoint) bool { return !slices.Contains(r.Slots, c.Slot) })
	bases, start := startOf(folder, g, r.Slots)
	g.Branch = folder.Segments[len(folder.Segments)-1].BranchID()
	g.From = r.End
	if r.End.Place == first.Start {
		g.From = first.StartCursor()
	}
	// A copy that ends before the bases is not worth going on with, since another checker has passed it.
	oldest := start.Position
	if r.Most > 0 || r.Latest {
		oldest = first.Start.Position
	}
	g.Dropped = r.Log == first.Log && r.End.Position < oldest
	if r.Log == first.Log && !g.Dropped {
		if g.Contains, err = record.Contains(s.disk, g.From); err != nil {
			return err
		}
	}
	if g.Contains && !r.Afresh && g.Branch == r.Branch {
		return nil
	}
	for _, segment := range slices.Backward(folder.Segments) {
		if segment.Log == r.Log && segment.Start.Position >= oldest && slices.Contains(r.Starts, segment.Start) {
			g.From = segment.StartCursor()
			return nil
		}
	}
	g.Afresh = true
	g.Bases = bases
	g.From = start
	return nil
}

// startOf gives the checkpoints at which a check from the grant's pin starts some slots, and the first segment that it reads.
func startOf(folder *record.Folder, g *Grant, slots []int) (bases []Checkpoint, start record.Cursor) {
	from := g.Pin - record.Overlap
	for _, slot := range slots {
		base := record.Base(folder.CheckpointsOf(slot), folder.Segments[0].Start.Position, g.Pin)
		from = min(from, base)
		isBase := func(c Checkpoint) bool { return c.Slot == slot && c.Position == base }
		if i := slices.IndexFunc(g.Checkpoints, isBase); i >= 0 {
			bases = append(bases, g.Checkpoints[i])
		}
	}
	return bases, folder.Read(from).First().StartCursor()
}

// pin moves the pins of some slots on, and tells the log if that moves the least of all.
func (s *Source) pin(slots []bool, pin Pin) error {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	before := slices.Min(s.pins)
	for slot, wanted := range slots {
		if wanted {
			s.pins[slot] = max(s.pins[slot], s.branches.position(pin))
		}
	}
	if least := slices.Min(s.pins); least > before {
		return wal.MarkChecked(s.disk, least)
	}
	return nil
}
