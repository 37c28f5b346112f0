package gogen_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// These tests are about what the compiler computes sooner, later or less often than the design does.

const edgeDefinitions = `CONSTANT NULL  Pick(c, x, y) == IF c THEN x ELSE y  OrZero(c, x) == Pick(c, x, 0)  ` +
	`RECURSIVE Times(_, _), Find(_, _, _), Largest(_), Push(_, _, _)  Times(n, x) == IF n = 0 THEN 0 ELSE x + Times(n - 1, x)  Via(n, x) == Times(n, x) + 1  ` +
	`Find(s, k, none) == IF s = <<>> THEN none ELSE IF Head(s) = k THEN k ELSE Find(Tail(s), k, none)  ` +
	`Largest(n) == IF n = 0 THEN 0 ELSE LET rest == Largest(n - 1) IN IF rest > 99 THEN rest ELSE rest + 1  ` +
	`Push(s, i, n) == IF i >= n THEN s ELSE Push(Append(s, i), i + 1, n)`

// edgeProcess runs statements, and then gives its variables their other kinds of value.
func edgeProcess(statements string) string {
	return `() variables x = 0, max = 9223372036854775807, hold = NULL, req = [op |-> "get"], q = <<>>, s = Append(<<1>>, 2), seen = {100}, ` +
		`f = (5 :> 1) @@ (6 :> 2), none = <<>>, r = [a |-> <<1>>]; (* @durable *) { l: ` + statements + `; ` +
		`m: hold := [card |-> 5]; req := [op |-> "put", key |-> 5]; q := Append(q, 5); none := 5 :> 1; r := [b |-> <<1>>]; }`
}

func TestWhatTheDesignDoesNotComputeCannotFail(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, statements := range []string{
		`f := [c \in DOMAIN f |-> IF hold # NULL /\ c = hold.card THEN 0 ELSE f[c]]; assert f[5] = 1`,
		`f := [c \in DOMAIN f |-> IF hold = NULL THEN f[c] ELSE IF c = hold.card THEN 0 ELSE f[c]]; assert f[5] = 1`,
		`f := [c \in DOMAIN f |-> IF f[c] > 9 /\ c = req.key THEN 0 ELSE f[c]]; assert f[5] = 1`,
		`f := [c \in 5..6 |-> IF req.op = "put" /\ c = req.key THEN 0 ELSE f[c]]; assert f[5] = 1`,
		`f := [c \in DOMAIN f |-> IF max < 100 /\ c = max + 1 THEN 0 ELSE f[c]]; assert f[5] = 1`,
		`f := [c \in DOMAIN f \ {5, 6} |-> IF c = Head(q) THEN 0 ELSE f[c]]; assert f = <<>>`,
		`f := [c \in {k \in DOMAIN f \ {5, 6} : k # Head(q)} |-> f[c]]; assert f = <<>>`,
		`none := [c \in DOMAIN none |-> IF c = req.key THEN 0 ELSE none[c]]; assert none = <<>>`,
		`seen := {c \in seen : hold = NULL \/ c # hold.card}; assert seen = {100}`,
		`seen := {c \in seen \ {100} : c # hold.card}; assert seen = {}`,
		`s := [i \in 1..(Len(s) - max) |-> s[i + max]]; assert s = <<>>`,
		`s := Push(s, x, (0 - max) - 1); assert Len(s) = 2`,
		`s := Push(s, x, 2); assert s = <<1, 2, 0, 1>>`,
		`assert OrZero(x \in DOMAIN f, f[x]) = 0`,
		`assert Times(x, f[x]) = 0 /\ Via(x, f[x]) = 1 /\ Times(2, f[6]) = 4`,
		`assert Find(s, 2, Head(q)) = 2 /\ Find(s, 1, Assert(FALSE, "absent")) = 1`,
		`with (h = Head(q), both = <<h, x>>) { q := <<1>>; x := 1; if (max = 0) { s := both; }; }`,
		`for (i \in max - 2..max) { x := x + 1; assert x <= 3; }; assert x = 3`,
		`assert Largest(x + 60) = 60`,
	} {
		archetypes = append(archetypes, edgeProcess(statements))
	}
	compileAndRun(t, module(edgeDefinitions, "", "", archetypes...), nullSettings).agree(t)
}

