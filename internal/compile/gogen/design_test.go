package gogen_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/front/diag"

	"instep/runtime/schema"
)

// module makes a design of archetypes, each on a line of its own from line 5 on.
func module(definitions, prelude, globals string, archetypes ...string) string {
	var declared, instances string
	for i, text := range archetypes {
		params, mapping, _ := strings.Cut(text[1:strings.Index(text, ")")], " via ")
		if mapping != "" {
			text, mapping = strings.Replace(text, " via "+mapping, "", 1), " mapping @1 via "+mapping
		}
		declared += fmt.Sprintf("archetype A%d%s\n", i+1, text)
		instances += fmt.Sprintf("process (P%d = %[1]d) == instance A%[1]d(%s)%s;\n", i+1, params, mapping)
	}
	return "---- MODULE T ----\nEXTENDS Integers, Sequences, FiniteSets, TLC, Instep\n" + definitions + "\n(* --mpcal T { " + prelude + "\n" +
		declared + globals + "\n" + instances + "} *)\n====\n"
}

func TestFaultsNameTheirPlace(t *testing.T) {
	t.Parallel()
	cases := []struct{ statement, cause string }{
		{"x := big + 1", "integer overflow"},
		{"x := (0 - big) - 2", "integer overflow"},
		{"x := big * 2", "integer overflow"},
		{"x := Len(s) * 4611686018427387904", "integer overflow"},
		{"for (i \\in big - 1..big - 1) { x := i + Len(s); }", "integer overflow"},
		{"x := 2 ^ (x + 63)", "integer overflow"},
		{"x := 1 \\div x", "division by zero"},
		{"x := 1 % x", "must be positive"},
		{"assert x = 1", "assertion failed"},
		{"x := s[x]", "outside the domain"},
		{"s := SubSeq(s, 1, 4)", "outside the domain"},
		{"s := Tail(Tail(Tail(s)))", "outside the domain"},
		{"a[x] := 1", "outside the domain"},
		{"x := f[x]", "outside the function's domain"},
		{"f[x] := 1", "outside the function's domain"},
		{"x := r.b", "no such field"},
		{"x := unset + 1", "before it has a value"},
		{"x := ToInt(FromInt(x) \\o \"1\")", "not an integer"},
		{"x := CHOOSE i \\in 1..3 : i < x", "no candidate"},
		{"x := CASE x = 1 -> 2", "no arm"},
		{"x := LogAt(LogDrop(LogAppend(NewLog(0), 7), 1), 1)", "outside the domain"},
		{"x := Cardinality({i + 1 : i \\in 1..big})", "too large"},
		{"either { await x = 1; } or { await x = 0 /\\ s[x] = 1; }", "outside the domain"},
		{"with (h = s[9]) { s := <<>>; if (x = 0) { x := h; }; }", "outside the domain"},
	}
	var archetypes []string
	for _, c := range cases {
		archetypes = append(archetypes, "() variables x = 0, big = 9223372036854775807, s = Append(<<1>>, 2), a = [i \\in 1..3 |-> 0], f = (5 :> 1), r = [a |-> 1], unset; "+
			"{ l: "+c.statement+"; m: x := unset + 1; unset := 1; r := [b |-> 1]; }")
	}
	for i, o := range compileAndRun(t, module("", "", "", archetypes...)).outcomes {
		if want := fmt.Sprintf("T.tla:%d:", 5+i); !strings.HasPrefix(o.Fault, want) || !strings.Contains(o.Fault, cases[i].cause) || !strings.Contains(o.Fault, "step l") {
			t.Errorf("%s: the fault is %q, not %q at %s", cases[i].statement, o.Fault, cases[i].cause, want)
		}
	}
}

