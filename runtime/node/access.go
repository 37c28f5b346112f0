package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
	"instep/runtime/wire"
)

// This file is a step's access to resources. Each res is an index into
// Schema.Resources, and each node an index into Schema.Nodes. Reads record
// themselves. The step folds its writes into the chain. A reader is valid until
// the next read, and a nil one means that the step cannot go on.

// clockTick is how often a step that is blocked on a clock, or on a detector with a period, is tried.
const clockTick = 5 * time.Millisecond

func (tx *Tx) touch(res int) *resource {
	tx.touched |= 1 << (res & 63)
	return &tx.node.resources[res]
}

// open records an encoded answer and starts to read it.
func (tx *Tx) open(value string) *wire.Reader {
	tx.checkInput()
	tx.Rec = append(tx.Rec, value...)
	tx.in = wire.NewReader(value)
	return &tx.in
}

func (tx *Tx) checkInput() {
	if tx.in.Bad() {
		panic(errors.New("a resource gave a value that is not of its type"))
	}
}

// Receive reads a message from a link. The oldest is tried first, and then the
// first message of each other sender and lane. In a stream that is stuck, later ones follow.
func (tx *Tx) Receive(res int) *wire.Reader {
	if tx.replay != nil {
		record.ReadSource(tx.replay)
		return tx.replay
	}
	r := tx.touch(res)
	if len(r.ready) == 0 {
		return nil
	}
	s := r.ready[0]
	if len(r.ready) > 1 {
		s = r.ready[tx.choose(len(r.ready)).i]
	}
	m := s.messages.peek()
	if m == nil {
		return nil
	}
	next := s.next
	if last := s.messages.last(); last != nil {
		next = position{last.Nonce, last.Seq + 1}
	}
	if s.reach > 0 {
		m = tx.skip(r, s)
	}
	s.messages.taken++
	tx.takes = append(tx.takes, take{from: r, stream: s, taken: &s.messages.taken})
	tx.Rec = record.AppendSource(tx.Rec, record.Source{
		Sender: s.sender, Lane: s.lane, Jump: next != position{m.Nonce, m.Seq}, Nonce: m.Nonce, Seq: m.Seq,
	})
	return tx.open(m.Body)
}

// Offers is for Machine.First. It reports whether a link has a message, or a port a request. If not, the branch waits for one.
func (tx *Tx) Offers(res, branch int) bool {
	r := &tx.node.resources[res]
	return len(r.ready)+r.requests.len()+len(r.turns) > 0 || tx.await(res, branch)
}

// Closes is like Offers, for a port's closed connections.
func (tx *Tx) Closes(res, branch int) bool {
	return tx.node.resources[res].closings.len() > 0 || tx.await(res, branch)
}

// Expired is like Offers, for a timer.
func (tx *Tx) Expired(res, branch int) bool {
	return tx.node.resources[res].expired || tx.await(res, branch)
}

// await makes a branch wait for a resource, and gives false.
func (tx *Tx) await(res, branch int) bool {
	tx.node.processes[tx.process].waiting[res&63] |= 1 << branch
	return false
}

// Pending reads the number of messages that wait on a link.
func (tx *Tx) Pending(res int) int64 {
	if tx.replay != nil {
		return tx.replay.Int()
	}
	var n int64
	for _, s := range tx.touch(res).ready {
		n += int64(s.messages.len() - s.messages.taken)
	}
	return tx.answerInt(n)
}

// Timer reads whether a timer has expired since it was last rearmed.
func (tx *Tx) Timer(res int) bool {
	if tx.replay != nil {
		return tx.replay.Bool()
	}
	r := tx.touch(res)
	return tx.answerBool(r.expired && !tx.rearmed(res))
}

func (tx *Tx) rearmed(res int) bool {
	for _, e := range tx.effects {
		if e.res == res {
			return true
		}
	}
	return false
}

// Suspects reads whether a failure detector suspects a node. A negative one, for an id that no node has, is always suspected.
func (tx *Tx) Suspects(res, node int) bool {
	if tx.replay != nil {
		return tx.replay.Bool()
	}
	n := tx.node
	r := tx.touch(res)
	if n.design.Settings[res].Spare {
		return tx.answerBool(node < 0 || slices.Contains(n.spare, node))
	}
	period := n.design.Settings[res].Period
	if period == 0 {
		return tx.answerBool(node < 0 || n.env.Suspects(node))
	}
	n.pollSoon(r)
	return tx.answerBool(node < 0 || n.env.Silence(node) > period)
}

// Clock reads milliseconds since the node's boot.
func (tx *Tx) Clock(res int) int64 {
	if tx.replay != nil {
		return tx.replay.Int()
	}
	n := tx.node
	n.pollSoon(tx.touch(res))
	return tx.answerInt((n.now - n.booted).Milliseconds())
}

// Nonce reads a positive integer that no node has seen before.
func (tx *Tx) Nonce() int64 {
	if tx.replay != nil {
		return tx.replay.Int()
	}
	return tx.answerInt(int64(NewNonce(tx.node.env.Random())))
}

// Boot reads the boot state, as an index into Schema.Symbols, which must have all four.
func (tx *Tx) Boot() uint64 {
	if tx.replay != nil {
		return tx.replay.Uint()
	}
	tx.Rec = wire.AppendUint(tx.Rec, tx.node.bootSymbol)
	return tx.node.bootSymbol
}

