package redis

import (
	"slices"
	"strings"
	"testing"

	"instep/gateway/respio"
	"instep/runtime/declare"
)

// gives is what the node gets for some inline commands, and then what their client gets.
func (r *rig) gives(line string) string {
	r.out = nil
	r.send(line + "\r\n")
	return strings.Join(r.take(), ";") + string(r.out)
}

func TestACallMeansTheSameInEachSpelling(t *testing.T) {
	for other, plain := range map[string]string{
		"fcall transfer 2 b a id 60 5":                  "fcall transfer 1 b id 60 a 5",
		"fcall once 2 b {b}x id 60 incrby 5":            "fcall once 1 b id 60 incrby {b}x 5",
		"fcall once 2 b b id 60 append v":               "fcall once 1 b id 60 append b v",
		"fcall once 2 b b id 60 set v nx ex 9":          "fcall once 1 b id 60 set b v nx ex 9",
		"fcall once 4 b b {b}x {b}y id 60 mset 1 2 3":   "fcall once 1 b id 60 mset b 1 {b}x 2 {b}y 3",
		"fcall mget 2 b {b}x":                           "mget b {b}x",
		"numbered s 1 fcall del 2 b {b}x":               "numbered s 1 del b {b}x",
		"fcall once 1 b id 60 fcall setnx 1 b v":        "fcall once 1 b id 60 setnx b v",
		"fcall once 1 b id 60 fcall append 1 b v":       "fcall once 1 b id 60 append b v",
		"fcall transfer 1 app:{b} id 60 app:{a} 5":      "fcall transfer 2 app:{b} app:{a} id 60 5",
		"fcall transfer 1 user:{b} id 60 shop:{a}:in 5": "fcall transfer 2 user:{b} shop:{a}:in id 60 5",
	} {
		if got, want := newRig("").gives(other), newRig("").gives(plain); got != want || got[0] == '-' {
			t.Errorf("%s gave %q, and %s gave %q", other, got, plain, want)
		}
	}
}

func TestACallWhoseKeysMayHaveMissedAPrefixIsRefused(t *testing.T) {
	for line, want := range map[string]string{
		"fcall transfer 1 app:{b}:balance id 60 {a}:balance 5": errPrefix,
		"fcall transfer 1 app:user:{b} id 60 user:{a} 5":       errPrefix,
		"fcall transfer 1 {b}:{ann} id 60 {shop} 5":            errPrefix,
		"fcall once 1 app:{b} id 60 incr {b}":                  errPrefix,
		"fcall mset 1 app:{b}x 1 {b}y 2":                       errPrefix,
		"numbered s 1 fcall del 1 app:{b}x app:{b}y {b}z":      errPrefix,
		"fcall once 2 b b id 60 del {b}x":                      errKeyCount,
		"fcall transfer 3 b a c id 60 5":                       errKeyCount,
		"fcall transfer 9 b a id 60 5":                         errKeyCount,
		"fcall transfer 0 b id 60 a 5":                         errKeyCount,
		"fcall get 0":                                          errKeyCount,
	} {
		if got := newRig("").gives(line); got != "-"+want+"\r\n" {
			t.Errorf("%s gave %q", line, got)
		}
	}
	for greeting, isTaken := range map[string]bool{"setinfo lib-name rueidis": true, "no-prefix on": true, "no-prefix on\nclient no-prefix off": false} {
		r := newRig("")
		r.send("client " + greeting + "\n")
		if got := r.gives("fcall transfer 1 user:{b} id 60 {a} 5"); strings.HasPrefix(got, "transfer") != isTaken {
			t.Errorf("after %q, the call gave %q", greeting, got)
		}
	}
}

