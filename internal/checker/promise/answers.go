package promise

import (
	"fmt"

	"instep/internal/front/value"
	"instep/internal/model/project"
)

// This file judges a design's own macros on a detector, a timer, a clock or a nonce, by what their first reads can give.

// allows notes whether a can do something that it can on the real resource.
func (t *trial) allows(passed bool, a access, name, promised string) {
	t.require(passed, a, Promise{
		Name: name, Hint: t.standardHint(a),
		Message: fmt.Sprintf("in the model %s %s, so no check has explored what the real %s can do", t.Var.Short, promised, t.Kind),
	})
}

// judgeDetector requires both answers in the initial state, where all nodes are alive. A write is how a model's node says that it has failed.
func (t *trial) judgeDetector(a access, key value.Value) {
	if !a.isRead() {
		return
	}
	t.require(t.gives(t.start(), a, key, value.True), a, Promise{
		Name: "false suspicion", IsAccuracy: true,
		Message: fmt.Sprintf("the detector %s never suspects a live node in the model, so no check has explored "+
			"what happens when a node is only slow or cut off", t.Var.Short),
		Hint: "map it via Detector, which EXTENDS Instep gives; or via a macro whose read can always yield TRUE",
	})
	t.allows(t.gives(t.start(), a, key, value.False), a, "trust", "always suspects a node at the start")
}

// judgeTimer requires both answers at the start, and after a restart. A ticker need only expire.
func (t *trial) judgeTimer(a access, key value.Value) {
	if !a.isRead() {
		return // it is tried with the reads of its node
	}
	starts := [][]value.Value{t.start()}
	for _, w := range t.accesses {
		if !w.isRead() && w.node == a.node && w.view.Depth == a.view.Depth && t.Settings.Kind != project.Ticker {
			for _, flag := range w.flags() {
				starts = append(starts, t.write(t.start(), w, key, flag))
			}
		}
	}
	for _, states := range starts {
		t.allows(t.gives(states, a, key, value.True), a, "early expiry", "cannot expire as soon as it is started")
		if t.Settings.Kind != project.Ticker {
			t.allows(t.gives(states, a, key, value.False), a, "late expiry", "has always expired as soon as it is started")
		}
	}
}

// judgeClock requires that a clock can stand still, and can move.
func (t *trial) judgeClock(read access, key value.Value) {
	atZero := t.read(t.start(), read, key, value.Int(0))
	isLater := func(now value.Value) bool { return now.IsInt() && now.Int() > 0 }
	t.allows(len(atZero) > 0, read, "time 0", "does not start at 0")
	if len(atZero) > 0 {
		moves := t.isWritten() || len(t.run(atZero, read, key, value.Int(1), isLater)) > 0
		t.allows(moves && t.gives(atZero, read, key, value.Int(0)), read, "pace", "always moves between two reads, or never")
	}
}

// judgeNonce requires that the second nonce can be above the first, and below it.
func (t *trial) judgeNonce(read access, key value.Value) {
	var rises, falls bool
	draw := func(state value.Value, yield func(after, nonce value.Value)) {
		// A macro that chooses from a set like Nat gives only the number that it is asked for. A way that fails gives none.
		for n := range int64(4) {
			_ = t.machine.Macro(read.stmt, read.process, read.id).Run(key, state, value.Int(n), yield)
		}
	}
	var firsts [][2]value.Value
	draw(t.initial, func(after, nonce value.Value) { firsts = append(firsts, [2]value.Value{after, nonce}) })
	for _, f := range firsts {
		draw(f[0], func(_, nonce value.Value) {
			if nonce.IsInt() && f[1].IsInt() {
				rises = rises || nonce.Int() > f[1].Int()
				falls = falls || nonce.Int() < f[1].Int()
			}
		})
	}
	t.allows(rises && falls, read, "order of nonces", "gives its numbers in one order")
}
