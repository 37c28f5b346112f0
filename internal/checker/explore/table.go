package explore

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// Scramble is a bijection in which each bit of x affects every bit of the result.
func Scramble(x uint64) uint64 {
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return x ^ x>>32
}

// table maps words to words other than 0. Reads take no lock, and may miss a
// write that is under way. Writers must exclude each other.
type table struct {
	cells atomic.Pointer[[]cell]
	_     [56]byte // keeps what writers change off the readers' cache line
	used  int
}

type cell struct{ key, value atomic.Uint64 }

func place(cells []cell, key uint64) *cell {
	i, _ := bits.Mul64(key*0x9e3779b97f4a7c15, uint64(len(cells)))
	for ; ; i++ {
		if c := &cells[i&uint64(len(cells)-1)]; c.value.Load() == 0 || c.key.Load() == key {
			return c
		}
	}
}

// get returns 0 if key is absent.
func (t *table) get(key uint64) uint64 {
	if cells := t.cells.Load(); cells != nil {
		c := place(*cells, key)
		// An empty cell may have gone to another key meanwhile.
		if v := c.value.Load(); c.key.Load() == key {
			return v
		}
	}
	return 0
}

// put adds a key, or changes its value.
func (t *table) put(key, value uint64) {
	set := func(cells []cell, key, value uint64) {
		c := place(cells, key)
		c.key.Store(key)
		c.value.Store(value)
	}
	var cells []cell
	if p := t.cells.Load(); p != nil {
		cells = *p
	}
	if t.get(key) == 0 {
		t.used++
	}
	if 3*t.used > 2*len(cells) {
		larger := make([]cell, max(8, 2*len(cells)))
		for i := range cells {
			if v := cells[i].value.Load(); v != 0 {
				set(larger, cells[i].key.Load(), v)
			}
		}
		t.cells.Store(&larger)
		cells = larger
	}
	set(cells, key, value)
}

// list is an array that grows while others read it. A reader must have learnt
// of an index after add returned it. Writers must exclude each other.
type list[T any] struct {
	items atomic.Pointer[[]T]
	count uint32
}

func (l *list[T]) at(i uint32) *T { return &(*l.items.Load())[i] }

func (l *list[T]) add(item T) uint32 {
	if p := l.items.Load(); p == nil || int(l.count) == len(*p) {
		larger := make([]T, 4+l.count+l.count/2)
		if p != nil {
			copy(larger, *p)
		}
		l.items.Store(&larger)
	}
	*l.at(l.count) = item
	l.count++
	return l.count - 1
}

const shardBits = 10

// seenSet holds the fingerprints of the states found so far. Finding one that
// is there, which is the common case, takes no lock.
type seenSet struct {
	cells  [1 << shardBits]atomic.Pointer[[]uint64]
	shards [1 << shardBits]struct {
		sync.Mutex
		used int
		_    [48]byte
	}
}

func newSeenSet() *seenSet {
	s := &seenSet{}
	for i := range s.cells {
		cells := make([]uint64, 4)
		s.cells[i].Store(&cells)
	}
	return s
}

// key is fp, spread evenly even if it is a minimum over permutations, and never 0.
func seenKey(fp uint64) uint64 { return max(Scramble(fp), 1) }

// probe finds the cell that holds key or, failing that, the empty one where it belongs.
func probe(cells []uint64, key uint64) (*uint64, bool) {
	for i := key; ; i++ {
		c := &cells[i&uint64(len(cells)-1)]
		if x := atomic.LoadUint64(c); x == 0 || x == key {
			return c, x != 0
		}
	}
}

// warm starts to fetch the memory that has and add will need. Several such fetches overlap.
func (s *seenSet) warm(fp uint64) {
	key := seenKey(fp)
	cells := *s.cells[key>>(64-shardBits)].Load()
	atomic.LoadUint64(&cells[key&uint64(len(cells)-1)])
}

func (s *seenSet) has(fp uint64) bool {
	key := seenKey(fp)
	_, found := probe(*s.cells[key>>(64-shardBits)].Load(), key)
	return found
}

// add reports whether fp is new.
func (s *seenSet) add(fp uint64) bool {
	key := seenKey(fp)
	i := key >> (64 - shardBits)
	shard := &s.shards[i]
	shard.Lock()
	defer shard.Unlock()
	cells := *s.cells[i].Load()
	c, found := probe(cells, key)
	if found {
		return false
	}
	atomic.StoreUint64(c, key)
	shard.used++
	if 4*shard.used >= 3*len(cells) {
		larger := make([]uint64, 2*len(cells))
		for _, x := range cells {
			if x != 0 {
				c, _ := probe(larger, x)
				*c = x
			}
		}
		s.cells[i].Store(&larger)
	}
	return true
}
