package feed

import (
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"instep/internal/engine/disk/record"
)

// This file reads the events of one node alone, to show or to explain them.

// LogAt gives the folder with the log that a host had at a clock.
func (r Recording) LogAt(host int, clock uint64) (fs.FS, error) {
	p, err := r.PartAt(host, clock)
	if err != nil {
		return nil, err
	}
	return p.Dir, nil
}

// EarlierLogs gives the last clock of each copy whose events are numbered apart from those of the host's last log:
// it is of a disk that has been replaced, or that has gone back since.
func (r *Recording) EarlierLogs(host int) (ends []uint64, _ error) {
	parts, err := newCursor(r, host, &ReadOptions{}).list()
	if parts = slices.DeleteFunc(parts, (*Part).IsEmpty); err != nil || len(parts) == 0 {
		return nil, err
	}
	last := parts[len(parts)-1]
	for _, p := range parts[:len(parts)-1] {
		hasForked := p.Last().BranchID() != last.Last().BranchID() && p.listed.End.Position > last.First().Start.Position && !last.contains(p)
		if p.First().Log != last.First().Log || hasForked {
			ends = append(ends, p.listed.End.Clock)
		}
	}
	slices.Sort(ends)
	return slices.Compact(ends), nil
}

// PartAt lists the part that has a host's events at a clock, or else its last.
func (r *Recording) PartAt(host int, clock uint64) (*Part, error) {
	parts, err := newCursor(r, host, &ReadOptions{}).list()
	if err != nil {
		return nil, fmt.Errorf("host %d: %w", host, err)
	}
	parts = slices.DeleteFunc(parts, func(p *Part) bool { return p.IsEmpty() && p.refusal == "" })
	if len(parts) == 0 {
		return nil, fmt.Errorf("host %d has no log", host)
	}
	found := parts[len(parts)-1]
	hasEvents := func(p *Part) bool { return !p.IsEmpty() && p.Spans[0].From <= clock }
	for _, p := range slices.Backward(parts[:len(parts)-1]) {
		if !hasEvents(p) {
			continue
		}
		// A host's own folder keeps more of the past than a copy of it.
		isRedundant := found.IsOwn() && hasEvents(found) && found.contains(p)
		if !hasEvents(found) || clock <= p.listed.End.Clock && !isRedundant {
			found = p
		}
	}
	if found.refusal != "" {
		return nil, fmt.Errorf("host %d: %s", host, found.refusal)
	}
	return found, nil
}

// StartBefore has a node start at its last checkpoint before an event, and by a clock unless that is 0.
func (p *Part) StartBefore(slot int, event int64, clock uint64) {
	var base int64
	for _, position := range slices.Backward(p.Folder.CheckpointsOf(slot)) {
		c, err := record.OpenCheckpoint(p.Dir, p.Folder.CheckpointAt(slot, position))
		if err != nil {
			continue
		}
		c.Close()
		isEarly := func(s record.Segment) bool { return s.Start.Position >= position && s.Clock <= clock }
		if int64(c.Events) < event && (clock == 0 || slices.ContainsFunc(p.Folder.Segments, isEarly)) {
			base = position
			break
		}
	}
	p.chooseBases([]int{slot}, base+record.Overlap)
}

// Batches goes through a node's events from its start up to a clock. It ends before a version that the check lacks.
func (p *Part) Batches(slot int, until uint64, versions Versions) iter.Seq2[*Batch, error] {
	const piece = 1 << 20
	return func(yield func(*Batch, error) bool) {
		r := p.Folder.Read(p.Start)
		defer r.Close()
		pending := newBacklog(len(p.First().Nodes), []int{slot})
		batches := make([]Batch, len(p.First().Nodes))
		for more := true; more && pending.isEmpty(); {
			for more && pending.bytes < piece {
				if more = r.Next() && (r.Kind != record.KindHeader || versions.Has(r.Segment.Schema)); more {
					pending.push(r)
				}
			}
			if pending.take(until, batches); !yield(&batches[slot], r.Err()) {
				return
			}
		}
	}
}
