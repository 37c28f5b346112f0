package main

import (
	"context"
	"crypto/rand"
	"fmt"

	"instep/internal/cluster"
	"instep/runtime/deploy"
)

type planCmd struct {
	Design   string `arg:"" help:"A design's folder or .tla file."`
	Machines string `arg:"" help:"The file that names the machines."`
	deployFlags
}

func (c *planCmd) Run(ctx context.Context, out *Output) error {
	plan, err := deploy.LoadPlan(c.Machines)
	if err != nil {
		return err
	}
	if _, err := deploy.Load(c.Dir); err != nil && plan.Password == "" {
		plan.Password = rand.Text()
	}
	o, err := c.options(c.Design, plan, out)
	if err != nil {
		return err
	}
	f, err := cluster.Prepare(ctx, o)
	if err != nil {
		return out.clusterError(err)
	}
	return out.Result(notice{"planned", fmt.Sprintf("%d groups of %d in %d processes. The clients' password is in cluster.toml.\n"+
		"Copy %s to each machine, and run there, with --found only at the cluster's very first start:\n  bin/node run --dir . --machine NAME --found",
		f.Groups, f.Replicas, len(f.Hosts), f.Dir)})
}
