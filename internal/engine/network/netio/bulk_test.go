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
