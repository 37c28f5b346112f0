package proxy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"instep/gateway/respio"
	"instep/internal/engine/network/netio"
	"instep/internal/ops/resp"
)

// askNextAfter is the silence after which an inquiry goes to the next address too.
const askNextAfter = 60 * time.Millisecond

// script is the proxy's own first commands on a connection.
type script struct {
	text             string
	logins, commands int
}

// loggedIn is a script that gives each of the proxy's passwords.
func (p *proxy) loggedIn() (s script) {
	for _, password := range p.passwords {
		s = s.add("AUTH", password)
	}
	return script{text: s.text, logins: s.commands}
}

func (s script) add(words ...string) script {
	s.text += string(resp.AppendCommand(nil, words))
	s.commands++
	return s
}

// replies splits the replies to the commands after the logins. If some have not come, used is 0.
func (s script) replies(in []byte) (replies [][]byte, used int, err error) {
	for range s.logins + s.commands {
		end, outcome := respio.ReplyEnd(in, used)
		if outcome == respio.Incomplete {
			return nil, 0, nil
		} else if outcome != respio.Complete {
			return nil, len(in), resp.ErrMalformed
		}
		replies = append(replies, in[used:end])
		used = end
	}
	if s.logins > 0 && !slices.ContainsFunc(replies[:s.logins], func(reply []byte) bool { return reply[0] == '+' }) {
		return nil, used, fmt.Errorf("it refuses the proxy's password: %s", errorText(replies[0]))
	} else if isError(replies[s.logins], respio.ErrNoAuth) {
		return nil, used, errors.New("it needs a password; give that in INSTEP_PASSWORD")
	}
	return replies[s.logins:], used, nil
}

// parse reads a whole reply in RESP2. What is not one has no content and no items.
func parse(reply []byte) resp.Reply {
	parsed, _, _ := resp.Parse(reply)
	return parsed
}

func content(r resp.Reply) string { return r.Text[min(1, len(r.Text)):] }

// integer gives 0 for what is not one.
func integer(r resp.Reply) int {
	n, _ := strconv.Atoi(content(r))
	return n
}

// field gives a value of a map, which RESP2 writes as an array.
func field(pairs resp.Reply, name string) resp.Reply {
	for i := 0; i+1 < len(pairs.Items); i += 2 {
		if content(pairs.Items[i]) == name {
			return pairs.Items[i+1]
		}
	}
	return resp.Reply{}
}

// inquiry runs a script at some addresses in turn, each on a connection of its own, until it accepts the replies of one.
type inquiry struct {
	addrs  []string // those that have not been asked
	script script
	// needsProof adds a command to the script; see withProof.
	needsProof bool
	timeout    time.Duration
	judge      func(addr string, replies [][]byte) error
	done       func(error) // with nil, or the last failure

	proxy          *proxy
	calls          []*call
	began, askedAt time.Duration
	failure        error
	hasEnded       bool
}

// call is an inquiry's connection to one address.
type call struct {
	inquiry *inquiry
	addr    string
	script  script
	stream  netio.Conn
}

func (p *proxy) inquire(y *inquiry) {
	y.proxy = p
	y.began = p.net.Now()
	p.inquiries = append(p.inquiries, y)
	y.askNext()
}

func (y *inquiry) askNext() {
	if len(y.addrs) == 0 {
		return
	}
	c := &call{inquiry: y, addr: y.addrs[0], script: y.script}
	if y.needsProof {
		c.script = y.proxy.withProof(y.script, c.addr)
	}
	y.addrs = y.addrs[1:]
	y.askedAt = y.proxy.net.Now()
	y.calls = append(y.calls, c)
	c.stream = y.proxy.net.Dial(c.addr, c)
	c.stream.Write([]byte(c.script.text))
}

func (y *inquiry) end(err error) {
	y.hasEnded = true
	for _, c := range y.calls {
		c.stream.Close()
	}
	y.done(err)
}

func (p *proxy) tickInquiries() {
	now := p.net.Now()
	p.inquiries = slices.DeleteFunc(p.inquiries, func(y *inquiry) bool { return y.hasEnded })
	for _, y := range p.inquiries {
		if now >= y.began+y.timeout {
			y.end(cmp.Or(y.failure, ErrUnreachable))
		} else if now >= y.askedAt+askNextAfter {
			y.askNext()
		}
	}
}

// Received implements netio.Handler.
func (c *call) Received(in []byte) (used int) {
	y := c.inquiry
	replies, used, err := c.script.replies(in)
	if used == 0 {
		return 0
	} else if err == nil {
		err = y.judge(c.addr, replies)
	}
	if err == nil {
		y.proxy.responsive = c.addr
		y.end(nil)
	} else {
		c.stream.Close()
		c.fail(fmt.Errorf("%s: %w", c.addr, err))
	}
	return len(in)
}

// Closed implements netio.Handler. What another node has said tells more.
func (c *call) Closed(err error) {
	c.fail(cmp.Or(c.inquiry.failure, fmt.Errorf("%w: %s: %w", ErrUnreachable, c.addr, err)))
}

func (c *call) fail(err error) {
	y := c.inquiry
	y.failure = err
	y.calls = slices.DeleteFunc(y.calls, func(other *call) bool { return other == c })
	if y.askNext(); len(y.calls) == 0 {
		y.end(err)
	}
}
