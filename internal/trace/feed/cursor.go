package feed

import (
	"fmt"
	"math"
	"slices"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
)

// Supply is what a cursor can say of the blocks beyond its horizon.
type Supply uint8

const (
	coming  Supply = iota // they can be read or will be, so no cut goes beyond the horizon
	written               // the host's witness shows that none had been written when the cursor looked
	Stalled               // nothing comes for now, which ends nothing
	Ended                 // the check will get no more
)

// cursor reads one host's recording, part after part. It belongs to the goroutine that reads.
type cursor struct {
	Host
	id        int
	recording *Recording
	versions  Versions
	slots     []int // of the nodes that are checked
	follows   bool
	skips     bool       // until a part has been entered
	marked    uint64     // the clock of the marks
	floor     mirror.Pin // of the marks, or of that skip
	held      Place      // of the marks
	awaited   bool       // cuts wait for the host even while it is stalled
	handovers Handovers

	// replayed has what this check has handed out, and checked adds what earlier ones had judged.
	replayed, checked History
	finished          map[string]int64 // by name: the copies that have been read, and up to which position
	ledIn             string           // the last copy before which the host's own log was read
	ending            ending           // of the last copy that had something new
	overlooked        *Loss            // as in a Stretch
	brokeLive         Place            // where a stream broke while it was live, unless its log has been heard of since

	part      *Part          // the last that was entered
	reader    *record.Reader // nil between parts
	hasStates bool           // each node has a state at the place `at`
	isKnown   bool           // a round has told the nodes of the part in which they got those
	pending   backlog
	at        Place // the end of what has been handed out
	stuck     stuck
	Succession

	Progress
	dry  bool  // the last look found nothing more
	goal int64 // where the host's last part ended when the cursor first looked at it, or 0
}

// Progress is how far a cursor has come.
type Progress struct {
	Supply  Supply
	Horizon uint64 // the clock up to which all of the host's blocks have been read
	unread  int64  // about how many bytes the part had beyond those
	stopped bool   // the host stopped on purpose there
	// Loss is what is missing if nothing more comes, and failure why the log cannot be read on. Either may be empty.
	Loss    *Loss
	Failure string
}

// stuck is where a reader last fell short of the end that it had been promised.
type stuck struct{ at, promised int64 }

func newCursor(recording *Recording, id int, opts *ReadOptions) *cursor {
	c := &cursor{
		Host: recording.Hosts[id], id: id, recording: recording, follows: opts.Follow, skips: opts.Skips,
		finished: map[string]int64{}, handovers: opts.Handovers,
	}
	for slot, n := range c.Held() {
		if opts.Groups == nil || slices.Contains(opts.Groups, n.Group) {
			c.slots = append(c.slots, slot)
		}
	}
	c.pending = newBacklog(len(c.Nodes), c.slots)
	prior := opts.Marks[id]
	c.checked = prior.Places
	c.marked = prior.Places.Last().Clock
	c.floor = prior.Floor
	c.held = prior.Held
	c.ending = ending{clock: c.marked, wasLive: prior.WasLive}
	if prior.WasLive {
		c.brokeLive = prior.Places.Last()
	}
	return c
}

// look reads until nothing more is at hand or limit bytes are pending, and finds out what is to come.
func (c *cursor) look(limit int) (err error) {
	switch {
	case c.Supply == Ended || c.Failure != "":
		return nil
	case c.pending.bytes >= limit:
		c.dry = false
		c.Progress = Progress{Horizon: c.Horizon, unread: c.unread}
		return nil
	case c.reader == nil && c.pending.isEmpty():
		err = c.open()
	}
	switch {
	case err != nil || c.reader == nil:
	case c.part.IsOwn():
		err = c.lookAtOwn(limit)
	default:
		err = c.lookAtCopy(limit)
	}
	if IsGone(err) {
		c.leave()
	} else if err != nil {
		return fmt.Errorf("host %d: %w", c.id, err)
	}
	return nil
}

