package main

import (
	"context"
	"errors"
	"time"

	"instep/internal/ops/cluster"
)

// upkeepTimeout bounds each wait of the commands that a machine's supervisor runs.
const upkeepTimeout = 10 * time.Minute

type catchUpCmd struct {
	folderFlag
	Machine string `required:"" help:"This machine's name."`
}

func (c *catchUpCmd) Run(ctx context.Context, out *Output) error {
	f, err := cluster.Open(c.Dir)
	if err != nil {
		return err
	} else if err := f.MakeMissedChanges(ctx, c.Machine, upkeepTimeout, out.Progress); err != nil {
		return out.clusterError(err)
	}
	return out.Result(notice{"ok", "The machine has the cluster's version and settings."})
}

type repairCmd struct {
	folderFlag
	Machine string   `required:"" help:"This machine's name."`
	Silent  []string `help:"The machines that it has not heard for repair_after."`
}

func (c *repairCmd) Run(ctx context.Context, out *Output) error {
	f, err := cluster.Open(c.Dir)
	if err != nil {
		return err
	}
	repaired, err := f.Repair(ctx, c.Machine, c.Silent, cluster.ResizeOptions{Timeout: upkeepTimeout, Progress: out.Progress})
	if err != nil {
		return out.resizeError(err)
	}
	return out.Result(repaired)
}

// whenAllAnswer is the advice of a command that needs every machine.
const whenAllAnswer = `Run the same command again when all machines answer. Bring a silent one back, or else use "instep resize --remove" or "instep replace".`

// noticeOfAbsence is the result of a command that has finished without some machines.
type noticeOfAbsence struct {
	notice
	Absent []string `json:"absent"`
}

// excuse gives the result of a command whose error only names absent machines, and says what becomes of those. Otherwise it gives nil.
func excuse(err error, result, done, sequel string) *noticeOfAbsence {
	absent, isAbsence := errors.AsType[*cluster.Absent](err)
	if !isAbsence {
		return nil
	}
	return &noticeOfAbsence{notice{result, done + "\n" + absent.Error() + ", and " + sequel + "."}, absent.Machines}
}