func TestAFaultNamesItsOwnLineAmongInlinedOperators(t *testing.T) {
	t.Parallel()
	const definitions = `Reply(kind, n) == [kind |-> kind, n |-> n, text |-> ""]
Number(n) == Reply("int", n)
Twice(n) == 2 * n
Debit(op, amount) ==
    CASE op = 0 -> Number(5 - ToInt(amount))
      [] op = 1 -> Number(Twice(ToInt(amount)))
      [] OTHER -> IF op > 0
                     /\ ToInt(amount) > 0 THEN Number(1) ELSE Number(2)`
	cases := []struct{ op, amount, want string }{
		{"0", "1.50", "T.tla:7:"}, {"1", "9223372036854775807", "T.tla:5:"}, {"2", "x", "T.tla:10:"},
	}
	var archetypes []string
	for _, c := range cases {
		archetypes = append(archetypes, fmt.Sprintf("() variables op = %s, amount = %q \\o \"\", r; { l: r := Debit(op, amount); }", c.op, c.amount))
	}
	for i, o := range compileAndRun(t, module(definitions, "", "", archetypes...)).outcomes {
		if !strings.HasPrefix(o.Fault, cases[i].want) {
			t.Errorf("the fault is %q, not at %s", o.Fault, cases[i].want)
		}
	}
}

func TestEndlessRecursionIsAFault(t *testing.T) {
	t.Parallel()
	const definitions = `RECURSIVE Up(_), Ping(_), Pong(_), Wide(_, _), Fold(_, _, _), Sum(_)  Up(n) == IF n < 0 THEN 0 ELSE 1 + Up(n + 1)  ` +
		`Ping(n) == IF n < 0 THEN 0 ELSE Pong(n + 1)  Hop(n) == Ping(n)  Pong(n) == Hop(n) + 1  Start(n) == Up(n)  ` +
		`Wide(a, n) == IF n < 0 THEN a ELSE [Wide([a EXCEPT ![1][1] = n], n + 1) EXCEPT ![2][2] = n]  ` +
		`Fold(f, n, sum) == IF n = 0 THEN sum ELSE Fold(f, n - 1, sum + f[1])  Sum(n) == IF n = 0 THEN 0 ELSE n + Sum(n - 1)`
	endless := []string{
		"Up(x)", "Start(x)", "Ping(x)", "Wide([i \\in 1..30 |-> [j \\in 1..4 |-> x]], x)[1][1]", "Fold(<<1>>, x - 1, 0)",
		"LET RECURSIVE Down(_) Down(n) == IF n > 0 THEN 0 ELSE x + Down(n - 1) IN Down(x)", "LET f[n \\in Int] == IF n > 0 THEN 0 ELSE x + f[n - 1] IN f[x]",
	}
	var archetypes []string
	for _, e := range append(endless, "Sum(x + 500000)") {
		archetypes = append(archetypes, "() variables x = 0; { l: x := "+e+"; }")
	}
	for i, o := range compileAndRun(t, module(definitions, "", "", archetypes...)).outcomes {
		if i == len(endless) && o.Fault != "" {
			t.Errorf("deep recursion that ends gives %q", o.Fault)
		} else if i < len(endless) && (!strings.HasPrefix(o.Fault, "T.tla:") || !strings.Contains(o.Fault, "recursion is more than")) {
			t.Errorf("%s gives %q", endless[i], o.Fault)
		}
	}
}

