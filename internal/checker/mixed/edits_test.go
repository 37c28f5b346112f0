package mixed_test

import (
	"fmt"
	"slices"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
)

// The statement of testdata/bank that charges the fee, and an edit that doubles the rate.
const charge = "balance := balance + log[applied] - Fee(log[applied]);"

var doubled = []string{`Den = "100"`, `Den = "50"`}

func bank(t *testing.T, edits ...[]string) mixed.Version {
	t.Helper()
	return versionOf(t, "testdata/bank", "", slices.Concat(edits...)...)
}

func withVariable(declaration string) []string {
	return []string{"log = <<>>, ", declaration + "\n log = <<>>, "}
}

// The model's deposits of up to 3 get the same fee from both versions. With one of 1000, the replicas disagree.
func TestAChangeThatNoSearchSeesIsNotPassed(t *testing.T) {
	const (
		fee   = `Max(Floor, n \div Den)`
		large = `Cardinality({j \in 1..applied : log[%s] > 900})`
		bonus = `balance := balance + Cardinality({i \in 1..applied : log[i] < 10 * %s});`
	)
	for name, test := range map[string]struct{ both, old, next []string }{
		"a rate": {next: doubled},
		"a rounding": {
			both: []string{`Den = "100"`, `Den = "23"`, `Floor = "5"`, `Floor = "0"`, "Floor = 1", "Floor = 0"},
			old:  []string{fee, `Floor + (n + Den \div 2) \div Den`}, next: []string{fee, `Floor + (n + (Den + 1) \div 2) \div Den`},
		},
		"a comparison": {old: []string{fee, "IF n > 2 THEN 1 ELSE 0"}, next: []string{fee, "IF n = 3 THEN 1 ELSE 0"}},
		"a polynomial": {
			old: []string{fee, "n"}, next: []string{fee, "n + n * (n - 1) * (n - 2) * (n - 3)"},
		},
		"a rate in an if": {
			both: []string{charge, `if (Floor > log[applied] \div Den) { balance := balance - Floor; } else { balance := balance - log[applied] \div Den; };`},
			next: doubled,
		},
		"a rate in a name": {
			both: []string{charge, `with (part = log[applied] \div Den) { balance := balance - Max(Floor, part); };`},
			next: doubled,
		},
		"a rate in a volatile variable": {
			both: append(withVariable("part = 0,"), charge, `part := log[applied] \div Den; balance := balance - Max(Floor, part);`),
			next: doubled,
		},
		"a rate in an initial value": {
			both: append(withVariable("den = Den,"), charge, `balance := balance - Max(Floor, log[applied] \div den);`),
			next: doubled,
		},
		"a rate in an initial value that another reads": {
			both: []string{charge, `balance := balance - log[applied] \div den;`},
			old:  withVariable(`percent = 1, den = 100 \div percent,`), next: withVariable(`percent = 2, den = 100 \div percent,`),
		},
		"one bound name for another": {
			both: []string{"Sequences,", "Sequences, FiniteSets,"},
			old:  []string{charge, "with (large = " + fmt.Sprintf(large, "j") + ") { " + fmt.Sprintf(bonus, "large") + " };"},
			next: []string{charge, fmt.Sprintf(bonus, fmt.Sprintf(large, "i"))},
		},
		"a rate in a fold within a fold": {
			both: []string{
				"Fee(n) ==", "SumBy(F(_), s) == LET RECURSIVE Go(_) Go(i) == IF i = 0 THEN 0 ELSE F(s[i]) + Go(i - 1) IN Go(Len(s))\nFee(n) ==",
			},
			old:  []string{fee, `SumBy(LAMBDA row : SumBy(LAMBDA x : x \div 100, row), <<<<n>>>>)`},
			next: []string{fee, `SumBy(LAMBDA row : SumBy(LAMBDA x : x \div 50, row), <<<<n>>>>)`},
		},
		"a rate beside a change that is seen": {
			both: withVariable("total = 0, \\* @durable"),
			next: append([]string{charge, charge + " total := total + 1;"}, doubled...),
		},
		"a rate and another reply": {
			next: append([]string{"applied |-> applied,", "applied |-> applied + 1,"}, doubled...),
		},
		"edits that cancel in the model": {
			old:  []string{charge, "balance := balance + log[applied]; balance := balance - log[applied];"},
			next: []string{charge, "balance := balance + 2 * log[applied]; balance := balance - log[applied] - Max(log[applied], log[applied] * (log[applied] - 2));"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireVerdict(t, bank(t, test.old, test.both), bank(t, test.next, test.both), explore.Incomplete, " bank.tla:")
			wider := []string{"{0, 1, 2, 3}", "{0, 1, 2, 3, 1000}"}
			requireVerdict(t, bank(t, test.old, test.both, wider), bank(t, test.next, test.both, wider), explore.Invariant, "")
		})
	}
}

