package verify

import (
	"fmt"

	"instep/internal/trace/feed"
)

// GapKind says why a part of a run was not checked.
type GapKind string

// The kinds. In the first seven, events were not replayed.
const (
	Lost         GapKind = "lost"         // a power cut or a lost disk may have taken them
	Abandoned    GapKind = "abandoned"    // the same, but a follower gave up waiting for a host that may still have them
	Overlooked   GapKind = "overlooked"   // they were lost before the marks, whose checks never learnt of them
	Deleted      GapKind = "deleted"      // their host deleted them first
	Unreplayable GapKind = "unreplayable" // damage took their node's state, or their version of the design is not at hand
	Acknowledged GapKind = "acknowledged" // an operator had the check go past a failure
	Outgrown     GapKind = "outgrown"     // they needed more memory than a follower could have

	Uncompared GapKind = "uncompared" // messages were read that had been sent before the replay began
	Unmatched  GapKind = "unmatched"  // reads could not be held against their sendings, for another reason

	Unjudged    GapKind = "unjudged"      // the events were replayed, but not held against an invariant or a macro
	Unrunnable  GapKind = "unrunnable"    // the same for a macro that no recording can be held against
	LeftToModel GapKind = "left_to_model" // the same for an invariant that needs something which only the model has
	Excused     GapKind = "excused"       // an invariant became false after half of its group had lost events
	Limit       GapKind = "limit"         // something is beyond a limit of the evaluator

	Unfinished GapKind = "unfinished" // the check has not come to the end of the run, or has found no run
)

// Gap is a part of a run that could not be checked.
type Gap struct {
	Kind   GapKind `json:"kind"`
	Host   int     `json:"host"` // -1 for all
	Node   int     `json:"node"` // -1 for all
	After  int64   `json:"after_event"`
	Reason string  `json:"reason"` // for people
	// Invariant is the one that is LeftToModel or Excused, or Unjudged for a dormant node.
	Invariant string `json:"invariant,omitempty"`
	// Loss is set if the events are Lost or Abandoned.
	Loss feed.Severity `json:"-"`
	// Messages were read by other nodes, and were sent in this gap.
	Messages int64 `json:"unrecorded_messages"`
	// Clock is that of the host's last checked events before the gap. Milliseconds is how long it is at least:
	// up to the last read of one of the Messages, or up to the end that a damaged copy once had.
	Clock        uint64  `json:"clock,omitempty"`
	Milliseconds float64 `json:"milliseconds,omitempty"`
	// AtMost is the time in milliseconds until the node ran again, if it has.
	AtMost float64 `json:"at_most_milliseconds,omitempty"`
	// Resumes is the event from which the node is followed again, if that comes from a checkpoint.
	Resumes int64 `json:"resumes_at_event,omitempty"`

	isRecalled bool // it comes from the marks, and this check has not found it again
}

// lostIn is the gap that a loss makes, for no node in particular.
func lostIn(loss *feed.Loss) *Gap {
	g := &Gap{Kind: Lost, Loss: loss.Severity, Reason: loss.Reason, Clock: loss.Clock}
	g.Milliseconds = g.millisecondsTo(loss.Until)
	return g
}

// RunGap makes a gap that is of no host in particular.
func RunGap(kind GapKind, reason string) Gap {
	return Gap{Kind: kind, Host: -1, Node: -1, Reason: reason}
}

func (g *Gap) isLoss() bool { return g.Kind == Lost || g.Kind == Abandoned }

func (g *Gap) isUnjudged() bool {
	return g.Kind == Unjudged || g.Kind == Unrunnable || g.Kind == LeftToModel
}

func (g *Gap) isOfLimit() bool { return g.Kind == Limit || g.Kind == Unrunnable }

// isHarmless reports whether the gap is a loss that nothing depends on.
func (g *Gap) isHarmless() bool {
	return g.isLoss() && g.Loss.Extent <= feed.Flushed && g.Messages == 0
}

func (g *Gap) tookFlushed() bool { return g.Loss.Extent >= feed.Flushed }

// lacksSendings reports whether the gap goes once a check has compared the reads in it.
func (g *Gap) lacksSendings() bool { return g.Kind == Abandoned || g.Kind == Uncompared }

// mayClose reports whether an earlier check left the gap, and a replay of the whole recording would make up for that.
func (g *Gap) mayClose() bool { return g.isRecalled && (g.isUnjudged() || g.lacksSendings()) }

// count adds messages that were sent in the gap. The last was read at a clock.
func (g *Gap) count(messages int, clock uint64) {
	g.Messages += int64(messages)
	g.Milliseconds = max(g.Milliseconds, g.millisecondsTo(clock))
}

// millisecondsTo is the time from the gap's start to a clock, or 0 if that is not known.
func (g *Gap) millisecondsTo(clock uint64) float64 {
	if g.Clock == 0 || clock <= g.Clock {
		return 0
	}
	return float64(clock-g.Clock) / 1000
}

func (g Gap) String() string {
	text := "gap: " + g.Reason
	if g.Node >= 0 {
		text = fmt.Sprintf("gap at node %d after event %d: %s", g.Node, g.After, g.Reason)
	} else if g.Host >= 0 {
		text = fmt.Sprintf("gap at host %d: %s", g.Host, g.Reason)
	}
	if g.Messages > 0 {
		text += fmt.Sprintf(" (%d messages sent there were read)", g.Messages)
	}
	if g.Milliseconds > 0 {
		text += fmt.Sprintf("; it is about %.1f ms long", g.Milliseconds)
	}
	if g.AtMost > 0 && g.Loss.Extent >= feed.Unbounded {
		text += fmt.Sprintf("; the node ran again after %.1f ms", g.AtMost)
	}
	return text
}

// LostTail is the end of a node's record, at a power cut or with a disk.
type LostTail struct {
	Node      int    `json:"node"`
	Group     int    `json:"group"`
	Host      int    `json:"host"`
	LastEvent int64  `json:"last_event"` // that was checked, among those of that disk
	Reason    string `json:"reason"`
	Note      string `json:"note"` // what the verdict cannot say
	// Clock and AtMost are as in a Gap.
	Clock  uint64  `json:"clock,omitempty"`
	AtMost float64 `json:"at_most_milliseconds,omitempty"`
}

// tail is the lost tail that a gap comes to, if nothing depends on it.
func (g *Gap) tail(group int) LostTail {
	note := "its replies since then are unknown"
	if g.AtMost > 0 {
		note = fmt.Sprintf("its replies are unknown for the %.1f ms until it ran again", g.AtMost)
	}
	return LostTail{g.Node, group, g.Host, g.After, g.Reason, note, g.Clock, g.AtMost}
}

func (t LostTail) String() string {
	return fmt.Sprintf("lost tail at node %d after event %d: %s; no other node read what followed, and %s", t.Node, t.LastEvent, t.Reason, t.Note)
}
