package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"instep/internal/ops/cluster"
)

type reclaimCmd struct {
	folderFlag
	Host       int           `required:"" placeholder:"ID" help:"The host that is being rebuilt, as status names it."`
	AcceptLoss bool          `help:"Confirm that writes from after the removed machine fell silent may be lost."`
	Timeout    time.Duration `default:"10m" help:"How long the copy may take."`
}

func (*reclaimCmd) Help() string {
	return `It is for a group that has lost its other disks during a repair. Start the removed machine first, and run "instep trust" afterwards. See docs/resizing.md.

	instep reclaim --dir D --host 4 --accept-loss`
}

func (c *reclaimCmd) Run(ctx context.Context, out *Output) error {
	if !c.AcceptLoss {
		return errors.New("the copy lacks the writes from after its machine fell silent, and could open a group without them; confirm with --accept-loss")
	}
	f, err := cluster.OpenCurrent(ctx, c.Dir)
	if err == nil {
		err = f.Reclaim(ctx, c.Host, c.Timeout)
	}
	if err != nil {
		return out.resizeError(err)
	}
	return out.Result(notice{"reclaimed", fmt.Sprintf("Host %d runs on the copy. If one of its groups still does not serve, name its node in \"instep trust\".", c.Host)})
}
