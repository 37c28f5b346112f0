package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/internal/selftest/porttest"
)

const storeDesign = "../../../designs/kv"

func store(t *testing.T, plan deploy.Plan) (*Folder, Options) {
	return upStore(t, plan, must(project.Open(storeDesign)))
}

func upStore(t *testing.T, plan deploy.Plan, design *project.Project) (*Folder, Options) {
	plan.Port = porttest.Reserve(t)
	o := Options{Dir: filepath.Join(t.TempDir(), "a cluster"), Plan: plan, Build: build.Options{Project: design, Unchecked: true}}
	t.Cleanup(func() {
		if f, err := Open(o.Dir); err == nil {
			_ = f.Remove(context.Background())
		}
	})
	f, err := Up(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return f, o
}

func connect(t *testing.T, f *Folder) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{f.Nodes[1].Client, f.Nodes[2].Client}, Password: f.Password})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func expect(t *testing.T, client *redis.ClusterClient, command, want string) {
	t.Helper()
	var args []any
	for word := range strings.FieldsSeq(command) {
		args = append(args, word)
	}
	got, err := client.Do(t.Context(), args...).Result()
	if err != nil {
		got = err
	}
	if !strings.HasPrefix(fmt.Sprint(got), want) {
		t.Errorf("%s gave %v, not %s", command, got, want)
	}
}

func TestTheStoreServesStockClients(t *testing.T) {
	t.Parallel()
	for layout, processes := range map[deploy.Layout]int{deploy.NodeLayout: 15, deploy.HostLayout: 5} {
		t.Run(string(layout), func(t *testing.T) {
			f, o := store(t, deploy.Plan{Groups: 3, Layout: layout})
			pids := map[int]bool{}
			for _, n := range f.Status(t.Context()).Nodes {
				pids[n.Pid] = true
			}
			if len(pids) != processes {
				t.Errorf("%d processes", len(pids))
			}
			commands(t, connect(t, f))
			t.Run("tools", func(t *testing.T) { redisTools(t, f) })

			// All of one group and every leader die.
			for _, n := range f.Status(t.Context()).Nodes {
				if n.Group == 0 || n.Role == RoleLeader {
					_ = syscall.Kill(n.Pid, syscall.SIGKILL)
				}
			}
			client := connect(t, must(Up(t.Context(), o)))
			for i := range 100 {
				expect(t, client, fmt.Sprint("get n", i), "20")
			}
			if stopped := must(f.Down(t.Context())); stopped != processes || f.Status(t.Context()).Serving != 0 {
				t.Errorf("stopped %d", stopped)
			}
			_ = filepath.WalkDir(f.Dir, func(name string, entry fs.DirEntry, _ error) error {
				if mode := must(entry.Info()).Mode(); mode.Perm()&0o077 != 0 {
					t.Errorf("%s has mode %v", name, mode)
				}
				return nil
			})
		})
	}
}

func commands(t *testing.T, client *redis.ClusterClient) {
	ticket := must(client.Do(t.Context(), "ticket", "c").Int64())
	once := fmt.Sprint("once c ", ticket, " payment-1 incrby c 5")
	for _, c := range [][2]string{
		{"set a 1 xx", "redis: nil"}, {"set a 1 nx", "OK"}, {"set a 2 ifeq 0", "redis: nil"}, {"set a 2 ifeq 1 get", "1"}, {"decrby a 5", "-3"},
		{"setnx a 1", "0"}, {"mset {b}1 x {b}2 y", "OK"}, {"mget {b}1 {b}3 {b}2", "[x <nil> y]"}, {"exists {b}1 {b}1", "2"},
		{"incr {b}1", "ERR value is not an integer"}, {"del {b}1 {b}1 {b}3", "1"}, {once, "5"}, {once, "5"}, {"get c", "5"},
	} {
		expect(t, client, c[0], c[1])
	}
	large := strings.Repeat("v", 1<<20)
	must(client.Set(t.Context(), "large", large, 0).Result())
	if must(client.Get(t.Context(), "large").Result()) != large || client.Set(t.Context(), "large", large+"v", 0).Err() == nil {
		t.Error("the limit on values is not 1 MiB")
	}
	results := must(client.Pipelined(t.Context(), func(p redis.Pipeliner) error {
		for i := range 2000 {
			p.Incr(t.Context(), fmt.Sprint("n", i%100))
			p.Get(t.Context(), fmt.Sprint("n", i%100))
		}
		return nil
	}))
	for i := range 2000 {
		if got := results[2*i+1].(*redis.StringCmd).Val(); got != strconv.Itoa(i/100+1) {
			t.Fatalf("read %d of a pipeline gave %s", i, got)
		}
	}
}

func redisTools(t *testing.T, f *Folder) {
	if _, err := exec.LookPath("redis-benchmark"); err != nil {
		t.Skip("redis-cli and redis-benchmark are not installed")
	}
	_, port, _ := deploy.SplitAddr(f.Nodes[1].Client)
	for command, want := range map[string]string{
		"redis-cli -c get c":    "5\n",
		"redis-cli -c -3 get a": "-3\n",
		"redis-benchmark --cluster -q -n 2000 -t set,get,incr,mset": "MSET (10 keys)",
	} {
		words := strings.Fields(command)
		said, err := exec.CommandContext(t.Context(), words[0], slices.Insert(words[1:], 0, "-p", strconv.Itoa(port))...).CombinedOutput()
		if err != nil || !bytes.Contains(said, []byte(want)) {
			t.Errorf("%s: %v\n%s", command, err, said)
		}
	}
}

