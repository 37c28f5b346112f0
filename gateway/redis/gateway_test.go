package redis

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"instep/gateway/respio"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/network/hints"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
)

// rig is a gateway for node 0 of two groups of three, with one client and a clock that the test moves.
type rig struct {
	netio.Net
	*Gateway
	now            time.Duration
	handler        netio.Handler
	in, out        []byte
	queued         int
	paused, closed bool
	acceptLast     func(netio.Conn) netio.Handler // of the address that was last opened
	dialled        map[string]*rig                // the far ends of relays, whose out is what the gateway has sent them
}

func (r *rig) Dial(addr string, h netio.Handler) netio.Conn {
	if r.dialled == nil {
		r.dialled = map[string]*rig{}
	}
	r.dialled[addr] = &rig{handler: h}
	return r.dialled[addr]
}

func (r *rig) Listen(_ string, accept func(netio.Conn) netio.Handler) (netio.Listener, error) {
	r.acceptLast = accept
	return listener{}, nil
}
func (r *rig) Now() time.Duration      { return r.now }
func (r *rig) Write(p []byte)          { r.out = append(r.out, p...) }
func (r *rig) AvailableBuffer() []byte { return r.out[len(r.out):] }
func (r *rig) Queued() int             { return r.queued }
func (r *rig) Pause(paused bool)       { r.paused = paused }
func (r *rig) Close()                  { r.closed = true }

type listener struct{}

func (listener) Close()    {}
func (listener) Port() int { return 9999 }

var leading = port.Status{Role: "leader", Leader: 1, Term: 1, Serving: true}

func newRig(password string) *rig { return newRigOf(storeCodec, password) }

func newRigOf(codec *Codec, password string) *rig {
	c, _ := deploy.Place(deploy.Plan{Groups: 2, Replicas: 3, Layout: deploy.NodeLayout, Port: 7000, Password: password})
	r := new(rig)
	r.Gateway = must(NewRouter(r, c, hints.NewTable(2), codec).Open(c.Nodes[0])).(*Gateway)
	r.Tick(0, leading)
	r.handler = r.door.accept(r)
	return r
}

func resp(args ...string) string {
	var e respio.Encoder
	e.Array(len(args))
	e.Bulks(args...)
	return string(e.Buf)
}

func (r *rig) send(text string) {
	r.in = append(r.in, text...)
	r.in = r.in[r.handler.Received(r.in):]
}

func (r *rig) after(d time.Duration, status port.Status) {
	r.now += d
	r.Tick(r.now, status)
}

func (r *rig) answer(seq int64, a reply) { r.Reply(1, seq, a.body()) }

func (r *rig) take() (all []string) {
	requests, _ := r.Requests()
	for _, request := range requests {
		all = append(all, showRequest(request.Body))
	}
	return all
}

func (r *rig) expect(t *testing.T, want string) {
	t.Helper()
	if string(r.out) != want {
		t.Fatalf("the client got %q, not %q", r.out, want)
	}
	r.out = nil
}

func TestAClientThatHalfClosesGetsItsReplies(t *testing.T) {
	e, err := netio.NewEpoll()
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r, addr := newRig(""), free.Addr().String()
	_ = free.Close()
	if _, err := e.Listen(addr, r.door.accept); err != nil {
		t.Fatal(err)
	}
	client, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()
	_, err = io.WriteString(client, "GET b\r\nPING\r\nGET")
	if err = errors.Join(err, client.(*net.TCPConn).CloseWrite(), client.SetReadDeadline(time.Now().Add(20*time.Second))); err != nil {
		t.Fatal(err)
	}
	turns := func() {
		for range 5 {
			e.Poll(10 * time.Millisecond)
			r.after(10*time.Millisecond, leading)
			e.Flush()
		}
	}
	turns()
	r.Reply(2, 1, reply{}.body())
	turns()
	if got, err := io.ReadAll(client); err != nil || !strings.HasSuffix(string(got), "\r\n+PONG\r\n") {
		t.Errorf("the client got %q, and then %v", got, err)
	}
}

