package redis

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/selftest/porttest"
)

// The client reads nothing until the gateway has given the connection up.
func TestRepliesThatAreQueuedOutliveTheirConnection(t *testing.T) {
	const count = 20
	value := strings.Repeat("v", MaxValue)
	for name, end := range map[string]func(r *rig){
		"a stop":           func(r *rig) { r.Shutdown() },
		"the leader's bar": func(r *rig) { r.Reply(2, count+1, reply{kind: "moved", n: 1}.body()) },
	} {
		t.Run(name, func(t *testing.T) {
			e := must(netio.NewEpoll())
			r, addr := newRig(""), fmt.Sprint("127.0.0.1:", porttest.Reserve(t))
			must(e.Listen(addr, r.door.accept))
			client := must(net.Dial("tcp", addr))
			must(io.WriteString(client, strings.Repeat("GET b\r\n", count+1)))
			for r.owed <= count {
				e.Poll(time.Millisecond)
			}
			r.take()
			for seq := range int64(count) {
				r.Reply(2, seq+1, reply{kind: "bulk", text: value}.body())
			}
			end(r)
			e.Flush()
			got := make(chan []byte)
			go func() {
				all, _ := io.ReadAll(client)
				_ = client.Close()
				got <- all
			}()
			e.Close()
			if all := string(<-got); strings.Count(all, value) != count || !strings.Contains(all, "v\r\n-") {
				t.Errorf("the client got %d bytes", len(all))
			}
		})
	}
}

func TestTheRequestsOfAClosedConnectionAreCountedAsDeparted(t *testing.T) {
	r := newRig("")
	r.send("get b\nget b\n")
	r.another().send("get b\n")
	r.handler.Closed(nil)
	if stats := r.router.Stats(); stats.Requests != 3 || stats.Departed != 2 {
		t.Errorf("the counts are %+v", stats)
	}
}
