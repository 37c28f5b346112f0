package gogen_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Each request is stored and then edited, in place and in a copy. The assertions fail if a digest is stale, or counts in a comparison.
const carrying = `---- MODULE T ----
EXTENDS Integers, Sequences, TLC, Instep
Find(t, k) == IF k \in DOMAIN t THEN t[k] ELSE "none"
Word(c, i) == IF i = 0 THEN c.last ELSE c.args[i]
(* --mpcal T {
archetype A(ref port[_])
variables queue = <<>>, (* @durable *)
    last, (* @durable *)
    (* @type: Bytes -> Bytes; *) table = <<>>; (* @durable *)
{ l: while (TRUE) { with (r = port[self], c = r.body, copy = [c EXCEPT !.pair.key = @ \o "?"]) {
    last := c.pair;
    assert last = [key |-> c.pair.key \o "", n |-> c.pair.n];
    queue := Append(queue, c);
    table := (c.pair.key :> c.args[1]) @@ table;
    queue[Len(queue)].pair.key := c.pair.key \o "!";
    queue[Len(queue)].args[1] := "edited";
    assert Find(table, queue[Len(queue)].pair.key) = "none";
    queue := Append(queue, copy);
    table := (copy.pair.key :> "copy") @@ table;
    assert Find(table, c.pair.key \o "?") = "copy" /\ Find(table, c.pair.key \o "") = c.args[1];
    for (i \in 0..Len(c.args)) { table := (Word(c, i) :> "word") @@ table; assert Find(table, Word(c, i) \o "") = "word"; };
} } }
\* @type: {pair: {key: Bytes, n: Int}, args: Seq(Bytes), last: Bytes} -> Int;
variables clients = Ports({1});
process (P = 1) == instance A(ref clients[_]) mapping @1[_] via Port;
} *)
====
`

func TestStringsCarryTheirDigests(t *testing.T) {
	t.Parallel()
	dir := workDir(t)
	writeFile(t, filepath.Join(dir, "T.tla"), carrying)
	files := emit(t, filepath.Join(dir, "T.tla"), filepath.Join(dir, "go")).Generated()
	if code := string(files["edits.go"]); !strings.Contains(code, "n.table.PutDigested(key, keyDigest, value)") || !strings.Contains(code, "valueDigest.Of(value)") {
		t.Errorf("a key or a value is hashed again:\n%s", code)
	}
	if code := string(files["steps.go"]); !strings.Contains(code, "memoOfWord(") {
		t.Errorf("a string that an operator picks is hashed again:\n%s", code)
	}
	generated := filepath.Join(dir, "go", "designs", "t")
	writeFile(t, filepath.Join(generated, "carry_test.go"), string(must(os.ReadFile("testdata/carry_test.go.txt"))))
	goTool(t, generated, "test", ".")
}
