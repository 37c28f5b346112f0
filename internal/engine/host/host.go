// Package host runs nodes of a compiled design in one process: one thread, one
// log, and one connection to each peer.
//
// Each iteration polls the network, runs the nodes that have work, writes their
// events as one block, starts a flush if one is needed and none is running, and
// only then lets outputs go. So an event is safe from a kill before anything that
// it caused leaves, and one flush serves every step since the last.
package host

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/convert"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/network/link"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/tune"
	"instep/runtime/node"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// Options are a host's settings. The zero value of each is its default.
type Options struct {
	// Retain is how many bytes of recording are kept. The default is 2 GiB.
	Retain int64
	// KeepUnchecked keeps more while a checker has not passed it, within the disk budget.
	KeepUnchecked bool
	// DiskBudget is the most bytes that the data folder should take. The default is its share of the free space.
	DiskBudget int64
	// DiskSharers is as Sharers in wal.Config.
	DiskSharers float64
	// MaxSegment bounds the size of the log's segments, if it is not 0.
	MaxSegment int64
	// EvenCheckpoints is as in wal.Options. Only the ratchet sets it: see journal/measuring-checking.md.
	EvenCheckpoints bool
	// Format is as in wal.Options.
	Format int
	// FlushDelay is added to each flush, to measure what a slower disk would do.
	FlushDelay time.Duration
	// Pace is a least time between turns, for measurements. It trades latency for larger batches.
	Pace time.Duration
	// CoreWait, if set, gives the time that the loop has lately waited each time it wanted a core.
	CoreWait func(now time.Duration) time.Duration
	// RealTime lets the host sleep for its pace. A simulator leaves it off.
	RealTime bool
	// Overlap lets another thread send large messages while the next steps run. A simulator leaves it off.
	Overlap bool
	// MaxRun is about the longest that one node may take steps before the host does anything else.
	// A simulator leaves it at 0, for no limit, since its runs must not depend on real time.
	MaxRun time.Duration
}

// Copy takes a host's log off its machine. No call waits.
type Copy interface {
	wal.Copy
	// Sent is given each message that leaves the host, after its block, with the digest.Bytes of its body.
	Sent(slot int, body []byte, sum uint64)
	// Received is given each message that comes.
	Received(slot int, body string)
	// Send hands the network the blocks that caused the messages so far. The host calls it before it sends those.
	Send()
	// Tick hands the network all blocks. No later one will have this clock, or a lower one.
	Tick(clock uint64)
	// GiveWay has it send next to nothing to some machines, from the next tick until another call.
	GiveWay(to []netip.Addr)
	// IsSending reports whether the network has yet to take some of that. Its pace is set at each tick.
	IsSending() bool
	// TakeAsked gives the slots of which a checker wants a new checkpoint.
	TakeAsked() []int
}

// Config is what a host needs.
type Config struct {
	Options
	Design  *node.Design
	Cluster *deploy.Cluster
	Host    int
	// Found says that the cluster is being created, and that no node of this host has taken a step. It has no effect on a node that has booted before.
	Found bool
	// Needs is what the nodes must find on the disk.
	Needs wal.Need
	// Accept is as in wal.Config.
	Accept func(loss error) error
	// IsHeard, if set, reports whether another machine knows that the log has been flushed up to a position.
	// Outputs then wait for that, as they do for the flush, and so do the first steps after a boot. A change of its answer must wake Net.
	IsHeard func(position int64) bool
	// MayLink is as in link.Config.
	MayLink func() bool
	// Beside is recorded with the boot.
	Beside record.Company
	// Receipt, if set, is evidence of what has been flushed, from outside the disk.
	Receipt *wal.Receipt
	Net     netio.Net
	Disk    wal.Disk
	// Lives, if set, keeps out a peer that has since run on another computer.
	Lives link.Lives
	// Leaders says which node of each group gets its letters. By default the host knows only of its own leaders.
	Leaders *hints.Table
	// Waker, if it is not 0, is an eventfd that ends a Poll of Net.
	Waker int
	// Copy, if set, takes the log off the machine.
	Copy Copy
	// Frontend opens a node's port, which is an index into the schema's resources.
	// A port without one has no clients.
	Frontend func(n deploy.Node, res int) (port.Frontend, error)
	// Supply gives a node's resource of a kind that the runtime does not implement.
	Supply func(n deploy.Node, res int) (node.Supplied, error)
	// Failed, if set, is told of a node that a failed step has stopped, once its ports are shut.
	Failed func(n deploy.Node, err error)
	Log    *slog.Logger
	// Seed and Epoch, the wall time at which Net's clock was 0, make a simulation repeatable. Leave them zero otherwise.
	Seed  [32]byte
	Epoch time.Time
	// TimeOfDay is the wall clock that designs read. It is time.Now by default.
	TimeOfDay func() time.Time
}

