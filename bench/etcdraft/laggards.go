package etcdraft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"instep/internal/engine/process/lever"
)

var spare = lever.New("peer-spare", false)

const (
	lateAfter = 8 * time.Millisecond // a commit that takes this long gets the laggards' help
	maxHeld   = 256 << 10            // bytes of entries
)

// laggard is a follower that the quorum does not need. Appends to it are joined into one message, which
// leaves with the next beat. Raft allows that, since the leader could have sent it so.
type laggard struct {
	held  pb.Message // it has no entries if nothing is held
	bytes int
}

// hold keeps an append for a laggard, and reports whether it did.
func (e *Engine) hold(g *group, m *pb.Message) bool {
	replicas := len(g.hosts) - 1
	distance := (int(m.To) - 1 - g.Index + replicas) % replicas
	isNeighbour := distance == 1 || distance == replicas-1
	if m.Type != pb.MsgApp || len(m.Entries) == 0 || isNeighbour {
		return false
	}
	l := &g.laggards[m.To]
	if !spare.On() || !e.host.IsBusy() || m.Term != l.held.Term || m.Index != l.held.Index+uint64(len(l.held.Entries)) {
		e.release(g, l)
	}
	if !spare.On() || !e.host.IsBusy() {
		return false
	}
	if len(l.held.Entries) == 0 {
		room := l.held.Entries
		l.held = *m
		l.held.Entries = room
	}
	l.held.Commit = m.Commit
	l.held.Entries = append(l.held.Entries, m.Entries...)
	for i := range m.Entries {
		l.bytes += len(m.Entries[i].Data)
	}
	if l.bytes > maxHeld {
		e.release(g, l)
	}
	return true
}

func (e *Engine) release(g *group, l *laggard) {
	if len(l.held.Entries) > 0 {
		e.send(g, &l.held)
		clear(l.held.Entries)
		l.held.Entries = l.held.Entries[:0]
		l.bytes = 0
	}
}

func (e *Engine) releaseAll(g *group) {
	for i := range g.laggards {
		e.release(g, &g.laggards[i])
	}
}
