package plain_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/compile/build"
	"instep/internal/model/project"
)

// written is a project of one module, whose text is filled into a frame.
func written(t *testing.T, frame, settings string, oldAndNew ...string) *project.Project {
	t.Helper()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "d.tla"), []byte(strings.NewReplacer(oldAndNew...).Replace(frame)), 0o600))
	return open(t, dir, settings)
}

// expectBuild requires a refusal that matches the pattern, or none if that is empty.
func expectBuild(t *testing.T, p *project.Project, refusal string) {
	t.Helper()
	_, err := build.Source(context.Background(), build.Options{Project: p, Unchecked: true})
	if refusal == "" {
		must(t, err)
	} else if err == nil {
		t.Fatal("it was built")
	} else {
		expect(t, refusal, err.Error())
	}
}

const pair = `---- MODULE d ----
EXTENDS Integers, Sequences, FiniteSets, TLC
P == {1, 2}
With(f, who, v) == [p \in P |-> IF p = who THEN v ELSE f[p]]
(* --algorithm d {
    variables inbox = [p \in P |-> {}], g = START;
    process (Node \in P) variables peer = 3 - self, seen = 0; {
    write: WRITE;
    tell:  inbox[3 - self] := @ \cup {self};
    hear:  await inbox[self] # {};
    read:  seen := READ;
    }
} *)
====`

func TestAGlobalIsSharedUnlessARuleShowsThatItIsNot(t *testing.T) {
	const (
		shared  = "d.tla:(4|8|11):.*state of another process"
		numbers = `[p \in P |-> 0]`
		logs    = `[p \in P |-> <<7, 8, 9>>]`
		pairs   = `[c \in P \X P |-> 0]`
		triples = `[c \in P \X P \X P |-> 0]`
		records = `[c \in [owner : P, n : P] |-> 0]`
	)
	for name, c := range map[string]struct{ start, write, read, refusal string }{
		"another's log is cut":            {logs, `g[3 - self] := [i \in 1..1 |-> g[3 - self][i]]`, "Len(g[self])", shared},
		"its own log is cut":              {logs, `g[self] := [i \in 1..1 |-> g[self][i]]`, "Len(g[self])", ""},
		"another's key is dropped":        {numbers, `g := [p \in {self} |-> g[p]]`, "g[self]", shared},
		"keys depend on the state":        {numbers, `g := [p \in P \ {peer} |-> g[p]]`, "g[self]", shared},
		"rebuilt over its first keys":     {numbers, `g := [p \in P |-> IF p = self THEN 1 ELSE g[p]]`, "g[self]", ""},
		"rebuilt over its domain":         {numbers, `g := [p \in DOMAIN g |-> IF p = self THEN 1 ELSE g[p]]`, "g[self]", ""},
		"rows with their own keys":        {`[p \in P |-> [q \in 1..p |-> 0]]`, `g := [p \in P |-> [q \in 1..p |-> IF p = self THEN 1 ELSE g[p][q]]]`, "g[self][1]", ""},
		"rows that get the same keys":     {`[p \in P |-> [q \in 1..p |-> 0]]`, `g := [p \in P |-> [q \in 1..1 |-> IF p = self THEN 1 ELSE g[p][q]]]`, "g[self][1]", shared},
		"added keys are counted":          {"<<>>", "g := (self :> 1) @@ g", "Cardinality(DOMAIN g)", shared},
		"an added key is read":            {"<<>>", "g := (self :> 1) @@ g", "g[self]", ""},
		"fixed keys are counted":          {numbers, "g := (self :> 1) @@ g", "Cardinality(DOMAIN g)", ""},
		"another's triple is read":        {triples, `g := [c \in DOMAIN g |-> IF c[1] = self THEN 1 ELSE g[c]]`, "g[3 - self, 1, 1]", shared},
		"its own triple is read":          {triples, `g := [c \in DOMAIN g |-> IF c[3] = self THEN 1 ELSE g[c]]`, "g[1, 1, self]", ""},
		"triples by two of their parts":   {triples, `g := [c \in DOMAIN g |-> IF c[self] = self THEN 1 ELSE g[c]]`, "g[self, self, 1]", shared},
		"a pair is spelt out":             {pairs, `g := [c \in P \X P |-> IF c[1] = self THEN 1 ELSE g[c[1], c[2]]]`, "g[self, 1]", ""},
		"a pair is bound by parts":        {pairs, `g := [<<p, q>> \in P \X P |-> IF p = self THEN 1 ELSE g[p, q]]`, "g[self, 1]", ""},
		"its own record is read":          {records, `g := [c \in DOMAIN g |-> IF c.owner = self THEN 1 ELSE g[c]]`, "g[[owner |-> self, n |-> 1]]", ""},
		"rebuilt over a mailbox's keys":   {numbers, `g := [p \in DOMAIN inbox |-> IF p = self THEN 1 ELSE g[p]]`, "g[self]", ""},
		"an operator in its own argument": {numbers, `g := With(g, self, With(g, self, 0)[1] + With(g, self, 0)[2])`, "1", shared},
		"a key changes under a name":      {numbers, `with (old = peer) { peer := self; g[peer] := g[old] }`, "g[self]", shared},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectBuild(t, written(t, pair, "[mailbox.inbox]\nkind = 'set'", "START", c.start, "WRITE", c.write, "READ", c.read), c.refusal)
		})
	}
}

