package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"instep/runtime/digest"
)

// twin is a table and the map that it should equal.
type twin struct {
	table Table
	want  map[string]string
}

func (w *twin) check(t *testing.T) {
	t.Helper()
	size, sum := int64(0), digest.EmptyFunc
	for k, v := range w.want {
		size += int64(len(k) + len(v))
		sum += digest.Entry(digest.String(k), digest.String(v))
		if got, ok := w.table.Get(k); !ok || got != v {
			t.Fatalf("Get(%q) = %q, %v; want %q", k, got, ok, v)
		}
	}
	if !maps.Equal(maps.Collect(w.table.All()), w.want) {
		t.Fatal("All differs from the map")
	}
	if w.table.Len() != len(w.want) || w.table.Size() != size || w.table.Digest() != sum {
		t.Fatalf("Len %d, Size %d, Digest %x; want %d, %d, %x", w.table.Len(), w.table.Size(), w.table.Digest(), len(w.want), size, sum)
	}
}

func TestRandomEditsAndClonesMatchAMap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 1))
		twins := []*twin{{want: map[string]string{}}}
		keys := 1 << (seed + 2)
		held := map[string]string{} // strings from Get, by a private copy of each
		for i := range 60_000 {
			w := twins[r.IntN(len(twins))]
			key := strings.Repeat("k", 1500*(r.IntN(50)/49)) + fmt.Sprint(r.IntN(keys))[r.IntN(2):]
			switch p := r.IntN(10_000); {
			case p < 6000:
				value := strings.Repeat(string(rune('a'+i%26)), []int{0, 8, 8, 8, 100, 1020, 5000, maxValue, maxValue + 1}[r.IntN(9)])
				w.table.Put(key, value)
				w.want[key] = value
			case p < 8000:
				w.table.Delete(key)
				delete(w.want, key)
			case p < 9995:
				w.table.Expect(fmt.Sprint(r.IntN(keys)), 0)
				got, ok := w.table.Get(key)
				if want, there := w.want[key]; got != want || ok != there || w.table.Has(key) != there {
					t.Fatalf("seed %d: Get(%q) = %q, %v; want %q, %v", seed, key, got, ok, want, there)
				}
				held[strings.Clone(got)] = got
			case p < 9998 && len(twins) > 1:
				gone := len(twins) - 1 - r.IntN(2)
				twins[gone].check(t)
				twins[gone].table.Release()
				twins = slices.Delete(twins, gone, gone+1)
			default:
				copyOf := []func() Table{w.table.Clone, w.table.Borrow}[i%2]
				twins = append(twins, &twin{copyOf(), maps.Clone(w.want)})
			}
		}
		for _, w := range twins {
			w.check(t)
		}
		for want, got := range held {
			if got != want {
				t.Fatalf("seed %d: a string from Get changed", seed)
			}
		}
	}
}

