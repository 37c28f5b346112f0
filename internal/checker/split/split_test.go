package split

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/model/project"
)

// edit replaces the one occurrence of a text in a design's files.
type edit struct{ old, new string }

// variant copies the design in dir and edits the copy.
func variant(t *testing.T, dir string, edits ...edit) *project.Project {
	t.Helper()
	copied := t.TempDir()
	if err := project.Copy(dir, copied); err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(copied, "*"))
	for _, e := range edits {
		found := 0
		for _, name := range files {
			text, _ := os.ReadFile(name)
			if n := strings.Count(string(text), e.old); n > 0 && filepath.Base(name) != StampName {
				found += n
				if err := os.WriteFile(name, []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o644); err != nil {
					t.Fatal(err)
				}
			}
		}
		if found != 1 {
			t.Fatalf("%q occurs %d times in %s", e.old, found, dir)
		}
	}
	p, err := project.Open(copied)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

var small = Options{Lib: []string{"testdata"}, Workers: 2}

func judged(t *testing.T, p *project.Project, opts Options) *Result {
	t.Helper()
	r, err := Check(t.Context(), p, opts)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func cutBefore(text string) edit { return edit{text, "Cut(); " + text} }
func bound(line string) edit     { return edit{"CONSTANTS\n", "CONSTANTS\n    " + line + "\n"} }

var (
	earlyAdd       = edit{"port[self] := Reply(r, copy)", "early[self] := Reply(r, copy)"}
	flushedGet     = edit{"port[self] := Reply(r, count);", "early[self] := Reply(r, Flushed(count));"}
	earlyPing      = edit{"port[self] := Reply(r, -1)", "early[self] := Reply(r, -1)"}
	earlyReplicate = edit{"net[2] :=", "fast[2] :="}
	earlyAnswer    = edit{"port[self] := ack", "early[self] := ack"}
	onlyPrimary    = edit{"Targets = {1, 2}", "Targets = {1}"}
	mute           = edit{"port[self] := Reply(r, copy)", "port[self] := Reply(r, 0)"} // the backup shows nothing
	// onlyOneRequest makes the design fail for a client that sends another, so only its own clients can judge it.
	onlyOneRequest = edit{"with (r = port[self]) {", "with (r = port[self]) { assert r.seq = 0 /\\ r.conn = 1020;"}
	// With inTurn, each teller has its own port, so neither takes a request of a connection that the other is serving.
	inTurn = []edit{
		{"clients = Ports({1, 2}),", "clients = Ports({1}), others = Ports({2}),"},
		{"(Right \\in {2}) == instance Teller(ref clients[_]", "(Right \\in {2}) == instance Teller(ref others[_]"},
		{"    process (Client ", "    process (Other = 103) { other: with (op \\in Ops) { others[2] := PortSend(others[2], 1, 0, op); }; }\n    process (Client "},
		{"Targets = {1, 2}", "Targets = {1}"},
	}
)

func TestUnsafeSplitsAreRefused(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, design, kind string
		edits              []edit
	}{
		{"a write is answered early", "counter", "early send", []edit{earlyAdd}},
		{"an unflushed value is shown", "counter", "early send", []edit{{"port[self] := Reply(r, count);", "early[self] := Reply(r, count);"}}},
		{"a flushed read overtakes its connection's write", "counter", "flushed view", []edit{flushedGet, bound("Pipeline = 2")}},
		{"the count is lazy", "counter", "lazy write", []edit{{`count = 0,    \* @durable`, `count = 0, \* @lazy`}, {`copy = 0,     \* @durable`, `copy = 0, \* @lazy`}}},
		{"a cut between two durable writes", "counter", "cut", []edit{cutBefore("copy := count")}},
		{"a cut between a test and its write", "bank", "cut", []edit{cutBefore("current := current - 1")}},
		{"a cut between a read and its write", "bank", "cut", []edit{cutBefore("current := 0")}},
		{"a cut between debit and credit", "bank", "cut", []edit{cutBefore("savings := savings + all")}},
		{"a backup shows what the primary can lose", "mirror", "early send", []edit{earlyReplicate}},
		{"an early acknowledgement", "mirror", "early send", []edit{{"net[1] := m", "fast[1] := m"}}},
		{"the primary answers before its own flush", "mirror", "early send", []edit{earlyReplicate, earlyAnswer, onlyPrimary}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := judged(t, variant(t, "testdata/"+c.design, c.edits...), small)
			blamed := slices.ContainsFunc(r.Splits, func(s Split) bool { return s.Status == Refused && s.Kind == c.kind && s.Pos.Line > 0 })
			if r.Verdict != Refuse || !blamed || len(r.History) == 0 || r.Err() == nil {
				t.Fatalf("got\n%s", r)
			}
			last := r.History[len(r.History)-1]
			if !strings.Contains(last, "reply from") || !strings.HasPrefix(r.Trace.Steps[len(r.Trace.Steps)-1].Process, "Client") {
				t.Errorf("the trace does not end with the reply that differs:\n%s", r)
			}
		})
	}
}

