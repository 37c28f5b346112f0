package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/deploy"
)

// lineConn is a connection on which a test sends text and reads lines.
type lineConn struct {
	net.Conn
	in *bufio.Reader
}

func dial(t testing.TB, addr string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// connect reaches a node's port, through TLS if the cluster has that.
func (c *cluster) connect(node int) lineConn {
	c.t.Helper()
	conn := dial(c.t, c.Nodes[node].Client)
	if c.TLS.Clients {
		config, err := c.TLS.Config(c.Nodes[node].Client)
		must(c.t, err)
		conn = tls.Client(conn, config)
	}
	return lineConn{conn, bufio.NewReader(conn)}
}

// say sends text, and gives the next line that comes, or else the error.
func (l lineConn) say(text string) string {
	_ = l.SetDeadline(time.Now().Add(patience))
	if _, err := io.WriteString(l, text); err != nil {
		return err.Error()
	}
	line, err := l.in.ReadString('\n')
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(line)
}

// leader is the first node that leads.
func (c *cluster) leader() (node int) {
	c.t.Helper()
	eventually(c.t, "a node led", func() bool {
		node = slices.IndexFunc(c.status(), func(n nodeStatus) bool { return n.Role == "leader" })
		return node >= 0
	})
	return node
}

const descriptorLimit = 160

// besiege lowers a node's limit on descriptors, and opens more connections than that to each of its addresses.
func (c *cluster) besiege(node int) {
	must(c.t, unix.Prlimit(c.status()[node].Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	h := c.Hosts[c.Nodes[node].Host]
	for range descriptorLimit + 20 {
		for _, addr := range []string{c.Nodes[node].Client, h.Peer, h.Admin} {
			dial(c.t, addr)
		}
	}
}

// fill makes real clients of a node until one gets a refusal, and gives those before it.
func (c *cluster) fill(node int, request, refusal string) (served []lineConn) {
	c.t.Helper()
	for range descriptorLimit {
		conn := c.connect(node)
		if reply := conn.say(request); strings.Contains(reply, refusal) && len(served) > descriptorLimit/4 {
			return served
		} else if !strings.HasPrefix(reply, "+") && !strings.Contains(reply, `"reply"`) {
			c.t.Fatalf("client %d got %q", len(served), reply)
		}
		served = append(served, conn)
	}
	c.t.Fatal("no client was refused")
	return nil
}

func TestIdleConnectionsLeaveTheLogItsDescriptors(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"plain": nil, "with a password and TLS": {"--password", "p", "--tls", "clients,peers"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := up(t, design(t, "../designs/kv"), append(flags, "--replicas", "1", "--unchecked")...)
			pid := c.status()[0].Pid
			c.besiege(0)
			served := c.fill(0, "AUTH default p\r\n", "ERR max number of clients reached")
			// These writes need several new segments.
			set := fmt.Sprintf("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$100000\r\n%s\r\n", strings.Repeat("v", 100_000))
			for i := range 100 {
				if reply := served[i%len(served)].say(set); reply != "+OK" {
					t.Fatalf("write %d got %q", i, reply)
				}
			}
			must(t, served[0].Close())
			eventually(t, "a new client took the free seat", func() bool { return c.connect(0).say("AUTH default p\r\n") == "+OK" })
			if n := c.status()[0]; n.Pid != pid || n.Role != "leader" {
				t.Errorf("the node is now %+v", n)
			}
		})
	}
}

func TestIdleConnectionsKeepNoPeerAndNoJSONClientOut(t *testing.T) {
	t.Parallel()
	t.Run("peer", func(t *testing.T) {
		c := up(t, design(t, "../designs/kv"), "--replicas", "2", "--unchecked")
		c.kill(0)
		c.besiege(1)
		c.restart()
	})
	t.Run("JSON", func(t *testing.T) {
		c := up(t, design(t, "../designs/tickets"))
		c.besiege(0)
		served := c.fill(0, "\"take\"\n", "too many connections")
		if reply := served[0].say("\"take\"\n"); reply != fmt.Sprintf(`{"line":2,"reply":%d}`, len(served)+1) {
			t.Errorf("the first client got %s", reply)
		}
		c.verify()
	})
}

func TestClientsThatStopReadingCostOthersNothing(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--replicas", "1", "--unchecked")
	db := c.redis()
	middling := strings.Repeat("m", 100_000)
	must(t, db.Set(t.Context(), "{k}large", strings.Repeat("l", 1<<20), 0).Err())
	var stalled []net.Conn
	for range 80 {
		conn := dial(t, c.Nodes[0].Client)
		_, err := io.WriteString(conn, strings.Repeat("MGET"+strings.Repeat(" {k}large", 15)+"\r\n", 100))
		must(t, err)
		stalled = append(stalled, conn)
	}
	// The host holds at most 256 MiB for them, which is the replies of about 20.
	eventually(t, "most stalled clients had lost their connections", func() bool {
		must(t, db.Set(t.Context(), "{k}middling", middling, 0).Err())
		pipeline := db.Pipeline()
		for range 20 {
			pipeline.Get(t.Context(), "{k}middling")
		}
		_, err := pipeline.Exec(t.Context())
		must(t, err)
		var open int
		info := db.Info(t.Context()).Val()
		_, err = fmt.Sscanf(info[max(strings.Index(info, "connected_clients"), 0):], "connected_clients:%d", &open)
		must(t, err)
		return open < len(stalled)/4
	})
}

// cpuGroup makes a cgroup with a quota of two cores, and gives the file into which a process writes itself.
func cpuGroup(t *testing.T) string {
	for _, kind := range []struct{ root, file, quota string }{
		{"/sys/fs/cgroup/cpu", "cpu.cfs_quota_us", "200000"},
		{"/sys/fs/cgroup", "cpu.max", "200000 100000"},
	} {
		dir, err := os.MkdirTemp(kind.root, "instep-test-")
		if err != nil {
			continue
		}
		t.Cleanup(func() { eventually(t, "the cgroup was empty", func() bool { return os.Remove(dir) == nil }) })
		if _, err := os.Stat(filepath.Join(dir, kind.file)); err == nil {
			must(t, os.WriteFile(filepath.Join(dir, kind.file), []byte(kind.quota), 0))
			return filepath.Join(dir, "cgroup.procs")
		}
	}
	t.Skip("this user cannot make a cgroup with a CPU quota")
	return ""
}

func TestACPUQuotaCountsAsTheCores(t *testing.T) {
	t.Parallel()
	if runtime.NumCPU() <= 2 {
		t.Skip("the quota would change nothing")
	}
	procs := cpuGroup(t)
	source, dir := design(t, "../designs/tickets"), t.TempDir()
	t.Cleanup(func() { remove(t, dir) })
	said, err := exec.Command("sh", "-c", `echo $$ >"$0" && exec "$@"`, procs,
		tool, "up", source, "--dir", dir, "--port", freePorts(t), "--layout", "host", "--groups", "8").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	file, err := deploy.Load(dir)
	must(t, err)
	if len(file.Hosts) != 2 {
		t.Errorf("the cluster has %d hosts", len(file.Hosts))
	}
}