func TestSlots(t *testing.T) {
	for key, want := range map[string]int{"123456789": 12739, "foo": 12182, "{user1000}.a": 3443, "foo{}{bar}": 8363, "foo{{bar}}": 4015} {
		if got := Slot([]byte(key)); got != want {
			t.Errorf("%s is in slot %d, not %d", key, got, want)
		}
	}
}

// Key b is in group 0 and key a in group 1.
func TestCommands(t *testing.T) {
	for line, want := range map[string]string{
		"GET b":                         `get b [] "" 0`,
		"set b v":                       `set b ["v"] "" 0`,
		"set b v GeT ifeq c":            `setif b ["v" "ifeq" "c" "get"] "" 0`,
		"set b v NX nx":                 `setif b ["v" "nx" "" ""] "" 0`,
		"decr b":                        `decrby b ["1"] "" 0`,
		"mset b 1 {b}c 2":               `mset b ["1" "{b}c" "2"] "" 0`,
		"once b 7 id incrby {b}x 10":    `incrby {b}x ["10"] "id" 7`,
		"once b 7 id get b":             "-ERR ONCE takes a write",
		"once b 7 id incr a":            "-CROSSSLOT",
		"once b x id incr b":            "-" + errInteger,
		"once b 7 id once b 7 id del b": "-ERR ONCE takes a write",
		"once b 7 id ping":              "-ERR ONCE takes a write",
		"once b 7 id mset b 1 {b}c 2":   `mset b ["1" "{b}c" "2"] "id" 7`,
		"once b 7 id set b v get":       `setif b ["v" "" "" "get"] "id" 7`,
		"incrby b 1.50":                 "-" + errInteger,
		"set b v nx xx":                 "-ERR syntax error",
		"set b v ifeq":                  "-ERR syntax error",
		"set b v ex 1 px 1":             "-ERR syntax error",
		"set b v ex 1 ex x":             "-" + errInteger,
		"mset b 1 c":                    "-ERR wrong number of arguments for 'mset' command",
		"mget b c":                      "-CROSSSLOT",
		"get a":                         "-MOVED 15495 127.0.0.1:7003\r\n",
		"hset b":                        "-ERR unknown command 'hset'",
		"hello 4":                       "-NOPROTO",
		"hello 3":                       "%7\r\n",
		"client tracking on":            "-ERR client-side caching",
		"cluster slots":                 "*2\r\n*5\r\n:0\r\n:8191\r\n*3\r\n$9\r\n127.0.0.1\r\n:7000\r\n$40\r\n",
		"multi\nset b v":                "+OK\r\n+QUEUED\r\n",
		"POST / HTTP/1.1\nset b v":      "-ERR Protocol error",
	} {
		r := newRig("")
		r.send(line + "\r\n")
		if got := strings.Join(r.take(), ";") + string(r.out); !strings.HasPrefix(got, want) {
			t.Errorf("%s gave %q, not %q", line, got, want)
		}
	}
}

func TestRepliesKeepTheirOrderAndProtocol(t *testing.T) {
	r := newRig("")
	r.send("get b\nping\nsetnx b 1\nnope\nmget b b\n")
	r.answer(3, reply{kind: "array", items: [][]string{{}, {""}}})
	r.answer(2, reply{kind: "nil"})
	r.answer(2, reply{kind: "ok"})
	r.expect(t, "")
	r.answer(1, reply{kind: "bulk", text: "v"})
	r.expect(t, "$1\r\nv\r\n+PONG\r\n:0\r\n-ERR unknown command 'nope'\r\n*2\r\n$-1\r\n$0\r\n\r\n")
	r.send("get b\nhello 3\nget b\n")
	r.answer(5, reply{kind: "nil"})
	r.answer(4, reply{kind: "nil"})
	if out := string(r.out); !strings.HasPrefix(out, "$-1\r\n%7") || !strings.HasSuffix(out, "_\r\n") {
		t.Fatalf("got %q", out)
	}
}

