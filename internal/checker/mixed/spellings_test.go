package mixed_test

import (
	"regexp"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/model/project"
)

// Each row has two spellings of what a deposit n does, with limits that the model does not reach, and a slip in the second.
func TestARespellingIsPassedAndASlipInItIsNot(t *testing.T) {
	const operators = `Big(n) == n > 1000  Both(a, b) == [kept |-> a, count |-> b]  Fee(n) ==`
	for name, test := range map[string]struct{ old, next, right, slip string }{
		"a bound": {"if (n > 1000) { balance := 0; };", "if (n >= 1000 + 1) { balance := 0; };", "+ 1", "+ 2"},
		"De Morgan": {
			`if (~(n > 1000 \/ balance < 500)) { count := 1; };`, `if (balance >= 500 /\ 1000 >= n) { count := 1; };`, ">= n", "> n",
		},
		"a factored condition": {
			`if ((n > 900 /\ count = 0) \/ (n > 900 /\ balance > 70)) { count := 1; };`,
			`if (n > 900 /\ (count = 0 \/ balance > 70)) { count := 1; };`, "count = 0", "count = 1",
		},
		"nested ifs": {
			`if (n > 900 /\ count < 70) { balance := 0; };`, "if (count < 70) { if (n > 900) { balance := 0; }; };", "70", "71",
		},
		"an if as an IF": {
			"if (n > 900) { balance := balance + n; } else { balance := balance - 1; };",
			"balance := balance + (IF n > 900 THEN n ELSE -1);", "THEN n", "THEN n + 1",
		},
		"a CASE in another order": {
			"balance := IF n > 900 THEN 2 ELSE IF n > 500 THEN 1 ELSE 0;",
			`balance := CASE n <= 500 -> 0 [] n \in 501..900 -> 1 [] n > 900 -> 2;`, "-> 2", "-> 3",
		},
		"a maximum": {
			"balance := IF n > 900 THEN n ELSE 900;", "balance := IF n >= 900 THEN n ELSE 900;", ">= 900", ">= 899",
		},
		"operators and a LET": {
			"if (n > 1000) { balance := n; count := 0; };",
			"with (both = LET is == Big(n) IN IF is THEN Both(n, 0) ELSE Both(balance, count)) { count := both.count; balance := both.kept; };",
			"(n, 0)", "(n, 1)",
		},
		"two fields": {
			"if (n > 900) { books.kept := n; books.count := books.count + 1; };",
			"if (n > 900) { books := [books EXCEPT !.count = @ + 1, !.kept = n]; };", "@ + 1", "@",
		},
		"two guards": {"await n < 900; count := 1; await balance < 70;", `await 70 > balance /\ n < 900; count := 1;`, "900", "901"},
		"a send": {
			"if (n > 900) { net[2] := log; } else { net[2] := <<>>; };", "net[2] := IF n <= 900 THEN <<>> ELSE log;", "<=", "<",
		},
		"a length": {`if (n > 900 /\ log # <<>>) { count := 1; };`, `if (Len(log) > 0 /\ n > 900) { count := 1; };`, "> 0", "> 1"},
		"a quantifier": {
			`if (\E i \in DOMAIN log : log[i] > 900) { await TRUE; count := n; };`,
			`if (~\A j \in DOMAIN log : log[j] <= 900) { count := n; };`, "<=", "<",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			with := func(statements string) mixed.Version {
				return bank(t, withVariable("count = 0, \\* @durable\n books = [kept |-> 0, count |-> 0], \\* @durable"), []string{
					"Fee(n) ==", operators, charge, "with (n = log[applied]) { " + statements + " };", "Deposits = 2", "Deposits = 1",
				})
			}
			old := with(test.old)
			if r := upgrade(t, old, with(test.next), false); r.Verdict != explore.OK {
				t.Errorf("the check gives %s", r.Result)
			}
			if r := upgrade(t, old, with(strings.Replace(test.next, test.right, test.slip, 1)), false); r.Verdict != explore.Incomplete {
				t.Errorf("with the slip, the check gives %s", r.Result)
			}
		})
	}
}

// Each row has two spellings with one value. The second fails for a deposit that the model does not make, unless it is safe.
func TestARespellingThatCanFailIsNotPassed(t *testing.T) {
	const quotient = `n \div (1000 - n)`
	when := func(test string) string { return "if (" + test + ") { balance := balance + n; };" }
	for name, test := range map[string]struct {
		old, next string
		isSafe    bool
	}{
		"a sum that can overflow":     {old: when("n <= Den - balance"), next: when("balance + n <= Den")},
		"a sum that is regrouped":     {old: when("Den - balance - n >= 0"), next: when("Den - (balance + n) >= 0")},
		"a sum in two statements":     {old: "balance := balance + (n - Fee(n));", next: "balance := balance + n; balance := balance - Fee(n);"},
		"a product that cancels":      {old: "balance := n;", next: "balance := n + n * n - n * n;"},
		"a division before its guard": {old: when(`n # 1000 /\ ` + quotient + " >= 0"), next: when(quotient + ` >= 0 /\ n # 1000`)},
		"an index before its guard":   {old: when(`n < 9 /\ Rates[n] > 0`), next: when(`Rates[n] > 0 /\ n < 9`)},
		"a statement before its wait": {old: "await n # 1000; balance := " + quotient + ";", next: "balance := " + quotient + "; await n # 1000;"},
		"a name before its guard": {
			old:  "with (q = " + quotient + ") { " + when(`n # 1000 /\ q >= 0`) + " };",
			next: "with (q = " + quotient + ") { " + when(`q >= 0 /\ n # 1000`) + " };",
		},
		"an argument before its guard": {
			old: when("Guarded(n # 1000, " + quotient + " >= 0)"), next: when("Guarded(" + quotient + " >= 0, n # 1000)"),
		},
		"a guard in a quantifier": {
			old: when(`\A i \in {n, 1} : i # 1000 /\ 1 \div (1000 - i) >= 0`), next: when(`\A i \in {n, 1} : 1 \div (1000 - i) >= 0 /\ i # 1000`),
		},
		"a division behind its guard": {when(quotient + ` >= 0 /\ n # 1000`), when(`n # 1000 /\ ` + quotient + " >= 0"), true},
		"a name that is used late": {
			when(`n # 1000 /\ ` + quotient + " >= 0"), "with (q = " + quotient + ") { if (n # 1000) { " + when("q >= 0") + " }; };", true,
		},
		"a sum of lengths": {when("n < Len(log)"), when("n <= Len(log) - 1"), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			with := func(statements string) mixed.Version {
				return bank(t, []string{
					"Fee(n) ==", `Rates == [i \in 1..8 |-> i % 2]  Guarded(a, b) == a /\ b  Fee(n) ==`,
					charge, "with (n = log[applied]) { " + statements + " };", "Deposits = 2", "Deposits = 1",
				})
			}
			old, next := with(test.old), with(test.next)
			if !test.isSafe {
				r := upgrade(t, old, next, false)
				if r.Verdict != explore.Incomplete || !strings.Contains(r.Reason, "may overflow or lack a value") {
					t.Fatalf("the check gives %s", r.Result)
				}
				for _, id := range regexp.MustCompile(`\(id (\w+)\)`).FindAllStringSubmatch(r.Reason, -1) {
					next.Project.Waivers = append(next.Project.Waivers, project.Waiver{Name: "edits " + id[1], Reason: "deposits are small"})
				}
			}
			requireVerdict(t, old, next, explore.OK, "")
		})
	}
}
