package verify

import (
	"cmp"
	"fmt"
	"strings"

	"instep/internal/engine/disk/mirror"
	"instep/internal/front/diag"
)

// Verdict is the outcome of a check.
type Verdict string

// The verdicts.
const (
	Pass Verdict = "pass" // the design allows every recorded event, and none depends on one that is lost
	Gaps Verdict = "gaps" // the design allows what is there, but something could not be checked
	Fail Verdict = "fail"
)

// Result is a verdict and what it rests on.
type Result struct {
	Result   Verdict  `json:"result"`
	Events   int64    `json:"events"`
	Bytes    int64    `json:"bytes"`
	FirstBad *Failure `json:"first_bad"`
	Gaps     []Gap    `json:"gaps"`
	// LostTails lists where the records of nodes end that lost power or a disk. No checked event depends on what
	// came after.
	LostTails []LostTail `json:"lost_tails"`
	// Clock is that up to which the run has been judged, in microseconds since 1970.
	Clock uint64 `json:"clock"`
	// Latest is the highest clock that any log was known to have reached by then.
	Latest uint64 `json:"-"`
	// Stopped has, for each node that a step of the design has stopped, the last time that one did.
	Stopped []Stop `json:"stopped,omitempty"`
	// Letters is for Merge, which holds the letters that some groups have read against what the others have sent.
	Letters *Letters `json:"letters,omitempty"`
	// Unrecorded counts the messages that were read, but whose sending is in a gap.
	Unrecorded int64 `json:"unrecorded_messages"`

	Nodes       int   `json:"nodes"`
	Steps       int64 `json:"steps"`
	Messages    int64 `json:"messages"` // matched with their sending
	Restarts    int64 `json:"restarts"`
	Checkpoints int64 `json:"checkpoints"` // compared with the replayed state
	// RewrittenCompared counts the steps whose rewritten statements were compared with the design as written, and
	// RewrittenUncompared those in which one was not. Their digests were checked all the same.
	RewrittenCompared   int64 `json:"rewritten_steps_compared"`
	RewrittenUncompared int64 `json:"rewritten_steps_not_compared"`
	// CheckedBefore counts events that an earlier check had passed, and this one did not replay.
	CheckedBefore int64 `json:"events_checked_before,omitempty"`
	// Unexecuted lists the design's own mapping macros that reads were not held against.
	Unexecuted []string `json:"macros_not_executed,omitempty"`
	Invariants []string `json:"invariants,omitempty"`
	// Stepwise lists those of them that were judged at every step, and Sampled those that a follower has judged
	// only at the Cuts, for a part of the run that has not been replayed since.
	Stepwise []string `json:"invariants_at_every_step,omitempty"`
	Sampled  []string `json:"invariants_sampled,omitempty"`
	Cuts     int64    `json:"cuts"` // at which the invariants were evaluated, over all groups
	Seconds  float64  `json:"seconds"`
	// Unavailable lists the hosts from which a follower gets nothing, and Awaited those for which it holds the
	// others back.
	Unavailable, Awaited []int `json:"-"`
	// LastCut is the clock up to which the logs have been replayed. Clock stays before it while a read or an invariant awaits more log.
	LastCut uint64 `json:"-"`
	// UnreadAfter has the hosts without which the check went on to Clock, and the clock up to which it has read each.
	// Those that had stopped are among them.
	UnreadAfter map[int]uint64 `json:"-"`
	// Pins has, by host, the place from which a follower would start again. It is not beyond where that reads.
	Pins map[int]mirror.Pin `json:"-"`
	// Held has an earlier place for some hosts, to which it would go back for the steps of one that is silent.
	Held map[int]mirror.Pin `json:"-"`
}

// Stop is a step that could not be evaluated. It had no effect, and its node took no more steps until it restarted.
type Stop struct {
	Node   int    `json:"node"`
	Event  int64  `json:"event"`
	Reason string `json:"reason"`
}

// Layer is the part of the check that found a failure.
type Layer string

// The layers.
const (
	LayerLog       Layer = "log"       // the files are not a whole log of this cluster
	LayerNode      Layer = "node"      // layer 1
	LayerResource  Layer = "resource"  // layer 2
	LayerInvariant Layer = "invariant" // layer 3
)

// Failure is the first event whose record disagrees with the design.
type Failure struct {
	Node  int   `json:"node"` // as the cluster file numbers it
	Group int   `json:"group"`
	Host  int   `json:"host"`
	Event int64 `json:"event"` // among the node's, counted from 1
	Layer Layer `json:"layer"`
	// Invariant is the one that the event broke, if that is its fault.
	Invariant string `json:"-"`
	// Step is the event's label, and Branch the named branches that it took.
	Step   string `json:"step,omitempty"`
	Branch string `json:"branch,omitempty"`
	diag.Pos
	// Afterwards says that the event itself is good, and that the fault lies between it and the next.
	Afterwards bool   `json:"afterwards,omitempty"`
	Reason     string `json:"reason"`
	Allowed    string `json:"allowed,omitempty"`
	Recorded   string `json:"recorded,omitempty"`
	// Trail is the events that led there, in causal order. The last is the bad one, as far as the design could
	// follow it.
	Trail []Event `json:"trail,omitempty"`

	Clock uint64 `json:"clock"` // of the event's block

	// The rest is for the checker.
	Order  int64    `json:"-"` // in its log
	Sent   *Sending `json:"-"` // of the message that the event should have read
	Cause  *Sending `json:"-"` // of another message that bears on it
	Values bool     `json:"-"` // Reason may quote recorded values
	Limit  bool     `json:"-"` // the event is not bad, but beyond the evaluator
}

