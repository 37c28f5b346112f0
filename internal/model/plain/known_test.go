package plain_test

import (
	"errors"
	"strings"
	"testing"

	"instep/internal/selftest/known"
)

func TestAUsedAnswerIsFoundHoweverItIsRead(t *testing.T) {
	var wrong error
	if report := checkDoubling(t, "set", "", `await answers # {}; got := (CHOOSE x \in answers : TRUE).v`); !strings.Contains(report, isLate) {
		expect(t, isOK, report)
		wrong = errors.New("the check passes, though each request gets the first one's reply")
	}
	known.Issue(t, "a-used-answer-in-a-growing-set-passes", wrong)
}
