// Package promise finds where a design's own macros on a resource promise more than the real one gives.
//
// A macro can keep its variable in any shape, so it is judged by running it: two messages are written, and
// the read macro must be able to give them as a real link could. A detector must be able to suspect a live node,
// a timer to expire or not, a clock to start at 0, and nonces to come in any order.
package promise

import (
	"fmt"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/model/layout"
)

// Promise is something that holds in every check of a design, and not for a real resource.
type Promise struct {
	Pos diag.Pos
	// Name stays the same when the design is edited elsewhere.
	Name, Message, Hint string
	// IsAccuracy says that it is a detector's promise never to suspect a live node.
	IsAccuracy bool
}

var (
	first  = value.Model("first")
	second = value.Model("second")
)

// answering has the kinds other than links whose macros are judged.
var answering = []layout.Kind{layout.KindDetector, layout.KindTimer, layout.KindClock, layout.KindNonce}

// link is one resource whose macros are being judged.
type link struct {
	*layout.Resource
	machine *eval.Machine
	initial value.Value
	reads   []access
	writes  []access
}

// Find lists the promises of a design that is lowered for production. liveness says that some check rests on fairness.
func Find(d *ir.Design, placed *layout.Layout, liveness bool) (all []Promise) {
	machine := eval.New(d).Machine()
	for _, r := range placed.Resources {
		if !r.Kind.IsLink() && !slices.Contains(answering, r.Kind) {
			continue
		}
		l := &link{Resource: r, machine: machine}
		l.findAccesses(placed)
		isOwn := func(a access) bool { return !a.view.Standard }
		initial, err := machine.Const(r.Var.Init)
		if err != nil || len(l.reads) == 0 || !slices.ContainsFunc(slices.Concat(l.reads, l.writes), isOwn) {
			continue
		}
		l.initial = value.Keep(initial)
		switch {
		case r.Kind.IsLink():
			all = append(all, l.promises(liveness)...)
		case r.Kind == layout.KindDetector:
			all = append(all, l.accuracy()...)
		default:
			all = append(all, l.answers()...)
		}
	}
	return all
}

// accuracy gives the promise of a detector that cannot suspect some node in the initial state, where all are alive.
func (l *link) accuracy() []Promise {
	for _, read := range l.reads {
		isTrusted := func(key value.Value) bool {
			isAsked := read.key.IsNone() || value.Equal(read.key, key)
			return isAsked && len(l.read([]value.Value{l.initial}, read, key, value.True)) == 0
		}
		if read.view.Standard || !slices.ContainsFunc(l.keys(), isTrusted) {
			continue
		}
		return []Promise{{
			Pos: read.view.Pos, Name: "false suspicion on " + l.Var.Name, IsAccuracy: true,
			Message: fmt.Sprintf("the detector %s never suspects a live node in the model, so no check has explored "+
				"what happens when a node is only slow or cut off", l.Var.Short),
			Hint: "map it via Detector, which EXTENDS Instep gives; or via a macro whose read can always yield TRUE",
		}}
	}
	return nil
}

func (l *link) promises(liveness bool) (all []Promise) {
	standard := layout.Link
	if l.Kind == layout.KindReliableLink {
		standard = layout.ReliableLink
	}
	add := func(read access, name, promised, weaker string) {
		name += " on " + l.Var.Name
		if !slices.ContainsFunc(all, func(p Promise) bool { return p.Name == name }) {
			all = append(all, Promise{
				Pos: read.view.Pos, Name: name,
				Message: fmt.Sprintf("the macro %s %s, so no check has explored what the real link %s can do", read.view.Macro, promised, l.Var.Short),
				Hint:    fmt.Sprintf("map it via %s, which EXTENDS Instep gives, with the initial value Links(ids); or %s", standard, weaker),
			})
		}
	}
	for _, key := range l.keys() {
		i := slices.IndexFunc(l.reads, func(a access) bool { return a.mayReach(key) })
		if i < 0 {
			continue
		}
		read := l.reads[i]
		senders := slices.DeleteFunc(slices.Clone(l.writes), func(a access) bool { return !a.mayReach(key) })
		for _, a := range senders {
			if !l.carries(key, a, read) {
				add(read, "changed messages", "changes a message or looks into it", "let the macro keep messages as they are, and the steps do the rest")
				continue
			}
			b := slices.IndexFunc(senders, func(b access) bool { return b.node != a.node })
			if b >= 0 && !l.overtakes(key, a, senders[b], read) {
				add(read, "order of senders", "keeps one order across all senders", "let the macro keep a queue for each sender")
			}
			if l.merges(key, a, read) {
				add(read, "equal messages", "makes one message of two equal ones", "let the macro keep a bag")
			}
			if l.Kind == layout.KindLink && (!l.overtakes(key, a, a, read) || liveness && !l.drops(key, a, read)) {
				add(read, "loss", "loses no message", `let its write drop the message; or set kind = "reliable-link"`)
			}
		}
	}
	return all
}

// keys lists the link's mailboxes.
func (l *link) keys() (keys []value.Value) {
	if !l.initial.IsFunc() || l.reads[0].view.Depth != 1 {
		return nil
	}
	for i := range l.initial.Len() {
		keys = append(keys, l.initial.Key(i))
	}
	return keys
}

// carries reports whether a message can be read just as a sent it, whatever is in it.
func (l *link) carries(key value.Value, a, read access) bool {
	return len(l.read(l.write([]value.Value{l.initial}, a, key, first), read, key, first)) > 0
}

// overtakes reports whether a message that b sends can be read before one that a sent earlier.
// If they are different nodes, the earlier message must still be there afterwards.
func (l *link) overtakes(key value.Value, a, b, read access) bool {
	both := l.write(l.write([]value.Value{l.initial}, a, key, first), b, key, second)
	after := l.read(both, read, key, second)
	if a.node != b.node {
		after = l.read(after, read, key, first)
	}
	return len(after) > 0
}

// merges reports whether a message that is sent twice can be read, but not twice.
func (l *link) merges(key value.Value, a, read access) bool {
	once := l.read(l.write(l.write([]value.Value{l.initial}, a, key, first), a, key, first), read, key, first)
	return len(once) > 0 && len(l.read(once, read, key, first)) == 0
}

// drops reports whether a message can be gone as soon as it is sent.
func (l *link) drops(key value.Value, a, read access) bool {
	return slices.ContainsFunc(l.write([]value.Value{l.initial}, a, key, first), func(state value.Value) bool {
		return len(l.read([]value.Value{state}, read, key, first)) == 0
	})
}

// write gives the states after a message is sent in one of the given states.
func (l *link) write(states []value.Value, a access, key, message value.Value) []value.Value {
	if !a.view.Indexed {
		message = value.Func([]value.Value{value.String("body"), value.String("to")}, []value.Value{message, value.Set(key)})
		key = value.None
	}
	return l.run(states, a, key, message, func(value.Value) bool { return true })
}

// read gives the states after the message is read in one of the given states.
func (l *link) read(states []value.Value, a access, key, message value.Value) []value.Value {
	return l.run(states, a, key, message, func(yielded value.Value) bool { return !yielded.IsNone() && value.Equal(yielded, message) })
}

func (l *link) run(states []value.Value, a access, key, arg value.Value, keep func(yielded value.Value) bool) (next []value.Value) {
	macro := l.machine.Macro(a.stmt, a.process, a.id)
	for _, state := range states {
		// A way through the macro that fails shows nothing that a real link does.
		_ = macro.Run(key, state, arg, func(after, yielded value.Value) {
			if keep(yielded) {
				next = append(next, value.Keep(after))
			}
		})
	}
	return next
}
