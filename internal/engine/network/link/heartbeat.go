package link

import (
	"slices"
	"time"

	"instep/runtime/wire"
)

// MaxNote is the size of the largest Vitals.Note. A larger one is not sent.
const MaxNote = 8 << 10

// Vitals is what a host says of itself in each heartbeat.
type Vitals struct {
	// Flush is how long its recent flushes took, or the running one if that has taken longer.
	Flush time.Duration
	// Stopped has the ids of its nodes that a failed step has stopped, and Stuck of those that cannot get on for now.
	Stopped, Stuck []int
	// Note is passed on as it is.
	Note string
}

// slowFlush is well short of the flush after which a host calls its nodes stuck.
const slowFlush = 500 * time.Millisecond

func (v Vitals) inTrouble() bool { return len(v.Stuck) > 0 || v.Flush >= slowFlush }

func (v Vitals) namesSameNodes(other Vitals) bool {
	return slices.Equal(v.Stopped, other.Stopped) && slices.Equal(v.Stuck, other.Stuck)
}

// heartbeat is the body of a frame of kindBeat, after its clock. Each duration is a Uint of microseconds:
//
//	stamp, echo, held, promise, flush, Bool deaf, the stopped nodes, the stuck nodes, String note
//
// A list of nodes is a Uint count and a Uint for each.
type heartbeat struct {
	stamp   time.Duration // the sender's time
	echo    time.Duration // the stamp of the last heartbeat that it received, or 0
	held    time.Duration // how long ago it received that
	promise time.Duration // it sends the next within this time
	deaf    bool          // the receiver is overdue there
	Vitals
}

func (h *heartbeat) append(b []byte) []byte {
	for _, d := range []time.Duration{h.stamp, h.echo, h.held, h.promise, h.Flush} {
		b = wire.AppendUint(b, uint64(d.Microseconds()))
	}
	b = wire.AppendBool(b, h.deaf)
	for _, nodes := range [][]int{h.Stopped, h.Stuck} {
		b = wire.AppendUint(b, uint64(len(nodes)))
		for _, id := range nodes {
			b = wire.AppendUint(b, uint64(id))
		}
	}
	if len(h.Note) > MaxNote {
		return wire.AppendUint(b, 0)
	}
	return append(wire.AppendUint(b, uint64(len(h.Note))), h.Note...)
}

func readHeartbeat(r *wire.Reader) (h heartbeat) {
	const century = 100 * 365 * 24 * time.Hour / time.Microsecond
	for _, d := range []*time.Duration{&h.stamp, &h.echo, &h.held, &h.promise, &h.Flush} {
		*d = time.Duration(min(r.Uint(), uint64(century))) * time.Microsecond
	}
	h.promise = min(h.promise, deadAfter)
	h.deaf = r.Bool()
	for _, nodes := range []*[]int{&h.Stopped, &h.Stuck} {
		for range r.Count() {
			*nodes = append(*nodes, int(r.Uint()))
		}
	}
	h.Note = r.Text()
	return h
}

// heartbeat takes a frame of kindBeat.
func (c *conn) heartbeat(body []byte) error {
	r := c.openFrame(body, true)
	h := readHeartbeat(&r)
	if r.Bad() || r.Offset() < len(body) {
		return errMalformed
	}
	c.mesh.takeBeat(c.peer, h)
	return nil
}
