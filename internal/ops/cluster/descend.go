package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"instep/internal/compile/build"
	"instep/internal/engine/process/machine"
	"instep/internal/ops/backup"
)

// A level holds new requests back, but not the alarms, messages and deadlines that earlier ones have left. So before any
// host goes back, the tool lowers the level in stages, and reads the data before each and after it. The first look spares
// clients a change that would be refused. The second decides, since nothing can then add what the stage has given up.
// All replicas still run one version meanwhile, so they agree, and to raise the level again undoes it all.

// drainTime is how long messages get to arrive before the level gives up their op.
const drainTime = 10 * time.Second

// landing is a level at which groups can take less than before.
type landing struct {
	level int64
	above int64 // the lowest at which they can take as much as before
	backup.Abilities
}

// landingsBetween lists those on the way from one version to another, the highest first.
func landingsBetween(source, target *version) ([]landing, error) {
	if source == target || !source.IsOnLibrary() {
		return nil, nil
	}
	before, sourceErr := source.abilities()
	after, targetErr := target.abilities()
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return nil, err
	}
	return landingsOf(before, after), requireNoMaker(source, target, before, after)
}

// landingsOf takes both versions' abilities by level. Each edition of the library counts the added commands anew,
// so a level between two editions may have fewer of them than both, or more. Those are passed over.
func landingsOf(before, after []backup.Abilities) (landings []landing) {
	highest, lowest := int64(len(before)-1), int64(min(len(before), len(after))-1)
	left := before[highest]
	for level := highest - 1; level >= lowest; level-- {
		if !before[level].Covers(left) && before[level].Covers(before[lowest]) {
			left = before[level]
			landings = append(landings, landing{level, level + 1, left})
		}
	}
	// The last is the target itself, which may also lack an op that no level stands for.
	if last := after[len(after)-1]; !last.Covers(before[highest]) {
		if len(landings) == 0 {
			landings = []landing{{above: lowest}}
		}
		final := &landings[len(landings)-1]
		final.level, final.Abilities = lowest, last
	}
	return landings
}

// descend takes all groups through some landings. If that fails, they use the source's level again.
func (r *roller) descend(ctx context.Context, landings []landing) error {
	for _, l := range landings {
		var err error
		for _, level := range slices.Compact([]int64{l.above, l.level}) {
			if err == nil {
				err = r.lowerTo(ctx, level)
			}
			if err == nil {
				err = r.requireNothingBeyond(ctx, l.Abilities)
			}
		}
		if ctx.Err() != nil {
			err = r.unfinished("it was interrupted")
		}
		if err != nil {
			return errors.Join(err, r.reopen(ctx))
		}
		r.restartClocks()
	}
	return nil
}

// restartClocks is for the end of a look at the data, during which nobody was asked.
func (r *roller) restartClocks() {
	r.advanced = time.Now()
	for host := range r.heard {
		r.heard[host] = r.advanced
	}
}

// lowerTo returns once all groups serve, and use no more than a level.
func (r *roller) lowerTo(ctx context.Context, level int64) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	clear(r.limited)
	_, err := r.await(ctx, func(s *Status) (bool, error) {
		isHigher := slices.ContainsFunc(s.Nodes, func(n Node) bool { return isAbove(n, level) })
		return len(r.limitLevels(ctx, s, level)) == 0 && !isHigher && s.isUp(), r.reviveHosts()
	})
	if late, isLate := errors.AsType[*NotReady](err); isLate {
		return r.stalled(ctx, "not all groups have taken the level that it needs; "+late.Last.summary())
	}
	return err
}

// requireNothingBeyond refuses if the cluster has data that needs more. It waits a little for messages.
func (r *roller) requireNothingBeyond(ctx context.Context, a backup.Abilities) error {
	report, err := r.AnyReport(ctx)
	if err != nil {
		return err
	} else if report.Backup == nil {
		return errors.New("the cluster's design declares no backup, so its alarms and messages cannot be read")
	}
	r.progress("reading the data, to see whether any needs what the design lacks")
	o := backup.Options{Cluster: r.Cluster, Port: report.Backup.Port, Patience: r.Timeout, Progress: r.progress}
	for deadline := time.Now().Add(min(drainTime, r.Timeout)); ; {
		contents, err := backup.Survey(ctx, o)
		if err != nil {
			return r.unfinished("the data could not be read: " + err.Error())
		}
		what := contents.Beyond(a)
		if what == "" {
			return nil
		}
		if contents.Messages = nil; contents.Beyond(a) != "" || time.Now().After(deadline) {
			return fmt.Errorf("the change would lose data: the cluster has %s, which the design to go to does not know\n"+
				"    hint: stop the clients that make those, and try again once none is left", what)
		} else if err := machine.Sleep(ctx, drainTime/20); err != nil {
			return err
		}
	}
}

// downFor stops a cluster on this machine for a build, unless it has data that the build cannot take.
func (f *Folder) downFor(ctx context.Context, o Options, built *build.Result) error {
	r, err := f.descentTo(ctx, o, built)
	if err != nil {
		return err
	} else if r == nil {
		_, err = f.Down(ctx)
		return err
	} else if err := r.requireNothingBeyond(ctx, r.landings[len(r.landings)-1].Abilities); err != nil {
		return err
	}
	return r.downWithoutRestores(ctx)
}

// descentTo gives a roller with the landings on the way to a build, or nil if the data need not be read.
func (f *Folder) descentTo(ctx context.Context, o Options, built *build.Result) (*roller, error) {
	source, err := f.storedVersion(ctx, f.versions().Installed())
	if err != nil || !source.IsOnLibrary() {
		return nil, nil // a design that cannot be read must still be replaceable
	} else if !f.Status(ctx).isUp() {
		return nil, f.requireEveryOp(ctx, o, built)
	}
	target, err := builtVersion(o, built)
	if err != nil {
		return nil, err
	}
	r := newRoller(f, source, target, UpgradeOptions{Options: o, Stop: true})
	if r.landings, err = landingsBetween(source, target); err != nil || len(r.landings) == 0 {
		return nil, err
	}
	return r, nil
}

// reopen lifts the limit on the level, even if the command has been interrupted.
// Unless some host is absent or has gone back, it waits until all groups use the source's level.
func (r *roller) reopen(ctx context.Context) error {
	if !r.lowersLevel() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.Timeout)
	defer cancel()
	clear(r.limited)
	_, err := r.await(ctx, func(s *Status) (bool, error) {
		mayRise := !slices.ContainsFunc(s.Nodes, func(n Node) bool { return !n.Up() || n.Design != r.source.hash() })
		return len(r.limitLevels(ctx, s, r.source.Schema.Level)) == 0 && (!mayRise || !slices.ContainsFunc(s.Nodes, s.awaitsLevel)), nil
	})
	if err != nil {
		return r.unfinished("some groups still hold back the commands of the cluster's design")
	}
	return nil
}
