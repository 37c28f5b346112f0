package e2e

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"
)

// paxosWithHandover is a design other than the store that takes the order to move.
func paxosWithHandover(t *testing.T) string {
	dir := design(t, "testdata/paxos")
	for _, change := range [][2]string{
		{"ref timeout, ref beat)", "ref timeout, ref beat, ref orders[_])"},
		{"commit = 0,", "commit = 0, invited = FALSE,"},
		{`} else if (m.type = "catchup"`, `} else if (m.type = "invite") { invited := TRUE; } else if (m.type = "catchup"`},
		{`await role # "leader" /\ timeout;`, `await role # "leader"; if (~invited) { await timeout; }; invited := FALSE;`},
		{"await beat;", `with (o = orders[self]) {
			if (role = "leader" /\ o.body.heir \in Node) { net[o.body.heir] := [type |-> "invite"]; };
			orders[self] := [conn |-> o.conn, seq |-> o.seq, body |-> TRUE];
		}; } or { await beat;`},
		{"beatTimer = 0,", "beatTimer = 0,\n\\* @type: {heir: Int} -> Bool;\noperator = Ports(Node),"},
		{"ref beatTimer)", "ref beatTimer, ref operator[_])"},
		{"mapping @5 via Timer", "mapping @5 via Timer mapping @6[_] via Port"},
	} {
		edit(t, filepath.Join(dir, "paxos.tla"), change[0], change[1])
	}
	// Its timeout is fixed, and a busy machine would cause elections of its own.
	edit(t, filepath.Join(dir, "instep.toml"), `period = "500ms"`, `period = "3s"`)
	edit(t, filepath.Join(dir, "instep.toml"), "[status]", "[resource.operator]\nprotocol = 'orders'\norders.move = '[heir |-> node]'\n\n[status]")
	return dir
}

func TestTheLeadGoesToTheFirstNodeAndThenWhereClientsCanReachIt(t *testing.T) {
	t.Parallel()
	for name, tried := range map[string]struct {
		design  func(*testing.T) string
		layout  string
		command []any
	}{
		"the store":      {func(t *testing.T) string { return design(t, "../designs/kv") }, "host", []any{"incr", "b"}},
		"another design": {paxosWithHandover, "node", []any{"credit", "b", 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := up(t, tried.design(t), "--groups", "2", "--replicas", "3", "--layout", tried.layout, "--unchecked")
			firstLeads := func() bool {
				return slices.IndexFunc(c.status(), func(n nodeStatus) bool { return n.Role == "leader" }) == 0
			}
			c.kill(0)
			eventually(t, "another node led", func() bool { return c.status()[1].Role == "leader" || c.status()[2].Role == "leader" })
			c.restart()
			eventually(t, "the first node led again", firstLeads)

			// This client follows no redirect, as if it had no route to any other node.
			eventually(t, "the only node that the client reaches served it", func() bool {
				db := redis.NewClient(&redis.Options{Addr: c.Nodes[2].Client, MaxRetries: -1})
				defer func() { _ = db.Close() }()
				return db.Do(t.Context(), tried.command...).Err() == nil
			})
			c.verify()
		})
	}
}

// A library sends its commands only to the leader, and asks the others only for the slot map.
func TestALibraryThatLosesItsRouteToTheLeaderIsServedAgain(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--replicas", "3", "--unchecked")
	var lost atomic.Pointer[string]
	var open sync.Map // the address of each connection
	db := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{c.Nodes[0].Client, c.Nodes[1].Client, c.Nodes[2].Client}, ClusterStateReloadInterval: 200 * time.Millisecond,
		ReadTimeout: 500 * time.Millisecond, DialerRetries: 1,
		Dialer: func(_ context.Context, network, addr string) (net.Conn, error) {
			if at := lost.Load(); at != nil && *at == addr {
				return nil, errors.New("no route")
			}
			conn, err := net.Dial(network, addr)
			if err != nil {
				return nil, err
			}
			routed := &routedConn{Conn: conn}
			open.Store(routed, addr)
			t.Cleanup(func() { _ = conn.Close() })
			return routed, nil
		},
	})
	defer func() { _ = db.Close() }()
	writes := func() bool { return db.Incr(t.Context(), "n").Err() == nil }
	var leader string
	eventually(t, "a leader served a write", func() bool {
		leader = c.Nodes[c.leader()].Client
		return writes() && leader == c.Nodes[c.leader()].Client
	})

	lost.Store(&leader)
	for conn, addr := range open.Range {
		if addr == leader {
			conn.(*routedConn).loseRoute(t)
		}
	}
	eventually(t, "a write was served again", writes)
	c.verify()
}

// routedConn is a connection that can lose its route: nothing then arrives at either end, not even its closing.
type routedConn struct {
	net.Conn
	lost atomic.Bool
}

func (c *routedConn) loseRoute(t *testing.T) {
	c.lost.Store(true)
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	_ = raw.Control(func(fd uintptr) { // it fails only if the library has closed the connection
		must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	})
}

func (c *routedConn) Write(p []byte) (int, error) {
	if c.lost.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *routedConn) Close() error {
	if c.lost.Load() {
		return nil
	}
	return c.Conn.Close()
}
