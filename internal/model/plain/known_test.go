package plain_test

import (
	"errors"
	"strings"
	"testing"

	"instep/internal/model/project"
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

func TestALateMessageIsFoundBehindAnotherReadOfItsMailbox(t *testing.T) {
	dir := t.TempDir()
	must(t, project.Copy("testdata/late/inbox", dir))
	p, err := project.Open(dir)
	must(t, err)
	var wrong error
	if report := checked(t, p).String(); !strings.Contains(report, isLate) {
		expect(t, isOK, report)
		wrong = errors.New("the check passes, though a late verdict books another request's amount")
	}
	known.Issue(t, "a-late-verdict-in-a-shared-inbox-books-a-fraud", wrong)
}

func TestANumberedClientMayTidyUpAfterADrop(t *testing.T) {
	const wait = "either { TAKE; if (m.id = id) { got := m.v }; tidy: if (m.v > 0) { m := [id |-> 0, v |-> 0] } } or { skip }"
	var wrong error
	if report := checkDoubling(t, "sequence", "", wait); strings.Contains(report, isLate) {
		wrong = errors.New("the check fails, though no reply depends on the late message")
	} else {
		expect(t, isOK, report)
	}
	known.Issue(t, "numbered-clients-are-refused-as-late", wrong)
}
