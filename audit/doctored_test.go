package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// script makes a record from lines of "CONN COMMAND -> REPLY". Each line begins
// after the last has ended, unless it starts with "&", which makes them one pipeline.
func script(text string) (r record) {
	var call time.Duration
	for line := range strings.SplitSeq(text, ";") {
		command, reply, _ := strings.Cut(line, "->")
		words := strings.Fields(command)
		if words[0] == "&" {
			words = words[1:]
		} else {
			call += time.Second
		}
		r.ops = append(r.ops, op{conn: int64(words[0][0]), own: true, args: words[1:],
			reply: strings.ReplaceAll(strings.TrimSpace(reply), "|", "\n"), call: call, done: call + time.Millisecond})
	}
	return r
}

func wantOnly(t *testing.T, r record, promise string) {
	t.Helper()
	found := judge(r)
	if (promise == "") != (len(found) == 0) || slices.ContainsFunc(found, func(f finding) bool { return f.promise != promise }) {
		t.Errorf("want findings of %q only, got %v", promise, found)
	}
}

// Each case is a legal record, and an edit that must break one promise.
func TestDoctoredRecords(t *testing.T) {
	for _, c := range []struct{ name, legal, old, new, promise string }{
		{"lost write", "1 SET {receipt}1 x -> +OK; 2 MGET {receipt}1 -> *$x|", "*$x", "*_", durable},
		{"applied after MOVED", "1 SET {receipt}1 x -> -MOVED 1 a; 2 MGET {receipt}1 -> *_|", "*_", "*$x", neverApplied},
		{"lost when sent again after MOVED", "1 SET {receipt}1 x -> -MOVED 1 a; 2 SET {receipt}1 x -> +OK; 3 MGET {receipt}1 -> *$x|", "*$x", "*_", durable},
		{"applied after OOM", "1 SET {receipt}1 x -> -OOM no; 2 MGET {receipt}1 -> *_|", "*_", "*$x", neverApplied},
		{"lost delete", "1 SET {receipt}1 x -> +OK; 1 DEL {receipt}1 -> :1; 2 MGET {receipt}1 -> *_|", "*_", "*$x", durable},
		{"OOM for a read", "1 GET {t}a -> _", "-> _", "-> -OOM no", roomless},
		{"OOM for a delete", "1 DEL {t}a -> :0", ":0", "-OOM no", roomless},
		{"OOM for a retry", "1 ONCE {t}a 0 i INCR {t}a -> :1; 2 ONCE {t}a 0 j INCR {t}a -> -OOM no", "0 j", "0 i", roomless},
		{"never read back", "1 SET {receipt}1 x -> ; 2 MGET {receipt}1 -> *_|", "*_|", "", decided},
		{"stale read", "1 SET {t}a x -> +OK; 1 SET {t}a y -> +OK; 2 GET {t}a -> $y", "$y", "$x", linearizable},
		{"reads swap", "1 SET {t}a x -> ; 2 GET {t}a -> _; & 3 GET {t}a -> $x; 4 EXISTS {t}a -> :1", ":1", ":0", linearizable},
		{"stale refusal", "1 SET {t}a x -> +OK; 1 DEL {t}a -> :1; 2 SETNX {t}a y -> :1", "y -> :1", "y -> :0", linearizable},
		{"refused write is read", "1 SET {t}a x -> -MOVED 1 a; 2 GET {t}a -> _", "_", "$x", linearizable},
		{"unknown write comes and goes", "1 SET {t}a x -> ; 2 GET {t}a -> _; 2 GET {t}a -> $x; 3 EXISTS {t}a -> :1", ":1", ":0", linearizable},
		{"unknown write applies twice", "1 INCR {t}a -> ; 2 GET {t}a -> $1", "$1", "$2", linearizable},
		{"torn MSET", "1 MSET {t}a x {t}b y -> ; 2 MGET {t}a {t}b -> *$x|$y|", "$y", "_", linearizable},
		{"writes swap", "1 SET {t}a x -> +OK; & 1 SET {t}a y -> +OK; 2 GET {t}a -> $y", "$y", "$x", linearizable},
		{"read sees a later write", "1 GET {t}a -> _; & 1 SET {t}a x -> +OK", "_", "$x", linearizable},
		{"unknown write falls behind", "1 SET {t}a x -> -ERR outcome unknown; 1 SET {t}a y -> +OK; 2 GET {t}a -> $y", "$y", "$x", linearizable},
		{"ONCE applies twice", "1 ONCE {t}a 0 i INCR {t}a -> ; 2 ONCE {t}a 0 i INCR {t}a -> :1; 2 GET {t}a -> $1", "$1", "$2", linearizable},
		{"ONCE changes its reply", "1 ONCE {t}a 0 i SETNX {t}a x -> :1; 2 ONCE {t}a 0 i SETNX {t}a x ->  :1", "  :1", " :0", linearizable},
		{"ONCE answers another command", "1 ONCE {t}a 0 i INCR {t}a -> :1; 2 ONCE {t}a 0 i DEL {t}a -> " + reusedID, reusedID, ":1", linearizable},
		{"overdraft", "1 INCR {t}a -> :1; 2 DEBIT {t}a 2 -> " + overdrawn, overdrawn, ":-1", linearizable},
		{"applied after an error", "1 INCR {t}a -> :1; 2 GET {t}a -> $1", ":1", "-ERR oops", linearizable},
		{"served after MOVED", "1 GET {t}a -> -MOVED 1 a; 2 GET {t}a -> _", "2 GET", "1 GET", sticky},
		{"another refusal after MOVED", "1 GET {t}a -> -MOVED 1 a; 1 DEL {t}a -> -MOVED 2 a", "MOVED 2 a", "ERR the node is overloaded", redirected},
	} {
		t.Run(c.name, func(t *testing.T) {
			wantOnly(t, script(c.legal), "")
			wantOnly(t, script(strings.Replace(c.legal, c.old, c.new, 1)), c.promise)
		})
	}
	always := []span{{to: time.Hour, nodes: []int{0}}}
	t.Run("served by a minority", func(t *testing.T) {
		wantOnly(t, record{ops: script("1 GET {t}a -> -MOVED 1 a").ops, barred: always}, "")
		wantOnly(t, record{ops: script("1 GET {t}a -> _").ops, barred: always}, noMajority)
	})
	t.Run("silence", func(t *testing.T) {
		ops := script("1 GET {t}a -> ").ops
		ops[0].done += limit
		wantOnly(t, record{ops: ops, stopped: always}, "")
		wantOnly(t, record{ops: ops}, prompt)
	})
}

// doctorRealRecord changes the last read of some real cells, to show that the
// unknown outcomes in them do not excuse just any value.
func doctorRealRecord(t *testing.T, r record) {
	tags := map[string]bool{}
	for _, o := range r.ops {
		if len(tags) < 5 && !o.onReceipts() && !o.isRead() && o.outcome() == unknown {
			tags[tagOf(o.args[1])] = true
		}
	}
	for tag := range tags {
		var ops []op
		for _, o := range r.ops {
			if tagOf(o.args[1]) == tag && o.args[0] != "TICKET" {
				ops = append(ops, o)
			}
		}
		ops[len(ops)-1].reply = "*$never written\n_\n_\n"
		if linearize(ops, 200*time.Millisecond) == porcupine.Ok {
			t.Errorf("the checker accepts an invented value in cell %s", tag)
		}
	}
}
