package verify

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"instep/internal/engine/disk/record"
	"instep/internal/trace/feed"
)

// lookBack is how many of a node's events are searched for those that led to its last one.
const lookBack = 4096

// recent gives a node's last events up to q.To, and the node as that one leaves it.
func recent(ctx context.Context, d *Design, recording feed.Recording, q Query) (events []Event, n *node, err error) {
	q.From = q.To - lookBack
	n, err = trace(ctx, d, recording, q, func(e Event) error {
		events = append(events, e)
		return nil
	})
	if err == nil && n.failure != nil && n.tracer.event.Event == q.To {
		events = append(events, n.tracer.event)
	}
	return events, n, err
}

// telling picks the last few of events, and before those the last few that sent or read a message.
func telling(events []Event, last, talking int) (picked []Event) {
	for i, e := range slices.Backward(events) {
		if i >= len(events)-last {
			picked = append(picked, e)
		} else if talking > 0 && slices.ContainsFunc(e.Effects, func(e Effect) bool { return e.From != nil || e.To != nil }) {
			picked = append(picked, e)
			talking--
		}
	}
	slices.Reverse(picked)
	return picked
}

// explainSending adds to a failure the event that sent its message. If the log has gone meanwhile, it adds nothing.
func (r *run) explainSending(ctx context.Context, d *Design, f *Failure) {
	s := cmp.Or(f.Sent, f.Cause)
	if s == nil {
		return
	}
	q := Query{Node: s.Node, From: s.Event, To: s.Event, Redact: r.Redact, Limit: brief, Clock: f.Clock}
	_, _ = trace(context.WithoutCancel(ctx), d, r.recording, q, func(e Event) error {
		f.Trail = append(f.Trail, e)
		if i := slices.IndexFunc(e.Effects, func(e Effect) bool { return e.Kind == "write" && e.message == s.Digest }); i >= 0 && s == f.Sent {
			f.Allowed = fmt.Sprintf("%s, in event %d of node %d", e.Effects[i], s.Event, s.Node)
		}
		return nil
	})
}

// explainEvent replays the failed node once more, this time noting what its last events did.
func (r *run) explainEvent(ctx context.Context, d *Design, f *Failure) {
	if r.Redact {
		defer f.redact()
	}
	if f.Layer == LayerLog {
		return
	}
	ctx = context.WithoutCancel(ctx)
	q := Query{Node: f.Node, To: f.Event, Redact: r.Redact, Limit: brief, Clock: f.Clock}
	events, n, err := recent(ctx, d, r.recording, q)
	if err != nil || len(events) == 0 || events[len(events)-1].Event != f.Event {
		return
	}
	bad := events[len(events)-1]
	f.Trail = append(f.Trail, telling(events, 4, 3)...)
	if f.Layer == LayerInvariant || f.Afterwards || bad.Kind == eventKinds[record.TagFailed] {
		return
	}
	if again := n.failure; bad.Kind == eventKinds[record.TagCheckpoint] && again != nil && again.Reason == f.Reason {
		again.Trail = f.Trail
		again.Order = f.Order
		*f = *again // it shows the values
		return
	}
	f.Step = bad.Step
	f.Branch = bad.Branch
	if f.Layer == LayerResource {
		f.Pos = bad.Pos
		f.describeRead(bad)
	} else if g := n.tracer.guard; g != nil {
		var facts []string
		for i, name := range g.Names {
			fact := name + " = " + n.tracer.text(g.Values[i])
			if event := n.tracer.written[name]; event > 0 {
				fact += fmt.Sprintf(" since event %d", event)
			}
			facts = append(facts, fact)
		}
		f.Allowed = strings.Join(facts, "; ")
		f.Recorded = "the step was taken"
	} else if bad.Step != "" && !f.Values {
		f.Pos = bad.Pos
		f.describeEdits(bad)
		if r.Built != nil {
			f.contrast(ctx, r.Built, r.recording, q, bad)
		}
	}
}

// contrast finds the first thing that the design does otherwise than built, if that explains the recording.
func (f *Failure) contrast(ctx context.Context, built *Design, recording feed.Recording, q Query, bad Event) {
	q.From = q.To
	_, _ = trace(ctx, built, recording, q, func(did Event) error { // if it cannot, the digests stay
		i := 0
		for i < len(bad.Effects) && i < len(did.Effects) && bad.Effects[i].digest == did.Effects[i].digest {
			i++
		}
		if i == len(bad.Effects) && i == len(did.Effects) {
			return nil
		}
		f.Allowed = "nothing more"
		f.Recorded = "nothing more"
		if i < len(bad.Effects) {
			f.Allowed = bad.Effects[i].String()
			f.Pos = bad.Effects[i].pos
		}
		if i < len(did.Effects) {
			f.Recorded = fmt.Sprintf("%s (%s)", did.Effects[i], did.Effects[i].pos)
		}
		return nil
	})
}

// describeRead shows what the bad event read.
func (f *Failure) describeRead(bad Event) {
	var reads []string
	for _, e := range bad.Effects {
		if e.Kind == "read" {
			reads = append(reads, e.String())
		}
	}
	f.Recorded = strings.Join(reads, "; ")
}

// describeEdits shows what the design does in the bad event. The recording has only a digest of what the node did.
func (f *Failure) describeEdits(bad Event) {
	var edits []string
	for _, e := range bad.Effects {
		if e.Kind != "read" && e.Kind != "choose" && e.Kind != "goto" {
			edits = append(edits, fmt.Sprintf("%s (line %d)", e, e.Line))
		}
	}
	if f.Allowed != "" && len(edits) > 0 {
		f.Allowed += ", of " + strings.Join(edits, "; ")
	}
}

// redact takes out the texts that may quote recorded values.
func (f *Failure) redact() {
	if f.Values {
		f.Reason = "the design does not allow this event (values are left out)"
		f.Allowed = ""
		f.Recorded = ""
	}
}
