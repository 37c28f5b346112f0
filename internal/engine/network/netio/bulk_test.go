package netio

import (
	"net"
	"strconv"
	"testing"
	"time"
)

// taker calls a function with the size of each delivery, and uses all of it.
type taker func(size int)

func (t taker) Received(p []byte) int {
	t(len(p))
	return len(p)
}

func (taker) Closed(error) {}

func TestALookServesOnlySomeOfTheConnectionsThatHaveMuch(t *testing.T) {
	const senders, size = 40, 2 * largeRead
	e, err := NewEpoll()
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	var accepted, small, large, bytes int
	l, err := e.Listen("127.0.0.1:0", func(Conn) Handler {
		accepted++
		return taker(func(size int) {
			if bytes += size; size == 1 {
				small++
				return
			}
			large++
			time.Sleep(maxBulkTime)
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	var conns []net.Conn
	for range senders + 1 {
		conn, err := net.Dial("tcp", "127.0.0.1:"+strconv.Itoa(l.Port()))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.Close() }()
		conns = append(conns, conn)
	}
	for accepted < len(conns) {
		e.Poll(time.Second)
	}
	for i, conn := range conns {
		text := make([]byte, size)
		if i == senders {
			text = text[:1]
		}
		if _, err := conn.Write(text); err != nil {
			t.Fatal(err)
		}
	}
	for bytes < senders*size+1 {
		before := large
		if e.Poll(time.Second); large > before+3 {
			t.Fatalf("one look made %d large deliveries", large-before)
		}
		if small == 0 && large > senders/2 {
			t.Fatal("the small request waited for the large ones")
		}
	}
}

// rationed takes a little at a time, and notes the most that it was given.
type rationed struct{ got, most int }

func (*rationed) Ration() int  { return 4 << 10 }
func (*rationed) Closed(error) {}

func (r *rationed) Received(p []byte) int {
	r.got += len(p)
	r.most = max(r.most, len(p))
	return len(p)
}

func TestAHandlerIsGivenItsRation(t *testing.T) {
	nets(t, func(t *testing.T, n Net) {
		const size, tlsRecord = 1 << 20, 16 << 10
		server, addr := new(rationed), freeAddr(t)
		if _, err := n.Listen(addr, func(Conn) Handler { return server }); err != nil {
			t.Fatal(err)
		}
		n.Dial(addr, &peer{unit: 1}).Write(make([]byte, size))
		if until(t, n, func() bool { return server.got == size }); server.most > tlsRecord+server.Ration() {
			t.Errorf("it was given %d bytes at once", server.most)
		}
	})
}
