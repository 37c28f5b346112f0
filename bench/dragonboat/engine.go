// Package dragonboat is a multi-group store on Dragonboat. Its workers pass
// committed entries and finished rounds to the host's thread, in order, so the
// tables need no locks.
package dragonboat

import (
	"io"
	"sync"
	"time"

	db "github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/client"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/raftio"
	sm "github.com/lni/dragonboat/v4/statemachine"

	"instep/bench/peer"
	"instep/internal/engine/table"
)

// Tuning is this store's own settings.
type Tuning struct {
	Tan       bool   `help:"Keep the log in Tan, which has a file for each group, and not in Pebble."`
	LogShards uint64 `default:"1" help:"Pebble databases."`
	Workers   uint64 `default:"1" help:"Step workers, and apply workers. It must be a multiple of the log's shards."`
	Snapshot  int64  `default:"67108864" help:"The least bytes of a host's log between a group's snapshots. It is three times the data if that is more."`
}

const (
	requestTimeout = 2 * time.Second
	beatMs         = 100
)

// Dragonboat reads further settings from a file in its working folder. Small
// slices of entries suit groups with few in flight, and one connection to each peer makes for larger packets.
const (
	SettingsFile = "dragonboat-soft-settings.json"
	Settings     = `{"InMemEntrySliceSize": 16, "MinEntrySliceFreeSize": 4, "StreamConnections": 1, "SendQueueLength": 16384,
		"PendingProposalShards": 1, "IncomingProposalQueueLength": 256, "IncomingReadIndexQueueLength": 64}`
)

// Engine implements peer.Engine.
type Engine struct {
	Tuning
	host     *peer.Host
	nodeHost *db.NodeHost
	groups   []*group // by place
	byShard  map[uint64]*group
	nextBeat time.Duration

	mu           sync.Mutex
	inbox, taken []event
}

type group struct {
	*peer.Replica
	engine       *Engine
	shard        uint64
	session      *client.Session
	rounds       chan round
	logged       int64 // bytes since the last snapshot
	sawPreferred bool
}

type round struct {
	number uint64
	state  *db.RequestState
}

// event is a committed entry, or anything else that must happen on the host's thread.
type event struct {
	group *group
	entry []byte
	do    func()
}