// Host is running nodes. One thread calls all its methods, and polls its Net through Step.
type Host struct {
	Config
	random *mathrand.ChaCha8
	epoch  int64          // in microseconds
	schema *schema.Schema // the design's, as readers share it
	log    *wal.Log
	mesh   *link.Mesh
	err    error

	dialects   map[string]*dialect // for peers of other versions, by their design's hash
	translator *link.Translator    // to the version that it last ran beside

	pressure       node.Pressure // as the nodes read it
	memoryPressure node.Pressure
	diskFull       bool

	members []*member // in the order of their slots
	bySlot  []*member // nil for a vacant one
	byID    []*member // by the cluster's node id; nil for those elsewhere
	ports   []memberPort
	ready   []bool // by port: it may have something for its node
	outbox  outbox
	fence   fence
	letter  []byte // the last that was posted

	throttle throttle
	epochs   epochs
	partners partners

	active, turn    []*member // with work for the next iteration; those of this one
	dirty, flushing []*member // that need a flush; that the running one is for
	failing         []*member // stopped by a failed step, with outputs still held

	now, deadline       time.Duration     // no node's timer expires before deadline
	paces               map[int]*hostPace // by host
	nextTick, lastBusy  time.Duration
	nextAttest          time.Duration
	bootedAt            time.Duration
	attested            int           // the last lot of nodes that was attested
	dirtyAt, flushingAt time.Duration // since when the nodes in those lists have waited
	isUnheard           bool          // the last flush has ended, and its outputs wait for IsHeard
	unheardBoot         int64         // the end of the boot's flush, until IsHeard has said yes to that
	flushAt             time.Duration // when the last flush began
	backlogs            int           // ports with requests that wait for the disk
	firstPort           int           // the one whose requests are admitted first
	stats               Stats

	vitals    link.Vitals
	flushTime time.Duration // smoothed
}

type memberPort struct {
	port.Frontend
	member  *member
	res     int
	backlog backlog
	fenced  fenced
	held    []port.Request // until the next epoch
}

// New recovers a host's nodes from its disk, boots them, and opens its ports.
func New(cfg Config) (*Host, error) {
	h, states, err := open(cfg)
	if err != nil {
		return nil, err
	}
	cfg.Net.Poll(0) // recovery took time
	h.now = cfg.Net.Now()
	if h.TimeOfDay == nil {
		h.TimeOfDay = time.Now
	}
	if h.Leaders == nil {
		h.Leaders = hints.NewTable(h.Cluster.Groups)
	}
	if h.Epoch.IsZero() {
		h.Epoch = time.Now().Add(-h.now)
	}
	h.epoch = h.Epoch.UnixMicro()
	if err = h.connect(); err == nil {
		err = h.boot(states)
	}
	if err != nil {
		h.disconnect()
		_ = h.log.Close() // the first error is the one to report
		return nil, err
	}
	if h.IsHeard != nil {
		h.unheardBoot, h.bootedAt = h.log.Flushed(), h.now
	}
	return h, nil
}

// Settle recovers a host's nodes and stops them at once. That leaves their state
// in checkpoints, which a changed design can open. It needs no Net.
func Settle(cfg Config) error {
	if folder, err := record.List(cfg.Disk); err != nil || len(folder.Segments) == 0 {
		return err
	}
	cfg.Net = nil
	cfg.Found = false
	h, states, err := open(cfg)
	if err != nil {
		return err
	}
	h.epoch = time.Now().UnixMicro()
	h.err = h.boot(states)
	return h.Stop()
}

