package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/front/diag"
	"instep/internal/ops/backup"
	"instep/internal/ops/cluster"
)

type trustCmd struct {
	Nodes []int `arg:"" name:"node" help:"Node ids, as status shows them."`
	folderFlag
	AcceptLoss bool `help:"Confirm that writes which these nodes' disks lack may be lost."`
}

func (c *trustCmd) Run(ctx context.Context, out *Output) error {
	f, err := cluster.OpenCurrent(ctx, c.Dir)
	if err == nil {
		for _, line := range f.CopiesLeftOut(ctx, c.Nodes) {
			out.Progress("warning: %s", line)
		}
	}
	if !c.AcceptLoss {
		return errors.New("a trusted node counts towards a majority as it is, so acknowledged writes that its disk lacks may be lost; confirm with --accept-loss")
	}
	var doubts func() []backup.Doubt
	if err == nil {
		doubts, err = c.watchMail(ctx, f, out)
	}
	if err == nil {
		err = f.Trust(ctx, c.Nodes)
	}
	if errors.Is(err, cluster.ErrUnconfirmed) {
		return errors.Join(out.Result(notice{"incomplete", err.Error()}), Incomplete)
	} else if err != nil {
		return out.clusterError(err)
	}
	return c.reportTrust(doubts(), out)
}

// routesTimeout is how long a group has to say what it has sent and run.
const routesTimeout = 5 * time.Second

// watchMail notes what the other groups know of their messages. Once the nodes have been trusted, its result lists the doubts.
func (c *trustCmd) watchMail(ctx context.Context, f *cluster.Folder, out *Output) (func() []backup.Doubt, error) {
	if f.Groups == 1 {
		return func() []backup.Doubt { return nil }, nil
	} else if !f.SendsMessages(ctx) {
		return func() []backup.Doubt { return c.lateDoubts(ctx, f, out) }, nil
	}
	options, _, err := (&transferFlags{c.folderFlag, routesTimeout}).options(ctx, out, false)
	if err != nil {
		return nil, err
	}
	trusted, others := c.groups(f)
	routes := backup.ReadRoutes(ctx, options, others, false)
	return func() []backup.Doubt {
		maps.Copy(routes, backup.ReadRoutes(ctx, options, trusted, true))
		return routes.Doubts(f.Groups, trusted)
	}, nil
}

// lateDoubts is for a cluster in which no node may have run before the order, as when all hosts are sealed.
// No other group could then be asked in time, so those are in doubt.
func (c *trustCmd) lateDoubts(ctx context.Context, f *cluster.Folder, out *Output) []backup.Doubt {
	if !f.SendsMessages(ctx) {
		return nil
	}
	trusted, _ := c.groups(f)
	var routes backup.Routes
	if options, _, err := (&transferFlags{c.folderFlag, routesTimeout}).options(ctx, out, false); err != nil {
		out.Progress("The groups cannot be asked what they have sent and run: %v", err)
	} else {
		routes = backup.ReadRoutes(ctx, options, trusted, true)
	}
	return routes.Doubts(f.Groups, trusted)
}

// groups gives those with a named node, and the rest.
func (c *trustCmd) groups(f *cluster.Folder) (trusted, others []int) {
	for g := range f.Groups {
		if slices.ContainsFunc(f.Group(g), func(n deploy.Node) bool { return slices.Contains(c.Nodes, n.ID) }) {
			trusted = append(trusted, g)
		} else {
			others = append(others, g)
		}
	}
	return trusted, others
}

// reportTrust gives exit code 3 if anything is in doubt.
func (c *trustCmd) reportTrust(doubts []backup.Doubt, out *Output) error {
	text := fmt.Sprintf("Trusted %s.", diag.Count(len(c.Nodes), "node"))
	if len(doubts) == 0 {
		return out.Result(notice{"trusted", text})
	}
	text += " Some messages between groups are in doubt, so reconcile those groups' data:"
	for _, d := range doubts {
		text += "\n    " + d.String()
	}
	text += "\nIn the store, open transfers end by themselves. Once all groups serve, \"instep backup --audit\" lists those that are half made."
	return errors.Join(out.Result(inDoubt{notice{"incomplete", text}, doubts}), Incomplete)
}

type inDoubt struct {
	notice
	Doubts []backup.Doubt `json:"doubts"`
}
