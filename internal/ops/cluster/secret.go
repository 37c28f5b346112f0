package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	logs "instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// renewSecret ends every secret that a replaced or removed machine has had. It can be interrupted and run again.
// The excused machines are yet to be given the cluster file, so they need not answer.
func (f *Folder) renewSecret(ctx context.Context, hosts []int, excused []string) error {
	if f.Departures() == 0 {
		return nil
	} else if f.isOfRemovedMachine() {
		return fmt.Errorf("%w: %s is the folder of a removed machine, which must not get the new secret; use another", ErrUnconfirmed, f.Dir)
	}
	// A machine without the new secret could not be told from the replaced one, so nothing begins unless all are there.
	silent := admin.Each(hosts, func(host int) error {
		_, err := f.admin.SecretKey(ctx, host)
		return err
	})
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host int) bool { return silent[host] != nil })
	maps.DeleteFunc(silent, func(host int, _ error) bool { return slices.Contains(excused, f.Hosts[host].Machine) })
	if err := f.unconfirmed(silent); err != nil {
		return err
	}
	secret, known := f.SoundSecret(), f.HostIDs()
	for _, stage := range []deploy.SecretStage{deploy.AcceptSecret, deploy.UseSecret, deploy.OnlySecret} {
		if stage == deploy.OnlySecret {
			// The streams of keepers that have not shown the new secret by then will break.
			if err := machine.Sleep(ctx, logs.RenewalTime); err != nil {
				return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
			}
		}
		// One that has joined meanwhile may have only the old secret.
		if err := cmp.Or(f.TryFollowMoves(ctx), f.refuseNewHost(known)); err != nil {
			return err
		} else if err := f.edit(func(c *deploy.Cluster) error { return c.TakeSecret(secret, stage) }); err != nil {
			return fmt.Errorf("%w: %w", ErrUnconfirmed, err) // as when a host has a rival's secret
		}
		failed := admin.Each(hosts, func(host int) error { return f.admin.ChangeSecret(ctx, host, secret, stage) })
		maps.Copy(failed, silent)
		if err := f.unconfirmed(failed); err != nil {
			return err
		}
	}
	return nil
}

// endDeparted is renewSecret at the end of a command by which machines have left. It gives what the operator must know.
func (f *Folder) endDeparted(ctx context.Context, hosts []int, excused []string) (warning string, _ error) {
	switch err := f.renewSecret(ctx, hosts, excused); {
	case errors.Is(err, ErrUnconfirmed):
		return fmt.Sprintf("The secret on the old machines' disks still works, until \"instep rotate finish\" succeeds: %v\n", err), nil
	case err != nil:
		return "", err
	}
	_ = f.FollowMoves(ctx) // this only enrols the folder again, as its next command would
	return "The cluster has a new secret, so also copy cluster.toml to any other folder from which you run the tools.\n", nil
}

// shutOutDeparted must come before a new credential is made, since whoever has a secret can fetch those.
func (f *Folder) shutOutDeparted(ctx context.Context) error {
	f.passOverHung(ctx)
	held, silent := f.survey(ctx, f.HostIDs())
	if err := f.buildOnSurvey(held, silent, nil); err != nil || !f.findDepartedSecret(ctx) {
		return err
	}
	if err := f.renewSecret(ctx, f.HostIDs(), nil); err != nil {
		return fmt.Errorf("nothing was rotated, since a machine that has left could fetch the new credentials until all others have a new secret: %w", err)
	}
	return nil
}

// findDepartedSecret reports whether a host that answers takes the secret of a machine that has left. The folder's own file
// may be a stage ahead of the hosts' or behind them, and counts only if none answers.
func (f *Folder) findDepartedSecret(ctx context.Context) bool {
	departures, hosts := f.Departures(), f.HostIDs()
	if departures == 0 {
		return false
	}
	var isFound atomic.Bool
	silent := admin.Each(hosts, func(host int) error {
		report, err := f.admin.Status(ctx, host)
		if err == nil && report.OldestSecret < departures {
			isFound.Store(true)
		}
		return err
	})
	return isFound.Load() || len(silent) == len(hosts) && f.AcceptsDeparted()
}

// showsDepartedSecret reports whether both the folder's file and some host take the secret of a machine that has left.
// The hosts alone cannot show it, since those of release 0.5.0 do not say which secrets they take.
func (f *Folder) showsDepartedSecret(s *Status) bool {
	return f.AcceptsDeparted() && slices.ContainsFunc(s.reports, func(r *admin.Report) bool { return r != nil && r.OldestSecret < f.Departures() })
}

// isOfRemovedMachine reports whether hosts have run in the folder, and all of those have left with their machines.
func (f *Folder) isOfRemovedMachine() bool {
	own := slices.DeleteFunc(slices.Clone(f.Hosts), func(h deploy.Host) bool { return !f.WasStarted(h.ID) })
	return len(own) > 0 && !slices.ContainsFunc(own, func(h deploy.Host) bool { return !f.WasRemoved(h.Machine) })
}

// enrolment is nil for a machine's folder, and for a user who can keep no key. Commands there say when the secret has ended.
func (f *Folder) enrolment() []byte {
	if exists(filepath.Join(f.Dir, "run", "join")) || slices.ContainsFunc(f.Hosts, func(h deploy.Host) bool { return f.WasStarted(h.ID) }) {
		return nil
	}
	request, _ := f.Enrolment()
	return request
}
