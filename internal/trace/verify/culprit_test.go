package verify_test

import "testing"

func TestTheFirstEventThatBrokeAnyInvariantIsNamed(t *testing.T) {
	t.Parallel()
	r := simulate(t, "long")
	opts := asking(ofTwo("n[1] < 5"), ofTwo("n[1] < 3"))
	opts.RoundBytes = 1 << 20
	r.requireCulprit(r.run(r.recording(), opts), 0, 3)
}

func TestAnInvariantThatBrokeBeforeABadStepIsNamed(t *testing.T) {
	t.Parallel()
	whole := simulate(t, "long")
	r := simulate(t, "long")
	r.edit("n := n + 1;", "n := IF n < 4 THEN n + 1 ELSE n + 2;")
	opts := asking(ofTwo("n[1] < 2"))
	opts.RoundBytes = 1 << 20
	whole.requireCulprit(r.run(r.recording(), opts), 0, 2)
}
