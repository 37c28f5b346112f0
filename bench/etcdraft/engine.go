// Package etcdraft is a multi-group store on go.etcd.io/raft/v3. One thread
// steps every group's RawNode. All groups share one log, which another thread
// writes (asynchronous storage writes), and one connection to each peer.
package etcdraft

import (
	"bytes"
	"encoding/binary"
	"io"
	"log"
	"math/bits"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"instep/bench/peer"
	"instep/internal/engine/host"
)

// Tuning is this store's own settings.
type Tuning struct {
	Direct     bool  `default:"true" negatable:"" help:"Write the log with O_DIRECT and O_DSYNC, and not with write and fdatasync."`
	Submit     bool  `default:"true" negatable:"" help:"Hand a direct write that serves many groups to the kernel without a thread, as instep does."`
	Thrifty    bool  `default:"true" negatable:"" help:"Send ReadIndex rounds to a bare majority, and empty appends only once a beat."`
	Gap        bool  `negatable:"" help:"Space flushes that serve many groups, as instep does."`
	Checkpoint int64 `default:"67108864" help:"The least bytes of log between checkpoints. It is three times the data if that is more."`
}

const (
	beatEvery     = 100 * time.Millisecond
	electionBeats = 5
	// A leader keeps up to this many bytes of applied entries for a follower that lags.
	maxKept = 256 << 20
)

// Engine implements peer.Engine.
type Engine struct {
	Tuning
	host                *peer.Host
	groups              []*group // by place
	byNumber            []*group
	ready               []*group
	links               []link // by host
	log                 *sharedLog
	nextBeat, nextFlush time.Duration
	frame               []byte
}

type group struct {
	*peer.Replica
	node    *raft.RawNode
	storage *storage
	hosts   []int // by raft id
	listed  bool  // in Engine.ready

	leader, term   uint64
	applied        uint64
	sawPreferred   bool
	fan, answered  uint // bits by raft id: the followers that rounds go to, and the quickest of this beat
	beating, probe uint // the followers that may get one heartbeat, and one empty append, whatever Thrifty says
}

// New starts every group of a host, with empty logs.
func New(h *peer.Host, tuning Tuning) (*Engine, error) {
	e := &Engine{Tuning: tuning, host: h, byNumber: make([]*group, h.Cluster.Groups), links: make([]link, len(h.Cluster.Hosts))}
	var err error
	if e.log, err = openLog(h.Cluster.DataDir(h.ID), tuning.Direct, h.Net.Wake); err != nil {
		return nil, err
	}
	if tuning.Direct && tuning.Submit {
		e.log.waker = h.Waker
	}
	for _, r := range h.Replicas {
		g := &group{Replica: r, hosts: []int{-1}, applied: 1}
		g.storage = &storage{entries: []pb.Entry{{Index: 1, Term: 1}}, hard: pb.HardState{Term: 1, Commit: 1}, snapshot: g.snapshot}
		for _, n := range h.Cluster.Group(r.Group) {
			g.hosts = append(g.hosts, n.Host)
			g.storage.members.Voters = append(g.storage.members.Voters, uint64(n.Index+1))
		}
		g.node, err = raft.NewRawNode(&raft.Config{ID: uint64(r.Index + 1), Storage: g.storage, Applied: 1, AsyncStorageWrites: true,
			HeartbeatTick: 1, ElectionTick: electionBeats, PreVote: true, CheckQuorum: true, ReadOnlyOption: raft.ReadOnlySafe,
			MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: 64 << 20, MaxInflightMsgs: 1024, MaxInflightBytes: 16 << 20,
			DisableProposalForwarding: true, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}})
		if err != nil {
			return nil, err
		}
		e.groups = append(e.groups, g)
		e.byNumber[r.Group] = g
	}
	_, err = h.Net.Listen(h.Cluster.Hosts[h.ID].Peer, e.accept)
	return e, err
}

func (e *Engine) touch(g *group) {
	if !g.listed {
		g.listed = true
		e.ready = append(e.ready, g)
	}
}

// Propose implements peer.Engine. A proposal is dropped only along with the lead.
func (e *Engine) Propose(r *peer.Replica, data []byte) {
	g := e.groups[r.Place]
	_ = g.node.Propose(data)
	e.touch(g)
}

// Confirm implements peer.Engine.
func (e *Engine) Confirm(r *peer.Replica, round uint64) {
	g := e.groups[r.Place]
	g.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, round))
	e.touch(g)
}

// Move implements peer.Engine.
func (e *Engine) Move(r *peer.Replica, index int) {
	g := e.groups[r.Place]
	g.node.TransferLeader(uint64(index + 1))
	e.touch(g)
}

// Tick implements peer.Engine.
func (e *Engine) Tick(now time.Duration) {
	if now < e.nextBeat {
		return
	}
	e.nextBeat = now + beatEvery
	e.connect()
	for _, g := range e.groups {
		g.beating = ^uint(0)
		g.probe = ^uint(0)
		g.answered = 0
		g.node.Tick()
		// Placement spreads the first nodes, so each group starts out led by its own.
		g.sawPreferred = g.sawPreferred || g.leader == 1
		if !g.sawPreferred && g.Index == 0 && g.leader == raft.None {
			_ = g.node.Campaign()
		} else if !g.sawPreferred && g.leads() {
			g.node.TransferLeader(1)
		}
		g.compact()
		e.touch(g)
	}
	if e.log.wantsCheckpoint(max(e.Checkpoint, 3*e.size())) {
		e.checkpoint()
	}
}

func (g *group) leads() bool { return g.leader == uint64(g.Index+1) }

