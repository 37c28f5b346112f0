package proxy

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
)

const timeout = 1500 * time.Millisecond

// world is a proxy, its network and clock, and a model of a store with two groups of three nodes.
// The key b is in group 0, and a in group 1.
type world struct {
	netio.Net
	*proxy
	t      testing.TB
	now    time.Duration
	name   string // the cluster's
	dir    string // the proxy's
	stores [2]*store
	paused [6]bool
	moves  [6]int  // each gives a node a new port
	wires  []*wire // to the nodes

	accepted []string // passwords
	outcast  []string // if not nil, node 0 has no peers, claims to lead, and accepts these in their place
	locked   string   // a key whose commands are not taken, nor those behind them
	isOld    bool     // the design has no sessions
}

// store is a group's agreed state.
type store struct {
	leader   int
	values   map[string]string
	sessions map[string]*numbers
	ids      map[string]string
}

type numbers struct {
	used, settled int
	replies       map[int]string
}

// wire is one of the proxy's connections.
type wire struct {
	handler        netio.Handler
	node           int
	in, out        []byte // for the proxy, and from it
	paused, closed bool
	known, barred  bool
	noPrefix       string // as the node was last told
	isSlow         bool   // its client has not read what is in out
}

func (w *wire) Pause(paused bool) { w.paused = paused }
func (w *wire) Close()            { w.closed = true }
func (w *wire) Port() int         { return 6379 }

func (w *wire) Queued() int {
	if w.isSlow && !w.closed {
		return len(w.out)
	}
	return 0
}

func (w *wire) Write(p []byte) {
	if !w.closed {
		w.out = append(w.out, p...)
	}
}

func (w *wire) deliver() {
	if !w.closed && !w.paused && len(w.in) > 0 {
		w.in = w.in[w.handler.Received(w.in):]
	}
}

// sever loses the replies that are on their way. The node may still run what it has been sent.
func (w *wire) sever() {
	if !w.closed {
		w.closed = true
		w.handler.Closed(io.EOF)
	}
}

// lose has the node give up on the first write that it has been sent.
func (w *wire) lose() {
	_, used, _ := new(respio.Parser).Next(w.out, nil, respio.MaxRequest)
	w.out = w.out[used:]
	w.in = append(w.in, unknown+"\r\n"...)
}

func (w *world) Now() time.Duration { return w.now }

func (w *world) Listen(string, func(netio.Conn) netio.Handler) (netio.Listener, error) {
	return new(wire), nil
}

func (w *world) Dial(addr string, h netio.Handler) netio.Conn {
	port := atoi(strings.TrimPrefix(addr, "node:"))
	to := &wire{handler: h, node: port % len(w.paused), known: w.accepted == nil}
	if port == w.portOf(to.node) { // a former address is silent
		w.wires = append(w.wires, to)
	}
	return to
}

func (w *world) portOf(node int) int { return node + w.moves[node]*len(w.paused) }

