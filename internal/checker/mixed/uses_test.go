package mixed_test

import (
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
)

// Each change shows in the model, where it breaks nothing. It reaches the balance only with a larger deposit than the model's.
func TestWhatIsSeenOfAnEditDoesNotHideTheRest(t *testing.T) {
	const (
		reply  = "balance |-> balance]"
		fee    = `Max(Floor, n \div Den)`
		inline = `balance := balance + log[applied] - Max(Floor, log[applied] \div Den);`
		dearer = `Max(Floor, (log[applied] + log[applied] * (log[applied] - 1) * (log[applied] - 2) * (log[applied] - 3)) \div Den)`
	)
	// This is more than before from 4 on, and has no limit.
	steeper := []string{fee, fee + " + n * (n - 1) * (n - 2) * (n - 3)"}
	// These make the fee, and a quote that is another for a deposit of 1.
	rate := []string{"Fee(n) ==", "Rate == 0  Fee(n) =="}
	raised := []string{"Fee(n) ==", "Rate == 1  Fee(n) =="}
	const part = " * log[applied] * (log[applied] - 1) * (log[applied] - 2) * (log[applied] - 3)"
	tuple := func(statement string) []string {
		return append(withVariable("books = <<0, 0>>, \\* @durable"), "balance[1] = balance[2]", "books[1][2] = books[2][2]", charge, statement)
	}
	const twoKeys = "books := [k \\in 1..2 |-> IF k = 1 THEN 1 ELSE books[k] + 1" + part + "];"
	setRate := func(mark, to, fee string) []string {
		return append(withVariable("rate = 1, "+mark), "balance[1] = balance[2]", `balance[1] \div 4 = balance[2] \div 4`,
			charge, "if (Rate > 0) { rate := "+to+"; }; balance := "+fee+";")
	}
	copied := func(mark string) []string {
		steps := "due := 1" + strings.ReplaceAll(part, "applied", "applied + 1") + ";\n pay: if (Rate > 0) { books := Append(<<1>>, due); }; applied := 1 + applied;"
		return append(tuple(steps), "applied := applied + 1;", "", "applied = 0,", "due = 0, "+mark+"\n applied = 0,")
	}
	flag := func(mark string) []string {
		return append(withVariable("isDear = FALSE, "+mark+"\n shown = 0, \\* @durable"),
			"applied := applied + 1;", "if (Rate > 0) { isDear := TRUE; };\n pay: applied := applied + 1;",
			charge, "if (isDear) { shown := 1; balance := balance + 1"+part+"; };")
	}
	for name, test := range map[string]struct {
		both, old, next []string
		settings        string // of the new version
	}{
		"a quote in a reply": {both: []string{reply, "balance |-> balance + 0 * applied + Fee(r.body + 1000)]"}, next: steeper},
		"a quote and a rate": {both: []string{reply, "balance |-> Fee(r.body * 1000)]"}, next: doubled},
		"a quote in the same variable": {
			both: append(withVariable("fees = <<0, 0>>, \\* @durable"),
				charge, "fees := <<Fee(log[applied] + 1000), fees[2] + Fee(log[applied])>>; balance := balance + log[applied];",
				"balance[1] = balance[2]", "fees[1][2] = fees[2][2]"),
			next: steeper,
		},
		"a quote by a macro": {
			both: append(withVariable("quote = 0, \\* @durable"),
				"    archetype", "macro Take(from, n) { from := from - "+fee+"; }\n archetype",
				charge, "Take(balance, log[applied]); quote := 0; Take(quote, log[applied] * 1000);"),
			next: doubled,
		},
		"one name for two variables": {
			both: append(withVariable("shown = 0, \\* @durable"), charge, "with (rate = Rate) { shown := rate; balance := balance + rate"+part+"; };"),
			old:  rate, next: raised,
		},
		"one name for two fields": {
			both: append(withVariable("books = [shown |-> 0, kept |-> 0], \\* @durable"), "balance[1] = balance[2]", "books[1].kept = books[2].kept",
				charge, "with (rate = Rate) { books := [shown |-> rate, kept |-> books.kept + rate"+part+"]; };"),
			old: rate, next: raised,
		},
		"one name for two fields of one name": {
			both: append(withVariable("books = [shown |-> [n |-> 0], n |-> 0], \\* @durable"), "balance[1] = balance[2]", "books[1].n = books[2].n",
				charge, "with (rate = Rate) { books := [shown |-> [n |-> rate], n |-> books.n + rate"+part+"]; };"),
			old: rate, next: raised,
		},
		"two items of a tuple": {
			both: tuple(`with (d = Den) { books := <<d, books[2] + Max(Floor, log[applied] \div d)>>; };`), next: doubled,
		},
		"two items that are appended": {
			both: tuple("with (rate = Rate) { books := Append(<<rate>>, books[2] + rate" + part + "); };"), old: rate, next: raised,
		},
		"two items in an operator that also quotes": {
			both: append(tuple("books := Both(Rate, books[2], log[applied]);"), reply, "balance |-> Both(Rate, 0, r.body + 9)[2]]",
				"Max(a, b) ==", "Both(r, k, n) == Tail(<<0, r>>) \\o <<k + r * n * (n - 1) * (n - 2) * (n - 3)>>  Max(a, b) =="),
			old: rate, next: raised,
		},
		"two items in a recursion": {
			both: append(tuple("books := Both(Rate, books[2], log[applied], 1);"), "Max(a, b) ==",
				"RECURSIVE Both(_, _, _, _)  Both(r, k, n, i) == IF i > 0 THEN Both(r, k, n, i - 1) ELSE <<r, k + r * n * (n - 1) * (n - 2) * (n - 3)>>  Max(a, b) =="),
			old: rate, next: raised,
		},
		"two items in two statements": {
			both: tuple("with (rate = Rate) { books[self - self + 1] := rate; books[self - self + 2] := books[2] + rate" + part + "; };"),
			old:  rate, next: raised,
		},
		"two digits of a number": {
			both: []string{"balance[1] = balance[2]", `balance[1] \div 2 = balance[2] \div 2`, charge, "with (rate = Rate) { balance := rate + 2 * rate" + part + "; };"},
			old:  rate, next: raised,
		},
		"two keys of a function": {
			both: tuple("books := [i \\in 1..2 |-> Rate * <<1, 1" + part + ">>[i]];"), old: rate, next: raised,
		},
		"two rounds of a loop": {
			both: tuple("for (i \\in 1..2) { books[i] := Rate * <<1, 1" + part + ">>[i]; };"), old: rate, next: raised,
		},
		"a rate that a condition sets": {
			both: append(withVariable("rate = 1,"), "balance[1] = balance[2]", `balance[1] \div 4 = balance[2] \div 4`,
				charge, "if (Rate > 0) { rate := 2; }; balance := rate + 4 * rate"+part+";"),
			old: rate, next: raised,
		},
		"a rate that a condition sets to 0": {both: setRate("", "0", "rate + 4 * rate"+part), old: rate, next: raised},
		"a stored rate that goes up":        {both: setRate("\\* @durable", "rate + 1", "rate + 4 * rate"+part), old: rate, next: raised},
		"a rate of two terms":               {both: setRate("", "0", "rate * (1 + 4"+part+")"), old: rate, next: raised},
		"one flag for two assignments": {
			both: append(withVariable("isDear = (Rate > 0),"), "applied[1] = applied[2]", "applied[1] = applied[2] /\\ applied[1] > 0",
				"log := m;", "log := m; if (isDear /\\ applied = 0) { balance := 9; };",
				charge, "if (isDear) { balance := log[applied]; } else { balance := log[applied] % Cardinality({0, 1, 2, 3}); };", "Sequences,", "Sequences, FiniteSets,"),
			old: rate, next: raised,
		},
		"one condition for two keys": {both: tuple("if (Rate > 0) { " + twoKeys + " };"), old: rate, next: raised},
		"one condition for two keys of one formula": {
			both: tuple("if (Rate > 0) { books := [k \\in 1..2 |-> " +
				"(log[applied] - k + 1) * (log[applied] - 2 * k + 2) * (log[applied] - 3 * k + 3) * log[applied]]; };"), old: rate, next: raised,
		},
		"one wait for two keys": {both: tuple("either { await Rate > 0; " + twoKeys + " } or { await Rate = 0; };"), old: rate, next: raised},
		"one condition for two appended items": {
			both: tuple("if (Rate > 0) { books := Append(<<1>>, books[2] + 1" + part + "); };"), old: rate, next: raised,
		},
		"one condition for an earlier step's fee": {both: copied(""), old: rate, next: raised},
		"one condition for a stored fee":          {both: copied("\\* @durable"), old: rate, next: raised},
		"a new statement for two keys":            {old: tuple("balance := 1;"), next: tuple("balance := 1; " + twoKeys)},
		"a statement for two keys that goes":      {old: tuple("balance := 1; " + twoKeys), next: tuple("balance := 1;")},
		"a new loop": {
			old: tuple("balance := 1;"), next: tuple("balance := 1; for (k \\in 1..2) { books[k] := <<1, 1" + part + ">>[k]; };"),
		},
		"one filter for two members": {
			both: append(withVariable("fees = {}, \\* @durable"), "balance[1] = balance[2]", "fees[1] \\ {0} = fees[2] \\ {0}",
				charge, "fees := {x \\in {0, 1"+part+"} : Rate > 0};"),
			old: rate, next: raised,
		},
		"one condition for two items": {both: tuple("if (Rate > 0) { books := <<1, books[2] + 1" + part + ">>; };"), old: rate, next: raised},
		"one IF for two items": {
			both: tuple("books := IF Rate > 0 THEN <<1, books[2] + 1" + part + ">> ELSE books;"), old: rate, next: raised,
		},
		"a stored rate": {
			both: append(withVariable("rate = 0, \\* @durable"), "applied := applied + 1;", "rate := Rate;\n pay: applied := applied + 1;",
				charge, "balance := balance + rate"+part+";"),
			old: rate, next: raised,
		},
		"a stored flag":   {both: flag("\\* @durable"), old: rate, next: raised},
		"a volatile flag": {both: flag(""), old: rate, next: raised},
		"a jump to the step's own label": {
			both: append(withVariable("paid = 0, \\* @durable"), "await applied < Len(log);", "await applied < Len(log) /\\ paid = 0;",
				"applied := applied + 1;", "pay: paid := paid + 1;", "balance[1] = balance[2]", "(paid[1] + paid[2] = 0 => balance[1] = balance[2])",
				charge, "balance := balance + 1"+strings.ReplaceAll(part, "applied", "applied + 1")+
					"; if (Rate > 0 /\\ paid = 1) { goto pay; };\n done: applied := applied + 1; paid := 0;"),
			old: rate, next: raised,
		},
		"a condition of a jump": {
			both: []string{
				"applied := applied + 1;", "", charge, "if (Rate > 0) { goto full; } else { goto flat; };", "            };\n        };\n    }",
				"}; };\n full: applied := applied + 1; balance := balance + 1" + part + "; goto serve;\n flat: applied := applied + 1; goto serve; }",
			},
			old: rate, next: raised,
		},
		"a jump past a step": {
			both: []string{
				"applied := applied + 1;", "", charge,
				"if (Rate = 0) { goto flat; };\n full: balance := balance + 1" + strings.ReplaceAll(part, "applied", "applied + 1") + "; applied := applied + 1;",
				"            };\n        };\n    }", "}; };\n flat: applied := applied + 1; goto serve; }",
			},
			old: rate, next: raised,
		},
		"one variable for a reply and a balance": {
			both: append(withVariable("rate = Rate,"), reply, "balance |-> rate]", charge, "balance := balance + rate"+part+";"),
			old:  rate, next: raised,
		},
		"one condition for two variables": {
			both: append(withVariable("shown = 0, \\* @durable"), charge, "if (Rate > 0) { shown := 1; balance := balance + 1"+part+"; };"),
			old:  rate, next: raised,
		},
		"code that moves to another label": {
			old: []string{charge, inline},
			next: append(withVariable("due = 0,"), "applied := applied + 1;", "due := log[applied + 1];\n pay: applied := applied + 1;",
				charge, "balance := balance + due - "+strings.ReplaceAll(dearer, "log[applied]", "due")+";"),
		},
		"a variable that is converted": {
			old: []string{charge, inline},
			next: []string{
				charge, "cents := cents + 100 * (log[applied] - " + dearer + ");", "balance = 0;", "cents = 0;",
				reply, "balance |-> cents]", "balance[1] = balance[2]", "cents[1] = cents[2]",
			},
			settings: "[[migration]]\nname = 'cents'\nforward.cents = '100 * old.balance'\n",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			with := func(more ...string) (old, next mixed.Version) {
				more = append(more, "Deposits = 2", "Deposits = 1")
				return bank(t, test.old, test.both, more), versionOf(t, "testdata/bank", test.settings, slices.Concat(test.next, test.both, more)...)
			}
			old, next := with()
			requireVerdict(t, old, next, explore.Incomplete, "because of bank.tla:")
			old, next = with("{0, 1, 2, 3}", "{0, 1, 2, 3, 1000}")
			requireVerdict(t, old, next, explore.Invariant, "")
		})
	}
}