func TestPassword(t *testing.T) {
	r := newRig("sesame")
	r.send("get b\nhello 3\nauth wrong\nauth default sesame\nping\n")
	r.expect(t, "-"+respio.ErrNoAuth+"\r\n-"+respio.ErrNoAuth+"\r\n-"+respio.ErrWrongPass+"\r\n+OK\r\n+PONG\r\n")
	if r.after(time.Hour, leading); r.closed || len(r.take()) > 0 {
		t.Fatal("a client that logged in was closed, or its first command ran")
	}
	r = newRig("sesame")
	if r.after(time.Hour, leading); !r.closed {
		t.Fatal("a client that never logged in was kept")
	}
}

func TestLargeRequestsAreRefusedAtOnceAndPassedOver(t *testing.T) {
	r, value := newRig(""), strings.Repeat("v", MaxValue)
	large := resp("set", "b", value+"v", "nx")
	r.send(large[:40])
	r.expect(t, "-"+respio.ErrValue+"\r\n")
	r.send(large[40:] + resp("mset", "b", value, "b", value, "b", value, "b", value, "b", "v") +
		resp(strings.Fields(strings.Repeat("del ", MaxArgs+2))...) + resp("get", value) + resp("set", "b", value))
	r.expect(t, "-"+respio.ErrRequest+"\r\n-"+respio.ErrRequest+"\r\n-"+errKey+"\r\n")
	if got := r.take(); len(got) != 1 || !strings.Contains(got[0], value) {
		t.Fatalf("%d requests reached the node", len(got))
	}
}

func TestAnElectionIsWaitedFor(t *testing.T) {
	r, candidate := newRig(""), port.Status{Role: "candidate", Term: 2}
	r.send("set b v\n")
	r.answer(1, reply{kind: "moved"})
	r.after(guessHold, candidate)
	r.expect(t, "")
	r.after(0, port.Status{Role: "follower", Leader: 3, Term: 2})
	r.expect(t, "-MOVED 3300 127.0.0.1:7002\r\n")
	if r.closed {
		t.Fatal("the connection was closed while its client may be sending")
	}
	r.after(2*barredIdle, candidate)
	if _, closed := r.Requests(); !r.closed || len(closed) != 1 {
		t.Fatal("an idle barred connection was kept")
	}
}

func TestACutOffNodeNamesAPeerAfterAHold(t *testing.T) {
	r, candidate := newRig(""), port.Status{Role: "candidate", Term: 1}
	r.after(0, candidate)
	r.after(electionHold, candidate)
	r.send("get b\n")
	r.answer(1, reply{kind: "moved"})
	r.expect(t, "")
	r.after(guessHold, candidate)
	r.expect(t, "-MOVED 3300 127.0.0.1:7001\r\n")
	if r.send("cluster nodes\n"); !strings.Contains(string(r.out), ":7001@7001 master") {
		t.Fatalf("the map disagrees with the redirect: %s", r.out)
	}
}

func TestAConnectionBarredByTheLeaderIsClosed(t *testing.T) {
	r := newRig("")
	r.send("get b\n")
	r.answer(1, reply{kind: "moved", n: 1})
	r.expect(t, "-MOVED 3300 127.0.0.1:7001\r\n")
	if !r.closed {
		t.Fatal("the client would come back on the same connection")
	}
}

// After a MOVED from an address to itself, redis-py takes that for a replica's, and scans the cluster without it.
func TestANodeThatWinsGivesNoMovedToItself(t *testing.T) {
	for _, test := range []struct {
		replicas, former int
		commands, want   string
	}{
		{3, 2, "get b\n", "-MOVED 3300 127.0.0.1:7002\r\n"},
		{3, 3, "get b\n", "-MOVED 3300 127.0.0.1:7001\r\n"},
		{3, 3, "dbsize\n", "-" + errOldMap + "\r\n"},
		{3, 2, "client setinfo lib-name x\nget b\n", "+OK\r\n-ASK 3300 127.0.0.1:7000\r\n"},
		{1, 0, "get b\n", "-ASK 3300 127.0.0.1:7000\r\n"},
	} {
		c := must(deploy.Place(deploy.Plan{Groups: 2, Replicas: test.replicas, Layout: deploy.NodeLayout, Port: 7000}))
		r := new(rig)
		r.Gateway = must(NewRouter(r, c, hints.NewTable(2), storeCodec).Open(c.Nodes[0])).(*Gateway)
		r.handler = r.door.accept(r)
		r.after(0, port.Status{Role: "follower", Leader: int64(test.former), Term: 1})
		r.after(0, port.Status{Role: "candidate", Term: 2})
		r.send(test.commands)
		r.answer(1, reply{kind: "moved"})
		r.after(0, port.Status{Role: "leader", Leader: 1, Term: 2, Serving: true})
		r.expect(t, test.want)
	}
}

