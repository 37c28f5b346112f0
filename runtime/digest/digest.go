// Package digest defines the 64-bit digest of a value and of a run of steps.
// It depends on the TLA+ value alone, never on how a program holds it.
//
//	boolean, integer, string   Bool, Int, String
//	model value                Model
//	set                        EmptySet + the sum of Member(element)
//	function                   EmptyFunc + the sum of Entry(key, value)
//
// A sequence is a function on 1..n, a record a function on strings, and a log
// the record [base, items].
//
// A node has one chain, which starts at its boot's nonce. A committed step
// folds into it with Mix, in the order in which they ran:
//
//	an assignment   Edit(variable, edit), each key of the path, each argument
//	a copy          Edit(variable, edit), each key of the path, String(source variable)
//	a write         Send(variable), the index if there is one, the value
//	a goto          String(label)
//
// A write that leaves the node is not among those. After the goto, the runtime
// folds in the Output of each message, reply and write to a supplied resource.
// In recordings of formats 1 and 2 they are writes like any other.
//
// Variables go by their short names. A variable's own self is not part of the
// path, and ghost variables are left out.
package digest

import (
	"math/bits"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// The digests of the empty set and of the empty function.
const (
	EmptySet  uint64 = 0x6a09e667f3bcc909
	EmptyFunc uint64 = 0xbb67ae8584caa73b
)

// Mix folds x into the chain h. The order of calls matters.
func Mix(h, x uint64) uint64 {
	hi, lo := bits.Mul64(h^0x3c6ef372fe94f82b, x^0xa54ff53a5f1d36f1)
	return hi ^ lo
}

// Bool is the digest of a boolean.
func Bool(b bool) uint64 {
	if b {
		return 0x510e527fade682d1
	}
	return 0x9b05688c2b3e6c1f
}

// Int is the digest of an integer.
func Int(i int64) uint64 { return uint64(i) * 0x9e3779b97f4a7c15 }

const emptyString = 0x1f83d9abfb41bd6b

// String is the digest of a string of bytes.
func String(s string) uint64 {
	if s == "" {
		return emptyString
	}
	return xxh3.HashString(s)
}

// Memo is the digest of a string that it is carried with, or zero if that has not been computed.
type Memo uint64

// MemoOf computes the memo of s.
func MemoOf(s string) Memo { return Memo(String(s)) }

// Of is String(s), given that m is the memo of s.
func (m Memo) Of(s string) uint64 { return m.or(s, slowString) }

// or takes its slow path as a parameter, since Go then still inlines it.
func (m Memo) or(s string, slow func(string) uint64) uint64 {
	if m != 0 {
		return uint64(m)
	} else if s == "" {
		return emptyString
	}
	return slow(s)
}

// slowString keeps Of small enough to be inlined.
//
//go:noinline
func slowString(s string) uint64 { return String(s) }

// Model is the digest of a model value.
func Model(name string) uint64 { return ^String(name) }

// Member is what an element with digest x adds to its set's digest.
func Member(x uint64) uint64 { return Mix(EmptySet, x) }

// Entry is what a key and its value, given by their digests, add to their function's digest.
func Entry(key, value uint64) uint64 { return Mix(key, value) }

// Edit names one kind of edit of a variable.
func Edit(variable string, edit uint8) uint64 { return String(variable) + uint64(edit) }

// Send names a write to the resource behind a variable.
func Send(variable string) uint64 { return String(variable) - 1 }

// Bytes is the digest of an encoded value. It is String's, without a copy.
func Bytes(b []byte) uint64 { return String(unsafe.String(unsafe.SliceData(b), len(b))) }

// Output is the digest of something that leaves a node, given the Bytes of its body. For a message, to is
// the destination and seq is 0. For a reply they are the front end's connection and request. Otherwise both are 0.
func Output(resource int, lane uint8, to, seq int64, body uint64) uint64 {
	route := uint64(resource)<<8 | uint64(lane)
	return Mix(Mix(body, Int(to)+route), uint64(seq))
}

// Bucket says which of n buckets, counted from 0, holds a key with this
// digest. Each bucket is a range of digests.
func Bucket(key uint64, n int64) int64 {
	hi, _ := bits.Mul64(key, uint64(n))
	return int64(hi)
}
