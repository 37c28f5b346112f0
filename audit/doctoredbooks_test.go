package audit

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// Each case is a legal book, and an edit that must break one promise. Line n of a script runs at n seconds.
func TestDoctoredBooks(t *testing.T) {
	const pay = "1 SET a 5 -> +OK; 1 FCALL transfer 1 a i 9 c 3 -> "
	for _, c := range []struct{ name, legal, old, new, promise string }{
		{"lost credit", pay + "+OK; 2 GET c -> $3", "$3", "_", serializable},
		{"credit before debit", pay + "; 2 GET c -> $3; 2 GET a -> $2", "$2", "$5", serializable},
		{"debit before credit", pay + "; 2 GET a -> $2; 2 GET c -> $3", "$3", "_", serializable},
		{"paid twice", pay + "; 2 FCALL transfer 1 a i 9 c 3 -> +OK; 2 GET c -> $3", "$3", "$6", serializable},
		{"paid despite a refusal", pay + "-TRYAGAIN; 2 GET c -> _", "_", "$3", serializable},
		{"overdrawn", pay + "+OK; 2 FCALL transfer 1 a j 9 c 3 -> -NOFUNDS no", "-NOFUNDS no", "+OK", serializable},
		{"refused with funds", pay + "+OK; 2 FCALL transfer 1 a j 9 c 3 -> -NOFUNDS no", "j 9 c 3", "j 9 c 2", serializable},
		{"paid before its outcome", pay + "; 2 GET c -> _; 2 FCALL outcome 1 a i -> _", "c -> _", "c -> $3", serializable},
		{"another reply", pay + "+OK; 2 FCALL transfer 1 a i 9 c 3 -> +OK;2 GET a -> $2", "+OK;2", "-NOFUNDS;2", sameReply},
		{"forgotten id", pay + "+OK; 2 FCALL outcome 1 a i -> +OK", "i -> +OK", "i -> _", sameReply},
		{"invented outcome", "2 FCALL outcome 1 a i -> _; 2 FCALL outcome 1 a i -> _", "_", "+OK", sameReply},
		{"reused id", pay + "+OK; 2 FCALL transfer 1 a i 9 c 1 -> -IDREUSED", "-IDREUSED", "+OK", sameReply},
		{"denied result", pay + "+OK; 2 FCALL transfer 1 a i 9 c 3 -> -MOVED 1 x", "-MOVED 1 x", "-TRYAGAIN", sameReply},
		{"early expiry", "1 SET a 5 PX 1500 -> +OK; 2 GET a -> $5", "$5", "_", serializable},
		{"late expiry", "1 SET a 5 PX 900 -> +OK; 2 GET a -> _", "_", "$5", serializable},
		{"wrong lifetime", "1 SET a 5 PX 1500 -> +OK; 2 PTTL a -> :500", ":500", ":520", serializable},
		{"lost expiry", "1 SET a 5 PX 2500 -> +OK; 1 FCALL transfer 1 a i 9 c 3 -> +OK; 2 GET a -> $2; 2 GET a -> _", "_", "$2", serializable},
		{"back from expiry", "1 SET a 5 PX 1000 -> ; 2 GET a -> $5; 2 GET a -> _; 2 GET a -> _;2 GET b -> _", "_;2", "$5;2", serializable},
	} {
		clockOf := func(o op) interval { return interval{o.call.Milliseconds(), min(never, o.done.Milliseconds())} }
		if found := judgeBook(script(c.legal).ops, clockOf); found != nil {
			t.Errorf("%s: the legal book has %v", c.name, found)
		}
		found := judgeBook(script(strings.Replace(c.legal, c.old, c.new, 1)).ops, clockOf)
		if found == nil || slices.ContainsFunc(found, func(f finding) bool { return f.promise != c.promise }) {
			t.Errorf("%s: want findings of %q only, got %v", c.name, c.promise, found)
		}
	}
}

// A statement of 1.5 s must have the first payment, and may have the second, or both the second and the third.
func TestDoctoredStatements(t *testing.T) {
	payments := script("1 FCALL transfer 1 a i 9 b 1 -> +OK; 1 FCALL transfer 1 a j 9 b 2 -> +OK; 1 FCALL transfer 1 a k 9 b 4 -> +OK").ops
	for text, legal := range map[string]bool{
		"+OK _ _ $499 $501": true, "+OK +OK +OK $493 $507": true,
		"_ _ _ $500 $500": false, "+OK _ +OK $495 $505": false, "+OK +OK _ $497 $501": false, "+OK _ _ $497 $503": false,
	} {
		words := strings.Fields(text)
		s := statement{[]op{{reply: words[0]}, {reply: words[1]}, {reply: words[2]}}, script("1 GET a -> " + words[3] + "; 1 GET b -> " + words[4]).ops}
		if broken := s.judge(payments, 1500*time.Millisecond, time.Hour); (broken == nil) != legal {
			t.Errorf("%s should be legal: %v; but %v", text, legal, broken)
		}
	}
}

// A write of unknown outcome through the proxy may not take effect after a later read.
func TestDoctoredProxyRecord(t *testing.T) {
	r := script("1 SET {t}a x -> -ERR outcome unknown; 2 GET {t}a -> _; 2 GET {t}a -> $x")
	wantOnly(t, r, "")
	r.ops[0].settled = true
	wantOnly(t, r, linearizable)
}

// A payer expires while its transfer is under way. A refused transfer to that payer has not looked at it, and a read has.
func TestARefusalShowsNothingOfItsPayee(t *testing.T) {
	const book = "1 SET a 5 PX 1500 -> +OK; 2 FCALL transfer 1 a i 9 c 3 -> ; 3 FCALL transfer 1 c j 9 a 1 -> -NOFUNDS no; 3 GET c -> $3"
	clockOf := func(o op) interval { return interval{o.call.Milliseconds(), min(never, o.done.Milliseconds())} }
	for text, isLegal := range map[string]bool{
		book: true,
		strings.Replace(book, "FCALL transfer 1 c j 9 a 1 -> -NOFUNDS no", "GET c -> _", 1): true,
		strings.Replace(book, "; 3 GET c", "; 3 GET a -> _; 3 GET c -> _; 3 GET c", 1):      false,
		book + "; 3 GET a -> $2": false,
		strings.Replace(book, "; 3 FCALL", "; 3 GET c -> $3; 3 FCALL", 1): false,
	} {
		if found := judgeBook(script(text).ops, clockOf); (found == nil) != isLegal {
			t.Errorf("%s should be legal: %v; but has %v", text, isLegal, found)
		}
	}
}
