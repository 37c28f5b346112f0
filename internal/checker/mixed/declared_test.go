package mixed_test

import (
	"maps"
	"testing"

	"instep/internal/checker/mixed"
	"instep/runtime/declare"
)

func TestAllThatAPortDeclaresIsCompared(t *testing.T) {
	t.Parallel()
	till := versionOf(t, "testdata/till", "")
	with := func(port declare.Port) mixed.Version {
		v := till
		v.Project = new(*v.Project)
		v.Project.Resources = maps.Clone(v.Project.Resources)
		clients := v.Project.Resources["clients"]
		clients.Port = port
		v.Project.Resources["clients"] = clients
		return v
	}
	refusal, hider := declare.Answer{When: "[paid |-> FALSE]", Send: `error "NO"`}, declare.Answer{When: "[left |-> 0]", Send: "ok"}
	for _, test := range []struct {
		old, next declare.Port
		want      string
	}{
		{declare.Port{Answers: []declare.Answer{refusal}}, declare.Port{Answers: []declare.Answer{hider, refusal}}, "list of answers of clients changes"},
		{declare.Port{Answers: []declare.Answer{refusal, hider}}, declare.Port{Answers: []declare.Answer{hider, refusal}}, "list of answers of clients changes"},
		{declare.Port{Orders: declare.Orders{OldDisks: "count"}}, declare.Port{Orders: declare.Orders{OldDisks: "0"}}, "order old_disks of clients changes"},
		{
			declare.Port{Commands: []declare.Command{{Syntax: "PAY life"}}},
			declare.Port{Commands: []declare.Command{{Syntax: "PAY life", Lifetime: "life"}}}, "command PAY of clients changes",
		},
	} {
		if got := changesOf(editsOf(t, with(test.old), with(test.next))); got != test.want {
			t.Errorf("the edits are %q, and not %q", got, test.want)
		}
	}
}
