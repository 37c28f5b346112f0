package table

import (
	"math/bits"

	"instep/runtime/digest"
)

// A step's digest is of what it puts, and not of what the pages then hold. So that a mistake in those shows
// before anybody reads it, a node reads a little of its tables back now and then, for the trace checker.

const (
	// sampleBytes bounds the average size of a sampled bucket.
	sampleBytes = 32 << 10
	// A table is busy if it has had busyEdits since the last call of Samples. Its checkpoints then
	// come soon and show all of it, so it skips from minSkips to twice as many calls after each sample.
	busyEdits = 16
	minSkips  = 6
)

// Sample is the digest of one bucket of a table.
type Sample struct{ Bucket, Buckets, Digest uint64 }

// sweep is how far the samples have gone round the digests of keys.
type sweep struct {
	edited     uint64 // the digest of the last key that was edited since the last samples, or 0
	next, last uint64 // digests in the next bucket to sample, and in that with which the round ends
	active     bool
	edits      int // since the last call of Samples
	skips      int // calls that are still to be skipped while the table is busy
}

func (s *sweep) noteEdit(h uint64) {
	s.edited = h
	s.edits++
}

// skip reports whether this call of Samples is one that a busy table leaves out.
func (s *sweep) skip() bool {
	isBusy := s.edits >= busyEdits
	s.edits = 0
	s.skips--
	return isBusy && s.skips >= 0
}

// Samples yields the bucket of the latest edit, if that is new, and the next of a round through all buckets.
// It yields nothing once a whole round has followed the latest edit.
func (t Table) Samples(yield func(Sample) bool) {
	if t.state == nil || t.sweep.skip() {
		return
	}
	s := &t.sweep
	depth := uint(bits.Len64(uint64(t.Size() / sampleBytes)))
	shift := 64 - depth
	if edited := s.edited; edited != 0 {
		// The skips vary, so that a host's tables are not all sampled in one turn.
		*s = sweep{next: s.next, last: s.next - 1<<shift, active: true, skips: minSkips + int(edited%minSkips)}
		if edited>>shift != s.next>>shift && !yield(t.sample(edited, depth)) {
			return
		}
	}
	if s.active {
		at := s.next
		s.active = at>>shift != s.last>>shift
		s.next += 1 << shift
		yield(t.sample(at, depth))
	}
}

// sample reads back the entries whose digests have the top depth bits of h.
func (t Table) sample(h uint64, depth uint) Sample {
	rest := uint64(1<<64-1) >> depth
	sum := digest.EmptyFunc
	for key, value := range t.between(h&^rest, h|rest) {
		if k := digest.String(key); k|rest == h|rest {
			sum += digest.Entry(k, digest.String(value))
		}
	}
	return Sample{Bucket: h >> (64 - depth), Buckets: 1 << depth, Digest: sum}
}
