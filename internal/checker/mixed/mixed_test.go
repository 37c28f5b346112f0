package mixed_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/check"
	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// version is testdata/mirror with more settings, and with some pairs of texts replaced. It must pass its own check.
func version(t *testing.T, settings string, replacements ...string) mixed.Version {
	t.Helper()
	return versionOf(t, "testdata/mirror", settings, replacements...)
}

func versionOf(t *testing.T, design, settings string, replacements ...string) mixed.Version {
	t.Helper()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(design)))
	design = filepath.Base(design)
	for name, added := range map[string]string{design + ".tla": "", design + ".cfg": "", "instep.toml": settings} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(strings.NewReplacer(replacements...).Replace(string(text))+added), 0o600))
	}
	p, err := project.Open(dir)
	must(t, err)
	alone, err := check.All(t.Context(), p, check.Plan(p), check.Options{})
	if must(t, err); alone.Verdict != explore.OK {
		t.Fatalf("the version fails by itself: %s", alone)
	}
	built, err := build.Source(t.Context(), build.Options{Project: p, Unchecked: true})
	must(t, err)
	return mixed.Version{Project: p, Schema: built.Schema}
}

func TestMixedModels(t *testing.T) {
	const (
		cents = "[[migration]]\nname = 'cents'\nforward.total = '100 * old.total'\nback.total = 'new.total \\div 100'\n" +
			"forward.last = '[sum |-> 100 * old.last.sum]'\nback.last = '[sum |-> new.last.sum \\div 100]'\n"
		origin = "[[migration]]\nname = 'origin'\nfields.origin = '0'\n"
		send   = `net[2] := [type |-> "copy", what |-> [sum |-> total]];`
		take   = "total := m.what.sum; last := m.what;"
	)
	withOrigin := []string{"[sum |-> total]", "[sum |-> total, origin |-> self]", "[sum |-> 0]", "[sum |-> 0, origin |-> 0]"}
	inCents := []string{"Unit == 1", "Unit == 100", "[sum |-> total]", `[sum |-> total \div 100]`, take, "total := 100 * m.what.sum; last := [sum |-> total];"}
	for _, test := range []struct {
		name, settings string
		before, edits  []string // of the old version, and of the new
		// found is in the report of the violation. It is empty if there is none, either way.
		found string
		// stopHelps says that the violation needs an old node beside a new one.
		stopHelps bool
	}{
		{
			name:  "a new first label and a new string",
			edits: []string{"    serve:", `start: assert "new" # "old"; serve:`},
		},
		{
			name:  "a new kind of message",
			edits: []string{send, send + ` net[2] := [type |-> "hello"];`, take, `if (m.type = "copy") {` + take + "};"},
		},
		{name: "a new stored field", settings: origin, edits: withOrigin},
		{
			name:  "a new field without a migration",
			edits: withOrigin, found: "cannot read this message", stopHelps: true,
		},
		{
			name: "a field that old nodes would have to keep", settings: origin, found: "invariant LastIsTheCopy",
			edits: append([]string{"last[2].sum = total[2]", "total[2] > 0 => last[2].origin = 1"}, withOrigin...),
		},
		{
			name: "a property that allows for old nodes",
			edits: []string{
				"self = 1 /\\", "self = 1 /\\ total < 1 /\\",
				"CopyIsNotAhead ==", `InMixedModel == FALSE  CopyIsNotAhead == (InMixedModel \/ total[1] <= 1) /\`,
			},
		},
		{name: "other units on the disk", settings: cents, edits: inCents},
		{name: "other units without a migration", edits: inCents, found: "invariant CopyIsNotAhead", stopHelps: true},
		{
			name:     "other units in messages too",
			settings: cents, edits: []string{"Unit == 1", "Unit == 100"}, found: "invariant CopyIsNotAhead", stopHelps: true,
		},
		{
			name:     "a wrong migration",
			settings: strings.Replace(cents, "100 * old.total", "10 * old.total", 1), edits: inCents, found: "invariant",
		},
		{
			name:  "a new request that goes no further",
			edits: []string{`{"pay"}`, `{"pay", "tip"}`, `r.body.op = "pay"`, `r.body.op \in {"pay", "tip"}`},
		},
		{
			name: "a new request that old nodes get in a message", found: `holds \"tip\", a string that it does not have`, stopHelps: true,
			edits:  []string{`{"pay"}`, `{"pay", "tip"}`, `r.body.op = "pay"`, `r.body.op \in {"pay", "tip"}`, `type |-> "copy",`, `type |-> "copy", op |-> r.body.op,`},
			before: []string{`type |-> "copy",`, `type |-> "copy", op |-> r.body.op,`},
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			old, next := version(t, "", test.before...), version(t, test.settings, test.edits...)
			next = accepting(t, old, next)
			pairs := [][2]mixed.Version{{old, next}, {next, old}}
			if test.found != "" {
				pairs = pairs[:1]
			}
			for _, pair := range pairs {
				for _, stop := range []bool{false, true} {
					report := upgrade(t, pair[0], pair[1], stop)
					safe := test.found == "" || stop && test.stopHelps
					if safe && (report.Verdict != explore.OK || !report.Runs[0].Exhaustive) ||
						!safe && (!report.Violation() || !strings.Contains(report.String(), test.found)) {
						t.Errorf("with stop = %v, the check gives %s", stop, report.Result)
					}
				}
			}
		})
	}
}

