package verify

import (
	"fmt"
	"math"
	"slices"

	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
	"instep/internal/trace/feed"
	"instep/runtime/digest"
	"instep/runtime/wire"
)

const (
	// maxUnread is how many of a stream's oldest messages are remembered while nobody reads them, and of its newest.
	// It is well above what the runtime's queues hold.
	maxUnread = 1 << 18
	// trimPeriod is how many rounds pass between two looks at a stream that nobody reads.
	trimPeriod = 8
	// maxBoots is how many of a node's boots keep their unread messages.
	maxBoots = 16
	// maxNonces is how many nonces a group remembers.
	maxNonces = 1 << 16
)

// boot is one life of a node, and the messages that it sent.
type boot struct {
	number   int
	nonce    uint64
	began    uint64 // the clock, or 0 if the replay began after the boot
	model    *model
	isFirst  bool        // it is known to be the first on its disk
	state    value.Value // None if the replay began after the boot
	outboxes []outbox    // by resource, receiver and lane
	// before and lost are the gaps that took its first and its last events, if any.
	before, lost *Gap
}

// outbox is the sender's end of a stream.
type outbox struct {
	to       int
	origin   uint64 // the number of the first message whose sending was replayed
	first    uint64 // of messages[0]
	left     uint64 // the messages before this number have left the node
	messages []message
	// early has the oldest unread messages, from earlyFirst on, once those after them have had to be forgotten.
	// A link whose queue is full keeps what it has, so they are what a paused node reads first.
	early      []message
	earlyFirst uint64
}

type message struct {
	digest       uint64
	converted    uint64 // the digest that it has for a receiver of another version
	convertedFor *model // that version, if any
	event        int64
	left         uint64 // when, as stamp gives it
}

// position is a message's place in a stream.
type position struct{ nonce, seq uint64 }

// inbox is the receiver's end of a stream.
type inbox struct {
	expected position  // what the recording means if it gives no position
	reads    []receipt // that layer 2 has not judged
	carried  []transit // what was on its way at the node's mark
	owes     bool      // the node's mark had reads that were not judged

	last     position // of the last read that was judged
	lastBoot int      // the number of its boot, or 0 if that is not recorded
	isAhead  bool     // that read is one that no earlier check had judged
}

type receipt struct {
	position
	digest    uint64
	reader    *model // the version that read it; nil if that is from the marks, and the check lacks it
	at        moment
	owed      bool // it comes from the node's mark
	isUndated bool // which did not say what version read it
}

type nonceRead struct {
	nonce int64
	at    moment
}

func (m *model) stream(resource, peer int, lane wire.Lane) int {
	return m.sharedStream(m.streams[resource], peer, lane)
}

// sharedStream is stream for a resource of lineage.links.
func (m *model) sharedStream(resource, peer int, lane wire.Lane) int {
	return (resource*len(m.members)+peer)*2 + int(lane)
}

// beginBoot begins a life of the node. One that is only repeated is kept apart, so that layer 2 does not see it.
func (n *node) beginBoot(nonce uint64, state value.Value) {
	n.nonce = nonce
	n.boot = &boot{number: len(n.boots) + 1, nonce: nonce, model: n.model, state: state, outboxes: make([]outbox, len(n.inboxes))}
	if state != value.None {
		n.boot.began = n.item.Clock
	}
	if !n.repeating {
		n.boots = append(n.boots, n.boot)
	}
}

func (n *node) bootOf(nonce uint64) *boot {
	for _, b := range slices.Backward(n.boots) {
		if b.nonce == nonce {
			return b
		}
	}
	return nil
}

// stamp is a time of n's that can be compared with one of peer's.
func (n *node) stamp(peer int, at moment) uint64 {
	if peer == n.index {
		return uint64(at.event)
	}
	if n.group.hosts[peer] == n.host.id {
		return uint64(at.order)
	}
	return at.clock
}

