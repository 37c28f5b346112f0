package watch

import (
	"context"
	"slices"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/verdict"
)

// keep has the share's logs copied to this machine, if it is its turn to check them.
// Otherwise it copies the logs that the machines before it leave with too few keepers.
func (d *duty) keep(isTurn bool) (err error) {
	if err := d.refreshClient(); err != nil {
		return err
	}
	if d.keeper == nil {
		if d.keeper, err = mirror.OpenKeeper(d.Cluster, d.name, d.share, d.disk, d.log); err != nil {
			return err
		}
	}
	d.keeper.StandBy(!isTurn)
	if isTurn {
		d.keeper.Keep(d.share.Hosts, d.client)
		return nil
	}
	checking := 0
	if last, _ := verdict.Load(d.Cluster, d.share.ID); last != nil {
		checking = last.Rank
		d.keeper.Pin(last.Needed(), last.Until)
		d.keeper.Release(last.Pins)
	}
	var exposed []int
	if !d.NoCopy {
		exposed = exposedHosts(d.Cluster, d.share, checking, d.rank)
	}
	d.keeper.Keep(exposed, d.client)
	return nil
}

// exposedHosts lists the hosts for which the machine of a rank must be a keeper, given the rank of the last report.
// It counts on the machines from that rank on, up to itself. Those before that rank have been silent, and may still be.
func exposedHosts(c *deploy.Cluster, share verdict.Share, checking, rank int) []int {
	ahead := share.Checkers[min(checking, len(share.Checkers)):]
	if rank >= checking {
		ahead = share.Checkers[checking:rank]
	}
	return slices.DeleteFunc(slices.Clone(share.Hosts), func(host int) bool {
		own := c.Hosts[host].Machine
		keepers := slices.DeleteFunc(slices.Clone(ahead), func(name string) bool { return name == own })
		return own == share.Checkers[rank] || len(keepers) >= mirror.Keepers
	})
}

// awaitsOwnHost reports whether a host of the share, on this machine, has yet to answer since the checker started.
// If they failed together, only the next checker has the end of its log. So this one stays silent, and leaves it the turn.
func (d *duty) awaitsOwnHost() bool {
	return len(d.share.Checkers) > 1 && slices.ContainsFunc(d.share.Hosts, func(host int) bool {
		return d.Hosts[host].Machine == d.name && !d.keeper.HasHeard(host)
	})
}

func (d *duty) closeKeeper() {
	if d.keeper != nil {
		d.keeper.Close()
	}
}

// showLife tells the machines that would take over that this one keeps the share, in a cluster that is not checked.
func (d *duty) showLife(ctx context.Context) error {
	if d.name == "" {
		return nil
	}
	findings := verdict.Findings{Result: verdict.None, Until: time.Now()}
	return d.publish(ctx, verdict.Report{Share: d.share.ID, Machine: d.name, Rank: d.rank, Findings: findings})
}