// accepting is next with a waiver for each of its edits.
func accepting(t *testing.T, old, next mixed.Version) mixed.Version {
	t.Helper()
	edits, err := mixed.Edits(old, next)
	must(t, err)
	apart := &project.Project{Dir: t.TempDir()}
	_, err = mixed.Accept(apart, edits, "it is a test")
	must(t, err)
	next.Project = new(*next.Project)
	next.Project.Waivers = apart.Waivers
	return next
}

func upgrade(t *testing.T, old, next mixed.Version, stop bool) *mixed.Report {
	t.Helper()
	report, err := mixed.Check(t.Context(), old, next, mixed.Options{Options: explore.Options{Workers: 2}, Stop: stop})
	must(t, err)
	return report
}

// requireVerdict checks an upgrade host by host, and with a full stop. Its edits are accepted, unless it is to be incomplete.
func requireVerdict(t *testing.T, old, next mixed.Version, want explore.Verdict, said string) {
	t.Helper()
	if want != explore.Incomplete {
		next = accepting(t, old, next)
	}
	for _, stop := range []bool{false, true} {
		if r := upgrade(t, old, next, stop); r.Verdict != want || !strings.Contains(r.Reason, said) {
			t.Errorf("with stop = %v, the check gives %s", stop, r.Result)
		}
	}
}

func TestChangedConstantsAreJudged(t *testing.T) {
	defined := func(limit string) []string {
		return []string{"CONSTANTS Cap, Window, Open", "CONSTANTS Window, Open  Cap == " + limit, `Cap = "1000"`, ""}
	}
	for _, test := range []struct {
		name        string
		both, edits []string // of both versions, and of the new one
		want        explore.Verdict
		said        string
	}{
		{name: "a lower limit", edits: []string{`"1000"`, `"999"`}, want: explore.Invariant},
		{name: "a higher limit", edits: []string{`"1000"`, `"2000"`}, want: explore.Invariant},
		{
			name: "a limit that was the model's",
			both: []string{`"1000"`, `"1"`}, edits: []string{`"1000"`, `"5"`}, want: explore.Invariant,
		},
		{
			name: "a definition that the model replaces",
			both: defined("1000"), edits: defined("500"), want: explore.Invariant,
		},
		{
			name:  "a limit with another name",
			edits: []string{`Cap = "1000"`, `Most = "999"`, "Cap", "Most"}, want: explore.Invariant,
		},
		{name: "only another name", edits: []string{"Cap", "Most"}, want: explore.OK},
		{name: "a size that each node may have for itself", edits: []string{`"64"`, `"128"`}, want: explore.OK},
		{
			name:  "the same value in other words",
			edits: []string{`"1000"`, `"10 * 100"`, `"64"`, `"32"`}, want: explore.OK,
		},
		{
			name: "a limit that no check reaches", both: []string{"Cap = 1 ", "Cap = 7 "}, edits: []string{`"1000"`, `"999"`},
			want: explore.Incomplete, said: "constant Cap changes from 1000 to 999",
		},
		{
			name: "a limit inside an operator", edits: []string{`"1000"`, `"999"`}, want: explore.Incomplete, said: "constant Cap changes",
			both: []string{
				"Cap = 1 ", "Cap = 7 ", "if (granted < Cap) { granted := granted + 1; };", "granted := Least(granted + 1, Cap);",
				"Window, Open", "Window, Open  Least(a, b) == IF a < b THEN a ELSE b",
			},
		},
		{
			name: "a set that the model replaces", edits: []string{"1..9", "1..8"},
			want: explore.Incomplete, said: "constant Open changes",
		},
		{
			name: "a set without end", both: []string{"1..9", "Nat"}, edits: []string{"1..9", "Int"},
			want: explore.Incomplete, said: "Open changes",
		},
		{
			name: "properties that are written for the model's value", edits: []string{`"1000"`, `"2000"`},
			both: []string{"INVARIANT ReplicasAgree", "INVARIANT OneIsGranted"}, want: explore.Incomplete, said: "cannot judge",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			next := versionOf(t, "testdata/quota", "", slices.Concat(test.edits, test.both)...)
			requireVerdict(t, versionOf(t, "testdata/quota", "", test.both...), next, test.want, test.said)
		})
	}
}

