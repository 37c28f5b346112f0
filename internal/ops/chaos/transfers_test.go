package chaos

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"instep/internal/engine/process/deploy"
	"instep/internal/ops/cluster"
)

// forgeMoney waits for an account of the transfers, and adds to it behind their clients' backs.
func forgeMoney(t *testing.T, f *cluster.Folder) {
	db := goredis.NewClusterClient(&goredis.ClusterOptions{Addrs: []string{f.Nodes[0].Client}})
	defer func() { _ = db.Close() }()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		node := must(db.MasterForKey(t.Context(), "any"))
		for key := range node.Scan(t.Context(), 0, "{~????????:??????????}b", 1000).Iterator().Vals(t.Context()) {
			must(db.IncrBy(t.Context(), key, 7).Result())
			return
		}
	}
	t.Error("no account was opened")
}

func TestTransfersAreJudged(t *testing.T) {
	t.Parallel()
	f := store(t, deploy.Plan{Groups: 3, Replicas: 3}, "", "")
	o := options(t, f, time.Hour)
	o.Transfers, o.Clients = true, 4
	during := func(faults func()) *Judgement {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		o.Progress = func(format string, _ ...any) {
			if strings.Contains(format, "clients are using") {
				faults()
				cancel()
			}
		}
		return must(Judge(ctx, o))
	}
	if r := during(func() { forgeMoney(t, f) }); r.Result != "fail" || !strings.Contains(r.String(), "the transfers are not linearizable") {
		t.Errorf("with forged money:\n%v", r)
	}

	r := during(func() {
		for group := range f.Groups {
			nodes := f.Status(t.Context()).Group(group)
			leader := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.RoleLeader })
			time.Sleep(500 * time.Millisecond)
			if pid := nodes[max(leader, 0)].Pid; pid <= 0 || syscall.Kill(pid, syscall.SIGKILL) != nil {
				t.Errorf("no node of group %d was killed", group)
			}
			time.Sleep(500 * time.Millisecond)
		}
	})
	sum := r.Transfers
	if t.Log(sum); r.Result != "pass" || 2*sum.Crossed <= sum.Transfers || sum.Repeats == 0 || !strings.Contains(r.String(), sum.String()) {
		t.Fatalf("through kills:\n%v", r)
	}
	if err := r.Save(f.Dir); err != nil {
		t.Fatal(err)
	}
	if saved := strings.Count(string(must(os.ReadFile(filepath.Join(r.Folder, "transfers.jsonl")))), `"transfer"`); saved != sum.Transfers+sum.Repeats {
		t.Errorf("the history has %d transfers", saved)
	}
}
