package verify

import "slices"

// A follower can go on past a failure, from each node's last checkpoint. Its marks remember
// that place as the node's floor, so that no later follower is sent back to the failure.

const skipped = "its events around a failure were skipped"

// setFloors finds the positions before which a follower replays nothing, and starts the log no earlier than it needs to.
func (l *hostLog) setFloors() {
	if l.prior != nil && l.prior.Log == l.name() && !l.cutBack {
		for slot, n := range l.prior.Nodes {
			l.floors[slot] = n.Floor
		}
	}
	if l.skips {
		for _, c := range l.folder.Checkpoints {
			if c.Slot >= 0 && c.Slot < len(l.floors) {
				l.floors[c.Slot] = c.Position
			}
		}
	}
	for _, s := range l.folder.Segments {
		if !slices.ContainsFunc(l.wantedSlots(), func(slot int) bool { return l.floors[slot] <= s.Start.Position }) {
			l.start = max(l.start, s.Start.Position)
		}
	}
}
