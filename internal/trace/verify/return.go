package verify

import (
	"cmp"
	"io/fs"
	"slices"
	"time"

	"instep/internal/engine/disk/record"
)

// A follower may open a log at a bad moment: its host is down and the copy has no checkpoint, or the host is replacing
// its checkpoints. The follower goes on with the other nodes, and begins again from its marks once the log offers more.
// While a host that is down could still close a gap, no mark moves, so that there is a place to go back to.

// surveyEvery is the time between two listings of all logs, while a host is awaited.
const surveyEvery = 5 * time.Second

// isPartial reports whether a folder's last listing was made without its host, which may have more of the log.
func isPartial(dir fs.FS) bool {
	copied, ok := dir.(interface{ Partial() bool })
	return ok && copied.Partial()
}

// reconsider gives errReplaced if a log now offers what one of its nodes lacked. Otherwise it notes which hosts to wait for.
func (r *run) reconsider() error {
	r.awaited = nil
	for _, l := range r.logs {
		lacking := slices.DeleteFunc(r.nodesOf(l), func(n *node) bool { return n.missed == nil })
		if len(lacking) > 0 && l.offersMore(lacking) {
			return errReplaced
		} else if !l.partial || l.skips {
			delete(r.absentSince, l.id)
			continue
		}
		if r.absentSince[l.id].IsZero() {
			r.absentSince[l.id] = time.Now()
		}
		hasGap := slices.ContainsFunc(lacking, func(n *node) bool { return n.missed.matters() })
		if hasGap && (time.Since(r.absentSince[l.id]) < cmp.Or(r.Absence, time.Minute) || r.canGoBack()) {
			r.awaited = append(r.awaited, l.id)
		}
	}
	return nil
}

// canGoBack reports whether the hosts that answer still have all that a check from the marks needs.
// It looks at most once in a surveyEvery.
func (r *run) canGoBack() bool {
	if !r.stranded && time.Since(r.surveyed) >= surveyEvery {
		r.surveyed = time.Now()
		r.stranded = slices.ContainsFunc(r.logs, func(l *hostLog) bool { return !l.partial && !l.reaches(r.marks.Hosts[l.id]) })
	}
	return !r.stranded
}

// reaches reports whether each node of the log can still be replayed from a mark, which may be nil.
func (l *hostLog) reaches(m *mark) bool {
	now, err := record.List(l.Dir)
	if err != nil || len(now.Segments) == 0 || now.Segments[0].Start.Position == 0 || isPartial(l.Dir) {
		return true
	} else if m == nil || m.Log != l.name() {
		return false
	}
	return !slices.ContainsFunc(l.wantedSlots(), func(slot int) bool {
		return !slices.ContainsFunc(now.Checkpoints, func(c record.CheckpointFile) bool { return c.Slot == slot && c.Position <= m.end().Position })
	})
}

// matters reports whether the gap would keep a run from passing.
func (g *Gap) matters() bool { return g.Reason != "" && (!g.Lost || g.Messages > 0) }

// offersMore reports whether the log's host is back, or a node without a state has other checkpoints than were listed.
// It looks at most once in a quietTime.
func (l *hostLog) offersMore(lacking []*node) bool {
	if !l.partial {
		lacking = slices.DeleteFunc(slices.Clone(lacking), func(n *node) bool { return n.started })
	}
	if len(lacking) == 0 || time.Since(l.reconsidered) < quietTime {
		return false
	}
	l.reconsidered = time.Now()
	now, err := record.List(l.Dir)
	if err != nil {
		return false // there is another look in a second
	} else if l.partial && !isPartial(l.Dir) {
		return true
	}
	return slices.ContainsFunc(lacking, func(n *node) bool {
		return !n.started && !slices.Equal(n.checkpointsIn(now), n.checkpointsIn(l.folder))
	})
}

// startTime is how long after its checker a new cluster's host may start, before it counts as lost.
const startTime = 10 * time.Second

// isStarting reports whether nothing shows that the node has ever run, and it may be about to.
func (r *run) isStarting(n *node) bool {
	isUnseen := n.log.prior == nil && len(n.gaps) == 1 && n.gaps[0].Reason == missingLog && n.gaps[0].Messages == 0
	return isUnseen && r.Follow && !r.concluded && time.Since(r.began) < startTime
}

// settledGaps leaves out of a node's gaps the one that its host may yet close.
func (r *run) settledGaps(n *node) []Gap {
	if r.isStarting(n) {
		return nil
	} else if r.concluded || n.missed == nil || !slices.Contains(r.awaited, n.log.id) {
		return n.allGaps()
	}
	known := n.log.prior != nil && slices.ContainsFunc(n.log.prior.Nodes[n.slot].Gaps, func(g Gap) bool {
		return g.After == n.missed.After && g.Reason == n.missed.Reason
	})
	return slices.DeleteFunc(n.allGaps(), func(g Gap) bool { return !known && g == *n.missed })
}
