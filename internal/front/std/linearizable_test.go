package std_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/anishathalye/porcupine"

	"instep/internal/front/lower"
	"instep/internal/model/eval"
)

// The specification swaps: it stores op, unless that is 0, and replies with the old value.
const swapModule = `---- MODULE swap ----
EXTENDS Linearizable
Swap(s, op) == [state |-> IF op = 0 THEN s ELSE op, reply |-> s]
====`

// holds says of a monitor, given as TLA+ text, whether its history is linearizable.
func monitorJudge(t *testing.T) (holds func(monitor string) bool) {
	module := filepath.Join(t.TempDir(), "swap.tla")
	if err := os.WriteFile(module, []byte(swapModule), 0o644); err != nil {
		t.Fatal(err)
	}
	loaded, err := lower.Open(lower.Options{Module: module})
	if err != nil {
		t.Fatal(err)
	}
	return func(monitor string) bool {
		e, err := loaded.Expr("history", "LinHolds("+monitor+")")
		if err != nil {
			t.Fatal(err)
		}
		v, err := eval.New(loaded.Design).Machine().Const(e)
		if err != nil {
			t.Fatal(err)
		}
		return v.Bool()
	}
}

func TestTheMonitorAgreesWithPorcupine(t *testing.T) {
	const unknown = -1
	holds, verdicts := monitorJudge(t), map[bool]int{}
	model := porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, op, reply any) (bool, any) {
			ok := reply == unknown || reply == state
			if op == 0 {
				return ok, state
			}
			return ok, op
		},
	}
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 0))
		monitor := "LinInit(0)"
		var pending, history []porcupine.Operation
		for now := range int64(12) {
			if len(pending) == 0 || now < 8 && r.IntN(2) == 0 {
				op := r.IntN(3)
				pending = append(pending, porcupine.Operation{Input: op, Call: now, Output: unknown, Return: math.MaxInt64})
				monitor = fmt.Sprintf("LinInvoke(%s, <<%d, 0>>, %d)", monitor, now, op)
				continue
			}
			i := r.IntN(len(pending))
			op := pending[i]
			pending = append(pending[:i], pending[i+1:]...)
			switch r.IntN(5) {
			case 0:
				monitor = fmt.Sprintf("LinRefuse(%s, <<%d, 0>>)", monitor, op.Call)
				continue
			case 1:
				monitor = fmt.Sprintf("LinUnknown(%s, <<%d, 0>>, %d = 0)", monitor, op.Call, op.Input)
			default:
				op.Output, op.Return = r.IntN(3), now
				monitor = fmt.Sprintf("LinReturn(%s, <<%d, 0>>, %d, Swap)", monitor, op.Call, op.Output)
			}
			history = append(history, op)
		}
		want := porcupine.CheckOperations(model, append(history, pending...))
		if verdicts[want]++; holds(monitor) != want {
			t.Fatalf("seed %d: Porcupine says %v of %s", seed, want, monitor)
		}
	}
	if verdicts[true] < 100 || verdicts[false] < 100 {
		t.Errorf("the histories are one-sided: %v", verdicts)
	}
}

func TestAConnectionKeepsItsOrder(t *testing.T) {
	holds := monitorJudge(t)
	// A write of 1, with a read behind it on this connection.
	both := func(conn int) string {
		return fmt.Sprintf("LinInvoke(LinInvoke(LinInit(0), <<1, 0>>, 1), <<%d, 1>>, 0)", conn)
	}
	missed := func(conn int) string { return fmt.Sprintf("LinReturn(%s, <<%d, 1>>, 0, Swap)", both(conn), conn) }
	for monitor, want := range map[string]bool{
		"LinReturn(" + missed(2) + ", <<1, 0>>, 0, Swap)":                                                      true,
		"LinReturn(" + missed(1) + ", <<1, 0>>, 0, Swap)":                                                      false,
		"LinRefuse(" + missed(1) + ", <<1, 0>>)":                                                               true,
		"LinReturn(LinInvoke(LinUnknown(" + missed(1) + ", <<1, 0>>, FALSE), <<3, 0>>, 0), <<3, 0>>, 1, Swap)": false,
	} {
		if holds(monitor) != want {
			t.Errorf("%s should be %v", monitor, want)
		}
	}
}
