package mixed_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/selftest/known"
)

// withRate is the bank with a step in which both versions differ by Rate. In it, n is a deposit,
// and so is more, up to 3. The replicas must agree on what kept gives.
func withRate(t *testing.T, variables, kept, step string, more ...string) (old, next mixed.Version) {
	both := slices.Concat(withVariable(variables), more, []string{
		"balance[1] = balance[2]", "LET Kept(b) == " + kept + " IN Kept(books[1]) = Kept(books[2])", "Deposits = 2", "Deposits = 1",
		charge, "with (n = log[applied], more = n * n * n * n - 6 * n * n * n + 11 * n * n - 5 * n) { " + step + " };",
	})
	with := func(rate string) []string { return []string{"Fee(n) ==", "Rate == " + rate + "  Fee(n) =="} }
	return bank(t, with("0"), both), bank(t, with("1"), both)
}

// One leaf differs in the model, where that breaks nothing. Another varies, and differs only with a deposit of 4 or more.
func TestALeafThatVariesAlikeInBothVersionsIsNotPassed(t *testing.T) {
	const (
		pair    = "books = <<0, 0>>, \\* @durable"
		spare   = "spare = <<0, 0>>, \\* @durable\n" + pair
		set     = "books = {}, \\* @durable"
		list    = "books = <<>>, \\* @durable"
		anyItem = "{b[i].n : i \\in DOMAIN b}"
	)
	for name, test := range map[string]struct{ variables, kept, step string }{
		"an appended item":    {pair, "b[2]", "books[2] := more; if (Rate > 0) { books := Append(<<1>>, n); };"},
		"a copied item":       {spare, "b[2]", "spare := <<1, n>>; books[2] := more; if (Rate > 0) { books := spare; };"},
		"a computed key":      {pair, "b[2]", "books[2] := more; if (Rate > 0) { books := [k \\in 1..2 |-> <<1, n>>[k]]; };"},
		"a round of a loop":   {pair, "b[2]", "books[2] := more; if (Rate > 0) { for (k \\in 1..2) { books[k] := <<1, n>>[k]; }; };"},
		"two branches":        {pair, "b[2]", "if (Rate > 0) { books := Append(<<1>>, n); } else { books := Append(<<0>>, more); };"},
		"two arms":            {pair, "b[2]", "books := IF Rate > 0 THEN Append(<<1>>, n) ELSE Append(<<0>>, more);"},
		"an index":            {pair, "b[2]", "books := <<Append(<<0>>, more), Append(<<1>>, n)>>[Rate + 1];"},
		"a term of each item": {pair, "b[2]", "books := [k \\in 1..2 |-> 0 + IF Rate > 0 THEN <<1, n>>[k] ELSE <<0, more>>[k]];"},
		"a name":              {pair, "b[2]", "with (b = IF Rate > 0 THEN Append(<<1>>, n) ELSE Append(<<0>>, more)) { books := b; };"},
		"a volatile variable": {
			"due = <<0, 0>>,\n" + pair, "b[2]", "due[2] := more; if (Rate > 0) { due := Append(<<1>>, n); }; books := due;",
		},
		"a member":          {set, "b \\ {0}", "books := {more}; if (Rate > 0) { books := {0, n}; };"},
		"an added member":   {set, "b \\ {0}", "books := {more}; if (Rate > 0) { books := books \\cup {0, n}; };"},
		"a member's field":  {set, "{r.n : r \\in b}", "books := {[v |-> 0, n |-> more]}; if (Rate > 0) { books := {[v |-> 1, n |-> n]}; };"},
		"a field of a tail": {list, anyItem, "with (a = [v |-> 1, n |-> n], b = [v |-> 0, n |-> more]) { books := Append(books, <<b, a>>[Rate + 1]); };"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, next := withRate(t, test.variables, test.kept, test.step)
			requireVerdict(t, old, next, explore.Incomplete, "because of bank.tla:")
			old, next = withRate(t, test.variables, test.kept, test.step, "{0, 1, 2, 3}", "{0, 1, 2, 3, 1000}")
			requireVerdict(t, old, next, explore.Invariant, "")
		})
	}
}

func arms(next, old string) string { return "if (Rate > 0) { " + next + "; } else { " + old + "; };" }

// The versions are seen to differ in each place. What the replicas must agree on differs only with a deposit of 4 or more.
func TestADifferenceThatIsSeenDoesNotHideALargerOne(t *testing.T) {
	const list = "books = <<>>, \\* @durable"
	for name, test := range map[string]struct{ variables, kept, step string }{
		"a sum":         {"books = <<0, 0>>, \\* @durable", "b[1] + b[2]", arms("books := <<n + 1, 9>>", "books := <<10, more>>")},
		"the last item": {list, "IF b = <<>> THEN 0 ELSE b[Len(b)]", "books := <<more, n>>; " + arms("skip", "books := SubSeq(books, 1, 1)")},
		"a later item":  {list, "SubSeq(b, 2, Len(b))", "books := [k \\in 1..n |-> IF k % 3 = 1 THEN n + Rate ELSE 5];"},
		"a removal":     {"books = 0 :> 0, \\* @durable", "{b[k] : k \\in DOMAIN b}", "books := 4 :> n @@ 5 :> more; " + arms("books := Remove(books, 5)", "books := Remove(books, 4)")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var wrong error
			if old, next := withRate(t, test.variables, test.kept, test.step, "Sequences,", "Sequences, TLC,"); upgrade(t, old, next, false).Verdict == explore.OK {
				wrong = errors.New("the change passes")
			}
			known.Issue(t, "a-seen-difference-hides-a-larger-one", wrong)
		})
	}
}

