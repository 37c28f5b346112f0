package main

import (
	"context"
	"errors"
	"fmt"

	"instep/internal/front/diag"
	"instep/internal/ops/cluster"
)

type downCmd struct{ folderFlag }

func (c *downCmd) Run(ctx context.Context, out *Output) error {
	f, err := cluster.Open(c.Dir)
	if err != nil {
		return err
	}
	stopped, err := f.Down(ctx)
	if err != nil {
		return out.clusterError(err)
	}
	said := fmt.Sprintf("Stopped %s on this machine.", diag.Count(stopped, "process"))
	if err := f.RequireDown(ctx); err != nil {
		return errors.Join(out.Result(notice{"incomplete", said + " " + err.Error()}), Incomplete)
	}
	return out.Result(notice{"down", said})
}
