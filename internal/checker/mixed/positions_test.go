package mixed_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/selftest/known"
)

// A page of a backup has a cursor and keys, which are the same in both versions, among balances that are not.
func TestAnItemThatNoEditGoesIntoNeedNotDiffer(t *testing.T) {
	const (
		cents   = "[[migration]]\nname = 'cents'\nforward.table = '[k \\in DOMAIN old.table |-> 100 * old.table[k]]'\n"
		stored  = `FromInt(table[keys[j \div 2]])`
		item    = `IF j % 2 = 1 THEN keys[(j + 1) \div 2] ELSE ` + stored
		pairs   = `[j \in 1..2 * Len(keys) |-> ` + item + `]`
		page    = `<<"0">> \o ` + pairs
		doubled = `IF j % 2 = 1 THEN keys[(j + 1) \div 2] ELSE FromInt(2 * table[keys[j \div 2]])`
	)
	inCents := []string{"b.key) + b.n", "b.key) + 100 * b.n", "100 * table[b.key]", "table[b.key]", "100 * Get(table, b.key)", "Get(table, b.key)"}
	twoAccounts := []string{`O("balance", "a", 0, <<>>)`, `O("balance", "a", 0, <<>>), O("deposit", "b", 1, <<>>)`, `IF o.op = "deposit" THEN`, `IF o.op = "deposit" /\ o.key = "a" THEN`, `o \in Tools THEN`, `o.key # "a" THEN`}
	for name, test := range map[string]struct {
		settings    string
		both, edits []string
	}{
		"converted balances":  {cents, nil, inCents},
		"a cursor at the end": {cents, []string{page, pairs + ` \o <<"0">>`}, inCents},
		"computed balances":   {cents, append([]string{item, doubled}, twoAccounts...), inCents},
		"a name and an operator": {cents, append([]string{
			"After(s, o) ==", `Page(all) == <<"0">> \o all  After(s, o) ==`,
			"InOrder(DOMAIN table)", `InOrder(DOMAIN table), pairs = [j \in 1..2 * Len(keys) |-> ` + doubled + "]", page, "Page(pairs)",
		}, twoAccounts...), inCents},
		"an edited page":          {"", twoAccounts, []string{item, doubled}},
		"a page that keeps euros": {cents, twoAccounts, append([]string{stored, `FromInt(table[keys[j \div 2]] \div 100)`}, inCents...)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := versionOf(t, "testdata/pages", "", test.both...)
			next := versionOf(t, "testdata/pages", test.settings, slices.Concat(test.both, test.edits)...)
			requireVerdict(t, old, next, explore.OK, "")
		})
	}
}

// Some items differ in the model, and one only with a deposit of 4 or more.
func TestAnItemThatAnEditGoesIntoMustDiffer(t *testing.T) {
	const picked = "IF Rate > 0 THEN <<1, n>>[k] ELSE <<0, more>>[k]"
	for name, step := range map[string]string{
		"behind a head":           `books := <<5>> \o [k \in 1..Len(log) + 1 |-> ` + picked + "];",
		"behind two heads":        `books := <<5>> \o (<<6, 7>> \o [k \in 1..2 |-> ` + picked + "]);",
		"in a picked tail":        `books := <<5>> \o (IF Rate > 0 THEN Append(<<1>>, n) ELSE Append(<<0>>, more));`,
		"in a head":               `books := <<Rate, IF Rate > 0 THEN n ELSE more>> \o SubSeq(log, 1, 0);`,
		"far behind":              `books := <<5>> \o [j \in 1..Len(log) + 19 |-> IF j < 19 THEN 3 ELSE LET k == j - 18 IN ` + picked + "];",
		"by a name":               `with (b = [k \in 1..Len(log) + 1 |-> ` + picked + `]) { books := <<5>> \o b; };`,
		"by an operator":          `books := LET Item(k) == ` + picked + ` IN <<5>> \o [j \in 1..Len(log) + 1 |-> Item(j)];`,
		"by a conversion":         `books := <<5>> \o [k \in 1..Len(log) + 1 |-> ToInt(FromInt(` + picked + "))];",
		"in a loop's first round": `due := 0; for (i \in 1..2) { books := <<Rate, IF due = 0 THEN (IF Rate > 0 THEN n ELSE more) ELSE books[2]>>; due := 1; };`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const variables, last = "due = 0,\n books = <<>>, \\* @durable", "IF b = <<>> THEN 0 ELSE b[Len(b)]"
			old, next := withRate(t, variables, last, step)
			requireVerdict(t, old, next, explore.Incomplete, "because of bank.tla:")
			old, next = withRate(t, variables, last, step, "{0, 1, 2, 3}", "{0, 1, 2, 3, 1000}")
			requireVerdict(t, old, next, explore.Invariant, "")
		})
	}
}

// Each level has 16 keys to try, and five levels a million.
func TestNestedFunctionsAreTracedQuickly(t *testing.T) {
	const item, level = "IF Rate > 0 THEN n + 7 ELSE n", ` \in 1..Len(log) |-> `
	nested, named := item, "a = "+item
	for _, name := range "bcdef" {
		nested = fmt.Sprintf("[%c%s%s]", name, level, nested)
		named += fmt.Sprintf(", %c = [k%s%c]", name, level, name-1)
	}
	for name, step := range map[string]string{
		"in place":       "books := " + nested + ";",
		"by names":       "with (" + named + ") { books := f; };",
		"by an operator": "books := LET Each(x) == [k" + level + "x] IN Each(Each(Each(Each(Each(" + item + ")))));",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, next := withRate(t, "books = <<>>, \\* @durable", "0", step)
			// The tracer does not stop for this, but the search after it does.
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			report, err := mixed.Check(ctx, old, next, mixed.Options{Options: explore.Options{Workers: 2}})
			if must(t, err); report.Verdict != explore.OK {
				t.Errorf("the check gives %s", report.Result)
			}
		})
	}
}

// Allocations stand for time, which depends on the machine's load. So this test is not parallel.
func TestOperatorsInNestedFunctionsAreTracedQuickly(t *testing.T) {
	const operators = "LET F0(x) == IF Rate > 0 THEN x + 7 ELSE x  F1(x) == F0(x) + F0(x + 1)  F2(x) == F1(x) + F1(x + 2) IN "
	allocations := func(keys string) uint64 {
		step := fmt.Sprintf("books := %s[i \\in %s |-> [j \\in %[2]s |-> F2(n)]];", operators, keys)
		old, next := withRate(t, "books = <<>>, \\* @durable", "0", step)
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // which leaves out the search, but not the tracer
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := mixed.Check(ctx, old, next, mixed.Options{})
		must(t, err)
		runtime.ReadMemStats(&after)
		return after.Mallocs - before.Mallocs
	}
	var wrong error
	if byKeys, whole := allocations("1..Len(log)"), allocations("DOMAIN log"); byKeys > 3*whole {
		wrong = fmt.Errorf("%d allocations on a range, and %d on a domain", byKeys, whole)
	}
	known.Issue(t, "operators-in-nested-functions-stall-upgrade", wrong)
}
