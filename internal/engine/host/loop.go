package host

import (
	"time"

	"instep/runtime/node"
)

const (
	// Front ends are ticked every busyTick while there are clients, and else every idleTick.
	busyTick  = 20 * time.Millisecond
	idleTick  = 200 * time.Millisecond
	idleAfter = 2 * time.Second
	// Nodes tell the trace checker this often whether they are idle, in lots of attestLot that share a block.
	attestEvery = 250 * time.Millisecond
	attestLot   = 4
	// Timers expire on multiples of this, so that many nodes share one waking.
	timerGrain = time.Millisecond
	// The loop itself submits a flush that serves busyNodes or more, while flushes take less than quickFlush.
	busyNodes  = 4
	quickFlush = 10 * time.Millisecond
)

// Step runs one iteration. If there is no work it waits for some, for a fifth of a
// second at most, or until Net.Wake. After an error, call only Stop.
func (h *Host) Step() error {
	if h.err == nil {
		h.holdBack()
		h.hearBoot()
		h.Net.Poll(h.Idle())
		h.now = h.Net.Now()
		h.err = h.iterate()
	}
	return h.err
}

// Idle is how long the host has nothing to do, unless something arrives.
func (h *Host) Idle() time.Duration {
	if h.unheardBoot > 0 {
		return busyTick
	} else if h.isHalted() && len(h.outbox.parcels) == 0 {
		return timerGrain
	} else if len(h.active)+len(h.outbox.parcels) > 0 || h.backlogs > 0 && h.room() > 0 {
		return 0
	}
	next := min(h.deadline, h.nextTick, h.mesh.Deadline())
	next += timerGrain - 1 - (next+timerGrain-1)%timerGrain
	if h.needsFlush() {
		next = min(next, h.flushDue())
	}
	return max(0, min(next, h.fence.due(), h.epochDeadline())-h.now)
}

func (h *Host) iterate() error {
	h.stats.Iterations++
	if err := h.gather(); err != nil {
		return err
	}
	h.turn = h.turn[:0]
	if !h.isHalted() {
		h.turn, h.active = h.active, h.turn
	}
	h.runWhileSending()
	if h.Design.Coarse && h.needsFlush() {
		if err := h.flushNow(h.turn); err != nil {
			return err
		} else if h.isHeard() {
			h.flushDone()
		}
	}
	flush := h.needsFlush() && h.now >= h.flushDue()
	if flush {
		h.flushBegun()
	}
	if err := h.recordTurn(); err != nil {
		return err
	}
	if flush {
		h.startFlush()
	}
	h.emit(h.turn)
	for _, m := range h.turn {
		m.inTurn = false
		h.deadline = min(h.deadline, m.Deadline())
		if m.Runnable() {
			m.activate()
		}
	}
	if len(h.failing) > 0 {
		h.closeFailed()
	}
	if h.now >= h.nextAttest {
		h.attest()
	}
	h.Net.Flush()
	return nil
}

// attest has the nodes that are due record what has left them and whether they are idle. The next iteration writes that.
// They take turns, since each also reads samples of its tables, and all at once would hold the loop up for milliseconds.
func (h *Host) attest() {
	lots := max((len(h.members)+attestLot-1)/attestLot, 1)
	spacing := attestEvery / time.Duration(lots)
	for h.nextAttest = max(h.nextAttest, h.now+spacing-attestEvery); h.nextAttest <= h.now; h.nextAttest += spacing {
		h.attested = (h.attested + 1) % lots
		for slot := h.attested; slot < len(h.members); slot += lots {
			if m := h.members[slot]; m.Attest() {
				m.activate()
			}
		}
	}
}

// gather wakes the nodes that a flush, a client or a timer has work for.
func (h *Host) gather() error {
	flushed, err := h.log.Poll()
	if err != nil {
		return err
	}
	if flushed {
		h.flushEnded()
	}
	if h.isUnheard && (len(h.flushing) == 0 || h.isHeard()) {
		h.flushDone()
	}
	// An idle tick is taken early if the heartbeats have woken the host anyway.
	meshIsDue := h.now >= h.mesh.Deadline()
	if h.now >= h.nextTick || meshIsDue && h.isIdle() {
		h.tick()
	} else if meshIsDue {
		h.mesh.Tick()
	}
	h.turnEpoch()
	h.admit()
	h.passFence()
	if h.now >= h.deadline {
		h.deadline = node.Never
		for _, m := range h.members {
			if at := m.Deadline(); at <= h.now {
				m.activate()
			} else {
				h.deadline = min(h.deadline, at)
			}
		}
	}
	return nil
}

func (h *Host) tick() {
	h.log.Tick(h.now)
	h.watchDisk()
	h.catchUpClock()
	if h.Copy != nil {
		h.Copy.GiveWay(h.mesh.Crowded())
		h.Copy.Tick(max(h.log.Clock(), h.wallClock()-1))
		for _, slot := range h.Copy.TakeAsked() {
			h.log.Hasten(slot)
		}
	}
	h.takeVitals()
	h.mesh.Tick()
	h.timeCommits()
	h.tickThrottle()
	if h.epochs.isRunning {
		h.timePartners()
		h.choosePartners()
	}
	for _, p := range h.ports {
		p.Tick(h.now, p.member.portStatus())
	}
	h.nextTick = h.now + busyTick
	if h.isIdle() && (h.Copy == nil || !h.Copy.IsSending()) {
		h.nextTick = h.now + idleTick
	}
}

