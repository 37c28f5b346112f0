package yield_test

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"instep/internal/engine/network/yield"
)

const (
	segment   = 1448
	roundTrip = 2 * time.Millisecond
	capacity  = 2500 // bytes a millisecond, as are the other rates
)

// path is one connection through a link, whose queue other traffic shares.
type path struct {
	yield.Pacer
	counts yield.Counts
	now    time.Duration
	queue  int64
	credit float64
	acks   []ack
}

type ack struct {
	due   time.Duration
	bytes int64
}

// run gives the connection's mean rate, and the longest that the others waited.
func (p *path) run(span time.Duration, offered, others int64) (rate int64, wait time.Duration) {
	c := &p.counts
	c.Segment, c.RoundTrip = segment, roundTrip
	before := c.Sent
	for end := p.now + span; p.now < end; p.now += time.Millisecond {
		c.Written += offered
		size := c.Written - c.Sent
		if p.credit += p.Limit / 1000; p.Limit > 0 {
			burst := int64(p.credit) / (2 * segment) * 2 * segment
			p.credit -= float64(burst)
			size = min(size, burst)
		}
		size = min(size, max(50*capacity-p.queue, 0))
		c.Sent += size
		p.queue = max(p.queue+size+others-capacity, 0)
		delay := time.Duration(p.queue/capacity) * time.Millisecond
		wait = max(wait, delay)
		for p.acks = append(p.acks, ack{p.now + delay + roundTrip, c.Sent}); p.acks[0].due <= p.now; p.acks = p.acks[1:] {
			c.Acked = p.acks[0].bytes
		}
		if p.now%(20*time.Millisecond) == 0 {
			p.Look(p.now, *c)
		}
	}
	return (c.Sent - before) / span.Milliseconds(), wait
}

func TestAConnectionTakesWhatOthersLeaveAndLaterCatchesUp(t *testing.T) {
	const others = capacity * 8 / 10
	var p path
	p.run(time.Second, 2000, others)
	if rate, wait := p.run(10*time.Second, 2000, others); rate < (capacity-others)/2 || wait > 35*time.Millisecond {
		t.Errorf("it sent %d bytes a millisecond, and others waited %v", rate, wait)
	}
	p.run(time.Minute, 100, 0)
	if p.Limit != 0 || p.counts.Sent != p.counts.Written || p.Overdue {
		t.Errorf("on an empty link its limit is %.0f, and it has %+v", p.Limit, p.counts)
	}
}

func TestDelayedAcknowledgementsAndJitterAreNoQueue(t *testing.T) {
	var p yield.Pacer
	c := yield.Counts{Segment: segment, RoundTrip: roundTrip}
	for tick := range 500 {
		size := int64(400)
		if tick >= 250 {
			size = 100_000
		}
		c.Sent += size
		c.Written = c.Sent
		if tick%3 == 0 && tick < 250 || tick >= 250 && tick%10 > 2 {
			c.Acked = c.Sent
		}
		if p.Look(time.Duration(tick)*20*time.Millisecond, c); p.Limit != 0 || p.Overdue {
			t.Fatalf("at tick %d: %+v", tick, p)
		}
	}
}

// connect gives both ends of a connection, and the first as a socket.
func connect(t *testing.T) (conn, peer net.Conn, _ *yield.Socket) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	conn, err = net.Dial("tcp", listener.Addr().String())
	must(err)
	t.Cleanup(func() { _ = conn.Close() })
	peer, err = listener.Accept()
	must(err)
	t.Cleanup(func() { _ = peer.Close() })
	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(err)
	return conn, peer, yield.NewSocket(raw, false)
}

func TestOnlyASocketThatLeadsToACrowdedMachineGivesWay(t *testing.T) {
	const size = 1 << 20
	for crowded, isHeld := range map[string]bool{"127.0.0.1": true, "127.0.0.2": false} {
		_, _, socket := connect(t)
		var group yield.Group
		group.Add(socket)
		group.GiveWay([]netip.Addr{netip.MustParseAddr(crowded)})
		group.Look()
		if got := socket.Allow(size); got < size != isHeld {
			t.Errorf("while %s is crowded, it may send %d bytes", crowded, got)
		}
	}
}

func TestASocketIsOverdueWhileItsPeerTakesNothing(t *testing.T) {
	conn, peer, socket := connect(t)
	var group yield.Group
	await := func(isStuck bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			if group.Add(socket); group.Look() == isStuck && socket.IsOverdue() == isStuck {
				return
			}
		}
		t.Fatalf("being busy and overdue never became %t", isStuck)
	}
	go func() { _, _ = conn.Write(make([]byte, 32<<20)) }()
	await(true)
	go func() { _, _ = io.Copy(io.Discard, peer) }()
	await(false)
}
