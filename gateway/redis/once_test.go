package redis

import (
	"strings"
	"testing"

	"instep/gateway/respio"
	"instep/internal/engine/clients/port"
	"instep/runtime/declare"
)

// Another version of the design may have run the first attempt.
func TestARetryThatThisVersionCannotReadIsNotDenied(t *testing.T) {
	for write, reason := range map[string]string{
		"double b":     "unknown command 'double'",
		"incr b 2":     "wrong number of arguments for 'incr' command",
		"set b v less": "syntax error",
		"shadowed b":   "no",
	} {
		r := newHostRigOf(twinCodecs[0])
		r.send("once b 7 id " + write + "\n")
		if !strings.HasPrefix(string(r.out), "-"+respio.ErrEarlier+reason) || len(r.take()) > 0 {
			t.Errorf("%s gave %q", write, r.out)
		}
	}
}

func TestAMistakeInsideACallWithALifetimeIsFinal(t *testing.T) {
	r := newRig("")
	r.send("fcall once 1 b id 60 set b v less\n")
	r.expect(t, "-"+respio.ErrSyntax+"\r\n")
}

func TestARetryIsNotDeniedForAReasonThatMayPass(t *testing.T) {
	const once = "once b 7 id incr b\n"
	declared := storeDeclared
	declared.Answers = append([]declare.Answer{{When: `[kind |-> "moved"]`, Send: "moved n"}}, declared.Answers...)
	leftOpen := func(reason string) string {
		return "-" + respio.ErrEarlier + strings.TrimPrefix(reason, "ERR ") + "\r\n"
	}
	for name, test := range map[string]struct {
		do   func(r *rig)
		want string
	}{
		"abandoned requests": {func(r *rig) {
			r.abandoned.add(1, maxPending)
			r.send(once)
		}, leftOpen(errBusy)},
		// No version runs a transaction, so its end denies no attempt that could have run.
		"a transaction": {func(r *rig) { r.send("multi\n" + once + "exec\n") }, "+OK\r\n" + respio.Queued + "-" + respio.ErrAborted + "\r\n"},
		"a later request": {func(r *rig) {
			r.send(once + "incr b\n")
			r.answer(1, reply{kind: "moved", n: 3})
			r.answer(2, reply{})
			r.after(guessHold, port.Status{Role: "follower", Leader: 3, Term: 2})
		}, leftOpen(errOvertaken)},
	} {
		r := newRigOf(must(NewCodec(schemaOf(storeSymbols), storePort, declared)), "")
		if test.do(r); !strings.Contains(string(r.out), test.want) {
			t.Errorf("after %s, the client got %q", name, r.out)
		}
	}
}