func TestAChangeThatBreaksNothingPassesOnceItIsAccepted(t *testing.T) {
	const reply = "balance |-> balance]"
	for name, edits := range map[string][]string{
		"a reply":               {reply, "balance |-> balance + 1]"},
		"a new stored variable": append(withVariable("total = 0, \\* @durable"), charge, charge+" total := total + 1;"),
		"a new volatile one":    append(withVariable("asks = 0,"), "if (self = 1 /\\", "asks := 1 - asks; if (self = 1 /\\", reply, "balance |-> balance + asks]"),
		"a local name's reply":  {reply, "balance |-> LET shown == balance + 1 IN IF shown > 1 THEN shown ELSE 0]"},
		"every second item": append(withVariable("page = <<>>, \\* @durable"), charge,
			charge+" with (n = Fee(0)) { page := [j \\in 1..2 |-> IF j = 1 THEN 0 ELSE n + log[applied]]; };", "Append(log, r.body)", "Append(log, r.body + 1)"),
		"a guard around statements": {"log := Append(log, r.body);", "if (r.body > 1) { log := Append(log, r.body); };"},
		"a page by its indices": append(withVariable("page = <<>>, \\* @durable"), charge,
			charge+` page := [j \in 1..2 * Len(log) |-> log[(j + 1) \div 2]];`),
		"one counter of a list": append(withVariable("counts = <<0, 0>>, \\* @durable"), charge,
			charge+` counts[1] := @ + 1; counts := [k \in 1..2 |-> 2 * counts[k]];`),
		"another deposit":        {"Append(log, r.body)", "Append(log, r.body + 1)"},
		"a request that it bars": {"r.body > 0", "r.body > 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, next := bank(t), bank(t, edits)
			requireVerdict(t, old, next, explore.Incomplete, "step serve changes")
			requireVerdict(t, old, next, explore.OK, "")
		})
	}
}

// An old node would fail its assertion on "empty", but its gateway has no such command.
func TestOldNodesGetOnlyWhatTheirCommandsMake(t *testing.T) {
	t.Parallel()
	const declared = "[[resource.clients.command]]\nsyntax = \"EMPTY\"\nrequest = '[op |-> \"empty\"]'"
	unknown := []string{"else if (b.op = Op) { balance := 0; }", "", ", O(Op, 0)}", "}"}
	next := versionOf(t, "testdata/till", "")
	requireVerdict(t, versionOf(t, "testdata/till", "", append(unknown, declared, "")...), next, explore.OK, "")
	requireVerdict(t, versionOf(t, "testdata/till", "", unknown...), next, explore.Assertion, "")
}

// Old nodes fill a ghost in a form that the new invariant cannot read. That says nothing of their data.
func TestAnErrorInAPropertyIsNoViolation(t *testing.T) {
	t.Parallel()
	with := func(field string) mixed.Version {
		return bank(t, withVariable("notes = <<>>, \\* @ghost"), []string{
			charge, charge + " notes := Append(notes, [" + field + " |-> applied]);",
			"applied[1] = applied[2] =>", `(\A i \in DOMAIN notes[1] : notes[1][i].` + field + ` > 0) /\ applied[1] = applied[2] =>`,
		})
	}
	requireVerdict(t, with("n"), with("at"), explore.Incomplete, "cannot judge the change")
}

