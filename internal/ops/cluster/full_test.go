package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

// upPair starts two durable nodes whose boxes hold one message, and gives a function that says how many each has got.
func upPair(t *testing.T, boxes, body string) (got func() string) {
	dir := t.TempDir()
	noError(t, os.WriteFile(filepath.Join(dir, project.FileName), []byte("durable = true\n[mailbox.box]\nkind = 'sequence'\ncapacity = 1\n"), 0o600))
	noError(t, os.WriteFile(filepath.Join(dir, "pair.tla"), []byte(`---- MODULE pair ----
EXTENDS Naturals, Sequences
(* --algorithm pair {
    variables box = [p \in {1, 2} |-> `+boxes+`];
    process (P \in {1, 2}) variables sent = 0, got = 0; { run: while (TRUE) { `+body+` } }
} *)
====`), 0o600))
	p := upPurse(t, must(project.Open(dir)))
	return func() string {
		nodes := p.Status(t.Context()).Nodes
		return fmt.Sprintf("%v and %v", nodes[0].Vars["got"], nodes[1].Vars["got"])
	}
}

func TestAFullOutboxStopsOnlyTheBranchThatSends(t *testing.T) {
	t.Parallel()
	// Neither node takes a message before its outbox has been full.
	got := upPair(t, "<<>>", `
	    either { await sent < 20; sent := sent + 1; box[3 - self] := Append(@, sent); }
	    or { await sent >= 2 /\ box[self] # <<>>; box[self] := Tail(@); got := got + 1; }`)
	eventually(t, "all messages were taken", func() bool { return got() == "20 and 20" })
}

func TestAStepMayHaveMoreLettersForANodeThanTheCapacity(t *testing.T) {
	t.Parallel()
	got := upPair(t, "<<<<>>, <<>>>>", `
	    either { await sent < 5; sent := sent + 1; box[3 - self][1] := Append(@, sent) || box[3 - self][2] := Append(@, sent); }
	    or with (k \in {1, 2}) { await box[self][k] # <<>>; box[self][k] := Tail(@); got := got + 1; }`)
	eventually(t, "all messages were taken", func() bool { return got() == "10 and 10" })
}

func TestAFullOutboxDoesNotMakeAStepTryEveryChoice(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]string{
		"any choice sends":      `with (x \in 1..1000000000 * 1000) { box[3 - self] := Append(@, x); }`,
		"the choices decide":    `with (x \in 1..1000, y \in 1..1000, z \in 1..1000000) { box[IF x + y + z > 0 THEN 3 - self ELSE self] := Append(@, x); }`,
		"the choice is an if's": `if (sent > 0) { with (x \in 1..1000000000 * 1000) { got := got + 0 * x; } }; box[3 - self] := @ \o <<sent>>;`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := upPair(t, "<<>>", `
			    either { await sent < 20; sent := sent + 1; `+send+` }
			    or { await sent >= 2 /\ box[self] # <<>>; box[self] := Tail(@); got := got + 1; }`)
			eventually(t, "all messages were taken", func() bool { return got() == "20 and 20" })
		})
	}
}

// Node 2 reads nothing, so the outbox for it stays full.
func TestAFullOutboxStopsNoChoiceThatSendsElsewhere(t *testing.T) {
	t.Parallel()
	got := upPair(t, "<<>>", `
	    await self = 1 \/ got > 0;
	    either { await sent < 20; box[3 - self] := Append(@, 0); }
	    or { await sent < 10; sent := sent + 1; with (p \in {1, 2}) { await p = self; box[p] := Append(@, 0); } }
	    or { await sent \in 10..19; sent := sent + 1; with (x \in 1..1000000) { box[self] := Append(@, x); } }
	    or { await box[self] # <<>>; box[self] := Tail(@); got := got + 1; }`)
	eventually(t, "node 1 took its own messages", func() bool { return got() == "20 and 0" })
}

// Each message n > 0 is answered with two of n - 1, so in the model each node gets 31.
func TestNodesThatSendAsTheyReceiveGetPastFullBoxes(t *testing.T) {
	t.Parallel()
	got := upPair(t, "<<4>>", `
	    await box[self] # <<>>;
	    with (n = Head(box[self])) { box[self] := Tail(@) || box[3 - self] := @ \o (IF n > 0 THEN <<n - 1, n - 1>> ELSE <<>>); };
	    got := got + 1;`)
	eventually(t, "both nodes took a message", func() bool {
		var a, b int
		_, _ = fmt.Sscanf(got(), "%d and %d", &a, &b)
		return a > 0 && b > 0
	})
	var wrong error
	if last := settled(got); last != "31 and 31" {
		wrong = fmt.Errorf("the nodes stopped after %s messages of 31", last)
	}
	known.Issue(t, "full-boxes-deadlock-nodes-that-must-send", wrong)
}

func TestAChoiceAmongManyValuesDoesNotKeepANodeFromReceiving(t *testing.T) {
	t.Parallel()
	got := upPair(t, "<<>>", `
	    with (x \in 1..1000000) {
	        either { await sent < 20; sent := sent + 1; box[3 - self] := Append(@, x); }
	        or { await x > 0 /\ sent >= 2 /\ box[self] # <<>>; box[self] := Tail(@); got := got + 1; }
	    }`)
	var wrong error
	if last := settled(got); last != "20 and 20" {
		wrong = fmt.Errorf("the nodes stopped after %s messages of 20", last)
	}
	known.Issue(t, "full-boxes-deadlock-nodes-that-must-send", wrong)
}

// settled waits until got gives the same twice, and gives that.
func settled(got func() string) (last string) {
	for now := got(); now != last; now = got() {
		last = now
		time.Sleep(3 * time.Second)
	}
	return last
}
