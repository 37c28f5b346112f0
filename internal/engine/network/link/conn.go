package link

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/clients/quota"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
)

// hello is what each end says of itself.
type hello struct {
	Version    int       `json:"version"`
	Cluster    string    `json:"cluster"`
	Design     string    `json:"design"`
	Release    string    `json:"release,omitempty"`
	Runs       string    `json:"runs,omitempty"`      // the sender's own release, if Design and Release are another's
	Marks      bool      `json:"marks,omitempty"`     // it takes frames of kindMark
	Mail       bool      `json:"mail,omitempty"`      // it takes letters
	Crowding   bool      `json:"crowding,omitempty"`  // it takes frames of kindCrowded
	OnDemand   bool      `json:"on_demand,omitempty"` // the connection is only for the dialer's letters
	Fence      string    `json:"fence,omitempty"`
	From       int       `json:"from"`
	To         int       `json:"to"`
	Generation int       `json:"generation"`
	Seats      string    `json:"seats,omitempty"`   // see Mesh.seats
	Expects    int       `json:"expects,omitempty"` // the other end's generation, as the sender knows it
	Lives      []string  `json:"lives,omitempty"`
	Nonce      [2]uint64 `json:"nonce"`
}

// refusal is a reason for which one end will not talk to the other.
type refusal struct {
	reason string
	theirs bool
}

func (r refusal) Error() string {
	if r.theirs {
		return "refused by the peer: " + r.reason
	}
	return "refused: " + r.reason
}

func refuse(format string, args ...any) error { return refusal{reason: fmt.Sprintf(format, args...)} }

// conn is one connection, from its handshake on.
type conn struct {
	mesh          *Mesh
	stream        netio.Conn
	peer          *peer // for an accepted one, nil until its hello
	dialed        bool
	open          bool // the handshake is over
	closed        bool
	takesMail     bool
	takesCrowding bool
	hellos        []byte
	dialect       string      // the other end's Release, if that is another one that this end understands
	foreign       bool        // the other end runs another release
	offered       *Translator // to the version that this end's hello named, if that is not its own
	generation    int         // the other end's
	lives         []string    // the same
	greeting      uint64      // how many hellos the mesh had answered, with this one's
	heard         time.Duration
	marks         *marks    // nil unless both ends take them
	exchange      *exchange // nil unless both ends have the same fence
	envelope      Envelope
	assemblies    map[streamID]*assembly
	announced     int // the sum of their sizes
	flow
}

func (m *Mesh) dial(p *peer) {
	c := &conn{mesh: m, peer: p, dialed: true, heard: m.Net.Now(), flow: flow{room: maxRoom}}
	p.conn, c.stream = c, m.Net.Dial(m.Cluster.Hosts[p.host].Peer, c)
	c.hellos = c.hello()
	c.send(kindHello, c.hellos)
}

func (m *Mesh) accept(stream netio.Conn) netio.Handler {
	// The oldest connection that is still in its handshake makes room.
	if len(m.strangers) >= len(m.peers)+quota.Handshakes() {
		m.strangers[0].close(errSilent)
	}
	c := &conn{mesh: m, stream: stream, heard: m.Net.Now(), flow: flow{room: maxRoom}}
	m.strangers = append(m.strangers, c)
	return c
}

func (c *conn) hello() []byte {
	m, p := c.mesh, c.peer
	h := hello{
		Version: Version, Cluster: m.Cluster.ID, Fence: m.Fence, Marks: true, Mail: true, Crowding: true, OnDemand: p.onDemand,
		From: m.Host, To: p.host, Generation: m.Cluster.Hosts[m.Host].Generation, Seats: m.seats(p.host),
		Expects: m.Cluster.Hosts[p.host].Generation,
		Nonce:   [2]uint64{m.Random(), m.Random()},
	}
	if m.Lives != nil {
		h.Lives = m.Lives.Own()
	}
	c.offerVersion(&h)
	text, _ := json.Marshal(h) // its types cannot fail
	return text
}