// Here the formulas part at the fourth deposit, whatever its amount, so larger requests would not show it.
func TestADifferenceThatIsSeenDoesNotHideALaterOne(t *testing.T) {
	t.Parallel()
	step := "with (c = applied, far = c * c * c * c - 6 * c * c * c + 11 * c * c - 5 * c) { " + arms("books := <<c + 1, 9>>", "books := <<10, far>>") + " };"
	verdictWith := func(deposits string) explore.Verdict {
		old, next := withRate(t, "books = <<0, 0>>, \\* @durable", "b[1] + b[2]", step, "Deposits = 2", deposits, "{0, 1, 2, 3}", "{1000}")
		return upgrade(t, old, next, false).Verdict
	}
	if verdict := verdictWith("Deposits = 4"); verdict != explore.Invariant {
		t.Fatalf("with four deposits, the check gives %v", verdict)
	}
	var wrong error
	if verdictWith("Deposits = 2") == explore.OK {
		wrong = errors.New("the change passes")
	}
	known.Issue(t, "a-seen-difference-hides-a-larger-one", wrong)
}

// Something differs in each place of the model's books, or in some step that neither version has. What is kept does not.
func TestOneLeafIsNotSeenForAnother(t *testing.T) {
	const (
		pair   = "books = <<0, 0>>, \\* @durable"
		list   = "books = <<>>, \\* @durable"
		record = "books = [v |-> 0, n |-> 0], \\* @durable"
		table  = "books = 0 :> 0, \\* @durable"
		last   = "IF b = <<>> THEN 0 ELSE b[Len(b)]"
		dear   = "books := [v |-> 0, n |-> books.n + more];"
		cheap  = "books := [v |-> 1, n |-> books.n + n];"
	)
	for name, test := range map[string]struct{ variables, kept, step string }{
		"two waits":                 {record, "b.n", "either { await n % 2 = Rate; " + dear + " } or { await n % 2 # Rate; " + cheap + " };"},
		"two ifs":                   {record, "b.n", "if (n % 2 = Rate) { " + dear + " }; if (n % 2 # Rate) { " + cheap + " };"},
		"two flags":                 {"odd = Rate, even = 1 - Rate,\n" + record, "b.n", "if (n % 2 = odd) { " + dear + " }; if (n % 2 = even) { " + cheap + " };"},
		"two new items":             {list, last, arms("books := books \\o <<1, n>>", "books := books \\o <<0, more>>")},
		"two appends":               {list, last, arms("books := Append(books, 1); books := Append(books, n)", "books := Append(books, 0); books := Append(books, more)")},
		"two keys":                  {pair, "b[2]", "with (k = IF n = 1 THEN 1 ELSE 2) { books[k] := more; if (Rate > 0) { books[k] := <<7, n>>[k]; }; };"},
		"two keys of one statement": {pair, "b[2]", "with (k = IF n = 1 THEN 1 ELSE 2) { books[k] := IF Rate > 0 THEN <<7, n>>[k] ELSE more; };"},
		"two variables": {
			"spare = 0, \\* @durable\n books = 0, \\* @durable", "IF books[1] + spare[1] = books[2] + spare[2] THEN 0 ELSE b",
			arms("books := n; spare := 9", "books := 9; spare := more"),
		},
		"two keys of one pair": {table, "IF 2 \\in DOMAIN b THEN b[2] ELSE 0", "with (k = IF n = 1 THEN 1 ELSE 2) { books := (k :> IF Rate > 0 THEN <<7, n>>[k] ELSE more) @@ books; };"},
		"two tails":            {list, last, "books := IF Rate > 0 THEN Tail(<<0, 1, n>>) ELSE Tail(<<0, more>>);"},
		"two waits and a list": {list, last, "either { await n % 2 = Rate; books := books \\o <<0, more>>; } or { await n % 2 # Rate; books := books \\o <<1, n>>; };"},
		"two members":          {"books = {}, \\* @durable", "{p[1] + p[2] : p \\in b}", arms("books := {<<n, 9>>}", "books := {<<9, more>>}")},
		"two ifs and a name":   {"due = [v |-> 0, n |-> 0],\n" + record, "b.n", "if (n % 2 = Rate) { due := [v |-> 0, n |-> more]; }; if (n % 2 # Rate) { due := [v |-> 1, n |-> n]; }; books := due;"},
		"two IFs":              {record, "b.n", "books := [v |-> Rate, n |-> (IF n % 2 = Rate THEN more ELSE 0) + (IF n % 2 # Rate THEN n ELSE 0)];"},
		"two cuts":             {list, last, "books := <<0, more, 1, n>>; " + arms("books := SubSeq(books, 3, 4)", "books := SubSeq(books, 1, 2)")},
		"two lengths":          {list, last, arms("books := Append(Append(<<>>, 9), n)", "books := Append(<<>>, more)")},
		"a swap":               {pair, "b[1] + b[2]", arms("books := <<n, 9>>", "books := <<9, more>>")},
		"a key":                {table, "DOMAIN b", arms("books := (n + 10) :> 1", "books := (more + 10) :> 0")},
		"a length":             {list, "Len(b)", arms("books := [i \\in 1..(n % 7) + 5 |-> 1]", "books := [i \\in 1..(more % 7) + 5 |-> 0]")},
		"an index":             {"books = [k \\in 0..6 |-> 0], \\* @durable", "{k \\in 0..6 : b[k] > 0}", arms("books[n % 7] := 1", "books[more % 7] := 2")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, next := withRate(t, test.variables, test.kept, test.step, "Sequences,", "Sequences, TLC,")
			if r := upgrade(t, old, next, false); r.Verdict != explore.Incomplete || !strings.Contains(r.Reason, "because of bank.tla:") {
				t.Errorf("the check gives %s", r.Result)
			}
			old, next = withRate(t, test.variables, test.kept, test.step, "Sequences,", "Sequences, TLC,", "{0, 1, 2, 3}", "{0, 1, 2, 3, 1000}")
			if r := upgrade(t, old, next, false); r.Verdict != explore.Invariant {
				t.Errorf("with a larger deposit, the check gives %s", r.Result)
			}
		})
	}
}

