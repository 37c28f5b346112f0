package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/process/deploy"
)

// This file tests the disks of stores with one replica.

func connectAlone(t *testing.T, f *Folder) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{f.Nodes[0].Client}, Password: f.Password, ReadTimeout: time.Minute})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestALoneReplicaRefusesADiskThatHasLostData(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 1})
	p, data := purse{f, t, 0}, f.DataDir(0)
	old, whole := t.TempDir(), filepath.Join(t.TempDir(), "whole")
	kill(t, f, 0)
	noError(t, os.CopyFS(old, os.DirFS(data)))
	must(Up(t.Context(), Options{Dir: f.Dir}))
	client := connectAlone(t, f)
	expect(t, client, "set k acknowledged", "OK")
	for range 300 { // so that no shadow has the first write
		expect(t, client, "set other value", "OK")
	}
	kill(t, f, 0)
	must(f.Down(t.Context()))
	noError(t, os.Rename(data, whole))

	p.requireRefusal("data is missing")
	succeed(t, os.RemoveAll(data), os.CopyFS(data, os.DirFS(old)))
	p.requireRefusal("older than")
	succeed(t, os.RemoveAll(data), os.CopyFS(data, os.DirFS(whole)))
	for _, name := range must(filepath.Glob(filepath.Join(data, "0*"))) {
		noError(t, os.WriteFile(name, bytes.ReplaceAll(must(os.ReadFile(name)), []byte("acknowledged"), []byte("Acknowledged")), 0o600))
	}
	p.requireRefusal("damaged")

	succeed(t, os.RemoveAll(data), os.Rename(whole, data))
	must(Up(t.Context(), Options{Dir: f.Dir}))
	expect(t, connectAlone(t, f), "get k", "acknowledged")
}

func TestALoneReplicaThatHasGoneBackServesOnlyInANewIncarnation(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 1})
	bringBack := purse{f, t, 0}.killedDisk()
	expect(t, connectAlone(t, f), "set k lost", "OK")
	bringBack()
	noError(t, f.AcceptLoss(0))
	for range 2 { // a restart does not end the wait
		must(f.Down(t.Context()))
		noError(t, f.Start(0))
		eventually(t, "it asked for trust", func() bool {
			n := f.Status(t.Context()).Nodes[0]
			if n.Serving {
				t.Fatal("it serves")
			}
			return n.Unsure && strings.Contains(n.Problem, "instep trust")
		})
	}
	noError(t, f.Trust(t.Context(), []int{0}))
	must(f.Down(t.Context()))
	must(Up(t.Context(), Options{Dir: f.Dir}))
	expect(t, connectAlone(t, f), "exists k", "0")
	eventually(t, "it had an incarnation", func() bool { return len(f.Status(t.Context()).Nodes[0].era().lineage) == 1 })
}
