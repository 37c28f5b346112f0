package data_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"instep/runtime/data"
)

func BenchmarkMapOfStrings(b *testing.B) {
	const size = 1 << 20
	keys := make([]string, size)
	for i := range keys {
		keys[i] = fmt.Sprintf("account:%012d", i)
	}
	var m data.Map[string, int64, data.Natural[string]]
	for _, i := range rand.Perm(size) {
		m.Put(keys[i], 0)
	}
	for b.Loop() {
		key := keys[rand.IntN(size)]
		m.Put(key, m.At(key)+1)
	}
}

// BenchmarkNewStrings adds keys to a map, which may be shared before each.
func BenchmarkNewStrings(b *testing.B) {
	for _, shared := range []bool{false, true} {
		b.Run(fmt.Sprint("shared=", shared), func(b *testing.B) {
			var m data.Map[string, int64, data.Natural[string]]
			for b.Loop() {
				if shared {
					m.Share()
				}
				if key := fmt.Sprintf("account:%012d", rand.IntN(1<<24)); !m.Has(key) {
					m.Put(key, 0)
				}
			}
		})
	}
}
