package data

import (
	"maps"
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"instep/runtime/wire"
)

// Several holders edit and copy sequences, and each must see what a plain slice would.
func TestSeqsKeepTheirValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var seqs [3]Seq[int]
		var models [3][]int
		for step := range rapid.IntRange(1, 300).Draw(t, "steps") {
			i, j := rapid.IntRange(0, 2).Draw(t, "i"), rapid.IntRange(0, 2).Draw(t, "j")
			s, m := &seqs[i], slices.Clone(models[i])
			from := rapid.IntRange(1, len(models[j])+1).Draw(t, "from")
			to := rapid.IntRange(from-1, len(models[j])).Draw(t, "to")
			switch op := rapid.IntRange(0, 11).Draw(t, "op"); {
			case op == 0:
				*s, m = seqs[j].Sub(int64(from), int64(to)).Share(), models[j][from-1:to]
			case op == 1 && len(m) < 100:
				s.Concat(seqs[j].Sub(int64(from), int64(to)))
				m = append(m, models[j][from-1:to]...)
			case op == 2 && i == j:
				s.Keep(int64(from), int64(to))
				m = m[from-1 : to]
			case op == 3 && len(m) > 0:
				*s.Edit(s.Len()), m[len(m)-1] = -step, -step
			case op < 8 && len(m) > 0:
				s.Pop()
				m = m[1:]
			default:
				s.Append(step)
				m = append(m, step)
			}
			models[i] = m
			for k := range seqs {
				if !slices.Equal(seqs[k].Items(), models[k]) {
					t.Fatalf("sequence %d is %v, not %v", k, seqs[k].Items(), models[k])
				}
			}
		}
	})
}

func TestQueueAllocatesNothing(t *testing.T) {
	var q Seq[string]
	churn := func() {
		for range 1000 {
			if q.Append("x"); q.Len() > 100 {
				q.Pop()
			}
		}
	}
	if churn(); testing.AllocsPerRun(10, churn) > 0 {
		t.Error("a queue of a steady length allocates")
	}
	if held := len(slices.DeleteFunc(slices.Clone(q.buf.array), func(s string) bool { return s == "" })); held != 100 {
		t.Errorf("a queue of 100 holds on to %d items", held)
	}
}

func TestMapsKeepTheirValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var trees [2]Map[int, int, Natural[int]]
		models := [2]map[int]int{{}, {}}
		for step := range rapid.IntRange(1, 40).Draw(t, "steps") {
			i, op := rapid.IntRange(0, 1).Draw(t, "i"), rapid.IntRange(0, 5).Draw(t, "op")
			first, count, stride := rapid.IntRange(0, 2000).Draw(t, "first"), rapid.IntRange(1, 2000).Draw(t, "count"), rapid.IntRange(1, 3).Draw(t, "stride")
			if op == 0 {
				trees[i], models[i] = trees[1-i].Share(), maps.Clone(models[1-i])
			}
			for n := range count {
				if key := (first + n*stride) % 2000; op < 3 {
					trees[i].Remove(key)
					delete(models[i], key)
				} else {
					trees[i].Put(key, step)
					models[i][key] = step
				}
			}
			for k, tree := range trees {
				keys := slices.Sorted(maps.Keys(models[k]))
				_, has := models[k][first]
				if !slices.Equal(slices.Collect(tree.Keys()), keys) || !maps.Equal(maps.Collect(tree.All()), models[k]) || tree.Len() != int64(len(keys)) || tree.Has(first) != has {
					t.Fatalf("map %d differs from its model", k)
				}
				if len(keys) > 0 && tree.Nth(first%len(keys)) != keys[first%len(keys)] {
					t.Fatalf("map %d has another key in place %d", k, first%len(keys))
				}
			}
		}
	})
}

func faults(f func()) (faulted bool) {
	defer func() { _, faulted = recover().(*Fault) }()
	f()
	return false
}

