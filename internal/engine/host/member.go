package host

import (
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/network/link"
	"instep/internal/engine/process/deploy"
	"instep/runtime/node"
	"instep/runtime/wire"
)

// member is a node in its host. It is the node's Env and Sink.
type member struct {
	*node.Node
	host  *Host
	slot  int
	place deploy.Node
	hosts []int // of its group's nodes, by index
	state record.BootState

	// By resource.
	kinds     []outlet
	frontends []port.Frontend
	supplied  []node.Supplied
	reliable  *reliable // nil without a reliable link

	status                    port.Status
	requests                  int64
	isActive, inTurn, isDirty bool // it is in the host's list of that name
	isSuspended               bool
	arming                    bool // what the running flush will tell the witness
	slowness                  time.Duration
	envelope                  link.Envelope
	shown                     int64 // in the fence, as far as the peers have been told

	busyTill time.Duration // with writes that wait for epochs
	warnAt   time.Duration // the earliest for another warning of a message that is too large

	heldBack   bool          // at the last tick it was not allowed a step
	heldBackAt time.Duration // since when

	closed  bool       // it has failed, and its ports are shut
	rebuilt *node.Node // its state before the failed step; only the thread that writes checkpoints uses it
}

// outlet is where a resource's outputs go.
type outlet uint8

const (
	toNowhere outlet = iota
	toLink
	toReliable
	toPort
	toSupplied
	toMail
)

func newMember(h *Host, slot int, place deploy.Node) *member {
	resources := h.Design.Schema.Resources
	m := &member{
		host: h, slot: slot, place: place, kinds: make([]outlet, len(resources)),
		frontends: make([]port.Frontend, len(resources)), supplied: make([]node.Supplied, len(resources)),
	}
	for _, n := range h.Cluster.Group(place.Group) {
		m.hosts = append(m.hosts, n.Host)
	}
	return m
}

func (m *member) openResources() (err error) {
	h := m.host
	for res, r := range h.Design.Schema.Resources {
		switch r.Kind {
		case node.KindTimer, node.KindDetector, node.KindClock, node.KindWallClock, node.KindNonce, node.KindBoot, node.KindMemory:
		case node.KindLink:
			m.kinds[res] = toLink
		case node.KindMail:
			m.kinds[res] = toMail
		case node.KindReliable:
			m.kinds[res], m.reliable = toReliable, newReliable(m)
		case node.KindPort:
			if h.Frontend == nil {
				continue
			}
			f, err := h.Frontend(m.place, res)
			if err != nil {
				return m.blame(err)
			}
			if threaded, ok := f.(port.Threaded); ok {
				threaded.PrepareWith(m.Preparer(res))
			}
			if f != nil {
				m.kinds[res], m.frontends[res], h.ports = toPort, f, append(h.ports, memberPort{Frontend: f, member: m, res: res})
			}
		default:
			if h.Supply == nil {
				return fmt.Errorf("resource %s is of kind %q, which this program does not supply", r.Name, r.Kind)
			}
			if m.supplied[res], err = h.Supply(m.place, res); err != nil {
				return m.blame(err)
			}
			m.kinds[res] = toSupplied
			m.Supply(res, m.supplied[res])
		}
	}
	return nil
}

func (m *member) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("node %d (group %d, self = %s): %w", m.place.ID, m.place.Group, m.name(), err)
}

func (m *member) name() string { return m.host.Design.Schema.Nodes[m.place.Index].Name }

func (m *member) activate() {
	if !m.isActive {
		m.isActive = true
		m.host.active = append(m.host.active, m)
	}
}

// Random implements node.Env.
func (m *member) Random() uint64 { return m.host.random.Uint64() }

// TimeOfDay implements node.Env.
func (m *member) TimeOfDay() time.Time { return m.host.TimeOfDay() }

// Consumed implements node.Env.
func (m *member) Consumed(res, sender int, lane wire.Lane, message node.Message) {
	m.reliable.consumed(res, sender, lane, message)
}

