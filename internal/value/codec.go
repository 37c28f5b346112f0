package value

import (
	"encoding/binary"
	"sync"
)

// Dictionary numbers the strings, model values and record shapes that its
// codecs meet. The zero Dictionary is ready, and goroutines may share one.
type Dictionary struct {
	mu     sync.Mutex
	ids    map[uint64][]uint64 // by digest
	values []Value
}

// Codec turns values into a few bytes and back, for holding many in memory.
// Equal values get equal bytes from all codecs of a dictionary. A Codec belongs to one goroutine.
type Codec struct {
	dict   *Dictionary
	recent [256]struct {
		v  Value
		id uint64
	}
	values []Value // a prefix of the dictionary's
}

// Codec makes a codec that uses d.
func (d *Dictionary) Codec() *Codec { return &Codec{dict: d} }

// A value starts with a varint: one of these in its low three bits, and a number above them.
const (
	codeInt    = iota // the integer, zigzagged
	codeWide          // then the integer in 8 bytes
	codeAtom          // a dictionary id
	codeSeq           // the length, then the items
	codeSet           // the same
	codeRecord        // the domain's dictionary id, then the values
	codeFunc          // the length, the keys, then the values
	codeBool
)

func (c *Codec) id(v Value) uint64 {
	r := &c.recent[uint64(uintptr(v.p))*0x9e3779b97f4a7c15>>56]
	if Equal(r.v, v) {
		return r.id
	}
	r.v = Keep(v)
	d, h := c.dict, v.Digest()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r.id = range d.ids[h] {
		if Equal(d.values[r.id], v) {
			return r.id
		}
	}
	if d.ids == nil {
		d.ids = map[uint64][]uint64{}
	}
	r.id = uint64(len(d.values))
	d.ids[h], d.values = append(d.ids[h], r.id), append(d.values, r.v)
	return r.id
}

func (c *Codec) lookup(id uint64) Value {
	if id >= uint64(len(c.values)) {
		c.dict.mu.Lock()
		c.values = c.dict.values
		c.dict.mu.Unlock()
	}
	return c.values[id]
}

// Append appends the encoding of v to b.
func (c *Codec) Append(b []byte, v Value) []byte {
	switch v = v.Plain(); v.Kind() {
	case KindInt:
		if z := uint64(v.Int()<<1 ^ v.Int()>>63); z < 1<<61 {
			return binary.AppendUvarint(b, z<<3) // codeInt is 0
		}
		return binary.LittleEndian.AppendUint64(append(b, codeWide), v.n)
	case KindBool:
		return append(b, byte(v.n&1)<<3|codeBool)
	case KindSeq:
		b = binary.AppendUvarint(b, uint64(v.Len())<<3|codeSeq)
	case KindSet:
		b = binary.AppendUvarint(b, uint64(v.Len())<<3|codeSet)
	case KindFunc:
		if keys := v.keys(); keys[len(keys)-1].Kind() <= KindString {
			b = binary.AppendUvarint(b, c.id(v.domain())<<3|codeRecord)
			break
		}
		b = binary.AppendUvarint(b, uint64(v.Len())<<3|codeFunc)
		for _, k := range v.keys() {
			b = c.Append(b, k)
		}
	default:
		return binary.AppendUvarint(b, c.id(v)<<3|codeAtom)
	}
	for _, x := range v.Items() {
		b = c.Append(b, x)
	}
	return b
}

// Decode reads a value that Append wrote at the start of b, makes it in a, and returns the rest of b.
func (c *Codec) Decode(a *Arena, b []byte) (Value, []byte) {
	u, size := binary.Uvarint(b)
	b = b[size:]
	var v Value
	var items []Value
	switch n := u >> 3; u & 7 {
	case codeInt:
		return Int(int64(n>>1) ^ -int64(n&1)), b
	case codeWide:
		return Value{n: binary.LittleEndian.Uint64(b)}, b[8:]
	case codeBool:
		return Bool(n != 0), b
	case codeAtom:
		return c.lookup(n), b
	case codeSeq:
		v, items = a.NewSeq(int(n))
	case codeSet:
		v, items = a.NewSet(int(n))
	case codeRecord:
		v, items = a.NewFunc(c.lookup(n))
	case codeFunc:
		domain, keys := a.NewSet(int(n))
		for i := range keys {
			keys[i], b = c.Decode(a, b)
		}
		v, items = a.NewFunc(domain)
	}
	for i := range items {
		items[i], b = c.Decode(a, b)
	}
	return v, b
}