// readAhead is how much of a log is read at a time. It stays in the cache until its events have been copied.
const readAhead = 256 << 10

// open goes into the next part, if there is one that can be read.
func (c *cursor) open() error {
	p, err := c.next()
	if err != nil {
		return err
	}
	c.dry = true
	c.Progress = Progress{Horizon: c.Horizon}
	if p != nil && p.refusal != "" {
		c.Failure = p.refusal
		return nil
	}
	if p != nil && !p.IsEmpty() {
		if c.lacksNodeIn(p.Last()) {
			return ErrMoved
		} else if err := c.versions.Foresee(c.id, p.Spans...); err != nil {
			return err
		}
		if c.lacksVersion(p) {
			c.Failure = otherDesign
			return nil
		}
		c.reader = c.enter(p)
	}
	if c.reader == nil {
		c.await(p)
		return nil
	}
	if !p.Continues {
		if err := c.readHeader(p); err != nil {
			return err
		}
	}
	c.reader.Scratch = make([]byte, readAhead)
	c.part = p
	c.Succession = Succession{}
	c.skips = false
	c.goal = 0
	if !p.Continues {
		first := c.reader.First()
		c.at = Place{Log: first.Log, Branch: first.BranchID(), Place: first.Start, Clock: first.Clock}
		c.Horizon = first.Clock
		c.isKnown = false
		c.hasStates = !slices.Contains(p.Bases, -1)
	}
	return nil
}

// readHeader reads the first block of a part in which the nodes start anew, before any round can tell them of it.
// The way on is chosen by the blocks that rounds have had, so a part that had given none could be followed by an older one.
func (c *cursor) readHeader(p *Part) error {
	r := c.reader
	if !r.Next() {
		c.close()
		return r.Err()
	}
	if !p.endsBefore(r) {
		c.pending.push(r)
	}
	return nil
}

// await notes what to expect of a host that has no part to read. next is the one that is not ready, if any.
func (c *cursor) await(next *Part) {
	// A keeper ends a part only when it has begun the next.
	isComing := next == nil && len(c.finished) > 0 || next != nil && next.listed.State != mirror.Unavailable
	if c.Dir == nil && isComing {
		return
	}
	e := c.ending
	e.last = c.checked.Last()
	if next != nil {
		e.heard = max(e.heard, next.reached())
	}
	if w := c.witness(); w != nil && w.Place == e.last.Place {
		e = ending{last: e.last, clock: e.last.Clock, wasLive: true}
	}
	if receipt := c.idleReceipt(); receipt != nil {
		e.flushed = receipt.Clock
	}
	reason := MissingLog
	if c.Dir == nil || next.isUnreached {
		reason = NoAnswer
	}
	c.pause(e.loss(reason, true))
}

// pause notes that nothing more can be read, and what is lost if that stays so.
func (c *cursor) pause(loss *Loss) {
	c.Loss = loss
	c.Supply = Ended
	if c.follows {
		c.Supply = Stalled
	}
}

// leave closes the part. The next is opened once its blocks have been handed out.
func (c *cursor) leave() {
	c.close()
	c.dry = false
	c.Progress = Progress{Horizon: c.Horizon}
}

func (c *cursor) close() {
	if c.reader != nil {
		c.reader.Close()
		c.reader = nil
	}
}

