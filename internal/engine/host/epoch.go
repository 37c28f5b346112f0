package host

import (
	"slices"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/network/link"
	"instep/runtime/node"
)

// A busy host works in epochs. It holds writes until the next begins, and then gives them to all its nodes at once.
// Its partners, the hosts that those nodes need for a majority, begin the same epoch when they hear of it. Each
// flushes when the others' messages are in. So a pair of hosts exchanges few packets, and one flush serves a host's own
// writes and its partners'. An epoch only delays inputs and flushes, as any design's model allows.

const (
	// An epoch lasts for the throttle's period. A host whose period is below minEpoch is not busy, and holds nothing back.
	minEpoch = 400 * time.Microsecond
	// An epoch also lasts until its flush has ended, but not beyond maxEpoch.
	maxEpoch = 5 * time.Millisecond
	// A flush waits this long for the partners.
	partnerWait = 2 * time.Millisecond
	// So many requests of one port are a full batch, which gains nothing by waiting. So is one of over bulkBytes.
	fullBatch = 64
)

// epochs is a host's place in the series of epochs.
type epochs struct {
	// The last epoch that has begun, whose flush has begun or was not needed, and whose flush has ended.
	begun, sealed, stored uint64

	beganAt     time.Duration
	isRunning   bool // the host is busy, or has to do with one that is; otherwise an iteration skips the epochs
	isBeginning bool // in this iteration
	isWanted    bool // by writes that have come since the last began
	holding     []*memberPort
	passing     []port.Request // hold's buffer
}

// isBusy reports whether the host holds writes for epochs. Where round trips wait in queues, the queues make the
// batches, and any follower may be the quickest, so that holding writes and sparing followers only add time.
func (h *Host) isBusy() bool { return h.throttle.period >= minEpoch && !h.IsQueued() }

// takeIn submits the requests that do not wait for the next epoch.
func (h *Host) takeIn(p *memberPort, requests []port.Request, closed []int64) {
	if h.isBusy() && !isFullBatch(p.held, requests) && len(closed) == 0 && !p.member.HasPrepared(p.res) {
		requests = h.hold(p, requests)
	} else {
		h.submitHeld(p)
	}
	if len(requests)+len(closed) > 0 {
		h.submit(p, requests, closed)
	}
}

func isFullBatch(held, requests []port.Request) bool {
	isBulky := func(r port.Request) bool { return len(r.Body) > bulkBytes }
	return len(held)+len(requests) >= fullBatch || slices.ContainsFunc(requests, isBulky)
}

// hold keeps the writes, and whatever follows one on its connection. It returns the other requests.
func (h *Host) hold(p *memberPort, requests []port.Request) []port.Request {
	e := &h.epochs
	if slices.ContainsFunc(requests, func(r port.Request) bool { return r.Writes }) {
		p.member.busyTill = h.now + busyFor
		e.isWanted = !e.isBeginning
	} else if len(p.held) == 0 {
		return requests
	}
	if e.isBeginning {
		h.submitHeld(p)
		return requests
	}
	if len(p.held) == 0 {
		e.holding = append(e.holding, p)
	}
	e.passing = e.passing[:0]
	for _, r := range requests {
		if r.Writes || slices.ContainsFunc(p.held, func(ahead port.Request) bool { return ahead.Conn == r.Conn }) {
			p.held = append(p.held, r)
		} else {
			e.passing = append(e.passing, r)
		}
	}
	return e.passing
}

func (h *Host) submitHeld(p *memberPort) {
	if len(p.held) == 0 {
		return
	}
	h.submit(p, p.held, nil)
	clear(p.held)
	p.held = p.held[:0]
}

// turnEpoch begins the next epoch if it is due. It precedes the admission of requests.
func (h *Host) turnEpoch() {
	e := &h.epochs
	if e.isRunning = h.mesh.Marked() || e.isRunning; !e.isRunning {
		return
	}
	// The marks are still those of the last iteration, so the nodes have read the messages ahead of them.
	if h.hasNothingToFlush() && h.now >= h.sealDue() {
		e.sealed = e.begun
	}
	if !h.log.Flushing() {
		e.stored = e.sealed
	}
	h.watchPartners()
	e.isBeginning = h.now >= h.epochDue()
	if !e.isBeginning {
		return
	}
	e.begun = max(e.begun+1, h.latestEpoch())
	e.beganAt = h.now
	e.isWanted = false
	for _, p := range e.holding {
		h.submitHeld(p)
	}
	e.holding = e.holding[:0]
	h.awaitPartners()
}

// epochDue is when the next epoch begins, unless something arrives.
func (h *Host) epochDue() time.Duration {
	e := &h.epochs
	isCalled := h.latestEpoch() > e.begun
	switch {
	case !isCalled && !e.isWanted && len(e.holding) == 0:
		return node.Never
	case e.stored < e.begun:
		return e.beganAt + maxEpoch
	case isCalled:
		return 0
	}
	return e.beganAt + h.throttle.period
}

// latestEpoch is the highest that a peer has told of.
func (h *Host) latestEpoch() (latest uint64) {
	for i := range h.partners.all {
		latest = max(latest, h.partners.all[i].mark.Begun)
	}
	return latest
}

// sealDue is when the present epoch has all the messages that are worth waiting for.
func (h *Host) sealDue() time.Duration {
	for i := range h.partners.all {
		if p := &h.partners.all[i]; (p.isNeeded || p.mark.Needs) && p.keepsPace && p.mark.Begun < h.epochs.begun {
			return h.epochs.beganAt + partnerWait
		}
	}
	return 0
}

// flushDue is when the next flush may begin. What is written between two epochs waits for the second, if that is near.
func (h *Host) flushDue() time.Duration {
	e := &h.epochs
	switch {
	case !h.isBusy():
		return h.flushAt + h.throttle.period
	case e.sealed < e.begun:
		return h.sealDue()
	}
	return max(h.flushAt+h.throttle.period, e.beganAt+h.throttle.period*3/2)
}

// epochDeadline is when turnEpoch next has work, unless something arrives.
func (h *Host) epochDeadline() time.Duration {
	if !h.epochs.isRunning {
		return node.Never
	}
	due := min(h.epochDue(), h.partners.lateAt())
	if h.hasNothingToFlush() {
		return min(due, h.sealDue())
	}
	return due
}

// hasNothingToFlush reports whether the present epoch is open, and so far needs no flush.
func (h *Host) hasNothingToFlush() bool {
	return h.epochs.sealed < h.epochs.begun && !h.log.Flushing() && !h.needsFlush()
}

// sealEpoch notes that a flush has begun. If spare nodes are left out of it, the load is that of whole groups.
func (h *Host) sealEpoch() {
	e := &h.epochs
	nodes := len(h.flushing)
	if size := h.Cluster.Replicas; h.partners.hasSpare {
		nodes = nodes * size / (size/2 + 1)
	}
	e.sealed = e.begun
	h.throttle.flushBegun(nodes)
	e.isRunning = e.isRunning || h.isBusy()
}

// tellEpoch follows an iteration's messages.
func (h *Host) tellEpoch() {
	e := &h.epochs
	if !e.isRunning {
		return
	}
	e.isRunning = h.isBusy() || e.stored < e.begun || h.epochDue() != node.Never
	for i := range h.partners.all {
		p := &h.partners.all[i]
		h.mesh.Tell(p.host, link.Mark{Begun: e.begun, Stored: e.stored, Needs: p.isNeeded})
		e.isRunning = e.isRunning || p.isNeeded
	}
}
