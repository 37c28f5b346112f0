package node

import "math/bits"

// dice decides which alternative of a choice is tried first. A counter would not
// do: it falls into step with the design's own loops, and some choice never gets
// its turn. The choices are recorded, so replay needs no dice.
type dice uint64

// throw gives the next number of a linear congruential generator. Its high bits are the good ones.
func (d *dice) throw() uint64 {
	*d = *d*6364136223846793005 + 1442695040888963407
	return uint64(*d)
}

// below gives each of 0..n-1 equally often.
func (d *dice) below(n int) int {
	high, _ := bits.Mul64(d.throw(), uint64(n))
	return int(high)
}

// rarely is true one time in eight.
func (d *dice) rarely() bool { return d.throw()>>61 == 0 }

// firstBranch gives the branch at which an either of n branches starts. It is mostly
// 0, since designs put their inputs first to make batches.
func (d *dice) firstBranch(n int) int {
	if d.rarely() {
		return d.below(n)
	}
	return 0
}