func (h *Host) isIdle() bool { return h.now-h.lastBusy > idleAfter }

func (h *Host) run() {
	if len(h.turn) == 0 {
		return
	}
	h.throttle.began = time.Now()
	for _, m := range h.turn {
		m.isActive = false
		m.inTurn = true
		if err := m.Run(h.now); err != nil {
			m.failed(err)
		}
		if m.Dirty() && !m.isDirty {
			if len(h.dirty) == 0 {
				h.dirtyAt = h.now
			}
			m.isDirty = true
			h.dirty = append(h.dirty, m)
		}
		if status := m.Status(); status != m.status {
			m.status = status
			m.drawLetters()
			h.outbox.sending.Wait() // a front end may use the Net
			for _, f := range m.frontends {
				if f != nil {
					f.Tick(h.now, m.portStatus())
				}
			}
		}
	}
	h.stats.StepTime += time.Since(h.throttle.began)
}

// join adds a node to this iteration, for the sake of an event that is not a step.
func (h *Host) join(m *member) {
	if !m.inTurn {
		m.inTurn = true
		h.turn = append(h.turn, m)
	}
}

func (h *Host) needsFlush() bool {
	return !h.log.Flushing() && !h.isUnheard && (len(h.dirty) > 0 || h.log.WantsFlush())
}

func (h *Host) flushBegun() {
	h.flushing, h.dirty = h.dirty, h.flushing[:0]
	h.flushAt = h.now
	h.flushingAt = h.dirtyAt
	h.sealEpoch()
	for _, m := range h.flushing {
		m.FlushBegun()
		m.isDirty, m.arming = false, m.Armed()
		h.join(m)
	}
}

// startFlush saves a busy host the waking of a thread. Submitting can wait for the file system's journal, so a slow disk gets the thread.
func (h *Host) startFlush() {
	if len(h.flushing) >= busyNodes && h.flushTime < quickFlush {
		h.log.SubmitFlush()
	} else {
		h.log.StartFlush()
	}
}

func (h *Host) flushEnded() {
	h.noteFlush(h.now - h.flushAt)
	h.isUnheard = true
}

// flushDone tells the witness and the nodes. The next block stores the one before it releases the others' outputs.
func (h *Host) flushDone() {
	h.isUnheard = false
	if len(h.flushing) > 0 {
		h.stats.HoldTime.Add(h.now-h.flushingAt, 1)
	}
	for _, m := range h.flushing {
		h.log.Arm(m.slot, m.arming)
		m.FlushDone()
		m.activate()
	}
	h.flushing = h.flushing[:0]
}

// flushNow flushes on this thread. All dirty nodes are among members.
func (h *Host) flushNow(members []*member) error {
	h.flushBegun()
	if err := h.recordAndFlush(members); err != nil {
		return err
	}
	h.flushEnded()
	return nil
}

// recordTurn writes this iteration's block, and starts a checkpoint at its end if one is due.
func (h *Host) recordTurn() error {
	slot := h.log.Due()
	if slot < 0 {
		return h.record(h.turn)
	}
	h.join(h.bySlot[slot])
	progress, snapshot := h.bySlot[slot].Checkpoint()
	if err := h.record(h.turn); err != nil {
		return err
	}
	h.log.Checkpoint(slot, progress, encoder(snapshot))
	return nil
}

// record releases what may leave, and writes the nodes' events as one block, if they have any.
func (h *Host) record(members []*member) error {
	begun := false
	for _, m := range members {
		m.Release()
		events := m.Recording()
		if len(events) == 0 {
			continue
		}
		if !m.Armed() {
			// No restart may find these events beside a witness that is still armed.
			m.arming = false
			h.log.Disarm(m.slot)
		}
		if !begun {
			clock := h.wallClock()
			if h.mesh != nil {
				clock = max(clock, h.mesh.Clock()+1)
			}
			h.log.Begin(clock)
			begun = true
		}
		h.log.Add(m.slot, events)
	}
	if !begun {
		return nil
	}
	return h.log.End()
}

// maxLag is how far, in microseconds, a host's clock may be behind one that it has heard of.
const maxLag = 10_000

// catchUpClock has the host's clock go on from the highest that it knows. After any host has had a fast time of day,
// the logs' clock would otherwise stand still until real time got there, and no checker could move on.
func (h *Host) catchUpClock() {
	if lag := int64(h.Clock() - h.wallClock()); lag > maxLag {
		h.epoch += lag
	}
}

// Clock is at least that of each block which the host has written or heard of. It goes on while the host is idle.
func (h *Host) Clock() uint64 { return max(h.wallClock(), h.log.Clock(), h.mesh.Clock()) }

// wallClock is the least clock that the next block can have.
func (h *Host) wallClock() uint64 { return uint64(h.epoch + h.now.Microseconds()) }

func (h *Host) emit(members []*member) {
	h.sendOutbox()
	h.mesh.Stamp(h.log.Clock())
	for _, m := range members {
		m.Emit(m)
		if m.reliable != nil {
			m.reliable.acknowledge()
		}
	}
	h.flushFence(members)
	if h.mesh.Pending() {
		h.sendCopy()
	}
	h.mesh.Flush()
	h.tellEpoch()
}

// sendCopy lets blocks leave the machine ahead of the messages that they caused. Those that caused only replies wait for a tick.
func (h *Host) sendCopy() {
	if h.Copy != nil {
		h.Copy.Send()
	}
}
