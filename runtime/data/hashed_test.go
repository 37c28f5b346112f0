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
			key := random.IntN(3000)
			hash := uint64(key / 3) // some keys share a digest
			old, present := want[key]
			if got, ok := m.GetHashed(key, hash); got != old || ok != present || m.HasHashed(key, hash) != present {
				t.Fatalf("round %d: key %d has %d (%v), want %d (%v)", round, key, got, ok, old, present)
			}
			switch random.IntN(4 << (round % 12)) {
			case 0:
				m.Remove(key)
				delete(want, key)
			case 1:
				m.Put(key, round)
				want[key] = round
			default:
				want[key] = random.Int()
				m.PutHashed(key, hash, want[key])
			}
			if random.IntN(5000) == 0 {
				kept = m.Share()
				wantKept = maps.Clone(want)
			}
		}
		for key, value := range want {
			if got, ok := m.GetHashed(key, uint64(key/3)); !ok || got != value {
				t.Fatalf("round %d: key %d ends with %d (%v), want %d", round, key, got, ok, value)
			}
		}
		if round%3 == 0 && !maps.Equal(maps.Collect(m.All()), want) || m.Len() != int64(len(want)) {
			t.Fatalf("round %d: the map has the wrong entries", round)
		}
		m.Clear()
		if !maps.Equal(maps.Collect(kept.All()), wantKept) {
			t.Fatalf("round %d: clearing changed a copy", round)
		}
	}
}
