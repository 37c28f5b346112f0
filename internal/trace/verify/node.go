package verify

import (
	"cmp"
	"fmt"
	"unsafe"

	"instep/internal/engine/disk/record"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/trace/feed"
	"instep/internal/trace/replay"
	"instep/runtime/wire"
)

// node is layer 1 for one node: it replays the node's events, and notes for
// layer 2 what they sent and read.
type node struct {
	*member
	model   *model
	group   *group // nil if it is replayed alone, with a tracer
	host    *host
	id      int
	groupID int
	index   int // in its group
	slot    int // in its log

	state      *replay.Node
	slotsByVar [][]int // for invariants: by Var.Index, places in state.Slots
	untracked  uint64  // the bits of the variables that have been written since a tracker last looked
	seen       sight
	in         wire.Reader
	item       feed.Item
	moved      bool     // it has had an item in this round
	step       *ir.Step // the one being replayed, if any
	branch     int      // in its tag, until an either takes it
	call       record.Call
	recent     recentMessages // nil unless its group is being replayed on one worker
	tracer     *tracer
	events     int64 // the number of the last one, counted over the whole log

	nonce     uint64         // of its last boot
	logEnd    uint64         // the clock at which its log had ended when its host last started
	beside    record.Company // what its host found then
	lifetimes []*lifetime    // in order; nil unless a restart may begin a new run

	origin
	life
	losses
	tally

	boots     []*boot
	inboxes   []inbox // by resource, sender and lane
	nonces    []nonceRead
	accesses  []access
	uses      []use
	showings  []showing
	sightings []sighting
	lapses    []lapse
	late      lateSteps
	// reliesOnMarks says that an invariant was not judged after a step that an earlier check had passed.
	reliesOnMarks bool
	// uncompared has the last checkpoints that wait to be compared, and opened the positions of those that need not.
	uncompared []snapshot
	opened     []int64

	stop    *Stop // the last time that a step failed
	failure *Failure
	err     error
}

// life is what the replay knows of a node's present boot, beside its variables.
type life struct {
	boot        *boot     // nil if no event may come but a boot
	lifetime    *lifetime // nil unless the node has lifetimes
	begun, done uint64
	held        []output
	heldInStep  []output // the held ones of the running step
	produced    []uint64 // the digests of all of its outputs
	replied     replyRun // the last ones, which are not yet among those
	wholeRuns   bool     // as in record.Event
	left        outflow
	ports       ports
	published   publication
	clock       int64 // the last reading of a Clock
	stopped     bool  // by a step that failed
	hasQuit     bool  // its host has stopped on purpose
}

// tally counts what a check has replayed of a node. No event counts twice.
type tally struct {
	replayed, taken, restarts, checkpoints int64
	again                                  int64 // the replayed events that an earlier check had passed
	audits                                 [replay.Uncompared + 1]int64
}

const otherState = "the node recovered another durable state than its recorded steps left"

// newNode makes a node that has yet to enter a part.
func newNode(m *model, g *group, h *host, slot int) (n *node, err error) {
	place := h.Nodes[slot]
	n = &node{
		member: &m.members[place.Index], model: m, group: g, host: h,
		id: h.Table.NodeID(place.Group, place.Index), groupID: place.Group, index: place.Index, slot: slot,
		inboxes: make([]inbox, 2*len(m.lineage.links)*len(m.members)),
	}
	n.recall()
	n.state, err = m.initial(n.member, nil)
	return n, err
}

// isNoted reports whether layer 2 is told what the current event sends and reads.
func (n *node) isNoted() bool { return n.group != nil && !n.repeating }

// fail notes that the current event is bad.
func (n *node) fail(format string, args ...any) *Failure {
	f := n.failureAt(LayerNode, n.now())
	f.Reason = fmt.Sprintf(format, args...)
	if n.step != nil {
		f.Step = n.step.Label
		f.Pos = n.step.Pos
	}
	n.failure = f
	return f
}

// moment is when an event happened.
type moment struct {
	event, order int64
	clock        uint64
}

// compare is an order of the moments of one group that agrees with causality.
func (a moment) compare(b moment) int {
	return cmp.Or(cmp.Compare(a.clock, b.clock), cmp.Compare(a.order, b.order))
}

