package redis

import (
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/selftest/known"
)

// another connects one more client to the rig's gateway.
func (r *rig) another() *rig {
	other := &rig{Gateway: r.Gateway}
	other.handler = r.door.accept(other)
	return other
}

func TestHeavyWritersTakeTurnsAndLightOnesGoBy(t *testing.T) {
	r := newRig("")
	set := resp("SET", "b", strings.Repeat("v", 1<<20))
	var heavy []*rig
	for range 40 {
		heavy = append(heavy, r.another())
		heavy[len(heavy)-1].send(set + set)
	}
	r.send(resp("INCR", "b"))
	requests, _ := r.Requests()
	if n := len(requests); n > 5 || requests[n-1].Conn != 1 {
		t.Fatalf("the node has %d requests, and the last is of connection %d", n, requests[n-1].Conn)
	}
	var order []int64
	for len(requests) > 0 {
		for _, q := range requests {
			order = append(order, q.Conn)
			r.Reply(q.Conn, q.Seq, reply{kind: "ok"}.body())
		}
		for _, c := range heavy {
			if !c.paused {
				c.send("")
			}
		}
		requests, _ = r.Requests()
	}
	// The first two wrote twice before the line formed. The others have their turns in order.
	for i, conn := range order[5:41] {
		if conn != int64(4+i) || len(order) != 81 {
			t.Fatalf("the connections were served in the order %v", order)
		}
	}
}

// The node answers a later write, so it is not at work on the first connection's requests.
func TestAConnectionThatIsPutAsideHoldsUpNoOther(t *testing.T) {
	r := newRig("")
	aside := r.another()
	aside.send(resp("GET", "b") + strings.Repeat(resp("SET", "b", strings.Repeat("v", 100_000)), 60))
	r.Requests()
	r.send(resp("INCR", "{f}n"))
	later, _ := r.Requests()
	r.Reply(later[0].Conn, later[0].Seq, reply{kind: "ok"}.body())
	for !aside.paused && len(aside.in) > 0 {
		aside.send("")
	}

	modest := r.another()
	modest.send(resp("SET", "{f}n", strings.Repeat("v", 2*lightBytes)))
	r.after(200*time.Millisecond, leading)
	var wrong error
	if modest.paused {
		wrong = errors.New("a write of 2 KiB waits in line at an idle node")
	}
	known.Issue(t, "a-pipeline-behind-a-locked-payer-fills-the-gateways-window", wrong)
}

// crowd is a rig with many clients that each have much to ask, and a node that answers when told.
type crowd struct {
	*rig
	clients []*rig
	owed    []port.Request
}

func newCrowd(text string) *crowd {
	c := &crowd{rig: newRig("")}
	c.send(resp("SET", "b", strings.Repeat("v", MaxValue)))
	c.answerAll()
	for range 200 {
		c.clients = append(c.clients, c.another())
		c.clients[len(c.clients)-1].send(text)
	}
	return c
}

// poll lets the clients that are not paused send, and gives the node their requests.
func (c *crowd) poll() {
	for _, client := range c.clients {
		if !client.paused {
			client.send("")
		}
	}
	requests, _ := c.Requests()
	c.owed = append(c.owed, requests...)
}

func (c *crowd) answerAll() {
	c.poll()
	for _, q := range c.owed {
		c.Reply(q.Conn, q.Seq, reply{kind: "nil"}.body())
	}
	c.owed = nil
}

func TestAModestClientWaitsForOneWindowOfOthersWork(t *testing.T) {
	manyKeys := strings.Repeat(" {f}", 2000)
	for name, load := range map[string]struct {
		text string
		most int // requests at the node
	}{
		"large replies": {strings.Repeat("mget b b b b b b b b b b b b b b b\n", 100), 1},
		"many keys":     {strings.Repeat("mset"+manyKeys+"\n", 10), 40},
		"scans":         {strings.Repeat("scan 0\n", 200), 9},
		"costly scans":  {strings.Repeat("scan 0 match *"+strings.Repeat("a?", 2000)+"*\n", 5), 1},
		"deep pipeline": {strings.Repeat("dbsize\n", 4000), window / perRequest},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(load.text)
			for range 30 {
				c.answerAll()
			}
			if c.poll(); len(c.owed) == 0 || len(c.owed) > load.most {
				t.Fatalf("the node has %d requests", len(c.owed))
			}
			light := c.another()
			if light.send(resp("INCR", "{f}n")); len(light.in) > 0 {
				t.Error("a new connection's small request waits")
			}
			modest := c.another()
			modest.send(resp("SET", "{f}n", strings.Repeat("v", 4*lightBytes)))
			c.clients = append(c.clients, modest)
			for range 30 {
				c.answerAll()
			}
			if len(modest.in) > 0 {
				t.Error("a modest request waits for the whole crowd")
			}
		})
	}
}

