package redis

import (
	"strings"
	"testing"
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
