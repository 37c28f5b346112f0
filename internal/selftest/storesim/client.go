package storesim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"instep/gateway/redis"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/sim"
	"instep/internal/ops/resp"
	"instep/internal/selftest/storesim/history"
)

const (
	// A tag is retired after this many attempts, or before more than maxOpen of its writes
	// could be of unknown outcome. That keeps the search for an order short.
	tagLife, maxOpen = 200, 6
	replyTimeout     = 2 * time.Second
)

// tag is a few keys in one hash slot.
type tag struct {
	name                  string
	group, attempts, open int
	seen                  string // a value that was read lately
}

func (r *run) newTag(group int) *tag {
	for i := 0; ; i++ {
		if name := fmt.Sprintf("%d.%d", len(r.tags), i); r.file.GroupOf(redis.Slot([]byte(name))) == group {
			r.tags = append(r.tags, &tag{name: name, group: group})
			return r.tags[len(r.tags)-1]
		}
	}
}

// client sends pipelines to the node that it believes to lead one group.
type client struct {
	*run
	net     *sim.Net
	group   int
	addr    string
	session *session
	// A reader is never stuck on a write, so it goes on asking a leader that has been cut off.
	reader bool
}

// session is one connection.
type session struct {
	client  *client
	number  int
	stream  netio.Conn
	waiting []history.Attempt
	replies int
	then    func([]history.Attempt)
}

func (r *run) newClient(group int) *client {
	c := &client{run: r, group: group, addr: r.file.Group(group)[0].Client}
	c.net = r.NewNet(sim.Outside, func() {
		r.After(time.Microsecond, func() {
			c.net.Poll(0)
			c.net.Flush()
		})
	})
	return c
}

func (c *client) fresh() string {
	c.made++
	return "v" + strconv.Itoa(c.made)
}

// work sends commands, about pause apart, until the run is over.
func (c *client) work(pause time.Duration) {
	if c.over {
		c.working--
		return
	}
	size := max(1, c.Rand.IntN(8)-3)
	t := c.active[c.group]
	if t.attempts >= tagLife || t.open+size > maxOpen {
		t = c.newTag(c.group)
		c.active[c.group] = t
	}
	if c.Rand.IntN(50) == 0 {
		c.moveTo("")
	}
	commands := make([][]string, size)
	for i := range commands {
		for commands[i] == nil || c.reader && !history.IsRead(commands[i]) {
			commands[i] = history.RandomCommand(c.Rand, t.name, c.fresh(), t.seen)
		}
	}
	t.open += size
	c.perform(commands, func(attempts []history.Attempt) {
		for _, a := range attempts {
			t.attempts++
			if a.Outcome() != history.Unknown || history.IsRead(a.Words) {
				t.open--
			}
			if a.Reply != nil && strings.HasPrefix(a.Reply.Text, "$") {
				t.seen = a.Reply.Text[1:]
			}
		}
		c.After(time.Duration(c.Rand.ExpFloat64()*float64(pause))+time.Microsecond, func() { c.work(pause) })
	})
}

// perform sends commands. The last may go under a request id, and is then sent twice.
func (c *client) perform(commands [][]string, then func([]history.Attempt)) {
	last := len(commands) - 1
	if history.IsRead(commands[last]) || c.Rand.IntN(4) > 0 {
		c.exchange(commands, then)
		return
	}
	c.exchange([][]string{{"TICKET", commands[last][1]}}, func(ticket []history.Attempt) {
		if reply := ticket[0].Reply; reply == nil || reply.Text[0] != ':' {
			c.exchange(commands, then)
			return
		}
		commands[last] = history.Once(ticket[0].Reply.Text[1:], c.fresh(), commands[last])
		c.exchange(commands, func(first []history.Attempt) {
			c.exchange(commands[last:], func(again []history.Attempt) {
				if reply := again[0].Reply; first[last].Outcome() == history.Answered && reply != nil && strings.HasPrefix(reply.Text, "-OOM") {
					c.Err = fmt.Errorf("the retry of %q got %q", commands[last], reply.Text)
				}
				if first[last].Outcome() != history.Answered && again[0].Outcome() != history.Refused {
					first[last] = again[0]
				}
				then(first)
			})
		})
	})
}

// moveTo closes the connection. The next goes to addr or, if that is empty, to any node.
func (c *client) moveTo(addr string) {
	if c.session != nil {
		c.session.stream.Close()
		c.net.Flush()
	}
	c.session = nil
	c.addr = addr
	if addr == "" {
		c.addr = c.file.Group(c.group)[c.Rand.IntN(c.file.Replicas)].Client
	}
}

// exchange sends one pipeline and records it. It connects first if need be, so that
// a node which is down leaves no write in doubt.
func (c *client) exchange(commands [][]string, then func([]history.Attempt)) {
	if c.session != nil {
		c.session.send(commands, func(attempts []history.Attempt) {
			c.attempts = append(c.attempts, attempts...)
			then(slices.Clone(attempts))
		})
		return
	}
	c.sessions++
	c.session = &session{client: c, number: c.sessions}
	c.session.stream = c.net.Dial(c.addr, c.session)
	c.session.send([][]string{{"PING"}}, func([]history.Attempt) {
		c.After(c.About(time.Millisecond), func() { c.exchange(commands, then) })
	})
}

func (s *session) send(commands [][]string, then func([]history.Attempt)) {
	c := s.client
	s.waiting = make([]history.Attempt, len(commands))
	s.replies = 0
	s.then = then
	for i, words := range commands {
		s.stream.Write(resp.AppendCommand(nil, words))
		s.waiting[i] = history.Attempt{Conn: s.number, Words: words, Call: c.Now()}
	}
	c.net.Flush()
	first := &s.waiting[0]
	timeout := replyTimeout
	if commands[0][0] == "PING" {
		timeout /= 8
	} else if c.Rand.IntN(2) == 0 {
		timeout /= 4
	}
	c.After(timeout, func() {
		if len(s.waiting) > 0 && first == &s.waiting[0] {
			s.finish()
		}
	})
}

// Received implements netio.Handler.
func (s *session) Received(p []byte) (used int) {
	for ; s.replies < len(s.waiting); s.replies++ {
		reply, size, err := resp.Parse(p[used:])
		if err != nil {
			s.client.Err = fmt.Errorf("a client got %q", p)
		}
		if size == 0 {
			return used
		}
		s.waiting[s.replies].Reply = &reply
		s.waiting[s.replies].Return = s.client.Now()
		used += size
	}
	s.finish()
	return used
}

// Closed implements netio.Handler.
func (s *session) Closed(error) {
	s.finish()
	if s.client.session == s {
		s.client.moveTo("")
	}
}

func (s *session) finish() {
	attempts := s.waiting
	s.waiting = nil
	if attempts == nil {
		return
	}
	if i := slices.IndexFunc(attempts, func(a history.Attempt) bool { return a.Outcome() != history.Answered }); i >= 0 {
		var next string
		if reply := attempts[i].Reply; reply != nil {
			_, next = resp.Classify(reply.Text[1:])
		}
		s.client.moveTo(next)
	}
	s.client.After(time.Microsecond, func() { s.then(attempts) })
}

// readBack writes to the group and reads each of its tags, trying until each is answered.
func (c *client) readBack(commands [][]string, done func()) {
	if len(commands) == 0 {
		done()
		return
	}
	c.exchange(commands[:1], func(a []history.Attempt) {
		if a[0].Outcome() == history.Answered {
			c.readBack(commands[1:], done)
		} else {
			c.After(50*time.Millisecond, func() { c.readBack(commands, done) })
		}
	})
}
