package lower

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"instep/internal/front/ir"
	"instep/internal/model/eval"
)

// randomBlock gives statements that may fail, set a flag, and begin blocks of their own. They keep the sum of a and b.
func randomBlock(r *rand.Rand, depth int) string {
	pick := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	number := func() string { return pick("1", "x", "x - 1", `2 \div x`, "f[x]", "a") }
	flag := func() string { return pick("failed", "other", "other", "third") }
	var block strings.Builder
	for range 1 + r.IntN(3) {
		switch r.IntN(5 + 4*min(depth, 1)) {
		case 0:
			block.WriteString("x := " + number())
		case 1:
			block.WriteString("f := (1 :> " + number() + ") @@ f")
		case 2:
			block.WriteString("a := a - 1 || b := b + 1 + 0 * (" + number() + ")")
		case 3:
			block.WriteString(pick("assert ", flag()+" := ") + number() + " # 1")
		case 4:
			block.WriteString("with (n = " + number() + ") { x := 2; if (a < 0) { x := n } }")
		case 5:
			fmt.Fprintf(&block, "if (%s > 0) { %s } else { %s }", number(), randomBlock(r, depth-1), randomBlock(r, depth-1))
		case 6:
			fmt.Fprintf(&block, `for (i%d \in 1..2) { %s }`, depth, randomBlock(r, depth-1))
		case 7:
			fmt.Fprintf(&block, "if (a < 9) { Try(%s); %s }", flag(), randomBlock(r, depth-1))
		case 8:
			fmt.Fprintf(&block, "if (a < 9) { Confine(f, {2}, %s); %s }", flag(), randomBlock(r, depth-1))
		}
		block.WriteString("; ")
	}
	return block.String()
}

const stepFails = "fails"

// firstSteps gives the state after a design's first step from each of its initial states, or stepFails, or "" if it waits.
func firstSteps(t *testing.T, d *ir.Design) (after []string) {
	t.Helper()
	m := eval.New(d).Machine()
	var starts []eval.State
	if err := m.Init(func(s eval.State) bool { starts = append(starts, s.Clone()); return true }); err != nil {
		t.Fatal(err)
	}
	next := m.Action(eval.Term{Expr: d.Model.Next})
	for _, start := range starts {
		var text string
		if next.Successors(start, func(s eval.State) bool { text += fmt.Sprint(s); return true }) != nil {
			text = stepFails
		}
		after = append(after, text)
	}
	return after
}

// Only nodes have the tests of Try, and verify shares them. So nothing else holds them against the model.
func TestTryChangesOnlyTheStepsThatWouldFail(t *testing.T) {
	var compared, contained int
	for seed := range uint64(150) {
		block := randomBlock(rand.New(rand.NewPCG(seed, 0)), 2)
		opts, _ := writeChunk(t, `(* --mpcal M { variables x \in 0..3, a = 0, b = 0, f = <<1, 0>>, failed = FALSE, other = FALSE, third = FALSE;
			process (P = 1) { l: if (a = 0) { Try(failed); `+block+` }; assert a + b = 0 } } *)`+"\n")
		model, _ := Load(opts)
		opts.Contain = true
		nodes, err := Load(opts)
		if err != nil && strings.Contains(err.Error(), "this may set") {
			continue
		} else if err != nil || model == nil {
			t.Fatalf("%s gives %v", block, err)
		}
		want, got := firstSteps(t, model), firstSteps(t, nodes)
		for i := range want {
			if want[i] == stepFails {
				contained++
			} else if compared++; got[i] != want[i] {
				t.Errorf("%s gives %s on a node, and %s in the model", block, got[i], want[i])
			}
		}
		if slices.Contains(got, stepFails) || slices.Contains(got, "") {
			t.Errorf("%s stops a node, or loses a part of the sum", block)
		}
	}
	if compared < 100 || contained < 100 {
		t.Errorf("%d steps were compared, and %d failures contained", compared, contained)
	}
}