func atoi(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

func newWorld(t testing.TB, password string, change ...func(*world)) *world {
	w := &world{t: t, dir: t.TempDir()}
	w.found("first")
	if password != "" {
		w.accepted = []string{password}
	}
	for _, each := range change {
		each(w)
	}
	w.proxy = start(w, w, Options{Seeds: []string{"node:0"}, Password: password, Timeout: timeout, Dir: w.dir, Log: func(string, ...any) {}})
	t.Cleanup(w.stopInOrder)
	w.pass(2 * tickEvery)
	return w
}

func (w *world) stopInOrder() {
	if err := w.end(); err != nil {
		w.t.Error(err)
	}
}

// found puts an empty cluster at the addresses.
func (w *world) found(name string) {
	w.name = name
	for group := range w.stores {
		w.stores[group] = &store{leader: 3 * group, values: map[string]string{}, sessions: map[string]*numbers{}, ids: map[string]string{}}
	}
}

// work has the nodes that run take what they have been sent. Their replies are not delivered.
func (w *world) work() {
	w.send()
	for _, to := range w.wires {
		for !w.paused[to.node] && w.step(to) {
		}
	}
}

// step has a node take one command, if it has one.
func (w *world) step(to *wire) bool {
	if len(to.out) == 0 {
		return false
	}
	args, used, _ := new(respio.Parser).Next(to.out, nil, respio.MaxRequest)
	var words []string
	for _, arg := range args {
		words = append(words, string(arg))
	}
	if w.locked != "" && slices.Contains(words, w.locked) {
		return false
	}
	to.out = to.out[used:]
	to.in = append(to.in, w.serve(to, words)...)
	return true
}

// pass lets time go by, in which the network is quick.
func (w *world) pass(d time.Duration) {
	for end := w.now + d; ; w.now += tickEvery {
		w.tick()
		for range 8 {
			for _, c := range slices.Clone(w.clients) {
				c.stream.(*wire).deliver()
			}
			w.work()
			for _, to := range w.wires {
				to.deliver()
			}
		}
		w.wires = slices.DeleteFunc(w.wires, func(to *wire) bool { return to.closed && len(to.out) == 0 })
		if w.now >= end {
			return
		}
	}
}

// kill breaks the connections of group 0's leader, and gives the lead to the next node.
func (w *world) kill() {
	s := w.stores[0]
	for _, to := range w.wires {
		if to.node == s.leader {
			to.out = nil
			to.sever()
		}
	}
	s.leader = (s.leader + 1) % 3
}

func bulk(text string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text) }

func array(items ...string) string {
	return fmt.Sprintf("*%d\r\n%s", len(items), strings.Join(items, ""))
}

func number(n int) string { return fmt.Sprintf(":%d\r\n", n) }

// serve is a node's gateway.
func (w *world) serve(to *wire, words []string) (reply string) {
	accepted, isOutcast := w.accepted, to.node == 0 && w.outcast != nil
	if isOutcast {
		accepted = w.outcast
	}
	switch name := strings.ToLower(words[0]); {
	case name == "auth" && slices.Contains(accepted, words[len(words)-1]):
		to.known = true
		return "+OK\r\n"
	case name == "auth":
		return "-" + respio.ErrWrongPass + "\r\n"
	case !to.known:
		return "-" + respio.ErrNoAuth + "\r\n"
	case name == "client" && words[1] == "NO-PREFIX":
		to.noPrefix = words[2]
		return "+OK\r\n"
	case slices.Contains(words, "app:{b}") && to.noPrefix != "on":
		return "-ERR prefix " + to.noPrefix + "\r\n"
	case name == "hello" && len(words) > 1:
		return "%0\r\n"
	case name == "hello" && (w.stores[to.node/3].leader == to.node || isOutcast):
		return array(bulk("role"), bulk("master"))
	case name == "hello", name == "client":
		return "+OK\r\n"
	case name == "cluster" && words[1] == "MYID":
		return bulk(fmt.Sprint(w.name, to.node))
	case name == "cluster":
		return array(w.shard(0), w.shard(1))
	case name == "command":
		return w.describe()
	}
	s := w.stores[to.node/3]
	if to.barred = to.barred || s.leader != to.node; to.barred {
		return fmt.Sprintf("-MOVED %d node:%d\r\n", to.node/3*deploy.Slots/2, w.portOf(s.leader))
	}
	if len(words) == 8 && words[1] == "give" { // from, id, lifetime, a key of the other group, and what to add to that
		return w.stores[1-to.node/3].apply([]string{"add", words[6], words[7]})
	}
	return s.apply(words)
}

func (w *world) shard(group int) string {
	var nodes []string
	for n := 3 * group; n < 3*group+3; n++ {
		nodes = append(nodes, array(bulk("id"), bulk(fmt.Sprint(w.name, n)), bulk("port"), number(w.portOf(n)), bulk("endpoint"), bulk("node")))
	}
	return array(bulk("slots"), array(number(group*deploy.Slots/2), number((group+1)*deploy.Slots/2-1)), bulk("nodes"), array(nodes...))
}

