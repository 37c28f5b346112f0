// Package e2e tests the instep command from outside. A test that starts a cluster
// runs real processes, and ends by checking their recording.
package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9/logging"

	"instep/gateway/jsonport"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/model/project"
	"instep/internal/selftest/porttest"
	"instep/internal/selftest/tmpfs"
)

// tool is the instep command, built once.
var tool string

func TestMain(m *testing.M) {
	logging.Disable() // the library logs each refused dial, which would bury a failure
	if err := tmpfs.Use(); err != nil {
		log.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "instep-e2e-")
	if err != nil {
		log.Fatal(err)
	}
	if err := os.Setenv("INSTEP_KEYS", filepath.Join(dir, "keys")); err != nil {
		log.Fatal(err)
	}
	tool = filepath.Join(dir, "instep")
	// Each cluster gets a copy of the tool, which is a third smaller without its symbols.
	if said, err := exec.Command("go", "build", "-ldflags=-s", "-o", tool, "instep/cmd/instep").CombinedOutput(); err != nil {
		log.Fatalf("%v\n%s", err, said)
	}
	code := m.Run()
	_ = os.RemoveAll(dir)
	os.Exit(code)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// instep runs the tool, requires an exit code, and gives its standard output and error.
func instep(t testing.TB, code int, args ...string) (stdout []byte, stderr string) {
	t.Helper()
	var out, said bytes.Buffer
	cmd := exec.Command(tool, args...)
	cmd.Stdout, cmd.Stderr = &out, &said
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		t.Fatalf("instep %s: %v, and not exit code %d\n%s%s", strings.Join(args, " "), err, code, &out, &said)
	}
	return out.Bytes(), said.String()
}

// design copies a design's folder, so that the tool writes nothing into the source tree.
func design(t testing.TB, source string) string {
	t.Helper()
	dir := filepath.Join(t.TempDir(), filepath.Base(source))
	if source == "../designs/kv" { // tests edit its library too
		must(t, project.Copy(source, dir))
	} else {
		must(t, os.CopyFS(dir, os.DirFS(source)))
	}
	return dir
}

// edit replaces the one occurrence of some text in a file.
func edit(t testing.TB, file, old, text string) {
	t.Helper()
	content, err := os.ReadFile(file)
	must(t, err)
	if n := bytes.Count(content, []byte(old)); n != 1 {
		t.Fatalf("%s has %q %d times", file, old, n)
	}
	must(t, os.WriteFile(file, bytes.Replace(content, []byte(old), []byte(text), 1), 0o600))
}

func freePorts(t testing.TB) string { return strconv.Itoa(porttest.Reserve(t)) }

// cluster is a running design.
type cluster struct {
	*deploy.Cluster
	t testing.TB
}

func up(t testing.TB, design string, flags ...string) *cluster {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "cluster")
	port := freePorts(t)
	t.Cleanup(func() { remove(t, dir) })
	instep(t, 0, append([]string{"up", design, "--dir", dir, "--port", port, "--no-strict-writes"}, flags...)...)
	file, err := deploy.Load(dir)
	must(t, err)
	return &cluster{file, t}
}

// remove stops the cluster in dir, if there is one, and shows its logs if the test has failed.
func remove(t testing.TB, dir string) {
	file, err := deploy.Load(dir)
	if err != nil {
		return
	}
	instep(t, 0, "down", "--dir", dir)
	must(t, os.RemoveAll(file.WitnessDir()))
	if logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*")); t.Failed() {
		for _, name := range logs {
			text, _ := os.ReadFile(name)
			t.Logf("%s:\n%s", filepath.Base(name), text[max(0, len(text)-1500):])
		}
	}
}

type nodeStatus struct {
	Design        string
	Pid           int
	Role, Problem string
	Unsure        bool
}

func (c *cluster) status() []nodeStatus {
	c.t.Helper()
	var s struct {
		Groups, Serving int
		Nodes           []nodeStatus
	}
	cmd := exec.Command(tool, "status", "--json", "--dir", c.Dir)
	out, err := cmd.Output()
	must(c.t, json.Unmarshal(out, &s))
	want := 0
	if s.Serving < s.Groups {
		want = 3
	}
	if cmd.ProcessState.ExitCode() != want {
		c.t.Fatalf("instep status: %v, and not exit code %d\n%s", err, want, out)
	}
	return s.Nodes
}

