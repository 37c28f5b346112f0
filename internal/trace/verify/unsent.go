package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// This file judges a letter that was read, and whose sending no check has replayed. It is a gap if the sender's log has
// one. It is also a gap while it may be from a replacement of the sender's machine, of which that one's checker has not
// heard. As in a contest, the reader's host decides that: it knows each machine that it has talked to.

// Copied says that a node's events come from a copy.
type Copied struct {
	Host int `json:"host"`
	// Generation is that of the machine whose stream goes on, or 0 if none does.
	Generation int `json:"generation,omitempty"`
}

func (h *host) copied() Copied {
	if h.IsLive && h.Successor == 0 {
		return Copied{h.id, h.Generation}
	}
	return Copied{Host: h.id}
}

// unseenUntil is a clock before which a letter may be read whose sending earlier checks have dropped or missed, or 0.
// A log that they have overlooked has one gap for all its host's nodes, which does not show when it began.
func (n *node) unseenUntil() uint64 {
	for _, other := range n.host.nodes {
		if slices.ContainsFunc(other.gaps, func(g *Gap) bool { return g.Kind == Overlooked }) {
			return math.MaxUint64
		}
	}
	return n.forgotten()
}

// unsentRead gives a read whose sending has not been replayed, though the sender's log has been up to then, or nil.
func (r *Result) unsentRead(s Sender) (read *LetterRead, isInGap bool) {
	read = s.Unsent
	if read == nil && s.Latest != nil && s.Latest.Sent > s.Sent && s.Latest.Clock <= r.Letters.Replayed[s.Node] {
		read = s.Latest
	}
	if read == nil {
		return nil, false
	}
	mayBeForgotten := read.Clock <= r.Letters.Forgotten[s.Node] && !s.isForged()
	return read, mayBeForgotten || r.lacksEvents(s.Node, read.Clock)
}

// mayBeOfSuccessor reports whether a life may be on a later machine than the one whose log has been replayed.
func (l *Letters) mayBeOfSuccessor(s Sender) bool {
	_, isCopied := l.Copied[s.Node]
	return isCopied && s.Sent == 0
}

func (read *LetterRead) unsentBy(node int) *Failure {
	return read.failure(UnsentLetter+" %d of node %d did not", read.Sent, node)
}

func (read *LetterRead) gap(node int, why string) Gap {
	reason := fmt.Sprintf("it read a letter from event %d of node %d, which %s", read.Sent, node, why)
	return Gap{Kind: Unmatched, Host: read.Host, Node: read.Node, After: read.Event - 1, Reason: reason}
}

// judgeLetters fails a read of a letter that its sender's log should have and lacks, or gives the verdict its gap.
func (r *Result) judgeLetters() {
	if r.Letters == nil || r.FirstBad != nil {
		return
	}
	for _, s := range r.Letters.Senders {
		switch read, isInGap := r.unsentRead(s); {
		case read == nil:
		case isInGap:
			r.addGap(read.gap(s.Node, "is not recorded"))
		case r.Letters.mayBeOfSuccessor(s):
			r.addGap(read.gap(s.Node, "may be on a new machine whose log its checker does not have yet"))
		default:
			r.FirstBad = earlier(r.FirstBad, read.unsentBy(s.Node))
		}
	}
	if i := slices.IndexFunc(r.Letters.Senders, Sender.isForged); i >= 0 && r.FirstBad == nil {
		r.FirstBad = r.Letters.Senders[i].forgery()
	}
}

func (r *Result) addGap(gap Gap) {
	if !slices.Contains(r.Gaps, gap) {
		r.Gaps = append(r.Gaps, gap)
	}
}

// contestedLives lists those that only the readers of their letters can show to be invented.
func (r *Result) contestedLives() []Sender {
	if r.Letters == nil || r.FirstBad != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Letters.Senders), func(s Sender) bool {
		read, isInGap := r.unsentRead(s)
		return read == nil || isInGap || !r.Letters.mayBeOfSuccessor(s) || r.Letters.Copied[s.Node].Generation == 0
	})
}

// SettleLetters fails a letter of a life that its sender's log lacks, if its reader knows of no later machine than the
// one that has written that log. generation is a feed.Recording's, and is called only for such a letter.
func (r *Result) SettleLetters(generation func(reader, sender int) int) {
	for _, s := range r.contestedLives() {
		read, _ := r.unsentRead(s)
		if from := r.Letters.Copied[s.Node]; generation != nil && generation(read.Host, from.Host) == from.Generation {
			r.FirstBad = earlier(r.FirstBad, read.unsentBy(s.Node))
			r.Result = Fail
		}
	}
}

// pursueLetters follows a verdict so far. It asks as seldom as pursue does, and for the same reason.
func (r *run) pursueLetters(sofar *Result) {
	switch {
	case len(sofar.contestedLives()) == 0:
		r.contestedSince = time.Time{}
	case r.contestedSince.IsZero():
		r.contestedSince = r.now
	case r.now.Sub(r.contestedSince) > cmp.Or(r.Patience, defaultPatience)/4:
		sofar.SettleLetters(r.recording.Generation)
		r.invented, r.contestedSince = sofar.FirstBad, r.now
	}
}

// endsAtLetter reports whether an endless check is to fail for one. Nothing can explain a wrong tag or an invented life.
// Any other is given longer than a contest takes.
func (r *run) endsAtLetter() bool {
	isOverdue := !r.failingSince.IsZero() && r.now.Sub(r.failingSince) > 2*cmp.Or(r.Patience, defaultPatience)
	return r.Endless && (isOverdue || r.invented != nil || slices.ContainsFunc(r.postbook.senders(), Sender.isForged))
}

// lacksEvents reports whether some of a node's events before a clock may not have been replayed.
func (r *Result) lacksEvents(node int, clock uint64) bool {
	unreplayed := []GapKind{Lost, Abandoned, Deleted, Unreplayable, Acknowledged, Outgrown, Limit, Unfinished}
	return slices.ContainsFunc(r.LostTails, func(t LostTail) bool { return t.Node == node && t.Clock <= clock }) ||
		slices.ContainsFunc(r.Gaps, func(g Gap) bool {
			return (g.Node == node || g.Node < 0) && g.Clock <= clock && (slices.Contains(unreplayed, g.Kind) || g.Reason == mayBeReplaced)
		})
}
