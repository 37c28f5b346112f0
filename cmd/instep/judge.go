package main

import (
	"context"
	"errors"
	"time"

	"instep/internal/ops/chaos"
)

// judgeKeys is how many keys the load that times the gaps has in each group, on average.
const judgeKeys = 200

// transfersFlag is what judge and chaos share.
type transfersFlag struct {
	Transfers bool `help:"Also move money between groups with FCALL transfer, and judge each reply and balance. These clients have the same --rate again."`
}

type judgeCmd struct {
	folderFlag
	targetFlag
	transfersFlag
	Duration time.Duration `default:"1m" help:"How long to use the cluster."`
	Seed     uint64        `placeholder:"N" help:"The seed of the commands (default: a fresh one)."`
	Clients  int           `default:"4" help:"Clients of each group, whose history is judged."`
	Rate     float64       `default:"6000" help:"Their commands a second, at most, over all groups."`
	LoadRate float64       `default:"12000" help:"Requests a second of the load that times each group's gaps."`
	Timeout  time.Duration `default:"300ms" help:"The silence after which that load tries another node."`
	Recovery time.Duration `default:"1m" help:"How long the final read waits for a group."`
}

func (c *judgeCmd) Run(ctx context.Context, out *Output) error {
	target, err := c.target(ctx, c.Dir)
	if err != nil {
		return err
	}
	j, err := chaos.Judge(ctx, chaos.Options{Target: target, Duration: c.Duration, Seed: freshSeed(c.Seed), Clients: c.Clients,
		Rate: c.Rate, LoadRate: c.LoadRate, LoadKeys: judgeKeys * target.Groups, Timeout: c.Timeout, Recovery: c.Recovery,
		Transfers: c.Transfers, Progress: out.Progress})
	if err != nil {
		return err
	}
	if err := errors.Join(j.Save(target.Dir), out.Result(j)); err != nil {
		return err
	}
	return clientVerdicts[j.Result]
}
