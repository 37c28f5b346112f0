package build

import (
	"cmp"
	"strings"
	"testing"

	"instep/internal/model/project"
)

func TestAModelThatCanAnswerAnotherNodesClientIsRefused(t *testing.T) {
	const (
		passOn    = "if (self = 1) { net[2] := in; } else { out := net[self]; }"
		swap      = "net[3 - self] := in; d: out := net[self]"
		client    = "process (U = 9) { u: await results # <<>>; results := Tail(results); }"
		second    = "process (D \\in 3..4) == instance Clerk(ref asks[_], ref results[_], ref net[_]) mapping @1[_] via Queue mapping @2[_] via Queue mapping @3[_] via Queue;"
		noRequest = "has no request to answer"
	)
	for name, c := range map[string]struct {
		body, ids, process, definition, settings, want string
		keyed                                          bool
	}{
		"another node answers":     {body: passOn, want: noRequest},
		"a second reply":           {body: "out := in; d: either { out := net[self]; } or { skip; }", want: noRequest},
		"a request is handed over": {body: "either { out := in; } or { net[2] := in; } or { await net[self] = 0; }", want: "before the last one has its reply"},
		"a client sees all":        {body: swap, process: client, want: "sees the replies of all nodes"},
		"a property sees all":      {body: swap, definition: "InOrder == results \\in {<<>>, <<1>>, <<1, 2>>}", want: "sees the replies of all nodes"},
		"two parts on one node":    {body: "out := in", keyed: true, process: second, settings: "[[node]]\nprocesses = [\"C\", \"D\"]\n", want: "one real channel"},
		"by turns":                 {body: "net[self] := in; d: either { out := net[self]; } or { goto d; }"},
		"one node":                 {body: "either { net[self] := in; } or { out := net[self]; }", ids: "{1}", process: client},
		"no link is read":          {body: "out := in; d: out := 0", process: client},
		"a channel for each node":  {body: "either { net[self] := in; } or { out := net[self]; }", keyed: true, process: client},
	} {
		text := `---- MODULE desk ----
EXTENDS Integers, Sequences
(* --mpcal desk {
    mapping macro Queue {
        read { await $variable # <<>>; with (x = Head($variable)) { $variable := Tail($variable); yield x; } }
        write { yield Append($variable, $value); }
    }
    archetype Clerk(ref in?, ref out?, ref net[_]) { c: while (TRUE) { ` + c.body + `; }; }
    variables asks = <<>>, results = <<>>, net = [n \in 1..4 |-> <<>>];
    process (C \in ` + cmp.Or(c.ids, "1..2") + `) == instance Clerk(ref asks?, ref results?, ref net[_]) mapping @1? via Queue mapping @2? via Queue mapping @3[_] via Queue;
    ` + c.process + `
} *)
` + c.definition + `
====`
		if c.keyed {
			text = strings.NewReplacer("?", "[_]", " in;", " in[self];", "out :=", "out[self] :=").Replace(text)
		}
		_, err := generate(Options{Project: written(t, map[string]string{
			"desk.tla":       strings.ReplaceAll(text, "?", ""),
			project.FileName: c.settings + "[resource]\nresults = { kind = \"output\", type = \"Int\" }\nnet = { kind = \"reliable-link\" }\nasks = " + answered,
		})})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: the error is %v, not %q", name, err, c.want)
		}
	}
}
