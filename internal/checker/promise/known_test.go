package promise_test

import (
	"errors"
	"testing"

	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

func TestAMacroThatLacksADeliveryOfTheRealLinkIsAHole(t *testing.T) {
	for name, g := range map[string]gated{
		"a stack":                  {write: `yield <<$value>> \o $variable;`},
		"a second that is changed": {write: `yield IF Len($variable) = 1 THEN Append($variable, Head($variable)) ELSE Append($variable, $value);`},
		"a queue that overflows":   {write: `yield IF Len($variable) >= 2 THEN $variable ELSE Append($variable, $value);`},
	} {
		t.Run(name, func(t *testing.T) {
			var wrong error
			if g.holes(t) == "" {
				wrong = errors.New("the gate finds no hole")
			}
			known.Issue(t, "an-own-macro-lacks-a-real-delivery", wrong)
		})
	}
}

func TestAMacroThatEditsAnotherLinkIsAHole(t *testing.T) {
	holes := holesOfX(t, map[string]string{
		"M.tla": `---- MODULE M ----
EXTENDS Integers, Sequences, Instep
(* --mpcal M {
    mapping macro Recall {
        read { await $variable # <<>>; with (m = Head($variable)) { $variable := Tail($variable); yield m; } }
        write { orders := Links(1..2); yield Append($variable, $value); }
    }
    archetype Node(ref o[_], ref x[_]) variables got = 0, me = self;
    { act: if (self = 1) { o[2] := -5; x[2] := 1; } else { either { got := o[self]; } or { got := x[self]; }; }; }
    variables orders = Links(1..2), x = [n \in 1..2 |-> <<>>];
    process (N \in 1..2) == instance Node(ref orders[_], ref x[_]) mapping @1[_] via ReliableLink mapping @2[_] via Recall;
} *)
Safe == me[1] = 1
====`,
		"M.cfg":          "INVARIANT Safe\nCHECK_DEADLOCK FALSE\n",
		project.FileName: "[resource.x]\nkind = 'reliable-link'",
	})
	var wrong error
	if holes == "" {
		wrong = errors.New("the gate finds no hole")
	}
	known.Issue(t, "an-own-macro-lacks-a-real-delivery", wrong)
}