func TestTheWindowIsWideOnlyForPipelinesOfSmallRequests(t *testing.T) {
	for text, want := range map[string]int{
		strings.Repeat(resp("GET", "b"), 1000):        wideWindow,
		resp("PING"):                                  wideWindow,
		resp("GET", "b"):                              window,
		resp("SET", "b", strings.Repeat("v", costly)): window,
	} {
		r := newRig("")
		r.after(time.Second, leading)
		r.send(text)
		if r.after(time.Second, leading); r.router.window != want {
			t.Errorf("after %.20q the window is %d", text, r.router.window)
		}
		if r.after(narrowFor, leading); r.router.window != wideWindow {
			t.Errorf("after %.20q the window stays narrow", text)
		}
	}
}

func TestLightConnectionsCannotStarveTheLine(t *testing.T) {
	r := newRig("")
	r.pending = window
	r.send(resp("SET", "b", strings.Repeat("v", 100_000)))
	for range 2000 {
		r.another().send(resp("GET", "f"))
	}
	if r.take(); r.paused {
		t.Error("the connection in line has had no turn")
	}
}

func TestTheGatewaysOwnRepliesComeInSlices(t *testing.T) {
	r := newRig("")
	const pings = 10_000
	r.send(strings.Repeat("PING\r\n", pings))
	if n := len(r.out) / len("+PONG\r\n"); n > maxSaid/perRequest {
		t.Fatalf("%d replies at once", n)
	}
	for len(r.in) > 0 {
		if r.take(); r.paused {
			t.Fatal("the connection was not resumed")
		}
		r.send("")
	}
	r.expect(t, strings.Repeat("+PONG\r\n", pings))
}

func TestASlowNodeThatAnswersIsWaitedFor(t *testing.T) {
	r := newRig("")
	r.send(strings.Repeat(resp("SET", "b", "v"), 6))
	r.take()
	for seq := range int64(5) {
		r.after(time.Second, leading)
		r.answer(seq+1, reply{kind: "ok"})
		r.after(0, leading)
		r.expect(t, "+OK\r\n")
	}
	r.after(answerTimeout, leading)
	r.expect(t, "-"+respio.ErrOutcome+"\r\n")
}

// The clients offer all that they have, as far as their rations allow, and the node is slow to begin.
func TestWritersThatFillTheBuffersOnlyWait(t *testing.T) {
	const writers, buffers, readSize = 120, 4 << 20, 256 << 10
	for _, size := range []int{200_000, MaxValue} {
		r, set := newRig(""), resp("SET", "b", strings.Repeat("v", size))
		r.router.Clients.Buffers = buffers
		clients, unsent := make([]*rig, writers), make([]string, writers)
		for i := range clients {
			clients[i], unsent[i] = r.another(), set
		}
		for round := 0; r.answered < writers; round++ {
			for i, c := range clients {
				if !c.paused {
					n := min(len(unsent[i]), cmp.Or(c.handler.(*conn).Ration(), readSize))
					c.send(unsent[i][:n])
					unsent[i] = unsent[i][n:]
				}
				if len(c.out) > 0 && string(c.out) != "+OK\r\n" {
					t.Fatalf("a write of %d bytes got %q", size, c.out)
				}
			}
			r.after(20*time.Millisecond, leading) // what has been passed on is counted again
			if held := r.router.Clients.Buffered(); held > buffers+20*size+writers*quota.Small/8 || round > 10*writers {
				t.Fatalf("after %d rounds, %d writes of %d bytes are done, and %d bytes are held", round, r.answered, size, held)
			}
			if round > 5 {
				(&fakeNode{Gateway: r.Gateway}).answerAll(reply{})
			}
		}
	}
}