// A name is any bytes, so old nodes store and apply one that only the new version tests for. The model only asks for its quote.
func TestEachTestForAStringThatOldNodesCanHoldIsAnEdit(t *testing.T) {
	t.Parallel()
	with := func(payers, charged, quoted string) mixed.Version {
		return bank(t, []string{
			"@type: Int ->", "@type: {who: Bytes, n: Int} ->", "r.body > 0", "r.body.n > 0", "Fee(n) ==", `Payers == ` + payers + ` Fee(n) ==`,
			"asked, 0, n);", `asked, 0, [who |-> who, n |-> n]);`, "n \\in Amounts)", `n \in {0, 1}, who \in IF n = 0 THEN {"vip"} ELSE Payers)`,
			charge, "with (d = log[applied]) { balance := balance + d.n - " + charged + "; };", "balance |-> balance]", "balance |-> " + quoted + "]",
		})
	}
	for payers, want := range map[string]explore.Verdict{`{"al"}`: explore.Incomplete, `{"al", "vip"}`: explore.Invariant} {
		next := with(payers, `(IF d.who = "vip" THEN 0 ELSE 1)`, `IF r.body.who = "vip" THEN 0 ELSE 1`)
		requireVerdict(t, with(payers, "1", "1"), next, want, "")
	}
}

