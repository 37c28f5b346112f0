package netio

import (
	"net/netip"
	"sync/atomic"
	"testing"

	"instep/internal/selftest/nametest"
)

func TestOnlyTheFirstListenLooksANameUp(t *testing.T) {
	var lookups atomic.Int32
	nametest.Serve(t, func() netip.Addr {
		lookups.Add(1)
		return netip.MustParseAddr("127.0.0.1")
	})
	e, err := NewEpoll()
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	for _, isFirst := range []bool{true, false} {
		l, err := e.Listen("db.test.:0", nil)
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
		if asked := lookups.Swap(0) > 0; asked != isFirst {
			t.Errorf("first: %t, and the name server was asked: %t", isFirst, asked)
		}
	}
}
