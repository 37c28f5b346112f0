package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"
)

// A library sends its commands only to the leader, and asks the others only for the slot map.
func TestALibraryThatLosesItsRouteToTheLeaderIsServedAgain(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--replicas", "3", "--unchecked")
	db := newRoutedClient(t, c.Nodes[0].Client, c.Nodes[1].Client, c.Nodes[2].Client)
	db.deaf = true // so that to the leader the loss follows the write at once, however slowly this test runs
	eventually(t, "a leader served a write", db.writes)
	db.loseLeader()
	eventually(t, "a write was served again", db.writes)
	c.verify()
}

// On a busy machine the lead may move for another reason. That serves the write and shows nothing, so the fault is then repeated.
func TestALibraryThatLosesItsRouteWhileIdleIsServedAgain(t *testing.T) {
	t.Parallel()
	for range 4 {
		if loseRouteWhileIdle(t) {
			return
		}
		t.Log("the lead has moved for another reason")
	}
	t.Error("no leader noticed that it had lost its client")
}

// loseRouteWhileIdle requires that the library is served again, and reports whether its leader had noticed the loss.
func loseRouteWhileIdle(t *testing.T) bool {
	c := up(t, design(t, "../designs/kv"), "--replicas", "3", "--unchecked")
	db := newRoutedClient(t, c.Nodes[0].Client, c.Nodes[1].Client, c.Nodes[2].Client)
	eventually(t, "a leader served a write", db.writes)
	time.Sleep(5 * time.Second) // the application is idle
	db.loseLeader()
	isServed, end := false, time.Now().Add(10*time.Second)
	eventually(t, "the library stopped trying", func() bool {
		isServed = db.writes()
		return isServed || time.Now().After(end)
	})
	log, err := os.ReadFile(filepath.Join(c.Dir, "logs", fmt.Sprintf("host-%d.log", c.Nodes[db.lost.Load()].Host)))
	must(t, err)
	hasNoticed := bytes.Contains(log, []byte("clients do not reach it"))
	if !hasNoticed && !isServed {
		t.Fatal("within 10 s, the leader did not notice that it had lost its client")
	}
	eventually(t, "a write was served again", db.writes)
	return hasNoticed
}

// routedClient is a library's client of one group, which can lose its route to a node.
type routedClient struct {
	t      *testing.T
	db     *redis.ClusterClient
	deaf   bool         // a connection that has carried a write answers no probe
	open   sync.Map     // its keys are the routedConns
	leader atomic.Int64 // the node that was sent the last write
	lost   atomic.Int64 // a node, or -1
}

func newRoutedClient(t *testing.T, addrs ...string) *routedClient {
	r := &routedClient{t: t}
	r.lost.Store(-1)
	r.db = redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: slices.Clone(addrs), ClusterStateReloadInterval: 200 * time.Millisecond,
		ReadTimeout: 500 * time.Millisecond, DialerRetries: 1,
		Dialer: func(_ context.Context, network, addr string) (net.Conn, error) {
			routed := &routedConn{client: r, node: int64(slices.Index(addrs, addr))}
			if routed.isLost() {
				return nil, errors.New("no route")
			}
			conn, err := net.Dial(network, addr)
			if err != nil {
				return nil, err
			}
			routed.Conn = conn
			r.open.Store(routed, nil)
			t.Cleanup(func() { _ = conn.Close() })
			return routed, nil
		},
	})
	t.Cleanup(func() { _ = r.db.Close() })
	return r
}

func (r *routedClient) writes() bool { return r.db.Incr(r.t.Context(), "n").Err() == nil }

// loseLeader ends the route to the node that was sent the last write.
func (r *routedClient) loseLeader() {
	r.lost.Store(r.leader.Load())
	for conn := range r.open.Range {
		if c := conn.(*routedConn); c.isLost() {
			must(r.t, c.filter(dropAll))
		}
	}
}

// These socket filters see a segment from its TCP header on.
var (
	dropAll   = []unix.SockFilter{{Code: unix.BPF_RET}}
	dropEmpty = []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 12},
		{Code: unix.BPF_ALU | unix.BPF_RSH, K: 2}, // the header's length
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_X, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_A},
		{Code: unix.BPF_RET},
	}
)

// routedConn is a connection that can lose its route: nothing then arrives at either end, not even its closing.
type routedConn struct {
	net.Conn
	client *routedClient
	node   int64
}

func (c *routedConn) isLost() bool { return c.client.lost.Load() == c.node }

func (c *routedConn) filter(program []unix.SockFilter) error {
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	_ = raw.Control(func(fd uintptr) { // it fails only if the library has closed the connection
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	return err
}

func (c *routedConn) Write(p []byte) (int, error) {
	if c.isLost() {
		return len(p), nil
	}
	if bytes.Contains(p, []byte("incr")) {
		c.client.leader.Store(c.node)
		if c.client.deaf {
			if err := c.filter(dropEmpty); err != nil {
				return 0, err
			}
		}
	}
	return c.Conn.Write(p)
}

func (c *routedConn) Close() error {
	if c.isLost() {
		return nil
	}
	return c.Conn.Close()
}
