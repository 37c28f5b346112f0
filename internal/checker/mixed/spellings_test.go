package mixed_test

import (
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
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
