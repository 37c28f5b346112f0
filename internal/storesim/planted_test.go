package storesim_test

import (
	"flag"
	"regexp"
	"testing"
)

var planted = flag.Int("planted", 0, "plant each of the bugs, and give each this many seeds")

// bug is an edit of the store, as pairs of a text and its replacement.
type bug struct {
	name     string
	replicas int
	edits    []string
}

var bugs = []bug{
	{"ids-missing-from-snapshot", 3, []string{"replies |-> replies, ids |-> ids, bytes |-> onceBytes", "replies |-> <<>>, ids |-> NewLog(LogBase(ids)), bytes |-> 0"}},
	{"read-without-a-round", 3, []string{`reads # <<>> /\ Head(reads).round <= confirmed`, "reads # <<>>"}},
	{"read-on-an-earlier-round", 3, []string{"round |-> round + 1, cmd", "round |-> round, cmd"}},
	{"read-before-first-commit", 3, []string{`~serving /\ applied = LogLast(log)`, "~serving"}},
	{"commit-an-older-term", 3, []string{`stored[p] > commit /\ stored[p] >= first`, "stored[p] > commit"}},
	{"late-append-cuts", 3, []string{`last > m.index /\ ~HasEntry(log, baseTerm, last, m.entries[Len(m.entries)].term)`, "TRUE"}},
	{"early-acknowledgement", 3, []string{`net[m.from] := [type |-> "ack"`, `early[m.from] := [type |-> "ack"`}},
	{"leader-counts-unflushed", 3, []string{"Flushed(sent)", "sent"}},
	{"trusting", 3, []string{`state = "founded" \/ state = "intact"`, "TRUE"}},
	{"no-barrier", 3, []string{`~sure /\ e.term = term /\ e.cmd.args[self] = FromInt(nonce)`, "~sure"}},
	{"unnamed-vote", 5, []string{`sure \/ m.names[self] = nonce`, "TRUE"}},
}

var failedSeed = regexp.MustCompile(`(?m)^seed \d+.*$`)

// TestPlantedBugs shows that the simulator can fail. The first bug is always tried, and must be
// caught. With -planted it reports on them all; some need the model checker's deeper schedules.
func TestPlantedBugs(t *testing.T) {
	tried := bugs
	if *planted == 0 {
		tried = bugs[:1]
	}
	for i, b := range tried {
		t.Run(b.name, func(t *testing.T) {
			said, _ := simulate(t, compile(t, b.replicas, b.edits...), 1, max(*planted, 200))
			if caught := failedSeed.FindString(said); caught != "" {
				t.Log("caught by", caught)
			} else if t.Log("not caught:", said); i == 0 {
				t.Fail()
			}
		})
	}
}
