package redis

import (
	"strings"
	"testing"
)

func TestASignpostGivesOnlyTheMapAndOnlyAfterALogin(t *testing.T) {
	r := newRig("word")
	if err := r.router.OpenSignpost("127.0.0.1:6999"); err != nil {
		t.Fatal(err)
	}
	visit := func(commands string) *rig {
		v := new(rig)
		r.acceptLast(v).Received([]byte(commands))
		return v
	}
	for commands, getsMap := range map[string]bool{
		"auth word\ncluster shards\n":                 true,
		"auth old\nauth word\ncluster shards\n":       true,
		"cluster shards\n":                            false,
		"auth old\ncluster shards\n":                  false,
		"auth a\nauth b\nauth word\ncluster shards\n": false,
		"auth word\nincr b\ncluster shards\n":         false,
		"*0\r\n":                                      false,
	} {
		if v := visit(commands); strings.Contains(string(v.out), ":7001\r\n") != getsMap || v.closed == getsMap {
			t.Errorf("%q gave %q; closed: %v", commands, v.out, v.closed)
		}
	}
	idle := visit("")
	for range maxVisitors {
		visit("")
	}
	if !idle.closed {
		t.Error("it keeps any number of connections")
	}
}