// compact drops applied entries from memory, but those that a follower still needs.
func (g *group) compact() {
	upTo := g.applied
	if g.leads() && g.storage.bytes < maxKept {
		g.node.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) { upTo = min(upTo, p.Match) })
	} else if !g.leads() {
		// The entries of the last beats serve the others, should this node come to lead.
		upTo = g.storage.marks[0]
		g.storage.marks = [4]uint64(append(g.storage.marks[1:], g.applied))
	}
	g.storage.drop(upTo)
}

func (g *group) snapshot() pb.Snapshot {
	var data bytes.Buffer
	_ = peer.Save(&data, g.Table)
	term, _ := g.storage.Term(g.applied)
	return pb.Snapshot{Data: data.Bytes(), Metadata: pb.SnapshotMetadata{Index: g.applied, Term: term, ConfState: g.storage.members}}
}

// Work implements peer.Engine.
func (e *Engine) Work() error {
	flushed, err := e.log.flushed()
	for i := range flushed {
		e.deliver(flushed[i].group, flushed[i].messages)
	}
	for i := 0; i < len(e.ready); i++ {
		g := e.ready[i]
		for g.node.HasReady() {
			e.handle(g)
		}
		g.listed = false
	}
	e.ready = e.ready[:0]
	if now := e.host.Net.Now(); now >= e.nextFlush && e.log.start() && e.Gap {
		e.nextFlush = now + host.FlushGap(len(e.log.riding))
	}
	return err
}

func (e *Engine) handle(g *group) {
	rd := g.node.Ready()
	if rd.SoftState != nil || rd.Term != 0 && rd.Term != g.term {
		g.term = max(g.term, rd.Term)
		if rd.SoftState != nil {
			g.leader = rd.Lead
		}
		g.fan = ^uint(0)
		g.probe = ^uint(0)
		g.Lead(int(g.leader)-1, g.term, false)
	}
	for i := range rd.Messages {
		switch m := &rd.Messages[i]; m.To {
		case raft.LocalAppendThread:
			e.store(g, m)
		case raft.LocalApplyThread:
			g.apply(m.Entries)
			e.deliver(g, m.Responses)
		default:
			if !e.Thrifty || g.needs(m) {
				e.send(g, m)
			}
		}
	}
	// A serving leader has applied all that any client has seen, so a read need not wait for its index.
	for _, read := range rd.ReadStates {
		g.Confirmed(binary.LittleEndian.Uint64(read.RequestCtx), true)
	}
}

// needs says whether a message is worth sending. Raft allows any to be lost.
func (g *group) needs(m *pb.Message) bool {
	to := uint(1) << m.To
	allowed := true
	switch {
	case m.Type == pb.MsgHeartbeat:
		allowed = (g.fan|g.beating)&to != 0
		g.beating = g.beating &^ to
	case m.Type == pb.MsgApp && len(m.Entries) == 0:
		allowed = g.probe&to != 0
		g.probe = g.probe &^ to
	}
	return allowed
}

// step gives a group a message from a peer.
func (e *Engine) step(g *group, m *pb.Message) {
	if quorum := (len(g.hosts) - 1) / 2; m.Type == pb.MsgHeartbeatResp && bits.OnesCount(g.answered) < quorum {
		g.answered |= 1 << m.From
		if bits.OnesCount(g.answered) == quorum {
			g.fan = g.answered
		}
	}
	_ = g.node.Step(*m)
	e.touch(g)
}

// deliver passes on the messages that waited for storage.
func (e *Engine) deliver(g *group, messages []pb.Message) {
	for i := range messages {
		if m := &messages[i]; m.To == uint64(g.Index+1) {
			_ = g.node.Step(*m)
			e.touch(g)
		} else {
			e.send(g, m)
		}
	}
}

// store puts what a group must keep in its storage and in the shared log. A commit index alone is not written.
func (e *Engine) store(g *group, m *pb.Message) {
	s := g.storage
	write := len(m.Entries) > 0 || m.Snapshot != nil || m.Term != 0 && (m.Term != s.hard.Term || m.Vote != s.hard.Vote)
	if m.Term != 0 {
		s.hard = pb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	if m.Snapshot != nil {
		g.Restore(m.Snapshot.Data)
		g.applied = m.Snapshot.Metadata.Index
		s.entries = []pb.Entry{{Index: g.applied, Term: m.Snapshot.Metadata.Term}}
		s.bytes = 0
	}
	s.append(m.Entries)
	if write {
		e.record(g, m.Entries, m.Snapshot)
	}
	if len(m.Responses) > 0 && !e.log.hold(g, m.Responses) {
		e.deliver(g, m.Responses)
	}
}

func (e *Engine) record(g *group, entries []pb.Entry, snapshot *pb.Snapshot) {
	hard := g.storage.hard
	e.log.open = appendFrame(e.log.open, g.Group,
		&pb.Message{Type: pb.MsgStorageAppend, Term: hard.Term, Vote: hard.Vote, Commit: hard.Commit, Entries: entries, Snapshot: snapshot})
}

func (g *group) apply(entries []pb.Entry) {
	for i := range entries {
		entry := &entries[i]
		g.applied = entry.Index
		if len(entry.Data) > 0 {
			g.Apply(entry.Data)
		} else if g.leads() && entry.Term == g.term {
			g.Lead(g.Index, g.term, true)
		}
	}
}

func (e *Engine) size() (bytes int64) {
	for _, g := range e.groups {
		bytes += g.Table.Size()
	}
	return bytes
}

// checkpoint saves every table in the background, and logs again what the old segments alone would hold.
func (e *Engine) checkpoint() {
	images := make([]image, len(e.groups))
	for i, g := range e.groups {
		term, _ := g.storage.Term(g.applied)
		images[i] = image{group: uint64(g.Group), index: g.applied, term: term, table: g.Table.Clone()}
		e.record(g, g.storage.after(g.applied), nil)
	}
	e.log.checkpoint(images)
}