func TestFeaturesAgreeWithTheEvaluator(t *testing.T) {
	t.Parallel()
	const durable = " (* @durable *) "
	c := compileAndRun(t, module(
		"RECURSIVE Even(_), Odd(_)  Even(n) == n = 0 \\/ Odd(n - 1)  Odd(n) == n # 0 /\\ Even(n - 1)  fact[n \\in 0..9] == IF n = 0 THEN 1 ELSE n * fact[n - 1]",
		"mapping macro Counter { read { $variable := $variable + 1; if ($variable % 2 = 0) { yield \"even\"; } else { yield $variable; }; } write { yield $variable + $value; } }"+
			" procedure Sum(k, ref total) variables half = 0; { p: if (k > 0) { half := k \\div 2; call Sum(k - 1, ref total); q: total := total + k + half; }; r: return; }",
		"variables counter = 0, sums = 0,\n history = <<>>; (* @ghost *)",
		// A design's own macro on a node's state.
		"(ref counter via Counter) variables seen = <<>>;"+durable+"{ l: while (Len(seen) < 5) { seen := Append(seen, counter); counter := 2; } }",
		// Procedures and their stack.
		"(ref sums) variables out = 0;"+durable+"{ l: call Sum(4, ref sums); m: out := sums; }",
		// Ghosts leave no trace.
		"(ref history) variables x = 0;"+durable+"{ l: with (n = Len(history)) { history := Append(history, n); if (n > 0) { history := <<>>; }; assert n >= 0; }; x := 1; }",
		// Recursion of several kinds.
		"() variables x = 7, y = <<>>;"+durable+"{ l: y := <<Even(x), Odd(x), fact[x], fact, [i, j \\in 1..2 |-> i - j][1, 2], {a + b : <<a, b>> \\in {1, x} \\X {5}}, Permutations({1, x})>>; }",
		// Values that nest without limit, and names that are Go's.
		"() variables type = 0,"+durable+"n = 0, len = [func |-> 1, shape |-> 2, Shape |-> 3];"+durable+
			"{ range: while (n < 30) { with (tx = n, data = len.func) { type := <<type, tx + data>>; len.Shape := len.shape + tx; }; n := n + 1; } }",
		// The arithmetic at the edges.
		"() variables min = -9223372036854775807 - 1, y = <<>>;"+durable+
			"{ l: y := <<min \\div 2, (min + 1) \\div (-1), min % 7, (-7) \\div 2, AddFits(min, -1), IsInt(FromInt(min)), IsInt(\"-0\"), IsInt(\"+1\"), IsInt(\"01\"), IsInt(\"9223372036854775808\")>>; print y; }",
		// A name may point into a queue only while no way has edited that.
		"() variables q = Append(Append(Append(<<>>, [c |-> [a |-> 1, b |-> 2]]), [c |-> [a |-> 3, b |-> 4]]), [c |-> [a |-> 5, b |-> 6]]),"+
			" spare = [a |-> 7, b |-> 8], y = <<>>;"+durable+"{ l: for (i \\in 1..3) { with (c = IF i # 2 THEN Head(q).c ELSE spare) {"+
			" if (i = 1) { y := Append(y, c.a); q := Tail(q); } else { spare.a := 9; y := Append(y, c.a); }; }; };"+
			" m: with (c = IF y[1] = 1 THEN Head(q).c ELSE spare) { if (c.a = 3) { q[1].c.b := 0; }; y := Append(y, c.b); }; }",
		// Neither a name nor another variable sees an edit inside a container's item.
		"() variables a = <<>>, b = <<>>, c = <<>>, d = <<>>;"+durable+"{ l: a := (100 :> {100}) @@ a; a[100] := a[100] \\cup {200}; b := a; a[100] := a[100] \\cup {300};"+
			" c := Append(c, 1); with (old = c) { c[1] := 2; d := old; }; }",
		// A guard stays behind the assignment that it depends on.
		"() variables x = 0;"+durable+"{ l: x := 1; await x = 1; }",
		// An edit reaches through a variable that began without a value.
		"() variables x;"+durable+"{ l: x := [i \\in 1..2 |-> IF i = 1 THEN [a |-> 1] ELSE [b |-> 2]]; x[2].b := 3; }",
		// A slice of a log outlives edits of the log.
		"() variables log = NewLog(0), kept = <<>>;"+durable+"{ l: log := LogConcat(log, <<1, 2, 3>>); kept := LogSlice(log, 1, 2); log := LogDrop(log, 2); }",
		// A record that is read where it lies in a queue outlives its removal, also under another name.
		"() variables q = <<>>, x = 0;"+durable+"{ l: q := Append(Append(Append(q, [a |-> 1, b |-> 2]), [a |-> 3, b |-> 4]), [a |-> 5, b |-> 6]);"+
			" m: with (h = Head(q)) { x := h.a; q := Tail(q); }; n: with (h = Head(q), b = h.b) { x := x + h.a; q := Tail(q); x := x + b; };"+
			" o: with (h = Head(q)) { if (h.a = 5) { q[1].b := 9; x := x + h.b; }; }; }",
	))
	c.agree(t)
	if want := "<<-4611686018427387904, 9223372036854775807, 6, -4, FALSE, TRUE, FALSE, FALSE, FALSE, FALSE>>"; !slices.Equal(c.outcomes[5].Printed, []string{want}) {
		t.Errorf("printed %q, not %s", c.outcomes[5].Printed, want)
	}
	if slices.ContainsFunc(c.result.Schema.Roles[2].Vars, func(v schema.Var) bool { return v.Name == "history" }) {
		t.Error("a ghost is part of a node's state")
	}
}