func (n *node) send(to mailbox, lane wire.Lane, body uint64) {
	box := &n.boot.outboxes[n.model.stream(to.resource, to.node, lane)]
	next := position{n.boot.nonce, box.next()}
	if n.isNoted() {
		box.to = to.node
		box.messages = append(box.messages, message{digest: body + n.model.salt, event: n.events})
		n.noteAccess(path{to, n.index, lane}, next, false)
	} else {
		box.first++
	}
	if n.tracer != nil {
		box = nil
		n.tracer.sent(n.peer(to.node, to.resource, lane, next), body)
	}
	n.queue(output{box: box, digest: digest.Output(to.resource, uint8(lane), int64(to.node), 0, body)}, lane)
}

// next is the number that the next message gets.
func (b *outbox) next() uint64 { return b.first + uint64(len(b.messages)) }

// leave notes that the next message leaves its sender now.
func (b *outbox) leave(n *node) {
	if b.left >= b.first {
		b.messages[b.left-b.first].left = n.stamp(b.to, n.now())
	}
	b.left++
}

// forget drops the messages before a number.
func (b *outbox) forget(seq uint64) {
	if seq >= b.earlyFirst+uint64(len(b.early)) {
		b.early = nil
	} else if seq > b.earlyFirst {
		b.early = b.early[seq-b.earlyFirst:]
		b.earlyFirst = seq
	}
	b.dropBefore(seq)
}

func (b *outbox) dropBefore(seq uint64) {
	seq = min(seq, b.next())
	if seq > b.first {
		b.messages = slices.Delete(b.messages, 0, int(seq-b.first))
		b.first = seq
	}
}

// trim bounds the unread messages. It keeps the oldest that have left, and the newest.
func (b *outbox) trim() {
	if len(b.messages) <= 2*maxUnread {
		return
	}
	if b.early == nil && b.left > b.first {
		b.early = slices.Clone(b.messages[:min(maxUnread, b.left-b.first)])
		b.earlyFirst = b.first
	}
	b.dropBefore(b.next() - maxUnread)
}

// oldest is the number of the first message that is remembered.
func (b *outbox) oldest() uint64 {
	if b.early != nil {
		return b.earlyFirst
	}
	return b.first
}

// find gives the message of a number, or nil if that is not remembered.
func (b *outbox) find(seq uint64) *message {
	if at := seq - b.earlyFirst; at < uint64(len(b.early)) {
		return &b.early[at]
	}
	if at := seq - b.first; at < uint64(len(b.messages)) {
		return &b.messages[at]
	}
	return nil
}

// hasForgotten reports whether the sending of a message was replayed, and is no longer remembered.
func (b *outbox) hasForgotten(seq uint64) bool {
	return seq >= b.origin && seq < b.first && b.find(seq) == nil
}

// group is layers 2 and 3 for one group.
type group struct {
	id         int
	model      *model
	nodes      []*node
	hosts      []int // of each node
	rounds     int
	messages   int64
	postbook   *postbook // of the whole check
	nonces     map[int64]nonceReading
	macros     *macros
	cells      map[cellKey]*candidates
	isRestored bool // the states of both come from the marks
	runners    map[*model]*eval.Machine
	compiled   map[placed]*eval.Macro
	tables     eval.SharedTables

	cuts     int64
	retryAt  map[string]int64 // by invariant: the next cut at which it is evaluated, after it has reached a limit
	mover    *node            // whose event is the last since a cut was evaluated, or nil
	lastGood []station        // the nodes at that cut
	broken   *broken          // where to look for the event that broke an invariant, after a failure

	interleaving *interleaving // nil unless the round is replayed so

	doubts  []*doubt
	revives bool // as in Options

	debt, overdue debt // the present one, and one that the round's cut was too late for
	isWrittenOff  bool // the present one is a gap, so the marks may go past it
}

// newGroups makes the groups that are to be checked, with no nodes yet.
func newGroups(m *model, recording *feed.Recording, opts *Options) []*group {
	groups := make([]*group, recording.Groups)
	for id := range groups {
		groups[id] = &group{
			id: id, model: m, revives: opts.Revives, nodes: make([]*node, recording.Replicas), hosts: make([]int, recording.Replicas),
			cells: map[cellKey]*candidates{}, runners: map[*model]*eval.Machine{}, compiled: map[placed]*eval.Macro{},
		}
	}
	for id, h := range recording.Hosts {
		for _, n := range h.Held() {
			groups[n.Group].hosts[n.Index] = id
		}
	}
	return slices.DeleteFunc(groups, func(g *group) bool { return !opts.wants(g.id) })
}

