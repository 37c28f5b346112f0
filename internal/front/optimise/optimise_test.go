package optimise_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/optimise"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/trace/replay"
	"instep/runtime/digest"
)

// The random designs of package gogen, and the walk of package eval, compare this pass with the design as it is written.

// load gives a design whose one step has these statements.
func load(t *testing.T, statements string) (*ir.Design, *ir.Step) {
	t.Helper()
	return loadText(t, `---- MODULE T ----
EXTENDS Integers, Sequences, TLC, Instep
Put(f, k, v) == (k :> v) @@ f
Apply(f, k) == [state |-> Put(f, k, f[k] + 1), reply |-> f[k]]
RECURSIVE PushAll(_, _)
PushAll(s, xs) == IF xs = <<>> THEN s ELSE PushAll(Append(s, Head(xs)), Tail(xs))
(* --mpcal T { archetype A() variables t = 7 :> 1, s = <<1, 2>>, k = 7; { l: `+statements+`; }
process (P = 1) == instance A(); } *)
====`)
}

func loadText(t *testing.T, text string) (*ir.Design, *ir.Step) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "T.tla")
	if err := os.WriteFile(file, []byte(text), 0o666); err != nil {
		t.Fatal(err)
	}
	design, err := lower.Load(lower.Options{Module: file})
	if err != nil {
		t.Fatal(err)
	}
	return design, design.Processes[0].Steps[0]
}

func assignments(body []ir.Stmt) (all []*ir.Assign) {
	ir.WalkStmts(body, func(s ir.Stmt) {
		if s, ok := s.(*ir.Assign); ok {
			all = append(all, s)
		}
	})
	return all
}

func run(t *testing.T, design *ir.Design, step *ir.Step, asWritten bool) (*replay.Node, *eval.Error) {
	t.Helper()
	n, err := replay.New(design).Node(design.Processes, []value.Value{value.Int(1)}, step.Process.Locals, nil)
	if err != nil {
		t.Fatal(err)
	}
	n.AsWritten = asWritten
	failure, _ := n.Try(func() { n.Step(step).Run() })
	return n, failure
}

func TestSpellingsBecomeEdits(t *testing.T) {
	for statements, want := range map[string][]ir.Edit{
		`t := Put(t, k, 2)`: {ir.EditPut},
		`with (r = Apply(t, k)) { t := r.state; k := r.reply; }`: {ir.EditPut, ir.EditSet},
		`s := SubSeq(s, 1, 1) \o <<k>>`:                          {ir.EditSubSeq, ir.EditConcat},
		`t := [x \in DOMAIN t \ {k} |-> t[x]]`:                   {ir.EditRemoveAll},
		`t := LET u == t IN u`:                                   nil,
	} {
		design, step := load(t, statements)
		var got []ir.Edit
		for _, s := range assignments(optimise.Step(step).Fast) {
			got = append(got, s.Edit)
		}
		if _, err := run(t, design, step, false); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s makes the edits %v, with error %v", statements, got, err)
		}
	}
}

func TestAStepOfEditsIsLeftAlone(t *testing.T) {
	_, step := load(t, `t := (k :> 2) @@ t; s := Append(s, k); k := IF k > 0 THEN k ELSE 1`)
	if rewritten := optimise.Step(step); rewritten.Audited != nil || &rewritten.Fast[0] != &step.Body[0] {
		t.Error("the step was rewritten")
	}
}

// successorError runs the step in the model checker's way.
func successorError(design *ir.Design) (err error) {
	m := eval.New(design).Machine()
	initErr := m.Init(func(s eval.State) bool {
		err = m.Action(eval.Term{Expr: design.Model.Next}).Successors(s.Clone(), func(eval.State) bool { return true })
		return false
	})
	return errors.Join(initErr, err)
}

func TestTheAuditCatchesAWrongEditAndAWrongOperand(t *testing.T) {
	three := &ir.Expr{Op: ir.OpInt, Int: 3}
	for name, spoil := range map[string]func(edit, reply *ir.Assign){
		"edit": func(edit, _ *ir.Assign) {
			edit.Args[1] = three
			edit.Value.Args[0].Args[1] = three
		},
		"operand": func(_, reply *ir.Assign) { *reply.Value.Args[1] = *three },
	} {
		design, step := load(t, `with (r = Apply(t, k)) { t := r.state; k := r.reply; }`)
		step.Body = optimise.Step(step).Audited
		if err := successorError(design); err != nil {
			t.Fatal(err)
		}
		all := assignments(step.Body)
		spoil(all[0], all[len(all)-1])
		_, replayed := run(t, design, step, true)
		for _, err := range []error{replayed, successorError(design)} {
			if !strings.Contains(fmt.Sprint(err), "rewritten this wrongly") {
				t.Errorf("a wrong %s gives the error %v", name, err)
			}
		}
	}
}

