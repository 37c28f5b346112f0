package link

import (
	"math"
	"slices"
	"time"

	"instep/internal/engine/network/netio"
)

// This file is the watcher: each end of a connection sends heartbeats, measures round trips
// with them, and suspects the other end when it is overdue or when the connection has closed.

const (
	// A host sends a peer a heartbeat every busyBeat until they have carried no message for busyFor, and then every idleBeat.
	busyBeat = 50 * time.Millisecond
	idleBeat = 200 * time.Millisecond
	busyFor  = 2 * time.Second

	// A peer is suspected when it is later than it promised by two round trips and a margin. The margin
	// is marginFactor times the longest recent delay of either host, within these bounds.
	minMargin    = 200 * time.Millisecond
	maxMargin    = 650 * time.Millisecond
	marginFactor = 4
	// delayHalfLife is how fast a delay is forgotten.
	delayHalfLife = 15 * time.Second
	// startGrace is how long a host that has just started waits for a first connection before it suspects the peer.
	startGrace = time.Second

	// The smoothed round trip moves by one part in smoothing towards each sample.
	smoothing = 4
	// Health.Fastest is the least of the samples of the last one or two fastestWindows.
	fastestWindow = 250 * time.Millisecond
	// A round trip without queues is taken to be the least of the last one or two floorWindows.
	floorWindow = 5 * time.Second
	// Loss is measured over at least lossWindow and lossSegments.
	lossWindow   = 500 * time.Millisecond
	lossSegments = 8
)

// Health is what a host knows of a peer.
type Health struct {
	Connected bool
	// Suspected says that the peer's connection has closed, that the peer is overdue, or that it does not hear this host.
	Suspected bool
	// Silence is how long the peer has not been heard from, and Timeout the silence that would make it a suspect.
	Silence, Timeout time.Duration
	// RoundTrip is smoothed, and includes the time that a message waits for either host's loop.
	// Fastest is the least of recent round trips, which is about the network's share. Both are 0 until measured.
	RoundTrip, Fastest time.Duration
	// Backlog is about how long a large message would wait before it is sent.
	Backlog time.Duration
	// Loss is the share of recent segments to the peer that had to be sent again.
	Loss float64
	// Vitals is what the peer last said of itself on the present connection.
	Vitals
}

// watch is the watcher's state for one peer.
type watch struct {
	// What this host sends.
	nextBeat time.Duration
	interval time.Duration // that the last heartbeat promised
	busyTill time.Duration

	// What it has received.
	promise        time.Duration // the longest that the peer means to be silent
	stamp, stampAt time.Duration // of the peer's last heartbeat, by the peer's clock and by this host's
	vitals         Vitals
	deafSince      time.Duration // when it began to say that it does not hear this host, or 0

	// What it concludes.
	excused      time.Duration // the part of the present silence in which this host did not run
	delay        peak
	roundTrip    time.Duration
	fastest      trough
	floor        trough
	loss         lossGauge
	met          bool // there has been a connection
	overdue      bool
	overdueSince time.Duration
	suspected    bool
}

// Health is what the mesh knows of a host. It is zero for one that shares no group.
func (m *Mesh) Health(host int) Health {
	p := m.byHost[host]
	if p == nil {
		return Health{}
	}
	h := Health{
		Connected: p.connected(), Suspected: p.suspected, Silence: m.Silence(host), Timeout: m.timeout(p),
		RoundTrip: p.roundTrip, Fastest: p.fastest.least(), Loss: p.loss.share, Vitals: p.vitals,
	}
	if h.Connected {
		h.Backlog = p.conn.wait
	}
	return h
}

// Healths yields the Health of each host that shares a group.
func (m *Mesh) Healths(yield func(host int, h Health) bool) {
	for _, p := range m.peers {
		if !yield(p.host, m.Health(p.host)) {
			return
		}
	}
}

// Fastest is the field of that name in a host's Health.
func (m *Mesh) Fastest(host int) time.Duration {
	if p := m.byHost[host]; p != nil {
		return p.fastest.least()
	}
	return 0
}

// Queueing is the time that a round trip to another machine spends in queues, those of the two hosts' loops included.
// It is the median over the busy peers, so a sick minority does not raise it. Without any it is 0.
func (m *Mesh) Queueing() time.Duration {
	now := m.Net.Now()
	own := m.Cluster.Hosts[m.Host].Machine
	waits := m.waits[:0]
	for _, p := range m.peers {
		if p.connected() && now < p.busyTill && m.Cluster.Hosts[p.host].Machine != own {
			waits = append(waits, max(p.roundTrip-p.floor.least(), 0))
		}
	}
	m.waits = waits
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}

