package eval

import (
	"instep/internal/front/value"
	"instep/runtime/digest"
)

// table is a large function that replay edits in place: a byteTable or a trie.
type table interface {
	value.Big
	// put reports false, and changes nothing, if the table cannot hold such an entry.
	put(key, v value.Value) bool
	remove(key value.Value)
	// anyKey is a value of the kind of one of the keys.
	anyKey() value.Value
}

// flat remembers a table's Plain form until the next edit.
type flat struct {
	plain value.Value // the zero Value if not known
}

func (f *flat) flatten(all func(func(key, v value.Value) bool)) value.Value {
	if f.plain.IsInt() {
		var keys, values []value.Value
		for k, v := range all {
			keys = append(keys, k)
			values = append(values, v)
		}
		f.plain = value.Func(keys, values)
	}
	return f.plain
}

// byteTable maps strings to strings, and holds no pointer for the collector to follow.
// Clones share storage until one of them is edited, which then copies it all.
type byteTable struct {
	flat
	// index is probed linearly. A slot is empty, vacated, or a tag above an entry's address.
	// The tag is the high half of the key's digest, and its low bits say where probing starts.
	index []uint64
	pages pages
	// found is the entry that Get last found, if the table has not been edited since. Steps often test a key and then read it.
	found  stored
	count  int
	used   int    // slots that are not empty
	bytes  int    // of live keys and values
	sum    uint64 // what the entries add to the digest
	shared bool
	// order is nil until a bucket is asked for, and again once the index has been rebuilt.
	order *tagOrder
	// edits counts those since the table was last copied, and hurried the copies in a row that came after only a few.
	edits, hurried int
}

const (
	vacated  = 1
	tagShift = 32
	tagMask  = 1<<64 - 1<<tagShift
)

func asByteTable(v value.Value) *byteTable {
	if v.Kind() != value.KindBig {
		return nil
	}
	t, _ := v.Big().(*byteTable)
	return t
}

func (t *byteTable) entry(slot uint64) (key, v []byte) { return t.pages.at(uint32(slot)).parts() }

// find gives the key's slot, or the empty one that ends its probe.
func (t *byteTable) find(key string, hash uint64) *uint64 {
	for i := hash >> tagShift; ; i++ {
		slot := &t.index[i&uint64(len(t.index)-1)]
		if *slot == 0 {
			return slot
		} else if *slot != vacated && (*slot^hash)&tagMask == 0 {
			if k, _ := t.entry(*slot); view(k) == key {
				return slot
			}
		}
	}
}

func (t *byteTable) Get(key value.Value) (value.Value, bool) {
	if key.Kind() != value.KindString || t.count == 0 {
		return value.None, false
	}
	if t.found != nil {
		if k, v := t.found.parts(); view(k) == key.Text() {
			return value.Borrow(view(v)), true
		}
	}
	slot := *t.find(key.Text(), key.Digest())
	if slot == 0 {
		return value.None, false
	}
	t.found = t.pages.at(uint32(slot))
	_, v := t.found.parts()
	return value.Borrow(view(v)), true
}

// fewEdits is too few to be worth a copy of a table.
const fewEdits = 64

// isCopiedOften reports whether the table is about to be copied, and would be better off as a trie.
func (t *byteTable) isCopiedOften() bool { return t.shared && t.hurried >= 8 && t.count > smallSeq }

// prepare makes the table private, with room for one more entry and little waste.
func (t *byteTable) prepare() {
	t.plain = value.Value{}
	t.found = nil
	t.edits++
	if t.shared {
		t.unshare()
	}
	if 4*t.used >= 3*len(t.index) {
		t.reindex()
	}
	if live := t.bytes + (entryHead+word)*t.count; t.pages.size > live+live/2+4096 {
		t.compact()
	}
}

func (t *byteTable) unshare() {
	t.hurried++
	if t.edits > fewEdits {
		t.hurried = 0
	}
	t.edits = 0
	t.shared = false
	t.pages = t.pages.clone()
	t.reindex()
}

// reindex makes a new index, which is at most half full.
func (t *byteTable) reindex() {
	old := t.index
	slots := 64
	for slots < 2*t.count {
		slots *= 2
	}
	t.index = make([]uint64, slots)
	clear(t.index) // a fresh page of memory that is read before it is written costs two faults
	t.used = t.count
	t.order = nil
	for _, slot := range old {
		if slot > vacated {
			i := slot >> tagShift
			for t.index[i&uint64(slots-1)] != 0 {
				i++
			}
			t.index[i&uint64(slots-1)] = slot
		}
	}
}

