package value

import "unsafe"

// Big is a large function that its owner edits in place.
type Big interface {
	// Get returns None and false for a key outside the domain.
	Get(key Value) (Value, bool)
	Len() int
	Digest() uint64
	// All visits the entries in any order.
	All(visit func(key, value Value) bool)
	// Clone makes a copy that later edits of either one do not affect.
	Clone() Big
}

// Lend makes a temporary value of *b as it is now. It is good until *b changes; Keep clones it.
func Lend(b *Big) Value {
	if (*b).Len() == 0 {
		return EmptySeq
	}
	return Value{unsafe.Pointer(b), uint64(KindBig)<<kindShift | flagTemp | uint64((*b).Len())}
}

// Big is the content of a value of KindBig.
func (v Value) Big() Big { return *(*Big)(v.p) }

// Plain turns a value of KindBig into a Seq or Func, and returns any other as it is.
func (v Value) Plain() Value {
	if v.Kind() != KindBig {
		return v
	}
	return v.flatten()
}

func (v Value) flatten() Value {
	keys, values := make([]Value, 0, v.Len()), make([]Value, 0, v.Len())
	for k, x := range v.Big().All {
		keys, values = append(keys, k), append(values, x)
	}
	return Func(keys, values)
}

// The slots after a roomy sequence's items are free, and the last of them is a wall.
var free, wall = tagged(KindNone, 1), tagged(KindNone, 2)

// Grow appends items to a lasting sequence in amortized constant time each,
// and gives a lasting one. It fills spare slots after seq, which no other value
// covers, so seq is unchanged; but only one goroutine may grow a sequence.
func Grow(seq Value, items ...Value) Value {
	for i, x := range items {
		n := seq.Len()
		if seq.n&flagRoomy == 0 || *(*Value)(unsafe.Add(seq.p, n*slot)) != free {
			room := make([]Value, n+n/2+len(items)-i+4)
			copy(room, seq.Items())
			for j := n; j < len(room); j++ {
				room[j] = free
			}
			room[len(room)-1] = wall
			seq = Value{unsafe.Pointer(&room[0]), uint64(KindSeq)<<kindShift | flagView | flagRoomy | uint64(n)}
		}
		*(*Value)(unsafe.Add(seq.p, n*slot)) = Keep(x)
		seq.n++
	}
	return seq
}
