package redis

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"instep/internal/engine/network/netio"
)

// routeRig is a leader with a client on a real socket. The gateway's clock still moves only with the test, so no delay changes the result.
type routeRig struct {
	*rig
	t      *testing.T
	poller *netio.Epoll
	served netio.Conn
	client *net.TCPConn
}

func newRouteRig(t *testing.T) *routeRig {
	r := &routeRig{rig: newRig(""), t: t, poller: must(netio.NewEpoll())}
	t.Cleanup(func() { r.poller.Close() })
	door := must(r.poller.Listen("127.0.0.1:0", func(c netio.Conn) netio.Handler {
		r.served = c
		return r.door.accept(c)
	}))
	r.client = must(net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: door.Port()}))
	t.Cleanup(func() { _ = r.client.Close() })
	return r
}

func (r *routeRig) await(what string, isDone func() bool) {
	r.t.Helper()
	for end := time.Now().Add(30 * time.Second); !isDone(); r.poller.Poll(10 * time.Millisecond) {
		if time.Now().After(end) {
			r.t.Fatal("waited in vain for ", what)
		}
	}
}

// serveAndProbe answers one request, and lets the leader be idle until it probes.
func (r *routeRig) serveAndProbe() {
	must(io.WriteString(r.client, "GET b\r\n"))
	r.await("the request", func() bool {
		requests, _ := r.Requests()
		for _, request := range requests {
			r.Reply(request.Conn, request.Seq, reply{}.body())
		}
		return len(requests) > 0
	})
	r.after(time.Millisecond, leading)
	r.poller.Flush()
	r.after(probeFrom, leading)
}

func (r *routeRig) loseRoute() {
	var err error
	failure := must(r.client.SyscallConn()).Control(func(fd uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if err := errors.Join(err, failure); err != nil {
		r.t.Fatal(err)
	}
}

func TestAClientThatHasAnsweredAProbeIsMissedIfItLosesItsRouteAfterItsNextRequest(t *testing.T) {
	r := newRouteRig(t)
	referrals := &r.router.hints.Referrals
	r.serveAndProbe()
	servedAt := time.Now()
	r.await("the answer to a probe", func() bool { return time.Since(servedAt)-netio.Silence(r.served) > netio.ProbeAfter/2 })
	if r.after(probeFor/2, leading); referrals.Misses() != 0 {
		t.Fatal("an idle client was missed")
	}

	r.serveAndProbe()
	r.loseRoute()
	const untilDue = netio.ProbeAfter + probeGrace - probeFrom
	r.await("silence", func() bool { return netio.Silence(r.served) >= untilDue })
	if r.after(untilDue-time.Millisecond, leading); referrals.Misses() != 0 {
		t.Fatal("the client was missed before its answer was due")
	}
	if r.after(time.Millisecond, leading); referrals.Misses() != 1 {
		t.Errorf("the client was missed %d times", referrals.Misses())
	}
}

func TestAnIdleClientIsMissedOnceItHasLeftSeveralProbesUnanswered(t *testing.T) {
	r := newRouteRig(t)
	referrals := &r.router.hints.Referrals
	r.serveAndProbe()
	if r.after(2*probeFor, leading); referrals.Misses() != 0 {
		t.Fatal("an idle client was missed")
	}
	r.loseRoute()
	r.await("silence", func() bool { return netio.Silence(r.served) >= lateSilence })
	if r.after(lateSilence, leading); referrals.Misses() != 1 {
		t.Errorf("the client was missed %d times", referrals.Misses())
	}
}
