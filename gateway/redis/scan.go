package redis

import (
	"bytes"
	"math/bits"
	"slices"
	"strconv"

	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
)

const (
	// placeBits is the width of a design's own cursor.
	placeBits = 24
	errCursor = "ERR invalid cursor"
	errPage   = "ERR the design's reply is not a cursor below 2^24 and some keys"
)

// cursor is how far a scan has come. The gateways keep nothing, so any of them can go on from it.
//
// A scan of a host goes through the groups that have a node there, and passes over those that the host does not lead.
// The cursor remembers which it led at first. If one of those has moved, its keys are not missed: the client is redirected.
type cursor struct {
	place uint64 // the design's cursor
	// node is in the group that is being read, and on the host at which the scan began. It is -1 for the node that is asked.
	node int
	// onward says that the host's later groups follow. Of the next of them, ahead has a bit for each that the host led.
	onward bool
	ahead  uint64
}

// window is the number of bits that are left for cursor.ahead, in a positive integer of 64.
func (r *Router) window() int { return 62 - placeBits - bits.Len(uint(len(r.cluster.Nodes))) }

func (r *Router) formatCursor(at cursor) string {
	rest := 2 * at.ahead
	if at.onward {
		rest++
	}
	rest = rest*uint64(len(r.cluster.Nodes)+1) + uint64(at.node+1)
	return strconv.FormatUint(rest<<placeBits|at.place, 10)
}

func (r *Router) parseCursor(text []byte) (at cursor, ok bool) {
	n, err := strconv.ParseUint(string(text), 10, 64)
	radix := uint64(len(r.cluster.Nodes) + 1)
	rest := n >> placeBits
	at = cursor{place: n % (1 << placeBits), node: int(rest%radix) - 1, onward: rest/radix%2 == 1, ahead: rest / radix / 2}
	return at, err == nil && at.ahead>>r.window() == 0 && (at.node >= 0 || rest == 0)
}

// ledBit is 1 if a host has an i-th node, and clients are sent to it.
func (r *Router) ledBit(nodes []deploy.Node, i int) uint64 {
	if i < len(nodes) && r.master(nodes[i].Group) == nodes[i].ID {
		return 1
	}
	return 0
}

// firstGroup begins the scan of a host.
func (r *Router) firstGroup(host int) (at cursor, ok bool) {
	nodes := r.cluster.NodesOn(host)
	var ahead uint64
	for i := range r.window() {
		ahead |= r.ledBit(nodes, i) << i
	}
	return r.nextGroup(nodes, ahead)
}

// nextGroup finds the first of a host's remaining nodes that leads, or that led according to ahead.
func (r *Router) nextGroup(nodes []deploy.Node, ahead uint64) (at cursor, ok bool) {
	for i, n := range nodes {
		wanted := ahead&1|r.ledBit(nodes, i) == 1
		ahead = ahead>>1 | r.ledBit(nodes, i+r.window())<<(r.window()-1)
		if wanted {
			return cursor{node: n.ID, onward: true, ahead: ahead}, true
		}
	}
	return cursor{}, false
}

// after is the text of the cursor that follows a page, given the design's.
func (r *Router) after(at cursor, place uint64) string {
	more := place != 0
	at.place = place
	if !more && at.onward {
		current := r.cluster.Nodes[at.node]
		nodes := r.cluster.NodesOn(current.Host)
		at, more = r.nextGroup(nodes[slices.Index(nodes, current)+1:], at.ahead)
	}
	if !more {
		return "0"
	}
	return r.formatCursor(at)
}

// scan asks one group for one page.
func (c *conn) scan(q *request, size int) (taken bool) {
	r := c.router
	at, ok := r.parseCursor(q.values[0])
	if !ok {
		c.refuse(errCursor)
		return true
	}
	if at.node < 0 && c.atHost {
		if at, ok = r.firstGroup(c.g.node.Host); !ok {
			c.say([]byte("*2\r\n$1\r\n0\r\n*0\r\n"))
			return true
		}
	} else if at.node < 0 && c.byHost {
		at.node = c.g.node.ID // a redirect would take this client to a host's address
	}
	pattern := []byte("*")
	if i := slices.IndexFunc(q.form.syntax.Params, func(p declare.Param) bool { return p.Name == "pattern" }); i >= 0 && q.values[i] != nil {
		pattern = bytes.Clone(q.values[i])
	}
	q.values[0] = strconv.AppendUint(nil, at.place, 10)
	q.rewriteWith(func(reply *encoder) { r.rewritePage(reply, at, pattern) })
	if at.node < 0 {
		return c.routeTo(c.g.node.Group, q, size)
	}
	return c.routeTo(r.cluster.Nodes[at.node].Group, q, size)
}

// rewritePage turns a group's page into the reply to SCAN.
func (r *Router) rewritePage(reply *encoder, at cursor, pattern []byte) {
	if reply.b[0] == '-' {
		return
	}
	words := bulkStrings(bytes.Clone(reply.b))
	reply.b = reply.b[:0]
	if len(words) == 0 {
		reply.error(errPage)
		return
	}
	place, err := strconv.ParseUint(string(words[0]), 10, placeBits)
	if err != nil {
		reply.error(errPage)
		return
	}
	keys := slices.DeleteFunc(words[1:], func(key []byte) bool { return !matches(pattern, key) })
	reply.array(2)
	reply.bulk(r.after(at, place))
	reply.array(len(keys))
	for _, key := range keys {
		reply.bulk(view(key))
	}
}

// bulkStrings splits a whole reply. It gives nil unless that is an array of bulk strings.
func bulkStrings(reply []byte) (words [][]byte) {
	count, at, _ := header(reply, 0, '*')
	for range count {
		n, start, o := header(reply, at, '$')
		if o != complete {
			return nil
		}
		words = append(words, reply[start:start+n])
		at = start + n + 2
	}
	return words
}
