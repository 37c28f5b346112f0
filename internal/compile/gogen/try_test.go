package gogen_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// tried writes the statements of a step.
func (a *author) tried() string {
	if !a.trying {
		return a.stmts(2)
	}
	a.inTry = true
	defer func() { a.inTry = false }()
	return "if (round > 0) { Try(failed);\n" + a.stmts(2) + "};\n"
}

func TestRandomDesignsContainWhatTheEvaluatorDoes(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+(*seeds+1)/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			compileAndRun(t, designBy(author{trying: true}, seed), nullSettings).agree(t)
		})
	}
}

func TestErrorsAreContained(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, e := range []string{
		`max + 1`, `1 \div x`, `1 % x`, `f[x]`, `s[3]`, `Head(q)`, `Len(Tail(q))`, `req.key`, `hold.card`, `ToInt(FromInt(x) \o "a")`,
		`CHOOSE n \in seen : n < x`, `CASE x = 1 -> 2`, `Times(2, f[x])`, `IF Assert(x = 1, "no") THEN 1 ELSE 2`, `TryOr(f[x], f[x + 1])`, `1 \div 0`,
	} {
		archetypes = append(archetypes, edgeProcess(fmt.Sprintf(`x := TryOr(%s, -7); assert x = -7`, e)))
	}
	for _, statements := range []string{
		`x := TryOr(f[6], 1 \div x); assert x = 2`,
		`with (v = 1 \div x) { x := 1; x := TryOr(v, -7); }; assert x = -7`,
	} {
		archetypes = append(archetypes, edgeProcess(statements))
	}
	for _, c := range [][2]string{
		{`x := 1; x := 2`, `x = 2 /\ ~failed`},
		{`x := 1; x := f[x]; x := 3`, `x = 1 /\ failed`},
		{`x := 1; assert x = 0; x := 3`, `x = 1 /\ failed`},
		{`if (f[x] > 0) { x := 1; } else { x := 2; }`, `x = 0 /\ failed`},
		{`f[x] := 1; x := 3`, `x = 0 /\ failed`},
		{`q := Tail(q); q := Tail(q); x := 3`, `x = 0 /\ q = <<>> /\ failed`},
		{`for (i \in 5..9) { x := x + f[i]; x := x + 10; }`, `x = 23 /\ failed`},
		{`with (v = f[x]) { x := 1; x := v; }`, `x = 1 /\ failed`},
		{`f := 7 :> 1 @@ 8 :> f[x] @@ f`, `DOMAIN f = {5, 6} /\ failed`},
		{`with (r = [state |-> 7 :> 1 @@ f, reply |-> f[x]]) { f := r.state; x := r.reply; }`, `DOMAIN f = {5, 6} /\ failed`},
		{`f := f @@ 5 :> f[x]`, `failed`},
		{`f := Remove(7 :> f[x] @@ f, 5)`, `DOMAIN f = {5, 6} /\ failed`},
		{`f := [f EXCEPT ![x] = 1 \div x]`, `~failed`},
		{`f := [f EXCEPT ![x + 5] = 0, ![x + 5] = 1 \div @]`, `f[5] = 1 /\ failed`},
		{`f := [f EXCEPT ![x + 5] = 0, ![x + 6] = 4 \div @]`, `f = (5 :> 0) @@ (6 :> 2) /\ ~failed`},
		{`f := [f EXCEPT ![x + 5] = 1 \div x, ![x + 6] = 0]`, `f[6] = 2 /\ failed`},
		{`f := [x :> 0 @@ f EXCEPT ![x] = 1 \div @]`, `DOMAIN f = {5, 6} /\ failed`},
		{`q := [q EXCEPT ![x + 1] = @ \div x]`, `q = <<1>> /\ failed`},
		{`if (x \in {0, f[x]}) { x := 1; }`, `x = 0 /\ failed`},
		{`x := 1 || q := <<f[x]>>`, `x = 0 /\ q = <<1>> /\ failed`},
		{`f[5] := @ - 1 || f[6] := @ + 9223372036854775807`, `f[5] = 1 /\ failed`},
		{`f[5] := 0 || f[x] := 1`, `f[5] = 1 /\ failed`},
		{`book.cash := @ - 1 || book.paid[x] := @ + 1`, `book.cash = 9 /\ failed`},
		{`book.cash := @ - 1 || book.paid[5] := @ + 1`, `book = [cash |-> 8, paid |-> 5 :> 1] /\ ~failed`},
		{`g[x + 1] := 7 :> 1 || g[2][7] := 0`, `g = <<f, f>> /\ failed`},
		{`g[x + 2] := 7 :> 1 || g[2][5] := 0`, `g = <<f, f>> /\ failed`},
		{`g[x + 2] := 7 :> 1 || g[2][7] := 0`, `g = <<f, 7 :> 0>> /\ ~failed`},
		{`g[x + 1] := 7 :> 1 || g[2][5] := 2`, `g = <<7 :> 1, (5 :> 2) @@ f>> /\ ~failed`},
		{`with (c \in (x + 1)..1000000000000) { x := c; }`, `x > 0 /\ ~failed`},
		{`with (all = 1..1000000000, c \in all) { x := c; }`, `x > 0 /\ ~failed`},
		{`with (c \in 1..f[x]) { x := c; }`, `x = 0 /\ failed`},
		{`with (c \in {1, f[x]}) { x := c; }`, `x = 0 /\ failed`},
		{`with (c \in IF x = 0 THEN NULL ELSE {x}) { x := c; }`, `x = 0 /\ failed`},
		{`with (c \in {f[x]}) { x := c; }`, `x = 0 /\ failed`},
	} {
		archetypes = append(archetypes, `() variables x = 0, failed = TRUE, q = Append(<<>>, 1), f = (5 :> 1) @@ (6 :> 2), `+
			`g = <<f, f>>, book = [cash |-> 9, paid |-> 5 :> 0]; { l: if (x = 0) { Try(failed); `+c[0]+`; }; assert `+c[1]+`; }`)
	}
	compileAndRun(t, module(edgeDefinitions, "", "", archetypes...), nullSettings).agree(t)
}

