package eval_test

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// replica is a table, beside a map that has had the same edits.
type replica struct {
	table value.Value
	want  map[string]string
}

func (r *replica) edit(random *rand.Rand, keys int) {
	key := strconv.Itoa(random.IntN(keys))
	v := strings.Repeat(strconv.Itoa(random.IntN(2)), 30*random.IntN(3))
	editor := eval.Editor{Kind: ir.EditPut, Arena: new(value.Arena)}
	r.want[key] = v
	if random.IntN(5) == 0 {
		editor.Kind = ir.EditRemove
		delete(r.want, key)
	}
	r.table = editor.Apply(r.table, value.String(key), value.String(v))
}

func (r *replica) compare(t *testing.T, random *rand.Rand) {
	var keys, values []value.Value
	for key, v := range r.want {
		keys = append(keys, value.String(key))
		values = append(values, value.String(v))
		if got, ok := r.table.Get(value.String(key)); !ok || got.Text() != v {
			t.Errorf("key %s has %v, not %q", key, got, v)
			return
		}
	}
	want := value.Func(keys, values)
	if !value.Equal(r.table, want) {
		t.Error("the table has other entries than its edits leave")
	}
	a := new(value.Arena)
	for _, n := range []int64{1, 7, 1 << random.IntN(14)} {
		i := random.Int64N(n)
		bucket := eval.Bucket(a, nil, want, i, n)
		got := eval.Bucket(a, nil, r.table, i, n)
		if !value.Equal(got, bucket) || eval.BucketDigest(a, r.table, i, n) != bucket.Digest() {
			t.Errorf("bucket %d of %d differs", i, n)
		}
	}
}

// The replicas draw from few values, so that they keep meeting in one entry and parting again.
func TestSharingHidesNoDifference(t *testing.T) {
	const keys = 2000
	var shared eval.SharedTables
	replicas := make([]replica, 5)
	var clones []replica
	for round := range uint64(30) {
		random := rand.New(rand.NewPCG(round, 99))
		var running sync.WaitGroup
		for i := range replicas {
			r := &replicas[i]
			if r.want == nil || random.IntN(10) == 0 {
				*r = replica{value.EmptySeq, map[string]string{}}
			} else if random.IntN(10) == 0 {
				clones = append(clones, replica{value.Keep(r.table), maps.Clone(r.want)})
			}
			running.Go(func() {
				own := rand.New(rand.NewPCG(round, uint64(i/2)))
				for range keys {
					r.edit(own, keys)
				}
				r.compare(t, own)
			})
		}
		running.Wait()
		runtime.GC()
		shared.Tidy()
		for _, r := range replicas {
			shared.Adopt("table", r.table)
		}
	}
	for _, clone := range clones {
		clone.compare(t, rand.New(rand.NewPCG(1, 2)))
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestEqualTablesTakeTheRoomOfOne(t *testing.T) {
	equalTablesTakeTheRoomOfOne(t, 10_000, 1000)
	equalTablesTakeTheRoomOfOne(t, 100, 100_000)
}

func equalTablesTakeTheRoomOfOne(t *testing.T, keys, size int) {
	var shared eval.SharedTables
	build := func(tables *eval.SharedTables, letter string) value.Value {
		table := tables.NewTableBuilder("table")
		v := value.String(strings.Repeat(letter, size))
		for key := range keys {
			table.Put(value.String(strconv.Itoa(key)), v)
		}
		return table.Owned()
	}
	before := liveHeap()
	tables := []value.Value{build(&shared, "a"), build(&shared, "a"), build(nil, "a"), build(nil, "a")}
	for _, table := range tables {
		shared.Adopt("table", table)
	}
	build(&shared, "b") // it is dropped at once
	runtime.GC()
	shared.Tidy()
	if held := liveHeap() - before; held > 3*keys*size/2 {
		t.Errorf("four equal tables of %d bytes take %d", keys*size, held)
	}
	runtime.KeepAlive(tables)
	runtime.KeepAlive(&shared)
}
