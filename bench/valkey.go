package main

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"instep/internal/engine/process/deploy"
)

const hashSlots = 16384

// startValkey starts a Valkey or Redis cluster with no replicas and no disk: one primary on each of the
// servers' cores, or one in all for a case of one group.
func (t *trial) startValkey(ctx context.Context) error {
	first, _, _ := coreRange(t.ServerCores)
	primaries := min(t.serverCores, t.groups)
	t.servers.cluster = &deploy.Cluster{}
	for i := range primaries {
		port := strconv.Itoa(t.firstPort + i)
		bus := strconv.Itoa(t.firstPort + primaries + i)
		args := []string{"-c", strconv.Itoa(first + i), t.Valkey, "--bind", "127.0.0.1", "--port", port, "--save", "", "--appendonly", "no",
			"--cluster-enabled", "yes", "--cluster-port", bus, "--cluster-config-file", "nodes-" + port + ".conf", "--cluster-announce-ip", "127.0.0.1"}
		if err := t.spawn("taskset", append(args, t.system.flags...)...); err != nil {
			return err
		}
		t.servers.cluster.Nodes = append(t.servers.cluster.Nodes, deploy.Node{Client: net.JoinHostPort("127.0.0.1", port)})
	}
	if err := t.awaitListeners(ctx); err != nil {
		return err
	}
	var clients []*goredis.Client
	for i, n := range t.servers.cluster.Nodes {
		client := goredis.NewClient(&goredis.Options{Addr: n.Client})
		defer func() { _ = client.Close() }()
		clients = append(clients, client)
		if err := client.ClusterAddSlotsRange(ctx, i*hashSlots/primaries, (i+1)*hashSlots/primaries-1).Err(); err != nil {
			return err
		}
		if err := client.Do(ctx, "CLUSTER", "MEET", "127.0.0.1", t.firstPort, t.firstPort+primaries).Err(); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(startTime)
	for _, client := range clients {
		for !strings.Contains(client.ClusterInfo(ctx).Val(), "cluster_state:ok") {
			time.Sleep(50 * time.Millisecond)
			if ctx.Err() != nil || time.Now().After(deadline) {
				return fmt.Errorf("the cluster of %s did not form", t.Valkey)
			}
		}
	}
	return nil
}