func TestEditedLimitsAreJudged(t *testing.T) {
	const definitions = `Window, Open  Least(a, b) == IF a < b THEN a ELSE b  Limits == [most |-> 1000]`
	for _, test := range []struct {
		before, after string // stand for the test of the limit
		edits         []string
		want          explore.Verdict
	}{
		{before: "granted < 1000", after: "granted < 500", want: explore.Incomplete},
		{before: "granted < 1000", after: "granted <= 1000", want: explore.Incomplete},
		{before: "granted < 1000", after: "500 > granted + 1", want: explore.Incomplete},
		{before: "granted < 1000", after: "LET last == 500 IN granted < last", want: explore.Incomplete},
		{before: `granted \in 0..999`, after: `granted \in 0..499`, want: explore.Incomplete},
		{before: "applied % 1000 # 0", after: "applied % 500 # 0", want: explore.Incomplete},
		{before: "Least(granted, 1000) = granted", after: "Least(granted, 500) = granted", want: explore.Incomplete},
		{before: "granted < Cap", after: "granted < Window", want: explore.Incomplete},
		{before: "granted < Cap", after: "granted + 1 <= Window", want: explore.Incomplete},
		{before: "granted < Cap", after: "applied <= Window", want: explore.Incomplete},
		{before: "granted < Cap", after: `granted < Window /\ granted < Cap`, want: explore.Incomplete},
		{before: "granted < Cap", after: `granted < Cap - Cap \div 10`, want: explore.Incomplete},
		{before: "granted < Cap", after: "granted < Least(Cap, 500)", want: explore.Incomplete},
		{
			before: "granted < Limits.most", after: "granted < Limits.most", edits: []string{"|-> 1000", "|-> 500"},
			want: explore.Incomplete,
		},
		{before: "granted < Cap", after: `granted < Cap /\ applied < 500`, want: explore.Incomplete},
		{before: `granted < Cap /\ applied < 500`, after: "granted < Cap", want: explore.Incomplete},
		{
			before: `granted < Cap /\ granted < 1000`, after: `granted < Cap /\ granted < 500`,
			want: explore.Incomplete,
		},
		{
			before: "LET room == 1000 - granted IN room > 0", after: "LET room == 500 - granted IN room > 0",
			want: explore.Incomplete,
		},
		{before: "granted < most", after: "granted < most", edits: []string{"= 900", "= 500"}, want: explore.Incomplete},
		{before: "granted < top", after: "granted < top", edits: []string{"= 800", "= 500"}, want: explore.Incomplete},
		{before: "granted < 1000", after: "granted < 1", want: explore.Invariant},
		{before: "granted < Cap", after: "granted <= Cap", want: explore.Invariant},
		{before: "granted < 1000", after: "1000 > granted", want: explore.OK},
		{before: "granted < 1000", after: "granted < Limits.most", want: explore.OK},
		{before: "granted < 2", after: "granted <= 1", want: explore.OK},
		{before: "applied < 2", after: "applied <= 1", want: explore.OK},
		{before: "granted < 1", after: "granted = 0", want: explore.Incomplete},
	} {
		t.Run(test.before+" to "+test.after, func(t *testing.T) {
			t.Parallel()
			with := func(limit string, edits ...string) mixed.Version {
				edited := strings.NewReplacer(edits...).Replace
				return versionOf(t, "testdata/quota", "",
					"Window, Open", edited(definitions), "known = 0, ", edited("most = 900,\n known = 0, "),
					"if (granted < Cap) { granted := granted + 1; };",
					edited("with (top = 800) { if ("+limit+") { granted := granted + 1; }; };"))
			}
			requireVerdict(t, with(test.before), with(test.after, test.edits...), test.want, "")
		})
	}
}

