package eval

import (
	"math"
	"math/bits"
	"slices"

	"instep/internal/front/value"
	"instep/runtime/digest"
)

// tagOrder finds the tags of a byteTable that lie in a range, so that a bucket costs what it holds.
// The index cannot: it is ordered by the low bits of the tags, or keys that come bucket by bucket would all collide.
type tagOrder struct {
	// bins has the tags by their top bits. It may have one twice, and keeps those of removed keys.
	bins  [][]uint32
	shift uint
}

// slotsPerBin makes a bin hold a few dozen tags, so that the bins stay in the cache while keys are added.
const slotsPerBin = 128

func newTagOrder(index []uint64) *tagOrder {
	depth := bits.Len(uint(len(index) / slotsPerBin))
	o := &tagOrder{bins: make([][]uint32, 1<<depth), shift: uint(64 - depth)}
	for _, slot := range index {
		if slot > vacated {
			o.add(slot)
		}
	}
	return o
}

// add takes a digest, or a slot.
func (o *tagOrder) add(hash uint64) {
	bin := &o.bins[hash>>o.shift]
	*bin = append(*bin, uint32(hash>>tagShift))
}

// between gives, once each, the tags of the digests from low to high, and a few beside them.
func (o *tagOrder) between(low, high uint64) []uint32 {
	tags := slices.Concat(o.bins[low>>o.shift : high>>o.shift+1]...)
	slices.Sort(tags)
	return slices.Compact(tags)
}

// bucket is Bucket(t, i, n).
func (t *byteTable) bucket(a *value.Arena, i, n int64) value.Value {
	if t.order == nil {
		t.order = newTagOrder(t.index)
	}
	low, high := bucketBounds(i, n)
	mask := uint32(len(t.index) - 1)
	var keys, values []value.Value
	for _, tag := range t.order.between(low, high) {
		for at := tag; t.index[at&mask] != 0; at++ {
			slot := t.index[at&mask]
			if slot == vacated || uint32(slot>>tagShift) != tag {
				continue
			}
			if k, v := t.entry(slot); digest.Bucket(digest.String(view(k)), n) == i {
				keys = append(keys, value.Borrow(view(k)))
				values = append(values, value.Borrow(view(v)))
			}
		}
	}
	return a.Func(keys, values)
}

// bucketBounds gives a range of digests that has all of bucket i of n.
func bucketBounds(i, n int64) (low, high uint64) {
	low, _ = bits.Div64(uint64(i), 0, uint64(n))
	high, _ = bits.Div64(uint64(i), math.MaxUint64, uint64(n))
	return low, high
}

// bucket is Bucket(t, i, n). It goes down to the twig that has the bits in which the bucket's digests agree.
func (t *trie) bucket(a *value.Arena, i, n int64) value.Value {
	low, high := bucketBounds(i, n)
	w := t.root
	for used := 0; used+twigBits <= min(bits.LeadingZeros64(low^high), digestBits); used += twigBits {
		at, _, taken := w.locate(value.None, low, used)
		if !taken || w.slots[at].below == nil {
			break
		}
		w = w.slots[at].below
	}
	var keys, values []value.Value
	w.all(func(e entry) bool {
		if digest.Bucket(e.key.Digest(), n) == i {
			keys = append(keys, e.key)
			values = append(values, e.v)
		}
		return true
	})
	return a.Func(keys, values)
}
