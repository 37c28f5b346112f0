package mixed_test

import (
	"errors"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/selftest/known"
)

// The second item is a deposit in one version, and has a bonus in the other. Both vary, and differ only from 4 on.
func TestAConditionIsSeenInAnItemThatVariesAlikeInBothVersions(t *testing.T) {
	t.Parallel()
	both := append(withVariable("books = <<0, 0>>, \\* @durable"), "balance[1] = balance[2]", "books[1][2] = books[2][2]", charge,
		"with (n = log[applied]) { books[2] := n + n * (n - 1) * (n - 2) * (n - 3); if (Rate > 0) { books := Append(<<1>>, n); }; };")
	with := func(rate string) []string { return []string{"Fee(n) ==", "Rate == " + rate + "  Fee(n) =="} }
	var wrong error
	if upgrade(t, bank(t, with("0"), both), bank(t, with("1"), both), false).Verdict == explore.OK {
		wrong = errors.New("the change passes")
	}
	known.Issue(t, "a-condition-is-seen-in-one-item-for-all", wrong)
}