// compact moves the live entries to new pages, and to a new index.
func (t *byteTable) compact() {
	old := t.pages
	oldIndex := t.index
	t.pages = pages{}
	t.index = nil
	t.reindex()
	old.drain(func(address uint32, s stored) {
		key, v := s.parts()
		hash := digest.String(view(key))
		for i := hash >> tagShift; oldIndex[i&uint64(len(oldIndex)-1)] != 0; i++ {
			if oldIndex[i&uint64(len(oldIndex)-1)] == hash&tagMask|uint64(address) {
				*t.find(view(key), hash) = hash&tagMask | uint64(t.pages.add(view(key), view(v), s.share()))
				return
			}
		}
	})
}

func (t *byteTable) put(key, v value.Value) bool {
	if key.Kind() != value.KindString || v.Kind() != value.KindString || t.isCopiedOften() || t.pages.isFull() {
		return false
	}
	t.putString(textPut{key.Text(), v.Text(), key.Digest(), v.Digest()})
	return true
}

// warm touches the slots at which the probes for up to maxBatch digests start, and then the entries that they hold.
//
//go:noinline
func (t *byteTable) warm(hashes []uint64) (sum byte) {
	var slots [maxBatch]uint64
	for i, hash := range hashes {
		slots[i] = t.index[hash>>tagShift&uint64(len(t.index)-1)]
	}
	for i, hash := range hashes {
		if slot := t.probe(slots[i], hash); slot != 0 {
			s := t.pages.at(uint32(slot))
			sum += s[0] + s[min(64, len(s)-1)] + s[min(128, len(s)-1)]
		}
	}
	return sum
}

// probe gives the first slot with the tag of a digest, or 0. first is the slot at which probing starts.
func (t *byteTable) probe(first, hash uint64) uint64 {
	slot := first
	for i := hash>>tagShift + 1; slot == vacated || slot != 0 && (slot^hash)&tagMask != 0; i++ {
		slot = t.index[i&uint64(len(t.index)-1)]
	}
	return slot
}

// textPut is an entry that is to be put, with the digests of its parts.
type textPut struct {
	key, v               string
	keyDigest, valDigest uint64
}

func (t *byteTable) putString(p textPut) {
	t.prepare()
	slot := t.find(p.key, p.keyDigest)
	share := digest.Entry(p.keyDigest, p.valDigest)
	t.sum += share
	if *slot != 0 {
		s := t.pages.at(uint32(*slot))
		t.sum -= s.share()
		_, old := s.parts()
		if len(old) == len(p.v) {
			s.setShare(share)
			copy(old, p.v)
			return
		}
		t.count--
		t.bytes -= len(p.key) + len(old)
	} else {
		t.used++
		if t.order != nil {
			t.order.add(p.keyDigest)
		}
	}
	*slot = p.keyDigest&tagMask | uint64(t.pages.add(p.key, p.v, share))
	t.count++
	t.bytes += len(p.key) + len(p.v)
}

func (t *byteTable) remove(key value.Value) {
	if old, ok := t.Get(key); ok {
		t.prepare()
		slot := t.find(key.Text(), key.Digest())
		t.sum -= t.pages.at(uint32(*slot)).share()
		*slot = vacated
		t.count--
		t.bytes -= key.Len() + old.Len()
	}
}

func (t *byteTable) all(visit func(key, v value.Value) bool) {
	for _, slot := range t.index {
		if slot > vacated {
			if k, v := t.entry(slot); !visit(value.Borrow(view(k)), value.Borrow(view(v))) {
				return
			}
		}
	}
}

func (t *byteTable) anyKey() value.Value { return value.String("") }

func (t *byteTable) Len() int           { return t.count }
func (t *byteTable) Digest() uint64     { return digest.EmptyFunc + t.sum }
func (t *byteTable) Plain() value.Value { return t.flatten(t.all) }

func (t *byteTable) Clone() value.Big {
	t.shared = true
	return new(*t)
}

type entry struct{ key, v value.Value }

// TableBuilder makes a large function on strings, entry by entry, in the form in which replay edits it.
type TableBuilder struct{ table value.Big }

// NewTableBuilder starts with no entry.
func NewTableBuilder() *TableBuilder { return &TableBuilder{new(byteTable)} }

// Put adds a copy of an entry.
func (b *TableBuilder) Put(key, v value.Value) { tablePut(&b.table, key, v) }

// Owned gives the function. It may be the Value of one Slot; anything else must Keep it.
func (b *TableBuilder) Owned() value.Value { return value.Lend(&b.table) }
