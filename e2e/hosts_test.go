package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"instep/gateway/redis"
	"instep/internal/engine/process/admin"
	"instep/runtime/declare"
)

// keyIn gives a key of a group.
func (c *cluster) keyIn(group int, prefix string) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(prefix, i); c.GroupOf(redis.Slot([]byte(key))) == group {
			return key
		}
	}
}

// moveLead has a group's leader hand over to the node with an index, and waits for that.
func (c *cluster) moveLead(group, index int) {
	operator, err := admin.NewClient(c.Cluster)
	must(c.t, err)
	eventually(c.t, "the lead moved", func() bool {
		nodes := c.status()[group*c.Replicas:][:c.Replicas]
		leader := slices.IndexFunc(nodes, func(n nodeStatus) bool { return n.Role == "leader" })
		if leader >= 0 && leader != index {
			_, err := operator.Order(c.t.Context(), admin.Order{Node: group*c.Replicas + leader, Op: declare.Move, N: int64(index + 1)})
			must(c.t, err)
		}
		return leader == index
	})
}

// counter sends pipelines of INCRs for two keys to one address, whatever it is told. Each key must count up by one, and
// nothing may run behind a redirect of its key on one connection. The host may close that only between pipelines,
// and only after a redirect.
type counter struct {
	addr   string
	conn   net.Conn
	in     *bufio.Reader
	moved  [2]bool
	dials  atomic.Int64
	keys   [2]string
	counts [2]atomic.Int64
}

func (k *counter) dial() (err error) {
	if k.conn, err = net.Dial("tcp", k.addr); err != nil {
		return err
	}
	k.dials.Add(1)
	k.in = bufio.NewReader(k.conn)
	k.moved = [2]bool{}
	return k.conn.SetDeadline(time.Now().Add(5 * patience))
}

func (k *counter) pipeline(t *testing.T) {
	const depth = 20
	// A failed write shows as a failed read.
	_, _ = k.conn.Write([]byte(strings.Repeat(fmt.Sprintf("INCR %s\nINCR %s\n", k.keys[0], k.keys[1]), depth)))
	for i := 0; i < 2*depth && !t.Failed(); i++ {
		line, err := k.in.ReadString('\n')
		isClosed := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
		if isClosed && i == 0 && line == "" && k.moved != [2]bool{} {
			if err := errors.Join(k.conn.Close(), k.dial()); err != nil {
				t.Error(err)
			}
			return
		}
		if key := i % 2; strings.HasPrefix(line, "-MOVED") {
			k.moved[key] = true
		} else if want := fmt.Sprintf(":%d\r\n", k.counts[key].Add(1)); line != want || k.moved[key] {
			t.Errorf("key %d got %q, %v, and not %q; after a redirect: %v", key, line, err, want, k.moved[key])
		}
	}
}

func TestTheLeadLeavesAndReturnsUnderABusyHost(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--groups", "6", "--replicas", "3", "--hosts", "3", "--unchecked")
	// Host 0 has the first node, and so the lead, of groups 0 and 1.
	raw := &counter{addr: c.Hosts[0].Client, keys: [2]string{c.keyIn(0, "raw"), c.keyIn(1, "raw")}}
	must(t, raw.dial())
	defer func() { _ = raw.conn.Close() }()

	db := goredis.NewClusterClient(&goredis.ClusterOptions{Addrs: []string{c.Nodes[7].Client}, ReadTimeout: patience, MaxRedirects: 10})
	defer func() { _ = db.Close() }()
	var rounds atomic.Int64
	stop := workers(t, func() { raw.pipeline(t) }, func() {
		round := rounds.Add(1)
		replies, err := db.Pipelined(t.Context(), func(p goredis.Pipeliner) error {
			for group := range c.Groups {
				p.Incr(t.Context(), c.keyIn(group, "stock"))
			}
			return nil
		})
		if err != nil || slices.ContainsFunc(replies, func(r goredis.Cmder) bool { return r.(*goredis.IntCmd).Val() != round }) {
			t.Errorf("round %d gave %v, %v", round, replies, err)
			time.Sleep(time.Second)
		}
	})
	advances := func(what string, count *atomic.Int64) {
		goal := count.Load() + 50
		eventually(t, what, func() bool { return count.Load() >= goal || t.Failed() })
	}
	for range 3 {
		c.moveLead(0, 1)
		advances("the other group was served on the connection", &raw.counts[1])
		c.moveLead(0, 0)
		advances("the group was served at the address again", &raw.counts[0])
		advances("the stock client went on", &rounds)
	}
	stop()
	// Only the return of a lead ends a connection, and each election has a higher term.
	var terms int64
	for line := range strings.Lines(db.ClusterNodes(t.Context()).Val()) {
		if fields := strings.Fields(line); strings.Contains(fields[2], "master") {
			term, err := strconv.ParseInt(fields[6], 10, 64)
			must(t, err)
			terms += term
		}
	}
	if dials := raw.dials.Load(); dials > terms {
		t.Errorf("the client needed %d connections in %d terms", dials, terms)
	}

	var masters []string
	for _, r := range db.ClusterSlots(t.Context()).Val() { //nolint:staticcheck // it is what the client routes by
		masters = append(masters, r.Nodes[0].Addr)
	}
	slices.Sort(masters)
	if got := slices.Compact(masters); !slices.Equal(got, []string{c.Hosts[0].Client, c.Hosts[1].Client, c.Hosts[2].Client}) {
		t.Errorf("a library that was given a node's address uses %v", got)
	}
	c.tryRedisTools(t)
	c.verify()
}

// tryRedisTools runs Redis's own programs, if they are installed, at a host's address and at a node's.
func (c *cluster) tryRedisTools(t *testing.T) {
	if _, err := exec.LookPath("redis-benchmark"); err != nil {
		return
	}
	for _, addr := range []string{c.Hosts[1].Client, c.Nodes[1].Client} {
		_, port, _ := net.SplitHostPort(addr)
		said, err := exec.CommandContext(t.Context(), "redis-benchmark", "--cluster", "-p", port, "-t", "set,get", "-n", "600", "-c", "6", "-q").CombinedOutput()
		if err != nil || !strings.Contains(string(said), "GET: ") || strings.Contains(string(said), "MOVED") {
			t.Errorf("redis-benchmark at %s: %v\n%s", addr, err, said)
		}
		if said, err := exec.Command("redis-cli", "-c", "-p", port, "INCR", c.keyIn(5, addr)).CombinedOutput(); string(said) != "1\n" {
			t.Errorf("redis-cli at %s: %v\n%s", addr, err, said)
		}
	}
}