// Redacted is the failure without anything that may quote a recorded value.
func (f Failure) Redacted() *Failure {
	f.Values = true
	f.Trail = nil
	f.redact()
	return &f
}

// IsOfMacro reports whether the failure is one that Options.SkipMacros leaves out.
func (f *Failure) IsOfMacro() bool { return strings.HasSuffix(f.Reason, macroHint) }

// Sending names a write to a link.
type Sending struct {
	Node   int
	Event  int64
	Digest uint64
}

// earlier is the one of two failures that cannot depend on the other. Either may be nil.
func earlier(a, b *Failure) *Failure {
	if a == nil || b != nil && cmp.Or(cmp.Compare(b.Clock, a.Clock), b.Host-a.Host, cmp.Compare(b.Order, a.Order), cmp.Compare(b.Event, a.Event)) < 0 {
		return b
	}
	return a
}

// shownGaps is how many gaps, lost tails and stopped nodes the text of a result lists.
const shownGaps = 20

func (r *Result) String() string {
	var b strings.Builder
	if r.FirstBad != nil {
		b.WriteString(r.FirstBad.String() + "\n\n")
	}
	for _, g := range r.Gaps[:min(len(r.Gaps), shownGaps)] {
		b.WriteString(g.String() + "\n")
	}
	if more := len(r.Gaps) - shownGaps; more > 0 {
		fmt.Fprintf(&b, "and %d more gaps; --json lists them all\n", more)
	}
	for _, t := range r.LostTails[:min(len(r.LostTails), shownGaps)] {
		b.WriteString(t.String() + "\n")
	}
	if more := len(r.LostTails) - shownGaps; more > 0 {
		fmt.Fprintf(&b, "and %d more lost tails; --json lists them all\n", more)
	}
	for _, s := range r.Stopped[:min(len(r.Stopped), shownGaps)] {
		fmt.Fprintf(&b, "node %d was stopped by a step that failed, at event %d: %s\n", s.Node, s.Event, s.Reason)
	}
	if more := len(r.Stopped) - shownGaps; more > 0 {
		fmt.Fprintf(&b, "and %d more nodes; --json lists them all\n", more)
	}
	fmt.Fprintf(&b, "%s: %d events of %s (%.1f MB) in %.1f s\n", r.Result, r.Events, diag.Count(r.Nodes, "node"), float64(r.Bytes)/1e6, r.Seconds)
	fmt.Fprintf(&b, "    %s replayed, %s matched, %s, %s compared\n",
		diag.Count(r.Steps, "step"), diag.Count(r.Messages, "message"), diag.Count(r.Restarts, "restart"), diag.Count(r.Checkpoints, "checkpoint"))
	if rewritten := r.RewrittenCompared + r.RewrittenUncompared; rewritten > 0 {
		fmt.Fprintf(&b, "    %s ran rewritten statements: %d were compared with the design as written, and %d were not\n",
			diag.Count(rewritten, "step"), r.RewrittenCompared, r.RewrittenUncompared)
	}
	if r.Unrecorded > 0 {
		fmt.Fprintf(&b, "    %d messages were read whose sending is not recorded\n", r.Unrecorded)
	}
	if r.CheckedBefore > 0 {
		fmt.Fprintf(&b, "    %d older events passed an earlier check, and were not replayed again\n", r.CheckedBefore)
	}
	if len(r.Unexecuted) > 0 {
		fmt.Fprintf(&b, "    reads through %s were held against the real resource's rules, not the macro's\n", strings.Join(r.Unexecuted, ", "))
	}
	b.WriteString("    " + strings.Join(r.InvariantLines(), "\n    "))
	return b.String()
}

// InvariantLines says where each invariant was evaluated.
func (r *Result) InvariantLines() (lines []string) {
	if len(r.Invariants) == 0 {
		return []string{"invariants skipped: none was chosen"}
	}
	if len(r.Stepwise) > 0 {
		lines = append(lines, strings.Join(r.Stepwise, ", ")+" evaluated at every step")
	}
	if sampled := r.sampled(); len(sampled) > 0 {
		lines = append(lines, fmt.Sprintf("%s evaluated only at %d consistent cuts", strings.Join(sampled, ", "), r.Cuts))
	}
	return lines
}

func (f *Failure) String() string {
	var b strings.Builder
	if f.Afterwards {
		fmt.Fprintf(&b, "node %d, after event %d: ", f.Node, f.Event)
	} else {
		fmt.Fprintf(&b, "node %d, event %d: ", f.Node, f.Event)
	}
	if f.Step != "" {
		b.WriteString("step " + strings.TrimSuffix(f.Step+"/"+f.Branch, "/") + " ")
	}
	if f.Line > 0 {
		fmt.Fprintf(&b, "(%s): ", f.Pos)
	}
	b.WriteString(f.Reason)
	if f.Allowed != "" {
		b.WriteString("\n    the design:    " + f.Allowed)
	}
	if f.Recorded != "" {
		b.WriteString("\n    the recording: " + f.Recorded)
	}
	if len(f.Trail) > 0 {
		b.WriteString("\n\nthe events that led there:")
	}
	for _, e := range f.Trail {
		b.WriteString("\n" + e.String())
	}
	return b.String()
}
