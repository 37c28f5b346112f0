package data

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"instep/runtime/wire"
)

func TestScratchesThatShareMemoryGiveZeroItemsAndNeverOverlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var scratches [3]Scratch[int]
	var made [3][][]int
	for range 5000 {
		i := random.IntN(len(scratches))
		if random.IntN(2) == 0 {
			for _, items := range made[i] {
				if slices.ContainsFunc(items, func(item int) bool { return item != i+1 }) {
					t.Fatalf("the items of scratch %d are now %v", i, items)
				}
			}
			scratches[i].Reset()
			made[i] = nil
			continue
		}
		items := scratches[i].Make(random.IntN(4 * ownItems))
		for j := range items {
			if items[j] != 0 {
				t.Fatalf("a new item is %d", items[j])
			}
			items[j] = i + 1
		}
		made[i] = append(made[i], items)
	}
}

func TestASlabDoesNotKeepOldInputs(t *testing.T) {
	const inputs, size = 200, 48 << 10
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var slab Slab[string]
	var last []string
	before := live()
	for range inputs {
		r := wire.NewReader(string(wire.AppendString([]byte{1}, strings.Repeat("v", size))))
		last = slab.Read(&r)
		last[0] = r.Text()
	}
	if kept := live() - before; kept > 4*size {
		t.Errorf("one sequence keeps %d bytes, of inputs of %d each", kept, size)
	}
	runtime.KeepAlive([]any{last, &slab})
}
