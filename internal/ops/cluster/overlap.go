package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// A restore can bring alarms and messages that the design no longer makes, after an upgrade has seen that none is left.
// So each leaves its sign first, and then looks for the other's. The upgrade begins on most hosts of group 0, and then
// reads the data, which fails once a restore has claimed it. The restore claims the groups, and then asks most hosts of
// group 0 whether an upgrade has begun. At least one of the two sees the other, from whichever folders they run.

// holdRestoresOff begins the upgrade, and then makes sure that the data still passes its last landing.
func (r *roller) holdRestoresOff(ctx context.Context) error {
	r.progress("holding restores off")
	if err := r.begin(); err != nil {
		return err
	} else if err := r.beginOnMost(ctx); err != nil {
		return err
	}
	r.progress("looking again, to see whether a restore has come meanwhile")
	defer r.restartClocks()
	return r.requireNothingBeyond(ctx, r.landings[len(r.landings)-1].Abilities)
}

// beginOnMost returns once most hosts of group 0 know of the upgrade.
func (r *roller) beginOnMost(ctx context.Context) error {
	if r.Local() {
		return nil // they share the tool's folder
	}
	r.advanced = time.Now()
	_, err := r.await(ctx, func(s *Status) (bool, error) {
		err := r.prepareMachines(ctx, s)
		isDone := r.holdsForMost(func(host int) bool { return r.prepared[r.Hosts[host].Machine] })
		if err == nil && !isDone && time.Since(r.advanced) > r.Timeout {
			err = r.stalled(ctx, "too few machines have taken the new version; "+s.summary())
		}
		return isDone, err
	})
	if ctx.Err() != nil {
		return r.unfinished("it was interrupted")
	}
	return err
}

// holdsForMost reports whether something is true of the hosts of most nodes of group 0.
func (f *Folder) holdsForMost(holds func(host int) bool) bool {
	nodes := f.Group(0)
	return 2*len(slices.DeleteFunc(slices.Clone(nodes), func(n deploy.Node) bool { return !holds(n.Host) })) > len(nodes)
}

// beginRolling is begin, with holdRestoresOff if that is needed. A lowered level holds them off by itself, and so does a full stop that has begun.
func (r *roller) beginRolling(ctx context.Context, s *Status) error {
	if len(r.landings) == 0 || r.lowersLevel() || s.isStopped() {
		return r.begin()
	}
	err := r.holdRestoresOff(ctx)
	_, isUnfinished := errors.AsType[*Unfinished](err)
	if from, _ := r.versions().UnderWay(); err != nil && !isUnfinished && from != "" {
		return fmt.Errorf("%w\nUndo the change with: %s", err, r.undoCommand())
	}
	return err
}

// downWithoutRestores stops a cluster on this machine, if its data still passes. It leaves no upgrade under way that was not before.
func (r *roller) downWithoutRestores(ctx context.Context) error {
	return r.withToolLock(func() error {
		from, _ := r.versions().UnderWay()
		var err error
		if from == "" { // or else the first look has come after the beginning
			err = r.holdRestoresOff(ctx)
		}
		if err == nil {
			_, err = r.Down(ctx)
		}
		if from == "" {
			err = errors.Join(err, r.versions().Abandon())
		}
		return err
	})
}

// hasUpgradeBegun is a restore's side of that. It waits until most hosts of group 0 have answered.
func (f *Folder) hasUpgradeBegun(ctx context.Context) (hasBegun bool, err error) {
	var hosts []int
	for _, n := range f.Group(0) {
		hosts = append(hosts, n.Host)
	}
	errBegun := errors.New("an upgrade has begun")
	_, err = f.await(ctx, func(*Status) (bool, error) {
		failed := admin.Each(hosts, func(host int) error {
			ctx, cancel := context.WithTimeout(ctx, admin.AskTimeout)
			defer cancel()
			has, err := f.admin.Versions(ctx, host)
			if err == nil && has.UnderWay {
				return errBegun
			}
			return err
		})
		hasBegun = slices.ContainsFunc(hosts, func(host int) bool { return errors.Is(failed[host], errBegun) })
		return hasBegun || f.holdsForMost(func(host int) bool { return failed[host] == nil }), nil
	})
	return hasBegun, err
}

// noteRestoredShapes is noteShapes between upgrades. One that runs from this folder has the lock from before it reads the shapes.
func (f *Folder) noteRestoredShapes(shapes map[string]string) error {
	const refusal = "the file has rows of a table that the design lacks, so an upgrade or other change of the cluster must be finished or reversed first"
	lock, err := machine.Lock(f.Dir, "tool")
	if err != nil {
		return &Unfinished{refusal + ": " + err.Error()}
	}
	defer lock.Release()
	if from, _ := f.versions().UnderWay(); from != "" {
		return &Unfinished{refusal}
	}
	return f.noteShapes(shapes)
}
