package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strings"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/placement"
	"instep/internal/ops/cluster"
)

type planCmd struct {
	Design   string `path:"" arg:"" help:"A design's folder or .tla file."`
	Machines string `path:"" arg:"" help:"The file that names the machines."`
	deployFlags
	archFlag
	Tool string `path:"" placeholder:"FILE" help:"This release of instep for the machines, if they cannot run this program."`
}

func (c *planCmd) Run(ctx context.Context, out *Output) error {
	plan, err := deploy.AsOperator(c.Machines, func() (deploy.Plan, error) { return deploy.LoadPlan(c.Machines) })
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
	if err := c.crossPlan(&o); err != nil {
		return err
	}
	o.Check = new(!plan.NoCheck)
	o.Copy = new(!plan.NoCopy)
	if !plan.StrictLibraries { // which is only for a new cluster
		o.StrictWrites = &plan.StrictWrites
	}
	f, err := cluster.Prepare(ctx, o)
	if err != nil {
		return out.clusterError(err)
	}
	warning := ""
	if zones := f.FatalZones(); len(zones) > 0 {
		warning = fmt.Sprintf("Some groups have half their nodes in one zone, and stop without it: %s. More zones, or an odd number of replicas, can prevent that.\n",
			strings.Join(zones, ", "))
	}
	if key, err := cluster.KeyFile(f.TLS.Authority); err == nil && f.TLS.Member.Cert != "" {
		warning += fmt.Sprintf("The authority's private key is kept in %s, and no machine needs it.\n", key)
	}
	return out.Result(notice{"planned", fmt.Sprintf("%d groups of %d in %d processes. The clients' password is in cluster.toml.\n%s%s",
		f.Groups, f.Replicas, len(f.Hosts), warning, afterPlan(f.Cluster))})
}

// crossPlan makes o fit machines of another kind than this one.
func (c *planCmd) crossPlan(o *cluster.Options) error {
	if !c.isForeign() && c.Tool == "" {
		return nil
	}
	if old, err := deploy.Load(c.Dir); err == nil && c.isForeign() && hostWithData(old) != nil {
		return fmt.Errorf("%s has a machine's data, so plan it on that machine, without --arch", c.Dir)
	}
	o.Build.Arch = c.Arch
	o.Tool = c.Tool
	return c.requireTool(c.Tool)
}

// hostWithData gives a host that has run in the folder, or nil.
func hostWithData(c *deploy.Cluster) *placement.Host {
	for _, h := range c.Hosts {
		if files, _ := os.ReadDir(c.DataDir(h.ID)); len(files) > 0 { // a host that has not run here has no folder
			return &h
		}
	}
	return nil
}

// afterPlan says what to do with a folder that has been planned.
func afterPlan(c *deploy.Cluster) string {
	if h := hostWithData(c); h != nil {
		return fmt.Sprintf("%s has the data of machine %s, so do not copy it to another. Run this command on each machine's own folder, "+
			"and start it there:\n  bin/node run --dir . --machine NAME", c.Dir, h.Machine)
	}
	return fmt.Sprintf("Copy %s to each machine, and run there, with --found only at the cluster's very first start:\n"+
		"  bin/node run --dir . --machine NAME --found", c.Dir)
}