// In the model, as in TLC, such an assignment changes nothing, and its right side is not evaluated.
func TestTheAuditLetsAPathLeaveTheDomain(t *testing.T) {
	design, step := load(t, `t[8] := Put(t[8], k, 2)`)
	step.Body = optimise.Step(step).Audited
	if err := successorError(design); step.Body == nil || err != nil {
		t.Errorf("the error is %v", err)
	}
}

func TestReplayFollowsALoopThatIsTooDeepAsARecursion(t *testing.T) {
	design, step := load(t, `s := PushAll(s, [i \in 1..30000 |-> k])`)
	if n, err := run(t, design, step, false); err != nil || n.Slots[2].Value.Len() != 30002 {
		t.Errorf("the error is %v", err)
	}
}

// Recordings of formats 1 and 2 have the digest of the whole new value.
func TestOldRecordingsAreReplayedAsWritten(t *testing.T) {
	design, step := load(t, `t := Put(t, k, 2)`)
	whole := digest.EmptyFunc + digest.Entry(digest.Int(7), digest.Int(2))
	want := digest.Mix(digest.Mix(digest.Mix(0, digest.Edit("t", uint8(ir.EditSet))), whole), digest.String("Done"))
	if n, err := run(t, design, step, true); err != nil || n.Chain != want {
		t.Errorf("the chain is %x, not %x; error %v", n.Chain, want, err)
	}
}

// Release 0.3.0 made edits of a step for which it had too little fuel. Their digests prove no fault of the run.
func TestAHalfRewrittenStepIsALimitOfReplay(t *testing.T) {
	const bill = "../../../e2e/testdata/bill/bill.tla"
	design, err := lower.Load(lower.Options{Module: bill, Constants: map[string]string{"Accounts": "1"}})
	if err != nil {
		t.Fatal(err)
	}
	server := design.Processes[0]
	n, err := replay.New(design).Node(design.Processes[:1], []value.Value{value.Int(1)}, server.Locals, nil)
	if err != nil {
		t.Fatal(err)
	}
	n.HalfRewritten = true
	if failure, _ := n.Try(func() { n.Step(server.Steps[0]).Run() }); failure == nil || !failure.Limit {
		t.Errorf("the error is %v", failure)
	}
}

// Replay computes a LET's definition once, and anything else in a loop in each round.
func TestALoopDoesNotFilterADomainInEachRound(t *testing.T) {
	_, step := loadText(t, `---- MODULE T ----
EXTENDS Integers, FiniteSets, TLC
Expire(b) == [b EXCEPT !.due = [h \in {x \in DOMAIN b.due : b.due[x] > 0} |-> b.due[h]]]
Late(b) == Cardinality({h \in DOMAIN b.due : b.due[h] > 5})
Apply(b, k) == LET live == Expire(b) IN [state |-> [live EXCEPT !.due = (k :> k) @@ @], reply |-> Late(live)]
(* --mpcal T { archetype A() variables book = [due |-> 7 :> 1], k = 7; {
l: with (r = Apply(book, k)) { book := r.state; k := r.reply; }; }
process (P = 1) == instance A(); } *)
====`)
	loops := 0
	isLoop := func(e *ir.Expr) bool { return e.Op == ir.OpFilter }
	ir.WalkStmts(optimise.Step(step).Fast, func(s ir.Stmt) {
		ir.Reach(func(e *ir.Expr) {
			if !isLoop(e) {
				return
			}
			loops++
			ir.Walk(e.Args[0], func(inner *ir.Expr) bool {
				if isLoop(inner) {
					t.Errorf("the filter at %v has another in its condition", e.Pos)
				}
				return true
			})
		}, ir.Operands(s)...)
	})
	if loops == 0 {
		t.Error("the step has no filter")
	}
}

func TestBothFormsMakeTheSameEditsAfterAnAssignmentThatChangesNothing(t *testing.T) {
	_, step := load(t, `with (after = Put(t, k, 2)) { if (k > 50) { t := LET u == t IN u; }; t := after; }`)
	forms := optimise.Step(step)
	fast := assignments(forms.Fast)
	// Each audit ends with the assignment as it is written, for a path outside the domain.
	audited := assignments(forms.Audited)
	if got := audited[len(audited)-2].Edit; len(fast) != 1 || fast[0].Edit != ir.EditPut || got != ir.EditPut {
		t.Errorf("the fast form has %d edits, and the audited form ends with %v", len(fast), got)
	}
}
