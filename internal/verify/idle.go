package verify

import (
	"cmp"
	"slices"

	"instep/internal/eval"
	"instep/internal/ir"
	"instep/internal/layout"
	"instep/internal/value"
	"instep/runtime/record"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// This file judges the two records in which a node says that it takes no step: it is idle, or
// a step has failed. Each lists the inputs that were waiting, and the evaluator tries every way
// through the steps with those. A way that needs anything else, such as a clock, is left open,
// and counts for the node.

// prospects is an eval.Prospects that answers from the offers of such a record.
type prospects struct {
	*seat
	probes map[*ir.Step]*eval.Probe
	offers []record.Offer
	open   bool       // some way was left open
	used   []usedOnce // by the way that is being tried
}

// usedOnce is a read that consumes an input, or a write.
type usedOnce struct {
	resource int
	view     layout.View
	written  bool
}

// begin reads the offers that end a record, and reports whether they are well formed.
func (p *prospects) begin() (ok bool) {
	p.open = false
	if p.offers, ok = record.ReadOffers(p.in.Text(), len(p.model.schema.Resources)); !ok || p.in.Bad() {
		p.fail("the event is malformed")
		return false
	}
	return true
}

func (p *prospects) probe(step *ir.Step) *eval.Probe {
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
			if at < 0 {
				continue
			}
			p.probe(process.Steps[at]).Run(false, func(way eval.Way) {
				if effect := p.effectOf(way); effect != "" {
					p.failIdle(process.Steps[at], way, effect)
				} else if way.Err == nil && !slices.Contains(labels, way.Label) {
					labels = append(labels, way.Label)
				}
			})
		}
	}
}

// effectOf says one thing that a way does beyond moving its label, or gives "".
func (p *prospects) effectOf(way eval.Way) string {
	if way.Err != nil {
		return ""
	}
	for _, u := range p.used {
		name := p.model.schema.Resources[u.resource].Name
		if !u.written {
			return "read what waits on " + name
		} else if u.view != layout.Timer || p.find(u.resource, record.OfferExpired) != nil {
			return "write to " + name
		}
	}
	if way.Changed != nil {
		return "change " + way.Changed.Short
	}
	return ""
}

func (p *prospects) failIdle(step *ir.Step, way eval.Way, effect string) {
	if p.failure != nil {
		return
	}
	f := p.fail("the node sits idle, though this step is enabled")
	f.Step, f.Pos = step.Label, step.Pos
	f.Allowed, f.Recorded = "the step would "+effect, "no step can be taken"
	for _, b := range way.Branches {
		f.Branch, f.Pos = withBranch(f.Branch, b), startOf(b)
	}
}

// checkFailed notes that a step has stopped the node, and fails the node if the design can evaluate that step.
func (p *prospects) checkFailed(step uint64) {
	reason := p.in.Text()
	if !p.begin() {
		return
	} else if step >= uint64(len(p.member.steps)) {
		p.fail("the event is malformed")
		return
	}
	p.halt(reason)
	if p.step = p.member.steps[step]; p.step == nil || p.engine.Label(p.step.Process) != p.step.Label {
		p.fail("the node was stopped by a step at which none of its processes stands")
		return
	}
	fails := false
	complete := p.probe(p.step).Run(true, func(way eval.Way) { fails = fails || way.Err != nil })
	if complete && !fails && !p.open {
		f := p.fail("the step stopped the node, but the design can evaluate it")
		f.Recorded, f.Values = reason, true
	}
}

// halt notes that the node takes no more steps in this boot.
func (n *node) halt(reason string) {
	n.stop = &Stop{Node: n.id, Event: n.events, Reason: reason}
	n.stopped = true
}

func (p *prospects) find(resource int, kind record.OfferKind) *record.Offer {
	if i := slices.IndexFunc(p.offers, func(o record.Offer) bool { return o.Resource == resource && o.Kind == kind }); i >= 0 {
		return &p.offers[i]
	}
	return nil
}

// amount is the N of an offer, or 0 if there is none.
func (p *prospects) amount(resource int, kind record.OfferKind) uint64 {
	return cmp.Or(p.find(resource, kind), new(record.Offer)).N
}

// count is how many times the way that is being tried has read or written a resource.
func (p *prospects) count(resource int, written bool) (n uint64) {
	for _, u := range p.used {
		if u.resource == resource && u.written == written {
			n++
		}
	}
	return n
}

