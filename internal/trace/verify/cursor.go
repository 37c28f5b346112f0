package verify

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
)

// supply is what a cursor can say of the blocks beyond its horizon.
type supply uint8

const (
	coming  supply = iota // they can be read or will be, so no cut goes beyond the horizon
	written               // the host's witness shows that none had been written when the cursor looked
	stalled               // nothing comes for now, which ends nothing
	ended                 // the check will get no more
)

// cursor reads one host's recording, part after part. It belongs to the goroutine that reads.
type cursor struct {
	Host
	id        int
	recording *Recording
	lineage   *lineage // nil if no log had a header when the check began
	slots     []int    // of the nodes that are checked
	follows   bool
	skips     bool       // by Options.Skip, until a part has been entered
	marked    uint64     // the clock of the marks
	floor     mirror.Pin // of the marks, or of that skip
	// awaited is set by the judge when too many reads wait for this host. Cuts then wait for it too.
	awaited   atomic.Bool
	handovers handovers

	// replayed has what this check has handed out, and checked adds what earlier ones had judged.
	replayed, checked history
	finished          map[string]int64 // by name: the copies that have been read, and up to which position
	ledIn             string           // the last copy before which the host's own log was read
	ending            ending           // of the last copy that had something new
	brokeLive         place            // where a stream broke while it was live, unless its log has been heard of since

	part      *part          // the last that was entered
	reader    *record.Reader // nil between parts
	hasStates bool           // each node has a state at the place `at`
	isKnown   bool           // a round has told the nodes of the part in which they got those
	pending   backlog
	at        place // the end of what has been handed out
	stuck     stuck
	succession

	progress
	dry  bool  // the last look found nothing more
	goal int64 // where the host's last part ended when the cursor first looked at it, or 0
}

// progress is how far a cursor has come.
type progress struct {
	supply  supply
	horizon uint64 // the clock up to which all of the host's blocks have been read
	unread  int64  // about how many bytes the part had beyond those
	stopped bool   // the host stopped on purpose there
	// loss is what is missing if nothing more comes, and failure why the log cannot be read on. Either may be empty.
	loss    *Gap
	failure string
}

// succession is what is known of the part that follows a copy.
type succession struct {
	successor  uint64 // the clock at which it begins; 0 if that is not known yet, and the highest if none is to come
	isLive     bool   // the copy's stream goes on
	generation int    // of the machine from which that comes
}

// stuck is where a reader last fell short of the end that it had been promised.
type stuck struct{ at, promised int64 }

func newCursor(recording *Recording, id int, prior *mark, opts *Options) *cursor {
	c := &cursor{
		Host: recording.Hosts[id], id: id, recording: recording, follows: opts.Follow, skips: opts.Skip != SkipNothing,
		finished: map[string]int64{},
	}
	for slot, n := range c.Nodes {
		if opts.wants(n.Group) {
			c.slots = append(c.slots, slot)
		}
	}
	c.pending = newBacklog(len(c.Nodes), c.slots)
	if prior != nil {
		c.checked = prior.Places
		c.marked = prior.Places.last().Clock
		c.floor = prior.Floor
		c.ending = ending{clock: prior.Places.last().Clock, wasLive: prior.WasLive}
	}
	if prior != nil && prior.WasLive {
		c.brokeLive = prior.Places.last()
	}
	return c
}

// errNewVersion says that a host has changed to a version of the design that the check had not allowed for.
// Messages that were sent before then must be converted for it, so the check begins again from its marks.
var errNewVersion = errors.New("a host has changed its version of the design")