// Suspects reports whether a host is suspected, or has said that this node of its own has stopped or is stuck.
// A host that is in trouble itself ignores that others are stuck: they may share a disk, and it could do no better.
func (m *Mesh) Suspects(host, node int) bool {
	if host != m.Host && m.byHost[host].suspected || m.Stopped(host, node) {
		return true
	}
	return !m.vitals.inTrouble() && slices.Contains(m.vitalsOf(host).Stuck, node)
}

// Stopped reports whether a host has said that this node of its own has stopped.
func (m *Mesh) Stopped(host, node int) bool { return slices.Contains(m.vitalsOf(host).Stopped, node) }

func (m *Mesh) vitalsOf(host int) *Vitals {
	if host == m.Host {
		return &m.vitals
	}
	return &m.byHost[host].vitals
}

// SetVitals sets what heartbeats say of this host. If other nodes have stopped or are stuck than before, the peers hear at once.
func (m *Mesh) SetVitals(v Vitals) {
	isNews := !v.namesSameNodes(m.vitals) || v.inTrouble() != m.vitals.inTrouble()
	m.vitals = v
	if !isNews {
		return
	}
	for _, p := range m.peers {
		m.beatSoon(p)
		m.Receiver.Reassess(p.host)
	}
	m.Receiver.Reassess(m.Host)
}

// tickSoon brings the Deadline forward to the present.
func (m *Mesh) tickSoon() { m.deadline = min(m.deadline, m.Net.Now()) }

func (m *Mesh) beatSoon(p *peer) {
	p.nextBeat = 0
	m.tickSoon()
}

// noteTraffic follows a frame of messages to a peer.
func (m *Mesh) noteTraffic(p *peer) {
	p.busyTill = m.Net.Now() + busyFor
	if p.interval != busyBeat {
		m.beatSoon(p)
	}
}

// hear follows any bytes from a peer.
func (m *Mesh) hear(p *peer) {
	now := m.Net.Now()
	if p.suspected {
		m.tickSoon()
	} else if late := now - p.heard - p.promise; late > 0 {
		m.learn(&p.delay, late)
	}
	p.heard = now
	p.excused = 0
}

// learn notes a delay. One that is longer than any margin was an outage, and says nothing about the next delay.
func (m *Mesh) learn(delays *peak, delay time.Duration) {
	if delay < maxMargin {
		delays.add(m.Net.Now(), delay)
	}
}

// beginWatch follows a new connection, perhaps to a new process.
func (m *Mesh) beginWatch(p *peer) {
	p.met = true
	p.metAs = p.generation
	p.promise = idleBeat
	p.stamp = 0
	p.deafSince = 0
	p.excused = 0
	p.loss = lossGauge{}
	p.conn.setRoom(minRoom)
	m.setPeerVitals(p, Vitals{})
	m.beatSoon(p)
}

func (m *Mesh) setPeerVitals(p *peer, v Vitals) {
	isNews := !v.namesSameNodes(p.vitals)
	p.vitals = v
	if isNews {
		m.Receiver.Reassess(p.host)
	}
}

// excuseOwnDelay keeps a host that has not run for a while from blaming its peers, which may have shared the cause.
func (m *Mesh) excuseOwnDelay(now time.Duration) {
	late := now - m.deadline
	if late <= 0 || m.deadline == 0 { // the first Tick is not late
		return
	}
	m.learn(&m.delay, late)
	for _, p := range m.peers {
		p.excused = min(p.excused+late, now-p.heard)
		if p.deafSince != 0 {
			p.deafSince = min(p.deafSince+late, now)
		}
	}
}

func (m *Mesh) timeout(p *peer) time.Duration {
	if !p.met {
		return startGrace
	}
	now := m.Net.Now()
	margin := marginFactor * max(p.delay.at(now), m.delay.at(now))
	if m.fillsALink(now) {
		margin = maxMargin
	}
	return p.promise + 2*p.roundTrip + min(max(margin, minMargin), maxMargin)
}

// judge decides whether a peer is suspected.
func (m *Mesh) judge(p *peer, now time.Duration) {
	timeout := m.timeout(p)
	m.judgeSilence(p, now, p.heard+p.excused+timeout)
	deaf := p.deafSince != 0 && now >= p.deafSince+timeout
	suspected := p.overdue || deaf || p.met && !p.connected()
	if suspected == p.suspected {
		return
	}
	p.suspected = suspected
	if suspected {
		m.stats.Suspicions++
	}
	if suspected && p.connected() {
		m.Logger.Info("the peer is suspected", "peer", p.host, "silence", now-p.heard, "deaf", deaf)
	}
	m.Receiver.Reassess(p.host)
}

