package mixed_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/model/project"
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

func TestTheLimitOfANewAssertionMustBeCrossed(t *testing.T) {
	t.Parallel()
	asserting := func(claim string) []string { return []string{charge, "assert " + claim + "; " + charge} }
	requireVerdict(t, bank(t), bank(t, asserting("log[applied] < 1000")), explore.Incomplete, "limit 1000")
	requireVerdict(t, bank(t), bank(t, asserting("log[applied] > 0")), explore.OK, "")
}

func TestAnotherSpellingIsPassed(t *testing.T) {
	for name, edits := range map[string][]string{
		"other names":     {"Fee(", "Charge(", "r.body", "request.body", "(r =", "(request =", "r.conn", "request.conn", "r.seq", "request.seq", "serve:", "work:"},
		"another order":   {charge, "balance := log[applied] - Fee(log[applied]) + balance;"},
		"a name":          {charge, "with (n = log[applied]) { balance := balance + n - Fee(n); };"},
		"two statements":  {charge, "with (before = balance) { balance := log[applied] - Fee(log[applied]); balance := before + balance; };"},
		"an operator":     {charge, "balance := balance + Net(log[applied]);", "(*\n--mpcal", "Net(n) == LET fee == Fee(n) IN n - fee\n(*\n--mpcal"},
		"a denial":        {"IF a > b THEN a ELSE b", "CASE a <= b -> b [] OTHER -> a"},
		"a bound":         {"r.body > 0", "1 <= r.body"},
		"a count to show": append(withVariable("most = 0, \\* @status"), charge, charge+" if (balance > most) { most := balance; };"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireVerdict(t, bank(t), bank(t, edits), explore.OK, "")
		})
	}
}

func TestAChangeThatIsSeenAndBreaksNothingIsPassed(t *testing.T) {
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
		"another deposit":        {"Append(log, r.body)", "Append(log, r.body + 1)"},
		"a request that it bars": {"r.body > 0", "r.body > 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireVerdict(t, bank(t), bank(t, edits), explore.OK, "")
		})
	}
}

func TestAnEditOfOneCounterNeedNotChangeTheOthers(t *testing.T) {
	for name, test := range map[string]struct{ counts, reply, shape string }{
		"a reply that lists them": {"counts[1] := @ + Rate;", `[k \in 1..2 |-> counts[k - 1]]`, "Seq(Int)"},
		"a reply of records":      {"counts[1] := @ + Rate;", `[k \in 1..2 |-> [key |-> k, n |-> counts[k - 1]]]`, "Seq({key: Int, n: Int})"},
		"one statement for all":   {`counts := [k \in 0..1 |-> counts[k] + (IF k = 1 THEN Rate ELSE 0)];`, "counts[1]", "Int"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			with := func(rate string) mixed.Version {
				return bank(t, withVariable("counts = [k \\in 0..1 |-> 0], \\* @durable"), []string{
					"Fee(n) ==", "Rate == " + rate + "  Fee(n) ==", charge, charge + test.counts,
					"\\* @type: Int -> {applied: Int, balance: Int};", "\\* @type: Int -> {applied: Int, balance: " + test.shape + "};",
					"balance |-> balance]", "balance |-> " + test.reply + "]",
				})
			}
			requireVerdict(t, with("0"), with("1"), explore.OK, "")
		})
	}
}

// The old arm is most like the new second one. The product has one value, and hides nothing.
func TestAnArmMayComeBeforeOneThatChanges(t *testing.T) {
	t.Parallel()
	with := func(arms string) mixed.Version {
		return bank(t, withVariable("noted = 0, \\* @durable"), []string{"if (self = 1 /\\", arms + " if (self = 1 /\\"})
	}
	old := with("if (r.body = 1) { noted := noted + r.body; };")
	next := with("if (r.body = 1) { noted := noted + 2 * r.body; } else if (r.body = 2) { noted := noted + r.body; };")
	requireVerdict(t, old, next, explore.OK, "")
}

func TestAHarmlessChangeBeforeAJumpIsPassed(t *testing.T) {
	const request = `if (self = 1 /\ r.body > 0) {`
	twoSteps := append(withVariable("seen = 0, \\* @durable"), "applied := applied + 1;", "pay: applied := applied + 1;")
	for name, test := range map[string]struct{ old, next []string }{
		"a longer wait":  {next: []string{"await applied < Len(log);", "await applied + 1 < Len(log);"}},
		"a shorter wait": {old: []string{"await applied < Len(log);", "await applied + 1 < Len(log);"}},
		"one label after both arms": {
			old:  []string{"await applied < Len(log);", "await applied < Len(log); if (applied = 0) { seen := 1; goto pay; } else { seen := 2; goto pay; };"},
			next: []string{"await applied < Len(log);", "await applied < Len(log); if (applied = 1) { seen := 1; goto pay; } else { seen := 2; goto pay; };"},
		},
		"another step": {next: []string{request, `if (self = 1 /\ r.body > 1) {`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireVerdict(t, bank(t, test.old, twoSteps), bank(t, test.next, twoSteps), explore.OK, "")
		})
	}
}