func TestSilenceAndShutdownGiveAnUnknownOutcome(t *testing.T) {
	r := newRig("")
	r.send("set b v\nget b\n")
	r.take()
	r.after(answerTimeout, leading)
	r.answer(1, reply{})
	r.expect(t, "-"+respio.ErrOutcome+"\r\n-"+respio.ErrTimeout+"\r\n")
	r.send("incr b\n")
	r.take()
	r.send("incr b\n")
	r.Shutdown()
	r.expect(t, "-"+respio.ErrOutcome+"\r\n-MOVED 3300 127.0.0.1:7001\r\n")
	if len(r.take()) > 0 {
		t.Fatal("a redirected request reached the node")
	}
}

func TestASilentNodeIsGivenABoundedAmount(t *testing.T) {
	r, set, given := newRig(""), resp("set", "b", strings.Repeat("v", MaxValue)), 0
	for range 20 {
		for range 10 {
			r.send(set)
		}
		requests, _ := r.Requests()
		given += len(requests)
		r.after(answerTimeout, leading)
	}
	if given > 60 || !strings.Contains(string(r.out), errBusy) {
		t.Fatalf("the node was given %d MiB", given)
	}
}

func TestDeepPipelinesAndSlowClientsArePaused(t *testing.T) {
	r, next := newRig(""), int64(1)
	r.send(strings.Repeat("get b\n", 20_000))
	for next <= 20_000 {
		requests := r.take()
		if len(requests) == 0 || len(requests) > maxOwed {
			t.Fatalf("%d requests at once", len(requests))
		}
		for range requests {
			r.answer(next, reply{kind: "nil"})
			next++
		}
		r.send("")
	}
	r.expect(t, strings.Repeat("$-1\r\n", 20_000))
	r.queued = maxUnread + 1
	if r.send("get b\n"); len(r.take()) > 0 || !r.paused {
		t.Fatal("a client that does not read is still served")
	}
	r.queued = 0
	if r.take(); r.paused {
		t.Fatal("it was not resumed")
	}
}

func TestAnyBytesInAnyPiecesGiveTheSameReplies(t *testing.T) {
	pieces := rapid.SampledFrom([]string{resp("echo", "x\r\ny"), resp("get", "a"), resp("set", "b"), "ping\r\n", "*1\r\n", "*0\r\n", "*3000\r\n",
		"$4\r\nping\r\n", "$2000000\r\n", "$-1\r\n", "*", "$", "\r", "\n", "99999999999", "\x00", "cluster ", "command ", "hello ", "client ", "info ", "auth ", "3 "})
	rapid.Check(t, func(t *rapid.T) {
		text, whole, split := strings.Join(rapid.SliceOf(pieces).Draw(t, "pieces"), ""), newRig(""), newRig("")
		whole.send(text)
		for i := range len(text) {
			split.send(text[i : i+1])
		}
		if string(whole.out) != string(split.out) {
			t.Fatalf("whole %q, split %q", whole.out, split.out)
		}
	})
}

func roundTrip() func() {
	r, key := newRig(""), "{b}01234567890123456"
	in, answer := []byte(resp("get", key)+resp("set", key, strings.Repeat("v", 100))), reply{kind: "bulk", text: strings.Repeat("v", 100)}.body()
	return func() {
		r.out = r.out[:0]
		r.handler.Received(in)
		requests, _ := r.Requests()
		r.Reply(1, requests[1].Seq, answer)
		r.Reply(1, requests[0].Seq, answer)
	}
}

func TestARequestAllocatesNothingOfItsOwn(t *testing.T) {
	if n := testing.AllocsPerRun(1000, roundTrip()); n > 0 {
		t.Fatalf("%v allocations", n)
	}
}

