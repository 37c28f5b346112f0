package redis

import (
	"bytes"
	"slices"
	"strconv"

	"instep/runtime/declare"
)

// This file serves the commands that have no key, and are meant for the groups behind the client's address.

const (
	errNodeOnly    = "ERR this command is for a node's address, and this is a host's"
	errInterrupted = "ERR read interrupted by a change of leader"
)

// checkGroups finds a mistake in a form's way of joining groups.
func (f *form) checkGroups() error {
	at := declare.Place{Source: f.groups}
	switch {
	case f.groups == "":
	case !slices.Contains([]string{declare.Sum, declare.Scan, declare.Own}, f.groups):
		return at.Errorf("`groups` is %q, %q or %q", declare.Sum, declare.Scan, declare.Own)
	case len(f.keys)+len(f.inGroup) > 0 || f.syntax.Wraps:
		return at.Errorf("a command with `groups` takes no key, and no other command")
	case f.writes && f.groups != declare.Own:
		return at.Errorf("only a read can go to several groups").Hintf("add reads = true, if it is one")
	case f.groups == declare.Scan && f.syntax.Fixed == 0:
		return at.Errorf("a scan needs a cursor as its first argument")
	}
	return nil
}

// routeByAddress is route for such a command.
func (c *conn) routeByAddress(q *request, size int) (taken bool) {
	switch {
	case q.form.groups == declare.Scan:
		return c.scan(q, size)
	case !c.atHost && c.loadsForeignKey(q):
		c.refuse(errForeignKey)
	case !c.atHost:
		return c.routeTo(c.g.node.Group, q, size)
	case q.form.groups == declare.Sum:
		c.sum(q)
	default:
		c.refuse(errNodeOnly)
	}
	return true
}

func (c *conn) routeTo(group int, q *request, size int) (taken bool) {
	q.slot, _ = c.router.cluster.SlotRange(group)
	return c.route(q, size)
}

// rewriteWith has the replies to a request, and its errors, pass through a function.
func (q *request) rewriteWith(rewrite func(reply *encoder)) {
	own := *q.form
	own.rewrite = rewrite
	q.form = &own
}

// sum asks each group that the host leads.
func (c *conn) sum(q *request) {
	r := c.router
	var led []*Gateway
	for group, g := range r.gateways {
		if g == nil || r.master(group) != g.node.ID {
			continue
		} else if g.abandoned.bytes >= maxPending {
			c.refuse(errBusy)
			return
		}
		led = append(led, g)
	}
	if len(led) == 0 {
		c.say([]byte(":0\r\n"))
		return
	}
	q.rewriteWith((&total{left: len(led)}).add)
	c.active = r.net.Now()
	for _, g := range led {
		q.slot, _ = r.cluster.SlotRange(g.node.Group)
		c.submit(c.laneTo(g), q)
	}
}

// total makes one reply of several. They are owed side by side, so the last to come can stand for them all.
type total struct {
	left    int
	sum     int64
	failure []byte // a reply that was no integer
}

func (t *total) add(reply *encoder) {
	n, err := strconv.ParseInt(string(bytes.TrimSpace(reply.b[1:])), 10, 64)
	if reply.b[0] != ':' || err != nil {
		t.failure = bytes.Clone(reply.b)
	}
	t.sum += n
	t.left--
	reply.b = reply.b[:0]
	switch {
	case t.left > 0:
	case bytes.HasPrefix(t.failure, []byte("-MOVED ")):
		reply.error(errInterrupted) // no other address has this sum
	case t.failure != nil:
		reply.raw(view(t.failure))
	default:
		reply.head(':', t.sum)
	}
}
