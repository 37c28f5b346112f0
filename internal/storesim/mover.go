package storesim

import (
	"fmt"
	"time"

	"instep/runtime/jsonport"
	"instep/runtime/port"
	"instep/runtime/schema"
)

// mover is a port for orders that now and then tells its node to hand over to any other, as a balancer would.
type mover struct {
	run      *run
	schema   *schema.Schema
	order    *schema.Type
	seq      int64
	requests []port.Request
}

func (m *mover) Tick(time.Duration, port.Status) {
	if r := m.run; r.moveOdds > 0 && !r.over && r.Rand.IntN(r.moveOdds) == 0 {
		// One id in six or so is no node's.
		text := fmt.Appendf(nil, `{"op": "move", "n": %d}`, r.Rand.IntN(len(m.schema.Nodes)+1))
		body, err := jsonport.Encode(m.schema, m.order, text)
		if err != nil {
			r.Err = err
			return
		}
		m.seq++
		m.requests = append(m.requests, port.Request{Conn: 1, Seq: m.seq, Body: body})
	}
}

func (m *mover) Requests() (requests []port.Request, closed []int64) {
	requests, m.requests = m.requests, nil
	return requests, nil
}

func (*mover) Reply(_, _ int64, _ []byte) {}
func (*mover) Shutdown()                  {}