// kill sends a node SIGKILL. The node must have been running.
func (c *cluster) kill(node int) {
	c.t.Helper()
	pid := c.status()[node].Pid
	if pid == 0 {
		c.t.Fatalf("node %d has stopped by itself", node)
	}
	must(c.t, syscall.Kill(pid, syscall.SIGKILL))
	eventually(c.t, "the killed node is gone", func() bool { return c.status()[node].Pid == 0 })
}

func (c *cluster) restart() {
	c.t.Helper()
	instep(c.t, 0, "up", "--dir", c.Dir)
}

// start starts one node, and leaves the others as they are.
func (c *cluster) start(node int) {
	c.t.Helper()
	_, err := machine.Machine{Cluster: c.Cluster}.Start(c.Nodes[node].Host)
	must(c.t, err)
	eventually(c.t, "the node answered", func() bool { return c.status()[node].Role == "running" })
}

type verdict struct {
	Result                           string
	Events, Messages, Restarts, Cuts int64
	Seconds                          float64
	Compared                         int64 `json:"rewritten_steps_compared"`
	Uncompared                       int64 `json:"rewritten_steps_not_compared"`
}

// verify stops the cluster, and requires that its recording passes.
func (c *cluster) verify(flags ...string) (v verdict) {
	c.t.Helper()
	instep(c.t, 0, "down", "--dir", c.Dir)
	out, _ := instep(c.t, 0, append([]string{"verify", "--json", "--dir", c.Dir}, flags...)...)
	must(c.t, json.Unmarshal(out, &v))
	if c.t.Logf("verify: %+v", v); v.Result != "pass" || v.Events == 0 {
		c.t.Fatalf("the recording did not pass: %s", out)
	}
	return v
}

// patience is how long anything that must happen may take, on a busy machine.
const patience = 30 * time.Second

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// client is one connection at a time to one port of one node.
type client struct {
	addr string
	conn *jsonport.Client
}

func (c *cluster) client(node, nth int) *client {
	cl := &client{addr: c.Nodes[node].ClientAddr(nth)}
	c.t.Cleanup(cl.close)
	return cl
}

var errNotSent = errors.New("the request was not sent")

// call dials if it must. After an error other than errNotSent, the outcome is unknown.
func (c *client) call(request, reply any) error {
	if c.conn == nil {
		conn, err := net.Dial("tcp", c.addr)
		if err != nil {
			time.Sleep(5 * time.Millisecond)
			return fmt.Errorf("%w: %w", errNotSent, err)
		}
		c.conn = jsonport.NewClient(conn, "")
	}
	err := c.conn.SetDeadline(time.Now().Add(patience))
	if err == nil {
		err = c.conn.Call(request, reply)
	}
	if err != nil {
		c.close()
	}
	return err
}

func (c *client) close() {
	if c.conn != nil {
		_ = c.conn.Close()
		c.conn = nil
	}
}

// ask is a call that must succeed.
func ask[Reply any](t testing.TB, c *client, request any) (reply Reply) {
	t.Helper()
	must(t, c.call(request, &reply))
	return reply
}

// workers calls each function over and over, each in its own goroutine, until the result is called.
func workers(t testing.TB, each ...func()) (stop func()) {
	var running sync.WaitGroup
	done := make(chan struct{})
	for _, work := range each {
		running.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					work()
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		close(done)
		running.Wait()
	})
	t.Cleanup(stop)
	return stop
}

// backoff makes a client that keeps losing to others wait ever longer, so that one of them wins on a disk of any speed.
type backoff struct{ losses int }

func (b *backoff) wait() {
	time.Sleep(rand.N(20 * time.Millisecond << min(b.losses/4, 6)))
	b.losses++
}

func (b *backoff) reset() { b.losses = 0 }

// killInTurn kills and restarts nodes, and waits each time until the load has made some more progress.
// The load may be as slow as the disk is, but must not stand still.
func (c *cluster) killInTurn(progress func() int64, more int64, nodes ...int) {
	c.t.Helper()
	advance := func() {
		for goal := progress() + more; progress() < goal; {
			before := progress()
			eventually(c.t, "the load went on", func() bool { return progress() > before })
		}
	}
	for _, node := range nodes {
		advance()
		c.kill(node)
		c.restart()
	}
	advance()
}
