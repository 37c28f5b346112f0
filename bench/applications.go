package main

import (
	"context"

	"github.com/redis/rueidis"

	"instep/internal/ops/load"
)

// application is a program with one rueidis client, which pipelines by itself whatever its callers ask at the same time.
type application struct{ rueidis.Client }

func (a application) Get(ctx context.Context, key string) ([]byte, error) {
	value, err := a.Do(ctx, a.B().Get().Key(key).Build()).AsBytes()
	if rueidis.IsRedisNil(err) {
		return nil, nil
	}
	return value, err
}

func (a application) Set(ctx context.Context, key, value string) error {
	return a.Do(ctx, a.B().Set().Key(key).Value(value).Build()).Error()
}

// startApplications gives each application the address of one node. Their clients have the default
// settings, but for the cache that the store refuses, and for buffers small enough for 12,000 connections.
func (t *trial) startApplications() error {
	nodes := t.servers.cluster.Nodes
	for i := len(t.applications); i < t.shape.Connections; i++ {
		client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{nodes[i%len(nodes)].Client}, DisableCache: true,
			ReadBufferEachConn: 32 << 10, WriteBufferEachConn: 32 << 10, RingScaleEachConn: 8})
		if err != nil {
			return err
		}
		t.applications = append(t.applications, application{client})
	}
	return nil
}

// runLoad offers a load through the case's clients.
func (t *trial) runLoad(ctx context.Context, shape load.Shape) (*load.Report, error) {
	if !t.stock {
		return t.generator.Run(ctx, shape)
	}
	var clients []load.Client
	for _, a := range t.applications {
		clients = append(clients, a)
	}
	// A context that can end would make rueidis watch it for each request.
	return t.generator.RunThrough(context.WithoutCancel(ctx), clients, shape)
}
