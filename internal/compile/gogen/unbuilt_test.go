package gogen_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A test of membership builds no range, however the range comes to it, and sees the bounds as they were when it was named.
func TestANamedRangeIsNotBuilt(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, statement := range []string{
		`assert Both(x, 5, 0..Most) /\ ~Both(x, -1, 0..Most)`,
		`assert Both(x, 5, 0..n + 1)`,
		`assert x \in Allowed(n) /\ 101 \notin Allowed(0 - n)`,
		`with (v = 1..Most) { assert x \in v /\ x - 3 \notin v; }`,
		`with (v = x..n) { x := 7; n := 8; assert 3 \in v /\ 2 \notin v /\ 9 \in v; }`,
		`with (v = 1..x) { x := 7; assert Cardinality(v) = 3 /\ {i + 1 : i \in v} = {2, 3, 4}; }`,
		`with (v = (1..Most) \ {4}) { assert x \in v /\ x + 1 \notin v; }`,
		`with (v = IF x = 3 THEN Nat ELSE 0..3) { x := 7; assert x \in v; }`,
		`with (v = IF x = 7 THEN Nat ELSE {3}) { x := 7; assert x \notin v /\ Cardinality(v) = 1; }`,
		`with (v = CASE x = 7 -> {} [] OTHER -> Nat) { x := 7; assert x \in v; }`,
		`with (v = {i \in IF x = 7 THEN {} ELSE Nat : i > x}) { x := 7; assert x \in v /\ 3 \notin v; }`,
		`with (v = SUBSET (IF x = 7 THEN {} ELSE Nat)) { x := 7; assert {x} \in v; }`,
		`with (v = [amount : 1..Most]) { assert [amount |-> x] \in v; }`,
		`with (g = [i \in 0..Most |-> i \div 2]) { assert g[x] = 1; }`,
	} {
		archetypes = append(archetypes, `() variables x = 3, n = Most; { l: `+statement+`; }`)
	}
	const definitions = `Most == 1000000000
Both(a, b, S) == a \in S /\ b \in S
Allowed(k) == IF k > 0 THEN 1..k ELSE 1..100`
	compileAndRun(t, module(definitions, "", "", archetypes...)).agree(t)
}

func TestASetThatIsMadeFromARangeIsBuiltOnce(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, "T.tla"), module("", "", "",
		`() variables n = 100, x = 0, y = 0; { l: with (free = (1..n) \cup {4321}) { n := n + 1; x := Cardinality(free); y := CHOOSE k \in free : k > x; }; }`))
	emit(t, dir, filepath.Join(dir, "go"))
	code := string(must(os.ReadFile(filepath.Join(dir, "go", "designs", "t", "steps.go"))))
	if uses := strings.Count(code, "(4321)"); uses != 1 {
		t.Errorf("the set is built %d times:\n%s", uses, code)
	}
}

// The evaluator builds these, so only the node is run.
func TestARangeThatAnOperatorGivesIsNotBuilt(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, names := range []string{`v = Upto(n + 1)`, `all = 1..n, v = all`, `v = IF x = 3 THEN 1..n ELSE 5..n`} {
		archetypes = append(archetypes, `() variables x = 3, n = 1000000000; { l: with (`+names+`) { x := 4; n := 2; assert x \in v /\ 0 \notin v; }; }`)
	}
	for i, o := range compileAndRun(t, module(`Upto(k) == 1..k`, "", "", archetypes...)).outcomes {
		if !o.Done {
			t.Errorf("%s: %s", archetypes[i], o.Fault)
		}
	}
}
