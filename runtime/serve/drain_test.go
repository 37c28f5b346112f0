package serve

import (
	"testing"

	"instep/gateway/protocol"
	"instep/internal/engine/clients/port"
)

type countedRouter struct {
	protocol.Router
	stats port.Stats
}

func (r *countedRouter) Stats() port.Stats { return r.stats }

func TestAClientThatHasLeftDoesNotKeepAHostInUse(t *testing.T) {
	router := &countedRouter{stats: port.Stats{Requests: 5}}
	s := &server{routers: map[int]protocol.Router{0: router}}
	before := s.clients()
	router.stats.Requests++
	if s.clients() == before {
		t.Error("a request of an open connection does not count")
	}
	router.stats.Departed++
	if s.clients() != before {
		t.Error("it counts after its connection has closed")
	}
}
