package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"instep/internal/front/diag"
	"instep/internal/ops/cluster"
)

type setCmd struct {
	Assignments []string `arg:"" name:"key=value" help:"The keys are memory_mib, disk_mib, retain_mib, strict_writes, prefer_zone, old_disks, repair_after, eager_copies, no_check and no_copy. 0 and false are the defaults, or for prefer_zone, old_disks and repair_after nothing."`
	folderFlag
	Timeout        time.Duration `default:"2m" help:"How long each round of restarts may take."`
	DepartedErased bool          `help:"For old_disks: vouch that no removed or replaced machine still has its cluster folder."`
}

func (c *setCmd) Run(ctx context.Context, out *Output) error {
	f, err := cluster.OpenCurrent(ctx, c.Dir)
	if err != nil {
		return err
	}
	restarted, err := f.Set(ctx, c.Assignments, c.Timeout, out.Progress)
	done := fmt.Sprintf("has the settings. Restarted %s for them.", diag.Count(restarted, "process"))
	switch result := excuse(err, "set", "Every host that answers "+done, "will take them on returning"); {
	case result != nil:
		return out.Result(result)
	case errors.Is(err, cluster.ErrUnconfirmed):
		return errors.Join(out.Result(notice{"incomplete", fmt.Sprintf("%v\n%s", err, whenAllAnswer)}), Incomplete)
	case errors.Is(err, cluster.ErrNotInForce):
		return errors.Join(out.Result(notice{"incomplete", err.Error()}), Incomplete)
	case err != nil:
		return err
	}
	if err := f.RequireDepartedErased(c.Assignments); err != nil && !c.DepartedErased {
		return out.clusterError(err)
	}
	return out.Result(notice{"set", "Every host " + done})
}
