package redis

import (
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
)

// ways gives the different replies that the client has got, and how many replies there were.
func (r *rig) ways() (ways []string, count int) {
	ways = strings.Fields(strings.ReplaceAll(string(r.out), " ", "_"))
	r.out = nil
	return slices.Compact(slices.Clone(ways)), len(ways)
}

// follow makes the group's third node its leader.
func (h *hostRig) follow(group int) {
	n := h.nodes[group]
	n.status = port.Status{Role: "follower", Leader: 3, Term: n.status.Term + 1}
	n.Tick(h.now, n.status)
}

// work lets time pass, and gives the connection what it has left unread.
func (h *hostRig) work(d time.Duration) {
	for end := h.now + d; h.now < end && !h.closed; {
		h.pass(20*time.Millisecond, 0, 1)
		for range 10 {
			if h.pass(0, 0, 1); len(h.in) > 0 && !h.paused && !h.closed {
				h.send("")
			}
		}
	}
}

func TestAPipelinesRedirectsAllGoOneWay(t *testing.T) {
	const commands = 3 * maxOwed
	const command = "incrby b 1\n"
	doors := map[string]func(h *hostRig) *door{
		"the host":     func(h *hostRig) *door { return h.router.hostDoor },
		"the node":     func(h *hostRig) *door { return h.nodes[0].door },
		"another node": func(h *hostRig) *door { return h.nodes[1].door },
	}
	changes := map[string]func(h *hostRig){
		"another leader": func(h *hostRig) { h.follow(0) },
		"a return":       func(h *hostRig) { h.lead(0, true) },
	}
	for at, door := range doors {
		for change, do := range changes {
			// The pieces end within a command, or between two.
			for _, cut := range []int{maxOwed*len(command) + 3, maxOwed * len(command)} {
				h := newHostRig()
				h.handler = door(h).accept(h.rig)
				h.send("client setinfo lib-name go-redis\n")
				h.out = nil
				h.lead(0, false)
				pipeline := strings.Repeat(command, commands)
				h.send(pipeline[:cut])
				h.work(pinLife / 2)
				do(h)
				h.send(pipeline[cut:])
				h.work(500 * time.Millisecond)
				first, count := h.ways()
				if len(first) != 1 || count != commands || len(h.nodes[0].ran) > 0 {
					t.Fatalf("at %s, after %s, %d commands got %v", at, change, count, first)
				}
				if h.closed || at == "another node" {
					continue
				}
				h.send(pipeline)
				h.work(drainQuiet)
				if next, _ := h.ways(); len(next) != 1 || next[0] == first[0] {
					t.Errorf("at %s, after %s, the next pipeline got %v", at, change, next)
				}
			}
		}
	}
}

func TestAClientThatNeverRestsLearnsOfANewLeader(t *testing.T) {
	h := newHostRig()
	h.send("client setinfo lib-name x\n")
	h.lead(0, false)
	burst := strings.Repeat("incrby b 1\n", 300)
	h.send(burst)
	h.pass(0, 0)
	h.follow(0)
	for range 2 * drainHold / (drainQuiet / 2) {
		h.send(burst[:len(burst)/10])
		h.pass(drainQuiet/2, 0)
	}
	if ways, _ := h.ways(); !strings.HasSuffix(ways[len(ways)-1], ":7014") {
		t.Errorf("it got %v", ways)
	}
}
