package jsonport

import (
	"testing"

	"instep/internal/engine/clients/quota"
	"instep/runtime/schema"
)

// roundTrip has a node echo one small record.
func roundTrip() func() {
	s := new(stream)
	p := &Port{net: s, clients: quota.NewClients(0, 0), schema: design, resource: schema.Resource{Read: body, Write: body}, conns: map[int64]*conn{}}
	h, line := p.accept(sink{s}), []byte(`{"op": "put", "text": "account:000000012345"}`+"\n")
	var reply []byte
	return func() {
		h.Received(line)
		requests, _ := p.Requests()
		reply = append(reply[:0], requests[0].Body...)
		p.Reply(1, requests[0].Seq, reply)
	}
}

type sink struct{ *stream }

func (sink) Write([]byte) {}

func TestARequestAllocatesOnlyItsBody(t *testing.T) {
	if n := testing.AllocsPerRun(1000, roundTrip()); n > 1 {
		t.Fatalf("%v allocations", n)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	b.ReportAllocs()
	for run := roundTrip(); b.Loop(); {
		run()
	}
}
