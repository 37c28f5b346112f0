package mixed_test

import (
	"errors"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/selftest/known"
)

// The second item differs only for a larger deposit than the model's, so the change should not pass.
func TestAConditionIsSeenInEachItemThatIsAppendedUnderIt(t *testing.T) {
	t.Parallel()
	both := append(withVariable("books = <<0, 0>>, \\* @durable"), "balance[1] = balance[2]", "books[1][2] = books[2][2]", charge,
		"with (n = log[applied]) { if (Rate > 0) { books := Append(<<1>>, books[2] + n * (n - 1) * (n - 2) * (n - 3)); }; };")
	with := func(rate string) []string { return []string{"Fee(n) ==", "Rate == " + rate + "  Fee(n) =="} }
	var wrong error
	if upgrade(t, bank(t, with("0"), both), bank(t, with("1"), both), false).Verdict == explore.OK {
		wrong = errors.New("the change passes")
	}
	known.Issue(t, "a-condition-is-seen-in-one-item-for-all", wrong)
}