// The step that charges the fee is cut in two. With any other operand than the old, the model's deposits may give the same.
func TestAnAssignmentThatMovesMustStayTheSame(t *testing.T) {
	const hidden = "n + n * (n - 1) * (n - 2) * (n - 3)"
	for name, test := range map[string]struct {
		carried, pay string
		want         explore.Verdict
	}{
		"the same operand":  {"n", "balance := balance + due - Fee(due);", explore.OK},
		"another operand":   {hidden, "balance := balance + due - Fee(due);", explore.Incomplete},
		"another variable":  {"n", "balance := balance + due - Fee(log[1]);", explore.Incomplete},
		"another condition": {"n", "if (due = log[1]) { balance := balance + due - Fee(due); };", explore.Incomplete},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			with := func(apply string, more ...string) mixed.Version {
				return bank(t, more, []string{"applied := applied + 1;", "", charge, apply + " applied := applied + 1;", "Deposits = 2", "Deposits = 1"})
			}
			old := with("with (n = log[applied + 1]) { balance := balance + n - Fee(n); };")
			next := with("with (n = log[applied + 1]) { due := "+test.carried+"; };\n pay: "+test.pay, withVariable("due = 0,")...)
			said := map[explore.Verdict]string{explore.Incomplete: "an assignment moves to another step"}
			if r := upgrade(t, old, next, false); r.Verdict != test.want || !strings.Contains(r.Reason, said[test.want]) {
				t.Errorf("the check gives %s", r.Result)
			}
		})
	}
}
