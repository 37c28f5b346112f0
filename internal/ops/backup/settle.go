package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"instep/internal/engine/process/machine"
)

// awaitRest waits until the messages that the file's have sent, and all that follow from those, have run.
// Clients may keep sending others, so it reports whether there was such a moment within its patience.
//
// The groups are not asked at one moment. But their counts only grow, so two equal rounds show one between them.
func (r *restorer) awaitRest(ctx context.Context) (bool, error) {
	var before []map[int]route
	for deadline := time.Now().Add(r.groups[0].Patience); time.Now().Before(deadline); {
		now := make([]map[int]route, len(r.groups))
		err := each(ctx, r.groups, atOnce, func(ctx context.Context, g *group) (err error) {
			now[g.id], err = g.routes(ctx, false)
			return err
		})
		if _, rejected := errors.AsType[rejection](err); rejected {
			return false, nil // a design need not declare its routes
		} else if err != nil {
			return false, err
		} else if haveAllRun(now) && slices.EqualFunc(before, now, maps.Equal) {
			return true, nil
		} else if err := machine.Sleep(ctx, retryPause); err != nil {
			return false, err
		}
		before = now
	}
	return false, nil
}

func haveAllRun(groups []map[int]route) bool {
	for from, routes := range groups {
		for to, route := range routes {
			if to < len(groups) && groups[to][from].heard < route.last {
				return false
			}
		}
	}
	return true
}
