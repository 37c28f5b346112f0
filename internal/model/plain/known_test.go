package plain_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

// findsLate checks a design of testdata/late, which must pass unless a late message is found.
func findsLate(t *testing.T, name string) bool {
	t.Helper()
	dir := t.TempDir()
	must(t, project.Copy(filepath.Join("testdata/late", name), dir))
	p, err := project.Open(dir)
	must(t, err)
	report := checked(t, p).String()
	found := strings.Contains(report, "is reached on a late message")
	if !found && !strings.Contains(report, "ok: ") {
		t.Fatal(report)
	}
	return found
}

// missed is an error if the check passes a design that gives one request the reply of another.
func missed(t *testing.T, name string) error {
	t.Helper()
	if findsLate(t, name) {
		return nil
	}
	return errors.New("the check passes, though a request can get an earlier one's reply")
}

func TestALateMessageIsFoundThoughAFreshOneFollows(t *testing.T) {
	known.Issue(t, "a-second-round-trip-hides-a-late-message", missed(t, "price"))
}

func TestALateMessageIsFoundInASecondRoundTrip(t *testing.T) {
	known.Issue(t, "a-late-message-in-a-second-round-trip-passes", missed(t, "receipt"))
}

func TestASecondAnswerToOneMessageIsFound(t *testing.T) {
	known.Issue(t, "two-mirrors-answer-one-message", missed(t, "mirrors"))
}

func TestAClientMayGiveUpAfterItHasDroppedALateMessage(t *testing.T) {
	var wrong error
	if findsLate(t, "tries") {
		wrong = errors.New("the check blames a message that the client has dropped")
	}
	known.Issue(t, "a-numbered-client-that-counts-tries-is-refused", wrong)
}
