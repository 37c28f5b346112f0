package host

import (
	"time"

	"instep/internal/engine/clients/port"
)

// Tick also lets the front end know how far its node is behind.
func (p *memberPort) Tick(now time.Duration, status port.Status) {
	if h, ok := p.Frontend.(port.Heeding); ok {
		m, res, waiting := p.member, p.res, p.backlog.requests // so that p need not be on the heap
		h.HeedUnread(func() int {
			held := port.Size(waiting)
			dropped, unread := m.MakeRoom(res, port.MaxUnread-held)
			if dropped > 0 {
				m.host.Log.Warn("the port is full, so waiting requests of closed connections are dropped", "node", m.place.ID, "requests", dropped)
			}
			return held + unread
		})
	}
	p.Frontend.Tick(now, status)
}