func TestAWaiverIsForTheEditsThatItNames(t *testing.T) {
	t.Parallel()
	respelt := []string{"r.body > 0", `r.body > 0 /\ applied >= 0`}
	id := regexp.MustCompile(`\(id (\w+)\)`).FindStringSubmatch(upgrade(t, bank(t), bank(t, respelt), false).Reason)[1]
	waiving := func(edits ...[]string) mixed.Version {
		v := bank(t, edits...)
		v.Project.Waivers = []project.Waiver{{Name: "edits " + id, Reason: "no count is negative"}}
		return v
	}
	requireVerdict(t, bank(t), waiving(respelt), explore.OK, "")
	requireVerdict(t, waiving(respelt), bank(t), explore.OK, "")
	requireVerdict(t, bank(t), waiving(respelt, []string{"Either node", "\n\nEach node"}), explore.OK, "")
	requireVerdict(t, bank(t), waiving(respelt, doubled), explore.Incomplete, "because of bank.tla:10")
	requireVerdict(t, bank(t), waiving([]string{"r.body > 0", `r.body > 0 /\ applied + 1 >= 0`}), explore.Incomplete, "because of bank.tla")
}

func TestAWaiverLapsesWhenANewOperatorIsRewritten(t *testing.T) {
	t.Parallel()
	with := func(rebate string) mixed.Version {
		return bank(t, []string{"Fee(n) ==", "Rebate(n) == " + rebate + "\nFee(n) ==", charge, charge + "\n balance := balance + Rebate(log[applied]);"})
	}
	for harmless, harmful := range map[string]string{"Max(0, -n)": "n * (n - 1) * (n - 2) * (n - 3)", "Max(0, -n - 1000)": "Max(0, n - 1000)"} {
		waiver := project.Waiver{Name: "edits", Reason: "no deposit is negative"}
		for _, id := range regexp.MustCompile(`\(id (\w+)\)`).FindAllStringSubmatch(upgrade(t, bank(t), with(harmless), false).Reason, -1) {
			waiver.Name += " " + id[1]
		}
		for rebate, want := range map[string]explore.Verdict{harmless: explore.OK, harmful: explore.Incomplete} {
			next := with(rebate)
			next.Project.Waivers = []project.Waiver{waiver}
			requireVerdict(t, bank(t), next, want, "")
		}
	}
}

// A waiver for a limit is for one change, so it does not cover a slip beside that.
func TestAWaiverForALimitLapsesWithAnyOtherEdit(t *testing.T) {
	t.Parallel()
	const capped = "Least(last, 500)"
	old, next := tickets{}.build(t, ""), tickets{peek: capped + " + 1"}.build(t, "")
	id := regexp.MustCompile(`limit 500.*\(id (\w+)\)`).FindStringSubmatch(upgrade(t, old, next, false).Reason)[1]
	waiver := "[[waive]]\nname = 'edits " + id + "'\nreason = 'a peek may show less'\n"
	requireVerdict(t, old, tickets{peek: capped + " + 1"}.build(t, waiver), explore.OK, "")
	requireVerdict(t, old, tickets{peek: capped + " + 1", take: "last := Least(last + 1, 500);"}.build(t, waiver), explore.Incomplete, "limit 500")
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

// A search of the new command stands for all the code that only it can reach.
func TestTheTestsForANewStringAreOneEdit(t *testing.T) {
	t.Parallel()
	const pays = `if (self = 1 /\ r.body.op = "pay") {`
	with := func(ops, rarely string) mixed.Version {
		return version(t, "", `{"pay"}`, ops, pays, `if (self = 1 /\ (r.body.op = "pay" \/ r.body.op = "tip")) {`,
			"body |-> total \\div Unit", "body |-> IF "+rarely+` /\ total < 0 THEN 1 ELSE total \div Unit`)
	}
	old := version(t, "")
	requireVerdict(t, old, with(`{"pay", "tip"}`, `r.body.op = "tip"`), explore.OK, "")
	requireVerdict(t, old, with(`{"pay"}`, `r.body.op = "tip"`), explore.Incomplete, `the tests for "tip"`)
	reasonFor := func(rarely string) string { return upgrade(t, old, with(`{"pay"}`, rarely), false).Reason }
	if reason := reasonFor(`r.body.op = "tip"`); reason == reasonFor(`r.body.op = "tip" /\ total # 0`) {
		t.Errorf("other code for the string has the same id: %s", reason)
	}
	requireVerdict(t, old, with(`{"pay", "tip"}`, `r.body.op = "pay"`), explore.Incomplete, "because of mirror.tla")
}

func TestInMixedModelIsTrueInAnInstance(t *testing.T) {
	t.Parallel()
	bold := []string{
		"Max(a, b) ==", "Sends(n) == TRUE  INSTANCE Mixing  INSTANCE Caution  Max(a, b) ==",
		"with (n \\in Amounts) {", "with (n \\in Amounts) { await Sends(n);", "{0, 1, 2, 3}", "{0, 1, 2, 3, 1000}  Sends <- Wary",
	}
	dearer := []string{`Max(Floor, n \div Den)`, `Max(Floor, n \div Den) + (IF n = 1000 THEN 1 ELSE 0)`}
	requireVerdict(t, bank(t, bold), bank(t, dearer, bold), explore.Incomplete, "bank.tla")
}