func BenchmarkGetAndSet(b *testing.B) {
	for run := roundTrip(); b.Loop(); {
		run()
	}
}

func TestManyConnectionsShareTheBoundOnExpectedReplies(t *testing.T) {
	r := newRig("")
	for range 100 {
		r.door.accept(r).Received([]byte(strings.Repeat("get b\n", 100)))
	}
	if n := len(r.take()); n > maxPending/firstReplySize {
		t.Fatalf("%d requests of unknown cost at once", n)
	}
}

func TestReadsOfAKnownLargeValueArePaced(t *testing.T) {
	r := newRig("")
	r.send(resp("set", "b", strings.Repeat("v", MaxValue)))
	r.answer(1, reply{})
	for seq := int64(2); seq < 500; seq++ {
		r.send("get f\n")
		r.answer(seq, reply{kind: "nil"})
	}
	r.take()
	if r.send(strings.Repeat("get b\n", 4000)); len(r.take()) != window/MaxValue {
		t.Fatal("the reads were not paced by the value's size")
	}
}

func TestARedirectSticksThroughSilenceAndShutdown(t *testing.T) {
	const moved = "-MOVED 3300 127.0.0.1:7002\r\n"
	r, follower := newRig(""), port.Status{Role: "follower", Leader: 3, Term: 2}
	r.after(0, follower)
	r.send("incr b\nincr b\nincr b\n")
	r.take()
	r.answer(2, reply{kind: "moved", n: 3})
	r.after(answerTimeout, follower)
	r.expect(t, "-"+respio.ErrOutcome+"\r\n"+moved+moved)
	r.send("incr b\n")
	r.take()
	r.Shutdown()
	r.expect(t, moved)
}

func TestSmallRequestsPassOthersLargeReplies(t *testing.T) {
	r := newRig("")
	for seq := int64(1); seq < 100; seq++ {
		r.send("get f\n")
		r.answer(seq, reply{kind: "nil"})
	}
	r.send(resp("set", "b", strings.Repeat("v", MaxValue)))
	r.answer(100, reply{})
	for range 100 {
		r.door.accept(r).Received([]byte("get b\n"))
	}
	r.take()
	if r.send("get f\n"); !r.busy() || len(r.take()) != 1 {
		t.Fatal("the small read waited, or the large ones did not fill the node")
	}
}

func TestARedirectIsNotGivenIfALaterRequestRan(t *testing.T) {
	const moved, overtaken = "-MOVED 3300 127.0.0.1:7002\r\n", "-" + errOvertaken + "\r\n"
	declared := storeDeclared
	declared.Answers = append([]declare.Answer{{When: `[kind |-> "moved"]`, Send: "moved n"}}, declared.Answers...)
	codec := must(NewCodec(schemaOf(storeSymbols), storePort, declared))
	follower, refusal := port.Status{Role: "follower", Leader: 3, Term: 2}, reply{kind: "moved", n: 3}
	for want, later := range map[string][]reply{
		moved + moved + moved:                                    {refusal, refusal},
		overtaken + "+OK\r\n" + moved:                            {{}, refusal},
		overtaken + overtaken + "+OK\r\n":                        {refusal, {}},
		overtaken + overtaken + "-" + respio.ErrOutcome + "\r\n": {refusal},
	} {
		r := newRigOf(codec, "")
		r.send("set b 1\nset b 2\nset b 3\n")
		r.answer(1, refusal)
		r.after(guessHold, follower)
		r.expect(t, "")
		for i, a := range later {
			r.answer(int64(2+i), a)
		}
		r.after(2*answerTimeout, follower)
		r.expect(t, want)
	}
}

// redis-py takes a node whose MOVED names itself for a replica, and leaves it out of scans.
func TestALibraryIsAskedBackToANodeThatWinsItsElection(t *testing.T) {
	r := newRig("")
	r.send("client setinfo lib-name x\nset b 1\n")
	r.answer(1, reply{kind: "moved"})
	r.after(0, leading)
	r.expect(t, "+OK\r\n-ASK 3300 127.0.0.1:7000\r\n")
}
