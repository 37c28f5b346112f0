package host

import (
	"slices"
	"sync"

	"instep/internal/engine/network/link"
)

// Framing, checksumming and sending large messages takes a tenth of a busy leader's loop. With Options.Overlap they wait in an
// outbox for the next iteration, and another goroutine sends them while that takes its steps. It has the mesh's connections and the
// Net to itself meanwhile: a step only reads what the watcher knows of peers, which no send changes.

const (
	// overlapBytes is the size from which a message is worth another thread's time.
	overlapBytes = 16 << 10
	// keptOutbox is the largest buffer that the outbox keeps between turns.
	keptOutbox = 4 << 20
)

// outbox is messages of lossy links that are in the log, and have yet to be sent.
type outbox struct {
	parcels []parcel
	bodies  []byte
	source  []byte // the body that was copied last, which a multicast gives again; only its address is used
	sending sync.WaitGroup
}

type parcel struct {
	host     int
	envelope link.Envelope
	from, to int // in bodies
}

// postpones reports whether a message of a lossy link goes to the outbox. Those that follow one do too, to keep their order.
// A supplied resource rules it out, since a step may reach the Net through one.
func (m *member) postpones(body []byte) bool {
	h := m.host
	return len(h.outbox.parcels) > 0 || h.Overlap && len(body) >= overlapBytes && !slices.Contains(m.kinds, toSupplied)
}

func (o *outbox) add(host int, e *link.Envelope, body []byte) {
	if len(body) == 0 || len(body) != len(o.source) || &body[0] != &o.source[0] {
		o.bodies = append(o.bodies, body...)
		o.source = body
	}
	o.parcels = append(o.parcels, parcel{host: host, envelope: *e, from: len(o.bodies) - len(body), to: len(o.bodies)})
}

// sendOutbox sends what is in the outbox.
func (h *Host) sendOutbox() {
	o := &h.outbox
	if len(o.parcels) == 0 {
		return
	}
	h.sendCopy()
	for i := range o.parcels {
		p := &o.parcels[i]
		h.mesh.Send(p.host, &p.envelope, o.bodies[p.from:p.to], true)
	}
	h.mesh.Flush()
	h.Net.Flush()
	o.parcels = o.parcels[:0]
	o.bodies = o.bodies[:0]
	o.source = nil
	if cap(o.bodies) > keptOutbox {
		o.bodies = nil
	}
}

// runWhileSending is run, with the outbox sent meanwhile if there are steps to take, and otherwise first.
func (h *Host) runWhileSending() {
	if len(h.outbox.parcels) > 0 && len(h.turn) > 0 {
		h.outbox.sending.Go(h.sendOutbox)
	} else {
		h.sendOutbox()
	}
	h.run()
	h.outbox.sending.Wait()
}