// A restart ends the client's connection, and only its next request can show what was lost.
func TestAClientThatKeepsItsConnectionIsHeardAfterARestart(t *testing.T) {
	t.Parallel()
	const keeper = `    process (Keeper = 50) {
    add:   clients[1] := PortSend(clients[1], 7, 0, "add");
    added: with (r \in PortReplies(clients[1], 7)) { clients[1] := PortTake(clients[1], r); };
    get:   clients[1] := PortSend(clients[1], 7, 1, "get");
    got:   with (r \in PortReplies(clients[1], 7)) { clients[1] := PortTake(clients[1], r); };
    }
    process (Client `
	p := variant(t, "testdata/counter", edit{"    process (Client ", keeper}, edit{`"add", "get", "audit", `, ""},
		edit{`count = 0,    \* @durable`, `count = 0, \* @lazy`}, edit{`copy = 0,     \* @durable`, `copy = 0, \* @lazy`})
	if r := judged(t, p, cramped); r.Verdict != Refuse {
		t.Errorf("got\n%s", r)
	}
}

// Only a restart shows the lazy copy, which a crash can lose. Without the split it can come before the copy is made, but not if that is urgent.
func TestUrgentDoesNotMakeALegalHistoryWrong(t *testing.T) {
	t.Parallel()
	p := variant(t, "testdata/counter", edit{`copy = 0,     \* @durable`, "copy = 0, \\* @lazy\n dirty = FALSE,"},
		edit{"copy := count;", "dirty := TRUE;"}, edit{"Reply(r, copy)", "Reply(r, 0)"}, edit{"Reply(r, count);", "Reply(r, IF dirty THEN -1 ELSE copy);"},
		edit{"    archetype", "    macro Tidy() { await dirty /\\ copy # count; copy := count; }\n    archetype"},
		edit{"with (r = port[self]) {", "either { Tidy(); } or with (r = port[self]) {"}, twoOps, bound(`Urgent = {"Tidy"}`))
	var said []string
	opts := small
	opts.Progress = func(text string) { said = append(said, text) }
	if r := judged(t, p, opts); r.Verdict == Refuse || !strings.Contains(strings.Join(said, "\n"), "without Urgent") {
		t.Errorf("after %q it got\n%s", said, r)
	}
}

func TestSafeSplitsPass(t *testing.T) {
	for _, c := range []struct {
		name, design string
		edits        []edit
	}{
		{"a constant is answered early", "counter", []edit{earlyPing}},
		{"a flushed value is answered early to those who have not written", "counter", []edit{
			{"port[self] := Reply(r, count);", "if (r.conn \\in adders) { port[self] := Reply(r, count); } else { early[self] := Reply(r, Flushed(count)); };"},
			{"count = 0, ", "adders = {}, count = 0, "}, {"copy := count;", "copy := count; adders := adders \\cup {r.conn};"}}},
		{"a statistic is lazy", "counter", []edit{{`looks = 0;    \* @durable`, `looks = 0; \* @lazy`}}},
		{"a cut after the durable writes", "counter", []edit{cutBefore("port[self] := Reply(r, copy)")}},
		{"a cut before the test", "bank", append(inTurn, cutBefore("if (current > 0)"))},
		{"a cut between a write and its reply", "bank", append(inTurn, cutBefore("port[self] := Reply(r, 1)"))},
		{"a cut between a read and its reply", "bank", append(inTurn, cutBefore("port[self] := Reply(r, sum)"))},
		{"an acknowledged put is answered early", "mirror", []edit{earlyAnswer}},
		{"early replication to a backup that nobody reads", "mirror", []edit{earlyReplicate, mute}},
		{"the primary waits for its own flush", "mirror", []edit{earlyReplicate, mute,
			{"port[self] := ack", "await Flushed(version) >= ack.body; early[self] := ack"}}},
		{"the backup shows its flushed copy", "mirror", []edit{{"port[self] := Reply(r, copy)", "early[self] := Reply(r, Flushed(copy))"}}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := judged(t, variant(t, "testdata/"+c.design, c.edits...), small)
			if r.Verdict != Pass || r.Splits[0].Status != Checked || r.Err() != nil {
				t.Fatalf("got\n%s", r)
			}
		})
	}
}