func TestEachLeafOfAStepThatAnEditLeadsToMustDiffer(t *testing.T) {
	t.Parallel()
	for steps, want := range map[string]explore.Verdict{
		"books := <<1, due>>;":                       explore.Incomplete,
		"balance := 1;\n book: books := <<1, due>>;": explore.Incomplete,
		"books := <<1, due + 1>>;":                   explore.OK,
	} {
		step := "due := n; books[2] := more; }; if (Rate > 0) { pay: " + steps + " };\n paid: with (n = 0) { due := n;"
		old, next := withRate(t, "due = 0,\n books = <<0, 0>>, \\* @durable", "0", step)
		if r := upgrade(t, old, next, false); r.Verdict != want || want != explore.OK && !strings.Contains(r.Reason, "the part [2]") {
			t.Errorf("with %s, the check gives %s", steps, r.Result)
		}
	}
}

func TestEachLeafOfAMessageMustDiffer(t *testing.T) {
	t.Parallel()
	const send = "with (n = r.body, more = n * n * n * n - 6 * n * n * n + 11 * n * n - 5 * n) {" +
		"if (Rate > 0) { net[2] := Append(<<1>>, n); } else { net[2] := Append(<<0>>, more); }; };"
	old, next := withRate(t, "books = 0, \\* @durable", "b", "skip;", "net[2] := log;", send)
	requireVerdict(t, old, next, explore.Incomplete, "the part [2] of what the statement at bank.tla:")
}

func TestALeafWithOneSourceInBothVersionsNeedNotDiffer(t *testing.T) {
	const record = "books = [v |-> 0, n |-> 0], \\* @durable"
	for name, step := range map[string]string{
		"two branches":       "if (Rate > 0) { books := [v |-> 1, n |-> 7]; } else { books := [v |-> 2, n |-> 7]; };",
		"two arms":           "books := IF Rate > 0 THEN [v |-> 1, n |-> n] ELSE [v |-> 2, n |-> n];",
		"a field of its own": "books := [v |-> Rate, n |-> n];",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, next := withRate(t, record, "b.n", step)
			requireVerdict(t, old, next, explore.OK, "")
		})
	}
}

// Where the guard holds, both versions store the same, from a table that the guard has shaped.
func TestAStatementMayGainAGuard(t *testing.T) {
	t.Parallel()
	const deposit = "table := (b.key :> Get(table, b.key) + b.n) @@ table;"
	both := []string{
		"INVARIANT RepliesAreDue", "", "100 * table[b.key]", "100 * Get(table, b.key)",
		`O("balance", "a", 0, <<>>)`, `O("balance", "a", 0, <<>>), O("deposit", "a", -1, <<>>), O("deposit", "b", 1, <<>>), O("deposit", "b", -1, <<>>)`,
	}
	old := versionOf(t, "testdata/pages", "", both...)
	next := versionOf(t, "testdata/pages", "", append(both, deposit, "if (b.n > 0) { "+deposit+" };")...)
	requireVerdict(t, old, next, explore.OK, "")
}
