package main

import (
	"context"
	"errors"
	"time"

	"instep/internal/ops/cluster"
)

type profileCmd struct {
	folderFlag
	Node    []int `help:"Sample only this node's process. It may be repeated." placeholder:"ID"`
	Seconds int   `help:"How long to sample." default:"5"`
}

func (c *profileCmd) Run(ctx context.Context, out *Output) error {
	if c.Seconds < 1 || c.Seconds > 3600 {
		return errors.New("--seconds must be from 1 to 3600")
	}
	f, err := cluster.Open(c.Dir)
	if err != nil {
		return err
	}
	p, err := f.Profile(ctx, c.Node, time.Duration(c.Seconds)*time.Second)
	if err != nil {
		return err
	}
	return out.Result(p)
}

func (*profileCmd) Help() string {
	return `A line's time includes the containers and the encoding that it calls. Put the cluster under load first.

	instep profile --dir D --seconds 10`
}
