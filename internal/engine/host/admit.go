package host

import (
	"slices"

	"instep/internal/engine/clients/port"
)

// backlog is what a port has given, and its node has not been given yet.
type backlog struct {
	requests []port.Request
	closed   []int64
}

// admit gives the nodes as many requests as the throttle has room for, and shares that room among the
// ports. Clients that outrun the disk then wait. Otherwise the tail would fill, and stop the whole host.
func (h *Host) admit() {
	room := h.room()
	share := max(room/int64(max(h.backlogs, 1)), 1)
	h.throttle.taken = 0
	h.backlogs = 0
	first := h.firstPort
	for i := range h.ports {
		at := (first + i) % len(h.ports)
		if !h.ready[at] {
			continue
		}
		p := &h.ports[at]
		requests, closed := p.Requests()
		held := &p.backlog
		isBehind := len(held.requests) > 0
		if isBehind {
			requests = append(held.requests, requests...)
			closed = append(held.closed, closed...)
		} else if len(requests)+len(closed) == 0 {
			continue
		}
		n, bytes := firstBytes(requests, min(share, room))
		room -= bytes
		h.throttle.admitted += bytes
		if n == len(requests) {
			h.takeIn(p, requests, closed)
			*held = backlog{}
			continue
		}
		if n > 0 {
			h.takeIn(p, requests[:n], nil)
			h.firstPort = at + 1
		}
		if isBehind {
			clear(requests[:n])
			*held = backlog{requests[n:], closed}
		} else { // the slices are the front end's
			*held = backlog{slices.Clone(requests[n:]), slices.Clone(closed)}
		}
		h.backlogs++
		h.ready[at] = true
	}
}

// firstBytes counts the first requests, and their bytes, up to the one that reaches a limit.
func firstBytes(requests []port.Request, limit int64) (n int, bytes int64) {
	for n < len(requests) && bytes < limit {
		bytes += int64(len(requests[n].Body))
		n++
	}
	return n, bytes
}

// submit gives a node requests, unless they first wait for the fence.
func (h *Host) submit(p *memberPort, requests []port.Request, closed []int64) {
	if !h.awaitFence(p, requests, closed) {
		h.hand(p, requests, closed)
	}
}

func (h *Host) hand(p *memberPort, requests []port.Request, closed []int64) {
	p.member.Submit(p.res, requests, closed)
	p.member.activate()
	p.member.requests += int64(len(requests))
	h.lastBusy = h.now
	h.throttle.taken += len(requests)
}
