package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// picky has steps that take only the inputs which begin with a prefix.
type picky struct{ read []string }

func (p *picky) take(body, prefix string) bool {
	if strings.HasPrefix(body, prefix) {
		p.read = append(p.read, body)
	}
	return strings.HasPrefix(body, prefix)
}

func (p *picky) requests(prefix string) func(*node.Tx) bool {
	return func(tx *node.Tx) bool {
		_, _, body := tx.Request(nodetest.Port)
		return body != nil && p.take(body.Rest(), prefix)
	}
}

func (p *picky) messages(prefix string) func(*node.Tx) bool {
	return func(tx *node.Tx) bool {
		body := tx.Receive(nodetest.Net)
		return body != nil && p.take(body.Rest(), prefix)
	}
}

func (p *picky) closings(tx *node.Tx) bool {
	_, ok := tx.Closed(nodetest.Port)
	return ok && p.take("closed", "")
}

func (p *picky) want(t *testing.T, read ...string) {
	t.Helper()
	if !slices.Equal(p.read, read) {
		t.Fatalf("read %q, want %q", p.read, read)
	}
}

func spin(tx *node.Tx) bool {
	tx.Changed(2)
	return true
}

func (r *rig) deliver(bodies ...string) {
	for i, body := range bodies {
		r.Deliver(nodetest.Net, 1, wire.Held, node.Message{Nonce: 7, Seq: uint64(i), Body: body})
	}
}

// wait runs the node now and then for half a second.
func (r *rig) wait(t *testing.T) {
	for now := time.Duration(0); now < 500*time.Millisecond; now += 20 * time.Millisecond {
		r.turn(t, now)
		r.log = nil
	}
}

var blockedFirst = []port.Request{{Conn: 1, Seq: 1, Body: "no"}, {Conn: 1, Seq: 2, Body: "yes 1"}, {Conn: 2, Seq: 1, Body: "yes 2"}}

func TestARefusedRequestBlocksOnlyItsConnection(t *testing.T) {
	var p picky
	r, s := scripted(1, p.requests("yes"))
	r.Submit(nodetest.Port, blockedFirst, nil)
	r.turn(t, 0)
	r.Submit(nodetest.Port, []port.Request{{Conn: 3, Seq: 1, Body: "yes 3"}}, nil)
	r.turn(t, 0)
	p.want(t, "yes 2", "yes 3")

	s.steps[0] = p.requests("")
	r.Notify(nodetest.Port)
	r.turn(t, 0)
	p.want(t, "yes 2", "yes 3", "no", "yes 1")
	if r.Inputs() != 0 {
		t.Fatalf("%d inputs are left", r.Inputs())
	}
}

func TestAClosingOvertakesOnlyRefusedRequests(t *testing.T) {
	var p picky
	r, _ := scripted(2, p.closings, p.requests("yes"))
	r.Submit(nodetest.Port, blockedFirst, []int64{1, 2})
	r.turn(t, 0)
	p.want(t, "yes 2", "closed")
	r.wait(t)
	p.want(t, "yes 2", "closed", "closed")
	if r.Inputs() != 0 {
		t.Fatalf("%d requests of a closed connection are left", r.Inputs())
	}
}

func TestALinkLosesOnlyTheMessagesThatNoStepTakes(t *testing.T) {
	var p picky
	r, _ := scripted(2, p.messages("a"), p.messages("b"))
	r.deliver("x", "x", "x", "b1", "a2", "x", "b3", "a4", "x", "x")
	r.turn(t, 0)
	p.want(t)
	r.wait(t)
	p.want(t, "b1", "a2", "b3", "a4")
	if r.Inputs() != 2 || r.Runnable() || r.Deadline() < time.Second/2+100*time.Millisecond {
		t.Fatalf("%d inputs, runnable %v, deadline %v", r.Inputs(), r.Runnable(), r.Deadline())
	}
}

func TestAMessageThatIsRefusedBrieflyIsKept(t *testing.T) {
	var p picky
	r, s := scripted(1, p.messages("b"))
	r.deliver("a", "b")
	r.turn(t, 0)
	s.steps[0] = p.messages("")
	r.Notify(nodetest.Net)
	r.turn(t, 50*time.Millisecond)
	p.want(t, "a", "b")
}

func TestAReliableLinkSkipsNothing(t *testing.T) {
	var p picky
	r, _ := scriptedWith(func(d *node.Design) { d.Schema.Resources[nodetest.Net].Kind = node.KindReliable }, 1, p.messages("b"))
	r.deliver("a", "b")
	r.wait(t)
	p.want(t)
}

func TestRefusedInputsDoNotBlockABusyNode(t *testing.T) {
	var p picky
	r, _ := scripted(4, spin, p.messages("b"), p.requests("yes"), p.closings)
	r.deliver("a", "b")
	r.Submit(nodetest.Port, blockedFirst, []int64{1})
	r.wait(t)
	slices.Sort(p.read)
	p.want(t, "b", "closed", "yes 2")
}

// replySink notes the resource and the connection of each output.
type replySink [][2]int64

func (s *replySink) Output(o *node.Output, _ []byte) {
	*s = append(*s, [2]int64{int64(o.Resource), o.Conn})
}

func (s *replySink) Replies(res int, run *port.Run) {
	for range run.Sizes {
		*s = append(*s, [2]int64{int64(res), run.Conn})
	}
}

func TestPortsShareNoConnection(t *testing.T) {
	const second = supplied
	var conns []int64
	serve := func(res int) func(*node.Tx) bool {
		return func(tx *node.Tx) bool {
			conn, seq, body := tx.Request(res)
			if body != nil {
				conns = append(conns, conn)
				tx.Reply(nodetest.Port, node.Early, conn, seq)
				tx.Reply(second, node.Early, conn, seq)
			}
			return body != nil
		}
	}
	r, _ := scriptedWith(func(d *node.Design) { d.Schema.Resources[second] = schema.Resource{Kind: node.KindPort} }, 2, serve(nodetest.Port), serve(second))
	r.Submit(nodetest.Port, []port.Request{{Conn: 1, Seq: 1}}, nil)
	r.Submit(second, []port.Request{{Conn: 1, Seq: 1}}, nil)
	if err := r.Run(0); err != nil {
		t.Fatal(err)
	}
	var got replySink
	r.Release()
	r.Emit(&got)
	want := replySink{{nodetest.Port, 1}, {second, node.NoConn}, {nodetest.Port, node.NoConn}, {second, 1}}
	if conns[0] == conns[1] || !slices.Equal(got, want) {
		t.Fatalf("the connections are %v, and the replies go to %v", conns, got)
	}
}
