package serve

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"instep/internal/engine/clients/port"
	"instep/runtime/schema"
)

// maxCalls bounds the calls of a caller that wait for their replies.
const maxCalls = 1024

var errStopped = errors.New("the node has stopped")

// caller is the front end of a port whose client is this process: the one for orders, or one of an embedding program's.
// It is a pool of connections with at most one call each, so a request on which the design blocks holds up no other.
// Calls that follow each other use one connection. A call that gives up closes its own.
type caller struct {
	resource schema.Resource
	isBehind bool // the node has too much unread
	lastConn int64
	idle     []port.Request // the last request of each connection that has no call
	calls    map[int64]*call
	requests []port.Request
	closed   []int64
	leavers  atomic.Int64 // calls that have given up since the last look
	ready    *bool        // see port.Flagging
	stopped  bool
}

// call is a request that has no reply yet.
type call struct {
	seq   int64
	reply chan string // it is closed if the node stops
	// state leaves waiting once: the loop's thread sets answered, or the one that waits sets left.
	state atomic.Int32
}

const (
	waiting = iota
	answered
	left
)

func newCall() *call { return &call{reply: make(chan string, 1)} }

func newCaller(resource schema.Resource) *caller {
	return &caller{resource: resource, calls: map[int64]*call{}, ready: new(bool)}
}

// queue gives the node a call's request.
func (c *caller) queue(k *call, body string) error {
	c.closeLeavers()
	switch {
	case c.stopped:
		return errStopped
	case k.state.Load() == left:
		return nil
	case len(c.calls) >= maxCalls:
		return fmt.Errorf("%d requests to %s have no reply yet", maxCalls, c.resource.Name)
	case c.isBehind:
		return fmt.Errorf("the node has yet to read %d MiB of requests to %s", port.MaxUnread>>20, c.resource.Name)
	}
	if len(c.idle) == 0 {
		c.lastConn++
		c.idle = append(c.idle, port.Request{Conn: c.lastConn})
	}
	last := c.idle[len(c.idle)-1]
	c.idle = c.idle[:len(c.idle)-1]
	k.seq = last.Seq + 1
	c.calls[last.Conn] = k
	c.requests = append(c.requests, port.Request{Conn: last.Conn, Seq: k.seq, Body: body})
	*c.ready = true
	return nil
}

// call gives a request from any goroutine, and waits for the reply.
func (s *server) call(ctx context.Context, c *caller, body string) (string, error) {
	return s.callThen(ctx, c, body, func() {})
}

// callThen is call with a function that runs once the request is queued, and before any further step.
func (s *server) callThen(ctx context.Context, c *caller, body string, queued func()) (string, error) {
	k := newCall()
	refusal := make(chan error, 1)
	_ = s.do(ctx, func() { // its errors are those of wait
		if err := c.queue(k, body); err != nil {
			refusal <- err
			return
		}
		queued()
		s.config.Net.Wake()
	})
	select {
	case err := <-refusal:
		return "", err
	default:
		return c.wait(ctx, k, s.stopped)
	}
}

// wait gives a call's reply. If the node has answered, that counts whatever else has happened.
func (c *caller) wait(ctx context.Context, k *call, stopped <-chan struct{}) (string, error) {
	err := errStopped
	select {
	case body, ok := <-k.reply:
		if ok {
			return body, nil
		}
	case <-stopped:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if !k.state.CompareAndSwap(waiting, left) {
		return <-k.reply, nil
	}
	c.leavers.Add(1)
	return "", err
}

// closeLeavers closes the connections of the calls that have given up.
func (c *caller) closeLeavers() {
	if c.leavers.Swap(0) == 0 {
		return
	}
	for conn, k := range c.calls {
		if k.state.Load() == left {
			c.close(conn)
		}
	}
}

func (c *caller) close(conn int64) {
	delete(c.calls, conn)
	c.closed = append(c.closed, conn)
	*c.ready = true
}

// HeedUnread implements port.Heeding.
func (c *caller) HeedUnread(unread func() int) { c.isBehind = unread() >= port.MaxUnread }

func (c *caller) FlagAt(ready *bool) { c.ready = ready }

func (c *caller) Requests() (requests []port.Request, closed []int64) {
	requests, closed = c.requests, c.closed
	c.requests, c.closed = nil, nil
	*c.ready = false
	return requests, closed
}

// Awaits implements port.Attended. After a yes, the call can no longer give up.
func (c *caller) Awaits(conn int64) bool {
	k := c.calls[conn]
	return k != nil && (k.state.CompareAndSwap(waiting, answered) || k.state.Load() == answered)
}

func (c *caller) Reply(conn, seq int64, body []byte) {
	k := c.calls[conn]
	if k == nil || k.seq != seq {
		return
	}
	if !c.Awaits(conn) {
		c.close(conn)
		return
	}
	k.reply <- string(body)
	delete(c.calls, conn)
	c.idle = append(c.idle, port.Request{Conn: conn, Seq: seq})
}

func (c *caller) Tick(time.Duration, port.Status) { c.closeLeavers() }

func (c *caller) Shutdown() {
	c.stopped = true
	for _, k := range c.calls {
		close(k.reply)
	}
	clear(c.calls)
}
