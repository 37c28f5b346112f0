package etcdraft

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"instep/internal/engine/network/netio"
)

const (
	frameHead = 8 // the message's length, and its group
	maxQueued = 256 << 20
)

func appendFrame(b []byte, group int, m *pb.Message) []byte {
	size := m.Size()
	b = binary.LittleEndian.AppendUint64(slices.Grow(b, frameHead+size), uint64(group)<<32|uint64(size))
	_, _ = m.MarshalToSizedBuffer(b[len(b):][:size])
	return b[:len(b)+size]
}

// link is the one connection between two hosts, used both ways so that TCP's
// acknowledgements ride on data. The lower host dials, and names itself first.
type link struct {
	stream netio.Conn
}

func (e *Engine) send(g *group, m *pb.Message) {
	to := g.hosts[m.To]
	l := &e.links[to]
	if l.stream != nil && l.stream.Queued() < maxQueued {
		e.frame = appendFrame(e.frame[:0], g.Group, m)
		l.stream.Write(e.frame)
	} else {
		g.node.ReportUnreachable(m.To)
	}
	if m.Type == pb.MsgSnap {
		g.node.ReportSnapshot(m.To, raft.SnapshotFinish)
	}
}

// connect dials the higher hosts that share a group with this one and have no connection.
func (e *Engine) connect() {
	for _, g := range e.groups {
		for _, to := range g.hosts {
			if to <= e.host.ID {
				continue
			}
			if l := &e.links[to]; l.stream == nil {
				l.stream = e.host.Net.Dial(e.host.Cluster.Hosts[to].Peer, &receiver{engine: e, link: l})
				netio.Urgent(l.stream)
				l.stream.Write(binary.LittleEndian.AppendUint32(nil, uint32(e.host.ID)))
			}
		}
	}
}

type receiver struct {
	engine *Engine
	stream netio.Conn
	link   *link // nil until the dialler has named itself
}

func (e *Engine) accept(stream netio.Conn) netio.Handler { return &receiver{engine: e, stream: stream} }

func (r *receiver) Received(p []byte) (used int) {
	if r.link == nil {
		if len(p) < 4 {
			return 0
		}
		r.link = &r.engine.links[binary.LittleEndian.Uint32(p)]
		used = 4
		r.link.stream = r.stream
		netio.Urgent(r.stream)
	}
	for len(p)-used >= frameHead {
		head := binary.LittleEndian.Uint64(p[used:])
		end := used + frameHead + int(uint32(head))
		if end > len(p) {
			break
		}
		var m pb.Message
		if m.Unmarshal(p[used+frameHead:end]) == nil {
			r.engine.step(r.engine.byNumber[head>>32], &m)
		}
		used = end
	}
	return used
}

func (r *receiver) Closed(error) {
	if r.link != nil {
		r.link.stream = nil
	}
}