// judgeSilence decides whether a peer is overdue. Only the peer itself ends that, and not a timeout that has grown since.
func (m *Mesh) judgeSilence(p *peer, now, due time.Duration) {
	if p.overdue && p.heard <= p.overdueSince {
		return
	}
	overdue := now >= due
	if overdue != p.overdue {
		p.nextBeat = 0
	}
	p.overdue = overdue
	if overdue {
		p.overdueSince = now
	} else {
		m.deadline = min(m.deadline, due)
	}
}

// beginRound starts a round of idle heartbeats if one is due.
func (m *Mesh) beginRound(now time.Duration) {
	if now >= m.nextRound {
		m.nextRound = now + idleBeat
		for _, p := range m.peers {
			if p.interval == idleBeat {
				p.nextBeat = 0
			}
		}
	}
	m.deadline = m.nextRound
}

// joinRound follows a peer's idle heartbeat. If this host's own round is less than half a period away, it begins now.
// Idle hosts so fall into step, and each is woken in one burst. Waking is most of what an idle process costs.
func (m *Mesh) joinRound(now time.Duration) {
	if m.nextRound-now < idleBeat/2 {
		m.nextRound = now
		m.tickSoon()
	}
}

// beat sends a connected peer a heartbeat if one is due.
func (m *Mesh) beat(p *peer, now time.Duration) {
	if now >= p.nextBeat {
		p.interval = idleBeat
		p.nextBeat = m.nextRound
		if now < p.busyTill {
			// All busy peers' heartbeats fall on multiples of their interval, so that they share one waking.
			p.interval = busyBeat
			p.nextBeat = now - now%busyBeat + busyBeat
		}
		p.loss.sample(now, p.conn.stream, p.backlog.bytes > 0)
		p.conn.fitRoom(now)
		m.noteCrowding(p, now)
		if p.conn.stream.Queued() < 4*maxRoom {
			b := heartbeat{stamp: now, echo: p.stamp, held: now - p.stampAt, promise: p.interval, deaf: p.overdue, Vitals: m.vitals}
			m.beatFrame = b.append(beginData(m.beatFrame, kindBeat))
			m.write(p, m.beatFrame)
		}
	}
	m.deadline = min(m.deadline, p.nextBeat)
}

// takeBeat takes a peer's heartbeat.
func (m *Mesh) takeBeat(p *peer, b heartbeat) {
	now := m.Net.Now()
	if b.promise < p.promise {
		m.deadline = min(m.deadline, now+b.promise+minMargin)
	}
	if b.promise == idleBeat {
		m.joinRound(now)
	}
	p.promise = b.promise
	p.stamp = b.stamp
	p.stampAt = now
	m.setPeerVitals(p, b.Vitals)
	if !b.deaf {
		p.deafSince = 0
	} else if p.deafSince == 0 {
		p.deafSince = now
	}

	// A heartbeat that waited out a stall of either host measures the stall.
	sample := max(now-b.echo-b.held, time.Microsecond)
	if b.echo == 0 || sample > deadAfter || p.suspected {
		return
	}
	p.fastest.add(now, sample, fastestWindow)
	p.floor.add(now, sample, floorWindow)
	if p.roundTrip == 0 {
		p.roundTrip = sample
	}
	p.roundTrip += (min(sample, 2*p.roundTrip+busyBeat) - p.roundTrip) / smoothing
}

// peak is the largest of some durations, each of which halves in every delayHalfLife.
type peak struct{ value, since time.Duration }

func (p *peak) at(now time.Duration) time.Duration {
	return time.Duration(float64(p.value) * math.Exp2(-float64(now-p.since)/float64(delayHalfLife)))
}

func (p *peak) add(now, d time.Duration) {
	if d > p.at(now) {
		*p = peak{value: d, since: now}
	}
}

// trough is the least of the durations of this window and the last.
type trough struct{ current, previous, since time.Duration }

func (t *trough) add(now, d, window time.Duration) {
	switch {
	case t.current == 0:
		*t = trough{current: d, previous: d, since: now}
	case now >= t.since+window:
		*t = trough{current: d, previous: t.current, since: now}
	default:
		t.current = min(t.current, d)
	}
}

func (t *trough) least() time.Duration { return min(t.current, t.previous) }

// lossGauge follows the share of a connection's segments that are sent again.
type lossGauge struct {
	share   float64
	counted netio.Segments
	since   time.Duration
}

// sample counts no loss on a link that this host fills, since that is how TCP finds its rate.
func (g *lossGauge) sample(now time.Duration, c netio.Conn, isFull bool) {
	if now < g.since+lossWindow {
		return
	}
	segments := netio.CountSegments(c)
	sent := segments.Sent - g.counted.Sent
	if sent < lossSegments {
		return
	}
	resent := max(int32(segments.Resent-g.counted.Resent), 0)
	if isFull {
		resent = 0
	}
	*g = lossGauge{share: float64(resent) / float64(sent), counted: segments, since: now}
}