// The model has 1 for Window, which is deployed as 64, and for Cap, which is 1000.
func TestModelsStandForTheDeployedValues(t *testing.T) {
	for _, test := range []struct {
		before, after string // stand for what is granted
		edits         []string
		want          explore.Verdict
	}{
		{before: "granted + 1", after: "granted + Window", want: explore.Invariant},
		{before: "granted + Window", after: "granted + 1", want: explore.Invariant},
		{before: "granted + Window", after: "granted + Cap", want: explore.Invariant},
		{before: "granted + 1", after: "(granted + 1) * Window", want: explore.Invariant},
		{before: "granted + 1", after: `(granted + 1) \div Window`, want: explore.Invariant},
		{before: "granted + 1", after: "IF Window > 1 THEN 0 ELSE granted + 1", want: explore.Invariant},
		{before: "granted + 1 + applied * (Cap - 1)", after: "granted + 1 - applied * (Cap - 1)", want: explore.Invariant},
		{before: "granted + 1", after: "granted + step", edits: []string{"known = 0, ", "step = Window,\n known = 0, "}, want: explore.Invariant},
		{
			before: "granted + Cap + Window", after: "granted + Cap + Window",
			edits: []string{`"1000"`, `"2000"`, `"64"`, `"32"`}, want: explore.Invariant,
		},
		{before: "granted + 2 * Window", after: "granted + Window", edits: []string{`"64"`, `"200"`}, want: explore.Invariant},
		{before: "granted + 64", after: "granted + Window", want: explore.OK},
		{before: "granted + Window", after: "granted + 64", want: explore.OK},
		{before: "granted + Window", after: "granted + Window + 0 * applied", want: explore.OK},
		{before: "granted + Window", after: "granted + Window", edits: []string{"Window = 1", "Window = 2"}, want: explore.OK},
		{before: "IF granted < 1000 THEN granted + 1 ELSE 0", after: "IF granted < Cap THEN granted + 1 ELSE 0", want: explore.OK},
	} {
		t.Run(test.before+" to "+test.after, func(t *testing.T) {
			t.Parallel()
			with := func(granted string, edits ...string) mixed.Version {
				return versionOf(t, "testdata/quota", "",
					append(edits, "if (granted < Cap) { granted := granted + 1; };", "granted := "+granted+";")...)
			}
			requireVerdict(t, with(test.before), with(test.after, test.edits...), test.want, "")
		})
	}
}

func TestAnOperatorThatEveryModelReplacesIsNotJudged(t *testing.T) {
	t.Parallel()
	next := versionOf(t, "testdata/quota", "", "Window, Open", "Window, Open  Bonus(n) == n  None(n) == 0",
		"granted + 1", "granted + 1 + Bonus(applied)", "MaxCrashes = 1", "MaxCrashes = 1  Bonus <- None")
	requireVerdict(t, versionOf(t, "testdata/quota", ""), next, explore.Incomplete, "operator Bonus is new")
}

