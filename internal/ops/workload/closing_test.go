package workload

import (
	"math/rand/v2"
	"testing"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
	"instep/runtime/schema"
)

// frozen is a network on which no time passes.
type frozen struct{ netio.Net }

func (frozen) Now() time.Duration { return 0 }

// While the writers wait for a leader, a client that only reads is asked for its next requests again and again.
func TestAReaderLeavesTheClosingTriesToTheWriters(t *testing.T) {
	cluster, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Layout: deploy.NodeLayout,
		Port: deploy.DefaultPort, Ports: 1})
	if err != nil {
		t.Fatal(err)
	}
	port := Port{Resource: schema.Resource{Read: &schema.Type{Kind: schema.Bytes}}, Nodes: []int{0},
		Declared: declare.Port{Commands: []declare.Command{{Syntax: "GET k:key", Reads: true}, {Syntax: "SET k:key v"}}}}
	all, err := NewClients(frozen{}, &Description{Ports: []Port{port}}, Options{Cluster: cluster, Count: 4, Pipeline: 1,
		Rand: rand.New(rand.NewPCG(1, 1)), Timeout: time.Second, Leader: func(int) int { return 0 }})
	if err != nil {
		t.Fatal(err)
	}
	writer, reader := all.clients[0], all.clients[3]
	writer.next() // so that there are keys to read back
	all.Finish()
	tries := all.closing.tries
	for range 2 * tries {
		if sent := reader.next(); sent != nil {
			t.Fatalf("the reader sent %v before the last writes", sent)
		}
	}
	for try := range tries {
		if sent := writer.next(); len(sent) != 1 || sent[0].lookup != "" {
			t.Fatalf("try %d of %d sent %v", try, tries, sent)
		}
	}
	if sent := reader.next(); sent == nil || sent[0].lookup == "" {
		t.Errorf("after the last try the reader sent %v, and read no key back", sent)
	}
}
