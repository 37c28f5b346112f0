package gogen_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const scanOperators = `RECURSIVE Sum(_), SumFrom(_, _), SumOver(_, _), Drain(_, _)
Drain(g, k) == IF k \in DOMAIN g THEN Drain(Remove(g, k), g[k] + 1) ELSE g
Sum(q) == IF q = <<>> THEN 0 ELSE Head(q) + Sum(Tail(q))
SumFrom(q, i) == IF i > Len(q) THEN 0 ELSE q[i] + SumFrom(q, i + 1)
SumOver(g, S) == IF S = {} THEN 0 ELSE LET k == CHOOSE k \in S : TRUE IN g[k] + SumOver(g, S \ {k})
Expire(b, now) == [b EXCEPT !.due = [h \in {x \in DOMAIN b.due : b.due[x] > now} |-> b.due[h]]]
Late(b) == Cardinality({h \in DOMAIN b.due : b.due[h] > 5})
Apply(b, k) == LET live == Expire(b, 0) IN [state |-> [live EXCEPT !.due = (k :> k) @@ @], reply |-> Late(live)]`

// emitScanning compiles a statement beside a step that makes f, s, book.due, jobs and each job's notes grow.
func emitScanning(t *testing.T, statement string) (scans []string, steps string) {
	dir := t.TempDir()
	body := `() variables f = <<>>, s = <<>>, n = 100, book = [due |-> <<>>, limits |-> {100, 200}], jobs = <<>>; {
a: f := (n :> n) @@ f; s := Append(s, n); book.due := (n :> n) @@ @;
   jobs := (n :> [parts |-> {n}, notes |-> <<>>]) @@ jobs;
c: jobs[n].notes := Append(@, n);
b: ` + statement + "; }"
	writeFile(t, filepath.Join(dir, "T.tla"), module(scanOperators, "", "", body))
	built := emit(t, filepath.Join(dir, "T.tla"), filepath.Join(dir, "go"))
	for _, scan := range built.Scans {
		if scan.Line == 0 {
			t.Errorf("%q has no line", scan.Msg)
		}
		scans = append(scans, strings.TrimPrefix(scan.Msg, "this takes longer as "))
	}
	return scans, filepath.Join(dir, "go", strings.TrimPrefix(built.Package, "instep/"), "steps.go")
}

func TestScansAreReportedWithTheirLines(t *testing.T) {
	t.Parallel()
	through := func(names ...string) (scans []string) {
		for _, name := range names {
			scans = append(scans, name+" grows: it goes through all of it")
		}
		return scans
	}
	for statement, want := range map[string][]string{
		`n := Cardinality({k \in DOMAIN f : f[k] > 0})`:                     through("f"),
		`s := SelectSeq(s, LAMBDA x : x > n)`:                               through("s"),
		`f := [k \in DOMAIN f |-> f[k] + 1]`:                                through("f"),
		`n := Sum(s)`:                                                       through("s"),
		`n := SumFrom(s, 1)`:                                                through("s"),
		`await \A i \in 1..Len(s) : s[i] > 0`:                               through("s"),
		`for (i \in 1..Len(s)) { n := n + s[i]; }`:                          through("s"),
		`n := Sum(jobs[n].notes)`:                                           through("jobs[_].notes"),
		`n := SumOver(f, {k \in DOMAIN f : f[k] > n})`:                      through("f", "f"),
		`n := SumOver(f, {k \in DOMAIN f : f[k] = n})`:                      through("f"),
		`with (r = Apply(book, n)) { book := r.state; n := r.reply; }`:      through("book.due", "book.due"),
		`f := (n :> 1) @@ Drain(f, n)`:                                      {"f grows: it copies the parts that it changes, since Drain is recursive"},
		`s := <<n>> \o s`:                                                   {through("s")[0] + ", to change another value"},
		`s := SubSeq(s, 1, n - 1) \o SubSeq(s, n + 1, Len(s))`:              {"s grows: it moves all the items after an index"},
		`n := Cardinality({k \in DOMAIN f : k > n /\ k < 99})`:              nil,
		`n := Sum(SubSeq(s, n, n + 1)) + f[n] + Len(s) + SumFrom(s, n)`:     nil,
		`await \A p \in jobs[n].parts : p > 0`:                              nil,
		`await \A limit \in book.limits : limit # n`:                        nil,
		`await n \in {k \in DOMAIN f : f[k] > 0}`:                           through("f"),
		`n := (IF n > 0 THEN [all |-> s] ELSE [all |-> s, k |-> n]).all[1]`: nil,
	} {
		if scans, _ := emitScanning(t, statement); !slices.Equal(scans, want) {
			t.Errorf("%s gives %q", statement, scans)
		}
	}
}

func TestALoopDoesNotRepeatAnInvariantLoop(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{
		`with (r = Apply(book, n)) { book := r.state; n := r.reply; }`,
		`await \A k \in DOMAIN f : k \in {f[j] + n : j \in DOMAIN f}`,
		`s := SelectSeq(s, LAMBDA x : x > Cardinality({k \in DOMAIN f : f[k] > 0}))`,
		`n := Cardinality({k \in DOMAIN f : LET all == {f[j] : j \in DOMAIN f} IN k \in all \/ k + 1 \in all})`,
	} {
		_, steps := emitScanning(t, statement)
		if nested := nestedLoops(must(parser.ParseFile(token.NewFileSet(), steps, nil, 0)), false); nested > 0 {
			t.Errorf("%s has %d loops in loops", statement, nested)
		}
	}
}

// nestedLoops counts the loops that run in each round of another. One under "if !memo.Ok" runs once.
func nestedLoops(root ast.Node, inLoop bool) (count int) {
	ast.Inspect(root, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.IfStmt:
			not, _ := n.Cond.(*ast.UnaryExpr)
			return not == nil || !strings.Contains(fmt.Sprint(not.X), " Ok}")
		case *ast.RangeStmt:
			if inLoop {
				count++
			}
			count += nestedLoops(n.Body, true)
			return false
		}
		return true
	})
	return count
}
