package serve

import (
	"context"
	"errors"
	"fmt"
	"time"

	"instep/internal/engine/clients/port"
	"instep/runtime/schema"
)

// maxCalls bounds the requests of a caller that its node has not answered.
const maxCalls = 1024

var errStopped = errors.New("the node has stopped")

// caller is the front end of a port whose client is this process: the one for
// orders, or one of an embedding program's. It has one connection, which never closes.
type caller struct {
	resource schema.Resource
	seq      int64
	requests []port.Request
	waiting  map[int64]chan<- string
	ready    *bool // see port.Flagging
	stopped  bool
}

func newCaller(resource schema.Resource) *caller {
	return &caller{resource: resource, waiting: map[int64]chan<- string{}, ready: new(bool)}
}

// queue gives the node a request's body. The channel gets the reply's, or is closed if the node stops.
func (c *caller) queue(body string) (<-chan string, error) {
	if c.stopped {
		return nil, errStopped
	}
	if len(c.waiting) >= maxCalls {
		return nil, fmt.Errorf("%d requests to %s have no reply yet", maxCalls, c.resource.Name)
	}
	reply := make(chan string, 1)
	c.seq++
	*c.ready = true
	c.requests = append(c.requests, port.Request{Conn: 1, Seq: c.seq, Body: body})
	c.waiting[c.seq] = reply
	return reply, nil
}

// call gives a request from any goroutine, and waits for the reply.
func (s *server) call(ctx context.Context, c *caller, body string) (string, error) {
	var reply <-chan string
	var refusal error
	if err := s.do(ctx, func() {
		reply, refusal = c.queue(body)
		s.config.Net.Wake()
	}); err != nil {
		return "", err
	} else if refusal != nil {
		return "", refusal
	}
	select {
	case body, ok := <-reply:
		if !ok {
			return "", errStopped
		}
		return body, nil
	case <-s.stopped:
		return "", errStopped
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (c *caller) FlagAt(ready *bool) { c.ready = ready }

func (c *caller) Requests() (requests []port.Request, closed []int64) {
	requests = c.requests
	c.requests = nil
	*c.ready = false
	return requests, nil
}

func (c *caller) Reply(conn, seq int64, body []byte) {
	if reply, ok := c.waiting[seq]; ok && conn == 1 {
		delete(c.waiting, seq)
		reply <- string(body)
	}
}

func (*caller) Tick(time.Duration, port.Status) {}

func (c *caller) Shutdown() {
	c.stopped = true
	for _, reply := range c.waiting {
		close(reply)
	}
	clear(c.waiting)
}