func TestASendKeepsTheBoxesAndBuildsOnItsOwn(t *testing.T) {
	for write, refusal := range map[string]string{
		`inbox := (peer :> inbox[peer] \cup {0}) @@ inbox`:                                               "",
		`peer := self || inbox[peer] := inbox[peer] \cup {0}`:                                            "",
		`with (old = peer) { peer := 3 - old; inbox[peer] := inbox[old] \cup {0} }`:                      "d.tla:8:.*for another process",
		`inbox[self] := @ \ {0} || inbox[peer] := @ \cup {0}`:                                            "",
		`inbox[1] := @ \cup {0} || inbox[peer] := @ \cup {3}`:                                            "",
		`inbox[self] := @ \cup {0} || inbox[peer] := @ \ {0}`:                                            "d.tla:8:.*for another process",
		`inbox := [p \in g |-> inbox[p] \cup {0}]`:                                                       "",
		`inbox := [p \in {self} \ {peer} |-> IF p = self THEN inbox[p] ELSE inbox[p] \cup {0}] @@ inbox`: "",
		`inbox := [p \in {self} |-> inbox[p]]`:                                                           "d.tla:8:.*must keep the boxes",
		`inbox := (self + 2 :> {}) @@ inbox`:                                                             "d.tla:8:.*must keep the boxes",
	} {
		t.Run(write, func(t *testing.T) {
			t.Parallel()
			expectBuild(t, written(t, pair, "[mailbox.inbox]\nkind = 'set'", "START", "P", "WRITE", write, "READ", "1"), refusal)
		})
	}
}

const bags = `---- MODULE d ----
EXTENDS Integers, FiniteSets, TLC, Bags
Put(b, m, other) == PUT
(* --algorithm d {
    variables box = <<>>;
    process (Sender = 1) variables job = "job", last = "go"; {
    send: box := Put(box, job, last);
    go:   box := box (+) SetToBag({last});
    }
    process (Receiver = 2) variables jobs = 0; {
    wait: await "go" \in DOMAIN box;
          jobs := box["job"];
    }
} *)
====`

func TestAnEditOfABagIsASendOnlyIfItIsOneAtEveryCount(t *testing.T) {
	const add = `IF m \in DOMAIN b THEN [b EXCEPT ![m] = @ + 1] ELSE (m :> 1) @@ b`
	for put, isSend := range map[string]bool{
		add: true,
		`IF m \notin DOMAIN b THEN b @@ (m :> 2) ELSE [b EXCEPT ![m] = 2 + b[m]]`:              true,
		`b (+) SetToBag({m, other}) (+) SetToBag({x \in {m} : x # other})`:                     true,
		`[x \in DOMAIN b \cup {m} |-> CopiesIn(x, b) + IF x = m THEN 1 ELSE 0]`:                true,
		`IF m \in DOMAIN b THEN [b EXCEPT ![m] = IF @ < 8 THEN @ + 1 ELSE @] ELSE m :> 1 @@ b`: false,
		`IF m \in DOMAIN b THEN [b EXCEPT ![m] = (@ % 100) + 1] ELSE m :> 1 @@ b`:              false,
		`IF CopiesIn(m, b) = 1000 THEN b ELSE ` + add:                                          false,
		`IF Cardinality(DOMAIN b) > 9 THEN b ELSE ` + add:                                      false,
		`IF other \in DOMAIN b THEN [b EXCEPT ![m] = @ + 1] ELSE (m :> 1) @@ b`:                false,
		`((b (+) SetToBag({m})) (+) SetToBag({m})) (-) SetToBag({other})`:                      false,
	} {
		t.Run(put, func(t *testing.T) {
			t.Parallel()
			refusal := "d.tla:.*for another process"
			if isSend {
				refusal = ""
			}
			expectBuild(t, written(t, bags, "[mailbox.box]\nkind = 'bag'", "PUT", put), refusal)
		})
	}
}

const threads = `---- MODULE d ----
EXTENDS Naturals
(* --algorithm d {
    variables msgs = {};
    process (Sender = "sender") {
    send: msgs := msgs \cup {[to |-> "reader", n |-> 1], [to |-> "far", n |-> 2]};
    }
    process (Reader = "reader") variable opened = {}; {
    open: with (m \in msgs) { opened := {m.n} }
    }
    process (Far = "far") {
    hear: await \E m \in msgs : m.n = 2;
    }
} *)
OnlyItsOwn == opened \subseteq {1}
====
---- CONFIG d ----
INVARIANT OnlyItsOwn
CHECK_DEADLOCK FALSE
====`

func TestThreadsOfOneNodeHaveOneCopyInTheModel(t *testing.T) {
	for node, want := range map[string]string{
		"'Sender', 'Reader'": "OnlyItsOwn is violated",
		"'Far', 'Reader'":    "OnlyItsOwn is violated",
		"'Far', 'Sender'":    "ok: ",
	} {
		expect(t, want, checked(t, written(t, threads, "[mailbox.msgs]\nkind = 'set'\nto = 'm.to'\n[[node]]\nprocesses = ["+node+"]")).String())
	}
}
