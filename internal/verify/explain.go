package verify

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// trailLength is how many of a node's events are shown before its bad one.
const trailLength = 8

// explain replays the failed node once more, this time noting what its last
// events did. If the log has gone meanwhile, the failure stays as it is.
func (r *run) explain(ctx context.Context, d *Design, f *Failure) {
	if r.Redact {
		defer f.redact()
	}
	if f.Layer == LayerLog {
		return
	}
	ctx = context.WithoutCancel(ctx)
	keep := func(e Event) error {
		f.Trail = append(f.Trail, e)
		return nil
	}
	if s := cmp.Or(f.sent, f.cause); s != nil {
		q := Query{Node: s.node, From: s.event, To: s.event, Redact: r.Redact, Limit: brief}
		if _, err := trace(ctx, d, r.recording, q, keep); err == nil && len(f.Trail) > 0 && s == f.sent {
			if i := slices.IndexFunc(f.Trail[0].Effects, func(e Effect) bool { return e.Kind == "write" && e.digest == s.digest }); i >= 0 {
				f.Allowed = fmt.Sprintf("%s, in event %d of node %d", f.Trail[0].Effects[i], s.event, s.node)
			}
		}
	}
	q := Query{Node: f.Node, From: f.Event - trailLength, To: f.Event, Redact: r.Redact, Limit: brief}
	n, err := trace(ctx, d, r.recording, q, keep)
	if err != nil || n.events != f.Event {
		return
	}
	bad := n.tracer.event
	if n.failure != nil {
		f.Trail = append(f.Trail, bad)
	}
	if f.Layer == LayerInvariant {
		return
	}
	f.Step, f.Branch = bad.Step, bad.Branch
	if f.Layer == LayerResource {
		f.Pos = bad.pos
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
		f.Allowed, f.Recorded = strings.Join(facts, "; "), "the step was taken"
	} else if bad.Step != "" && !f.values {
		f.Pos = bad.pos
		f.describeEdits(bad)
	}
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
	if f.values {
		f.Reason, f.Allowed, f.Recorded = "the design does not allow this event (values are left out)", "", ""
	}
}
