package feed

import (
	"slices"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/record"
)

// maxBranches is how many of a host's branches a history remembers.
const maxBranches = 64

// Place is the end of a block in one branch of a host's recording.
type Place struct {
	Log    uint64 `json:"log"`
	Branch uint64 `json:"branch"`
	record.Place
	Clock uint64 `json:"clock"`
	// Flushed is the position up to which the host's disk had the log by then.
	Flushed int64 `json:"flushed,omitempty"`
}

func placeOf(r *record.Reader) Place {
	return Place{r.Segment.Log, r.Segment.BranchID(), r.Place, r.Clock, r.Flushed}
}

// Pin is the place as hosts and keepers name it.
func (p Place) Pin() mirror.Pin { return mirror.Pin{Branch: p.Branch, Position: p.Position} }

// History says how far each branch of a host's recording has been gone through. The latest comes last.
// It is never changed once made.
type History []Place

// Last is the place after which everything is new, or zero.
func (h History) Last() Place {
	if len(h) == 0 {
		return Place{}
	}
	return h[len(h)-1]
}

// with gives the history that has gone on to a place.
func (h History) with(p Place) History {
	others := slices.DeleteFunc(slices.Clone(h), func(old Place) bool { return old.Branch == p.Branch })
	return append(others[max(len(others)+1-maxBranches, 0):], p)
}

// isPast reports whether a receipt is of no more use against a log that ends at a clock: the history has gone through
// the receipt's block, in another log, and left that log before then. What that took was judged where it happened.
func (h History) isPast(receipt record.Receipt, end uint64) bool {
	var left uint64
	for _, p := range h {
		if p.Log == receipt.Log {
			left = max(left, p.Clock)
		}
	}
	return 0 < left && receipt.Clock <= left && left < end
}

// reach is the position up to which a folder's log is in the history.
func (h History) reach(folder *record.Folder) int64 {
	for i, s := range slices.Backward(folder.Segments) {
		for _, p := range h {
			switch {
			case p.Branch != s.BranchID() || p.Position <= s.Start.Position || forksBefore(folder, &s, p):
			case i+1 < len(folder.Segments):
				return min(p.Position, folder.Segments[i+1].Start.Position)
			default:
				return p.Position
			}
		}
		if slices.ContainsFunc(h, func(p Place) bool { return p.Log == s.Log && p.Place == s.Start }) {
			return s.Start.Position
		}
	}
	return 0
}

// forksBefore reports whether a segment was written after a place, although it begins before it.
// Only a log of release 0.3.0 can have such a segment on the place's branch, since all its branches have one name.
func forksBefore(folder *record.Folder, s *record.Segment, p Place) bool {
	if s.Branch != 0 || s.Clock == p.Clock {
		return false
	}
	return s.Clock > p.Clock || s.Boot != nil && firstClock(folder, s) > p.Clock
}

// Bookmark is what a Reader needs to go on in a host's recording where an earlier check has ended.
type Bookmark struct {
	Places History `json:"places"`
	// WasLive says that the host's stream broke at the last place, while it was live.
	WasLive bool `json:"was_live,omitempty"`
	// Floor, if set, is the pin from which a check went on after a skip. No follower starts before it.
	Floor mirror.Pin `json:"floor,omitzero"`
	// Held, if set, is an earlier place at which a follower starts, if the log is still there.
	Held Place `json:"held,omitzero"`
}
