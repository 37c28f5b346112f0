package netio

import (
	"net"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// crowd is an Epoll that interleaves, with a peer and many clients, each of which has a reply to send.
type crowd struct {
	*Epoll
	near []*peer // the first is urgent
	far  []net.Conn
}

const crowdSize = 100

func newCrowd(t *testing.T) *crowd {
	c := &crowd{Epoll: newEpoll(t)}
	c.Interleave = true
	addr := freeAddr(t)
	if _, err := c.Listen(addr, func(conn Conn) Handler {
		c.near = append(c.near, &peer{conn: conn, unit: 1})
		return c.near[len(c.near)-1]
	}); err != nil {
		t.Fatal(err)
	}
	for i := range 1 + crowdSize {
		far, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = far.Close() })
		c.far = append(c.far, far)
		until(t, c, func() bool { return len(c.near) > i })
	}
	c.Poll(0)
	Urgent(c.near[0].conn)
	for _, p := range slices.Backward(c.near) {
		p.conn.Write([]byte("reply"))
	}
	return c
}

// say sends a byte to a connection, and waits until its kernel has that.
func (c *crowd) say(t *testing.T, i int) {
	if _, err := c.far[i].Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	for n := 0; n <= 0; {
		n, _ = unix.Poll([]unix.PollFd{{Fd: int32(c.near[i].conn.(*conn).fd), Events: unix.POLLIN}}, -1)
	}
}

func (c *crowd) unsent() (count int) {
	for _, p := range c.near {
		count += min(p.conn.Queued(), 1)
	}
	return count
}

func TestAPeerGoesAheadOfClients(t *testing.T) {
	c := newCrowd(t)
	c.say(t, 1)
	c.say(t, 0)
	if c.Flush(); c.near[0].conn.Queued() > 0 || c.unsent() != crowdSize-sliceSends {
		t.Fatalf("%d connections wait, and the peer's has %d bytes", c.unsent(), c.near[0].conn.Queued())
	}
	c.readAt = 1 << 60 // however slow the machine is
	if c.Poll(1 << 60); len(c.near[0].got) != 1 || len(c.near[1].got) != 0 {
		t.Fatalf("read %d bytes of the peer and %d of a client", len(c.near[0].got), len(c.near[1].got))
	}
	c.Flush()
	if c.Poll(1 << 60); c.unsent() != leadSends || len(c.near[1].got) != 1 {
		t.Fatalf("%d connections wait, and %d bytes of a client were read", c.unsent(), len(c.near[1].got))
	}
	if c.Flush(); c.unsent() != 0 {
		t.Fatalf("%d connections still wait", c.unsent())
	}
}

func TestClientsAreReadThoughTheBacklogStaysLong(t *testing.T) {
	c := newCrowd(t)
	c.say(t, 1)
	until(t, c, func() bool {
		for _, p := range c.near {
			p.conn.Write([]byte{1})
		}
		c.say(t, 0)
		return len(c.near[1].got) > 0
	})
}

func TestAFlushThatClosesLeavesNothing(t *testing.T) {
	c := newCrowd(t)
	c.say(t, 0)
	c.Flush()
	c.near[0].conn.Close()
	if c.Flush(); c.unsent() != 0 {
		t.Fatalf("%d connections wait", c.unsent())
	}
}

func TestTheRepliesOfAPipelineJoinNoBacklog(t *testing.T) {
	c := newCrowd(t)
	c.near[1].conn.Write(make([]byte, bulkBytes))
	c.say(t, 0)
	if c.Flush(); c.near[1].conn.Queued() > 0 || c.near[2].conn.Queued() == 0 {
		t.Fatalf("%d bytes of the pipeline wait, and %d of the next client", c.near[1].conn.Queued(), c.near[2].conn.Queued())
	}
}
