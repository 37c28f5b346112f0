package main

import (
	"context"
	"fmt"

	"instep/internal/front/diag"
	"instep/internal/ops/cluster"
	"instep/internal/trace/watch"
)

type acknowledgeCmd struct{ folderFlag }

func (*acknowledgeCmd) Help() string {
	return `It clears the alert, and the checker goes on from each node's last checkpoint. What it skips is a gap, and the evidence stays.
Correct the cause first, and restart or upgrade the hosts, so that they have checkpoints after the bad event. See docs/recording.md.

	instep acknowledge --dir D`
}

func (c *acknowledgeCmd) Run(ctx context.Context, out *Output) error {
	f, err := cluster.OpenCurrent(ctx, c.Dir)
	if err != nil {
		return err
	}
	failures, err := watch.Acknowledge(ctx, f.Cluster)
	if err != nil {
		return err
	}
	return out.Result(notice{"ok", fmt.Sprintf("Acknowledged %s.", diag.Count(failures, "failure"))})
}