func open(cfg Config) (*Host, []record.BootState, error) {
	h := &Host{Config: cfg, byID: make([]*member, len(cfg.Cluster.Nodes))}
	if size := len(cfg.Design.Schema.Nodes); size != cfg.Cluster.Replicas {
		return nil, nil, fmt.Errorf("the design has %d nodes, and the cluster has %d in each group", size, cfg.Cluster.Replicas)
	}
	h.Log = cmp.Or(h.Log, slog.New(slog.DiscardHandler))
	if h.Seed == [32]byte{} {
		_, _ = rand.Read(h.Seed[:]) // it never fails
	}
	h.random = mathrand.NewChaCha8(h.Seed)
	id := cfg.identity()
	id.Log = h.random.Uint64()
	h.bySlot = make([]*member, len(id.Nodes))
	for slot, n := range cfg.Cluster.Logged(cfg.Host) {
		if n.Host != cfg.Host {
			continue
		}
		m := newMember(h, slot, n)
		if err := cfg.Design.CheckStart(n.Index); err != nil {
			return nil, nil, m.blame(err)
		}
		h.members = append(h.members, m)
		h.byID[n.ID] = m
		h.bySlot[slot] = m
	}
	h.schema = record.Shared(cfg.Design.Schema)
	wake := func() {}
	if cfg.Net != nil {
		wake = cfg.Net.Wake
	}
	log, states, err := wal.Open(wal.Config{
		Options: wal.Options{Retain: cfg.Retain, KeepUnchecked: cfg.KeepUnchecked, Budget: cfg.DiskBudget,
			Sharers: cfg.DiskSharers, MaxSegment: cfg.MaxSegment, FlushDelay: cfg.FlushDelay,
			EvenCheckpoints: cfg.EvenCheckpoints, Format: cfg.Format},
		Disk: cfg.Disk, Copy: cfg.Copy, Identity: id, Generation: cfg.Cluster.Hosts[cfg.Host].Generation,
		Schema: h.schema, Logger: h.Log, Wake: wake, Waker: cfg.Waker, Random: h.random.Uint64,
		Needs: cfg.Needs, Accept: cfg.Accept, Beside: cfg.Beside, Receipt: cfg.Receipt, Vacant: cfg.Cluster.Vacant(cfg.Host),
	}, recovering{h})
	h.log = log
	if err == nil {
		h.throttle.logged = log.Position()
	}
	return h, states, err
}

// identity is that of the host's log, but for what a new one draws.
func (cfg *Config) identity() record.Identity {
	id := record.Identity{Cluster: cfg.Cluster.ID, Host: cfg.Cluster.Origin(cfg.Host)}
	for _, n := range cfg.Cluster.Logged(cfg.Host) {
		id.Nodes = append(id.Nodes, record.NodeID{Group: n.Group, Index: n.Index})
	}
	return id
}

// boot starts the recovered nodes, and replaces what damage has made useless on the disk.
func (h *Host) boot(states []record.BootState) error {
	var prepared sync.WaitGroup
	for _, m := range h.members {
		prepared.Go(m.PrepareBoot)
	}
	prepared.Wait()
	var stale []*member
	counts := map[record.BootState]int{}
	for _, m := range h.members {
		m.state = m.StateOfBoot(states[m.slot])
		switch {
		case m.state == record.Founded && !h.Found:
			m.state = record.Blank
		case h.Found && states[m.slot] == record.Unknown && m.Events() == 0:
			m.state = record.Founded // an earlier attempt began the log, and ended before its boot
		}
		m.MaxRun = h.MaxRun
		m.WholeRuns = h.Format != record.LastVersion
		m.Boot(m.state, h.now)
		m.activate()
		counts[m.state]++
		if h.log.Stale(m.slot) {
			stale = append(stale, m)
		}
	}
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		h.Log.Info("booted", "nodes", counts[state], "state", state.String())
	}
	if err := h.recordAndFlush(h.members); err != nil || stale == nil {
		return err
	}
	return h.saveNow(stale)
}

func (h *Host) connect() error {
	for _, m := range h.members {
		if err := m.openResources(); err != nil {
			return err
		}
	}
	h.flagPorts()
	mesh, err := link.New(link.Config{
		Net: h.Net, Cluster: h.Cluster, Host: h.Host, Design: convert.WireName(h.Design.Schema),
		Release: h.Design.Schema.Hash, Understands: h.understands, HasLeft: h.hasLeft, Beside: h.beside, Fence: h.fenceName(),
		Receiver: receiver{h}, Logger: h.Log, Random: h.random.Uint64, Lives: h.Lives, MayLink: h.MayLink,
	})
	if err == nil {
		h.mesh = mesh
		h.findPartners()
	}
	return err
}

// flagPorts gives each port its flag in ready. It must follow any change of ports.
func (h *Host) flagPorts() {
	h.ready = slices.Repeat([]bool{true}, len(h.ports))
	for i, p := range h.ports {
		if f, ok := p.Frontend.(port.Flagging); ok {
			f.FlagAt(&h.ready[i])
		}
	}
}

func (h *Host) disconnect() {
	for _, p := range h.ports {
		p.Shutdown()
	}
	if h.mesh != nil {
		h.sendOutbox()
		h.mesh.Close()
	}
	if h.Net != nil {
		h.Net.Flush()
	}
}