func TestAReleasedCloneCostsNoCopies(t *testing.T) {
	table, keys := fill(20_000)
	value := strings.Repeat("w", 100)
	if allocations := testing.AllocsPerRun(3, func() {
		table.Borrow().Release()
		for _, key := range keys {
			table.Put(key, value)
		}
	}); allocations > 5 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestWritesWhileOnLoan(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		r := rand.New(rand.NewPCG(seed, 2))
		table, keys := fill(50_000)
		w, clone, wentAside := &twin{table, maps.Collect(table.All())}, (*twin)(nil), false
		for i := range 100_000 {
			key := keys[r.IntN(1+r.IntN(len(keys)))][:19+r.IntN(2)]
			switch p := r.IntN(20_000); {
			case p < 10_000:
				w.want[key] = strings.Repeat(string(rune('a'+i%26)), []int{100, 100, 100, 7, 2000}[r.IntN(5)])
				w.table.Put(key, w.want[key])
			case p < 18_000:
				if got, _ := w.table.Get(key); got != w.want[key] {
					t.Fatalf("seed %d: Get(%q) = %q, want %q", seed, key, got, w.want[key])
				}
			case p < 19_995:
				w.table.Delete(key)
				delete(w.want, key)
			case p == 19_995:
				w.check(t)
			case clone == nil:
				clone = &twin{w.table.Borrow(), maps.Clone(w.want)}
			default:
				wentAside = wentAside || w.table.aside != nil
				clone.check(t)
				clone.table.Release()
				clone = nil
			}
		}
		if w.check(t); !wentAside {
			t.Errorf("seed %d: no write went aside", seed)
		}
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A full host deletes keys, and a leader reads buckets, while a checkpoint is being written.
func TestEditsWhileOnLoanCopyNoPages(t *testing.T) {
	table, keys := fill(100_000)
	clone := table.Borrow()
	before := liveBytes()
	for i, key := range keys[:4000] {
		if i%2 == 0 {
			table.Delete(key)
		} else {
			table.Put(key, "new")
		}
	}
	var count int
	for i := range int64(7) {
		count += table.Bucket(i, 7).Len()
	}
	if grown := liveBytes() - before; grown > table.Size()/10 || count != 98_000 {
		t.Errorf("a table of %d bytes grew by %d, and its buckets have %d keys", table.Size(), grown, count)
	}
	runtime.KeepAlive([]any{clone, keys})
}

func TestDeletesGiveMemoryBack(t *testing.T) {
	table, keys := fill(100_000)
	size := table.Size()
	before := liveBytes()
	for _, key := range keys[:20_000] {
		table.Delete(key)
	}
	if freed := before - liveBytes(); freed < size*15/100 {
		t.Errorf("deleting 20%% of %d bytes freed %d", size, freed)
	}
	runtime.KeepAlive([]any{table, keys})
}

func TestBucketsPartitionTheTable(t *testing.T) {
	whole := twin{want: map[string]string{}}
	for i := range 20_000 {
		key := fmt.Sprint(i)
		whole.table.Put(key, key+"v")
		whole.want[key] = key + "v"
	}
	for _, n := range []int64{1, 3, 64, 1000} {
		merged, count := twin{want: whole.want}, 0
		for i := range n {
			part := whole.table.Bucket(i, n)
			for key := range part.All() {
				if got := digest.Bucket(digest.String(key), n); got != i {
					t.Fatalf("key %q of bucket %d is in piece %d of %d", key, got, i, n)
				}
			}
			count += part.Len()
			merged.table.Merge(&part)
		}
		if count != len(whole.want) {
			t.Fatalf("%d pieces hold %d keys; want %d", n, count, len(whole.want))
		}
		merged.check(t)
	}
}

func TestABusyTableIsSampledSeldomAndWhollyOnceItIsQuiet(t *testing.T) {
	table, keys := fill(5000)
	const calls = 200
	sampled := 0
	for call := range calls {
		for _, key := range keys[call*busyEdits:][:busyEdits] {
			table.Put(key, "new")
		}
		sampled += min(1, len(slices.Collect(table.Samples)))
	}
	if sampled < calls/(2*minSkips) || sampled > calls/minSkips {
		t.Errorf("%d of %d calls gave samples", sampled, calls)
	}
	table.Put(keys[0], "last")
	digests := map[uint64]uint64{}
	for range calls {
		for s := range table.Samples {
			digests[s.Bucket] = s.Digest - digest.EmptyFunc
		}
	}
	sum := digest.EmptyFunc
	for _, d := range digests {
		sum += d
	}
	if sum != table.Digest() {
		t.Errorf("the samples of %d buckets do not add up to the table's digest", len(digests))
	}
}

func TestLentReadsSeeEveryEdit(t *testing.T) {
	table, keys := fill(50_000)
	table.Lend(true)
	want := maps.Collect(table.All())
	r := rand.New(rand.NewPCG(1, 3))
	for i := range 100_000 {
		if i == 50_000 {
			defer table.Borrow().Release() // so that edits go aside
		}
		if i%50 == 0 {
			// Guesses at slots go stale, since edits follow them.
			table.ExpectAnew()
			for range 200 {
				table.Expect(keys[r.IntN(200)], 0)
			}
		}
		switch key := keys[r.IntN(200)]; r.IntN(8) {
		case 0:
			table.Delete(key)
			delete(want, key)
		case 1, 2, 3:
			want[key] = strings.Repeat(string(rune('a'+i%26)), 95+r.IntN(12)) // some sizes are padded to a cell
			table.Put(key, want[key])
		default:
			if got, ok := table.GetDigested(key, digest.MemoOf(key)); got != want[key] || ok != (got != "") {
				t.Fatalf("GetDigested(%q) = %q, %v; want %q", key, got, ok, want[key])
			}
		}
	}
}

func TestLookupsLoadTheExpectedKeysAheadOfThem(t *testing.T) {
	table, keys := fill(1000)
	for _, key := range keys {
		table.Expect(key, 0)
	}
	if table.slotsTo > 0 {
		t.Error("keys are loaded before any lookup")
	}
	table.Lend(true)
	for i := 0; i < len(keys); i++ {
		if i%100 == 99 {
			i += 50 // some are not looked up
			table.Has("nor is each lookup expected")
		}
		if i >= len(keys) {
			break
		}
		table.GetDigested(keys[i], digest.MemoOf(keys[i]))
		if table.next != i+1 || table.entriesTo < min(i+minLead/2, len(keys)) || table.entriesTo > i+maxLead {
			t.Fatalf("after lookup %d, key %d is next, and %d are loaded", i, table.next, table.entriesTo)
		}
	}
}

func TestAQueueIsAskedForKeysOnlyWhenNoneOfItsOwnAreLeft(t *testing.T) {
	table, keys := fill(1000)
	for _, unlisted := range []int{0, maxStrays} {
		if !table.ExpectFrom(1) {
			t.Fatal("a queue with no expected keys is not asked")
		}
		table.Expect(keys[0], 0)
		if table.ExpectFrom(1) {
			t.Fatal("a queue is asked although its key is expected")
		}
		for _, key := range keys[min(unlisted, 1) : unlisted+1] {
			table.Has(key)
		}
	}
	if !table.ExpectFrom(1) {
		t.Error("a key that is never looked up keeps its queue from being asked")
	}
	table.Expect(keys[0], 0)
	if !table.ExpectFrom(2) {
		t.Error("one queue's key keeps another queue from being asked")
	}
}

func fill(n int) (Table, []string) {
	var table Table
	keys := make([]string, n)
	for i := range keys {
		keys[i] = fmt.Sprintf("k%019d", i)
		table.Put(keys[i], string(make([]byte, 100)))
	}
	rand.Shuffle(n, func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return table, keys
}

func BenchmarkFill(b *testing.B) {
	for _, n := range []int{300_000, 420_000, 550_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			var before, after runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&before)
			var table Table
			for b.Loop() {
				table, _ = fill(n)
			}
			runtime.GC()
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(int64(after.HeapAlloc-before.HeapAlloc)-table.Size())/float64(n), "overhead-B/key")
		})
	}
}