func TestInMixedModelIsTrueInAnInstance(t *testing.T) {
	t.Parallel()
	bold := []string{
		"Max(a, b) ==", "Sends(n) == TRUE  INSTANCE Mixing  INSTANCE Caution  Max(a, b) ==",
		"with (n \\in Amounts) {", "with (n \\in Amounts) { await Sends(n);", "{0, 1, 2, 3}", "{0, 1, 2, 3, 1000}  Sends <- Wary",
	}
	dearer := []string{`Max(Floor, n \div Den)`, `Max(Floor, n \div Den) + (IF n = 1000 THEN 1 ELSE 0)`}
	requireVerdict(t, bank(t, bold), bank(t, dearer, bold), explore.OK, "")
}

// The edited fee computes with InMixedModel, so that would be among the constants that get their deployed values.
func TestInMixedModelIsTrueAtEveryScale(t *testing.T) {
	t.Parallel()
	bold := []string{
		"Max(a, b) ==", "InMixedModel == FALSE  Max(a, b) ==",
		"with (n \\in Amounts) {", "with (n \\in Amounts) { await ~InMixedModel \\/ n < 1000;", "{0, 1, 2, 3}", "{0, 1, 2, 3, 1000}",
	}
	dearer := []string{`Max(Floor, n \div Den)`, `Max(Floor, n \div Den) + (IF InMixedModel THEN 1 ELSE 2) * (n \div 1000)`}
	requireVerdict(t, bank(t, bold), bank(t, dearer, bold), explore.OK, "")
}

func TestOldStepsKeepAHistoryInTheNewForm(t *testing.T) {
	t.Parallel()
	with := func(note string) mixed.Version {
		return bank(t, withVariable("notes = {}, \\* @ghost"), []string{
			"Fee(n) ==", `Noted(all) == all \cup {` + note + "}  Fee(n) ==", charge, charge + " notes := Noted(notes);",
			"applied[1] = applied[2] => balance[1] = balance[2]", `notes[1] \subseteq {` + note + "}",
		})
	}
	requireVerdict(t, with("[n |-> 1]"), with("[n |-> 1, at |-> 2]"), explore.OK, "")
}

// The fees differ only with the deployed Floor. If the old version alone kept its history in the new form,
// it would break its own invariant there, and that would excuse the mixed model.
func TestAHistoryInAnotherFormExcusesNoViolation(t *testing.T) {
	t.Parallel()
	with := func(note, floor string) mixed.Version {
		return bank(t, withVariable("notes = {}, \\* @ghost"), []string{
			"Fee(n) == Max(Floor,", `Noted(all) == all \cup {` + note + "}  Fee(n) == Max(" + floor + ",", charge, charge + " notes := Noted(notes);",
			"applied[1] = applied[2] => balance[1] = balance[2]", `notes[1] \subseteq {` + note + `} /\ (applied[1] = applied[2] => balance[1] = balance[2])`,
		})
	}
	requireVerdict(t, with("1", "Floor"), with("2", "Floor * Floor"), explore.Invariant, "")
}

// The fees differ only with the deployed Floor, with which each version alone breaks FeesAreSmall.
func TestAPropertyOfTheModelsValuesHidesNoOther(t *testing.T) {
	t.Parallel()
	small := []string{
		"INVARIANT ReplicasAgree", "INVARIANTS FeesAreSmall ReplicasAgree",
		"ReplicasAgree ==", "FeesAreSmall == balance[1] >= -applied[1]\nReplicasAgree ==",
	}
	requireVerdict(t, bank(t, small), bank(t, small, []string{"Max(Floor,", "Max(Floor * Floor,"}), explore.Invariant, "")
	requireVerdict(t, bank(t, small), bank(t, small, []string{"Max(Floor,", "Max(Floor + n - n,"}), explore.OK, "")
}
