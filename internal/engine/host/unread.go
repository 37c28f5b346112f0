package host

import (
	"time"

	"instep/internal/engine/clients/port"
)

// Tick also lets the front end know how far its node is behind.
func (p *memberPort) Tick(now time.Duration, status port.Status) {
	if h, ok := p.Frontend.(port.Heeding); ok {
		h.HeedUnread(func() int { return port.Size(p.backlog.requests) + p.member.UnreadBytes(p.res) })
	}
	p.Frontend.Tick(now, status)
}