// Read reads a Supplied resource.
func (tx *Tx) Read(res int) *wire.Reader {
	if tx.replay != nil {
		return tx.replay
	}
	r := tx.touch(res)
	value, ok := r.supplied.Peek(r.peeked)
	if !ok {
		return nil
	}
	r.peeked++
	tx.takes = append(tx.takes, take{from: r, taken: &r.peeked})
	return tx.open(value)
}

func (tx *Tx) answerBool(v bool) bool {
	tx.Rec = wire.AppendBool(tx.Rec, v)
	return v
}

func (tx *Tx) answerInt(v int64) int64 {
	tx.Rec = wire.AppendInt(tx.Rec, v)
	return v
}

// Body is the buffer to which a step appends an encoded output.
func (tx *Tx) Body() []byte { return tx.bodies }

// Compose takes back the buffer from Body. What was appended is the body of each
// Send, Reply or Write until the next Compose.
func (tx *Tx) Compose(b []byte) {
	tx.body = span{len(tx.bodies), len(b)}
	tx.bodies = b
}

// Send sends the body on a link. Call it once for each destination.
func (tx *Tx) Send(res int, lane wire.Lane, to int) {
	// No link carries such a message. Where none may be lost, it would also hold up all that follow it.
	if size := tx.body.to - tx.body.from; size > wire.MaxMessage && tx.mustArrive(res, to) {
		tx.refuse(size)
	}
	tx.output(res, lane).To = to
}

// envelopeBytes is more than a courier puts around a letter.
const envelopeBytes = 64

// Weigh takes back the buffer from Body, with a letter appended that the step stores for its courier.
// If the courier could not send that, the step fails. What is being recovered has been stored already.
func (tx *Tx) Weigh(b []byte) {
	if size := len(b) - len(tx.bodies) + envelopeBytes; size > wire.MaxMessage && tx.replay == nil {
		tx.refuse(size)
	}
	tx.bodies = b[:len(tx.bodies)]
}

// refuse makes the step fail for a message of that size, unless it turns out to be disabled.
func (tx *Tx) refuse(size int) {
	tx.effects = append(tx.effects, effect{kind: overweight, res: -1, value: int64(size)})
}

// checkSizes fails a step that has run to its end with a message that no link carries.
func (tx *Tx) checkSizes() {
	for i := range tx.effects {
		if e := &tx.effects[i]; e.kind == overweight {
			panic(fmt.Errorf("a message of %d bytes is over the limit of %d MiB", e.value, wire.MaxMessage>>20))
		}
	}
}

// mustArrive reports whether the design counts on a message. What is being recovered was sent long ago, if at all.
func (tx *Tx) mustArrive(res, to int) bool {
	n := tx.node
	return n.resources[res].reliable || n.design.Settings[res].Resent && tx.replay == nil && to != n.index
}

// output adds an output of the body. Filling it where it lies saves a copy that stalls the processor.
func (tx *Tx) output(res int, lane wire.Lane) *Output {
	tx.sequel.to = nil
	tx.outs = append(tx.outs, Output{})
	o := &tx.outs[len(tx.outs)-1]
	o.Resource = res
	o.Lane = lane
	o.body.from = tx.body.from
	o.body.to = tx.body.to
	return o
}

// Room reports whether a reliable link takes another message. If not, the step cannot go on.
func (tx *Tx) Room(res, to int) bool {
	if tx.replay != nil {
		return true
	}
	r := tx.touch(res)
	unread := r.unread[to]
	if to == tx.node.index {
		// What the step has read from its own lane has made room, though no acknowledgement says so yet.
		unread -= r.streams[to*2+int(Held)].messages.taken
	}
	for i := tx.node.begin.outs; i < len(tx.outs); i++ {
		if o := &tx.outs[i]; o.Resource == res && o.To == to {
			unread++
		}
	}
	return unread < tx.node.design.Settings[res].capacity()
}

// Write writes the body to a Supplied resource.
func (tx *Tx) Write(res int) {
	tx.output(res, Held)
	if tx.replay == nil {
		tx.effects = append(tx.effects, effect{kind: supply, res: res, value: int64(len(tx.takes))})
	}
}

// Rearm writes to a timer.
func (tx *Tx) Rearm(res int) { tx.effects = append(tx.effects, effect{kind: rearm, res: res}) }

// Arm writes to Boot. It counts as a durable write.
func (tx *Tx) Arm(armed bool) {
	tx.effects = append(tx.effects, effect{kind: arm, res: -1, armed: armed})
	tx.dirty = true
}

// Print shows a line if the step commits.
func (tx *Tx) Print(text string) {
	tx.effects = append(tx.effects, effect{kind: show, res: -1, text: text})
}

// effect is a write that is applied when its step commits.
type effect struct {
	kind  effectKind
	res   int
	armed bool
	text  string
	value int64
}

type effectKind uint8

const (
	rearm effectKind = iota
	arm
	show
	publish
	supply     // its value is how many takes came before it
	overweight // its value is the size of a message
)

// take is a read that is consumed when its step commits.
type take struct {
	from   *resource
	stream *stream // nil unless from is a link
	taken  *int    // the count that the read raised
	more   int     // the requests of a batch after its first
}

func (t take) undo() {
	*t.taken -= 1 + t.more
	t.from.refused = true
}