func TestARollingRestartCostsNoErrors(t *testing.T) {
	f, _ := store(t, deploy.Plan{Groups: 3, Replicas: 3, Layout: deploy.HostLayout, Password: "sesame"})
	client, stop := connect(t, f), make(chan struct{})
	var writers sync.WaitGroup
	for w := range 8 {
		writers.Go(func() {
			for want := int64(1); ; want++ {
				if got, err := client.Incr(t.Context(), fmt.Sprint("counter", w)).Result(); got != want {
					t.Errorf("increment %d gave %d, %v", want, got, err)
					return
				}
				select {
				case <-stop:
					return
				case <-time.After(time.Millisecond):
				}
			}
		})
	}
	if _, err := f.Restart(t.Context(), nil, time.Minute, t.Logf); err != nil {
		t.Error(err)
	}
	close(stop)
	writers.Wait()
}

// Between two leaders a node holds requests that it will never run. It must say so before it stops.
func TestARestartAnswersWhatAFollowerHolds(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Replicas: 3})
	nodes := f.Status(t.Context()).Nodes
	left := slices.IndexFunc(nodes, func(n Node) bool { return n.Role != RoleLeader })
	client := redis.NewClient(&redis.Options{Addr: nodes[left].Addr, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	for _, n := range slices.Delete(nodes, left, left+1) {
		_ = syscall.Kill(n.Pid, syscall.SIGKILL)
	}
	eventually(t, "the follower missed its leader", func() bool { return f.Status(t.Context()).Nodes[left].leader == 0 })
	must(client.Ping(t.Context()).Result())
	if err := f.admin.Restart(t.Context(), left); err != nil {
		t.Fatal(err)
	}
	if err := client.Set(t.Context(), "k", "v", 0).Err(); !redis.HasErrorPrefix(err, "MOVED") {
		t.Errorf("the write got %v", err)
	}
}

func TestALiveMachineHandsOverBeforeItIsReplaced(t *testing.T) {
	t.Parallel()
	plan := deploy.Plan{Replicas: 3, Port: porttest.Reserve(t)}
	for m := range 3 {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", m), Address: loopback()})
	}
	f := must(Prepare(t.Context(), Options{Dir: t.TempDir(), Plan: plan, Build: build.Options{Project: must(project.Open(storeDesign)), Unchecked: true}}))
	t.Cleanup(func() { _ = f.Remove(context.Background()) })
	for _, m := range plan.Machines {
		supervise(f, m.Name, "--found")
	}
	eventually(t, "the group was whole", func() bool {
		s := f.Status(t.Context())
		return s.Serving == 1 && s.Nodes[0].Role == RoleLeader && s.Nodes[1].Well() && s.Nodes[2].Well()
	})
	if r := must(f.Replace(t.Context(), map[string]string{"m0": loopback()})); !r.Fenced {
		t.Fatal(r)
	}
	if nodes := f.Status(t.Context()).Nodes; nodes[1].Role != RoleLeader && nodes[2].Role != RoleLeader {
		t.Errorf("the machine was fenced while it led: %+v", nodes)
	}
}

func TestTrustOpensAGroupThatCannotGather(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Replicas: 3})
	expect(t, connect(t, f), "set k v", "OK")
	if err := f.Trust(t.Context(), []int{1}); err == nil {
		t.Error("a node of a serving group was trusted")
	}
	must(f.Down(t.Context()))
	_ = os.RemoveAll(f.WitnessDir())
	_, _ = f.Start(0), f.Start(1)
	eventually(t, "two nodes were unsure", func() bool { s := f.Status(t.Context()); return s.Nodes[0].Unsure && s.Nodes[1].Unsure })
	if err := f.Trust(t.Context(), []int{0, 1}); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the group served", func() bool { return f.Status(t.Context()).Serving == 1 })
	expect(t, connect(t, f), "get k", "v")
}

func TestAChangedDesignTakesOverTheData(t *testing.T) {
	t.Parallel()
	f, o := store(t, deploy.Plan{Replicas: 3})
	expect(t, connect(t, f), "set k v", "OK")
	changed := t.TempDir()
	_ = os.CopyFS(changed, os.DirFS(storeDesign))
	name := filepath.Join(changed, "Commands.tla")
	_ = os.WriteFile(name, bytes.Replace(must(os.ReadFile(name)), []byte("ERR value is not"), []byte("ERR changed: not"), 1), 0o600)
	o.Build.Project = must(project.Open(changed))
	if _, err := Up(t.Context(), o); err == nil || !strings.Contains(err.Error(), "stop it first") {
		t.Fatalf("on a running cluster: %v", err)
	}
	for _, n := range f.Status(t.Context()).Nodes {
		_ = syscall.Kill(n.Pid, syscall.SIGKILL)
	}
	must(f.Down(t.Context()))
	client := connect(t, must(Up(t.Context(), o)))
	expect(t, client, "get k", "v")
	expect(t, client, "incr k", "ERR changed")
	o.Plan.Groups = 2
	if _, err := Up(t.Context(), o); err == nil || !strings.Contains(err.Error(), "groups: 1") {
		t.Errorf("with other groups: %v", err)
	}
}