func TestANewPropertyOfANewVariableIsAskedOfUpgradedNodes(t *testing.T) {
	t.Parallel()
	with := func(limit string) mixed.Version {
		return versionOf(t, "testdata/quota", "", "granted < Cap", limit, "known = 0, ", "busy = FALSE,\n known = 0, ",
			"applied := applied + 1;", "applied := applied + 1; busy := TRUE;",
			"ReplicasAgree ==", `Sound == (busy[1] => applied[1] > 0) /\ `, "ReplicasAgree", "Sound",
			"applied[1] = applied[2] => granted[1] = granted[2]", "(applied[1] = applied[2] => granted[1] = granted[2])")
	}
	old := versionOf(t, "testdata/quota", "")
	requireVerdict(t, old, with("granted < Cap"), explore.OK, "")
	requireVerdict(t, old, with("granted <= Cap"), explore.Invariant, "")
}

func TestLimitsInMigrationsAreJudged(t *testing.T) {
	for rule, want := range map[string]explore.Verdict{
		"old.granted":       explore.OK,
		"old.granted % 256": explore.Incomplete,
		"IF old.granted > 255 THEN 255 ELSE old.granted": explore.Incomplete,
		"old.granted * Window":                           explore.Invariant,
		"Least(old.granted, 255)":                        explore.Incomplete,
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			next := versionOf(t, "testdata/quota", "[[migration]]\nname = 'given'\nforward.given = '"+rule+"'\n",
				"granted", "given", "Window, Open", "Window, Open  Least(a, b) == IF a < b THEN a ELSE b")
			requireVerdict(t, versionOf(t, "testdata/quota", ""), next, want, "")
		})
	}
}

func TestAChangedReadIsNotJudged(t *testing.T) {
	t.Parallel()
	with := func(read string) mixed.Version {
		return versionOf(t, "testdata/quota", "[resource.rule]\nread = '"+read+"'\n",
			"ref port[_])", "ref port[_], ref rule)", "ref clients[_])", "ref clients[_], ref rule)",
			"links = Links", "rule = TRUE, links = Links", "granted < Cap", `rule /\ granted < Cap`)
	}
	requireVerdict(t, with("TRUE"), with("FALSE"), explore.Incomplete, "step serve changes")
}

func TestOldNodesRunInTheNewEnvironment(t *testing.T) {
	t.Parallel()
	withWeather := func(initial, isCalm string) mixed.Version {
		return version(t, "", "links = Links({1, 2}),", "links = Links({1, 2}), weather = "+initial+",",
			"LastIsTheCopy ==", "Calm(from, to) == "+isCalm+"\nLastIsTheCopy ==", "MaxCrashes = 1", "MaxCrashes = 1 MayDeliver <- Calm")
	}
	requireVerdict(t, withWeather("0", "weather = 0"), withWeather("[wind |-> 0]", "weather.wind = 0"), explore.OK, "")
}

// A migration's fields do not reach into a boxed value, in the model as on a disk.
func TestABoxedRecordThatLacksAFieldIsFound(t *testing.T) {
	t.Parallel()
	const take = "last := m.what;"
	boxed := []string{"last = [sum |-> 0];  \\* @durable", "last = [sum |-> 0], \\* @durable\n kept = <<>>; \\* @durable @type: Any;\n"}
	old := version(t, "", append(boxed, take, take+" kept := <<m.what>>;")...)
	next := version(t, "[[migration]]\nname = 'origin'\nfields.origin = '0'\n",
		boxed[0], strings.Replace(boxed[1], "0]", "0, origin |-> 0]", 1), "[sum |-> total]", "[sum |-> total, origin |-> 0]",
		take, take+` assert kept = <<>> \/ kept[1].origin = 0; kept := <<m.what>>;`)
	requireVerdict(t, old, next, explore.Error, "")
}

