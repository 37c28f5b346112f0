package mixed_test

import (
	"errors"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/selftest/known"
)

func TestAnEditOfOneCounterPassesAStepThatComputesOnEach(t *testing.T) {
	t.Parallel()
	with := func(rate string) mixed.Version {
		return bank(t, withVariable("counts = [k \\in 0..1 |-> 0], \\* @durable"), []string{
			"Fee(n) ==", "Rate == " + rate + "  Fee(n) ==", charge, charge + "counts[1] := @ + Rate;",
			"\\* @type: Int -> {applied: Int, balance: Int};", "\\* @type: Int -> {applied: Int, balance: Seq(Int)};",
			"balance |-> balance]", `balance |-> [k \in 1..2 |-> 2 * counts[k - 1]]]`,
		})
	}
	var wrong error
	if r := upgrade(t, with("0"), with("1"), false); r.Verdict != explore.OK {
		wrong = errors.New(r.Reason)
	}
	known.Issue(t, "a-list-of-counters-is-refused", wrong)
}
