package split

import (
	"slices"
	"strings"
	"testing"
)

// The alarm is shown before it is flushed. Only a connection that ends raises it, and later than a stranger's requests reach.
func TestASplitIsJudgedWithBrokenConnections(t *testing.T) {
	t.Parallel()
	r := judged(t, variant(t, "testdata/drops"), small)
	if r.Verdict != Refuse || !slices.ContainsFunc(r.History, func(line string) bool { return strings.Contains(line, "break of clients[1], conn") }) {
		t.Errorf("got\n%s", r)
	}
	if r := judged(t, variant(t, "testdata/drops", edit{"body |-> alarm", "body |-> 0"}), small); r.Verdict != Pass {
		t.Errorf("with a reply that shows nothing, got\n%s", r)
	}
}
