package verify

import (
	"cmp"
	"fmt"
	"math/bits"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/internal/trace/replay"
	"instep/runtime/digest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// This file follows a node's messages, replies and writes to external resources from their steps until they leave.
// From format 3 on, the runtime digests the bytes, the address and the lane of each. The same is worked out here
// from the evaluator's values. In older recordings the generated code has digested the value, as the evaluator does.

// firstWithBytes is the first format whose digests cover the bytes of outputs.
const firstWithBytes = 3

var (
	toField   = value.Symbol("to")
	bodyField = value.Symbol("body")
	connField = value.Symbol("conn")
	seqField  = value.Symbol("seq")
)

// output is a message, a reply or a write.
type output struct {
	box      *outbox // nil unless it is a message that the recording has
	flush    uint64  // how many flushes must be done before it leaves
	digest   uint64  // as digest.Output gives it; 0 if that is not known
	postmark uint64  // the Sum of a letter's
	isSummed bool    // its node's outflow has it already
}

// isOutput reports whether a write to a view leaves the node.
func isOutput(view layout.View) bool {
	switch view {
	case layout.Link, layout.EarlyLink, layout.ReliableLink, layout.Multicast, layout.EarlyMulticast, layout.Port, layout.EarlyPort, layout.External, layout.Mail:
		return true
	}
	return false
}

// leavesAsBytes reports whether a write is in the chain by its bytes, and not by its value.
func (m *model) leavesAsBytes(s *ir.Write) bool {
	return m.withBytes && isOutput(m.layout.ViewOf(s.View))
}

// bodyDigester compiles the digest by which a recording knows the body of an output to resource res.
func (n *seat) bodyDigester(s *ir.Write, res int) func(value.Value) uint64 {
	if !n.model.withBytes {
		return value.Value.Digest
	}
	encode := n.bodyEncoder(s, res)
	return func(v value.Value) uint64 {
		e := &n.encoding
		e.bytes = e.bytes[:0]
		encode(e, v)
		return digest.Bytes(e.bytes)
	}
}

// bodyEncoder compiles the encoder of the body of an output to resource res.
func (n *seat) bodyEncoder(s *ir.Write, res int) encoder {
	t := &schema.Type{Kind: schema.Boxed}
	if res >= 0 {
		t = cmp.Or(n.model.schema.Resources[res].Write, t)
	}
	encode := newEncoder(t, n.model.symbols)
	return func(e *encoding, v value.Value) {
		e.unfit = res < 0
		encode(e, v)
		if e.unfit {
			replay.Reject(s, "the recorded program cannot write %v to %s", v.Brief(brief), s.View.Param)
		}
	}
}

// messageDigest is the digest that the sender of a message has given it.
func (m *model) messageDigest(v value.Value, encoded string) uint64 {
	if m.withBytes {
		return digest.String(encoded) + m.salt
	}
	return v.Digest() + m.salt
}

// output compiles a write that leaves the node.
func (n *seat) output(s *ir.Write, view layout.View) func(index, v value.Value, _ uint64) {
	res := n.model.resource(s.View.Var)
	lane := wire.Held
	if view.Early() {
		lane = wire.Early
	}
	address := n.addresser(s, s.View.Var)
	body := n.bodyDigester(s, res)
	switch view {
	case layout.Multicast, layout.EarlyMulticast:
		return func(_, v value.Value, _ uint64) {
			to, message := castOf(s, v)
			hash := body(message)
			for _, index := range to {
				n.post(address(index), lane, message, hash)
			}
		}
	case layout.Port, layout.EarlyPort:
		if !n.model.withBytes {
			return func(_, _ value.Value, _ uint64) { n.queue(output{}, lane) }
		}
		connection := n.model.connectionOn(res)
		encode := n.bodyEncoder(s, res)
		return func(_, v value.Value, _ uint64) {
			reply, conn, seq := replyParts(v)
			if reply.IsNone() || !conn.IsInt() || !seq.IsInt() {
				replay.Reject(s, "%v is not a record with a `conn`, a `seq` and a `body`", v)
			}
			to := connection(conn.Int() - int64(n.boot.nonce))
			if lane == wire.Early && n.wholeRuns {
				n.replyInRun(res, to, seq.Int(), encode, reply)
				return
			}
			n.queue(output{digest: digest.Output(res, uint8(lane), to, seq.Int(), body(reply))}, lane)
		}
	case layout.Mail:
		return n.postLetter(s, res)
	case layout.External:
		return func(_, v value.Value, _ uint64) {
			n.queue(output{digest: digest.Output(res, uint8(lane), 0, 0, body(v))}, lane)
		}
	}
	return func(index, v value.Value, _ uint64) { n.post(address(index), lane, v, body(v)) }
}

// replyParts takes a reply apart. A field that it lacks is None.
func replyParts(v value.Value) (body, conn, seq value.Value) {
	if v.IsOn(requestShape) {
		fields := v.Items()
		return fields[0], fields[1], fields[2]
	}
	return field(v, 0, bodyField), field(v, 1, connField), field(v, 2, seqField)
}

// castOf takes a multicast apart.
func castOf(s *ir.Write, v value.Value) (to []value.Value, body value.Value) {
	set := field(v, 1, toField)
	body = field(v, 0, bodyField)
	if set.Class() != value.KindSet || body.IsNone() {
		replay.Reject(s, "%v is not a record with a set `to` and a `body`", v)
	}
	return set.Plain().Items(), body
}

// connectionOn compiles the number that a port's front end gives a connection, from the design's
// number less the boot's nonce. The low bits of that say whose it is, and another port's is -1.
func (m *model) connectionOn(res int) func(offset int64) int64 {
	var ports, ordinal int64
	for i, r := range m.schema.Resources {
		if i == res {
			ordinal = ports
		}
		if r.Kind == string(layout.KindPort) {
			ports++
		}
	}
	low := bits.Len64(uint64(max(ports, 1) - 1))
	return func(offset int64) int64 {
		if offset&(1<<low-1) != ordinal {
			return -1
		}
		return offset >> low
	}
}

// queue notes an output of the running step.
func (n *node) queue(o output, lane wire.Lane) {
	n.endRun()
	n.produced = append(n.produced, o.digest)
	if lane == wire.Held {
		n.heldInStep = append(n.heldInStep, o)
	} else {
		n.leave(o)
	}
}

// digestOutputs ends a step's part of the chain.
func (n *node) digestOutputs() {
	n.endRun()
	if n.model.withBytes {
		for _, output := range n.produced {
			n.state.Chain = digest.Mix(n.state.Chain, output)
		}
	}
	n.produced = n.produced[:0]
}

// hold makes the held outputs of a step that has committed wait for their flush.
func (n *node) hold() {
	for _, o := range n.heldInStep {
		o.flush = n.coveringFlush()
		n.held = append(n.held, o)
	}
	n.heldInStep = n.heldInStep[:0]
}

// coveringFlush is how many flushes must be done before no crash can take back the steps so far.
func (n *node) coveringFlush() uint64 {
	if n.state.Dirty {
		return n.begun + 1
	}
	return n.begun
}

// release lets the oldest k held outputs leave.
func (n *node) release(k uint64) {
	if k > uint64(len(n.held)) {
		f := n.fail("outputs leave that no step made")
		f.Allowed, f.Recorded = fmt.Sprintf("%d outputs are held", len(n.held)), fmt.Sprintf("%d leave", k)
		return
	}
	for i, o := range n.held[:k] {
		if o.flush > n.done {
			f := n.fail("an output leaves before the flush that covers its step")
			f.Allowed, f.Recorded = fmt.Sprintf("%d outputs may leave", i), fmt.Sprintf("%d leave", k)
			return
		}
		n.leave(o)
	}
	if rest := n.held[k:]; len(rest) <= int(k) {
		n.held = n.held[:copy(n.held, rest)]
	} else {
		n.held = n.held[k:]
	}
}

func (n *node) leave(o output) {
	n.left.add(o)
	if o.box != nil {
		o.box.leave(n)
	}
}
