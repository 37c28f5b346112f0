package node

import (
	"slices"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
)

// This file is a node's end of a fence: what it publishes, and whom its host has seen to publish the same.

// publication is the node's last write to the fence in this boot.
type publication struct {
	value   int64
	changes uint64 // of the value
	flush   uint64 // how many flushes must be done before other nodes may see it
}

// Publish writes to the fence of a port.
func (tx *Tx) Publish(res int, value int64) {
	tx.effects = append(tx.effects, effect{kind: publish, res: res, value: value})
}

func (n *Node) publish(res int, value int64) {
	if value == n.published.value {
		return
	}
	n.published = publication{value: value, changes: n.published.changes + 1, flush: n.begun}
	if n.dirty || n.tx.dirty {
		n.published.flush++
	}
	n.resources[res].sighted = sighted{}
}

// Published is the value that the node publishes, or 0, and how often that has changed.
func (n *Node) Published() (value int64, changes uint64) {
	return n.published.value, n.published.changes
}

// Shown is what other nodes may see of that value. It is 0 while a crash could take back the step that wrote it.
func (n *Node) Shown() int64 {
	if n.published.flush > n.done {
		return 0
	}
	return n.published.value
}

// sighted is a run of a port's requests, by their places in its one queue, and the sighting that followed them all.
type sighted struct {
	record.Sighting
	from, to uint64
}

// Sighted says which nodes have been seen to show the Published value, since the last count requests of a port
// arrived. Those that an earlier call was about must have arrived before them.
func (n *Node) Sighted(res, count int, s record.Sighting) {
	r := &n.resources[res]
	to := r.served + uint64(r.requests.len())
	from := to - uint64(count)
	if from == r.sighted.to {
		from = r.sighted.from
	}
	r.sighted = sighted{s, from, to}
}

// alike gives the first of the waiting requests of a port that have the same sighting, and that sighting.
func (p *portEnd) alike(waiting []port.Request) ([]port.Request, record.Sighting) {
	switch read := p.served + uint64(p.requests.taken); {
	case len(p.turns) > 0 || read >= p.sighted.to:
		return waiting, record.Sighting{}
	case read < p.sighted.from:
		return waiting[:p.sighted.from-read], record.Sighting{}
	default:
		return waiting[:p.sighted.to-read], p.sighted.Sighting
	}
}

// Seen follows a Batch of a fenced port. It reads the nodes that were sighted, with a bit for each.
func (tx *Tx) Seen() int64 {
	if tx.replay != nil {
		return int64(record.ReadSighting(tx.replay).Nodes)
	}
	s := tx.batch.sighting
	if slices.ContainsFunc(tx.effects, func(e effect) bool { return e.kind == publish }) {
		s = record.Sighting{}
	}
	tx.Rec = s.Append(tx.Rec)
	return int64(s.Nodes)
}
