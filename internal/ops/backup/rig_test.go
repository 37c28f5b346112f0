package backup

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"instep/gateway/redis"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
	"instep/internal/ops/resp"
	"instep/runtime/declare"
)

// fakeGroup answers the tools' requests as docs/backups.md asks of a design.
type fakeGroup struct {
	mu      sync.Mutex
	name    string
	data    map[string]string
	run     string
	loading bool
	loaded  int
	waits   int // how many claims it will refuse as not enabled
	routes  func() string
	// refusals has its reply to some commands.
	refusals map[string]string
	// turn, if set, is called before a request, and its result after it.
	turn func(words []string) (done func())
}

func (g *fakeGroup) answer(words []string) []byte {
	if g.turn != nil {
		defer g.turn(words)()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	switch command := words[0]; {
	case command == "AUTH" && words[1] == "unknown here":
		return []byte("-WRONGPASS invalid username-password pair\r\n")
	case command == "AUTH":
		return []byte("+OK\r\n")
	case command == "CLUSTER":
		return []byte("+" + g.name + "\r\n")
	case command == declare.StateCommand:
		phase := map[bool]string{true: "loading", false: "serving"}[g.loading]
		return resp.AppendCommand(nil, []string{strconv.Itoa(len(g.data)), "0", g.run, phase})
	case command == declare.RoutesCommand:
		return resp.AppendCommand(nil, []string{g.routes(), ""})
	case command == declare.PageCommand && !g.loading:
		page := []string{"0"}
		for key, value := range g.data {
			page = append(page, key, value)
		}
		return resp.AppendCommand(nil, page)
	case command == declare.ClaimCommand && g.waits > 0:
		g.waits--
		return []byte("-ERR command is not enabled: not every replica knows it\r\n")
	case g.refusals[command] != "":
		return []byte("-" + g.refusals[command] + "\r\n")
	case words[1] != g.run && (command != declare.ClaimCommand || len(g.data) > 0):
		return []byte("-ERR the group is not being loaded by this restore\r\n")
	case words[1] != g.run:
		g.run, g.loading, g.loaded = words[1], true, 0
	case g.loading && command == declare.LoadCommand && words[2] == strconv.Itoa(g.loaded):
		for pair := range slices.Chunk(words[3:], 2) {
			g.data[pair[0]] = pair[1]
			g.loaded++
		}
	case g.loading && (command == declare.RowsCommand || command == declare.MessagesCommand):
		g.loaded += len(words[3:]) / 2
	case command == declare.FinishCommand:
		g.loading = false
	case g.loading && command == declare.CancelCommand && g.loaded == 0:
		g.run, g.loading = "", false
	}
	return fmt.Appendf(nil, ":%d\r\n", g.loaded)
}

func (g *fakeGroup) serve(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	for in := bufio.NewReader(conn); ; {
		request, err := resp.ReadReply(in)
		if err != nil {
			return
		}
		var words []string
		for _, item := range request.Items {
			words = append(words, content(item))
		}
		if _, err := conn.Write(g.answer(words)); err != nil {
			return
		}
	}
}

// fakeCluster is two such groups. Of the keys in the tests, b and c belong to the first, and a and d to the second.
type fakeCluster struct {
	Options
	fakes [2]*fakeGroup
}

func newFakeCluster(t *testing.T, migrations ...string) *fakeCluster {
	c := &fakeCluster{Options: Options{Cluster: &deploy.Cluster{ID: rand.Text(), Dir: t.TempDir(), Table: placement.Table{Groups: 2, Replicas: 1}}, Patience: time.Minute, Progress: t.Logf,
		Migrations: func(context.Context) ([]string, error) { return append([]string{}, migrations...), nil }}}
	for id := range c.fakes {
		g := &fakeGroup{name: redis.NodeName(c.Cluster, id), data: map[string]string{}}
		c.fakes[id] = g
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		c.Cluster.Hosts = append(c.Cluster.Hosts, deploy.Host{ID: id})
		c.Cluster.Nodes = append(c.Cluster.Nodes, deploy.Node{ID: id, Group: id, Host: id, Client: listener.Addr().String()})
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go g.serve(conn)
			}
		}()
	}
	must(t, c.Cluster.Reindex())
	return c
}

// with changes a group between requests.
func (c *fakeCluster) with(group int, change func(*fakeGroup)) {
	c.fakes[group].mu.Lock()
	defer c.fakes[group].mu.Unlock()
	change(c.fakes[group])
}

func (c *fakeCluster) set(key, value string) {
	c.with(c.Cluster.GroupOf(redis.Slot([]byte(key))), func(g *fakeGroup) { g.data[key] = value })
}

// requireServes requires that every group serves, and that they have just these keys.
func (c *fakeCluster) requireServes(t *testing.T, keys ...string) {
	t.Helper()
	var found []string
	for id := range c.fakes {
		c.with(id, func(g *fakeGroup) {
			found = slices.AppendSeq(found, maps.Keys(g.data))
			if g.loading {
				t.Errorf("group %d does not serve", id)
			}
		})
	}
	if slices.Sort(found); !slices.Equal(found, keys) {
		t.Errorf("the cluster has the keys %v, not %v", found, keys)
	}
}