// The variables q and v hold values of every kind in turn, so only a run tells whether a statement can use one.
func TestAValueOfTheWrongKindIsContained(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for statement, fitting := range map[string]string{
		`q := Append(q, 1)`: `<<1>>`, `q := q \o v`: `<<1>>`, `q := q \cup v`: `{1}`, `q := q \ v`: `{1}`, `q := Tail(q)`: `<<1>>`,
		`q := (2 :> 1) @@ q`: `5 :> 1`, `q := v @@ q`: `5 :> 1`, `q := q @@ v`: `5 :> 1`, `q := Remove(q, 5)`: `5 :> 1`,
		`q := RemoveAll(q, {5})`: `5 :> 1`, `q := LogAppend(q, 1)`: `NewLog(0)`,
		`if (q) { v := q; }`: `TRUE`, `await q`: `TRUE`, `for (n \in v..q) { v := n; }`: `1`,
	} {
		for _, values := range []string{fitting + `, NULL`, fitting + `, NULL, 1, "a", <<1>>, {1}, 5 :> 1`} {
			archetypes = append(archetypes, `() variables all = <<`+values+`>>, i = 0, q = NULL, v = NULL, failed = FALSE; `+
				`{ l: while (i < Len(all) * Len(all)) { q := all[1 + (i % Len(all))]; v := all[1 + (i \div Len(all))]; `+
				`m: if (i >= 0) { Try(failed); `+statement+`; }; assert i > 1 \/ failed = (i = 1); i := i + 1; } }`)
		}
	}
	slices.Sort(archetypes)
	compileAndRun(t, module(edgeDefinitions, "", "", archetypes...), nullSettings).agree(t)
}

func TestATriedUpdateEditsItsTableInPlace(t *testing.T) {
	t.Parallel()
	for _, update := range []string{
		`[x EXCEPT ![k] = FromInt(ToInt(@) + 1)]`, `[x EXCEPT ![k] = "a", ![k \o k] = @ \o "b"]`,
		`(k :> x[k]) @@ Remove(x, k \o k)`, `x @@ (k :> k)`, `Remove(Remove(x, k), k \o k)`,
	} {
		dir := t.TempDir()
		writeFile(t, filepath.Join(dir, "T.tla"), module("", "", "", `() variables k = FromInt(1), x = k :> k, failed = FALSE; `+
			`{ l: k := k \o k; if (~failed) { Try(failed); x := `+update+`; }; }`))
		emit(t, dir, filepath.Join(dir, "go"))
		if code := must(os.ReadFile(filepath.Join(dir, "go", "designs", "t", "steps.go"))); !regexp.MustCompile(`\tx +data.Table`).Match(code) {
			t.Errorf("with %s, x is no table", update)
		}
	}
}

