package build

import (
	"errors"
	"slices"
	"testing"

	"instep/internal/front/ir"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

func TestADurableMarkOnNoDeclarationIsRefused(t *testing.T) {
	for name, declaration := range map[string]string{
		"a blank line follows": "\\* @durable\n\n count = 0;",
		"on the line below":    "count = 0;\n \\* @durable",
	} {
		t.Run(name, func(t *testing.T) {
			r, err := generate(Options{Project: written(t, map[string]string{"tally.tla": `---- MODULE tally ----
EXTENDS Integers
(* --mpcal tally {
    archetype Tally() variables
        ` + declaration + `
    { add: count := count + 1; }
    process (T = 1) == instance Tally();
} *)
====`})})
			var wrong error
			if err == nil && !slices.ContainsFunc(r.compiled.Design.Vars, func(v *ir.Var) bool { return v.Short == "count" && v.Durable }) {
				wrong = errors.New("the design was built, and count is not durable")
			}
			t.Log("the error is", err)
			known.Issue(t, "a-detached-durable-mark-is-ignored", wrong)
		})
	}
}

func TestAReplyFromAnotherNodeOfTheSameRoleIsRefused(t *testing.T) {
	_, err := generate(Options{Project: written(t, map[string]string{
		"desk.tla": `---- MODULE desk ----
EXTENDS Integers, Sequences
(* --mpcal desk {
    mapping macro Queue {
        read { await $variable # <<>>; with (x = Head($variable)) { $variable := Tail($variable); yield x; } }
        write { yield Append($variable, $value); }
    }
    archetype Clerk(ref in, ref out, ref net[_]) { c: while (TRUE) { if (self = 1) { net[2] := in; } else { out := net[self]; }; }; }
    variables asks = <<1, 2>>, results = <<>>, net = [n \in 1..2 |-> <<>>];
    process (C \in 1..2) == instance Clerk(ref asks, ref results, ref net[_]) mapping @1 via Queue mapping @2 via Queue mapping @3[_] via Queue;
} *)
====`,
		project.FileName: "[resource]\nresults = { kind = \"output\" }\nnet = { kind = \"reliable-link\" }\nasks = " + answered,
	})})
	var wrong error
	if err == nil {
		wrong = errors.New("the design was built, though node 2 writes the replies to node 1's requests")
	}
	t.Log("the error is", err)
	known.Issue(t, "a-node-answers-another-nodes-client", wrong)
}