// Reconfigure takes the other hosts' addresses, generations and nodes from a newer cluster file.
func (h *Host) Reconfigure(c *deploy.Cluster) error {
	same := func(a, b deploy.Node) bool {
		return (a.Host == h.Host) == (b.Host == h.Host) && a.Group == b.Group && a.Index == b.Index
	}
	if c.ID != h.Cluster.ID || len(c.Hosts) < len(h.Cluster.Hosts) || !slices.EqualFunc(c.Nodes, h.Cluster.Nodes, same) {
		return errors.New("a running host cannot take a cluster file that gives it other nodes")
	}
	if c.Hosts[h.Host].Generation != h.Cluster.Hosts[h.Host].Generation {
		h.err = fmt.Errorf("host %d has been replaced", h.Host)
		return h.err
	}
	h.Cluster = c
	h.mesh.Reconfigure(c)
	h.findPartners()
	for _, m := range h.members {
		for index, n := range c.Group(m.place.Group) {
			if m.hosts[index] != n.Host {
				m.hosts[index] = n.Host
				receiver{h}.Reassess(n.Host)
			}
		}
	}
	return nil
}

// Notify says that a supplied resource of one of the host's nodes may have a new answer.
func (h *Host) Notify(id, res int) {
	m := h.byID[id]
	m.Notify(res)
	m.activate()
}

// Stop ends the host. Unless Step has failed, it lets held outputs go, and leaves
// each node's state in a checkpoint. It returns Step's error, if there was one.
func (h *Host) Stop() error {
	if h.err == nil {
		for _, m := range h.members {
			m.Attest()
		}
		h.err = h.drain()
	}
	h.disconnect()
	if h.err == nil {
		h.err = h.saveAll()
	}
	closeErr := h.log.Close()
	err := cmp.Or(h.err, closeErr)
	h.err = cmp.Or(err, errors.New("the host has stopped"))
	return err
}

// drain flushes everything and releases what was held.
func (h *Host) drain() error {
	flushed, err := h.log.Wait()
	if err != nil {
		return err
	}
	hasWritten := len(h.dirty)+len(h.flushing) > 0
	if flushed || h.isUnheard {
		h.flushDone()
	}
	if err := h.flushNow(h.members); err != nil {
		return err
	}
	h.flushDone()
	if err := h.record(h.members); err != nil {
		return err
	}
	if h.mesh != nil && (!hasWritten || h.awaitHearing()) {
		h.emit(h.members)
	}
	return nil
}

func (h *Host) saveAll() error {
	if _, err := h.log.Wait(); err != nil {
		return err
	}
	for _, m := range h.members {
		m.Stop()
	}
	if err := h.saveNow(h.members); err != nil {
		return err
	}
	return h.log.Stop()
}

// saveNow writes checkpoints of nodes, and waits for them. No flush or checkpoint may be under way.
func (h *Host) saveNow(members []*member) error {
	progress := make([]record.Progress, len(members))
	snapshots := make([]func(*node.Encoder), len(members))
	for i, m := range members {
		progress[i], snapshots[i] = m.Checkpoint()
	}
	if err := h.recordAndFlush(members); err != nil {
		return err
	}
	for i, m := range members {
		state := encoder(snapshots[i])
		if i+1 < len(members) && h.log.FitTogether(m.slot, members[i+1].slot) {
			h.log.Checkpoint(m.slot, progress[i], state)
		} else if err := h.log.Save(m.slot, progress[i], state); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) recordAndFlush(members []*member) error {
	if err := h.record(members); err != nil {
		return err
	}
	return h.log.Flush()
}

func encoder(snapshot func(*node.Encoder)) func(io.Writer) error {
	return func(w io.Writer) error { return node.Encode(w, snapshot) }
}

// recovering rebuilds a host's nodes for its log.
type recovering struct{ *Host }

func (r recovering) Reset() {
	for _, m := range r.members {
		m.Node = node.New(r.Design, m.place.Index, m)
	}
}

func (r recovering) Restore(c *record.Checkpoint, state *wire.Reader) error {
	m := r.bySlot[c.Slot]
	return m.restore(m.Node, r.Disk, c, state)
}

// restore loads one of the member's checkpoints, which is in data, into a new node.
func (m *member) restore(n *node.Node, data fs.FS, c *record.Checkpoint, state *wire.Reader) error {
	h := m.host
	if record.SameSchema(c.Schema, h.schema) {
		return n.Restore(c.Progress, state)
	}
	again := func(read func(*wire.Reader) error) error {
		file := record.CheckpointFile{Slot: c.Slot, Position: c.Place.Position}
		return record.ScanCheckpoint(data, file, func(_ *record.Checkpoint, state *wire.Reader) error {
			state.OnFetch(tune.Brake)
			return read(state)
		})
	}
	err := convert.Load(convert.Stored{Schema: c.Schema, State: state, Again: again}, h.Design, m.place.Index, binaries{h}, func(state *wire.Reader) error {
		state.OnFetch(tune.Brake)
		return n.Restore(c.Progress, state)
	})
	if err != nil {
		return fmt.Errorf("it was written by another design, and %w", err)
	}
	return nil
}

func (r recovering) Replay(slot int, events string) error {
	m := r.bySlot[slot]
	return m.blame(m.Replay(events))
}
