package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"instep/internal/engine/disk/record"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/trace/replay"
	"instep/runtime/wire"
)

// node is layer 1 for one node: it replays the node's events, and notes for
// layer 2 what they sent and read.
type node struct {
	*member
	model *model
	group *group // nil if it is replayed alone, with a tracer
	log   *hostLog
	id    int
	index int // in its group
	slot  int // in its log

	state      *replay.Node
	slotsByVar [][]int // for invariants: by Var.Index, places in state.Slots
	in         wire.Reader
	item       item
	moved      bool     // it has had an item in this round
	step       *ir.Step // the one being replayed, if any
	branch     int      // in its tag, until an either takes it
	call       record.Call
	tracer     *tracer

	// from is the position at which the node's state is known. Before it, its events are passed over.
	from            int64
	started         bool
	unreplayed      string // why it has not
	events          int64  // the number of the last one, counted over the whole log
	skipped         int64  // those before from
	checkedBefore   int64
	earlier         int64 // the part of that which was on other disks
	replayedEarlier int64 // by this check, on other disks
	steps           int64
	restarts        int64
	checkpoints     int64

	boots       []*boot
	reported    int   // the boots that a coordinator has been told all about
	boot        *boot // the last, or nil if no event may come but a boot
	begun, done uint64
	held        []output
	heldInStep  []output // the held ones of the running step
	produced    []uint64 // the digests of all of its outputs
	left        outflow
	inboxes     []inbox // by resource, sender and lane
	ports       ports
	clock       int64 // the last reading of a Clock
	nonces      []nonceRead
	accesses    []access
	uses        []use

	stop    *Stop // the last time that a step failed
	stopped bool  // that was in this boot

	gaps []*Gap
	lost *Gap // the last gap in which whole boots may have been lost
	// missed is the gap, if any, that comes of having no log, or no checkpoint to start at. It has no reason while nothing is passed over.
	missed *Gap
	// unrecordedUntil is the clock of the last read of a message that the node sent in a gap.
	unrecordedUntil uint64
	past            uint64 // the highest clock in the host's earlier logs
	repeats         bool   // one of those had a boot that this log has too
	// A read has waited since this time for the log to go on from this clock.
	awaitedSince time.Time
	awaitedFrom  uint64
	failure      *Failure
	err          error
}

const emptyDisk = "it started on an empty disk, so what it recorded before is lost"

const otherState = "the node recovered another durable state than its recorded steps left"

// bareNode has what layer 2 needs, and cannot replay.
func bareNode(m *model, g *group, l *hostLog, slot int) *node {
	place := l.Nodes[slot]
	n := &node{
		member: &m.members[place.Index], model: m, group: g, log: l,
		id: place.Group*len(m.members) + place.Index, index: place.Index, slot: slot,
		inboxes: make([]inbox, 2*len(m.lineage.links)*len(m.members)),
	}
	n.recall()
	return n
}

func newNode(m *model, g *group, l *hostLog, slot int) (n *node, err error) {
	n = bareNode(m, g, l, slot)
	if n.state, err = m.initial(n.member, nil); err != nil {
		return nil, err
	}
	if l.reader != nil {
		n.rewind()
	}
	return n, n.begin()
}

// begin starts the node where its log starts.
func (n *node) begin() error {
	l := n.log
	n.missed = nil
	n.started = l.start == 0 && l.floors[n.slot] == 0 || l.reader == nil
	if !n.started {
		return n.resume()
	} else if l.reader != nil {
		if err := n.become(n.model.lineage.modelOf(l.schemaAt(0))); err != nil {
			return err
		}
	}
	if l.lostTail != "" {
		n.lost = n.gap(true, l.lostTail)
		n.missed = n.lost
	} else if l.blank || l.followsAnother() {
		n.lost = n.diskGap()
	}
	return nil
}

// checked counts the events that this check has replayed.
func (n *node) checked() int64 { return n.replayedEarlier + n.events - n.skipped }

func (n *node) gap(lost bool, reason string) *Gap { return n.gapAfter(n.events, lost, reason) }

// gapAfter notes a gap, unless it is known.
func (n *node) gapAfter(event int64, lost bool, reason string) *Gap {
	if i := slices.IndexFunc(n.gaps, func(g *Gap) bool { return g.After == event && g.Reason == reason }); i >= 0 {
		return n.gaps[i]
	}
	g := &Gap{Host: n.log.id, Node: n.id, After: event, Reason: reason, Lost: lost}
	if lost {
		g.Clock = n.item.clock
	}
	n.gaps = append(n.gaps, g)
	return g
}

// lose notes that a gap has taken the end of the node's last boot, and perhaps whole boots after it.
func (n *node) lose(g *Gap) {
	n.lost = g
	if len(n.boots) > 0 && n.boots[len(n.boots)-1].lost == nil {
		n.boots[len(n.boots)-1].lost = g
	}
}

