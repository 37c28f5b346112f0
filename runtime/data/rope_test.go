package data

import (
	"math/rand/v2"
	"slices"
	"testing"

	"instep/runtime/digest"
)

// Long sequences move between arrays and ropes as they are shared and edited. Each holder must see what a plain slice would.
func TestLongSeqsKeepTheirValuesAndDigests(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var seqs [3]Seq[int64]
	var models [3][]int64
	ropes, arrays := 0, 0
	for step := range int64(12_000) {
		i, j := random.IntN(3), random.IntN(3)
		s, m := &seqs[i], slices.Clone(models[i])
		from, to := 1+random.IntN(8)/7, len(models[j])-random.IntN(3)
		switch op := random.IntN(8); {
		case len(m) < longSeq:
			more := slices.Repeat([]int64{step}, longSeq)
			s.Concat(SeqOf(more...))
			m = append(m, more...)
		case op < 2 && to > from && step%6000 < 1000:
			*s = seqs[j].Sub(int64(from), int64(to)).Share()
			m = models[j][from-1 : to]
		case op == 2 && i == j:
			s.Keep(int64(from), int64(to))
			m = m[from-1 : to]
		case op == 3:
			s.Pop()
			m = m[1:]
		case op < 6:
			at := random.IntN(len(m))
			*s.Edit(int64(at + 1)) = -step
			m[at] = -step
		default:
			s.Append(step)
			m = append(m, step)
		}
		models[i] = m
		want := digest.EmptyFunc
		for at, item := range models[j] {
			want += digest.Entry(digest.Int(int64(at+1)), digest.Int(item))
		}
		if !slices.Equal(seqs[j].Items(), models[j]) || seqs[j].Digest(digest.Int) != want || s.At(s.Len()) != m[len(m)-1] {
			t.Fatalf("step %d: sequence %d differs", step, j)
		}
		if s.isRope() {
			ropes++
		} else if ropes > 0 {
			arrays++
		}
	}
	if ropes < 1000 || arrays < 1000 {
		t.Errorf("%d steps ended with a rope, and %d later ones with an array", ropes, arrays)
	}
}

func TestADigestTakesTimeForWhatChanged(t *testing.T) {
	const size = 50_000
	random := rand.New(rand.NewPCG(3, 4))
	var m Map[int64, int64, Natural[int64]]
	want, digested := digest.EmptyFunc, 0
	counted := func(x int64) uint64 {
		digested++
		return digest.Int(x)
	}
	for step := range int64(size + 2000) {
		key := random.Int64N(size)
		if old, ok := m.Get(key); ok {
			want -= digest.Entry(digest.Int(key), digest.Int(old))
		}
		if step%5 == 0 {
			m.Remove(key)
		} else {
			m.Put(key, step)
			want += digest.Entry(digest.Int(key), digest.Int(step))
		}
		if step%7 == 0 {
			m.Share()
		}
		if digested = 0; step >= size && (m.Digest(digest.Int, counted) != want || step > size && digested > 2*pageKeys) {
			t.Fatalf("step %d: the digest is wrong, or took %d values", step, digested)
		}
	}
	for _, bound := range []int64{-1, 777, size - 40, size} {
		all := slices.DeleteFunc(slices.Collect(m.Keys()), func(key int64) bool { return key <= bound })
		if !slices.Equal(slices.Collect(m.KeysFrom(func(key int64) bool { return key > bound })), all) {
			t.Errorf("the keys after %d differ", bound)
		}
	}
}

// A rope that is used as a queue passes through each height of its trie, while earlier copies keep their items.
func TestARopeGrowsTallerAndDropsBothEnds(t *testing.T) {
	model := make([]int64, longSeq)
	s := SeqOf(slices.Clone(model)...)
	s.becomeRope()
	for round := range int64(150) {
		old := s.Share()
		oldModel := slices.Clone(model)
		for i := range int64(300) {
			s.Append(round*1000 + i)
			model = append(model, round*1000+i)
		}
		from := 1 + round/50*100
		to := s.Len() - round%70
		s.Keep(from, to)
		model = model[from-1 : to]
		*s.Edit(round + 1) = -round
		model[round] = -round
		if !s.isRope() || !slices.Equal(s.Items(), model) || !slices.Equal(old.Items(), oldModel) {
			t.Fatalf("round %d: the rope or its copy differs", round)
		}
		if s.Digest(digest.Int) != SeqOf(model...).Digest(digest.Int) {
			t.Fatalf("round %d: the digest differs", round)
		}
	}
	if r := s.buf.rope; r.shift < 3*trieBits {
		t.Errorf("the root goes by the bits from %d on", r.shift)
	}
}