func (w *world) describe() string {
	lines := []string{"get 2 1 readonly", "mget -2 1 readonly", "add -3 1 write", "raise 3 1 write", "take 2 1 write", "once -4 1 write wraps",
		"size 1 0 readonly groups_sum", "scan 2 0 readonly groups_scan", "dump 1 0 readonly groups_own", "watch 2 0 fast", "pay 4 1 write waits lifetime_2",
		"fcall -3 3 write", "fcall|once -7 3 write lifetime_2 uncounted_1", "fcall|give 8 3 write waits lifetime_2 uncounted_1 anykey_3",
		"ticket 2 1 readonly", "signed -3 1 write bare"}
	if !w.isOld {
		lines = append(lines, "session.open 3 1 write", "session.settle 4 1 write", "numbered -4 0 write wraps")
	}
	var entries []string
	for _, line := range lines {
		words := strings.Fields(line)
		flags := fmt.Sprintf("*%d\r\n+%s\r\n", len(words)-3, strings.Join(words[3:], "\r\n+"))
		entries = append(entries, array(bulk(words[0]), number(atoi(words[1])), flags, number(atoi(words[2]))))
	}
	return array(entries...)
}

// apply runs a command. ADD appends to a value, and RAISE gives any error.
func (s *store) apply(words []string) (reply string) {
	switch strings.ToLower(words[0]) {
	case "get":
		return bulk(s.values[words[1]])
	case "take":
		defer delete(s.values, words[1])
		return bulk(s.values[words[1]])
	case "mget":
		return array("_\r\n", "%1\r\n"+bulk("_\r\n")+number(-1))
	case "add":
		s.values[words[1]] += words[2]
	case "raise":
		return "-" + words[2] + " now\r\n"
	case "size", "ticket":
		return number(len(s.values))
	case "scan":
		return array(bulk(fmt.Sprint((atoi(words[1])+1)%2)), array(bulk(fmt.Sprint(s.leader/3, "/", words[1]))))
	case "once":
		if s.ids[words[2]] == "" {
			s.ids[words[2]] = s.apply(words[3:])
		}
		return s.ids[words[2]]
	case "fcall":
		if words[1] != "once" {
			return s.apply(slices.Concat(words[1:2], words[3:]))
		} else if words[5] == "0" {
			return s.apply(words[6:])
		}
		return s.apply(slices.Concat([]string{"once"}, words[3:5], words[6:]))
	case "session.open":
		s.sessions[words[2]] = &numbers{replies: map[int]string{}}
	case "session.settle":
		return s.inSession(words[2], atoi(words[3]), nil)
	case "numbered":
		return s.inSession(words[1], atoi(words[2]), words[3:])
	}
	return "+OK\r\n"
}

// inSession runs a numbered write, or settles if there is none.
func (s *store) inSession(name string, n int, write []string) (reply string) {
	switch known := s.sessions[name]; {
	case len(write) > 3 && write[0] != "fcall":
		return "-" + respio.LeftOpen(respio.ErrSyntax) + "\r\n"
	case known == nil:
		return "-NOSESSION the session is not open\r\n"
	case write == nil:
		known.used = max(known.used, n)
		known.settled = max(known.settled, n)
		return "+OK\r\n"
	case n <= known.settled:
		return "-FORGOTTEN the number is settled\r\n"
	case n > known.used:
		known.used = n
		known.replies[n] = s.apply(write)
	case known.replies[n] == "":
		return "-SKIPPED the write was not run\r\n"
	}
	return s.sessions[name].replies[n]
}

// connect opens a client's connection, and sends some inline commands.
func (w *world) connect(commands string) *wire {
	c := new(wire)
	c.handler = w.accept(c)
	c.send(commands)
	return c
}

func (w *wire) send(commands string) {
	w.in = append(w.in, commands...)
	w.deliver()
}

// expect requires what a client has got once the proxy has had a moment.
func (w *world) expect(c *wire, replies ...string) {
	w.t.Helper()
	w.pass(tickEvery)
	var want strings.Builder
	for _, reply := range replies {
		want.WriteString(strings.TrimSuffix(reply, "\r\n") + "\r\n")
	}
	if string(c.out) != want.String() || c.closed {
		w.t.Fatalf("the client got %.400q, not %.400q; closed: %v", c.out, &want, c.closed)
	}
	c.out = nil
}

// warm gives a client for which group 0 has a link and a session.
func (w *world) warm() *wire {
	w.t.Helper()
	c := w.connect("add b 0\n")
	w.expect(c, "+OK")
	return c
}
