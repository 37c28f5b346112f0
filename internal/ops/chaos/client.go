package chaos

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"instep/internal/engine/process/machine"
	"instep/internal/ops/chaos/history"
	"instep/internal/ops/resp"
)

const (
	maxPipeline = 4
	onceTries   = 6
	// replyTimeout is longer than a node holds a request, so that its refusals are seen too.
	replyTimeout = 1500 * time.Millisecond
	// hastyTimeout is shorter than any election, so that a new leader has writes at once.
	hastyTimeout = 100 * time.Millisecond
	// greetTimeout is how long a node has to answer a new connection.
	greetTimeout = 300 * time.Millisecond
)

// client has its own belief about each group's leader, so that some clients
// go on talking to a deposed one. It sends nothing twice but under a request id.
type client struct {
	*recorder
	rand    *rand.Rand
	name    string
	made    int
	timeout time.Duration
	// A client that only reads is never held up by a write, so it stays with a leader that is cut off.
	readsOnly bool
	sessions  []session // by group
}

// session is a client's connection to the node that it believes to lead a group.
type session struct {
	addr   string
	number int
	conn   net.Conn
	in     *bufio.Reader
}

func (r *recorder) newClient(seed uint64, id int) *client {
	c := &client{recorder: r, rand: rand.New(rand.NewPCG(seed, uint64(id)+1)), name: strconv.Itoa(id), timeout: replyTimeout, readsOnly: id%4 == 3}
	if id%4 == 1 {
		c.timeout = hastyTimeout
	}
	for _, nodes := range r.topology.Groups {
		c.sessions = append(c.sessions, session{addr: nodes[0]})
	}
	return c
}

func (s *session) moveTo(addr string) {
	if s.conn != nil {
		_ = s.conn.Close()
	}
	*s = session{addr: addr}
}

func (c *client) close() {
	for i := range c.sessions {
		c.sessions[i].moveTo("")
	}
}

// fresh is a string that no client has made before.
func (c *client) fresh() string {
	c.made++
	return fmt.Sprintf("%s-%d", c.name, c.made)
}

// roam picks among the active tags. Half of the commands go to one of them at a
// time, whatever the number of groups, so that they overlap.
func (c *client) roam() int {
	if c.rand.IntN(2) == 0 {
		return int(time.Since(c.start)/(100*time.Millisecond)) % len(c.active)
	}
	return c.rand.IntN(len(c.active))
}

// run sends about rate commands a second until ctx ends, on the active tags that pick gives.
func (c *client) run(ctx context.Context, rate float64, pick func() int) {
	defer c.close()
	for ctx.Err() == nil {
		size := 1
		if c.rand.IntN(4) == 0 {
			size = 2 + c.rand.IntN(maxPipeline-1)
		}
		t, seen := c.borrow(pick(), size)
		if nodes := c.topology.Groups[t.group]; c.rand.IntN(100) == 0 && !c.readsOnly {
			c.sessions[t.group].moveTo(nodes[c.rand.IntN(len(nodes))])
		}
		commands := make([][]string, size)
		for i := range commands {
			commands[i] = history.RandomCommand(c.rand, t.name, c.fresh(), seen)
			if c.readsOnly {
				commands[i] = readAll(t)
			}
		}
		c.giveBack(t, size-c.perform(t, commands))
		_ = machine.Sleep(ctx, time.Duration(c.rand.ExpFloat64()*float64(size)/rate*float64(time.Second)))
	}
}

// perform sends commands, some under a request id, and gives the number of writes left in doubt.
func (c *client) perform(t *tag, commands [][]string) (open int) {
	if last := &commands[len(commands)-1]; !history.IsRead(*last) && c.rand.IntN(4) == 0 {
		for _, a := range c.exchange(t, []string{"TICKET", (*last)[1]}) {
			if a.Reply != nil && a.Reply.Text[0] == ':' {
				*last = history.Once(a.Reply.Text[1:], c.prefix+c.fresh(), *last)
			}
		}
	}
	for _, a := range c.exchange(t, commands...) {
		doubt := a.Outcome() == history.Unknown && !history.IsRead(a.Words)
		// A request with an id is sent until it is answered, and sometimes once more.
		for try := 0; a.Words[0] == "ONCE" && try < onceTries && (doubt || try == 0 && c.rand.IntN(4) == 0); try++ {
			for _, again := range c.exchange(t, a.Words) {
				doubt = again.Outcome() == history.Unknown || doubt && again.Outcome() == history.Refused
			}
		}
		if doubt {
			open++
		}
	}
	return open
}

// exchange sends commands as one pipeline and records them. It sends nothing if it cannot reach the node.
func (c *client) exchange(t *tag, commands ...[]string) []history.Attempt {
	s := &c.sessions[t.group]
	nodes := c.topology.Groups[t.group]
	next := nodes[(slices.Index(nodes, s.addr)+1)%len(nodes)]
	if s.conn == nil && c.connect(s) != nil {
		s.moveTo(next)
		time.Sleep(10 * time.Millisecond)
		return nil
	}
	attempts, err := c.pipeline(s, c.timeout, commands...)
	c.record(t, attempts, err)
	for _, a := range attempts {
		if a.Outcome() != history.Answered {
			if a.Reply != nil {
				if _, addr := resp.Classify(a.Reply.Text[1:]); addr != "" {
					next = addr
				}
			}
			s.moveTo(next)
			break
		}
	}
	return attempts
}

func (c *client) pipeline(s *session, timeout time.Duration, commands ...[]string) ([]history.Attempt, error) {
	var text []byte
	attempts := make([]history.Attempt, len(commands))
	call := time.Since(c.start)
	for i, words := range commands {
		text = resp.AppendCommand(text, words)
		attempts[i] = history.Attempt{Conn: s.number, Words: words, Call: call}
	}
	_ = s.conn.SetDeadline(time.Now().Add(timeout))
	_, err := s.conn.Write(text)
	for i := 0; i < len(attempts) && err == nil; i++ {
		var reply history.Reply
		reply, err = resp.ReadReply(s.in)
		if err == nil {
			attempts[i].Reply = &reply
			attempts[i].Return = time.Since(c.start)
		}
	}
	return attempts, err
}

func (c *client) connect(s *session) (err error) {
	s.conn, err = net.DialTimeout("tcp", s.addr, greetTimeout)
	if err != nil {
		return err
	}
	if c.tls != nil {
		s.conn = tls.Client(s.conn, c.tls)
	}
	c.mu.Lock()
	c.conns++
	s.number = c.conns
	s.in = bufio.NewReader(s.conn)
	c.mu.Unlock()
	greeting := []string{"PING"}
	if c.password != "" {
		greeting = []string{"AUTH", c.password}
	}
	_, err = c.pipeline(s, greetTimeout, greeting)
	return err
}

func readAll(t *tag) []string { return append([]string{"MGET"}, history.Keys(t.name)...) }

// readBack reads the keys of every tag, and gives the number of tags that it could not read by the deadline.
func (c *client) readBack(tags []*tag, patience time.Duration) int {
	defer c.close()
	for deadline := time.Now().Add(patience); len(tags) > 0 && time.Now().Before(deadline); {
		for _, a := range c.exchange(tags[0], readAll(tags[0])) {
			if a.Outcome() == history.Answered {
				tags = tags[1:]
				deadline = time.Now().Add(patience)
			}
		}
	}
	return len(tags)
}
