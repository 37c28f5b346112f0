package value

import "unsafe"

// A packed value lies whole in one block of memory: its collections, and then
// its strings. It points only into that block and at what is never freed, so
// the block is allocated as plain words, which the collector does not scan.

// maxPacked bounds a block's bytes, since any part of it keeps all of it alive.
const maxPacked = 1024

// Pack is Keep for a value that shares little with others. A small one costs one allocation.
func Pack(v Value) Value {
	if !v.Temporary() {
		return v
	} else if k := v.Kind(); k == KindString || k == KindBig {
		return keep(v, Keep)
	}
	var room extent
	if !room.add(v) {
		return keep(v, Pack)
	}
	block := unsafe.Pointer(unsafe.SliceData(make([]uint64, (room.slots+room.text+7)/8)))
	p := packer{block, extent{text: room.slots}}
	return p.collection(v)
}

// extent counts the bytes of collections and of strings.
type extent struct{ slots, text int }

// permanent reports whether v points at nothing that can be freed.
func (v Value) permanent() bool {
	return v.p == nil || v.p == unsafe.Pointer(&nothing[1]) || v.n&flagSymbol != 0
}

// add counts a collection that is not empty, and reports whether it can be packed.
func (e *extent) add(v Value) bool {
	e.slots += (v.Len() + 1) * slot
	if k := v.Kind(); k == KindBig || e.slots > maxPacked || k == KindFunc && !v.HasShape() {
		return false
	}
	for _, x := range v.Items() {
		if x.permanent() {
			continue
		} else if Kind(x.n>>kindShift) == KindString {
			e.text += x.Len()
		} else if !e.add(x) {
			return false
		}
	}
	return e.slots+e.text <= maxPacked
}

// packer fills a block. next has the offsets of the next collection and the next string.
type packer struct {
	block unsafe.Pointer
	next  extent
}

func (p *packer) collection(v Value) Value {
	to := unsafe.Slice((*Value)(unsafe.Add(p.block, p.next.slots)), v.Len()+1)
	p.next.slots += len(to) * slot
	if to[0].n = v.knownDigest(); v.Kind() == KindFunc {
		to[0].p = v.header().p
	}
	for i, x := range v.Items() {
		if x.permanent() {
			to[i+1] = x
		} else if Kind(x.n>>kindShift) == KindString {
			at := unsafe.Add(p.block, p.next.text)
			p.next.text += copy(unsafe.Slice((*byte)(at), x.Len()), x.Text())
			to[i+1] = Value{at, x.n &^ flagMask}
		} else {
			to[i+1] = p.collection(x)
		}
	}
	return Value{unsafe.Pointer(&to[1]), v.n &^ flagMask}
}
