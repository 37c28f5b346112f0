package main

import (
	"context"

	"instep/internal/ops/cluster"
)

type statusCmd struct {
	folderFlag
	All bool `help:"List every node. Without it, a cluster of over 50 lists only what is wrong."`
}

func (c *statusCmd) Run(ctx context.Context, out *Output) error {
	f, err := cluster.Open(c.Dir)
	if err == nil {
		err = f.TryFollowMoves(ctx)
	}
	if err != nil {
		return err
	}
	s := f.WithVerdict(ctx, f.Status(ctx))
	s.ListsAll = c.All
	if err := out.Result(s); err != nil || s.Serving == s.Groups {
		return err
	}
	return Incomplete
}
