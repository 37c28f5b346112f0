package split

import (
	"slices"
	"strings"
	"testing"

	"instep/internal/explore"
)

const store = "../../designs/kv"

// Each of these is refused at the bounds that the store ships with.
func TestUnsafeSplitsOfTheStoreAreRefused(t *testing.T) {
	const own = "own = IF Flushed(sent).term = term THEN Flushed(sent).index ELSE 0"
	for name, mistake := range map[string]edit{
		"an early vote":                           {`net[m.from] := [type |-> "vote"`, `early[m.from] := [type |-> "vote"`},
		"an early acknowledgement":                {`net[m.from] := [type |-> "ack"`, `early[m.from] := [type |-> "ack"`},
		"a leader counts its unflushed entry":     {own, "own = sent.index"},
		"a flush of overwritten entries is taken": {own, "own = Flushed(sent).index"},
	} {
		t.Run(name, func(t *testing.T) {
			r := judged(t, variant(t, store, mistake), Options{})
			if r.Verdict != Refuse || len(r.History) == 0 || !slices.ContainsFunc(r.Splits, func(s Split) bool { return s.Status == Refused }) {
				t.Fatalf("got\n%s", r)
			}
			// The design's own monitor is in the trace, and must agree that the history is wrong.
			last := r.Trace.Steps[len(r.Trace.Steps)-1]
			if !slices.Contains(last.Changes, explore.Change{Path: "monitor.worlds", Value: "{}"}) {
				t.Errorf("the history is linearizable:\n%s", strings.Join(r.History, "\n"))
			}
			r.Trace = nil
			t.Logf("\n%s", r)
		})
	}
}
