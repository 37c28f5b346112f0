package streamsim_test

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/sim"
	"instep/runtime/digest"
)

const (
	retain      = 1 << 20
	stepEvery   = 5 * time.Millisecond
	longestTick = 200 * time.Millisecond // a real host ticks within that, even after it has been idle
	eventSize   = 12 << 10
	stateSize   = 100 << 10
)

// event is one step of a host's node in slot 0. The node's state is the serial number of its last.
type event struct {
	serial, previous uint64
	host             int
	clock            uint64
	flushed, judged  bool
	// arrived says that a live copy had it when its host failed.
	arrived bool
	// traceless says that it was lost in a way that no checker need notice.
	traceless bool
}

// host has a real log and source. Slot 0 is of the share that is checked, and slot 1 of one that is never behind.
type host struct {
	*world
	node
	id      int
	disk    *sim.Disk
	oldDisk map[string][]byte
	// oldClock is when oldDisk was copied.
	oldClock uint64

	mount    *sim.Mount // nil while it is down
	log      *wal.Log
	source   *mirror.Source
	other    *mirror.Stream // of slot 1
	links    []*link
	inbox    []string
	flushing uint64 // the last event that the running flush covers
	branch   uint64
	ticked   time.Duration
}

func nodesOf(host int) []record.NodeID {
	return []record.NodeID{{Index: host}, {Group: 1, Index: host}}
}

func (h *host) isUp() bool { return h.mount != nil }

func (h *host) start() {
	if h.isUp() {
		return
	}
	mount := h.disk.Mount()
	h.mount = mount
	h.source = mirror.NewSource(mount, 2, false)
	h.Reset()
	var states []record.BootState
	var err error
	h.log, states, err = wal.Open(wal.Config{
		Options:  wal.Options{Retain: retain, KeepUnchecked: true, Budget: h.budget},
		Identity: record.Identity{Host: h.id, Log: h.Rand.Uint64(), Nodes: nodesOf(h.id)},
		Disk:     mount, Schema: chainSchema, Copy: h.source,
		Logger: slog.New(slog.DiscardHandler), Wake: func() {}, Random: h.Rand.Uint64,
	}, h)
	h.must(err)
	if states[0] == record.Founded && h.Now() > 0 {
		states[0] = record.Blank
	}
	h.write(h.boot(states[0], h.Rand.Uint64()))
	h.must(h.log.Flush())
	h.noteFlush(h.state)
	h.must(h.source.Start())
	h.other, _, err = h.source.Subscribe(mirror.Request{Slots: []int{1}}, new(link))
	h.must(err)
	folder, err := record.List(mount)
	h.must(err)
	h.branch = folder.Segments[len(folder.Segments)-1].BranchID()
	h.every(stepEvery, func() bool { return h.mount == mount }, h.step)
}

func (h *host) noteFlush(serial uint64) {
	for e := h.events[serial]; e != nil && !e.flushed; e = h.events[e.previous] {
		e.flushed = true
	}
}

func (h *host) step() {
	flushed, err := h.log.Poll()
	h.must(err)
	if flushed {
		h.noteFlush(h.flushing)
	}
	if !h.log.Behind() && !h.quiet {
		h.write(nil)
		h.checkpoint()
	}
	if !h.log.Flushing() && (h.Rand.IntN(8) == 0 || h.log.WantsFlush()) {
		h.flushing = h.state
		h.log.StartFlush()
	}
	if h.Rand.IntN(10) == 0 || h.isPunctual && h.Now()-h.ticked > longestTick {
		h.ticked = h.Now()
		h.log.Tick(h.Now())
		h.source.Tick(h.clock())
		h.must(h.other.Advise(mirror.Advice{Pin: mirror.Pin{Branch: h.branch, Position: h.log.Stats().Position}}))
	}
	for _, l := range h.links {
		l.serve()
	}
}

// write stores a chunk with one more event, which reads the messages that have come, and sends one.
func (h *host) write(chunk []byte) {
	e := &event{serial: uint64(len(h.events)), previous: h.state, host: h.id}
	h.events = append(h.events, e)
	for _, body := range h.inbox {
		h.source.Received(0, body)
	}
	h.store(0, h.take(chunk, e.serial, strings.Join(h.inbox, "")+string(make([]byte, h.Rand.IntN(2*eventSize)))))
	h.inbox = nil
	e.clock = h.log.Clock()
	h.eventAt[e.clock] = e
	if h.Rand.IntN(2) == 0 {
		h.store(1, []byte("of another share"))
	}
	body := strings.Repeat(fmt.Sprint(e.serial, " "), 100)
	h.source.Sent(0, []byte(body), digest.String(body))
	h.source.Send()
	if peer := h.hosts[1-h.id]; peer.isUp() {
		peer.inbox = append(peer.inbox, body)
	}
}

func (h *host) store(slot int, chunk []byte) {
	h.log.Begin(h.clock())
	h.log.Add(slot, chunk)
	h.must(h.log.End())
}

func (h *host) checkpoint() {
	slot := h.log.Due()
	if slot < 0 {
		return
	}
	state := make([]byte, stateSize)
	if slot == 0 {
		var event []byte
		event, state = h.snapshot()
		h.store(0, event)
	}
	h.log.Checkpoint(slot, h.Progress, func(w io.Writer) error {
		_, err := w.Write(state)
		return err
	})
}

// stop ends the process. Without power, what is on its way is lost too.
func (h *host) stop(power bool) {
	if !h.isUp() {
		return
	}
	for _, l := range h.links {
		l.closeAtHost(!power)
	}
	h.links = nil
	h.inbox = nil
	h.mount.End()
	h.mount = nil
}

// excuse marks the events after one that a loss would take without a trace.
func (h *host) excuse(isTraceless func(*event) bool) {
	for e := h.events[h.state]; e != nil && isTraceless(e); e = h.events[e.previous] {
		e.traceless = true
	}
}
