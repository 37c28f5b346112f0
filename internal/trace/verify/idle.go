package verify

import (
	"slices"
	"strings"

	"instep/internal/engine/disk/record"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/internal/trace/replay"
)

// This file judges the two records in which a node says that it takes no step: it is idle, or
// a step has failed. Each lists the inputs that were waiting, and the evaluator tries every way
// through the steps with those. A way that needs anything else, such as a clock, is left open,
// and counts for the node. The exception is one that has had an effect by then, and can no longer block.

// begin reads the offers that end a record, and reports whether they are well formed.
func (p *prospects) begin() (ok bool) {
	p.open = false
	p.offers, ok = record.ReadOffers(p.in.Text(), len(p.model.schema.Resources))
	if !ok || p.in.Bad() {
		p.fail("the event is malformed")
		return false
	}
	return true
}

func (p *prospects) probe(step *ir.Step) *replay.Probe {
	if p.probes[step] == nil {
		p.probes[step] = p.engine.Probe(step, p)
	}
	return p.probes[step]
}

// checkIdle fails the node if one of its processes could do something.
func (p *prospects) checkIdle() {
	if !p.begin() {
		return
	}
	for _, process := range p.role.Processes {
		// A process may sleep anywhere in a loop of steps that change only its label.
		labels := []string{p.engine.Label(process)}
		for i := 0; i < len(labels); i++ {
			at := slices.IndexFunc(process.Steps, func(s *ir.Step) bool { return s.Label == labels[i] })
			if at < 0 || p.waitedWhole(process.Steps[at]) {
				continue
			}
			p.probe(process.Steps[at]).Run(false, func(way replay.Way) {
				if way.Err != nil && way.Err.Limit {
					p.noteLimit("whether the node was right to sit idle", way.Err)
				} else if effect := p.effectOf(way); effect != "" {
					p.failIdle(process.Steps[at], way, effect)
				} else if way.Err == nil && !p.guessed && !slices.Contains(labels, way.Label) {
					labels = append(labels, way.Label)
				}
			})
		}
	}
}

// waitedWhole reports whether an earlier release built the node, and a full outbox kept it from every branch of a step.
func (p *prospects) waitedWhole(step *ir.Step) bool {
	s := p.model.schema
	return !s.Roles[s.Nodes[p.index].Role].WaitsByLetter && slices.ContainsFunc(step.Room, func(room *ir.Expr) bool {
		v, err := p.engine.Value(room)
		return err == nil && value.Equal(v, value.False)
	})
}

// effectOf says one thing that a way does beyond moving its label, or gives "".
func (p *prospects) effectOf(way replay.Way) string {
	if way.Err != nil {
		return ""
	}
	for _, u := range p.used {
		name := p.model.schema.Resources[u.resource].Name
		if !u.written {
			return "read what waits on " + name
		}
		if u.view != layout.Timer || p.find(u.resource, record.OfferExpired) != nil {
			return "write to " + name
		}
	}
	if way.Changed != nil && !p.guessed {
		return "change " + way.Changed.Short
	}
	return ""
}

func (p *prospects) failIdle(step *ir.Step, way replay.Way, effect string) {
	if p.failure != nil {
		return
	}
	f := p.fail("the node sits idle, though this step is enabled")
	f.Step = step.Label
	f.Pos = step.Pos
	f.Allowed = "the step would " + effect
	f.Recorded = "no step can be taken"
	for _, b := range way.Branches {
		f.Branch, f.Pos = withBranch(f.Branch, b), startOf(b)
	}
}

// checkFailed notes that a step has stopped the node, and fails the node if the design can evaluate that step.
func (p *prospects) checkFailed(step uint64) {
	reason := p.in.Text()
	if !p.begin() {
		return
	}
	if step >= uint64(len(p.steps)) {
		p.fail("the event is malformed")
		return
	}
	p.halt(reason)
	p.step = p.steps[step]
	if p.step == nil || p.engine.Label(p.step.Process) != p.step.Label {
		p.fail("the node was stopped by a step at which none of its processes stands")
		return
	}
	fails := false
	complete := p.probe(p.step).Run(true, func(way replay.Way) {
		fails = fails || way.Err != nil
		if way.Err != nil && way.Err.Limit {
			p.noteLimit("whether the step was right to stop the node", way.Err)
		}
	})
	if complete && !fails && !p.open {
		f := p.fail("the step stopped the node, but the design can evaluate it")
		f.Recorded = p.stop.Reason
		f.Values = true
	}
}

// halt notes that the node takes no more steps in this boot.
func (n *node) halt(reason string) {
	n.stop = &Stop{Node: n.id, Event: n.events, Reason: strings.Clone(reason)}
	n.stopped = true
}
