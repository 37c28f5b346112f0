package main

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/ops/cluster"
)

type tokenCmd struct {
	folderFlag
	Valid time.Duration `default:"1h" help:"How long machines may join with it."`
}

func (c *tokenCmd) Run(ctx context.Context, out *Output) error {
	if c.Valid <= 0 {
		return errors.New("--valid must be more than 0s")
	}
	f, err := cluster.OpenCurrent(ctx, c.Dir)
	if err != nil {
		return err
	}
	invitation, err := f.Invite(ctx, c.Valid)
	if err != nil {
		return out.resizeError(err)
	}
	return out.Result(invitation)
}

type joinCmd struct {
	Cluster  string `arg:"" name:"address" help:"The address that came with the token."`
	Token    string `required:"" env:"INSTEP_TOKEN" help:"What the command token gave."`
	Dir      string `required:"" path:"" placeholder:"NEW" help:"This machine's folder."`
	Machine  string `required:"" placeholder:"NAME" help:"This machine's name."`
	Address  string `required:"" placeholder:"A" help:"The IP address or host name by which others reach it."`
	Zone     string `help:"Its zone, if the cluster has zones."`
	Port     uint16 `help:"Its first port. The default is that of the cluster's first machine."`
	Announce string `placeholder:"A" help:"The IP address or host name that clients are given, if another."`
}

func (c *joinCmd) Run(ctx context.Context, out *Output) error {
	m := deploy.Machine{Name: c.Machine, Address: c.Address, Zone: c.Zone, Port: int(c.Port), Announce: c.Announce}
	f, err := cluster.Join(ctx, c.Cluster, c.Token, c.Dir, m)
	said := "Machine " + c.Machine + " is in the cluster."
	if errors.Is(err, cluster.ErrUnvouched) {
		said = "Machine " + c.Machine + " has joined before, and starts. No other answers, so it will stop if it has been removed since."
	} else if err != nil {
		return out.resizeError(err)
	}
	if err := out.Result(notice{"joined", said}); err != nil || ctx.Err() != nil {
		return err
	}
	return syscall.Exec(f.Binary(), []string{f.Binary(), "run", "--dir", f.Dir, "--machine", c.Machine}, os.Environ())
}

type resizeCmd struct {
	folderFlag
	Add     []string      `placeholder:"NAME" help:"Spares that are to get a share of the nodes."`
	Remove  []string      `placeholder:"NAME" help:"Machines that are to be emptied."`
	Timeout time.Duration `default:"10m" help:"How long each round may take."`
}

func (c *resizeCmd) Run(ctx context.Context, out *Output) error {
	f, err := cluster.OpenCurrent(ctx, c.Dir)
	if err != nil {
		return err
	}
	resized, err := f.Resize(ctx, cluster.ResizeOptions{Added: c.Add, Removed: c.Remove, Timeout: c.Timeout, Progress: out.Progress})
	if err != nil {
		return out.resizeError(err)
	}
	return out.Result(resized)
}

// resizeError is clusterError for a command that may be run again wherever it has ended.
func (o *Output) resizeError(err error) error {
	if errors.Is(err, context.Canceled) {
		err = &cluster.Unfinished{Reason: "Interrupted. Run the same command again."}
	} else if errors.Is(err, cluster.ErrUnconfirmed) || errors.Is(err, context.DeadlineExceeded) {
		err = &cluster.Unfinished{Reason: err.Error() + "\nRun the same command again."}
	}
	return o.clusterError(err)
}
