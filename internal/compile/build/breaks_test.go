package build

import (
	"errors"
	"slices"
	"testing"

	"instep/internal/selftest/known"
)

func TestSomeCheckMustBreakAConnection(t *testing.T) {
	p := variant(t, "MaxCrashes = 1", `MaxCrashes = 1 Urgent = {"a"}`)
	var wrong error
	if got, _ := holes(t, Options{Project: p}); !slices.Contains(got, "broken connection on clients") {
		wrong = errors.New("the gate passed a design in whose checks no connection breaks")
	}
	known.Issue(t, "a-connection-breaks-without-a-restart", wrong)
}