// use goes on with a way that has used a resource.
func (p *prospects) use(u usedOnce, next func()) {
	p.used = append(p.used, u)
	defer func() { p.used = p.used[:len(p.used)-1] }()
	next()
}

// Offer implements eval.Prospects.
func (p *prospects) Offer(s *ir.Read) func(value.Value, func(value.Value)) {
	res, view := p.model.resource(s.View.Var), p.model.layout.ViewOf(s.View)
	address := p.addresser(s, s.View.Var)
	mailbox := func(index value.Value) int {
		box := address(index)
		if box.node != p.index {
			eval.Reject(s, "the node reads %s[%v], which is another node's", s.View.Param, index)
		}
		return box.resource
	}
	if view == layout.Inline {
		return nil
	}
	decoders := map[int]decoder{}
	return func(index value.Value, next func(value.Value)) {
		switch {
		case res < 0:
			p.open = true
		case view == layout.Link || view == layout.ReliableLink:
			p.offerInputs(s, usedOnce{resource: mailbox(index), view: view}, record.OfferMessage, decoders, next)
		case view == layout.Port:
			p.offerInputs(s, usedOnce{resource: res, view: view}, record.OfferRequest, decoders, next)
		case view == layout.PortClosed:
			p.offerInputs(s, usedOnce{resource: res, view: view}, record.OfferClosing, decoders, next)
		case view == layout.LinkLength:
			box := mailbox(index)
			next(value.Int(int64(p.amount(box, record.OfferWaiting) - p.count(box, false))))
		case view == layout.LinkEnabled:
			next(value.True)
		case view == layout.Timer:
			next(value.Bool(p.find(res, record.OfferExpired) != nil && p.count(res, true) == 0))
		case view == layout.Boot && !p.boot.state.IsNone():
			next(p.boot.state)
		default:
			p.open = true
		}
	}
}

// offerInputs goes on with each listed input of one kind. A second read of one resource is left open.
func (p *prospects) offerInputs(s *ir.Read, u usedOnce, kind record.OfferKind, decoders map[int]decoder, next func(value.Value)) {
	if p.count(u.resource, false) > 0 {
		p.open = true
		return
	}
	var listed uint64
	for _, o := range p.offers {
		if o.Resource != u.resource || o.Kind == record.OfferWaiting || o.Kind == record.OfferRoom {
			continue
		}
		if listed++; o.Kind == kind {
			p.use(u, func() { next(p.input(s, o, decoders)) })
		}
	}
	p.open = p.open || listed < p.amount(u.resource, record.OfferWaiting)
}

// input is what a read of an offered input yields. decoders has those made so far, by resource.
func (p *prospects) input(s *ir.Read, o record.Offer, decoders map[int]decoder) value.Value {
	conn := value.Int(int64(p.boot.nonce + o.N))
	if o.Kind == record.OfferClosing {
		return conn
	}
	if decoders[o.Resource] == nil {
		t := cmp.Or(p.model.schema.Resources[o.Resource].Read, &schema.Type{Kind: schema.Boxed})
		decoders[o.Resource] = newDecoder(t, p.model.symbols)
	}
	in := wire.NewReader(o.Body)
	body := decoders[o.Resource](&in, p.arena)
	if in.Bad() {
		eval.Reject(s, "%s gives a value that is not of its type", s.View.Param)
	}
	if o.Kind == record.OfferMessage {
		return body
	}
	request, fields := p.arena.NewFunc(requestShape)
	fields[0], fields[1], fields[2] = body, conn, value.Int(int64(o.Seq))
	return request
}

// Accept implements eval.Prospects.
func (p *prospects) Accept(s *ir.Write) func(index, v value.Value, next func()) {
	res, view := p.model.resource(s.View.Var), p.model.layout.ViewOf(s.View)
	if view == layout.Inline {
		return nil
	}
	address := p.addresser(s, s.View.Var)
	return func(index, v value.Value, next func()) {
		u := usedOnce{resource: res, view: view, written: true}
		switch view {
		case layout.Link, layout.EarlyLink, layout.ReliableLink:
			u.resource = address(index).resource
		case layout.Multicast, layout.EarlyMulticast:
			to, _ := castOf(s, v)
			for _, index := range to {
				address(index)
			}
			if len(to) == 0 {
				next()
				return
			}
		}
		if res < 0 || view == layout.ReliableLink && p.count(u.resource, true) >= p.amount(u.resource, record.OfferRoom) {
			p.open = true
			return
		}
		p.use(u, next)
	}
}
