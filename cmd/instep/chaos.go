package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"instep/internal/ops/chaos"
)

type chaosCmd struct {
	Dir string `path:"" required:"" placeholder:"D" help:"The folder of a running cluster. Its hosts' disks will be wiped and damaged, a minority at a time."`
	targetFlag
	transfersFlag
	Duration time.Duration `default:"1m" help:"How long to go on starting faults."`
	Faults   []string      `placeholder:"NAME" help:"Of kill, stop, pause, reboot, wipe, restore, flip, isolate, mute, deafen, fray, kill-group and reboot-group (default: those that the design's checks allow)."`
	Seed     uint64        `placeholder:"N" help:"The seed of the faults and commands (default: a fresh one)."`
	Clients  int           `default:"24" help:"Clients whose history is judged."`
	Rate     float64       `default:"2000" help:"Their commands a second, at most."`
	LoadRate float64       `default:"20000" help:"Requests a second of the load that runs beside them, if the design has GET and SET."`
	LoadKeys int           `default:"100000" help:"The keys of that load."`
	Timeout  time.Duration `default:"300ms" help:"The silence after which the load tries another node."`
	Recovery time.Duration `default:"1m" help:"How long the cluster may take to be well again after a fault."`
}

func (c *chaosCmd) Run(ctx context.Context, out *Output) error {
	target, err := c.target(ctx, c.Dir)
	if err != nil {
		return err
	}
	report, err := chaos.Run(ctx, chaos.Options{Target: target, Duration: c.Duration, Faults: c.Faults, Seed: freshSeed(c.Seed), Clients: c.Clients,
		Rate: c.Rate, LoadRate: c.LoadRate, LoadKeys: c.LoadKeys, Timeout: c.Timeout, Recovery: c.Recovery,
		Transfers: c.Transfers, Progress: out.Progress})
	if err != nil {
		return err
	}
	lost := cmp.Or(strings.ReplaceAll(strings.Trim(fmt.Sprint(report.Lost), "[]"), " ", ","), "-1")
	report.Verify = fmt.Sprintf("instep verify --dir %s --lost=%s", shellWord(target.Dir), lost)
	if err := errors.Join(report.Save(target.Dir), out.Result(report)); err != nil {
		return err
	}
	return clientVerdicts[report.Result]
}