// look reads until nothing more is at hand or limit bytes are pending, and finds out what is to come.
func (c *cursor) look(limit int) (err error) {
	switch {
	case c.supply == ended || c.failure != "":
		return nil
	case c.pending.bytes >= limit:
		c.dry = false
		c.progress = progress{horizon: c.horizon, unread: c.unread}
		return nil
	case c.reader == nil && c.pending.isEmpty():
		err = c.open()
	}
	switch {
	case err != nil || c.reader == nil:
	case c.part.isOwn():
		err = c.lookAtOwn(limit)
	default:
		err = c.lookAtCopy(limit)
	}
	if isGone(err) {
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
	c.progress = progress{horizon: c.horizon}
	if p != nil && p.refusal != "" {
		c.failure = p.refusal
		return nil
	}
	if p != nil && !p.isEmpty() {
		if err := c.lineage.foresee(c.id, p.spans...); err != nil {
			return err
		}
		if c.lineage.lacks(c.id, p) {
			c.failure = otherDesign
			return nil
		}
		c.reader = c.enter(p)
	}
	if c.reader == nil {
		c.await(p)
		return nil
	}
	c.reader.Scratch = make([]byte, readAhead)
	c.part = p
	c.succession = succession{}
	c.skips = false
	c.goal = 0
	if !p.continues {
		first := c.reader.First()
		c.at = place{Log: first.Log, Branch: first.BranchID(), Place: first.Start, Clock: first.Clock}
		c.horizon = first.Clock
		c.isKnown = false
		c.hasStates = !slices.Contains(p.bases, -1)
	}
	return nil
}

// await notes what to expect of a host that has no part to read. next is the one that is not ready, if any.
func (c *cursor) await(next *part) {
	// A keeper ends a part only when it has begun the next.
	isComing := next == nil && len(c.finished) > 0 || next != nil && next.listed.State != mirror.Unavailable
	if c.Dir == nil && isComing {
		return
	}
	e := c.ending
	e.last = c.checked.last()
	if next != nil {
		e.heard = max(e.heard, next.reached())
	}
	if w := c.witness(); w != nil && w.Place == e.last.Place {
		e = ending{last: e.last, clock: e.last.Clock, wasLive: true}
	}
	if receipt := c.idleReceipt(); receipt != nil {
		e.flushed = receipt.Clock
	}
	reason := missingLog
	if c.Dir == nil || next.isUnreached {
		reason = noAnswer
	}
	c.pause(e.loss(reason, true))
}

// pause notes that nothing more can be read, and what is lost if that stays so.
func (c *cursor) pause(loss *Gap) {
	c.loss = loss
	c.supply = ended
	if c.follows {
		c.supply = stalled
	}
}

// leave closes the part. The next is opened once its blocks have been handed out.
func (c *cursor) leave() {
	c.close()
	c.dry = false
	c.progress = progress{horizon: c.horizon}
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
	c.progress = progress{horizon: c.horizon}
	passed = r.Place == wanted
	for c.dry = false; c.pending.bytes < limit; {
		before := r.Segment
		if !r.Next() {
			c.dry = true
			break
		}
		if r.Kind == record.KindHeader && r.Segment.Boot != nil && before != nil {
			if !record.SameSchema(before.Schema, r.Segment.Schema) {
				if err := c.lineage.foresee(c.id, span{schema: r.Segment.Schema, from: r.Clock + 1}); err != nil {
					return false, err
				}
				if c.lineage.modelOf(r.Segment.Schema) == nil {
					c.leave()
					c.failure = otherDesign
					return false, nil
				}
			}
			if c.needsNewPlan(r.Segment) {
				c.leave()
				return false, nil
			}
		}
		if c.part.until > 0 && r.Start >= c.part.until {
			c.leave()
			return false, nil
		}
		passed = passed || r.Place == wanted
		c.horizon = max(c.horizon, r.Clock)
		c.pending.push(r)
	}
	c.stopped = c.dry && r.Kind == record.KindStop
	return passed, r.Err()
}

// needsNewPlan reports whether a boot changes the way through the recording. Damage may have taken the states of
// nodes. The log may leave the branch that the plan took it to be on. Or a copy may have what the host's own folder
// lost.
func (c *cursor) needsNewPlan(s *record.Segment) bool {
	p := c.part
	if len(s.Boot.Lost) > 0 && s.Start.Position > p.trusted {
		return true
	}
	isNewBranch := s.Number > p.last().Number && !s.Boot.Vouched
	return isNewBranch && (s.Start.Position < p.trusted || p.isOwn() && c.Copies != nil)
}

// take hands out the pending blocks up to a clock, in a batch for each slot.
func (c *cursor) take(clock uint64, batches []batch) {
	for _, end := range c.pending.take(clock, batches) {
		c.at = end
		if end.Position > c.part.repeated {
			c.replayed = c.replayed.with(end)
		}
		if end.Position > c.part.trusted {
			c.checked = c.checked.with(end)
		}
	}
}

// bound is the highest clock that a cut may have for this host's sake.
func (c *cursor) bound() uint64 {
	if c.failure != "" || c.supply == coming || c.supply == stalled && c.awaited.Load() {
		return min(c.horizon, c.handover())
	}
	return math.MaxUint64
}

// isSpent reports whether all that the cursor has found is in rounds.
func (c *cursor) isSpent() bool { return c.dry && c.pending.isEmpty() }

// owes reports whether some of what the recording held when the cursor came to it is in no round yet.
func (c *cursor) owes() bool {
	switch {
	case c.failure != "":
		return !c.pending.isEmpty()
	case c.isSpent():
		return c.supply == coming && (c.reader == nil || c.goal == 0)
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
