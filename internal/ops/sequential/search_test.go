package sequential

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"instep/internal/front/value"
	"instep/internal/ops/workload"
)

// The tests' register holds 0 to 4. Request 0 reads it, 1 and 2 set it, 3 doubles it and adds one, and 4 may reset it.
// Only a read and a doubling give the value.
func outcomes(state, request int64) (states []int64, reply string) {
	switch request {
	case 0:
		return []int64{state}, value.Int(state).String()
	case 3:
		return []int64{(2*state + 1) % 5}, value.Int(state).String()
	case 4:
		return []int64{state, 0}, "ok"
	}
	return []int64{request}, "ok"
}

func register(state value.Value, op *operation) (effects []effect, sole bool) {
	states, reply := outcomes(state.Int(), op.request.Int())
	for _, next := range states {
		if op.Outcome != workload.Answered || op.Reply == reply {
			effects = append(effects, effect{value.Int(next), true})
		}
	}
	return effects, len(states) == 1
}

// history runs random requests one after the other, and blurs their times. One in doubtEvery has an unknown outcome.
func history(r *rand.Rand, length, doubtEvery int) (ops []*operation) {
	state := int64(0)
	for i := range length {
		request := r.Int64N(5)
		states, reply := outcomes(state, request)
		a := &workload.Attempt{Conn: i, Reads: request == 0, Reply: reply, Call: time.Duration(2*i - r.IntN(6)),
			Return: time.Duration(2*i + r.IntN(6))}
		if request != 0 && r.IntN(doubtEvery) == 0 {
			a.Outcome = workload.Unknown
		}
		if a.Outcome == workload.Answered || r.IntN(2) == 0 {
			state = states[r.IntN(len(states))]
		}
		ops = append(ops, &operation{Attempt: a, request: value.Int(request)})
	}
	return ops
}

func porcupineAllows(ops []*operation) bool {
	var all []porcupine.Operation
	for _, op := range ops {
		all = append(all, porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(op.Return)})
		if op.Outcome == workload.Unknown {
			all[len(all)-1].Return = math.MaxInt64
		}
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{int64(0)} },
		Step: func(state, op, _ any) (states []any) {
			effects, _ := register(value.Int(state.(int64)), op.(*operation))
			for _, e := range effects {
				states = append(states, e.state.Int())
			}
			return states
		},
	}
	return porcupine.CheckOperations(model.ToModel(), all)
}

func TestTheSearchAgreesWithPorcupine(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	verdicts := map[bool]int{}
	for round := range 5000 {
		ops := history(r, 4+r.IntN(14), 4)
		for _, op := range ops {
			if op.Reply != "ok" && r.IntN(5) == 0 {
				op.Reply = value.Int(r.Int64N(5)).String()
			}
		}
		s := newSearch(ops, false, spareSteps, register)
		legal := s.run(value.Int(0)) == nil
		verdicts[legal]++
		if legal != porcupineAllows(ops) || legal != (s.best.at == len(s.replies)) {
			t.Fatalf("history %d: the search explains %d of %d replies, and gives %v", round, s.best.at, len(s.replies),
				legal)
		}
	}
	if min(verdicts[true], verdicts[false]) < 1000 {
		t.Errorf("the verdicts were %v", verdicts)
	}
}

func TestHundredsOfUnknownOutcomesAreJudged(t *testing.T) {
	ops := history(rand.New(rand.NewPCG(2, 2)), 3000, 5)
	newSearch(ops, false, spareSteps, register).run(value.Int(0))
	for i, op := range ops {
		if op.Outcome == workload.Answered && !op.explained {
			t.Fatalf("operation %d was not explained", i)
		}
	}
}

func TestASearchThatGivesUpExplainsOnlyWhatItReached(t *testing.T) {
	ops := history(rand.New(rand.NewPCG(3, 3)), 200, 5)
	last := &operation{Attempt: &workload.Attempt{Reply: "0", Call: 1000, Return: 1001}, request: value.Int(0)}
	if bad := newSearch(append(ops, last), false, 100, register).run(value.Int(0)); bad != nil || last.explained {
		t.Errorf("it blames %v, and the last reply is explained: %v", bad, last.explained)
	}
}

func TestAPipelineTakesEffectInOrder(t *testing.T) {
	sent := func(seq int, request int64, reply string, call time.Duration) *operation {
		a := &workload.Attempt{Conn: 1, Seq: seq, Reads: request == 0, Reply: reply, Call: call, Return: call + 5}
		return &operation{Attempt: a, request: value.Int(request)}
	}
	ops := []*operation{sent(2, 2, "ok", 0), sent(1, 1, "ok", 0), sent(3, 0, "1", 10)}
	if bad := newSearch(ops, true, spareSteps, register).run(value.Int(0)); bad != ops[2] {
		t.Errorf("in order, it blames %v", bad)
	}
	if bad := newSearch(ops, false, spareSteps, register).run(value.Int(0)); bad != nil {
		t.Errorf("in any order, it blames %v", bad)
	}
}
