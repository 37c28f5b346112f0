package redis

import (
	"strings"
	"testing"
)

// The client's map may have left the leader's host out, and have other addresses for its home groups.
func TestARedirectAddsNoHostToAMapThatCanStillBeCounted(t *testing.T) {
	for greeting, greeted := range map[string]string{"": "", "client setinfo lib-name redis-py\n": "+OK\r\n"} {
		h := newHostRig()
		h.lead(0, false)
		h.send(greeting + "incrby b 1\n")
		h.pass(greetingHold, 0)
		h.expect(t, greeted+detoured)

		atStandIn, atNode := new(rig), h.another()
		atStandIn.handler = h.acceptLast(atStandIn)
		ways := map[*rig]string{atStandIn: movedFromB + otherOfB + "\r\n", atNode: movedFromB + otherOfB + "\r\n"}
		if greeting != "" {
			ways[atNode] = detoured // its map may have another node of the group as a master
		}
		for client, way := range ways {
			client.send(greeting + "incrby b 1\n")
			h.pass(greetingHold, 0)
			client.expect(t, greeted+way)
		}
		atStandIn.send("dbsize\n")
		atStandIn.expect(t, "-"+errStandIn+"\r\n")
	}
}

func TestARedirectToAGroupsHomeIsDirect(t *testing.T) {
	h := newHostRig()
	nodes := h.router.cluster.Nodes
	nodes[0].Index, nodes[1].Index = 1, 0 // host 1 is the home of group 0, and that of its next leader
	must(nodes, h.router.cluster.Reindex())
	h.node = nodes[0]
	h.lead(0, false)
	h.send("incrby b 1\n")
	h.pass(0, 0)
	h.expect(t, movedFromB+otherHost+"\r\n")
}

func TestAClientThatKeepsOldRolesNeverSeesAMastersAddressAsAReplicas(t *testing.T) {
	for greeting, want := range map[string]string{
		"":                                  ":7001\r\n",
		"info\n":                            ":7001\r\n",
		"client setinfo lib-name x\ninfo\n": ":7001\r\n",
		pyName + pyVersion:                  "$5\r\n07001\r\n",
	} {
		r := newRig("")
		r.send(greeting + "cluster slots\n")
		r.after(mapHold, leading)
		if got := string(r.out); !strings.Contains(got, want) || !strings.Contains(got, ":7000\r\n") {
			t.Errorf("after %q, the map is %q", greeting, got)
		}
	}
}

func TestAHostThatStopsAddsNoHostToAMap(t *testing.T) {
	h := newHostRig()
	h.send("incrby b 1\n")
	h.nodes[0].answerAll(reply{kind: "moved"})
	h.nodes[1].Shutdown()
	h.nodes[0].Shutdown()
	h.expect(t, detoured)
}
