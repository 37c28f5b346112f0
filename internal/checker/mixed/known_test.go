package mixed_test

import (
	"errors"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/selftest/known"
)

// Each change is harmful for a larger deposit than the model's, so it should not pass.
func TestChangesThatPassAndShouldNot(t *testing.T) {
	t.Parallel()
	passes := func(t *testing.T, both, old, next []string) error {
		if upgrade(t, bank(t, old, both), bank(t, next, both), false).Verdict != explore.OK {
			return nil
		}
		return errors.New("the change passes")
	}
	t.Run("two items of a tuple", func(t *testing.T) {
		both := append(withVariable("books = <<0, 0>>, \\* @durable"), "balance[1] = balance[2]", "books[1][2] = books[2][2]",
			charge, `with (d = Den) { books := <<d, books[2] + Max(Floor, log[applied] \div d)>>; };`)
		known.Issue(t, "an-item-of-a-tuple-hides-a-changed-fee", passes(t, both, nil, doubled))
	})
	for name, tests := range map[string][2]string{
		"a sum that can overflow":     {"n <= Den - balance", "balance + n <= Den"},
		"a division before its guard": {`n # 1000 /\ n \div (1000 - n) >= 0`, `n \div (1000 - n) >= 0 /\ n # 1000`},
	} {
		t.Run(name, func(t *testing.T) {
			under := func(test string) []string {
				return []string{charge, "with (n = log[applied]) { if (" + test + ") { balance := balance + n; }; };"}
			}
			known.Issue(t, "a-respelling-can-stop-a-node", passes(t, nil, under(tests[0]), under(tests[1])))
		})
	}
}
