package eval

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"instep/internal/value"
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
			keys, values = append(keys, k), append(values, v)
		}
		f.plain = value.Func(keys, values)
	}
	return f.plain
}

// byteTable maps strings to strings, and holds no pointer for the collector to follow.
// Clones share storage until one of them is edited, which then copies it all.
type byteTable struct {
	flat
	// index is probed linearly. A slot is empty, vacated, or a tag above an entry's
	// offset in words. The tag is the high half of the key's digest, and its low bits say where probing starts.
	index []uint64
	// data has entries, padded to words: the key's length and the value's in four bytes each,
	// what the entry adds to the digest in eight, the key, the value.
	data   []byte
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
	vacated    = 1
	tagShift   = 32
	offsetMask = 1<<tagShift - 1
	word       = 8
	entryHead  = 16
)

func asByteTable(v value.Value) *byteTable {
	if v.Kind() != value.KindBig {
		return nil
	}
	t, _ := v.Big().(*byteTable)
	return t
}

func (t *byteTable) entry(slot uint64) (key, v []byte) {
	b := t.data[slot&offsetMask*word:]
	k, n := int(binary.LittleEndian.Uint32(b)), int(binary.LittleEndian.Uint32(b[4:]))
	return b[entryHead:][:k], b[entryHead+k:][:n]
}

// share is the bytes that hold what an entry adds to the digest.
func (t *byteTable) share(slot uint64) []byte { return t.data[slot&offsetMask*word+word:][:word] }

func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// find gives the key's slot, or the empty one that ends its probe.
func (t *byteTable) find(key string, hash uint64) *uint64 {
	for i := hash >> tagShift; ; i++ {
		slot := &t.index[i&uint64(len(t.index)-1)]
		if *slot == 0 {
			return slot
		} else if *slot != vacated && (*slot^hash)&^offsetMask == 0 {
			if k, _ := t.entry(*slot); view(k) == key {
				return slot
			}
		}
	}
}

func (t *byteTable) Get(key value.Value) (value.Value, bool) {
	if key.Kind() == value.KindString && t.count > 0 {
		if slot := *t.find(key.Text(), key.Digest()); slot != 0 {
			_, v := t.entry(slot)
			return value.Borrow(view(v)), true
		}
	}
	return value.None, false
}

// fewEdits is too few to be worth a copy of a table.
const fewEdits = 64

// isCopiedOften reports whether the table is about to be copied, and would be better off as a trie.
func (t *byteTable) isCopiedOften() bool { return t.shared && t.hurried >= 8 && t.count > smallSeq }

// prepare makes the table private, with room for one more entry and little waste.
func (t *byteTable) prepare() {
	t.plain = value.Value{}
	t.edits++
	compact := len(t.data) == 0 || len(t.data) > 2*(t.bytes+(entryHead+word)*t.count)+4096
	if !t.shared && !compact && 4*t.used < 3*len(t.index) {
		return
	}
	if t.shared {
		if t.hurried++; t.edits > fewEdits {
			t.hurried = 0
		}
		t.edits = 0
	}
	old, slots := *t, 64
	for slots < 2*t.count {
		slots *= 2
	}
	t.order = nil
	t.index, t.used, t.shared = make([]uint64, slots), t.count, false
	if compact {
		t.data = make([]byte, 2*word, 2*word+t.bytes+(entryHead+word)*t.count) // no offset looks like an empty or vacated slot
	} else if old.shared {
		t.data = slices.Clone(t.data)
	}
	for _, slot := range old.index {
		if slot <= vacated {
			continue
		} else if compact {
			k, v := old.entry(slot)
			slot = slot&^offsetMask | t.store(view(k), view(v), binary.LittleEndian.Uint64(old.share(slot)))
		}
		i := slot >> tagShift
		for t.index[i&uint64(slots-1)] != 0 {
			i++
		}
		t.index[i&uint64(slots-1)] = slot
	}
}

// store appends an entry to data, and gives its offset in words.
func (t *byteTable) store(key, v string, share uint64) uint64 {
	at := len(t.data)
	end := at + (entryHead+len(key)+len(v)+word-1)/word*word
	if end > cap(t.data) {
		t.data = append(make([]byte, 0, end+end/2), t.data...)
	}
	t.data = t.data[:end]
	binary.LittleEndian.PutUint64(t.data[at:], uint64(len(key))|uint64(len(v))<<32)
	binary.LittleEndian.PutUint64(t.data[at+word:], share)
	copy(t.data[at+entryHead+copy(t.data[at+entryHead:], key):], v)
	return uint64(at / word)
}

func (t *byteTable) put(key, v value.Value) bool {
	if key.Kind() != value.KindString || v.Kind() != value.KindString || t.isCopiedOften() {
		return false
	}
	t.putString(textPut{key.Text(), v.Text(), key.Digest(), v.Digest()})
	return true
}

// warm touches the slots at which the probes for some keys start, and then the entries that they hold.
//
//go:noinline
func (t *byteTable) warm(puts []textPut) (sum byte) {
	var slots [maxBatch]uint64
	for i := range puts {
		slots[i] = t.index[puts[i].keyDigest>>tagShift&uint64(len(t.index)-1)]
	}
	for _, slot := range slots[:len(puts)] {
		at := int(slot & offsetMask * word)
		sum += t.data[at] + t.data[min(at+64, len(t.data)-1)] + t.data[min(at+127, len(t.data)-1)]
	}
	return sum
}

// textPut is an entry that is to be put, with the digests of its parts.
type textPut struct {
	key, v               string
	keyDigest, valDigest uint64
}

func (t *byteTable) putString(p textPut) {
	t.prepare()
	slot, share := t.find(p.key, p.keyDigest), digest.Entry(p.keyDigest, p.valDigest)
	t.sum += share
	if *slot != 0 {
		t.sum -= binary.LittleEndian.Uint64(t.share(*slot))
		_, old := t.entry(*slot)
		if len(old) == len(p.v) {
			binary.LittleEndian.PutUint64(t.share(*slot), share)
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
	*slot = p.keyDigest&^offsetMask | t.store(p.key, p.v, share)
	t.count++
	t.bytes += len(p.key) + len(p.v)
}

func (t *byteTable) remove(key value.Value) {
	if old, ok := t.Get(key); ok {
		t.prepare()
		slot := t.find(key.Text(), key.Digest())
		t.sum -= binary.LittleEndian.Uint64(t.share(*slot))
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

func digestOf(all func(func(key, v value.Value) bool)) uint64 {
	h := digest.EmptyFunc
	for k, v := range all {
		h += digest.Entry(k.Digest(), v.Digest())
	}
	return h
}

type entry struct{ key, v value.Value }
