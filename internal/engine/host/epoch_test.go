package host_test

import (
	"slices"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

const crowdedGroups = 16

// scout is a Tally that, once it has been written to, notes which nodes a detector calls spare.
type scout struct {
	*nodetest.Tally
	spare *[]int
}

func (s scout) Step(tx *node.Tx, step int) bool {
	if s.Total > 0 {
		isNeeded := func(index int) bool { return !tx.Suspects(nodetest.Boot+1, index) }
		*s.spare = slices.DeleteFunc([]int{0, 1, 2, 3, 4}, isNeeded)
	}
	return s.Tally.Step(tx, step)
}

// crowded is five hosts of many groups. Its clients write to the nodes of host 0.
type crowded struct {
	*rig
	spare   []int // as the first nodes of groups read it
	writing bool
}

func newCrowded(t *testing.T) *crowded {
	c := &crowded{rig: newRig(t, 1, crowdedGroups, 5, node.KindLink)}
	c.Steady = true
	d := c.design
	d.Schema.Resources = append(d.Schema.Resources, schema.Resource{Kind: node.KindDetector})
	d.Settings = append(d.Settings, node.Settings{Spare: true})
	plain := d.New
	d.New = func(index int) node.Machine {
		if index > 0 {
			return plain(index)
		}
		return scout{plain(index).(*nodetest.Tally), &c.spare}
	}
	c.StartAll()
	c.Run(time.Second)
	return c
}

// send gives a node a request, which is declared to write if the amount is odd.
func (c *crowded) send(id int, conn, amount int64) {
	to := c.clients[id]
	to.sent++
	body := string(wire.AppendInt(nil, amount))
	to.queue = append(to.queue, port.Request{Conn: conn, Seq: to.sent, Body: body, Writes: amount%2 == 1})
	to.net.Wake()
}

// write adds 1 to each of some nodes every 200 µs, for as long as c.writing holds.
func (c *crowded) write(ids []int) {
	if !c.writing {
		return
	}
	for _, id := range ids {
		c.send(id, 1, 1)
	}
	c.After(200*time.Microsecond, func() { c.write(ids) })
}

// load makes host 0 busy with writes to all its nodes but the last, and gives that one.
func (c *crowded) load() (quiet int) {
	var ids []int
	for _, n := range c.file.NodesOn(0) {
		ids = append(ids, n.ID)
	}
	c.writing = true
	c.write(ids[:len(ids)-1])
	c.Run(200 * time.Millisecond)
	return ids[len(ids)-1]
}

// given is how many requests the last node of host 0 has been given.
func (c *crowded) given() (last int64) {
	for _, requests := range c.Machines[0].Host.Loads() {
		last = requests
	}
	return last
}

func TestAnEpochHoldsWritesAndWhatFollowsThem(t *testing.T) {
	c := newCrowded(t)
	id := c.load()
	overtaken := 0
	for round := range int64(20) {
		c.send(id, 1, 1)
		c.send(id, 1, 10)
		c.send(id, 2, 100)
		c.send(id, 1, 1001)
		c.Run(10*time.Millisecond + time.Duration(round)*100*time.Microsecond)
		var sums []int64
		for _, total := range c.clients[id].answers[4*round:] {
			sums = append(sums, total-1112*round)
		}
		if slices.Equal(sums, []int64{100, 101, 111, 1112}) {
			overtaken++
		} else if !slices.Equal(sums, []int64{1, 11, 111, 1112}) {
			t.Fatalf("the sums are %v, so a connection's requests are out of order", sums)
		}
	}
	if overtaken < 10 {
		t.Errorf("only %d requests of 20 passed another connection's writes", overtaken)
	}
}

func TestALoneWriteWaitsForNoEpoch(t *testing.T) {
	c := newCrowded(t)
	id := c.load()
	c.writing = false
	c.Run(50 * time.Millisecond)
	for sent := range int64(50) {
		c.send(id, 1, 1)
		if !c.Until(100*time.Microsecond, func() bool { return c.given() > sent }) {
			t.Fatalf("write %d was held", sent)
		}
		c.Until(time.Second, func() bool { return len(c.clients[id].answers) > int(sent) })
	}
}

func TestSpareNodesAreThoseThatAMajorityCanDoWithout(t *testing.T) {
	c := newCrowded(t)
	expect := func(when string, within time.Duration, want ...int) {
		t.Helper()
		if !c.Until(within, func() bool { return slices.Equal(c.spare, want) }) {
			t.Fatalf("%s: the spare nodes are %v, want %v", when, c.spare, want)
		}
	}
	c.load()
	expect("under load", 0, 3, 4)
	neighbour := c.Machines[c.file.Nodes[1].Host]
	neighbour.Pause(true)
	expect("when a partner is late", 10*time.Millisecond)
	expect("when it is suspected", time.Second, 1, 4)
	neighbour.Pause(false)
	expect("when it is back", 2*time.Second, 3, 4)
	c.writing = false
	expect("when the writes have ended", 100*time.Millisecond)
}
