package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
	"instep/internal/trace/watch"
)

const (
	// checkerPatience is how long checkers get to catch up before they hand their shares over.
	checkerPatience = 15 * time.Second
	// copiesPause is the time between two looks at their copies.
	copiesPause = 200 * time.Millisecond
)

// settlement is what ends with a hand-over of the checking.
type settlement struct {
	arrived   []int    // the pending hosts
	forgotten []string // the machines that leave the cluster
}

// isOvertaken reports whether another command has begun a move, or has settled these.
func (s settlement) isOvertaken(c *deploy.Cluster) bool {
	return !slices.Equal(c.Pending(), s.arrived) || len(s.arrived) == 0 && c.IsResizing()
}

// reassignChecks gives the shares to the machines that now hold nodes, and makes a settlement.
func (r *resize) reassignChecks(ctx context.Context, s settlement) error {
	reassign := s.reassigning(nil)
	if next, err := reassign(r.Cluster); err != nil || len(r.ShareRows)+len(s.arrived) == 0 || !r.LacksMovesOf(next.Roster()) {
		return err
	}
	r.Progress("handing the checking over")
	if !r.awaitCheckers(ctx) {
		if err := r.handCopiesOver(ctx, s); err != nil {
			return err
		}
	}
	defer r.spread(ctx)
	return r.revise(ctx, reassign)
}

// reassigning is that change. staying has, by share, the former checkers that are to come after its new ones.
// The settlement then waits for a further change.
func (s settlement) reassigning(staying map[int][]string) func(*deploy.Cluster) (*deploy.Cluster, error) {
	return func(c *deploy.Cluster) (*deploy.Cluster, error) {
		if s.isOvertaken(c) {
			return c, nil
		}
		shares := verdict.Reassign(c)
		for id, names := range staying {
			for _, name := range names {
				if len(c.HostsOf(name)) > 0 && !slices.Contains(shares[id].Checkers, name) {
					shares[id].Checkers = append(shares[id].Checkers, name)
				}
			}
		}
		reassigned := *c
		reassigned.ShareRows = verdict.Rows(shares)
		if len(staying) > 0 {
			return reassigned.Revised(func(*deploy.Roster) {})
		}
		return reassigned.Settle(slices.DeleteFunc(slices.Clone(s.forgotten), func(name string) bool {
			return slices.ContainsFunc(c.Nodes, func(n deploy.Node) bool { return n.Goal == name })
		})...)
	}
}

// awaitCheckers reports whether they have judged the run so far.
func (r *resize) awaitCheckers(ctx context.Context) bool {
	if r.NoCheck {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, checkerPatience)
	defer cancel()
	result, err := watch.Await(ctx, r.Cluster, func(verdict.Summary) {})
	return err == nil && result.CountGaps(verify.Unfinished) == 0
}

// handCopiesOver has the new checkers take from the former ones what power cuts and lost disks took from the hosts' logs.
func (r *resize) handCopiesOver(ctx context.Context, s settlement) error {
	staying := r.keepersOfLostLogs(ctx, s.forgotten)
	if len(staying) == 0 {
		return ctx.Err()
	}
	if err := r.revise(ctx, s.reassigning(staying)); err != nil {
		return err
	}
	r.spread(ctx)
	ctx, cancel := context.WithTimeout(ctx, max(r.Timeout, checkerPatience))
	defer cancel()
	awaited := verdict.Reassign(r.Cluster)
	_, err := r.awaitInRound(ctx, func(*Status) (bool, error) {
		handover := watch.Handover{Cluster: r.Cluster, Client: r.admin}
		awaited = slices.DeleteFunc(awaited, func(share verdict.Share) bool { return staying[share.ID] == nil || handover.IsDone(ctx, share) })
		return len(awaited) == 0 || s.isOvertaken(r.Cluster), nil
	})
	if _, isLate := errors.AsType[*NotReady](err); isLate {
		return &Unfinished{"The nodes have moved, but the new checkers have yet to take the former ones' copies of lost logs.\nRun the same command again."}
	} else if errors.Is(err, errOvertaken) {
		return r.handCopiesOver(ctx, s)
	}
	return err
}

// keepersOfLostLogs lists, by share, the checkers that are to leave it and have such copies.
func (r *resize) keepersOfLostLogs(ctx context.Context, forgotten []string) map[int][]string {
	handover := watch.Handover{Cluster: r.Cluster, Client: r.admin}
	next := verdict.Reassign(r.Cluster)
	keepers := map[int][]string{}
	began := time.Now()
	for id, share := range verdict.Shares(r.Cluster) {
		for _, name := range share.Checkers {
			if slices.Contains(next[id].Checkers, name) || slices.Contains(forgotten, name) {
				continue
			}
			has, isFiled := handover.Bequest(ctx, share, name)
			for !isFiled && time.Since(began) < checkerPatience && machine.Sleep(ctx, copiesPause) == nil {
				_, isFiled = handover.Bequest(ctx, share, name)
			}
			if has {
				keepers[id] = append(keepers[id], name)
			}
		}
	}
	return keepers
}
