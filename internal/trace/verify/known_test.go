package verify_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"instep/internal/front/ir"
	"instep/internal/selftest/known"
	"instep/internal/trace/verify"
	"instep/runtime/digest"
)

// A node's first step sets its state and reads no message, so those of two nodes are concurrent. Each invariant forbids one order.
func TestAnInvariantIsJudgedInEachOrderOfConcurrentEvents(t *testing.T) {
	t.Parallel()
	var passed []string
	for _, invariant := range []string{`state[1] # "" => state[2] # ""`, `state[2] # "" => state[1] # ""`} {
		r := simulate(t, "long")
		if got := r.run(r.recording(), asking(invariant)); got.Result == verify.Pass {
			passed = append(passed, invariant)
		} else if got.FirstBad == nil || got.FirstBad.Layer != verify.LayerInvariant {
			t.Fatal(got)
		}
	}
	var wrong error
	if len(passed) > 1 {
		t.Fatal("neither order was judged")
	} else if len(passed) > 0 {
		wrong = fmt.Errorf("%s passes", passed[0])
	}
	known.Issue(t, "verify-judges-one-order-of-concurrent-events", wrong)
}

// The design is given a value for node 1's first step whose digest ends in the same 16 bits as that of the node's own.
func TestABadStepIsNamedThoughItsDigestEndsAlike(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	var nonce uint64
	for _, e := range r.events(verify.Query{Node: 0, From: 1}) {
		for _, effect := range e.Effects {
			if effect.From != nil && effect.From.Node == 1 {
				nonce = effect.From.Boot
			}
		}
	}
	events := r.events(verify.Query{Node: 1, From: 1, Expr: "state"})
	first := events[slices.IndexFunc(events, func(e verify.Event) bool { return e.Kind == "step" })]
	recorded := func(state string) uint16 {
		chain := nonce
		for _, x := range []uint64{digest.Edit("state", uint8(ir.EditSet)), digest.String(state),
			digest.Send("boots"), digest.Int(2), digest.Bool(true), digest.String("run")} {
			chain = digest.Mix(chain, x)
		}
		return uint16(chain)
	}
	alike, want := 0, recorded(must(strconv.Unquote(first.Value)))
	for recorded(fmt.Sprint("wrong", alike)) != want {
		alike++
	}

	r.edit("state := boot[self];", fmt.Sprintf(`with (b = boot[self]) { state := IF self = 2 THEN "wrong%d" ELSE b; };`, alike))
	bad := r.expect(defaults, verify.Fail).FirstBad
	var wrong error
	if bad.Node != 1 || bad.Event < first.Event {
		t.Fatalf("want event %d of node 1, got %v", first.Event, bad)
	} else if bad.Event > first.Event {
		wrong = fmt.Errorf("event %d is named, and not %d", bad.Event, first.Event)
	}
	known.Issue(t, "verify-can-name-the-step-after-the-bad-one", wrong)
}
