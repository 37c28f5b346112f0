// Package link carries messages between hosts, on one connection for each pair
// that shares a group. The host with the lower id dials. Letters between groups may need more: see Mail.
//
// A stream is frames. Numbers of fixed size have their low byte first.
//
//	+--------+--------+------+------------+
//	| length | CRC32C | kind | body       |
//	| 4      | 4      | 1    | length - 1 |
//	+--------+--------+------+------------+
//
// The dialer sends a hello, the other a welcome, and the dialer a proof. Each
// proof is an HMAC of both hellos under the cluster's secret. Either end may send a
// refusal instead. Data frames follow, with the sender's clock and messages:
//
//	Uint group, Uint from, Uint to, Uint resource<<2|lane<<1|ack, Word nonce, Uint seq, String body
//
// A message that is larger than a frame goes in parts. When the network is slower than
// the sender, streams take turns, so a heartbeat does not wait behind another stream's data.
//
// Each end also sends heartbeats, by which the other watches it: see Health.
//
// A message is lost if its peer is not connected, if too much is queued, or if the connection
// breaks. None is repeated, or overtaken by one of its own stream, across connections too.
package link

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
)

const (
	// deadAfter is the silence after which a host gives up on a connection or a handshake.
	deadAfter = 2 * time.Second
	// A dial is repeated after a pause that doubles between these. One that was refused waits longer.
	minRedial     = 5 * time.Millisecond
	maxRedial     = 100 * time.Millisecond
	refusedRedial = time.Second
	// heldPoll is how often MayLink is asked again.
	heldPoll = 20 * time.Millisecond
	// absentAfter is how long a peer may be without a connection before that is logged.
	absentAfter = 3 * time.Second
)

// Receiver takes what arrives.
type Receiver interface {
	// Receive takes a message from a host. It reports false if the envelope makes no sense.
	Receive(host int, e *Envelope, body string) bool
	// Connected says that there is a new connection to a host. Earlier messages may have been lost.
	Connected(host int)
	// Reassess says that Mesh.Suspects may have another answer for the nodes of a host.
	Reassess(host int)
}

// Config is what a Mesh needs.
type Config struct {
	Net     netio.Net
	Cluster *deploy.Cluster
	Host    int
	// Design stands for all that two hosts must agree on to understand each other's messages.
	Design string
	// Release names the host's version of the design. Understands, if set, says
	// whether the Receiver can take the messages of a release whose Design differs.
	Release     string
	Understands func(release string) bool
	// HasLeft, if set, says whether a peer must no longer run a version, though its messages could be read.
	HasLeft func(peer int, release string) bool
	// Beside, if set, gives the other version of the upgrade that is under way, or nil.
	Beside func() *Translator
	// Fence names the design's fence, if it has one. A peer that names another, or none, shows nothing and is asked nothing.
	Fence    string
	Receiver Receiver
	Logger   *slog.Logger
	// Lives may be nil.
	Lives Lives
	// MayLink, if set, keeps the host from all its peers until it reports true.
	MayLink func() bool
	// Random gives 64 unpredictable bits.
	Random func() uint64
}

// Stats counts what a Mesh has done.
type Stats struct {
	Sent, Received, Dropped  int64 // messages
	SentBytes, ReceivedBytes int64
	Connects, Refusals       int64
	Suspicions               int64 // how often a peer has become a suspect
	Peers, Connected         int   // now
	Queued                   int   // bytes, now
}

// Mesh is one host's connections to the others. It belongs to the thread that polls its Net.
type Mesh struct {
	Config
	// Tight says that memory is short, so that less is queued for a slow peer.
	Tight bool

	congested []*peer  // with a backlog
	spare     [][]byte // buffers for frames
	listener  netio.Listener
	byHost    []*peer // nil for a host that shares no group
	peers     []*peer
	pending   []*peer // with a frame under way
	strangers []*conn
	greeted   uint64 // hellos answered
	clock     uint64 // the highest received
	sentClock uint64
	deadline  time.Duration
	complaint string // the last reason that was logged for a stranger
	stats     Stats

	addressees  map[int]*peer // by host: those that share no group, and have been sent letters
	demanded    []*conn       // the connections that are only for letters
	metOnDemand map[int]int   // by host: the highest generation that has had one

	translated Envelope // Send's copy

	vitals    Vitals
	delay     peak            // by which Tick has been late
	nextRound time.Duration   // of heartbeats to idle peers
	waits     []time.Duration // Queueing's buffer
	beatFrame []byte

	owed       []*conn // a frame of the fence
	fenceFrame []byte
	marked     bool // a mark has come
	markFrame  []byte
	answered   bool // such a frame has come since the last call of Answered
}

