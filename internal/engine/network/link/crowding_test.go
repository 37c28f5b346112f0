package link

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"instep/internal/engine/network/netio"
	"instep/runtime/wire"
)

var farEnd = netip.MustParseAddr("192.0.2.7")

// routed gives a connection a netio.Path.
type routed struct {
	netio.Conn
	isThin bool
}

func (routed) Remote() netip.Addr   { return farEnd }
func (r routed) IsBottleneck() bool { return r.isThin }

func TestOnlyALongBacklogOnAThinNetworkCrowdsALink(t *testing.T) {
	for name, c := range map[string]struct {
		isThin  bool
		perBeat int
		span    time.Duration
		want    bool
	}{
		"a thin network": {true, 20 << 10, 2 * crowdedAfter, true},
		"a short burst":  {true, 20 << 10, crowdedAfter / 2, false},
		"a slow reader":  {false, 20 << 10, 2 * crowdedAfter, false},
		"a fast network": {true, 512 << 10, 2 * crowdedAfter, false},
	} {
		from, to := connected(t)
		from.peers[0].conn.stream = routed{from, c.isThin}
		beat := func(bytes int) {
			from.now += busyBeat
			to.now = from.now
			from.Tick()
			to.Tick()
			for range bytes / minRoom {
				from.carry(to, minRoom)
			}
			to.carry(from, maxFrame)
		}
		for range 24 {
			from.Send(1, &Envelope{To: 1}, make([]byte, 1<<20), false)
		}
		for range c.span / busyBeat {
			beat(c.perBeat)
		}
		if got := from.Crowded(); slices.Contains(got, farEnd) != c.want {
			t.Errorf("%s: got %v", name, got)
		}
		for range 2 * crowdedFor / busyBeat {
			beat(32 << 20)
		}
		if got := from.Crowded(); got != nil || from.closed {
			t.Errorf("%s, once the backlog has gone: got %v", name, got)
		}
	}
}

func TestAHostHearsOfACrowdedLinkUntilTheNewsStop(t *testing.T) {
	from, to := connected(t)
	to.peers[0].conn.stream = routed{Conn: to}
	for _, host := range []uint64{0, 1, 1 << 40} {
		from.write(from.peers[0], wire.AppendUint(beginData(nil, kindCrowded), host))
	}
	from.carry(to, maxFrame)
	if got := to.Crowded(); !slices.Equal(got, []netip.Addr{farEnd}) || to.closed {
		t.Errorf("got %v", got)
	}
	if to.now += crowdedFor; to.Crowded() != nil {
		t.Error("the link stays crowded")
	}
}