func (n *node) allGaps() (gaps []Gap) {
	for _, g := range n.gaps {
		gaps = append(gaps, *g)
	}
	return gaps
}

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

func (n *node) now() moment { return moment{n.events, n.item.order, n.item.clock} }

func (n *node) failureAt(layer Layer, at moment) *Failure {
	return &Failure{
		Node: n.id, Group: n.id / len(n.model.members), Host: n.log.id, Event: at.event, Layer: layer,
		Clock: at.clock, Order: at.order,
	}
}

// replay checks a batch with a seat's steps, and stops at the first bad event.
func (n *node) replay(b *batch, s *seat) {
	err, guard := n.state.Try(func() {
		rest := unsafe.String(unsafe.SliceData(b.events), len(b.events))
		for _, n.item = range b.items {
			events := rest[:n.item.size]
			rest = rest[n.item.size:]
			if !n.started {
				n.passOver()
				continue
			} else if n.item.end <= n.from {
				continue
			} else if n.item.boot > 0 {
				n.hostBoot(b.boots[n.item.boot-1])
			}
			for n.in = wire.NewReader(events); n.in.Offset() < len(events); {
				if e := record.ReadEvent(&n.in); e.Tag.IsNote() {
					if !n.note(s, e) {
						return
					}
				} else if !n.event(s, e) || n.tracer != nil && !n.tracer.end(n) {
					return
				}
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
	n.in = wire.Reader{}
}

// hostBoot notes that the node's process has started, perhaps without the end of its log.
func (n *node) hostBoot(b *record.Boot) {
	if !b.Vouched && b.End != "" {
		reason := "its host restarted, and no witness showed that its log was whole"
		if b.End != record.Open && b.End != record.Stopped {
			reason += fmt.Sprintf("; recovery found it %s", b.End)
		}
		n.lose(n.gap(true, reason))
		n.lost.Damaged = b.End == record.Damaged || b.End == record.Shortened || b.Salvaged
	}
	n.boot = nil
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
	n.events++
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
		return n.runStep(s.replays, e)
	case e.Tag == record.TagFailed:
		s.prospects.checkFailed(e.Value)
	default:
		n.runtimeEvent(e)
	}
	return n.failure == nil && n.err == nil
}

func (n *node) runStep(replays []*replay.Replay, e record.Event) bool {
	i, branch := e.Step(len(replays))
	n.branch = branch
	if i >= len(replays) {
		n.fail("the recording has no step number %d", i)
		return false
	} else if n.step = n.member.steps[i]; n.step == nil {
		n.fail("the design has no step %s of %s", n.stored.Steps[i].Label, n.stored.Steps[i].Process)
		return false
	}
	replays[i].Run()
	n.digestOutputs()
	n.steps++
	if check := record.ReadCheck(&n.in); n.branch != record.NoBranch {
		n.fail("the step's record has a branch, and the design's step has none")
		return false
	} else if n.in.Bad() {
		n.fail("the step's record is shorter than the design's step")
		return false
	} else if check != uint16(n.state.Chain) {
		f := n.fail("the node's edits and sends are not the design's")
		f.Allowed, f.Recorded = fmt.Sprintf("digest %04x", uint16(n.state.Chain)), fmt.Sprintf("digest %04x", check)
		return false
	}
	n.hold()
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
	case record.TagRelease:
		n.release(e.Value)
	default:
		if e.Value != n.state.Chain {
			f := n.fail("the digest of the node's steps so far is not the design's")
			f.Allowed, f.Recorded = fmt.Sprintf("digest %016x", n.state.Chain), fmt.Sprintf("digest %016x", e.Value)
		} else if e.Tag == record.TagCheckpoint {
			n.compareCheckpoint()
		}
	}
}

func (n *node) restart(e record.Event) {
	switch first := n.events == 1; {
	case n.boot != nil:
		n.fail("the node boots, but its host did not")
	case first && e.State != record.Founded:
		n.lost = n.diskGap()
	case !first && (e.State == record.Founded || e.State == record.Blank):
		n.fail("the node is told that its boot is %q, but it has run on this disk before", e.State)
	case e.State == record.Intact && n.lost != nil && n.lost.After == n.events-1 && n.lost.Reason != replacedDisk:
		n.fail("the node is told that its disk is intact, but its host had no witness to that")
	case n.bootOf(e.Nonce) != nil && !n.isPast(n.item.clock):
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
	n.forgetBoot()
	n.ports.whole = true
	n.beginBoot(e.Nonce, value.Symbol(e.State.String()))
}

// forgetBoot drops what the replay knows of the node's last life, beside its variables.
func (n *node) forgetBoot() {
	n.begun = 0
	n.done = 0
	n.held = nil
	n.clock = 0
	n.ports = ports{}
	n.left = outflow{}
	n.stopped = false
	for i := range n.inboxes {
		n.inboxes[i].expected = position{}
	}
}
