package kernel

import (
	"net"
	"testing"
)

func TestAUDPAddressIsTakenUntilItsSocketIsClosedThoughThatIsShared(t *testing.T) {
	first, err := ListenUDP(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	at := first.LocalAddr().(*net.UDPAddr)
	shared, err := first.File()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = shared.Close() }()
	if _, err := ListenUDP(at); err == nil {
		t.Error("two open sockets have one address")
	}
	if err := CloseUDP(first); err != nil {
		t.Fatal(err)
	}
	next, err := ListenUDP(at)
	if err != nil {
		t.Fatal(err)
	}
	_ = next.Close()
}
