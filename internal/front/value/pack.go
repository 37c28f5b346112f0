package value

import "unsafe"

// A packed value lies whole in one block of memory: its collections, and then
// its strings. It points only into that block and at what is never freed, so
// the block is allocated as plain words, which the collector does not scan.

// maxPacked bounds a block's bytes, since any part of it keeps all of it alive.
const maxPacked = 1024

// poolBlock is the bytes of a Pool's largest block. Go's allocator puts six of this size in a span, where each of 8 KiB would need its own.
const poolBlock = 9472

// loose reports whether Pack would copy v.
func (v Value) loose() bool { return v.n&(flagTemp|flagPooled) != 0 && v.p != nil }

// Pack is Keep for a value that shares little with others. A small one costs one
// allocation. It also copies what lies in a Pool, so as not to keep that block alive.
func Pack(v Value) Value {
	if v.loose() {
		return pack(v)
	}
	return v
}

func pack(v Value) Value {
	if k := v.Kind(); k == KindString || k.isBig() {
		return keep(v, Keep)
	} else if size := packedSize(v, maxPacked); size <= maxPacked {
		p := newPacker(size, 0)
		packed, _ := p.collection(v)
		return packed
	}
	return keep(v, Pack)
}

// Pool packs values that die in about the order in which they are made, as those of a queue do,
// side by side in large blocks. The zero Pool is ready, and a nil one packs each value by itself.
type Pool struct {
	packer
	size int // of the last block
	// spare is no items, at the slots after those that Grow last added. An empty sequence grows there.
	spare Value
}

// Pack gives a lasting value equal to v.
func (p *Pool) Pack(v Value) Value {
	if p == nil || !v.loose() || v.IsBig() {
		return Pack(v)
	} else if v.Kind() == KindString {
		return p.packText(v)
	}
	from, to := p.from, p.to
	if packed, ok := p.collection(v); ok {
		return packed
	}
	clear(unsafe.Slice((*uint64)(unsafe.Add(p.block, from)), (p.from-from)/8))
	p.from = from
	p.to = to
	if packedSize(v, maxPacked) > maxPacked {
		return keep(v, p.Pack)
	}
	p.renew()
	packed, _ := p.collection(v)
	return packed
}

// renew begins the next block.
func (p *Pool) renew() {
	p.size = min(max(2*p.size, maxPacked), poolBlock)
	p.packer = newPacker(p.size, flagPooled)
}

func (p *Pool) packText(v Value) Value {
	if v.Len() > maxPacked {
		return Pack(v)
	} else if v.Len() > p.to-p.from {
		p.renew()
	}
	return p.text(v)
}

// permanent reports whether v points at nothing that can be freed.
func (v Value) permanent() bool {
	return v.p == nil || v.p == unsafe.Pointer(&nothing[1]) || v.n&flagSymbol != 0
}

func (v Value) packable() bool {
	k := Kind(v.n >> kindShift)
	return !k.isBig() && (k != KindFunc || v.HasShape())
}

// packedSize is the bytes that a collection takes. It is more than limit if it cannot be packed.
func packedSize(v Value, limit int) int {
	size := (v.Len() + 1) * slot
	if !v.packable() || size > limit {
		return limit + 1
	}
	for _, x := range v.Items() {
		if x.permanent() {
			continue
		} else if Kind(x.n>>kindShift) == KindString {
			size += x.Len()
		} else {
			size += packedSize(x, limit-size)
		}
	}
	return size
}

// packer fills a block with collections from its start, and with strings from its end.
type packer struct {
	block    unsafe.Pointer
	from, to int // the free bytes
	flags    uint64
}

func newPacker(size int, flags uint64) packer {
	return packer{unsafe.Pointer(unsafe.SliceData(make([]uint64, (size+7)/8))), 0, size, flags}
}

// text copies a string that fits.
func (p *packer) text(v Value) Value {
	p.to -= v.Len()
	text := unsafe.Add(p.block, p.to)
	copy(unsafe.Slice((*byte)(text), v.Len()), v.Text())
	return Value{text, v.n&^flagMask | p.flags}
}

// collection copies one that is not empty. It reports false if that cannot be packed or does not fit.
func (p *packer) collection(v Value) (Value, bool) {
	items := v.Items()
	at := p.from
	if at+(len(items)+1)*slot > p.to || !v.packable() {
		return v, false
	}
	p.from += (len(items) + 1) * slot
	to := unsafe.Slice((*Value)(unsafe.Add(p.block, at)), len(items)+1)
	to[0].n = v.knownDigest()
	if Kind(v.n>>kindShift) == KindFunc {
		to[0].p = v.header().p
	}
	for i, x := range items {
		switch {
		case x.permanent():
		case Kind(x.n>>kindShift) == KindString:
			if p.to-x.Len() < p.from {
				return v, false
			}
			x = p.text(x)
		default:
			var ok bool
			if x, ok = p.collection(x); !ok {
				return v, false
			}
		}
		to[i+1] = x
	}
	return Value{unsafe.Pointer(&to[1]), v.n&^flagMask | p.flags}, true
}
