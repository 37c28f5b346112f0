package main

import (
	"context"

	"instep/internal/cluster"
)

type statusCmd struct{ folderFlag }

func (c *statusCmd) Run(ctx context.Context, out *Output) error {
	f, err := cluster.Open(c.Dir)
	if err != nil {
		return err
	}
	return out.Result(f.Status(ctx))
}
