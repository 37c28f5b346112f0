package workload

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
	"instep/runtime/schema"
)

// clientsOf gives one client of a port with these two commands.
func clientsOf(t *testing.T, first, second string) *Clients {
	cluster, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Layout: deploy.NodeLayout, Port: deploy.DefaultPort, Ports: 1})
	if err != nil {
		t.Fatal(err)
	}
	port := Port{Resource: schema.Resource{Read: &schema.Type{Kind: schema.Bytes}}, Nodes: []int{0},
		Declared: declare.Port{Commands: []declare.Command{{Syntax: first}, {Syntax: second}}}}
	all, err := NewClients(new(tardy), &Description{Ports: []Port{port}},
		Options{Cluster: cluster, Rand: rand.New(rand.NewPCG(1, 0)), Count: 1, Leader: func(int) int { return 0 }, Done: func(Attempt) {}})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func TestACommandUsesALargeNumberThatAnotherHasIssued(t *testing.T) {
	const use, ticket = "USE k:key ticket:int(0..)", "1799458639895635"
	all := clientsOf(t, "TICKET k:key", use)
	c := all.clients[0]
	for range 400 {
		c.source.addTag(true)
		c.source.begin(true)
		a, reply := c.draw(), ":"+ticket
		if a.Request[0] == "USE" && a.Request[2] != ticket {
			reply = "-ERR ticket too old"
		}
		c.end(a, Answered, reply)
	}
	if 4*all.results[use] < all.answers[use] || all.answers[use] == 0 {
		t.Errorf("%d of %d had the ticket", all.results[use], all.answers[use])
	}
}

func TestACommandUsesWhatAnotherHasOpened(t *testing.T) {
	const use = "USE k:key session:bytes(1..64)"
	all := clientsOf(t, "OPEN k:key session:bytes(1..64)", use)
	c, isOpen := all.clients[0], map[string]bool{}
	for range 400 {
		c.source.addTag(true) // names meet only within a tag
		c.source.begin(true)
		a, reply := c.draw(), "+OK"
		if session := a.Request[2]; a.Request[0] == "OPEN" {
			isOpen[session] = true
		} else if !isOpen[session] {
			reply = "-NOSESSION"
		}
		c.end(a, Answered, reply)
	}
	if 3*all.results[use] < all.answers[use] || all.answers[use] == 0 {
		t.Errorf("%d of %d had an open session", all.results[use], all.answers[use])
	}
}

func TestARareSuccessIsFollowedByWhatNeedsItsKeyAndHandle(t *testing.T) {
	const void = "VOID from:key hold:bytes(1..64)"
	all := clientsOf(t, "HOLD from:key amount:int(1..) hold:bytes(1..64)", void)
	all.Pairs, all.Timeout = true, time.Hour
	all.Finish()
	c := all.clients[0]
	c.source.begin(true)
	for i := range enoughResults + 1 {
		c.again = nil
		c.end(c.attempt([]string{"HOLD", "ann", "5", "x"}), Answered, "+OK")
		isSequel := c.again != nil && slices.Equal(c.again.Request, []string{"VOID", "ann", "x"})
		if isSequel != (i < enoughResults) {
			t.Fatalf("after %d results, the next request is %+v", i, c.again)
		} else if isSequel {
			c.end(*c.again, Answered, "+OK")
		}
	}
}
