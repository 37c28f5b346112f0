package mixed_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

// store is the store with this value of NewCommands, with some pairs of texts replaced behind that,
// and with three checks that have most of its properties.
func store(t *testing.T, newCommands string, edits ...string) mixed.Version {
	t.Helper()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("../../../designs/kv")))
	name := filepath.Join(dir, "Commands.tla")
	text, err := os.ReadFile(name)
	must(t, err)
	before, after, found := strings.Cut(string(text), `NewCommands == <<>>`)
	if !found {
		t.Fatal("Commands.tla has other NewCommands")
	}
	must(t, os.WriteFile(name, []byte(before+"NewCommands == "+newCommands+strings.NewReplacer(edits...).Replace(after)), 0o600))
	p, err := project.Open(dir)
	must(t, err)
	p.Sample.Scope = "" // so that a change without edits is searched too
	p.Checks = slices.DeleteFunc(p.Checks, func(c project.Check) bool {
		return !slices.Contains([]string{"upgrade.cfg", "levels.cfg", "walk5.cfg"}, filepath.Base(c.Config))
	})
	built, err := build.Source(t.Context(), build.Options{Project: p, Unchecked: true})
	must(t, err)
	return mixed.Version{Project: p, Schema: built.Schema}
}

// The store's properties must also hold of its mixed model, or no upgrade of it would pass.
func TestTheStoreMayGainAndLoseACommand(t *testing.T) {
	t.Parallel()
	stock, debit := store(t, "<<>>"), store(t, `<<"debit">>`)
	for stop, pair := range map[bool][2]mixed.Version{false: {stock, debit}, true: {debit, stock}} {
		opts := mixed.Options{Options: explore.Options{Workers: 2}, Effort: 0.01, Stop: stop}
		report, err := mixed.Check(t.Context(), pair[0], pair[1], opts)
		must(t, err)
		if report.Verdict != explore.OK {
			t.Errorf("with stop = %v, the check gives %s", stop, report.Result)
		}
	}
}

// A level is a number that changes with each new command, and yet no limit.
func TestTheStoreMayGainAFourthCommand(t *testing.T) {
	t.Parallel()
	old, next := store(t, `<<"a", "b", "c">>`), store(t, `<<"a", "b", "c", "d">>`)
	report, err := mixed.Check(t.Context(), old, next, mixed.Options{Options: explore.Options{Workers: 2}, Effort: 0.01})
	if must(t, err); report.Verdict != explore.OK {
		t.Errorf("the check gives %s", report.Result)
	}
}

// Old replicas would run a request that new ones find too old.
func TestTheStoreMayNotRememberFewerRequestIds(t *testing.T) {
	t.Parallel()
	old, next := store(t, "<<>>"), store(t, "<<>>")
	next.Constants = map[string]string{"OnceBytes": "65536"}
	for _, stop := range []bool{false, true} {
		opts := mixed.Options{Options: explore.Options{Workers: 2, NoTrace: true}, Effort: 0.01, Stop: stop}
		report, err := mixed.Check(t.Context(), old, next, opts)
		must(t, err)
		if !report.Violation() && !strings.Contains(report.Reason, "OnceBytes changes from 8388608 to 65536") {
			t.Errorf("with stop = %v, the check gives %s", stop, report.Result)
		}
	}
}

func TestACommandThatWaitsForALevelIsNoEdit(t *testing.T) {
	const arm = `[] c.op = "del"   -> Number(`
	before := func(test string) []string { return []string{arm, "[] " + test + " -> Number(7)\n      " + arm} }
	for name, test := range map[string]struct {
		old, next string
		edits     []string
		isEdit    bool
	}{
		"a listed command":            {"<<>>", `<<"debit">>`, before(`c.op = "debit" /\ c.key # ""`), false},
		"its effect":                  {"<<>>", `<<"debit">>`, []string{`[] c.op = "mset" ->`, `[] c.op = "debit" -> <<Store(c.key, "0")>> [] c.op = "mset" ->`}, false},
		"a listed change":             {"<<>>", `<<"seven">>`, before(`Since([lacks |-> {c.key}], "seven") /\ c.op = "del"`), false},
		"a change that is not listed": {"<<>>", `<<"six">>`, before(`Since([lacks |-> {c.key}], "seven") /\ c.op = "del"`), true},
		"a change under an old name":  {`<<"seven">>`, `<<"seven", "a">>`, before(`Since([lacks |-> {c.key}], "seven")`), true},
		"a change until then":         {"<<>>", `<<"seven">>`, before(`~Since([lacks |-> {c.key}], "seven")`), true},
		"two of them":                 {`<<"a">>`, `<<"a", "b", "debit">>`, before(`c.op \in {"b", "debit"}`), false},
		"one that is not listed":      {"<<>>", `<<"credit">>`, before(`c.op = "debit"`), true},
		"one out of its order":        {`<<"a">>`, `<<"debit", "a">>`, nil, true},
		"an old one beside it":        {"<<>>", `<<"debit">>`, before(`c.op = "debit" \/ c.op = "del"`), true},
		"an old one, listed":          {"<<>>", `<<"del">>`, before(`c.op = "del"`), true},
		"a key with its name":         {"<<>>", `<<"debit">>`, before(`c.key = "debit"`), true},
		"a row's field":               {"<<>>", `<<"debit">>`, before(`Decode(c.key, [kind: STRING, n: Int]).kind = "debit"`), true},
		"a row's op":                  {"<<>>", `<<"debit">>`, before(`(LET row == Decode(c.key, [op: STRING, n: Int]) IN row).op = "debit"`), true},
		"an op that a client spells":  {"<<>>", `<<"debit">>`, before(`[op |-> c.key].op = "debit"`), true},
		"a state without a level":     {"<<>>", `<<"seven">>`, before(`Since(MachineState(t, t, 0), "seven")`), true},
		"a test that can fail":        {"<<>>", `<<"debit">>`, before(`c.args[1] = "" /\ c.op = "debit"`), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, next := store(t, test.old), store(t, test.next, test.edits...)
			for _, way := range [][2]mixed.Version{{old, next}, {next, old}} {
				edits, err := mixed.Edits(way[0], way[1])
				if must(t, err); len(edits) > 0 != test.isEdit {
					t.Errorf("the edits are %v", edits)
				}
			}
		})
	}
}

func TestATimedCommandThatWaitsForALevelIsNoEdit(t *testing.T) {
	t.Parallel()
	old, next := store(t, "<<>>"), store(t, `<<"debit">>`, "TimedOps == {", `TimedOps == {"debit", `)
	for _, way := range [][2]mixed.Version{{old, next}, {next, old}} {
		edits, err := mixed.Edits(way[0], way[1])
		if must(t, err); len(edits) > 0 {
			t.Errorf("the edits are %v", edits)
		}
	}
}

func TestAStoreFromBeforeLevelsIsNotCalledUnsafe(t *testing.T) {
	t.Parallel()
	old, next := store(t, "<<>>", `[] c.op = "del"   -> Number(`, `[] c.op = "del"   -> Number(7 + `), store(t, "<<>>")
	old.Schema.Level = 0
	next.Project.Sample.Scope = "Sample"
	report, err := mixed.Check(t.Context(), old, next, mixed.Options{Options: explore.Options{Workers: 2}, Effort: 0.01, Stop: true})
	if must(t, err); report.Verdict != explore.Incomplete || !strings.Contains(report.Reason, "counts no levels") {
		t.Errorf("the check gives %s", report.Result)
	}
}
