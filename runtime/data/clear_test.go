package data

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestAClearedMapIsFilledAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var m, kept Map[int, int, Natural[int]]
	var wantKept map[int]int
	for round := range 400 {
		want := map[int]int{}
		for range random.IntN(1 << random.IntN(12)) {
			if key := random.IntN(3000); random.IntN(4) == 0 {
				m.Remove(key)
				delete(want, key)
			} else {
				m.Put(key, round)
				want[key] = round
			}
			if random.IntN(5000) == 0 {
				kept = m.Share()
				wantKept = maps.Clone(want)
			}
		}
		if !maps.Equal(maps.Collect(m.All()), want) || m.Len() != int64(len(want)) {
			t.Fatalf("round %d: the map has the wrong entries", round)
		}
		m.Clear()
		if !maps.Equal(maps.Collect(kept.All()), wantKept) {
			t.Fatalf("round %d: clearing changed a copy", round)
		}
	}
}
