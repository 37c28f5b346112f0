package yield

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/linux"
)

const (
	// A socket leaves its group once it has had nothing to send for restAfter.
	restAfter = 2 * time.Second
	// The kernel holds about maxUnsent bytes that it has yet to send, since no limit applies to those.
	maxUnsent = 128 << 10
	// A limited socket may send at once what its limit allows in longestBurst.
	longestBurst = 25 * time.Millisecond
	// It writes leastWrites times a second or more, so that its peer does not take it for dead.
	leastWrites = 4
	// One that gives way sends trickleSegments a second.
	trickleSegments = 1
)

var epoch = time.Now()

// Socket is a TCP connection that yields while it is in a Group.
type Socket struct {
	raw            syscall.RawConn
	isSecure       bool
	remote         netip.Addr
	isMember       atomic.Bool
	isOverdue      atomic.Bool
	limit, segment atomic.Int64

	// These belong to the writer.
	credit   float64
	credited time.Duration

	// The group's mutex guards these.
	pacer     Pacer
	busy      mark          // what had been acknowledged when it last had more to send
	roundTrip time.Duration // the least that it has seen; 0 before its first look
}

// NewSocket wraps a TCP connection. Under TLS it never only trickles, since its peer hears nothing but whole records.
func NewSocket(raw syscall.RawConn, isSecure bool) *Socket {
	s := &Socket{raw: raw, isSecure: isSecure}
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) // it is only advice
		s.remote = netio.RemoteOf(int(fd))
	})
	return s
}

// Allow says how many of some bytes may be written now. One goroutine at a time calls it.
func (s *Socket) Allow(size int) int {
	limit := float64(s.limit.Load())
	if limit == 0 {
		return size
	}
	now := time.Since(epoch)
	least := min(float64(2*s.segment.Load()), limit/leastWrites) // less would not show a queue
	s.credit = min(s.credit+limit*(now-s.credited).Seconds(), least+limit*longestBurst.Seconds())
	s.credited = now
	if s.credit < min(float64(size), least) {
		return 0
	}
	size = min(size, int(s.credit))
	s.credit -= float64(size)
	return size
}

// IsOverdue is Pacer.Overdue, as of the last look.
func (s *Socket) IsOverdue() bool { return s.isOverdue.Load() }

// Group is the sockets that one loop looks after. Any goroutine may use it.
type Group struct {
	mu      sync.Mutex
	sockets []*Socket
	crowded []netip.Addr
	// roundTrips has the sockets' least, by address. One that was opened on a full link has seen none without a queue.
	roundTrips map[netip.Addr]time.Duration
}

// GiveWay has the sockets that lead to some addresses send only enough to stay alive, until the next call.
func (g *Group) GiveWay(to []netip.Addr) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.crowded = to
}

// Add is called before each write to a socket. It is cheap for one that is in the group.
func (g *Group) Add(s *Socket) {
	if !s.isMember.Load() && !s.isMember.Swap(true) {
		g.mu.Lock()
		defer g.mu.Unlock()
		s.busy.bytes = -1
		for _, other := range g.sockets {
			s.pacer.Limit = max(s.pacer.Limit, other.pacer.Limit) // they are likely to share a link
		}
		g.sockets = append(g.sockets, s)
	}
}

// Look sets each socket's rate, and reports whether some may have bytes that wait to be sent.
func (g *Group) Look() (isBusy bool) {
	now := time.Since(epoch)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.noteRoundTrips()
	g.sockets = slices.DeleteFunc(g.sockets, func(s *Socket) bool {
		isClosed := s.raw.Control(func(fd uintptr) { isBusy = g.look(s, now, int(fd)) || isBusy }) != nil
		leaves := isClosed || now-s.busy.at > restAfter
		s.isMember.Store(!leaves)
		return leaves
	})
	return isBusy
}

func (g *Group) noteRoundTrips() {
	if g.roundTrips == nil {
		g.roundTrips = map[netip.Addr]time.Duration{}
	}
	clear(g.roundTrips)
	for _, s := range g.sockets {
		if least := g.roundTrips[s.remote]; least == 0 || 0 < s.roundTrip && s.roundTrip < least {
			g.roundTrips[s.remote] = s.roundTrip
		}
	}
}

func (g *Group) look(s *Socket, now time.Duration, fd int) (isBusy bool) {
	info, err := linux.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, linux.TCP_INFO)
	if err != nil {
		return false
	}
	// The kernel's own count of bytes sent includes those that a full queue on this machine has refused.
	unacked, _ := linux.IoctlGetUint32(fd, linux.SIOCOUTQ) // it cannot fail on a connection
	written := int64(info.Bytes_acked) + int64(unacked)
	s.roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
	c := Counts{
		Written: written, Sent: written - int64(info.Notsent_bytes), Acked: int64(info.Bytes_acked),
		Sacked: int64(info.Sacked) * int64(info.Snd_mss), Segment: int64(info.Snd_mss),
		RoundTrip: min(s.roundTrip, cmp.Or(g.roundTrips[s.remote], s.roundTrip)),
	}
	if c.Written > s.busy.bytes {
		s.busy = mark{c.Acked, now}
	}
	if s.pacer.Look(now, c); now-s.busy.at > restAfter {
		s.pacer.Limit = 0
	}
	limit := s.pacer.Limit
	if slices.Contains(g.crowded, s.remote) {
		s.pacer.Limit = leastLimit(c.Segment) // from which it rises again
		if limit = s.pacer.Limit; !s.isSecure {
			limit = float64(trickleSegments * c.Segment)
		}
	}
	s.isOverdue.Store(s.pacer.Overdue)
	s.segment.Store(c.Segment)
	s.limit.Store(int64(limit))
	return info.Notsent_bytes > 0 || s.pacer.Limit > 0
}