// check judges what the group's nodes have read in a round.
func (g *group) check() {
	g.noteMeetings()
	g.noteSavedReads()
	g.checkSightings()
	g.checkLinks()
	g.checkMacros(g.judgedUpTo())
	g.checkCells()
	g.checkNonces()
	g.checkInvariants()
	for _, n := range g.nodes {
		n.forgetOldBoots()
		n.unmatchedAt = 0
	}
	g.shareTables()
}

// undecided visits the reads of each stream that wait for more of their sender's log, if there are any.
func (g *group) undecided(visit func(sender *node, reads []receipt)) {
	for _, n := range g.nodes {
		for i := range n.inboxes {
			if reads := n.inboxes[i].reads; len(reads) > 0 {
				visit(g.senderOf(i), reads)
			}
		}
		for _, s := range n.sightings {
			visit(g.nodes[s.peer], []receipt{{at: s.at}})
		}
	}
}

func (g *group) senderOf(stream int) *node { return g.nodes[stream/2%len(g.nodes)] }

// outboxFor is the index of the other end of one of the node's inboxes.
func (n *node) outboxFor(inbox int) int {
	return n.model.sharedStream(inbox/2/len(n.model.members), n.index, wire.Lane(inbox%2))
}

// judgedUpTo is the clock before the first read that has not been judged, or the highest.
func (g *group) judgedUpTo() uint64 {
	clock := uint64(math.MaxUint64)
	g.undecided(func(_ *node, reads []receipt) { clock = min(clock, reads[0].at.clock-1) })
	return clock
}

// forgetOldBoots bounds the unread messages. A boot that has none, as in a crash loop, pushes no other out.
func (n *node) forgetOldBoots() {
	kept := 0
	for _, b := range slices.Backward(n.boots) {
		if kept >= maxBoots {
			b.outboxes = nil
		} else if slices.ContainsFunc(b.outboxes, func(o outbox) bool { return len(o.messages) > 0 }) {
			kept++
		}
	}
}

// checkLinks judges the reads of each stream. It leaves for later a read of what
// was not sent, if the sender's log may yet turn out to have lost its end.
func (g *group) checkLinks() {
	g.rounds++
	for _, n := range g.nodes {
		for i := range n.inboxes {
			in := &n.inboxes[i]
			if len(in.reads) == 0 && g.rounds%trimPeriod != 0 {
				continue
			}
			resource := i / 2 / len(g.nodes)
			sender := g.senderOf(i)
			if in.owes {
				in.reads = slices.DeleteFunc(in.reads, func(read receipt) bool { return n.excuses(&read, sender) })
			}
			out := n.outboxFor(i)
			judged := 0
			for judged < len(in.reads) && g.judge(n, sender, resource, out, in, &in.reads[judged]) {
				in.isAhead = !n.wasJudged(&in.reads[judged])
				judged++
			}
			in.reads = slices.Delete(in.reads, 0, judged)
			for _, b := range sender.boots {
				if b.outboxes == nil {
					continue
				}
				box := &b.outboxes[out]
				if b.nonce == in.last.nonce {
					box.forget(in.last.seq + 1)
				}
				box.trim()
			}
		}
	}
}

const otherVersion = "a message could not be compared in the version of the design that read it"