func TestWhatHasNoValueIsNotGivenOne(t *testing.T) {
	t.Parallel()
	cases := []struct{ statements, cause string }{
		{`with (rest = Tail(q)) { if (x = 1) { q := rest; }; x := Len(rest); }`, "no arm"},
		{`with (part = SubSeq(s, 1, 7)) { if (x = 1) { s := part; }; x := Len(part); }`, "no arm"},
		{`with (part = SubSeq(s, x, 1)) { if (x = 1) { s := part; }; if (2 \in DOMAIN part) { x := 1; }; }`, "no arm"},
		{`with (next = [r EXCEPT !.b = <<2>>]) { if (x = 1) { r := next; }; s := next.b; }`, "no arm"},
		{`f := [c \in 6..7 |-> IF c = 6 THEN 0 ELSE f[c]]`, "outside the function's domain"},
		{`f := [c \in DOMAIN f |-> IF x = 0 /\ c = hold.card THEN 0 ELSE f[c]]`, "before it has a value"},
		{`if (10 \div x > 0) { skip; }`, "zero"},
		{`for (i \in 1..f[x]) { skip; }`, "outside the function's domain"},
		{`x := Times(1, f[x])`, "outside the function's domain"},
		{`x := Find(s, 3, Assert(FALSE, "absent"))`, "no value"},
		{`x := Cardinality({g \in [1..x + 20 -> 1..x + 20] : g[1] # g[2]})`, "too large"},
		{`x := Cardinality({g \in Permutations(1..x + 20) : g[1] # 1})`, "too large"},
		{`x := Cardinality(UNION {i * 5000000..(i + 1) * 5000000 : i \in x..100000})`, "too large"},
	}
	var archetypes []string
	for _, c := range cases {
		archetypes = append(archetypes, edgeProcess(c.statements))
	}
	for i, o := range compileAndRun(t, module(edgeDefinitions, "", "", archetypes...), nullSettings).outcomes {
		if !strings.Contains(o.Fault, cases[i].cause) || !strings.Contains(o.Fault, "step l") {
			t.Errorf("%s: the fault is %q, not %q", cases[i].statements, o.Fault, cases[i].cause)
		}
	}
}

func TestANameForWhatCannotBeBuiltKeepsItsValue(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, c := range [][2]string{
		{`Nat \ seen`, `7 \in v /\ 100 \notin v`},
		{`{n \in Nat : n > x}`, `1 \in v`},
		{`Seq(seen)`, `<<100>> \in v /\ <<7>> \notin v`},
		{`seen \X Nat`, `<<7, 1>> \notin v`},
		{`Above(x)`, `1 \in v`},
		{`LET old == seen IN {n \in Int : \A m \in old : n # m}`, `7 \in v`},
		{`[n \in Nat |-> n + x]`, `v[1] = 1`},
	} {
		archetypes = append(archetypes, `() variables x = 0, seen = {100}; { l: with (v = `+c[0]+`) { seen := seen \cup {7}; x := 7; assert `+c[1]+`; }; }`)
	}
	archetypes = append(archetypes, `(ref g) { l: with (v = Fresh) { g := 7; assert 1 \in v; }; }`)
	design := module(`Above(k) == {n \in Nat : n > k}`, `define { Fresh == Above(g) }`, "variables g = 0;", archetypes...)
	run := compileAndRun(t, design)
	for i, o := range run.outcomes {
		if !o.Done {
			t.Errorf("%s: %s", archetypes[i], o.Fault)
		}
	}
	run.agree(t)
}

// Even reading a table writes to it, so the node and the thread that writes its checkpoint must not have one in common.
func TestACheckpointHasNoTableInCommonWithItsNode(t *testing.T) {
	t.Parallel()
	const text = `FromInt(1) :> FromInt(2)`
	for statements, shared := range map[string]bool{
		`x := 100 :> (` + text + `); x[100] := (FromInt(3) :> FromInt(4)) @@ @`: false,
		`x := Append(<<>>, [notes |-> ` + text + `])`:                           false,
		`x := {` + text + `}`:           false,
		`x := [notes |-> ` + text + `]`: true,
	} {
		dir := t.TempDir()
		writeFile(t, filepath.Join(dir, "T.tla"), module("", "", "", "() variables x; (* @durable *)\n{ l: "+statements+"; }"))
		emit(t, dir, filepath.Join(dir, "go"))
		code := string(must(os.ReadFile(filepath.Join(dir, "go", "designs", "t", "steps.go"))))
		field := regexp.MustCompile(`(?m)^\tx +data.*`).FindString(code)
		snapshot := regexp.MustCompile(`(?s)\) Snapshot\(.*?\n}`).FindString(code)
		if field == "" || shared != strings.Contains(snapshot, "notes.Share()") || !shared && strings.Contains(field, "data.Table") {
			t.Errorf("%s gives the field %s and\n%s", statements, field, snapshot)
		}
	}
}
