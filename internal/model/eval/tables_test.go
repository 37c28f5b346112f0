package eval_test

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// Each put of another length leaves a dead entry behind.
func TestATableStaysRightAndSmallUnderOverwrites(t *testing.T) {
	const keys, longest = 20_000, 1000
	random, filler := rand.New(rand.NewPCG(1, 2)), strings.Repeat("x", 5<<20)
	lengths, table := make([]int, keys), new(eval.SharedTables).NewTableBuilder("t")
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := range 20 * keys {
		key := i % keys
		if lengths[key] = random.IntN(longest); i == keys {
			lengths[key] = len(filler) // more than a page
		}
		table.Put(value.String(strconv.Itoa(key)), value.String(filler[:lengths[key]]))
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	if held := int64(after.HeapAlloc - before.HeapAlloc); held > 3*keys*longest/2 {
		t.Errorf("the table takes %d bytes for about %d", held, keys*longest/2)
	}
	var names, values []value.Value
	for key, length := range lengths {
		names = append(names, value.String(strconv.Itoa(key)))
		values = append(values, value.String(filler[:length]))
	}
	if !value.Equal(table.Owned(), value.Func(names, values)) {
		t.Error("the table has other entries than were put")
	}
}
