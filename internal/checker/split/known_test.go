package split

import (
	"fmt"
	"strings"
	"testing"

	"instep/internal/selftest/known"
)

// No reply shows the lazy variable, so the split is safe.
func TestAReplyMayBeLostOnAConnectionThatIsReopened(t *testing.T) {
	t.Parallel()
	var wrong error
	if r := judged(t, variant(t, "testdata/keeper"), cramped); r.Verdict == Refuse && len(r.History) > 0 {
		wrong = fmt.Errorf("it is refused for the history: %s", strings.Join(r.History, "; "))
	} else if r.Verdict != Pass {
		t.Fatalf("got\n%s", r)
	}
	known.Issue(t, "split-refuses-any-client-that-keeps-its-conn", wrong)
}