func TestLoopsThatChangeNothingSleep(t *testing.T) {
	t.Parallel()
	c := compileAndRun(t, module("", "", "",
		"() variables x = 0; { l: while (TRUE) { x := 1; } }",
		"() variables s = {}; { l: while (TRUE) { either { skip; } or { s := s \\cup {1}; } or { s := s \\ {2}; } } }",
		"() variables s = {}, q = <<>>; { k: q := Append(q, 1); l: while (TRUE) { s := s \\cup {100}; q := <<>>; } }",
	))
	for i, o := range c.outcomes {
		if o.Fault != "" || len(o.Recording) > 64 {
			t.Errorf("process %d recorded %d bytes; fault %q", i+1, len(o.Recording), o.Fault)
		}
	}
}

func TestOutputDependsOnlyOnTheDesign(t *testing.T) {
	t.Parallel()
	var outputs [2][]byte
	for i := range outputs {
		dir := t.TempDir()
		writeFile(t, filepath.Join(dir, "T.tla"), randomDesign(99, 0))
		writeFile(t, filepath.Join(dir, "instep.toml"), nullSettings)
		emit(t, filepath.Join(dir, "T.tla"), filepath.Join(dir, "go"))
		for _, name := range must(filepath.Glob(filepath.Join(dir, "go", "designs", "t", "*"))) {
			outputs[i] = append(outputs[i], must(os.ReadFile(name))...)
		}
	}
	if len(outputs[0]) == 0 || !bytes.Equal(outputs[0], outputs[1]) {
		t.Error("two builds in different folders differ")
	}
}

// A fold is usually a LET around a recursive operator. One inside another is no recursive call of the outer one.
func TestFoldsNest(t *testing.T) {
	t.Parallel()
	const definitions = `
Fold(op(_, _), base, S) == LET f[s \in SUBSET S] == IF s = {} THEN base ELSE LET x == CHOOSE x \in s : TRUE IN op(x, f[s \ {x}]) IN f[S]
FoldSeq(op(_, _), base, s) == LET RECURSIVE go(_, _)  go(i, acc) == IF i > Len(s) THEN acc ELSE go(i + 1, op(acc, s[i])) IN go(1, base)
Map(op(_), s) == [i \in DOMAIN s |-> op(s[i])]
RECURSIVE Leaves(_)  Leaves(tree) == IF tree = <<>> THEN 1 ELSE FoldSeq(+, 0, Map(Leaves, tree))`
	prints(t, definitions, [][2]string{
		{`Fold(LAMBDA s, sum : Fold(+, 0, s) + sum, 0, {{1, n}, {2}})`, "6"},
		{`Fold(+, Fold(+, 0, {100, 200}), {1, n})`, "304"},
		{`FoldSeq(LAMBDA sum, s : sum + FoldSeq(+, 0, s), 0, <<<<1, 2>>, <<n>>>>)`, "6"},
		{`FoldSeq(+, 0, FoldSeq(LAMBDA s, x : Append(s, 2 * x), <<>>, <<1, n>>))`, "8"},
		{`Leaves([i \in 1..n |-> <<<<>>, <<>>>>])`, "6"},
	})
}

// An infinite set is never taken for an empty one, however it is written.
func TestInfiniteSets(t *testing.T) {
	t.Parallel()
	prints(t, `Above(k) == {i \in Int : i > k}  square[i \in Nat] == i * i  At(f, k) == f[k]`, [][2]string{
		{`(Nat \ {0}) \cap {0, n}`, "{3}"},
		{`{0, n} \ (Nat \ {0})`, "{0}"},
		{`Above(n - 2) \cap {0, n}`, "{3}"},
		{`({1} \X Nat) \cap {<<1, n>>, <<2, n>>}`, "{<<1, 3>>}"},
		{`([a : {1}, b : Nat] \cup [c : Nat]) \cap {[a |-> 1, b |-> n], [c |-> -n]}`, "{[a |-> 1, b |-> 3]}"},
		{`(IF n = 3 THEN Nat ELSE Int) \cap {n, -n}`, "{3}"},
		{`0; with (P = Nat \ {0}, Q = {1} \X Nat) { assert n \in P /\ <<1, n>> \in Q }`, "0"},
		{`<<n \in UNION {{-1}, Nat}, -n \in UNION {{-1}, Nat}>>`, "<<TRUE, FALSE>>"},
		{`{k \in 1..5 : [a |-> k, b |-> n] \in UNION {[a : {i}, b : Nat] : i \in 2..n}}`, "{2, 3}"},
		{`At(square, n)`, "9"},
	})
}

