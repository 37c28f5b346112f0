package link

import (
	"slices"

	"instep/runtime/record"
	"instep/runtime/wire"
)

// A mesh can carry the blocks of its host's log that no flush has covered, ahead of the messages that they caused.
// Whoever has read a message then has its sending too, and gives that back if the sender loses power.
const (
	kindCarried = 'C' // Word clock, Uint position, then bytes of the sender's log
	// maxHeld is how much of a peer's log a mesh keeps at least.
	maxHeld = 2 << 20
)

// stretch is bytes of a log, from a position on.
type stretch struct {
	start int64
	bytes []byte
}

func (s *stretch) end() int64 { return s.start + int64(len(s.bytes)) }

func (s *stretch) add(position int64, bytes []byte) {
	if position != s.end() {
		s.start = position
		s.bytes = s.bytes[:0]
	}
	s.bytes = append(s.bytes, bytes...)
}

func (s *stretch) dropBefore(position int64) {
	if dropped := min(position, s.end()) - s.start; dropped > 0 {
		s.bytes = s.bytes[:copy(s.bytes, s.bytes[dropped:])]
		s.start += dropped
	}
}

// Unflushed is the end of a host's log. It is a wal.Copy.
type Unflushed struct{ stretch }

// Stored implements wal.Copy.
func (u *Unflushed) Stored(blocks []byte, end record.Cursor) {
	u.add(end.Position-int64(len(blocks)), blocks)
}

// Send implements wal.Copy.
func (*Unflushed) Send() {}

// Kept implements wal.Copy.
func (*Unflushed) Kept() int64 { return 0 }

// Flushed forgets what is on the disk.
func (u *Unflushed) Flushed(position int64) { u.dropBefore(position) }

// carryTo sends a peer the unflushed blocks that it lacks, unless its connection is congested.
func (m *Mesh) carryTo(p *peer) {
	u := m.Unflushed
	if u == nil || p.carried >= u.end() || p.conn.stream.Queued() > maxHeld {
		return
	}
	from := max(p.carried, u.start)
	for part := range slices.Chunk(u.bytes[from-u.start:], fullFrame) {
		m.carriage = append(wire.AppendUint(beginData(m.carriage, kindCarried), uint64(from)), part...)
		m.write(p, m.carriage)
		from += int64(len(part))
	}
	p.carried = from
}

// carried takes a frame of the peer's log.
func (c *conn) carried(body []byte) error {
	r := c.openFrame(body, false)
	position := int64(r.Uint())
	if r.Bad() {
		return errMalformed
	}
	held := &c.peer.held
	if held.add(position, body[r.Offset():]); len(held.bytes) > 4*maxHeld {
		held.dropBefore(held.end() - maxHeld)
	}
	return nil
}

// Held gives what a peer has carried here of its log, from a position on.
func (m *Mesh) Held(host int, from int64) []byte {
	if host < 0 || host >= len(m.byHost) || m.byHost[host] == nil {
		return nil
	} else if held := &m.byHost[host].held; held.start <= from && from < held.end() {
		return slices.Clone(held.bytes[from-held.start:])
	}
	return nil
}