// judge reports whether a read is good, or lies in a gap.
func (g *group) judge(n, sender *node, resource, out int, in *inbox, read *receipt) bool {
	b := sender.bootOf(read.nonce)
	link := &g.model.lineage.links[resource]
	fail := func(format string, args ...any) *Failure {
		f := n.failureAt(LayerResource, read.at)
		f.Reason = fmt.Sprintf("it reads from %s message %d of node %d, ", link.Name, read.seq+1, sender.id) + fmt.Sprintf(format, args...)
		n.failure = earlier(f, n.failure)
		return f
	}
	same := read.nonce == in.last.nonce
	isOld := same && read.seq <= in.last.seq
	isOldBoot := b != nil && b.number < in.lastBoot
	if (isOld || isOldBoot) && n.isPast(read.at.clock) {
		n.passOverRead(read)
		return true
	}
	if isOld {
		fail("after it has read message %d: a link neither repeats nor reorders", in.last.seq+1)
		return false
	}
	if isOldBoot {
		fail("after one from a later boot of that node")
		return false
	}
	if link.Kind == string(layout.KindReliableLink) && len(n.boots) == 1 && n.lost == nil && !in.owes &&
		(same && read.seq != in.last.seq+1 || !same && read.seq != 0) {
		fail("and not the one before it: a reliable link loses nothing")
		return false
	}

	isCarried, differs := in.compareCarried(read)
	if isCarried {
		g.messages++
		in.last = read.position
		if b != nil {
			in.lastBoot = b.number
		}
		return true
	}

	gap := sender.lost
	var sent *message
	problem := "which that node never sent"
	if b != nil && (b.outboxes == nil || b.outboxes[out].hasForgotten(read.seq)) {
		gap = sender.unreported("a message was read too long after it was sent to be compared")
	} else if b != nil {
		box := &b.outboxes[out]
		gap = b.lost
		if read.seq < box.origin {
			gap = b.before
		} else if sent = box.find(read.seq); sent != nil {
			problem = "before that node let it leave"
		}
		if sent != nil && (read.reader == nil || read.reader != b.model && read.reader != sent.convertedFor) {
			gap = sender.unreported(otherVersion)
			sent = nil
		}
		if sent != nil && !read.matches(sent.digest) && !read.matches(sent.converted) {
			fail("and it is not what that node sent").Sent = &Sending{sender.id, sent.event, sent.digest}
			return false
		}
		if sent != nil && read.seq < box.left {
			gap = nil
			if sent.left < n.stamp(sender.index, read.at) {
				g.messages++
				in.last = read.position
				in.lastBoot = b.number
				return true
			}
		}
	}
	if differs && sent == nil {
		fail("and it is not what that node sent")
		return false
	}
	// If the sender's log has not come as far as the read, it may yet bring the message or its boot.
	hasPassed := sender.host.Horizon >= read.at.clock
	if b == nil && gap == nil {
		gap = sender.undecidable(n, read.at.clock)
	}
	switch {
	case n.excuses(read, sender):
	case b == nil && hasPassed && sender.contests(n, read.at.clock):
		return false
	case gap != nil && (b != nil || hasPassed):
		sender.noteUnrecorded(gap, read.at.clock)
	case !hasPassed || sender.err != nil:
		return false
	case sender.failure != nil && earlier(sender.failure, n.failureAt(LayerResource, read.at)) == sender.failure:
		return false
	default:
		if f := fail("%s", problem); sent != nil {
			f.Sent = &Sending{sender.id, sent.event, sent.digest}
		}
		return false
	}
	hasSent := b != nil && (b != sender.boot || read.seq < b.outboxes[out].next())
	sender.noteUnmatched(read.at.clock, hasSent)
	if b == nil || sender.former != nil || b.outboxes != nil && read.seq >= b.outboxes[out].next() {
		sender.noteUnproven(read.at.clock)
	}
	in.last = read.position
	return true
}

// nonceReading names the event that has read a nonce. A log that forks may bring that event a second time.
type nonceReading struct {
	node  int
	event int64
	clock uint64
}

func (g *group) checkNonces() {
	type owned struct {
		nonceRead
		node *node
	}
	var reads []owned
	for _, n := range g.nodes {
		for _, read := range n.nonces {
			reads = append(reads, owned{read, n})
		}
		n.nonces = n.nonces[:0]
	}
	slices.SortStableFunc(reads, func(a, b owned) int { return int(int64(a.at.clock - b.at.clock)) })
	for _, read := range reads {
		if g.nonces == nil || len(g.nonces) >= maxNonces {
			g.nonces = map[int64]nonceReading{}
		}
		reading := nonceReading{read.node.index, read.at.event, read.at.clock}
		if first, ok := g.nonces[read.nonce]; ok && first != reading {
			f := read.node.failureAt(LayerResource, read.at)
			f.Reason = fmt.Sprintf("it reads the nonce %d, which has been read before", read.nonce)
			read.node.failure = earlier(f, read.node.failure)
		}
		g.nonces[read.nonce] = reading
	}
}