// A variable keeps its declared type through an edit that cannot be made in that type.
func TestEditsOfDeclaredTypes(t *testing.T) {
	t.Parallel()
	var archetypes []string
	for _, c := range [][3]string{
		{`{a: Int, b: Bytes}`, `[a |-> 1, b |-> "s"]`, `x := [b |-> "t"] @@ x; x := ("a" :> n) @@ x`},
		{`{a: Int, b: Int} | {a: Int}`, `[a |-> 1, b |-> 2]`, `x := Remove(x, "b")`},
		{`Seq({a: Int, b: Int})`, `<<[a |-> 1, b |-> 2]>>`, `x[1] := [b |-> n] @@ x[1]`},
		{`Int -> Int`, `<<1, 2>>`, `x := Append(x, n); x := Tail(x); x := x \o <<1>>; x := SubSeq(x, 1, 2)`},
		{`{base: Int, items: Seq(Int)}`, `[base |-> 0, items |-> <<>>]`, `x := LogAppend(x, n)`},
		{`<<Int, Int>>`, `<<1, 2>>`, `x[n - 1] := 5`},
	} {
		archetypes = append(archetypes, fmt.Sprintf("() variables n = 3,\n(* @type: %s; *) x = %s; (* @durable *)\n{ l: %s; }", c[0], c[1], c[2]))
	}
	compileAndRun(t, module("", "", "", archetypes...)).agree(t)
}

// prints requires that each expression, in which n is 3, is compiled to code that prints the text beside it.
func prints(t *testing.T, definitions string, cases [][2]string) {
	t.Helper()
	var archetypes []string
	for _, c := range cases {
		archetypes = append(archetypes, "() variables n = 3; { l: print "+c[0]+"; }")
	}
	for i, o := range compileAndRun(t, module(definitions, "", "", archetypes...)).outcomes {
		if !slices.Equal(o.Printed, cases[i][1:]) {
			t.Errorf("%s is %v (%s), not %s", cases[i][0], o.Printed, o.Fault, cases[i][1])
		}
	}
}

func TestACopiedEditIsNoted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, "T.tla"), module("", "", "", "() variables f = (100 :> 1), k = 200; { l: print f @@ (k :> 2); }"))
	if notes := emit(t, filepath.Join(dir, "T.tla"), filepath.Join(dir, "go")).Notes; !slices.ContainsFunc(notes, func(n diag.Note) bool { return n.Msg == "f is edited in a copy here" }) {
		t.Errorf("the notes are %+v", notes)
	}
}

func TestAGhostCrossesACutInADefinition(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, "T.tla"), module("", "define { Next1 == steps + 1 }", "variables steps = 0; (* @ghost *)",
		"(ref steps) { l: with (n = Next1) { Cut(); steps := n; } }"))
	emit(t, filepath.Join(dir, "T.tla"), filepath.Join(dir, "go"))
}

// Nodes share nothing through a global that they use at self, however that is written, or beside a ghost.
func TestOwnPartsOfAGlobal(t *testing.T) {
	t.Parallel()
	const archetype = "(ref g[_], ref gh) variables x = 0; (* @durable *)\n{ l: g[self] := self; x := Part(self); " +
		"m: x := x + Part(self) + (LET part(i) == g[i] IN part(self)); assert g[1] + g[2] >= gh; }"
	compileAndRun(t, module("", "define { Part(i) == g[i] }", "variables g = [i \\in 1..2 |-> 7],\n gh = 0; (* @ghost *)", archetype, archetype)).agree(t)
}
