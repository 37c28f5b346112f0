package data

import (
	"crypto/sha256"
	"math/bits"
	"strconv"
)

func overflow() *Fault { return Failure("integer overflow") }

// AddFits reports whether a + b is a 64-bit integer.
func AddFits(a, b int64) bool { return (a+b < a) == (b < 0) }

// Add is a + b.
func Add(a, b int64) int64 {
	if !AddFits(a, b) {
		panic(overflow())
	}
	return a + b
}

// Sub is a - b.
func Sub(a, b int64) int64 {
	if (a-b > a) != (b < 0) {
		panic(overflow())
	}
	return a - b
}

// Mul is a * b.
func Mul(a, b int64) int64 {
	// The product fits if its high word, corrected for the signs, only repeats the sign of the low one.
	high, low := bits.Mul64(uint64(a), uint64(b))
	if int64(high)-a>>63&b-b>>63&a != int64(low)>>63 {
		panic(overflow())
	}
	return int64(low)
}

// Div is a \div b, which rounds down.
func Div(a, b int64) int64 {
	switch {
	case b == 0:
		panic(Failure("division by zero"))
	case b == -1:
		return Sub(0, a)
	case a%b != 0 && (a < 0) != (b < 0):
		return a/b - 1
	}
	return a / b
}

// Mod is a % b, which is never negative.
func Mod(a, b int64) int64 {
	if b <= 0 {
		panic(Failure("the divisor of % must be positive"))
	}
	a %= b
	if a < 0 {
		return a + b
	}
	return a
}

// Pow is a ^ b.
func Pow(a, b int64) int64 {
	if b < 0 || a == 0 && b == 0 {
		failf("%d ^ %d is undefined", a, b)
	}
	power := int64(1)
	for ; b > 0; b >>= 1 {
		if b&1 == 1 {
			power = Mul(power, a)
		}
		if b > 1 {
			a = Mul(a, a)
		}
	}
	return power
}

// parseInt reads a canonical decimal.
func parseInt(s string) (n int64, ok bool) {
	digits := s
	if len(s) > 1 && s[0] == '-' {
		digits = s[1:]
	}
	if digits == "" || len(digits) > 19 || digits[0] == '+' || digits[0] == '0' && s != "0" {
		return 0, false
	}
	n, err := strconv.ParseInt(s, 10, 64)
	return n, err == nil
}

// IsInt reports whether s is the canonical decimal of a 64-bit integer.
func IsInt(s string) bool {
	_, ok := parseInt(s)
	return ok
}

// ToInt reads a string for which IsInt holds.
func ToInt(s string) int64 {
	n, ok := parseInt(s)
	if !ok {
		failf("%q is not an integer", s)
	}
	return n
}

// FromInt gives the canonical decimal.
func FromInt(n int64) string { return strconv.FormatInt(n, 10) }

// Substring is SubSeq on a string.
func Substring(s string, from, to int64) string {
	if from > to {
		return ""
	}
	return s[from-1 : to]
}

// CompareBools orders FALSE before TRUE.
func CompareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// Sha256 is Sha256(text).
func Sha256(text string) string {
	sum := sha256.Sum256([]byte(text))
	return string(sum[:])
}

// Fingerprint is Fingerprint(x), given the digest of x.
func Fingerprint(digest uint64) int64 { return int64(digest) }
