package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/known"
	"instep/runtime/node"
)

// awaitLevel waits until the only group serves, and all its nodes are well and have applied the same entries.
func awaitLevel(t *testing.T, f *Folder) {
	t.Helper()
	eventually(t, "all nodes were level", func() bool {
		s := f.Status(t.Context())
		return s.Serving == 1 && !slices.ContainsFunc(s.Nodes, func(n Node) bool { return !n.Well() || n.Lag > 0 })
	})
}

// loseDisk kills a follower of the only group, removes its data, and gives its number.
func loseDisk(t *testing.T, f *Folder) int {
	nodes := f.Status(t.Context()).Nodes
	id := 2
	if nodes[id].Serving {
		id = 1
	}
	succeed(t, syscall.Kill(nodes[id].Pid, syscall.SIGKILL))
	eventually(t, "the follower was gone", func() bool { return f.Status(t.Context()).Nodes[id].Pid == 0 })
	succeed(t, os.RemoveAll(f.DataDir(id)))
	return id
}

func TestASnapshotEndsUnderWritesThatChangeNothing(t *testing.T) {
	const keys = 16
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3, NoCheck: true, NoCopy: true, RetainMiB: 64})
	client := connect(t, f)
	for i := range keys {
		succeed(t, client.Set(t.Context(), fmt.Sprint(i), strings.Repeat("x", 1000000), 0).Err())
	}
	id := loseDisk(t, f)
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	write := func() {
		_, _ = client.Pipelined(ctx, func(p redis.Pipeliner) error { // each INCR fails
			for i := range 500 {
				p.SetNX(ctx, fmt.Sprint(i%keys), "y", 0)
				p.Incr(ctx, fmt.Sprint(i%keys))
			}
			return nil
		})
	}
	for range 2 {
		writers.Go(func() {
			for ctx.Err() == nil {
				write()
			}
		})
	}
	succeed(t, f.Start(id))
	eventually(t, "the follower caught up", func() bool { return f.Status(t.Context()).Nodes[id].Well() })
}

func TestASnapshotWaitsForRoom(t *testing.T) {
	const keys = 1000
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3, NoCheck: true, NoCopy: true, RetainMiB: 64})
	client := connect(t, f)
	for i := range keys {
		succeed(t, client.Set(t.Context(), fmt.Sprint(i), strings.Repeat("x", 150000), 0).Err())
	}
	id := loseDisk(t, f)
	f.MemoryMiB = deploy.MinMemoryMiB
	succeed(t, f.Save(), f.Start(id))
	follower := func() Node { return f.Status(t.Context()).Nodes[id] }
	eventually(t, "its memory was full", func() bool {
		return fmt.Sprint(follower().Vars["pressure"]) == fmt.Sprint(int(node.MemoryFull))
	})
	for i := 10; i < keys; i++ {
		succeed(t, client.Del(t.Context(), fmt.Sprint(i)).Err())
	}
	awaitLevel(t, f)
	_, after, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", follower().Pid)))), "VmHWM:")
	var peakKiB int64
	must(fmt.Sscan(after, &peakKiB))
	if peakKiB>>10 > f.MemoryMiB {
		t.Errorf("with a budget of %d MiB, it took %d", f.MemoryMiB, peakKiB>>10)
	}
}

func TestRequestIDsLeaveRoomForData(t *testing.T) {
	const groups = 8
	f, _ := store(t, deploy.Plan{Groups: groups, Replicas: 1, Layout: deploy.HostLayout, Hosts: 1,
		NoCheck: true, NoCopy: true, RetainMiB: 64, MemoryMiB: deploy.MinMemoryMiB})
	client := connect(t, f)
	ctx := t.Context()
	isFull := func(err error) bool { return err != nil && strings.HasPrefix(err.Error(), "OOM") }
	var wrong error
	for batch := 0; batch < groups*60 && wrong == nil; batch++ {
		key := fmt.Sprint(batch)
		ticket := must(client.Do(ctx, "ticket", key).Result())
		_, _ = client.Pipelined(ctx, func(p redis.Pipeliner) error { // some are refused
			for i := range 1000 {
				p.Do(ctx, "once", key, ticket, fmt.Sprintf("%016d%016d", batch, i), "del", key)
			}
			return nil
		})
		if isFull(client.Set(ctx, key, "", 0).Err()) {
			wrong = errors.New("a store without keys answers OOM")
		}
		succeed(t, client.Del(ctx, key).Err())
	}
	known.Issue(t, "once-ids-fill-memory-for-good", wrong)
}
