package optimise_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"instep/internal/front/ir"
	"instep/internal/front/optimise"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/trace/replay"
)

var chains = flag.Uint64("chains", 120, "the number of random chains of updates")

// Patterns of rules that update the record a, and of their parts. None can fail.
var patterns = map[string][]string{
	"RULE": {
		`[a EXCEPT !.FIELD = NUMBER]`,
		`[a EXCEPT !.FIELD = (@ + NUMBER) % 97, !.FIELD = NUMBER]`,
		`IF TEST THEN RULE ELSE a`,
		`CASE TEST -> a [] OTHER -> RULE`,
		`LET b == [a EXCEPT !.FIELD = NUMBER] IN [b EXCEPT !.FIELD = (b.FIELD + a.FIELD) % 97]`,
		`[x |-> NUMBER, y |-> a.x, z |-> a.z, f |-> a.f, s |-> a.s, q |-> a.q]`,
		`("FIELD" :> NUMBER) @@ a`,
		`[a EXCEPT !.f = (KEY :> NUMBER) @@ @]`,
		`[a EXCEPT !.f = @ @@ (KEY :> NUMBER)]`,
		`[a EXCEPT !.f = Remove(@, KEY)]`,
		`[a EXCEPT !.f = [@ EXCEPT ![KEY] = (@ + 1) % 97]]`,
		`[a EXCEPT !.f = [i \in DOMAIN a.f |-> IF i = KEY THEN NUMBER ELSE a.f[i]]]`,
		`[a EXCEPT !.f = [i \in DOMAIN a.f \ {KEY} |-> a.f[i]]]`,
		`[a EXCEPT !.s = @ \cup {KEY}]`,
		`[a EXCEPT !.s = {i \in @ : i # KEY}]`,
		`[a EXCEPT !.q = Append(@, NUMBER)]`,
		`IF a.q = <<>> THEN a ELSE [a EXCEPT !.q = Tail(@), !.FIELD = Head(a.q)]`,
	},
	"NUMBER": {
		`0`, `n`, `a.FIELD`, `a.FIELD`, `((a.FIELD + a.FIELD) % 97)`, `Len(a.q)`, `At(a.f, KEY)`, `At(a.q, KEY)`,
	},
	"TEST":  {`a.FIELD >= a.FIELD`, `a.FIELD = a.FIELD`, `n % 2 = 0`, `KEY \in a.s`, `KEY \notin DOMAIN a.f`},
	"KEY":   {`1`, `2`, `(n % 4)`, `(a.FIELD % 4)`},
	"FIELD": {`x`, `y`, `z`},
	"STEP": {
		`v := All(v, n)`,
		`w[n % 2] := All(w[n % 2], n); out := w[1].FIELD`,
		`with (r = All(v, n)) { v := r; out := r.FIELD + At(r.f, 1) + Len(r.q); }`,
		`with (r = All(v, n), u = Rule0(r, n + 1)) { if (u.x > r.y) { v := u; } else { v := r; }; out := u.FIELD + r.FIELD; }`,
	},
}

var placeholder = regexp.MustCompile(`RULE|NUMBER|TEST|KEY|FIELD|STEP`)

func expand(random *rand.Rand, text string) string {
	return placeholder.ReplaceAllStringFunc(text, func(name string) string {
		return expand(random, patterns[name][random.IntN(len(patterns[name]))])
	})
}

// chainDesign applies up to twelve rules, each to the result of the one before.
func chainDesign(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	var rules strings.Builder
	all := "a"
	for i := range 1 + random.IntN(12) {
		fmt.Fprintf(&rules, "Rule%d(a, n) == %s\n", i, expand(random, "RULE"))
		all = fmt.Sprintf("Rule%d(%s, n)", i, all)
	}
	return fmt.Sprintf(`---- MODULE T ----
EXTENDS Integers, Sequences, TLC, Instep
At(f, k) == IF k \in DOMAIN f THEN f[k] ELSE 5
Start == [x |-> 3, y |-> 11, z |-> 29, f |-> 0 :> 7 @@ 2 :> 8, s |-> {1}, q |-> <<4>>]
%sAll(a, n) == %s
(* --mpcal T { archetype A() variables v = Start, w = [i \in 0..1 |-> Start], n = 1, out = 0;
{ l: while (TRUE) { n := (n * 31 + 7) %% 89; %s; }; }
process (P = 1) == instance A(); } *)
====`, &rules, all, expand(random, "STEP"))
}

// states gives those after each of some steps of the design as it is written.
func states(t *testing.T, design *ir.Design, steps int) (after []eval.State) {
	m := eval.New(design).Machine()
	var state eval.State
	keep := func(s eval.State) bool {
		state = s.Clone()
		return false
	}
	err := m.Init(keep)
	next := m.Action(eval.Term{Expr: design.Model.Next})
	for len(after) < steps && err == nil {
		err = next.Successors(state, keep)
		after = append(after, state)
	}
	if err != nil {
		t.Fatal(err)
	}
	return after
}

// follow runs one form of a step, and requires the given states. It gives the digest of the edits.
func follow(design *ir.Design, step *ir.Step, body []ir.Stmt, want []eval.State) (chain uint64, err error) {
	n, err := replay.New(design).Node(design.Processes, []value.Value{value.Int(1)}, step.Process.Locals, nil)
	if err != nil {
		return 0, err
	}
	n.AsWritten = true
	defer func(written []ir.Stmt) { step.Body = written }(step.Body)
	step.Body = body
	r := n.Step(step)
	for i, state := range want {
		if err, _ := n.Try(func() { r.Run() }); err != nil {
			return 0, err
		}
		for _, slot := range n.Slots[1:] {
			expected := state[slot.Var.Index]
			if slot.Var.PerSelf {
				expected = expected.Items()[0]
			}
			if !value.Equal(slot.Value, expected) {
				return 0, fmt.Errorf("after step %d, %s is %v and not %v", i+1, slot.Var.Short, slot.Value, expected)
			}
		}
	}
	return n.Chain, nil
}

// However little fuel there is, a step means what it did. It is left as it was written, or rewritten as with any more fuel.
func TestRandomChainsOfUpdatesWithLittleFuel(t *testing.T) {
	var left, rewritten int
	for seed := range *chains {
		text := chainDesign(seed)
		design, step := loadText(t, text)
		want := states(t, design, 20)
		edits := map[uint64]bool{}
		for fuel := int(seed % 7); fuel < 4000; fuel += 7 + fuel {
			forms := optimise.WithFuel(step, fuel)
			if forms.Audited == nil {
				left++
				if &forms.Fast[0] != &step.Body[0] {
					t.Fatalf("seed %d, fuel %d: the step is changed, and has no audit", seed, fuel)
				}
				continue
			}
			rewritten++
			for _, body := range [][]ir.Stmt{forms.Fast, forms.Audited} {
				chain, err := follow(design, step, body, want)
				edits[chain] = true
				if err != nil || len(edits) > 1 {
					t.Fatalf("seed %d, fuel %d: %d kinds of edits, error %v, in\n%s", seed, fuel, len(edits), err, text)
				}
			}
		}
	}
	if t.Logf("%d left, %d rewritten", left, rewritten); min(left, rewritten) < int(*chains) {
		t.Error("the fuel does not divide the chains")
	}
}
