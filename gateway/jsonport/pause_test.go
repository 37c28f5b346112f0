package jsonport

import (
	"bufio"
	"strings"
	"testing"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/clients/quota"
	"instep/internal/engine/network/netio"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

func TestBeyondThePortsBoundAConnectionHasItsOwn(t *testing.T) {
	p := &Port{net: new(stream), clients: quota.NewClients(0, 0), schema: design,
		resource: schema.Resource{Read: &schema.Type{Kind: schema.Bytes}, Write: integer}, conns: map[int64]*conn{}}
	p.pending = maxPending // all of which the node has read
	taken := func(h netio.Handler, size int) int {
		line := `"` + strings.Repeat("x", size) + "\"\n"
		lines := []byte(strings.Repeat(line, 100))
		used := 0
		for range 10 {
			p.Tick(0, port.Status{})
			used += h.Received(lines[used:])
		}
		return used / len(line)
	}
	if n := taken(p.accept(new(stream)), 1); n != busyOwed {
		t.Errorf("%d small requests were taken", n)
	}
	large := p.accept(new(stream))
	if n := taken(large, ownBeyond/2); n != 2 {
		t.Errorf("%d large requests were taken", n)
	}
	p.Reply(2, 1, wire.AppendInt(nil, 0))
	if n := taken(large, ownBeyond/2); n != 1 {
		t.Errorf("%d large requests were taken after a reply", n)
	}
}

func TestAConnectionToAFullPortClosesOnceItsClientHasGone(t *testing.T) {
	for _, answered := range []bool{false, true} {
		k := newTaker(t)
		k.ask(1, func() error {
			if answered { // as the holder of a lock is
				k.port.Reply(1, 1, []byte(k.port.requests[0].Body))
				k.loop.Flush()
				if _, err := bufio.NewReader(k).ReadString('\n'); err != nil {
					return err
				}
			}
			k.port.HeedUnread(func() int { return port.MaxUnread })
			if k.tickFor(2 * linger); len(k.port.closed) != 0 {
				t.Error("it has closed while its client is there")
			}
			return k.Close()
		})
		if k.tickFor(5 * linger); len(k.port.closed) != 1 {
			t.Errorf("answered is %v, and %v have closed", answered, k.port.closed)
		}
	}
}