// Print implements node.Env.
func (m *member) Print(text string) {
	m.host.Log.Info("print", "node", m.place.ID, "group", m.place.Group, "self", m.name(), "value", text)
}

// Output implements node.Sink.
func (m *member) Output(o *node.Output, body []byte) {
	switch kind := m.kinds[o.Resource]; kind {
	case toPort:
		m.frontends[o.Resource].Reply(o.Conn, o.Seq, body)
	case toSupplied:
		m.supplied[o.Resource].Write(body)
	case toMail:
		m.post(o, body)
	case toLink, toReliable:
		m.envelope = link.Envelope{To: o.To, Resource: o.Resource, Lane: o.Lane, Nonce: m.Nonce(), Seq: uint64(o.Seq)}
		if kind == toReliable {
			m.reliable.keep(&m.envelope, body)
		}
		m.send(&m.envelope, body, o.Digest)
	}
}

// Replies implements node.Sink.
func (m *member) Replies(res int, run *port.Run) {
	if m.kinds[res] == toPort {
		port.ReplyRun(m.frontends[res], run)
	}
}

// send fills in the envelope's sender, and sends it to a node of the group. sum is the digest.Bytes of body.
func (m *member) send(e *link.Envelope, body []byte, sum uint64) {
	e.Group = m.place.Group
	e.From = m.place.Index
	h := m.host
	to := m.hosts[e.To]
	if to == h.Host {
		receiver{h}.Receive(to, e, string(body))
		return
	}
	if len(body) > link.MaxMessage && h.now >= m.warnAt {
		m.warnAt = h.now + time.Minute
		h.Log.Warn("dropped a message that is over the limit of 64 MiB", "node", m.place.ID, "link", h.Design.Schema.Resources[e.Resource].Name, "bytes", len(body))
	}
	if h.Copy != nil {
		h.Copy.Sent(m.slot, body, sum)
	}
	if m.kinds[e.Resource] == toLink && m.postpones(body) {
		h.outbox.add(to, e, body)
	} else {
		h.mesh.Send(to, e, body, m.kinds[e.Resource] == toLink)
	}
}

// receiver takes a host's messages.
type receiver struct{ *Host }

// Receive implements link.Receiver.
func (r receiver) Receive(from int, e *link.Envelope, body string) bool {
	if e.Resource == link.Mail {
		return r.receiveLetter(from, e, body)
	}
	if r.dialects != nil {
		var readable bool
		body, readable = r.translate(from, e, body)
		if !readable {
			return true
		}
	}
	size := r.Cluster.Replicas
	if e.Group >= r.Cluster.Groups || e.From >= size || e.To >= size {
		return false
	}
	m := r.byID[r.Cluster.NodeID(e.Group, e.To)]
	if m == nil || m.hosts[e.From] != from || e.Resource >= len(m.kinds) {
		return false
	}
	switch kind := m.kinds[e.Resource]; {
	case m.Failure() != nil:
		return true
	case kind == toReliable:
		m.reliable.receive(e, body)
	case kind != toLink || e.Ack:
		return false
	case r.sheds(body):
		r.stats.Overflowed++
	case !m.Deliver(e.Resource, e.From, e.Lane, node.Message{Nonce: e.Nonce, Seq: e.Seq, Body: body}):
		r.stats.Overflowed++
	}
	if r.Copy != nil && from != r.Host.Host && !r.mesh.Foreign(from) {
		r.Copy.Received(m.slot, body)
	}
	m.activate()
	return true
}

// Connected implements link.Receiver.
func (r receiver) Connected(host int) {
	for _, m := range r.members {
		if m.shown != 0 && slices.Contains(m.hosts, host) {
			r.mesh.Show(host, m.place.ID, m.shown)
		}
		if m.reliable != nil {
			m.reliable.resend(host)
		}
	}
}