func TestALibraryThatCanAddAPrefixNamesNoKeyThatLacksOne(t *testing.T) {
	for call, mayLackOne := range map[string]bool{
		"transfer 1 app:{b} id 60 shop 5":                   true,
		"transfer 1 app:customer:{b} id 60 merchant:{a} 5":  true,
		"transfer 1 app_{b} id 60 app:{a} 5":                true,
		"transfer 1 appuser:{b} id 60 user:7 5":             true,
		"transfer 1 {b}:alice id 60 shop 5":                 true,
		"once 1 app:ids:{b} id 60 incrby balance:{b} 5":     true,
		"transfer 2 customer:{b} merchant:{a} id 60 5":      false,
		"transfer 1 {b}:balance id 60 {shop}:takings 5":     false,
		"transfer 1 account:{b} id 60 account:7 5":          false,
		"transfer 1 b id 60 shop 5":                         false,
		"once 1 app:{b} id 60 set app:{b} other:text":       false,
		"once 1 app:ids:{b} id 60 incrby app:balance:{b} 5": false,
	} {
		for greeting, isWary := range map[string]bool{"setinfo lib-name ioredis": true, "setinfo lib-name node-redis(billing)": true, "no-prefix off": true,
			"setinfo lib-name rueidis": false, "setinfo lib-name ioredis\nclient no-prefix on": false, "no-prefix off\nclient no-prefix unknown": false} {
			for _, isStrict := range []bool{false, true} {
				r := newRig("")
				r.router.cluster.StrictLibraries = isStrict
				r.send("client " + greeting + "\n")
				got, want := r.gives("fcall "+call), mayLackOne && isWary && isStrict
				if (got == "-"+errPrefix+"\r\n") != want || (got[0] == '-') != want {
					t.Errorf("after %q, with strict_writes=%v, %s gave %q", greeting, isStrict, call, got)
				}
			}
		}
	}
}

func TestACallWithAnIDIsNotDeniedBecauseItsCommandHasGone(t *testing.T) {
	for line, want := range map[string]string{
		"fcall once 1 b id 60 debit b 1":         respio.ErrEarlier + "unknown command 'debit'",
		"fcall once 2 b b id 60 debit 1":         respio.ErrEarlier + "unknown command 'debit'",
		"fcall once 1 b id 60 fcall debit 1 b 1": respio.ErrEarlier + "Function not found",
		"fcall once 1 b id 0 debit b 1":          "ERR unknown command 'debit'",
		"fcall once 1 b id 60 set b v less":      respio.ErrSyntax,
	} {
		if got := newRig("").gives(line); got != "-"+want+"\r\n" {
			t.Errorf("%s gave %q", line, got)
		}
	}
}

func TestOnlyARequestWithAnIDCountsAsHavingOne(t *testing.T) {
	declared := storeDeclared
	declared.Commands = append(slices.Clone(declared.Commands),
		declare.Command{Syntax: "SIGNED key:key clerk command:write", Request: `[args |-> command.args \o <<clerk>>]`},
		declare.Command{Syntax: "MAYBE key:key id command:write", Request: `[id |-> id]`},
		declare.Command{Syntax: "PAY key:key ticket:int id:bytes(1..64)", Request: `[op |-> "del", key |-> key, id |-> id, ticket |-> ticket]`})
	codec := must(NewCodec(schemaOf(storeSymbols), storePort, declared))
	for line, want := range map[string]string{
		"command info signed":    "+write\r\n+" + BareFlag + "\r\n:",
		"command info maybe":     "+write\r\n+" + BareFlag + "\r\n:",
		"command info pay":       "+write\r\n+" + WrapsFlag + "\r\n:",
		"signed b joe incr b":    errStrict,
		"pay b 7 order":          `del b [] "order" 7`,
		"numbered s 1 pay b 7 x": "-ERR NUMBERED takes",
	} {
		r := newRigOf(codec, "")
		r.router.cluster.StrictWrites = true
		if got := r.gives(line); !strings.Contains(got, want) {
			t.Errorf("%s gave %q", line, got)
		}
	}
}

func TestAWritesNumberCountsAgainstNoLimit(t *testing.T) {
	keys := slices.Repeat([]string{"b"}, MaxArgs)
	large := []string{"mset", "b", strings.Repeat("x", MaxValue-100)}
	large = append(large, slices.Repeat([]string{"b", strings.Repeat("x", MaxValue)}, 3)...)
	for _, write := range [][]string{append([]string{"del"}, keys...), large} {
		r := newRig("")
		text := resp(append([]string{"NUMBERED", strings.Repeat("s", 16), "1"}, write...)...)
		r.send(text[:9])
		if r.send(text[9:]); len(r.take()) != 1 {
			t.Errorf("%s gave %q", write[0], r.out)
		}
	}
	r := newRig("")
	r.send(resp(append([]string{"NUMBERED", "s", "1", "del", "b"}, keys...)...) + resp(append([]string{"del", "b"}, keys...)...))
	r.expect(t, strings.Repeat("-"+respio.ErrRequest+"\r\n", 2))
}
