package promise

import (
	"fmt"
	"slices"

	"instep/internal/front/value"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

// This file judges a design's own macros on a timer, a clock or a nonce, by what their first reads can give.

// answers gives the promise of a read that cannot give what the real resource can.
func (l *link) answers() (all []Promise) {
	add := func(read access, name, promised string, standard layout.View) {
		name += " on " + l.Var.Name
		if !slices.ContainsFunc(all, func(p Promise) bool { return p.Name == name }) {
			all = append(all, Promise{
				Pos: read.view.Pos, Name: name,
				Message: fmt.Sprintf("in the model %s %s, so no check has explored what the real %s can do", l.Var.Short, promised, l.Kind),
				Hint:    fmt.Sprintf("map it via %s, which EXTENDS Instep gives", standard),
			})
		}
	}
	for _, read := range l.reads {
		if read.view.Standard {
			continue
		}
		if read.view.Indexed && read.key.IsNone() {
			read.key = read.id // a node uses only its own
		}
		canGive := func(answer value.Value) bool {
			return len(l.read([]value.Value{l.initial}, read, read.key, answer)) > 0
		}
		switch {
		case l.Kind == layout.KindTimer && !canGive(value.True):
			add(read, "early expiry", "cannot expire at the start", layout.Timer)
		case l.Kind == layout.KindTimer && l.Settings.Kind != project.Ticker && !canGive(value.False):
			add(read, "late expiry", "has always expired at the start", layout.Timer)
		case l.Kind == layout.KindClock && !canGive(value.Int(0)):
			add(read, "time 0", "does not start at 0", layout.Clock)
		case l.Kind == layout.KindNonce && !l.drawsInAnyOrder(read):
			add(read, "order of nonces", "gives its numbers in one order", layout.Nonce)
		}
	}
	return all
}

// drawsInAnyOrder reports whether the second nonce can be above the first, and below it.
func (l *link) drawsInAnyOrder(read access) bool {
	var rises, falls bool
	draw := func(state value.Value, yield func(after, nonce value.Value)) {
		// A macro that chooses from a set like Nat gives only the number that it is asked for. A way that fails gives none.
		for n := range int64(4) {
			_ = l.machine.Macro(read.stmt, read.process, read.id).Run(read.key, state, value.Int(n), yield)
		}
	}
	var firsts [][2]value.Value
	draw(l.initial, func(after, nonce value.Value) { firsts = append(firsts, [2]value.Value{after, nonce}) })
	for _, f := range firsts {
		draw(f[0], func(_, nonce value.Value) {
			if nonce.IsInt() && f[1].IsInt() {
				rises = rises || nonce.Int() > f[1].Int()
				falls = falls || nonce.Int() < f[1].Int()
			}
		})
	}
	return rises && falls
}
