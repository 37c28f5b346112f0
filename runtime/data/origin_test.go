package data

import (
	"math/rand/v2"
	"testing"

	"instep/runtime/digest"
)

func TestACopiedMapIsDigestedByItsDifferences(t *testing.T) {
	type counter struct{ n *int64 }
	hashed := 0
	digestOf := func(m Map[int64, counter, Natural[int64]]) uint64 {
		return m.Digest(digest.Int, func(c counter) uint64 {
			hashed++
			return digest.Int(*c.n)
		})
	}
	r := rand.New(rand.NewPCG(1, 2))
	var m Map[int64, counter, Natural[int64]]
	const rounds = 5000
	for round := range rounds {
		for range 1 + round%50/49*r.IntN(20) {
			if r.IntN(4) > 0 {
				m = m.Share()
			}
			if key := r.Int64N(3000); r.IntN(4) == 0 {
				m.Remove(key)
			} else {
				m.Put(key, counter{new(r.Int64())})
			}
		}
		if round%100 == 99 {
			// What a value points to is edited in place, so its bits stay the same.
			m = m.Share()
			*m.Edit(m.Nth(0)).n++
		}
		want := digest.EmptyFunc
		for key, c := range m.All() {
			want += digest.Entry(digest.Int(key), digest.Int(*c.n))
		}
		if got := digestOf(m); got != want {
			t.Fatalf("round %d: the digest is %x, want %x", round, got, want)
		}
	}
	// A quarter of the rounds edit in place, and those hash a whole page.
	if hashed > rounds*pageKeys/3 {
		t.Errorf("%d values were hashed in %d rounds", hashed, rounds)
	}
}
