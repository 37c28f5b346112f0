package redis

import (
	"strings"
	"testing"

	"instep/gateway/respio"
)

func TestATransactionIsGivenUpAsRedisDoesIt(t *testing.T) {
	queued := strings.Repeat("+QUEUED\r\n", 6)
	for end, want := range map[string]string{"exec": "-" + respio.ErrAborted, "discard": "+OK"} {
		r := newRig("")
		r.send("multi\n" + resp("get", "{b}1234") + "set b 1\nget a\ndbsize\nping\nmulti\n" + end + "\n")
		if r.expect(t, "+OK\r\n"+queued+want+"\r\n"); len(r.take()) > 0 {
			t.Error("a command of the transaction ran")
		}
		if r.send("get b\n"); len(r.take()) != 1 {
			t.Errorf("after %s, a read was refused", end)
		}
	}
}
