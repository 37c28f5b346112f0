package load

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/ops/resp"
)

// maxLine bounds a reply's first line.
const maxLine = 4096

// conn is one connection. It takes requests once the node has answered its
// greeting, so that a node that is down leaves no write in doubt.
type conn struct {
	lane   *lane
	addr   string
	stream netio.Conn
	flight queue[op]
	heard  time.Duration // when it last answered, or began to be owed an answer

	loggedIn bool // the first command of the greeting has its reply
	greeted  bool
	listed   bool // in lane.free
	retired  bool // it takes no more requests, and closes once it is owed nothing
	closed   bool
}

func dial(l *lane) *conn {
	c := &conn{lane: l, addr: l.target, heard: l.clock}
	c.stream = l.net.Dial(c.addr, c)
	if l.Password == "" {
		c.stream.Write([]byte("*1\r\n$4\r\nPING\r\n"))
	} else {
		c.stream.Write(fmt.Appendf(nil, "*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n", len(l.Password), l.Password))
	}
	// Each attempt is judged as a write of its own, so strict_writes need not stop them.
	c.stream.Write(resp.AppendCommand(nil, resp.NoResend))
	return c
}

func (c *conn) owed() bool    { return !c.closed && (!c.greeted || c.flight.len() > 0) }
func (c *conn) hasRoom() bool { return !c.retired && c.greeted && c.flight.len() < c.lane.Pipeline }

// offer lists the connection as free if it has room, and reports whether it has.
func (c *conn) offer() bool {
	if !c.listed && c.hasRoom() {
		c.listed = true
		c.lane.free.push(c)
	}
	return c.listed
}

func (c *conn) appendRequest(b []byte, o op) []byte {
	l := c.lane
	o.sent = l.clock
	if c.flight.len() == 0 {
		c.heard = l.clock
	}
	if o.kind == opRead {
		o.floor = l.checker.floor(o.key)
		b = l.checker.appendKey(append(b, "*2\r\n$3\r\nGET\r\n$20\r\n"...), o.key)
	} else if o.adds {
		o.count = l.checker.increment(o.key)
		b = strconv.AppendInt(append(b, "*2\r\n$4\r\nINCR\r\n$"...), int64(counterSize), 10)
		b = l.checker.appendCounter(append(b, "\r\n"...), o.key)
	} else {
		o.floor = l.groupSettled
		b = l.checker.appendKey(append(b, "*3\r\n$3\r\nSET\r\n$20\r\n"...), o.key)
		size := l.sizes.draw(l.rand)
		b = strconv.AppendInt(append(b, "\r\n$"...), int64(size), 10)
		b = l.checker.appendValue(append(b, "\r\n"...), write{o.key, o.sent}, size)
	}
	c.flight.push(o)
	return append(b, '\r', '\n')
}

// Received implements netio.Handler.
func (c *conn) Received(p []byte) (used int) {
	c.heard = c.lane.now()
	for !c.closed {
		kind, body, n := parseReply(p[used:])
		if n == 0 {
			break
		}
		used += n
		if kind == 0 || !c.owed() {
			c.lane.counts.Wrong++
			c.lane.counts.example(fmt.Sprintf("%s sent %.60q, which answers no request", c.addr, p[used-n:]))
			c.fail("a reply to no request")
		} else if c.greeted {
			c.reply(c.flight.pop(), kind, body)
		} else if c.loggedIn {
			c.greeted = true // also if the server does not know that promise
		} else if c.loggedIn = true; kind != '+' {
			c.lane.counts.Errors++
			c.lane.counts.example(fmt.Sprintf("%s refused the greeting: %q", c.addr, body))
			c.fail(string(body))
		}
	}
	if c.retired {
		c.retire()
	}
	c.offer()
	return used
}

func (c *conn) reply(o op, kind byte, body []byte) {
	l := c.lane
	var err error
	switch {
	case kind == '-':
		c.refused(o, string(body))
		return
	case o.adds && kind == ':':
		err = l.checker.judgeIncrement(o.key, o.count, body, l.shared)
	case o.kind == opWrite && !o.adds && kind == '+':
		l.checker.acknowledged(o.key, o.floor)
	case o.kind == opRead && kind == '$':
		err = l.checker.judge(o.key, o.floor, body, l.shared)
	default:
		err = l.checker.wrong(o.key, "got a reply of the wrong type: %c%.60q", kind, body)
	}
	if err != nil {
		l.counts.Wrong++
		l.counts.example(err.Error())
	}
	l.finished(&o, c.heard, true)
}

func (c *conn) refused(o op, text string) {
	l := c.lane
	refusal, addr := resp.Classify(text)
	if addr == "" {
		l.setBack(c.addr, text)
	} else {
		l.setBack(c.addr, "MOVED to "+addr)
	}
	switch refusal {
	case resp.NeverApplied:
		l.counts.Redirects++
		l.again.push(o)
		if strings.HasPrefix(text, "OOM") {
			// Only a leader says that, so no other node would do better.
			l.nextSend = c.heard + redialPause
			return
		}
		if c.retired {
			return
		}
		c.retired = true
		if addr == "" {
			l.suspect(c.addr)
		} else {
			l.aim(addr)
		}
	case resp.OutcomeUnknown:
		c.lose(o)
		c.retired = true
		l.suspect(c.addr)
	case resp.Rejected:
		l.counts.Errors++
		l.counts.example(fmt.Sprintf("%s answered %q", c.addr, text))
		l.finished(&o, c.heard, false)
	}
}

// lose makes a request again, although the last attempt may still take effect.
func (c *conn) lose(o op) {
	if o.kind == opWrite {
		c.lane.counts.Unknown++
		c.lane.checker.doubt(write{o.key, o.sent})
	}
	c.lane.again.push(o)
}

// Closed implements netio.Handler.
func (c *conn) Closed(err error) { c.fail(err.Error()) }

func (c *conn) fail(why string) {
	if !c.greeted {
		why = "in connecting: " + why
	}
	c.lane.setBack(c.addr, why)
	blame := !c.retired
	c.close()
	if blame {
		c.lane.suspect(c.addr)
	}
}

func (c *conn) retire() {
	c.retired = true
	if c.flight.len() == 0 {
		c.close()
	}
}

func (c *conn) close() {
	if !c.closed {
		c.retired = true
		c.closed = true
		c.stream.Close()
		for c.flight.len() > 0 {
			c.lose(c.flight.pop())
		}
	}
}

// parseReply reads one status, error, integer or bulk string of n bytes, or none if n is 0.
// A null has a nil body, and anything malformed has kind 0.
func parseReply(p []byte) (kind byte, body []byte, n int) {
	end := bytes.IndexByte(p, '\n')
	if end < 0 && len(p) < maxLine {
		return 0, nil, 0
	} else if end < 2 {
		return 0, nil, len(p)
	}
	line := p[1 : end-1]
	if p[0] != '$' {
		return p[0], line, end + 1
	} else if string(line) == "-1" {
		return '$', nil, end + 1
	}
	size := 0
	for _, digit := range line {
		size = size*10 + int(digit-'0')
		if digit-'0' > 9 || size > MaxValue {
			return 0, nil, len(p)
		}
	}
	n = end + size + 3
	if len(p) < n {
		return 0, nil, 0
	}
	return '$', p[end+1 : n-2], n
}
