package data

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// The keys share prefixes of any length, are prefixes of each other, and have zeros, which heads pad with.
func TestLargeMapsOfStringsKeepTheirValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() string {
		key := strings.Repeat("k", []int{0, 3, maxPrefix - 2, maxPrefix + 9}[random.IntN(4)])
		for range random.IntN(10) {
			key += string("\x00a\x7f"[random.IntN(3)])
		}
		return key
	}
	var trees [2]Map[string, int, Natural[string]]
	models := [2]map[string]int{{}, {}}
	for round := range 12 {
		i := round % 2
		if round%3 == 2 {
			trees[i] = trees[1-i].Share()
			models[i] = maps.Clone(models[1-i])
		}
		for step := range 40_000 {
			key := draw()
			got, found := trees[i].Get(key)
			if want, has := models[i][key]; got != want || found != has {
				t.Fatalf("%q gives %d, %v, and not %d, %v", key, got, found, want, has)
			}
			if isEmptying := round == 7 || round == 8; isEmptying || random.IntN(4) == 0 {
				trees[i].Remove(key)
				delete(models[i], key)
				continue
			}
			trees[i].Put(key, step)
			models[i][key] = step
		}
		for k, tree := range trees {
			if !slices.Equal(slices.Collect(tree.Keys()), slices.Sorted(maps.Keys(models[k]))) {
				t.Fatalf("after round %d, map %d has the wrong keys", round, k)
			}
		}
	}
	if trees[0].root.kids[0].heads == nil {
		t.Error("the map was too small for heads")
	}
}