func TestEveryConfigurationMustBeJudged(t *testing.T) {
	t.Parallel()
	withCheck := func(module, text string) mixed.Version {
		next := version(t, "", "    serve:", "start: skip; serve:", "LastIsTheCopy ==", "IsNatural == total[1] >= 0  LastIsTheCopy ==")
		p := next.Project
		config := filepath.Join(p.Dir, "more.cfg")
		must(t, os.WriteFile(config, []byte("SPECIFICATION Spec CHECK_DEADLOCK FALSE INVARIANT IsNatural"), 0o600))
		must(t, os.WriteFile(filepath.Join(p.Dir, "More.tla"), []byte(text), 0o600))
		p.Checks = []project.Check{{Config: "mirror.cfg"}, {Config: "more.cfg", Module: module}}
		return next
	}
	old := version(t, "")
	requireVerdict(t, old, withCheck("", ""), explore.OK, "")
	wrapped := withCheck("More.tla", "---- MODULE More ----\nEXTENDS mirror\n====")
	requireVerdict(t, old, wrapped, explore.Incomplete, "more.cfg gives no model of both versions")

	const counter = "VARIABLE x\nSpec == x = 0 /\\ [][x' = 1 - x]_x\nIsNatural == x >= 0\n===="
	hidden := withCheck("More.tla", "---- MODULE More ----\nVARIABLES links, clients, total, last, asked, pc\nINSTANCE mirror\n====")
	requireVerdict(t, old, hidden, explore.Incomplete, "more.cfg gives no model of both versions")
	nodeless := withCheck("More.tla", "---- MODULE More ----\nEXTENDS Integers\n"+counter)
	requireVerdict(t, old, nodeless, explore.OK, "")
	nodeless.Project.Checks = nodeless.Project.Checks[1:]
	requireVerdict(t, old, nodeless, explore.Incomplete, "no check has the design's nodes")
}

func TestDurablePlainProcessesAreJudgedInAFullStop(t *testing.T) {
	const commit = "../../../designs/commit"
	for name, test := range map[string]struct {
		edits []string
		want  explore.Verdict
	}{
		"the same meaning":   {[]string{"await prepared = Store;", "await Store = prepared;"}, explore.OK},
		"words that swap":    {[]string{`m.says = "yes"`, `m.says = "no"`, `"yes" ELSE "no"`, `"no" ELSE "yes"`}, explore.Invariant},
		"another first word": {[]string{`"working"`, `"busy"`}, explore.Incomplete},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, next := versionOf(t, commit, ""), versionOf(t, commit, "", test.edits...)
			next = accepting(t, old, next)
			if r := upgrade(t, old, next, true); r.Verdict != test.want {
				t.Errorf("the check gives %s", r.Result)
			}
			if r := upgrade(t, old, next, false); r.Verdict != explore.Incomplete {
				t.Errorf("host by host, the check gives %s", r.Result)
			}
		})
	}
}

// Keys gain a field, as a migration says. The total of all balances does not depend on how their keys are spelt.
func TestAKeyMayGainTheFieldThatAMigrationGivesIt(t *testing.T) {
	t.Parallel()
	const pots = "[[migration]]\nname = 'pots'\nfields.pot = '0'\n"
	with := func(settings, key string) mixed.Version {
		return versionOf(t, "testdata/bank", settings, slices.Concat(withVariable("pots = <<>>, \\* @durable"), []string{
			"Sequences,", "Sequences, TLC,", "Deposits = 2", "Deposits = 1", charge, charge + " pots := (" + key + " :> balance) @@ pots;",
			"Fee(n) ==", `Total(f) == IF f = <<>> THEN 0 ELSE f[CHOOSE k \in DOMAIN f : TRUE]  Fee(n) ==`, "balance |-> balance]", "balance |-> Total(pots)]",
		})...)
	}
	old := with("", "[owner |-> 7]")
	requireVerdict(t, old, with(pots, "[owner |-> 7, pot |-> 0]"), explore.OK, "")
	if r := upgrade(t, old, with(pots, "[owner |-> 7, pot |-> log[applied] - log[applied] \\div 1]"), true); r.Verdict != explore.Incomplete {
		t.Errorf("with another value than the migration's, the check gives %s", r.Result)
	}
}

// With the deployed offset, tickets repeat only after a thousand.
func TestAnOffsetThatTheModelHidesIsFound(t *testing.T) {
	t.Parallel()
	next := versionOf(t, "testdata/tickets", "[[migration]]\nname = 'offset'\nforward.last = 'old.last - Wide'\n",
		"Wide = 100", "Wide = 0")
	requireVerdict(t, versionOf(t, "testdata/tickets", ""), next, explore.Invariant, "")
}
