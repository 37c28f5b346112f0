package serve

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"instep/runtime/jsonport"
	"instep/runtime/port"
	"instep/runtime/schema"
)

// maxCalls bounds the requests of a caller that its node has not answered.
const maxCalls = 1024

var errStopped = errors.New("the node has stopped")

// caller is the front end of a port whose client is this process: the one for
// orders, or one of an embedding program's. It has one connection, which never closes.
type caller struct {
	schema   *schema.Schema
	resource schema.Resource
	seq      int64
	requests []port.Request
	waiting  map[int64]chan<- json.RawMessage
	stopped  bool
}

func newCaller(s *schema.Schema, resource schema.Resource) *caller {
	return &caller{schema: s, resource: resource, waiting: map[int64]chan<- json.RawMessage{}}
}

// give queues a request, in the form of package jsonport. The channel gets the reply, or is closed if the node stops.
func (c *caller) give(request []byte) (<-chan json.RawMessage, error) {
	if c.stopped {
		return nil, errStopped
	}
	if len(c.waiting) >= maxCalls {
		return nil, fmt.Errorf("%d requests to %s have no reply yet", maxCalls, c.resource.Name)
	}
	body, err := jsonport.Encode(c.schema, c.resource.Read, request)
	if err != nil {
		return nil, fmt.Errorf("the design's %s takes no such request: %w", c.resource.Name, err)
	}
	reply := make(chan json.RawMessage, 1)
	c.seq++
	c.requests, c.waiting[c.seq] = append(c.requests, port.Request{Conn: 1, Seq: c.seq, Body: body}), reply
	return reply, nil
}

func orderText(op string, n int64) []byte {
	text, _ := json.Marshal(map[string]any{"op": op, "n": n}) // it holds only what JSON has
	return text
}

// call gives a request from any goroutine, and waits for the reply.
func (s *server) call(ctx context.Context, c *caller, request []byte) (json.RawMessage, error) {
	var reply <-chan json.RawMessage
	var refusal error
	if err := s.do(ctx, func() {
		reply, refusal = c.give(request)
		s.config.Net.Wake()
	}); err != nil {
		return nil, err
	} else if refusal != nil {
		return nil, refusal
	}
	select {
	case body, ok := <-reply:
		if !ok {
			return nil, errStopped
		}
		return body, nil
	case <-s.stopped:
		return nil, errStopped
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *caller) Requests() (requests []port.Request, closed []int64) {
	if len(c.requests) > 0 {
		requests, c.requests = c.requests, nil
	}
	return requests, nil
}

func (c *caller) Reply(conn, seq int64, body []byte) {
	if reply, ok := c.waiting[seq]; ok && conn == 1 {
		delete(c.waiting, seq)
		reply <- jsonport.Decode(c.schema, c.resource.Write, string(body))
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
