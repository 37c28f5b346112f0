package mixed_test

import (
	"testing"

	"instep/internal/checker/explore"
)

// An old node fails on a deposit of -1, which the new command WITHDRAW makes.
func TestOldNodesGetOnlyTheNumbersThatTheirCommandsMake(t *testing.T) {
	declared := func(syntax, request string) string {
		return "[[resource.clients.command]]\nsyntax = '" + syntax + "'\nrequest = '" + request + "'\n"
	}
	withdraw := declared("WITHDRAW n:int(1..)", `[op |-> "deposit", n |-> -n]`)
	for name, test := range map[string]struct {
		old, added string
		want       explore.Verdict
	}{
		"no old command makes it":     {"", withdraw, explore.OK},
		"a new one that wraps":        {"", declared("NEGATED n:int(1..) command:write", "[n |-> -n]"), explore.OK},
		"an old one with larger sums": {declared("FINE n:int(2..)", `[op |-> "deposit", n |-> -n]`), withdraw, explore.Assertion},
		"an old one that negates":     {declared("FINE n:int(1..)", `[op |-> "deposit", n|->-n]`), withdraw, explore.Assertion},
		"an old one with any number":  {declared("ADJUST n:int", `[op |-> "deposit", n |-> n]`), withdraw, explore.Assertion},
		"an old one with the literal": {declared("FEE", `[op |-> "deposit", n |-> -1]`), withdraw, explore.Assertion},
		"a stand-in that none makes":  {"", declared("WITHDRAW n:int(2..)", `[op |-> "deposit", n |-> -n]`), explore.Assertion},
		"a new one with another op":   {"", declared("PEEK n:int", `[op |-> "state", n |-> n]`), explore.Assertion},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := versionOf(t, "testdata/till", test.old, "balance := balance + b.n;", "assert b.n > 0; balance := balance + b.n;")
			next := versionOf(t, "testdata/till", test.old+test.added, `O("state", 0),`, `O("state", 0), O("deposit", -1),`)
			requireVerdict(t, old, next, test.want, "")
		})
	}
}

// Only a withdrawal shows that the new variable has missed the old node's deposits.
func TestNewNodesGetTheNewNumbers(t *testing.T) {
	t.Parallel()
	next := versionOf(t, "testdata/till", "[[resource.clients.command]]\nsyntax = 'WITHDRAW n:int(1..)'\nrequest = '[op |-> \"deposit\", n |-> -n]'\n",
		`O("state", 0),`, `O("state", 0), O("deposit", -1),`, "balance = 0; ", "copy = 0, \\* @durable\n balance = 0; ",
		"balance := 0;", "balance := 0; copy := 0;", "balance := balance + b.n;", `assert b.n > 0 \/ copy = balance; balance := balance + b.n; copy := copy + b.n;`)
	requireVerdict(t, versionOf(t, "testdata/till", ""), next, explore.Assertion, "")
}

// The new variable misses the old node's deposits, so those must be searched.
func TestOldNodesGetWhatStandsForTheirNumbers(t *testing.T) {
	const tip = "[[resource.clients.command]]\nsyntax = 'TIP n:int(1..9)'\nrequest = '[op |-> \"deposit\", n |-> n]'\n"
	unsafe := []string{
		"balance = 0; ", "copy = 0, \\* @durable\n balance = 0; ", "balance := 0;", "balance := 0; copy := 0;",
		"balance := balance + b.n;", "assert copy = balance; balance := balance + b.n; copy := copy + b.n;",
	}
	for name, both := range map[string][]string{
		"1 stands for 10 or more": {"1..1000", "10..1000"},
		"an inner record negates it": {
			`"deposit", n |-> n]`, `"deposit", n |-> n, undo |-> <<[n |-> -n]>>]`,
			"op, n |-> n]", "op, n |-> n, undo |-> <<>>]", "n: Int}", "n: Int, undo: Seq({n: Int})}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			next := versionOf(t, "testdata/till", tip, append(both, unsafe...)...)
			requireVerdict(t, versionOf(t, "testdata/till", "", both...), next, explore.Assertion, "")
		})
	}
}