// fill reads until the part is dry or limit bytes are pending, and reports whether it was at a place meanwhile.
// It may leave the part.
func (c *cursor) fill(limit int, wanted record.Place) (passed bool, _ error) {
	r := c.reader
	c.Progress = Progress{Horizon: c.Horizon}
	passed = r.Place == wanted
	for c.dry = false; c.pending.bytes < limit; {
		before := r.Segment
		if !r.Next() {
			c.dry = true
			break
		}
		if r.Kind == record.KindHeader && r.Segment.Boot != nil && before != nil {
			if c.lacksNodeIn(r.Segment) {
				return false, ErrMoved
			}
			if !record.SameSchema(before.Schema, r.Segment.Schema) {
				if err := c.versions.Foresee(c.id, Span{Schema: r.Segment.Schema, From: r.Clock + 1}); err != nil {
					return false, err
				}
				if !c.versions.Has(r.Segment.Schema) {
					c.leave()
					c.Failure = otherDesign
					return false, nil
				}
			}
			if c.needsNewPlan(r.Segment) {
				c.leave()
				return false, nil
			}
		}
		if c.part.endsBefore(r) {
			c.leave()
			return false, nil
		}
		passed = passed || r.Place == wanted
		c.Horizon = max(c.Horizon, r.Clock)
		c.pending.push(r)
	}
	c.stopped = c.dry && r.Kind == record.KindStop
	return passed, r.Err()
}

// lacksNodeIn reports whether a node that is checked had left the host before a segment.
func (c *cursor) lacksNodeIn(s *record.Segment) bool {
	return slices.ContainsFunc(c.slots, func(slot int) bool { return slices.Contains(s.Vacant, slot) })
}

// needsNewPlan reports whether a boot changes the way through the recording. Damage may have taken the states of
// nodes. The log may leave the branch that the plan took it to be on. Or a copy may have what the host's own folder
// lost.
func (c *cursor) needsNewPlan(s *record.Segment) bool {
	p := c.part
	if len(s.Boot.Lost) > 0 && s.Start.Position > p.Trusted {
		return true
	}
	// A move begins a branch and loses nothing. If the copy had yet to get that, the plan does not know how far it has been checked.
	isChecked := func(at Place) bool { return at.Branch == s.BranchID() }
	if s.Boot.Vouched && !p.hasBranch(s.BranchID(), 0) && slices.ContainsFunc(c.checked, isChecked) {
		return true
	}
	isNewBranch := s.Number > p.Last().Number && !s.Boot.Vouched
	return isNewBranch && (s.Start.Position < p.Trusted || p.IsOwn() && c.Copies != nil)
}

// take hands out the pending blocks up to a clock, in a batch for each slot.
func (c *cursor) take(clock uint64, batches []Batch) {
	for _, end := range c.pending.take(clock, batches) {
		c.at = end
		if end.Position > c.part.Repeated {
			c.replayed = c.replayed.with(end)
		}
		if end.Position > c.part.Trusted {
			c.checked = c.checked.with(end)
		}
	}
}

// bound is the highest clock that a cut may have for this host's sake.
func (c *cursor) bound() uint64 {
	if c.Failure != "" || c.Supply == coming || c.Supply == Stalled && c.awaited {
		return min(c.Horizon, c.handover())
	}
	return math.MaxUint64
}

// isSpent reports whether all that the cursor has found is in rounds.
func (c *cursor) isSpent() bool { return c.dry && c.pending.isEmpty() }

// owes reports whether some of what the recording held when the cursor came to it is in no round yet.
func (c *cursor) owes() bool {
	switch {
	case c.Failure != "":
		return !c.pending.isEmpty()
	case c.isSpent():
		return c.Supply == coming && (c.reader == nil || c.goal == 0)
	case c.reader == nil || c.goal == 0 || c.at.Position < c.goal:
		return true
	}
	// A witness that has not moved belongs to a host that is not writing, so the log has an end to reach.
	w := c.witness()
	return w != nil && w.Place.Position == c.goal
}

func (c *cursor) witness() *record.Witness {
	if c.Witness == nil {
		return nil
	}
	return record.ReadWitness(c.Witness())
}

// idleReceipt gives the receipt of a host that has no witness, and so has not run since that was read. Otherwise it gives nil.
func (c *cursor) idleReceipt() *record.Receipt {
	if c.Receipt == nil {
		return nil
	}
	receipt := c.Receipt()
	if c.witness() != nil {
		return nil
	}
	return receipt
}