func (n *node) now() moment { return moment{n.events, n.item.Order, n.item.Clock} }

func (n *node) failureAt(layer Layer, at moment) *Failure {
	return &Failure{
		Node: n.id, Group: n.groupID, Host: n.host.id, Event: at.event, Layer: layer,
		Clock: at.clock, Order: at.order,
	}
}

// replay checks a batch with a seat's steps, and stops at the first bad event.
func (n *node) replay(b *feed.Batch, s *seat) {
	err, guard := n.state.Try(func() {
		rest := unsafe.String(unsafe.SliceData(b.Events), len(b.Events))
		for _, n.item = range b.Items {
			events := rest[:n.item.Size]
			rest = rest[n.item.Size:]
			if !n.started {
				n.passOver()
			} else if n.item.End <= n.from {
				n.savedAt = n.item.Clock
			} else if !n.replayItem(s, events) {
				return
			}
		}
	})
	if err != nil {
		f := n.fail("%s", err.Msg)
		f.Pos = err.Pos
		f.Values = true
		f.Limit = err.Limit
		if n.tracer != nil {
			n.tracer.guard = guard
		}
	}
	if limit := n.state.Assumed; limit != nil && n.failure != nil {
		f := n.fail("%s", limit.Msg)
		f.Pos, f.Limit = limit.Pos, true
	}
	n.in = wire.Reader{}
}

// replayItem checks the current item, and reports whether the replay goes on.
func (n *node) replayItem(s *seat, events string) bool {
	if n.repeating && n.item.End > n.host.Part.Repeated {
		n.rejoin()
	}
	n.takeUnattested(n.item.End)
	if n.published.isLoaded {
		n.resumeShowing()
	}
	if n.item.Boot != nil {
		n.hostBoot(n.item.Boot)
	}
	n.noteAwake()
	before := n.tally
	for n.in = wire.NewReader(events); n.in.Offset() < len(events); {
		if e := record.ReadEvent(&n.in); e.Tag.IsNote() {
			if !n.note(s, e) {
				return false
			}
		} else if !n.event(s, e) || n.tracer != nil && !n.tracer.end(n) {
			return false
		}
	}
	n.prolong()
	if n.host.replayed != nil && events != "" {
		n.host.replayed(n.item.Clock)
	}
	if n.repeating {
		n.tally = before
	} else if n.isVouched() {
		n.again += n.replayed - before.replayed
	}
	return true
}

// note checks what a node says of itself between two events, and reports whether it is true.
func (n *node) note(s *seat, e record.Event) bool {
	n.step = nil
	switch {
	case n.in.Bad() || n.boot == nil:
		n.fail("a malformed note follows this event")
	case e.Tag == record.TagLeft:
		n.compareLeft(e.Value)
	case e.Tag == record.TagSample:
		n.compareSample(record.ReadSample(&n.in))
	default:
		s.prospects.checkIdle()
	}
	if n.failure != nil {
		n.failure.Afterwards = true
	}
	return n.failure == nil
}

// event checks one event, and reports whether it is good.
func (n *node) event(s *seat, e record.Event) bool {
	if t := n.tracer; t != nil && t.mayGoOn != nil && !t.mayGoOn() {
		t.stopped = true
		return false
	}
	n.events++
	n.replayed++
	n.step = nil
	if n.tracer != nil {
		n.tracer.begin(n, e)
	}
	switch {
	case n.in.Bad():
		n.fail("the event is malformed")
	case n.boot == nil && e.Tag != record.TagBoot:
		n.fail("the node is not running: only a boot can come here")
	case n.stopped && (e.Tag >= record.TagStep || e.Tag == record.TagFailed):
		n.fail("the node goes on after a step has stopped it")
	case e.Tag >= record.TagStep:
		n.state.Written = replay.Labels
		if !n.runStep(s.replays, e) {
			return false
		}
		s.checkStep(n.state.Written)
		return true
	case e.Tag == record.TagFailed:
		s.prospects.checkFailed(e.Value)
	default:
		n.runtimeEvent(e)
		if e.Tag == record.TagBoot && n.failure == nil {
			s.checkStep(everything)
		}
	}
	return n.failure == nil && n.err == nil
}

