package split

import (
	"strings"
	"testing"
)

func TestAHistoryHasTheLettersForOtherGroups(t *testing.T) {
	t.Parallel()
	unread := edit{"MailTo(post, 1)", "MailTo(post, 2)"}
	for _, edits := range [][]edit{nil, {unread}} {
		r := judged(t, variant(t, "testdata/branches", edits...), small)
		if r.Verdict != Refuse || !strings.Contains(strings.Join(r.History, "\n"), `letter to group 1: "0"`) {
			t.Errorf("with %v: %s", edits, r)
		}
	}
	if r := judged(t, variant(t, "testdata/branches", edit{"Flushed(sales)", "sales + 0 * Flushed(sales)"}), small); r.Verdict != Pass {
		t.Errorf("a letter that the split does not change gives %s", r)
	}
}

func TestAFallbackThatNoModelComputesIsAHole(t *testing.T) {
	t.Parallel()
	r := judged(t, variant(t, "testdata/branches", edit{"Flushed(sales)", "TryOr(sales, Flushed(sales))"}), small)
	if r.Verdict != Incomplete || !strings.Contains(r.String(), "the fallback of TryOr(sales") {
		t.Error(r)
	}
}
