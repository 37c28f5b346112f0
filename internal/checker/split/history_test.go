package split

import (
	"slices"
	"strings"
	"testing"
)

// expectRefusal requires a refusal whose history ends with lines that have these texts.
func expectRefusal(t *testing.T, r *Result, last ...string) {
	t.Helper()
	if r.Verdict != Refuse || len(r.History) < len(last) || !slices.EqualFunc(r.History[len(r.History)-len(last):], last, strings.Contains) {
		t.Fatalf("want a history that ends with %q, and got\n%s", last, r)
	}
}

func TestAPipelineIsTriedThoughNoClientOfTheDesignSendsOne(t *testing.T) {
	t.Parallel()
	expectRefusal(t, judged(t, variant(t, "testdata/counter", flushedGet), small), `seq 1: "add"`, `seq 2: "get"`, "seq 1: 1", "seq 2: 0")
}

func TestAConnectionsRepliesMayNotChangeTheirOrder(t *testing.T) {
	t.Parallel()
	// At the cut, the other teller answers the connection's next request.
	expectRefusal(t, judged(t, variant(t, "testdata/bank", cutBefore("port[self] := Reply(r, sum)")), small), `seq 1: "total"`, "seq 2", "reply from clients[1], conn 1010, seq 2")
}

func TestAClientKnowsThatItHasNotClosed(t *testing.T) {
	t.Parallel()
	expectRefusal(t, judged(t, variant(t, "testdata/seat"), small), ": TRUE", ": TRUE")
}

func TestAReplyCountsThoughNoClientTakesIt(t *testing.T) {
	t.Parallel()
	expectRefusal(t, judged(t, variant(t, "testdata/cell"), small), "restarts", `"get"`, ": 0")
}

func TestAChannelBesideAPortIsNotJudged(t *testing.T) {
	t.Parallel()
	if r := judged(t, variant(t, "testdata/relay"), small); r.Verdict != Incomplete || !strings.Contains(r.Reason, "requests faces clients") {
		t.Fatalf("got\n%s", r)
	}
}

func TestAMessageFromTheModelAloneExplainsNothing(t *testing.T) {
	t.Parallel()
	expectRefusal(t, judged(t, variant(t, "testdata/console"), small), "restarts", `"get"`, ": 0")
}

func TestAGhostDoesNotKeepTheSuppliedClientOut(t *testing.T) {
	t.Parallel()
	p := variant(t, "testdata/counter", flushedGet,
		edit{"ref early[_])", "ref early[_], ref moved)"}, edit{"ref clients[_])", "ref clients[_], ref moves)"},
		edit{"Ports({1})", "Ports({1}),\n moves = FALSE \\* @ghost\n"}, edit{"me := m.me;", "me := m.me; moves := TRUE;"},
		edit{"copy := count;", "copy := count; assert moved;"})
	expectRefusal(t, judged(t, p, small), "seq 1: 1", "seq 2: 0")
}

func TestTheSuppliedClientSendsEachRequestToEachNode(t *testing.T) {
	t.Parallel()
	p := variant(t, "testdata/counter", flushedGet,
		edit{"Ports({1})", "Ports({1, 2})"}, edit{"Server \\in {1}", "Server \\in {1, 2}"}, edit{`"add", "get", "audit", "ping"`, `"add"`},
		edit{"    process (Client", `    process (Reader = 103) { read: clients[2] := PortSend(clients[2], 1, 0, "get"); }
    process (Client`})
	expectRefusal(t, judged(t, p, small), "seq 1: 1", "seq 2: 0")
}

// No reply shows the lazy variable, so the split is safe.
func TestAReplyMayBeLostOnAConnectionThatIsReopened(t *testing.T) {
	t.Parallel()
	if r := judged(t, variant(t, "testdata/keeper"), small); r.Verdict != Pass {
		t.Fatalf("got\n%s", r)
	}
}

func TestAWriteMayNotBeLostOnAConnectionThatIsReopened(t *testing.T) {
	t.Parallel()
	expectRefusal(t, judged(t, variant(t, "testdata/keeper", edit{`\* @durable`, `\* @lazy`}), small), "reply from")
}