func (n *node) runStep(replays []*replay.Replay, e record.Event) bool {
	i, branch := e.Step(len(replays))
	n.branch = branch
	if i >= len(replays) {
		n.fail("the recording has no step number %d", i)
		return false
	}
	if n.step = n.steps[i]; n.step == nil {
		n.fail("the design has no step %s of %s", n.stored.Steps[i].Label, n.stored.Steps[i].Process)
		return false
	}
	n.audits[replays[i].Run()]++
	n.digestOutputs()
	n.taken++
	check := record.ReadCheck(&n.in)
	if n.branch != record.NoBranch {
		n.fail("the step's record has a branch, and the design's step has none")
		return false
	}
	if n.in.Bad() {
		n.fail("the step's record is shorter than the design's step")
		return false
	}
	if check != uint16(n.state.Chain) {
		f := n.fail("the node's edits and sends are not the design's")
		f.Allowed, f.Recorded = fmt.Sprintf("digest %04x", uint16(n.state.Chain)), fmt.Sprintf("digest %04x", check)
		return false
	}
	n.hold()
	if n.published.isNew {
		n.holdPublication()
	}
	return true
}

func (n *node) runtimeEvent(e record.Event) {
	switch e.Tag {
	case record.TagBoot:
		n.restart(e)
	case record.TagFlushBegun:
		if n.begun > n.done {
			n.fail("a flush begins while another is running")
		}
		n.begun++
		n.state.Dirty = false
		n.state.FlushBegun()
	case record.TagFlushDone:
		if n.begun == n.done {
			n.fail("a flush ends that never began")
		}
		n.done++
		n.state.FlushDone()
		n.show()
	case record.TagRelease:
		n.release(e.Value)
	default:
		n.hasQuit = n.hasQuit || e.Tag == record.TagStop
		if e.Value != n.state.Chain {
			f := n.fail("the digest of the node's steps so far is not the design's")
			f.Allowed, f.Recorded = fmt.Sprintf("digest %016x", n.state.Chain), fmt.Sprintf("digest %016x", e.Value)
		} else if n.state.Assumed = nil; e.Tag == record.TagCheckpoint && !n.repeating {
			n.noteCheckpoint()
		}
	}
}

func (n *node) restart(e record.Event) {
	switch {
	case n.boot != nil:
		n.fail("the node boots, but its host did not")
	case n.events == 1:
	case e.State == record.Founded || e.State == record.Blank && !n.hasStoredNothing():
		n.fail("the node is told that its boot is %q, but it has run on this disk before", e.State)
	case e.State == record.Intact && n.unwitnessed:
		n.fail("the node is told that its disk is intact, but its host had no witness to that")
	case n.bootOf(e.Nonce) != nil && !n.repeating && !n.isPast(n.item.Clock):
		n.fail("the boot's nonce is that of an earlier boot")
	}
	if n.events > 1 {
		n.restarts++
	}
	n.state.Restart()
	if sum := n.state.Durable(); sum != e.Value && n.failure == nil {
		f := n.fail(otherState)
		f.Allowed, f.Recorded = fmt.Sprintf("digest %016x", sum), fmt.Sprintf("digest %016x", e.Value)
	}
	n.state.Chain = e.Nonce
	n.state.Dirty = false
	n.closeLoss()
	n.cutShowing()
	n.forgetBoot()
	n.ports.whole = true
	n.wholeRuns = e.WholeRuns
	n.beginBoot(e.Nonce, value.Symbol(e.State.String()))
	n.boot.isFirst = n.events == 1
	n.noteLifetime(true)
}

// hasStoredNothing reports whether the node's durable state is the initial one.
func (n *node) hasStoredNothing() bool {
	initial, err := n.model.initial(n.member, nil)
	return err == nil && initial.Durable() == n.state.Durable()
}

// forgetBoot drops what the replay knows of the node's last life, beside its variables.
func (n *node) forgetBoot() {
	n.life = life{}
	for i := range n.inboxes {
		n.inboxes[i].expected = position{}
	}
}