func TestMapsForgetTheirLastKeyWhenItMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var trees [2]Map[int, int, Natural[int]]
		models := [2]map[int]int{{}, {}}
		for key := range rapid.IntRange(0, 40).Draw(t, "size") {
			trees[0].Put(key, 0)
			models[0][key] = 0
		}
		low := rapid.IntRange(0, 40).Draw(t, "low")
		for step := range rapid.IntRange(1, 100).Draw(t, "steps") {
			i, key := rapid.IntRange(0, 1).Draw(t, "i"), low+rapid.IntRange(0, 2).Draw(t, "key")
			switch rapid.IntRange(0, 3).Draw(t, "op") {
			case 0:
				trees[i], models[i] = trees[1-i].Share(), maps.Clone(models[1-i])
			case 1:
				trees[i].Remove(key)
				delete(models[i], key)
			case 2:
				trees[i].Put(key, step)
				models[i][key] = step
			}
			for k, tree := range trees {
				want, has := models[k][key]
				if got, ok := tree.Get(key); got != want || ok != has {
					t.Fatalf("map %d gives %d, %t for key %d, not %d, %t", k, got, ok, key, want, has)
				}
			}
		}
	})
}

func TestArithmeticIsExactOrFaults(t *testing.T) {
	floor := func(z, a, b *big.Int) *big.Int {
		if b.Sign() < 0 {
			return z.Div(new(big.Int).Neg(a), new(big.Int).Neg(b))
		}
		return z.Div(a, b)
	}
	operators := map[string]struct {
		ours  func(a, b int64) int64
		exact func(z, a, b *big.Int) *big.Int
	}{"+": {Add, (*big.Int).Add}, "-": {Sub, (*big.Int).Sub}, "*": {Mul, (*big.Int).Mul}, "div": {Div, floor}, "%": {Mod, (*big.Int).Mod}}
	edges := []int64{math.MinInt64, math.MinInt64 + 1, -1 << 32, -7, -2, -1, 0, 1, 2, 7, 1 << 31, 1 << 32, math.MaxInt64}
	for name, op := range operators {
		for _, a := range edges {
			for _, b := range edges {
				var got int64
				faulted := faults(func() { got = op.ours(a, b) })
				if name == "div" && b == 0 || name == "%" && b <= 0 {
					if !faulted {
						t.Errorf("%d %s %d is %d", a, name, b, got)
					}
				} else if want := op.exact(new(big.Int), big.NewInt(a), big.NewInt(b)); faulted == want.IsInt64() || !faulted && got != want.Int64() {
					t.Errorf("%d %s %d is %d (faulted: %t), not %s", a, name, b, got, faulted, want)
				}
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	var set ValueSet
	var fields ValueMap
	set.Add(BoxModel("m"))
	fields.Put(BoxString("a"), BoxSeq(SeqOf(BoxInt(-3), BoxBool(true), BoxSet(set), Value{})))
	f.Add(BoxFunc(fields).Encode(nil))
	f.Add([]byte{7, 200})
	nested := BoxInt(0)
	for range 40 { // Each function is the only key of the next.
		var outer ValueMap
		outer.Put(nested, BoxBool(true))
		nested = BoxFunc(outer)
	}
	f.Add(nested.Encode(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		r := wire.NewReader(string(input))
		v := Decode(&r)
		again := wire.NewReader(string(v.Encode(nil)))
		if w := Decode(&again); again.Bad() || Compare(v, w) != 0 || v.Digest() != w.Digest() {
			t.Errorf("%s comes back as %s", v, w)
		}
	})
}

func BenchmarkMapGet(b *testing.B) {
	var m Map[int64, int64, Natural[int64]]
	for i := range int64(2000) {
		m.Put(i, i)
	}
	for key := uint64(1); b.Loop(); key = key*6364136223846793005 + 1 {
		m.At(int64(key >> 33 % 2000))
	}
}
