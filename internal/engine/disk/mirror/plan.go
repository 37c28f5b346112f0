package mirror

import (
	"slices"

	"instep/internal/engine/disk/wal"
)

// A checker that starts after a disk is lost needs a base for each node of the copy: a checkpoint that
// had been checked, or else the log's start. The copy holds the bases, and all the log that follows them.
const (
	// Between two copied checkpoints of a node lies this many times the size of all nodes' checkpoints in log, which bounds their cost.
	copySpan = 4
	// They are also this part of the host's retention apart, so that a small state is not sent all the time.
	retainSpans = 8
	// A host writes twice the size of its checkpoints in log between two of them. So bases need room for this many times their size.
	baseRoom = 3
)

// logState is what a host has of its own log.
type logState struct {
	start, end  int64
	passed      int64 // up to which it has been checked or deleted
	checkpoints []file
	nodes       int
	retain      int64
}

// plan is what to do about a copy.
type plan struct {
	from   int64    // the first position that it needs
	extend bool     // it begins after that, and has room for the segments between
	send   []file   // checkpoints that it lacks
	drop   []string // checkpoints that it no longer needs
}

// bytes is how much the plan sends.
func (p plan) bytes(held copyState) int64 {
	if p.extend {
		return totalSize(p.send) + held.Start - p.from
	}
	return totalSize(p.send)
}

// planCopy decides what a copy should gain and lose.
func planCopy(own logState, held copyState) plan {
	checked := max(own.passed-wal.InFlight, 0)
	var size int64
	for _, checkpoints := range bySlot(own.checkpoints) {
		size += lastOf(checkpoints).Size
	}
	if held.Hasty {
		return plan{from: checked}
	}
	fits := func(p plan) bool { return own.end-p.from+size+totalSize(p.send) <= held.Limit*7/8 }
	span := min(max(copySpan*size, own.retain/retainSpans), (held.Limit-baseRoom*size)/2)
	p := planBases(own, held, own.start, span)
	if p.extend && !fits(p) {
		p = planBases(own, held, held.Start, span)
	}
	p.from = min(p.from, checked)
	if own.end-checked+baseRoom*size > held.Limit {
		// The unchecked log comes first: it is all that a checker needs which is running.
		p.send = nil
		p.from = min(max(p.from, own.end-held.Limit/2), checked)
	}
	p.extend = max(p.from, own.start) < held.Start && fits(p)
	return p
}

// planBases gives each node a base. One that the copy lacks is taken from the host's log at or after a position.
func planBases(own logState, held copyState, earliest, span int64) plan {
	p := plan{from: own.end}
	checked := own.passed - wal.InFlight
	inCopy := bySlot(held.Checkpoints)
	inLog := bySlot(own.checkpoints)
	for slot := range own.nodes {
		copied := inCopy[slot]
		offered := slices.DeleteFunc(inLog[slot], func(f file) bool { return f.position() <= earliest })
		base := baseAmong(copied, held.Start == 0, checked)
		if base.Name == "" && held.Start > 0 || base.position() > max(checked, 0) {
			base = baseAmong(slices.Concat(copied, offered), earliest == 0, checked)
		}
		if base.Name != "" && !slices.Contains(copied, base) {
			p.send = append(p.send, base)
		}
		if next := lastOf(offered); next.position() > max(base.position(), lastOf(copied).position())+max(span, 0) {
			p.send = append(p.send, next)
		}
		for _, f := range copied {
			if f.position() < base.position() && slices.Contains(copied, base) {
				p.drop = append(p.drop, f.Name)
			}
		}
		p.from = min(p.from, base.position())
	}
	p.extend = p.from < held.Start
	return p
}

// baseAmong picks the last of a node's checkpoints that has been checked. Failing that, it picks the log's start,
// which is the zero file, if that is at hand, and otherwise the first checkpoint. Of two at one position it prefers the one listed first.
func baseAmong(checkpoints []file, hasStart bool, checked int64) (base file) {
	for _, f := range checkpoints {
		if f.position() <= checked && f.position() > base.position() {
			base = f
		}
	}
	if base.Name != "" || hasStart {
		return base
	}
	for _, f := range checkpoints {
		if base.Name == "" || f.position() < base.position() {
			base = f
		}
	}
	return base
}

// bySlot lists each node's checkpoints, oldest first.
func bySlot(checkpoints []file) map[int][]file {
	lists := map[int][]file{}
	for _, f := range checkpoints {
		slot := f.checkpoint().Slot
		lists[slot] = append(lists[slot], f)
	}
	return lists
}

// lastOf is the last of some files, or the zero file.
func lastOf(files []file) file {
	if len(files) == 0 {
		return file{}
	}
	return files[len(files)-1]
}
