package serve

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"instep/runtime/jsonport"
	"instep/runtime/port"
	"instep/runtime/schema"
)

// maxOrders bounds the orders that a node has not answered.
const maxOrders = 64

// orders is the front end of a node's port for orders. It has one connection, which never closes.
type orders struct {
	schema   *schema.Schema
	resource schema.Resource
	seq      int64
	requests []port.Request
	waiting  map[int64]chan<- bool
}

// give queues an order. The channel gets whether the node accepted it.
func (o *orders) give(op string, n int64) (<-chan bool, error) {
	if len(o.waiting) >= maxOrders {
		return nil, errors.New("the node does not answer orders")
	}
	text, _ := json.Marshal(map[string]any{"op": op, "n": n}) // it holds only what JSON has
	body, err := jsonport.Encode(o.schema, o.resource.Read, text)
	if err != nil {
		return nil, fmt.Errorf("the design has no order %q: %w", op, err)
	}
	answer := make(chan bool, 1)
	o.seq++
	o.requests, o.waiting[o.seq] = append(o.requests, port.Request{Conn: 1, Seq: o.seq, Body: body}), answer
	return answer, nil
}

func (o *orders) Requests() (requests []port.Request, closed []int64) {
	if len(o.requests) > 0 {
		requests, o.requests = o.requests, nil
	}
	return requests, nil
}

func (o *orders) Reply(_, seq int64, body []byte) {
	if answer, ok := o.waiting[seq]; ok {
		delete(o.waiting, seq)
		answer <- string(jsonport.Decode(o.schema, o.resource.Write, string(body))) == "true"
	}
}

func (*orders) Tick(time.Duration, port.Status) {}

func (*orders) Shutdown() {}
