package data

import (
	"runtime"
	"strings"
	"testing"

	"instep/runtime/wire"
)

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