// A type may tell an operand's value, or that it does not matter. Only running it tells that it has one.
func TestOperandsThatCannotMatterStillFail(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, e := range []string{
		`[<<>> EXCEPT ![f[x]] = 1]`, `[%(<<>>) EXCEPT ![1] = 1]`, `[%(<<1, "a">>) EXCEPT ![3] = 1]`, `[%([a |-> 1]) EXCEPT !.a = 2]`,
		`[<< <<>> >> EXCEPT ![1][f[x]] = 1]`, `Remove(<<>>, f[x])`, `RemoveAll(<<>>, {f[x]})`, `Bucket(<<>>, f[x], 2)`,
		`\E n \in %({}) : n = 1`, `{n \in %({}) : n = 1}`, `{n : n \in %({})}`, `[n \in %({}) |-> 1]`, `\E n \in {f[x]}, m \in {} : n = m`,
		`UNION {%({}), {}}`, `{} \cap %({})`, `%({}) \ seen`, `%({}) \cup seen`, `{} \ %(seen)`, `{} \cap (1..f[x])`, `{} \subseteq DOMAIN %(f)`,
		`{n \in seen : n < 0} \subseteq {f[x]}`, `\E n \in seen, m \in %({}) : n = m`, `\E n \in 1..x, m \in %({}) : n = m`,
		`seen \subseteq %({})`, `seen \subseteq %(seen)`, `(1..x) \subseteq %(seen)`, `seen \subseteq Nat`, `{} \cap DOMAIN %(f)`, `0 \in IF x = 0 THEN {0, f[x]} ELSE seen`,
		`{f[x]} \X {}`, `InOrder(%({}))`, `IsFiniteSet({f[x]})`, `%({}) \in SUBSET seen`, `%({}) = {}`, `f[x] \in DOMAIN <<>>`, `1 \in %({})`, `Cardinality(%({}))`,
		`SubSeq(%(<<>>), 2, 1)`, `%(<<>>) \o s`, `<<>> \o %(<<>>)`, `Append(%(<<>>), 1)`, `SelectSeq(%(<<>>), LAMBDA n : TRUE)`,
		`%(<<>>) @@ f`, `<<>> @@ %(<<>>)`, `%(<<>>) = <<>>`, `Fingerprint(%(<<>>))`, `LogSlice(NewLog(f[x]), 2, 1)`, `IF x = 0 THEN %(<<>>) ELSE s`,
	} {
		e = strings.ReplaceAll(e, "%(", "(CASE x = 1 -> ")
		archetypes = append(archetypes, edgeProcess(fmt.Sprintf(`x := TryOr(Len(ToString(%s)), -1)`, e)),
			edgeProcess(fmt.Sprintf(`with (v = %s) { x := TryOr(Len(ToString(v)), -1); }`, e)))
	}
	compileAndRun(t, module(edgeDefinitions, "", "", archetypes...), nullSettings).agree(t)
}

func TestASetThatIsOnlySearchedFailsAlike(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, c := range [][2]string{
		{`1 \in (1..2) \cup {f[x]}`, "TRUE"}, {`3 \in (1..2) \cup {3, f[x]}`, "fails"}, {`x \in {x} \cup {f[x]}`, "TRUE"},
		{`1 \in {n \in {x, 1} : 1 \div n = 1}`, "TRUE"}, {`0 \in {n \in {x, 1} : 1 \div n = 1}`, "fails"},
		{`1 \in {n \in {0, 1} : 1 \div n = 1}`, "TRUE"}, {`1 \in {n \in x..1 : 1 \div n = 1}`, "TRUE"},
		{`-1 \in seen \cap {f[x]}`, "FALSE"}, {`-1 \notin seen \ {f[x]}`, "TRUE"}, {`-1 \in {f[x]} \cap Nat`, "fails"},
		{`-1 \in Nat \cap {f[x]}`, "FALSE"}, {`f[x] \in {} \cup {}`, "fails"}, {`5 \in DOMAIN f \cup {f[x]}`, "TRUE"},
		{`{x} \subseteq {x} \cup {f[x]}`, "TRUE"}, {`{x, 1} \subseteq {x} \cup {f[x]}`, "fails"},
		{`{x} \in SUBSET ({x} \cup {f[x]})`, "TRUE"}, {`<<x>> \in Seq({x} \cup {f[x]})`, "TRUE"},
		{`<<1, x>> \in {x} \X {f[x]}`, "FALSE"}, {`[a |-> x] \in [a : {x, f[x]}]`, "fails"},
		{`<<x>> \in [{1} -> {x} \cup {f[x]}]`, "TRUE"}, {`1 \in UNION {1..2, {f[x]}}`, "fails"},
		{`x \in IF x = 0 THEN {x} \cup {f[x]} ELSE seen`, "TRUE"}, {`"a" \in {x} \cup {"a"}`, "TRUE"},
		{`LET S == {x} \cup {f[x]} IN x \in S /\ 0 \in S`, "TRUE"}, {`x \in LET S(n) == {n} \cup {f[n]} IN S(x)`, "TRUE"},
		{`In(x, {x} \cup {f[x]})`, "TRUE"}, {`In(x, {x, f[x]})`, "fails"}, {`In(x, Both({n * x : n \in DOMAIN f}, {f[x]}))`, "TRUE"},
		{`1 \in {1 \div n : n \in x..1} \cup seen`, "fails"}, {`x \in Both({x}, {1 \div x})`, "TRUE"},
	} {
		want := map[string]int{"TRUE": 1, "FALSE": 2, "fails": 0}[c[1]]
		archetypes = append(archetypes,
			edgeProcess(fmt.Sprintf(`assert TryOr(IF %s THEN 1 ELSE 2, 0) = %d`, c[0], want)),
			edgeProcess(fmt.Sprintf(`with (v = (%s)) { assert TryOr(IF v THEN 1 ELSE 2, 0) = %d; }`, c[0], want)))
	}
	definitions := edgeDefinitions + "\nIn(m, S) == m \\in S\nBoth(S, U) == S \\cup U\n"
	compileAndRun(t, module(definitions, "", "", archetypes...), nullSettings).agree(t)
}
