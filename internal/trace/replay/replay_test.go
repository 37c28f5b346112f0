package replay_test

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/value"
	"instep/internal/model/eval"
	"instep/internal/trace/replay"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// script picks at random for the model, and then answers replay with the same choices.
type script struct {
	*rand.Rand
	choices []eval.Choice
}

func (s *script) Branch(_ diag.Pos, n int, try func(int) bool) bool { return try(s.IntN(n)) }

func (s *script) Element(_ diag.Pos, set []value.Value, try func(int) bool) bool {
	return try(s.IntN(len(set)))
}

func (s *script) next() (c eval.Choice) {
	c, s.choices = s.choices[0], s.choices[1:]
	return c
}

func (s *script) Either(_ *ir.Step, e *ir.Either) func() int {
	return func() int {
		taken, i := s.next().Branch, 0
		for e.Branches[i].Pos != taken.Pos {
			i++
		}
		return i
	}
}

func (s *script) Choose(*ir.Step, *ir.Choose) func() value.Value {
	return func() value.Value { return s.next().Value }
}

func (*script) Read(*ir.Step, *ir.Read) func(value.Value) value.Value { return nil }

func (*script) Write(*ir.Step, *ir.Write) func(_, _ value.Value, _ uint64) { return nil }

// The model builds new values from each right-hand side. Replay edits in place, and must get the same.
func TestReplayEditsAgreeWithTheModel(t *testing.T) {
	for seed, keys := range []int{4, 24, 60, 1100} {
		design := must(lower.Load(lower.Options{Module: "../../model/eval/testdata/Edits.tla", Constants: map[string]string{"Keys": strconv.Itoa(keys)}}))
		program, process := replay.New(design), design.Processes[0]
		world := &script{Rand: rand.New(rand.NewPCG(uint64(seed), 1))}
		m := program.Machine()
		m.Choose(world)
		var state eval.State
		if err := m.Init(func(s eval.State) bool { state = s.Clone(); return false }); err != nil {
			t.Fatal(err)
		}
		node := must(program.Node(design.Processes, []value.Value{value.Int(1)}, process.Locals, world))
		*node.Arena() = *value.NewArena(1 << 12)
		next, step := m.Action(eval.Term{Expr: design.Model.Next}), node.Step(process.Steps[0])
		for round := range 2000 {
			// Some puts wait for the end of a Try, so it has several steps.
			var taken []diag.Pos
			for range 1 + world.IntN(4) {
				if err := next.Successors(state, func(s eval.State) bool {
					choices := m.Move().Choices
					state, world.choices, taken = s.Clone(), append(world.choices, choices...), append(taken, choices[2].Branch.Pos)
					return false
				}); err != nil {
					t.Fatal(err)
				}
			}
			if err, _ := node.Try(func() {
				for range taken {
					step.Run()
				}
			}); err != nil {
				t.Fatal(err)
			}
			for _, slot := range node.Slots[1:] {
				want := state[slot.Var.Index].Items()[0]
				if slot.Value.Digest() != want.Digest() || round%8 == 0 && !value.Equal(slot.Value, want) {
					t.Fatalf("%d keys, round %d at %v: %s is %v, want %v", keys, round, taken, slot.Var.Short, slot.Value, want)
				}
			}
		}
	}
}

func TestRewritingTheEndOfALogDoesNotCopyIt(t *testing.T) {
	const entries, steps = 100_000, 999
	design := must(lower.Load(lower.Options{Module: "testdata/Rewinds.tla", Constants: map[string]string{"Entries": strconv.Itoa(entries)}}))
	process := design.Processes[0]
	node := must(replay.New(design).Node(design.Processes, []value.Value{value.Int(1)}, process.Locals, new(script)))
	step := node.Step(process.Steps[0])
	var before, after runtime.MemStats
	for range 2 { // the first pass may copy a few times
		runtime.ReadMemStats(&before)
		for range steps {
			if err, _ := node.Try(func() { step.Run() }); err != nil {
				t.Fatal(err)
			}
		}
		runtime.ReadMemStats(&after)
	}
	if each := (after.TotalAlloc - before.TotalAlloc) / steps; each > entries {
		t.Errorf("a step allocates %d bytes", each)
	}
	if sum := node.Slots[2].Value.Int(); sum != 2*steps*(entries-1+3)%1000 {
		t.Errorf("the sum is %d", sum)
	}
}