type peer struct {
	host       int
	conn       *conn // perhaps still in its handshake, if this host dials
	generation int   // the highest known
	metAs      int   // the generation that was last connected, or 0
	greeting   uint64
	frame      []byte
	backlog    backlog
	heard      time.Duration
	redial     time.Duration // when
	pause      time.Duration
	complaint  string
	outlived   string // the last of its lives that was refused
	dialError  error  // why the last dial failed
	missed     bool   // its absence has been logged
	watch
	crowding
	demand
}

func (p *peer) connected() bool { return p.conn != nil && p.conn.open }

// New listens on the host's peer address. The first Tick dials.
func New(cfg Config) (*Mesh, error) {
	m := &Mesh{Config: cfg, addressees: map[int]*peer{}, metOnDemand: map[int]int{}}
	m.findPeers()
	var err error
	m.listener, err = cfg.Net.Listen(cfg.Cluster.Hosts[cfg.Host].Peer, m.accept)
	return m, err
}

// findPeers makes the peers those of the cluster file. It keeps what it knows of those that stay.
func (m *Mesh) findPeers() {
	known := m.byHost
	m.byHost, m.peers = make([]*peer, len(m.Cluster.Hosts)), nil
	for _, host := range m.Cluster.Peers(m.Host) {
		p := &peer{host: host, generation: m.Cluster.Hosts[host].Generation, heard: m.Net.Now()}
		if host < len(known) && known[host] != nil {
			p = known[host]
		}
		m.byHost[host] = p
		m.peers = append(m.peers, p)
	}
}

// Dialect is the Release of a connected host, if it is another one that this host understands. Otherwise it is empty.
func (m *Mesh) Dialect(host int) string {
	if p := m.byHost[host]; p != nil && p.connected() {
		return p.conn.dialect
	}
	return ""
}

// Reconfigure takes addresses, generations and peers from a newer cluster file, in which this host has the same nodes.
func (m *Mesh) Reconfigure(c *deploy.Cluster) {
	old := m.Cluster
	m.Cluster = c
	for _, p := range m.peers {
		h := c.Hosts[p.host]
		p.generation = max(p.generation, h.Generation)
		if p.conn != nil && (h.Peer != old.Hosts[p.host].Peer || p.conn.generation < p.generation) {
			p.conn.close(errors.New("the host was replaced"))
		}
		hasLeft := func(n deploy.Node) bool {
			return c.Nodes[n.ID].Host != p.host && slices.Contains(c.GroupsOn(m.Host), n.Group)
		}
		if slices.ContainsFunc(old.NodesOn(p.host), hasLeft) {
			m.hangUp(p, errors.New("a node has left the host"))
		}
		p.redial = 0
	}
	m.findPeers()
	m.tickSoon()
}

// hangUp closes a peer's connections, with those that are in their handshakes.
func (m *Mesh) hangUp(p *peer, cause error) {
	for _, c := range append(slices.Clone(m.strangers), p.conn) {
		if c != nil && c.peer == p {
			c.close(cause)
		}
	}
}

// Close closes the listener and every connection.
func (m *Mesh) Close() {
	m.listener.Close()
	for _, c := range slices.Concat(m.strangers, m.demanded) {
		c.stream.Close()
	}
	for _, p := range m.peers {
		if p.conn != nil {
			p.conn.stream.Close()
		}
	}
}

// Clock is the highest clock that has been received.
func (m *Mesh) Clock() uint64 { return m.clock }

// Silence is how long a host has not been heard from.
func (m *Mesh) Silence(host int) time.Duration {
	if p := m.byHost[host]; p != nil {
		return m.Net.Now() - p.heard
	}
	return 0
}

// Met gives the generation of each host that has ever been connected, if only for letters.
func (m *Mesh) Met() map[int]int {
	met := maps.Clone(m.metOnDemand)
	for _, p := range m.peers {
		if p.met {
			met[p.host] = max(met[p.host], p.metAs)
		}
	}
	return met
}

// Connected lists the hosts that are connected now.
func (m *Mesh) Connected() (hosts []int) {
	for _, p := range m.peers {
		if p.connected() {
			hosts = append(hosts, p.host)
		}
	}
	return hosts
}

// Stats is the counts so far.
func (m *Mesh) Stats() Stats {
	s := m.stats
	s.Peers = len(m.peers)
	for _, p := range m.peers {
		if p.connected() {
			s.Connected++
			s.Queued += p.conn.stream.Queued() + p.backlog.bytes
		}
	}
	return s
}

// Traffic is the bytes that have been sent and received so far.
func (m *Mesh) Traffic() int64 { return m.stats.SentBytes + m.stats.ReceivedBytes }

