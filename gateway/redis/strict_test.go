package redis

import (
	"strings"
	"testing"

	"instep/gateway/respio"
)

func TestAStrictClusterTakesOnlyWritesThatCannotBeDoubled(t *testing.T) {
	write := resp("incrby", "b", "1000000") // long enough for a shortcut
	for commands, refused := range map[string]bool{
		write:                              true,
		"incr b\n":                         true,
		"get b\n":                          false,
		"once b 7 id incr b\n":             false,
		"fcall once 1 b id 60 incr b\n":    false,
		"fcall once 1 b id 0 incr b\n":     true,
		"fcall incr 1 b\n":                 true,
		"fcall get 1 b\n":                  false,
		"client no-resend on\n" + write:    false,
		"client no-resend maybe\n" + write: true,
		"client no-resend on\nclient no-resend off\n" + write: true,
	} {
		r := newRig("")
		r.router.cluster.StrictWrites = true
		r.send(commands)
		if taken := r.take(); strings.Contains(string(r.out), errStrict) != refused || (len(taken) == 0) != refused {
			t.Errorf("after %q, the node got %q and the client %q", commands, taken, r.out)
		}
	}
}

func TestALibraryThatMayResendGetsNoWriteWithoutAnID(t *testing.T) {
	const named = "client setinfo lib-name "
	for greeting, isRefused := range map[string]bool{
		"":                                       false,
		named + "rueidis\n":                      false,
		named + "node-redis\n":                   false,
		named + "go-redis(,)\n":                  true,
		named + "ioredis\n":                      true,
		named + "billing\n":                      true,
		"client setinfo lib-ver 7.4.0\n":         true,
		named + "ioredis\nclient no-resend on\n": false,
	} {
		for command, needsID := range map[string]bool{resp("incrby", "b", "1000000"): true, "fcall once 1 b id 0 incr b\n": true,
			"get b\n": false, "fcall once 1 b id 60 incr b\n": false} {
			r := newRig("")
			r.router.cluster.StrictLibraries = true
			r.send(greeting + command)
			if taken, want := r.take(), isRefused && needsID; strings.Contains(string(r.out), errResends) != want || (len(taken) == 0) != want {
				t.Errorf("after %q, the node got %q and the client %q", greeting+command, taken, r.out)
			}
		}
	}
}

func TestAClientThatMayMiscountIsSentToTheProxy(t *testing.T) {
	const named = "client setinfo lib-name "
	for greeting, isRefused := range map[string]struct{ byDefault, ifStrict bool }{
		"":                      {false, true},
		named + "redis-py\n":    {false, true},
		named + "ioredis\n":     {true, true},
		named + "go-redis(,)\n": {},
		named + "node-redis\n":  {},
		"client no-resend on\n": {},
	} {
		for isStrict, want := range map[bool]bool{false: isRefused.byDefault, true: isRefused.ifStrict} {
			r := newRig("")
			r.router.cluster.StrictWrites = isStrict
			r.send(greeting + "dbsize\nscan 0\n")
			r.after(greetingHold, leading)
			if taken := r.take(); (strings.Count(string(r.out), errMiscount) == 2) != want || (len(taken) == 0) != want {
				t.Errorf("after %q, with strict_writes=%v, the node got %q and the client %q", greeting, isStrict, taken, r.out)
			}
		}
	}
}

func TestAStrictClusterCountsForARelay(t *testing.T) {
	h := newHostRig()
	h.router.cluster.StrictWrites = true
	h.lead(0, false)
	h.send("client setinfo lib-name rueidis\nscan 0\n")
	h.dialled[otherOfB].expect(t, resp("CLIENT", "NO-RESEND", "ON")+resp("scan", "0"))
}

func TestALibraryThatResendsPipelinesGetsNoWriteBehindAReadOfItsSlot(t *testing.T) {
	const write = "fcall once 1 b id 60 incr b\n"
	for pipeline, isUnsafe := range map[string]bool{
		"get b\n" + write: true,
		resp("get", "{b}:balance") + "get f\nping\n" + write: true,
		"get f\nfcall transfer 1 b id 60 f 5\n":              true,
		"get f\n" + write:                                    false,
		write + write + "get b\n":                            false,
	} {
		for greeting, resends := range map[string]bool{"setinfo lib-name go-redis(,)": true, "setinfo lib-name rueidis": false,
			"setinfo lib-name go-redis\nclient no-resend on": false} {
			for _, isStrict := range []bool{false, true} {
				r := newRig("")
				r.router.cluster.StrictLibraries = isStrict
				r.send("client " + greeting + "\n" + pipeline)
				(&fakeNode{Gateway: r.Gateway}).answerAll(reply{kind: "int", n: 1})
				isRefused := strings.Contains(string(r.out), respio.LeftOpen(errReread))
				if isRefused != (isUnsafe && resends && isStrict) || strings.Contains(string(r.out), errReread) {
					t.Errorf("after %q, with strict_writes=%v, %q gave %q", greeting, isStrict, pipeline, r.out)
				}
				if got := r.gives(write); got[0] == '-' {
					t.Errorf("once all was answered, the write gave %q", got)
				}
			}
		}
	}
}

func TestAPipelinesReadIsRememberedUntilItsLastPiece(t *testing.T) {
	r := newRig("")
	r.router.cluster.StrictLibraries = true
	r.send("client setinfo lib-name go-redis\nget b\nfcall once")
	(&fakeNode{Gateway: r.Gateway}).answerAll(reply{kind: "int", n: 1})
	if got := r.gives(" 1 b id 60 incr b"); got != "-"+respio.LeftOpen(errReread)+"\r\n" {
		t.Errorf("the rest of the pipeline gave %q", got)
	}
	if got := r.gives("fcall once 1 b id 60 incr b"); got[0] == '-' {
		t.Errorf("the next gave %q", got)
	}
}

// go-redis's automatic pipelining can resend a write that came alone behind another caller's read.
func TestAWriteThatIsResentBehindAReadIsNotDenied(t *testing.T) {
	const greeting = "client setinfo lib-name go-redis\n"
	for _, write := range []string{"fcall once 1 b id 60 incr b\n", "fcall transfer 1 b id 60 f 5\n", "once b 7 id incr b\n"} {
		r := newRig("")
		r.router.cluster.StrictLibraries = true
		if r.send(greeting + write); len(r.take()) != 1 {
			t.Fatalf("%q got %q", write, r.out)
		}
		r.handler.Closed(nil)
		next := r.another()
		next.send(greeting + "get b\n" + write)
		(&fakeNode{Gateway: r.Gateway}).answerAll(reply{kind: "int", n: 1})
		if !strings.Contains(string(next.out), "\n-ERR outcome unknown") {
			t.Errorf("the resend of %q got %q", write, next.out)
		}
	}
}
