package plain_test

import "testing"

func TestABroadcastMayBeOverAnySetThatIsAlwaysTheMailboxesKeys(t *testing.T) {
	const frame = `---- MODULE d ----
EXTENDS Integers, Sequences, TLC
P == 1..3
(* --algorithm d {
    variables net = [p \in P |-> <<>>], st = [p \in P |-> 0];
    process (Node \in P) variables members = P, others = P \ {self}; {
    tell: net := [p \in KEYS |-> IF p # self THEN Append(net[p], self) ELSE net[p]];
    hear: await net[self] # <<>>; net[self] := Tail(@); CHANGE;
    }
} *)
====`
	for _, c := range []struct{ keys, change, refusal string }{
		{"DOMAIN st", "st[self] := @ + 1", ""},
		{"members", "skip", ""},
		{"DOMAIN st", "st := (self + 3 :> 0) @@ st", "."},
		{"members", "members := {}", "."},
		{"others", "skip", "."},
	} {
		t.Run(c.keys+" with "+c.change, func(t *testing.T) {
			expectBuild(t, written(t, frame, "[mailbox.net]\nkind = 'sequence'", "KEYS", c.keys, "CHANGE", c.change), c.refusal)
		})
	}
}
