package link

import (
	"net/netip"
	"time"

	"instep/internal/engine/network/netio"
	"instep/runtime/wire"
)

// A link is crowded once a backlog has long waited for a thin network, as when a node catches up over it.
// The sender tells all its peers, so that each can hold back what else it sends to that machine.
// Delay alone does not show them that: the sender's own kernel may keep the queue short. See journal/thin-links.md.

const (
	// A link is crowded once it has been full for crowdedAfter in all, with no pause of crowdedFor.
	crowdedAfter, crowdedFor = time.Second, time.Second
	// crowdedNews is the time between two frames that say so.
	crowdedNews = crowdedFor / 4
)

// crowding is what a host knows of the link to a peer's machine.
type crowding struct {
	fullFor, fullUntil time.Duration // with this host's own backlog
	toldAt             time.Duration
	crowdedUntil       time.Duration // by anybody's
}

// noteCrowding follows fitRoom, at each heartbeat.
func (m *Mesh) noteCrowding(p *peer, now time.Duration) {
	if p.conn.wait < fullWait || p.conn.room == maxRoom {
		return
	}
	if path, ok := netio.PathOf(p.conn.stream); !ok || !path.IsBottleneck() {
		return
	}
	if now >= p.fullUntil {
		p.fullFor = 0
	}
	p.fullFor += busyBeat
	p.fullUntil = now + crowdedFor
	if p.fullFor < crowdedAfter || now-p.toldAt < crowdedNews {
		return
	}
	p.crowdedUntil, p.toldAt = p.fullUntil, now
	for _, other := range m.peers {
		if other != p && other.connected() && other.conn.takesCrowding && other.conn.stream.Queued() < 4*maxRoom {
			m.beatFrame = wire.AppendUint(beginData(m.beatFrame, kindCrowded), uint64(p.host))
			m.write(other, m.beatFrame)
		}
	}
}

// takeCrowded takes a frame of kindCrowded. It may name a host that is no peer of this one.
func (c *conn) takeCrowded(body []byte) error {
	r := c.openFrame(body, false)
	host := r.Uint()
	if r.Bad() || r.Offset() < len(body) {
		return errMalformed
	}
	if m := c.mesh; host < uint64(len(m.byHost)) && m.byHost[host] != nil {
		m.byHost[host].crowdedUntil = m.Net.Now() + crowdedFor
	}
	return nil
}

// Crowded gives the addresses of the connected peers whose links are crowded.
func (m *Mesh) Crowded() (addresses []netip.Addr) {
	now := m.Net.Now()
	for _, p := range m.peers {
		if now >= p.crowdedUntil || !p.connected() {
			continue
		}
		if path, ok := netio.PathOf(p.conn.stream); ok {
			addresses = append(addresses, path.Remote())
		}
	}
	return addresses
}