func TestBoundsThatMissTheHardCaseDoNotPass(t *testing.T) {
	missing := map[string]string{"no pipeline": "two open requests"}
	for name, edits := range map[string][]edit{
		"no crash":         {earlyAdd, {"MaxCrashes = 1", "MaxCrashes = 0"}},
		"only kills":       {earlyAdd, {"MaxCrashes = 1", "MaxKills = 1"}},
		"nothing to lose":  {earlyPing, {`"add", "get", "audit", `, ""}},
		"no reply follows": {earlyAdd, bound("Clients = {102}"), onlyOneRequest},
		"no pipeline":      {earlyPing, {"with (r = port[self]) {", "with (r = port[self]) { assert r.seq = 0;"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := judged(t, variant(t, "testdata/counter", edits...), small)
			if r.Verdict != Incomplete || r.Splits[0].Status != NotReached || r.Err() == nil {
				t.Fatalf("got\n%s", r)
			}
			// The lack of a pipeline must not hide that another hard case is no longer asked for.
			if want := cmp.Or(missing[name], "a client then gets a reply"); !strings.Contains(r.Splits[0].Missing, want) {
				t.Fatalf("the bounds miss %q, and not %q", r.Splits[0].Missing, want)
			}
		})
	}
}

func TestAFailureOfOnlyTheSplitModelIsARefusal(t *testing.T) {
	r := judged(t, variant(t, "testdata/bank", edit{"current := current - 1", "Cut(); assert current > 0; current := current - 1"}), small)
	if r.Verdict != Refuse || len(r.Errors) == 0 || r.Trace == nil {
		t.Fatalf("got\n%s", r)
	}
}

func TestTheFlushSplitNeedsNoExploration(t *testing.T) {
	r := judged(t, variant(t, "testdata/mirror"), small)
	if r.Verdict != Pass || len(r.Splits) != 2 || r.Splits[0].Status != ByConstruction || len(r.Comparisons) != 0 {
		t.Fatalf("got\n%s", r)
	}
}

func TestAdvice(t *testing.T) {
	r := judged(t, variant(t, "testdata/counter",
		edit{"count = 0, ", "seen = <<>>, count = 0, "},
		edit{"looks := looks + 1", `seen := Append(seen, r.conn); looks := Cardinality({i \in DOMAIN seen : seen[i] = r.conn})`}), small)
	text := r.Advice.Error()
	if strings.Count(text, "waits for the node's flush") != 4 || strings.Count(text, "loops over seen") != 1 {
		t.Fatalf("got\n%s", text)
	}
}

func TestAdviceFollowsARecursion(t *testing.T) {
	r := judged(t, variant(t, "testdata/counter",
		edit{"(*\n--mpcal", "RECURSIVE Sum(_)\nSum(s) == IF s = <<>> THEN 0 ELSE Head(s) + Sum(Tail(s))\n(*\n--mpcal"},
		edit{"count = 0, ", "seen = <<>>, count = 0, "},
		edit{"looks := looks + 1", "seen := Append(seen, r.conn); looks := Sum(seen)"}), small)
	if text := r.Advice.Error(); !strings.Contains(text, "loops over seen") {
		t.Fatalf("got\n%s", text)
	}
}

func TestAReliableLinkCannotGoWithADisk(t *testing.T) {
	p := variant(t, "testdata/counter",
		edit{"ref early[_])", "ref early[_], ref net[_])"}, edit{"ref clients[_])", "ref clients[_], ref links[_])"},
		edit{"Ports({1})", "Ports({1}), links = Links({1})"}, edit{"via EarlyPort", "via EarlyPort mapping @3[_] via ReliableLink"})
	if _, err := Check(t.Context(), p, small); err == nil || !strings.Contains(err.Error(), "a crash loses messages") {
		t.Fatalf("got %v", err)
	}
}

func TestAnInterruptedCheckDoesNotPass(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	r, err := Check(ctx, variant(t, "testdata/counter", earlyPing), small)
	if err != nil || r.Verdict != Incomplete {
		t.Fatalf("got %v, %v", r, err)
	}
}