// seats digests the forks and generations of all hosts in the groups that this one shares with another. Two hosts link only if they
// agree on it. A host that has missed a replacement could otherwise count the old machine together with one that refuses it.
func (m *Mesh) seats(host int) string {
	sum := sha256.New()
	for _, own := range m.Cluster.NodesOn(m.Host) {
		group := m.Cluster.Group(own.Group)
		if !slices.ContainsFunc(group, func(n deploy.Node) bool { return n.Host == host }) {
			continue
		}
		for _, n := range group {
			sum.Write(binary.AppendVarint(nil, int64(m.Cluster.Hosts[n.Host].Generation)))
			if m.Cluster.Hosts[n.Host].IsFork {
				sum.Write(binary.AppendVarint(nil, int64(-n.Host)))
			}
		}
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}

func (c *conn) send(kind byte, parts ...[]byte) {
	frame := sealFrame(append(beginFrame(nil, kind), slices.Concat(parts...)...))
	c.stream.Write(frame)
	c.written += int64(len(frame))
}

// proof is what the sender of a frame of this kind shows.
func (c *conn) proof(kind byte) []byte {
	return c.mesh.Cluster.Prove(append([]byte{kind}, c.hellos...))
}

func (c *conn) isProof(shown []byte, kind byte) bool {
	return c.mesh.Cluster.IsProof(shown, append([]byte{kind}, c.hellos...))
}

// Received implements netio.Handler.
func (c *conn) Received(p []byte) (used int) {
	for !c.closed {
		limit := maxHandshake
		if c.open {
			limit = maxFrame
			c.heard = c.mesh.Net.Now()
			if !c.peer.onDemand {
				c.mesh.hear(c.peer)
			} else if used < len(p) {
				c.hearOnDemand()
			}
		}
		frame, err := nextFrame(p[used:], limit)
		if frame != nil {
			used += frameHead + len(frame)
			err = c.handle(frame[0], frame[1:])
		} else if err == nil {
			return used
		}
		if err != nil {
			c.close(err)
		}
	}
	return len(p)
}

// Closed implements netio.Handler.
func (c *conn) Closed(err error) { c.close(err) }

func (c *conn) handle(kind byte, body []byte) error {
	switch {
	case kind == kindData && c.open:
		return c.data(body)
	case kind == kindPart && c.open:
		return c.part(body)
	case kind == kindMark && c.open && c.marks != nil:
		return c.takeMark(body)
	case kind == kindFence && c.open && c.exchange != nil:
		return c.takeFence(body)
	case kind == kindLives && c.open && c.hasLives():
		return c.takeLives(body)
	case kind == kindCrowded && c.open:
		return c.takeCrowded(body)
	case kind == kindBeat && c.open:
		return c.heartbeat(body)
	case kind == kindRefusal && c.peer != nil:
		return refusal{string(body[:min(len(body), 256)]), true}
	case c.open:
	case kind == kindHello && c.peer == nil:
		return c.welcome(body)
	case kind == kindWelcome && c.dialed && len(body) > sha256.Size:
		c.hellos = append(c.hellos, body[sha256.Size:]...)
		if err := c.check(body[sha256.Size:]); err != nil {
			return err
		}
		if !c.isProof(body[:sha256.Size], kindWelcome) {
			return refuse("the hosts have different secrets")
		}
		c.send(kindProof, c.proof(kindProof))
		return c.establish()
	case kind == kindProof && !c.dialed && c.peer != nil:
		if !c.isProof(body, kindProof) {
			return refuse("the hosts have different secrets")
		}
		return c.establish()
	}
	return errMalformed
}

func (c *conn) welcome(text []byte) error {
	if c.mesh.isHeld() {
		return errors.New("this host may not link yet")
	} else if err := c.check(text); err != nil {
		return err
	}
	m := c.mesh
	own := c.hello()
	m.greeted++
	c.hellos = slices.Concat(text, own)
	c.greeting = m.greeted
	c.send(kindWelcome, c.proof(kindWelcome), own)
	return nil
}

// check judges the other end's hello.
func (c *conn) check(text []byte) error {
	m := c.mesh
	var h hello
	if json.Unmarshal(text, &h) != nil {
		return errMalformed
	}
	switch {
	case h.Version != Version:
		return refuse("the hosts speak versions %d and %d of the link protocol", h.Version, Version)
	case h.Cluster != m.Cluster.ID:
		return refuse("the hosts belong to different clusters")
	case h.To != m.Host || h.From < 0 || h.From >= len(m.byHost) || m.byHost[h.From] == nil && !h.OnDemand ||
		c.dialed && h.From != c.peer.host || !c.dialed && h.From > m.Host && !h.OnDemand:
		return refuse("host %d looked for host %d and found host %d; the cluster files differ", h.From, h.To, m.Host)
	}
	if err := c.checkVersion(&h); err != nil {
		return err
	}
	if h.Marks {
		c.marks = new(marks)
	}
	if h.Fence != "" && h.Fence == m.Fence && !h.OnDemand {
		c.exchange = &exchange{shown: make([]int64, len(m.Cluster.Nodes))}
	}
	c.takesMail = h.Mail
	switch {
	case c.dialed:
	case h.OnDemand:
		c.peer = m.demandedPeer(h.From)
	default:
		c.peer = m.byHost[h.From]
	}
	c.generation, c.lives, c.takesCrowding = h.Generation, h.Lives, h.Crowding
	if err := c.checkGeneration(); err != nil {
		return err
	} else if own := m.Cluster.Hosts[m.Host].Generation; own < h.Expects {
		return refuseReplaced(m.Host, own, h.Expects)
	} else if h.Seats != "" && h.Seats != m.seats(h.From) {
		return refuse("one of hosts %d and %d has not heard of a replacement or a move", h.From, m.Host)
	}
	return nil
}

func (c *conn) checkGeneration() error {
	if p := c.peer; c.generation < p.generation {
		return refuseReplaced(p.host, c.generation, p.generation)
	}
	return nil
}

func refuseReplaced(host, generation, newest int) error {
	return refuse("host %d has been replaced: generation %d is older than %d", host, generation, newest)
}

// establish makes this the peer's connection. A dialer sends data only on its latest
// connection, so one that was greeted earlier than the last could only bring old messages.
func (c *conn) establish() error {
	m := c.mesh
	p := c.peer
	if err := c.checkGeneration(); err != nil {
		return err
	}
	if c.greeting < p.greeting {
		return errors.New("a newer connection has taken its place")
	}
	if err := c.checkLife(); err != nil {
		return err
	}
	if p.conn != nil && p.conn != c {
		p.conn.close(errors.New("the peer connected again"))
	}
	m.strangers = slices.DeleteFunc(m.strangers, func(s *conn) bool { return s == c })
	c.open, c.hellos, c.heard = true, nil, m.Net.Now()
	p.conn = c
	p.greeting = c.greeting
	p.generation = c.generation
	p.pause = 0
	p.complaint = ""
	p.heard = c.heard
	if p.onDemand {
		p.unconfirmed = 0
		m.metOnDemand[p.host] = max(m.metOnDemand[p.host], c.generation)
		if !c.dialed {
			m.demanded = append(m.demanded, c)
		}
		return nil
	}
	netio.Urgent(c.stream)
	c.meet()
	m.beginWatch(p)
	m.stats.Connects++
	m.Logger.Debug("connected", "peer", p.host)
	m.Receiver.Connected(p.host)
	return nil
}

func (c *conn) close(cause error) {
	if c.closed {
		return
	}
	m := c.mesh
	p := c.peer
	why, refused := errors.AsType[refusal](cause)
	if refused && !why.theirs {
		c.send(kindRefusal, []byte(why.reason))
	}
	c.closed = true
	c.stream.Close()
	m.strangers = slices.DeleteFunc(m.strangers, func(s *conn) bool { return s == c })
	if refused {
		m.stats.Refusals++
		last := &m.complaint
		host := -1
		if p != nil {
			last = &p.complaint
			host = p.host
		}
		if *last != why.reason {
			*last = why.reason
			m.Logger.Warn("no link", "peer", host, "error", cause)
		}
	} else if c.open && !p.onDemand {
		m.Logger.Info("link lost", "peer", p.host, "error", cause)
	} else if c.dialed {
		p.dialError = cause
	}
	if p == nil || p.conn != c {
		return
	}
	p.conn = nil
	p.frame = p.frame[:0]
	p.backlog = backlog{}
	p.pause = min(max(2*p.pause, minRedial), maxRedial)
	p.redial = m.Net.Now() + p.pause
	if refused {
		p.redial += refusedRedial
	}
	m.tickSoon()
}
