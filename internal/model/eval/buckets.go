package eval

import (
	"math"
	"math/bits"
	"slices"

	"instep/internal/front/value"
	"instep/runtime/digest"
)

// tagOrder finds the tags of an entrySet that lie in a range, so that a bucket costs what it holds.
// The index cannot: it is ordered by the low bits of the tags, or keys that come bucket by bucket would all collide.
type tagOrder struct {
	// bins has the tags by their top bits. It may have one twice, and keeps those of removed keys.
	bins  [][]uint32
	shift uint
	count int
}

// slotsPerBin makes a bin hold a few dozen tags, so that the bins stay in the cache while keys are added.
const slotsPerBin = 128

func newTagOrder(index []uint64) *tagOrder {
	depth := bits.Len(uint(len(index) / slotsPerBin))
	o := &tagOrder{bins: make([][]uint32, 1<<depth), shift: uint(64 - depth)}
	for _, slot := range index {
		if slot != 0 {
			o.add(slot)
		}
	}
	return o
}

// add takes a digest, or a slot.
func (o *tagOrder) add(hash uint64) {
	o.count++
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
	h := t.holder
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.order == nil {
		h.order = newTagOrder(h.index)
	}
	var keys, values []value.Value
	for _, tag := range h.order.between(bucketBounds(i, n)) {
		for at := uint64(tag); *h.slot(at) != 0; at++ {
			slot := *h.slot(at)
			if uint32(slot>>tagShift) != tag {
				continue
			}
			e := h.pages.at(uint32(slot))
			if k, v := e.parts(); e.holders()&h.bit != 0 && digest.Bucket(digest.String(k), n) == i {
				keys = append(keys, value.Borrow(k))
				values = append(values, value.Borrow(v))
			}
		}
	}
	return a.Func(keys, values)
}

// sumsPerBucket is how much finer than asked a table's sums are made, so that a growing one seldom needs new ones.
const sumsPerBucket = 4

// BucketDigest is the digest of Bucket(f, i, n), for an i below n.
func BucketDigest(a *value.Arena, f value.Value, i, n int64) uint64 {
	t := asByteTable(f)
	if t == nil || n&(n-1) != 0 || n > int64(t.count) {
		defer a.Release(a.Mark())
		return Bucket(a, nil, f, i, n).Digest()
	}
	if int64(len(t.sums)) < n {
		t.sums = make([]uint64, sumsPerBucket*n)
		t.holder.each(func(key, v string) {
			hash := digest.String(key)
			t.sums[digest.Bucket(hash, sumsPerBucket*n)] += digest.Entry(hash, digest.String(v))
		})
	}
	sum := digest.EmptyFunc
	each := int64(len(t.sums)) / n
	for _, part := range t.sums[i*each:][:each] {
		sum += part
	}
	return sum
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