// New starts every group of a host, with empty logs.
func New(h *peer.Host, tuning Tuning) (*Engine, error) {
	for _, name := range []string{"raft", "rsm", "transport", "dragonboat", "logdb", "config", "tan", "pebblekv", "settings"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	e := &Engine{Tuning: tuning, host: h, byShard: map[uint64]*group{}}
	for _, r := range h.Replicas {
		g := &group{Replica: r, engine: e, shard: uint64(r.Group + 1), rounds: make(chan round, 64)}
		e.groups = append(e.groups, g)
		e.byShard[g.shard] = g
	}
	store := config.GetDefaultLogDBConfig()
	store.Shards = tuning.LogShards
	store.KVWriteBufferSize = 64 << 20
	expert := config.ExpertConfig{LogDB: store,
		Engine: config.EngineConfig{ExecShards: tuning.Workers, CommitShards: 1, ApplyShards: tuning.Workers, SnapshotShards: 2, CloseShards: 1}}
	if tuning.Tan {
		expert.LogDBFactory = tan.Factory
		expert.LogDB.KVWriteBufferSize = 8 << 20
	}
	var err error
	e.nodeHost, err = db.NewNodeHost(config.NodeHostConfig{NodeHostDir: h.Cluster.DataDir(h.ID), RaftAddress: h.Cluster.Hosts[h.ID].Peer,
		DeploymentID: 1, RTTMillisecond: beatMs, RaftEventListener: e, Expert: expert})
	if err != nil {
		return nil, err
	}
	for _, g := range e.groups {
		members := map[uint64]db.Target{}
		for _, n := range h.Cluster.Group(g.Group) {
			members[uint64(n.Index+1)] = h.Cluster.Hosts[n.Host].Peer
		}
		err := e.nodeHost.StartConcurrentReplica(members, false, func(_, _ uint64) sm.IConcurrentStateMachine { return machine{g} },
			config.Config{ShardID: g.shard, ReplicaID: uint64(g.Index + 1), HeartbeatRTT: 1, ElectionRTT: 10, CheckQuorum: true, PreVote: true, CompactionOverhead: 1024})
		if err != nil {
			return nil, err
		}
		g.session = e.nodeHost.GetNoOPSession(g.shard)
		go g.awaitRounds()
	}
	return e, nil
}

// call runs do on the host's thread, after the entries that have been passed to it.
func (e *Engine) call(do func()) {
	e.mu.Lock()
	e.inbox = append(e.inbox, event{do: do})
	e.mu.Unlock()
	e.host.Net.Wake()
}

// LeaderUpdated implements raftio.IRaftEventListener.
func (e *Engine) LeaderUpdated(info raftio.LeaderInfo) {
	e.call(func() {
		e.byShard[info.ShardID].Lead(int(info.LeaderID)-1, info.Term, info.LeaderID == info.ReplicaID)
	})
}

// Propose implements peer.Engine. The entry's own return is the answer, so its request is not watched.
func (e *Engine) Propose(r *peer.Replica, data []byte) {
	g := e.groups[r.Place]
	_, _ = e.nodeHost.Propose(g.session, data, requestTimeout)
}

// Confirm implements peer.Engine.
func (e *Engine) Confirm(r *peer.Replica, number uint64) {
	g := e.groups[r.Place]
	if state, err := e.nodeHost.ReadIndex(g.shard, requestTimeout); err == nil {
		g.rounds <- round{number, state}
	}
}

// Move implements peer.Engine.
func (e *Engine) Move(r *peer.Replica, index int) {
	_ = e.nodeHost.RequestLeaderTransfer(e.groups[r.Place].shard, uint64(index+1))
}

func (g *group) awaitRounds() {
	for r := range g.rounds {
		result := <-r.state.ResultC()
		ok := result.Completed()
		r.state.Release()
		if !ok {
			time.Sleep(10 * time.Millisecond)
		}
		g.engine.call(func() { g.Confirmed(r.number, ok) })
	}
}

// Work implements peer.Engine.
func (e *Engine) Work() error {
	clear(e.taken)
	e.mu.Lock()
	e.inbox, e.taken = e.taken[:0], e.inbox
	e.mu.Unlock()
	for _, ev := range e.taken {
		if ev.do != nil {
			ev.do()
		} else {
			ev.group.logged += int64(len(ev.entry))
			ev.group.Apply(ev.entry)
		}
	}
	return nil
}

// Tick implements peer.Engine.
func (e *Engine) Tick(now time.Duration) {
	if now < e.nextBeat {
		return
	}
	e.nextBeat = now + 2*beatMs*time.Millisecond
	for _, g := range e.groups {
		// Placement spreads the first nodes, so each group starts out led by its own.
		g.sawPreferred = g.sawPreferred || g.Leader() == 0
		if !g.sawPreferred && g.Leader() == g.Index {
			_ = e.nodeHost.RequestLeaderTransfer(g.shard, 1)
		}
		if g.logged >= max(e.Snapshot/int64(len(e.groups)), 3*g.Table.Size()) {
			g.logged = 0
			_, _ = e.nodeHost.RequestSnapshot(g.shard, db.SnapshotOption{}, time.Minute)
		}
	}
}

// machine is a group as Dragonboat's state machine.
type machine struct{ *group }

// Update wakes the host only for entries that a client waits for. It gets to the others by its next tick.
func (m machine) Update(entries []sm.Entry) ([]sm.Entry, error) {
	e := m.engine
	awaited := false
	e.mu.Lock()
	for _, entry := range entries {
		e.inbox, awaited = append(e.inbox, event{group: m.group, entry: entry.Cmd}), awaited || peer.Proposer(entry.Cmd) == m.Index
	}
	e.mu.Unlock()
	if awaited || len(entries[0].Cmd) > 16<<10 {
		e.host.Net.Wake()
	}
	return entries, nil
}

func (m machine) PrepareSnapshot() (any, error) {
	clone := make(chan table.Table, 1)
	m.engine.call(func() { clone <- m.Table.Clone() })
	return clone, nil
}

func (m machine) SaveSnapshot(clone any, w io.Writer, _ sm.ISnapshotFileCollection, _ <-chan struct{}) error {
	return peer.Save(w, <-clone.(chan table.Table))
}

func (m machine) RecoverFromSnapshot(r io.Reader, _ []sm.SnapshotFile, _ <-chan struct{}) error {
	snapshot, err := io.ReadAll(r)
	m.engine.call(func() { m.Restore(snapshot) })
	return err
}

func (m machine) Lookup(any) (any, error) { return nil, sm.ErrNotImplemented }
func (m machine) Close() error            { return nil }
