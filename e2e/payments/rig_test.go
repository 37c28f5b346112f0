// Package payments_test makes payments on the stock store, with real processes and stock client libraries.
package payments_test

import (
	"encoding/json"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9/logging"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/ops/cluster"
	"instep/internal/selftest/porttest"
	"instep/internal/selftest/tmpfs"
)

var tool string

func TestMain(m *testing.M) {
	logging.Disable() // the library logs each refused dial
	if err := tmpfs.Use(); err != nil {
		log.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "instep-payments-")
	if err = errors.Join(err, os.Setenv(deploy.KeysVariable, filepath.Join(dir, "keys"))); err != nil {
		log.Fatal(err)
	}
	tool = filepath.Join(dir, "instep")
	if said, err := exec.Command("go", "build", "-ldflags=-s", "-o", tool, "instep/cmd/instep").CombinedOutput(); err != nil {
		log.Fatalf("%v\n%s", err, said)
	}
	code := m.Run()
	_ = os.RemoveAll(dir)
	os.Exit(code)
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// patience is how long anything that must happen may take, on a busy machine.
const patience = time.Minute

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("it never came about that " + what)
		}
	}
}

// store is a running cluster with three nodes in each group, and a proxy for it.
type store struct {
	*deploy.Cluster
	t            *testing.T
	proxy        string
	proxyFlags   []string
	proxyProcess *exec.Cmd
	// do sends a command through the proxy until it is answered.
	do func(command string) string
}

// up starts one that takes writes without ids from any client.
func up(t *testing.T, groups int, flags ...string) *store {
	return upWith(t, groups, []string{"--timeout", "1.5s"}, append([]string{"--no-strict-writes"}, flags...)...)
}

func upWith(t *testing.T, groups int, proxyFlags []string, flags ...string) *store {
	s := &store{Cluster: &deploy.Cluster{Dir: filepath.Join(t.TempDir(), "run")}, t: t, proxyFlags: proxyFlags}
	port := strconv.Itoa(porttest.Reserve(t))
	s.instep(append([]string{"up", "../../designs/kv", "--unchecked", "--replicas", "3", "--groups", strconv.Itoa(groups), "--port", port}, flags...)...)
	var err error
	s.Cluster, err = deploy.Load(s.Dir)
	must(t, err)
	t.Cleanup(func() {
		s.instep("down")
		must(t, os.RemoveAll(s.WitnessDir()))
	})

	s.proxy = "127.0.0.1:" + strconv.Itoa(porttest.Reserve(t))
	s.startProxy()
	t.Cleanup(func() { _ = s.proxyProcess.Wait() }) // it is killed
	s.do = goRedis(t, s.proxy, false).insist
	for slot := range 16 * groups {
		eventually(t, "each group takes FCALL", func() bool { return s.do("FCALL outcome 1 "+strconv.Itoa(slot)+" none") == "" })
	}
	return s
}

func (s *store) startProxy() {
	s.proxyProcess = exec.CommandContext(s.t.Context(), tool, append([]string{"proxy", "--listen", s.proxy, s.Nodes[0].Client}, s.proxyFlags...)...)
	must(s.t, s.proxyProcess.Start())
}

// instep runs a command on the cluster's folder, and requires success.
func (s *store) instep(args ...string) {
	s.t.Helper()
	if said, err := exec.Command(tool, append(args, "--dir", s.Dir)...).CombinedOutput(); err != nil {
		s.t.Fatalf("instep %s: %v\n%s", strings.Join(args, " "), err, said)
	}
}

// verify stops the cluster, and requires that its recording passes.
func (s *store) verify() {
	s.instep("down")
	s.instep("verify")
}

func (s *store) nodes() []cluster.Node {
	var status cluster.Status
	out, _ := exec.Command(tool, "status", "--json", "--dir", s.Dir).Output() // it fails while a group does not serve
	must(s.t, json.Unmarshal(out, &status))
	return status.Nodes
}

func (s *store) leaderOf(group int) (node int) {
	eventually(s.t, "the group has a leader", func() bool {
		for id, n := range s.nodes() {
			if node = id; n.Group == group && n.Serving {
				return true
			}
		}
		return false
	})
	return node
}

func (s *store) kill(node int) {
	pid := s.nodes()[node].Pid
	if pid <= 0 {
		s.t.Fatalf("node %d has stopped by itself", node)
	}
	must(s.t, syscall.Kill(pid, syscall.SIGKILL))
	eventually(s.t, "the killed node is gone", func() bool { return s.nodes()[node].Pid == 0 })
}

func (s *store) start(node int) {
	_, err := machine.Machine{Cluster: s.Cluster}.Start(s.Nodes[node].Host)
	must(s.t, err)
}

// expect sends the commands of a script in turn. Each line has one, " -> ", and its reply, which may end in "...".
func (s *store) expect(script string) {
	s.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, want, isCommand := strings.Cut(line, " ->")
		if !isCommand {
			continue
		}
		got, want := s.do(command), strings.TrimSpace(want)
		if start, isStart := strings.CutSuffix(want, "..."); got != want && (!isStart || !strings.HasPrefix(got, start)) {
			s.t.Errorf("%.200s gives %.200q", strings.TrimSpace(line), got)
		}
	}
}
