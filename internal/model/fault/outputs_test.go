package fault_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/model/fault"
	"instep/internal/model/project"
)

const relay = `---- MODULE relay ----
EXTENDS Integers, Sequences, Instep
(* --mpcal relay {
    mapping macro Queue {
        read { await $variable # <<>>; with (x = Head($variable)) { $variable := Tail($variable); yield x; } }
        write { yield Append($variable, $value); }
    }
    archetype A(ref in, ref out) { work: while (TRUE) { out := in; }; }
    variables jobs = <<1, 2>>, results = <<>>;
    process (W = 1) == instance A(ref jobs, ref results) mapping @1 via Queue mapping @2 via Queue;
} *)
NoJobIsLost == results \o jobs = <<1, 2>>
====`

func TestARestartMayEmptyAnOutput(t *testing.T) {
	indexed := strings.NewReplacer("ref out", "ref out[_]", "out :=", "out[self] :=", "results = <<>>", "results = <<<<>>>>",
		"ref results", "ref results[_]", "@2", "@2[_]", `results \o`, `results[1] \o`).Replace(relay)
	for _, c := range []struct {
		name, text, bounds, replies string
		loses                       bool
	}{
		{"no fault", relay, "MaxKills = 0", "", false},
		{"a kill", relay, "MaxKills = 1", "", true},
		{"a part for each node", indexed, "MaxCrashes = 1", "", true},
		{"replies wait nowhere", relay, "MaxKills = 1", "results", false},
	} {
		module := filepath.Join(t.TempDir(), "relay.tla")
		if err := os.WriteFile(module, []byte(c.text), 0o644); err != nil {
			t.Fatal(err)
		}
		settings := project.Settings{Resources: map[string]project.Resource{"jobs": {Kind: project.Input, Replies: c.replies}, "results": {Kind: project.Output}}}
		model, err := fault.Apply(open(t, module, "INVARIANT NoJobIsLost CONSTANT "+c.bounds).Design, settings, fault.Options{Mode: fault.Unsplit})
		if err != nil {
			t.Fatal(err)
		}
		if r, err := explore.Check(t.Context(), model, explore.Options{Workers: 2}); err != nil || r.Violation() != c.loses {
			t.Errorf("%s: got %v, %v", c.name, r, err)
		}
	}
}