func BenchmarkGet(b *testing.B) {
	table, keys := fill(420_000)
	for i := 0; b.Loop(); i++ {
		table.Get(keys[i%len(keys)])
	}
}

func BenchmarkOverwrite(b *testing.B) {
	table, keys := fill(420_000)
	value := strings.Repeat("v", 100)
	for i := 0; b.Loop(); i++ {
		table.Put(keys[i%len(keys)], value)
	}
}

// BenchmarkPiece moves a bucket of about 1 MiB from one table to another, as a snapshot does.
func BenchmarkPiece(b *testing.B) {
	for _, size := range []int{100, 4000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			const buckets = 128
			var from, to Table
			for i := range buckets << 20 / size {
				from.Put(fmt.Sprint(i), strings.Repeat("v", size))
			}
			for i := int64(0); b.Loop(); i++ {
				if i%buckets == 0 {
					to = Table{}
				}
				part := from.Bucket(i%buckets, buckets)
				to.Merge(&part)
			}
		})
	}
}

// A key that another table has lent changes when that table is written to.
func TestALookupDoesNotRememberALentKey(t *testing.T) {
	var team, phone Table
	phone.Put("red", "1")
	phone.Put("tan", "2")
	for _, c := range [][2]string{{"red", "1"}, {"tan", "2"}, {"sky", ""}, {"red", "1"}} {
		team.Put("ann", c[0])
		team.Len() // makes the deferred Put
		team.Lend(true)
		name, _ := team.Get("ann")
		if got, _ := phone.Get(name); got != c[1] {
			t.Errorf("the phone of %s is %q, not %q", name, got, c[1])
		}
		team.Lend(false)
	}
}
