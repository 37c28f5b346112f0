package verify_test

import (
	"testing"

	"instep/internal/trace/verify"
)

func TestEveryTypeIsSentAsTheCheckerEncodesIt(t *testing.T) {
	t.Parallel()
	r := simulate(t, "zoo")
	if result := r.expect(defaults, verify.Pass); result.Messages < 150 {
		t.Error(result)
	}
	r.edit(`<<n, "x", TRUE>>`, `<<n, "x", 1>>`)
	r.expect(defaults, verify.Fail, "the recorded program cannot write")
}