// Stamp sets the clock of the frames that follow. Call it after Flush and before Send.
func (m *Mesh) Stamp(clock uint64) { m.sentClock = clock }

// Send queues a message for another host. The caller bounds those that are not droppable.
func (m *Mesh) Send(host int, e *Envelope, body []byte, droppable bool) {
	p := m.byHost[host]
	deliverable := p.connected()
	if deliverable && p.conn.translates() {
		m.translated = *e
		body, deliverable = p.conn.offered.Translate(&m.translated, body)
		e = &m.translated
	}
	if deliverable {
		m.send(p, e, body, droppable)
	} else {
		m.stats.Dropped++
	}
}

// send queues a message for a peer that is connected.
func (m *Mesh) send(p *peer, e *Envelope, body []byte, droppable bool) {
	switch {
	case len(body) > MaxMessage:
		m.stats.Dropped++
	case p.mayPass(e, len(body)):
		m.pass(p, e, body)
		m.stats.Sent++
	case droppable && !m.hasRoom(p):
		m.stats.Dropped++
	default:
		m.enqueue(p, e, body)
		m.stats.Sent++
	}
}

// pass adds a message to the peer's frame, which leaves ahead of its backlog.
func (m *Mesh) pass(p *peer, e *Envelope, body []byte) {
	if len(p.frame) > dataHead && len(p.frame)+len(body) > fullFrame {
		m.endFrame(p)
	}
	if len(p.frame) == 0 {
		p.frame = beginData(p.frame, kindData)
		m.pending = append(m.pending, p)
	}
	p.frame = appendMessage(p.frame, e, body)
}

// Flush writes the queued messages to their connections. If some must wait for room, it
// also flushes the Net. Call it after each Poll, so that those leave as room comes.
func (m *Mesh) Flush() {
	for _, p := range m.pending {
		if len(p.frame) > 0 {
			m.endFrame(p)
		}
	}
	m.pending = m.pending[:0]
	if len(m.congested) > 0 {
		m.drain()
	}
}

func (m *Mesh) endFrame(p *peer) {
	m.write(p, p.frame)
	p.frame = p.frame[:0]
}

func (m *Mesh) write(p *peer, frame []byte) {
	binary.LittleEndian.PutUint64(frame[frameHead+1:], m.sentClock)
	p.conn.stream.Write(sealFrame(frame))
	m.stats.SentBytes += int64(len(frame))
	p.conn.written += int64(len(frame))
	if p.onDemand {
		p.awaitConfirmation(m.Net.Now())
	} else if kind := frame[frameHead]; kind != kindBeat && kind != kindCrowded {
		m.noteTraffic(p)
	}
}

// Deadline is when Tick next has work that should not wait.
func (m *Mesh) Deadline() time.Duration { return m.deadline }

// Tick dials, sends heartbeats, judges the peers, and closes connections that have gone silent. Call it at the Deadline, or more often.
func (m *Mesh) Tick() {
	now := m.Net.Now()
	m.excuseOwnDelay(now)
	m.beginRound(now)
	m.tickOnDemand(now)
	for _, c := range slices.Clone(m.strangers) {
		if now-c.heard > deadAfter {
			c.close(errSilent)
		}
	}
	for _, p := range m.peers {
		if p.conn != nil && now-p.conn.heard > deadAfter {
			p.conn.close(errSilent)
		}
		m.noteAbsence(p)
		m.judge(p, now)
		switch {
		case p.connected():
			m.beat(p, now)
		case p.conn != nil || p.host < m.Host:
		case m.isHeld():
			m.deadline = min(m.deadline, now+heldPoll)
		case now >= p.redial:
			m.dial(p)
		default:
			m.deadline = min(m.deadline, p.redial)
		}
	}
}

func (m *Mesh) isHeld() bool { return m.MayLink != nil && !m.MayLink() }

// noteAbsence logs that a peer has been without a connection for a while, and that it is back. A refusal has its own message.
func (m *Mesh) noteAbsence(p *peer) {
	switch {
	case p.missed && p.connected():
		p.missed = false
		m.Logger.Info("link made", "peer", p.host)
	case p.missed || p.connected() || p.complaint != "" || m.isHeld() || m.Silence(p.host) < absentAfter:
	case p.host < m.Host:
		p.missed = true
		m.Logger.Warn("no link: the peer has not dialled this host", "peer", p.host, "own_addr", m.Cluster.Hosts[m.Host].Peer)
	case p.dialError != nil:
		p.missed = true
		m.Logger.Warn("no link: the peer cannot be dialled", "peer", p.host, "addr", m.Cluster.Hosts[p.host].Peer, "error", p.dialError)
	}
}

var errSilent = errors.New("nothing heard for " + deadAfter.String())
