package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// ErrUnconfirmed says that some machines may lack a change of the cluster file.
var ErrUnconfirmed = errors.New("some hosts did not confirm")

var errOtherContent = errors.New("it has other hosts or credentials in its cluster file")

// lock keeps other commands from changing the folder or its cluster, and then reads the cluster file again.
func (f *Folder) lock() (unlock func(), err error) {
	held, err := machine.Lock(f.Dir, "tool")
	if err != nil {
		return nil, err
	}
	if err := f.reload(); err != nil {
		held.Release()
		return nil, err
	}
	return held.Release, nil
}

func (f *Folder) reload() error {
	fresh, err := Open(f.Dir)
	if err == nil {
		fresh.admin.Succeed(f.admin)
		*f = *fresh
	}
	return err
}

// edit changes the folder's cluster file.
func (f *Folder) edit(change func(*deploy.Cluster) error) error {
	if _, err := f.Edit(change); err != nil {
		return err
	}
	return f.reload()
}

// survey gives the rosters of those of some hosts that answer, and changes none.
func (f *Folder) survey(ctx context.Context, hosts []int) (held []deploy.Roster, failed map[int]error) {
	var mu sync.Mutex
	byHost := map[int]deploy.Roster{}
	failed = admin.Each(hosts, func(host int) error {
		r, err := f.admin.Exchange(ctx, host, deploy.Roster{ID: f.ID, Hosts: f.Hosts})
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			byHost[host] = r
		}
		return err
	})
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		held = append(held, byHost[host])
	}
	return held, failed
}

// catchUp makes the folder's cluster file build on those of some hosts, since a change must build on all earlier ones.
// It gives their rosters. The machines that are moving are about to get new addresses.
func (f *Folder) catchUp(ctx context.Context, hosts []int, moving []string) ([]deploy.Roster, error) {
	held, failed := f.survey(ctx, hosts)
	return held, f.buildOnSurvey(held, failed, moving)
}

func (f *Folder) buildOnSurvey(held []deploy.Roster, failed map[int]error, moving []string) error {
	if len(held) == 0 && len(failed) > 0 {
		return fmt.Errorf("%w: none answers, so nothing was changed: %w", ErrUnconfirmed, firstError(failed))
	}
	return f.buildOn(held, moving)
}

func (f *Folder) buildOn(held []deploy.Roster, moving []string) error {
	return f.edit(func(c *deploy.Cluster) error {
		if err := c.Reconcile(held, moving); err != nil {
			return err
		}
		return f.refuseReplacedFolder(c)
	})
}

// refuseReplacedFolder refuses to go on to a cluster in which all hosts that have run in this folder are replaced,
// since the cluster's next secret would be saved on their disk.
func (f *Folder) refuseReplacedFolder(next *deploy.Cluster) error {
	own := slices.DeleteFunc(f.HostIDs(), func(h int) bool { return !f.WasStarted(h) })
	if len(own) == 0 || slices.ContainsFunc(own, func(h int) bool { return next.Hosts[h].Generation == f.Hosts[h].Generation }) {
		return nil
	}
	return fmt.Errorf("nothing was changed: %s is the folder of the old %s, which must not get the cluster's next secret\n"+
		"    hint: run this on a machine that stays", f.Dir, strings.Join(f.machinesOf(own), ", "))
}

// publish changes the roster on some hosts, and gives those that do not confirm. The folder takes the change only once
// a host has it. Otherwise its numbers could outrun the cluster's, and it would later overrule changes that it has never seen.
// If no machine stays, the folder is all that is left, and takes it anyway.
// The change builds on the rosters that are held, and a host that has come to another meanwhile refuses it.
func (f *Folder) publish(ctx context.Context, hosts []int, held []deploy.Roster, change func(*deploy.Cluster) error) (failed map[int]error, _ error) {
	next := *f.Cluster
	if err := change(&next); err != nil {
		return nil, err
	} else if _, err := f.With(next.Roster()); err != nil {
		return nil, err
	}
	var basis []string
	for _, r := range append(slices.Clip(held), f.Roster()) { // hosts that run in this folder have its file
		digest, err := f.Digest(r)
		if err != nil {
			return nil, err
		}
		basis = append(basis, digest)
	}
	slices.Sort(basis)
	failed = f.tell(ctx, hosts, &next, slices.Compact(basis)...)
	if len(held) > 0 && len(failed) == len(hosts) {
		return nil, fmt.Errorf("%w: none is known to have taken the change: %w", ErrUnconfirmed, firstError(failed))
	}
	return failed, f.adopt(next.Roster())
}

// tell offers a cluster's roster to hosts, and gives those that do not answer with the same content.
func (f *Folder) tell(ctx context.Context, hosts []int, c *deploy.Cluster, basis ...string) map[int]error {
	offer := c.Roster()
	offer.Basis = basis
	return admin.Each(hosts, func(host int) error {
		held, err := f.admin.Exchange(ctx, host, offer)
		if err == nil && !c.Shares(held) {
			return fmt.Errorf("host %d: %w", host, errOtherContent)
		}
		return err
	})
}

// unconfirmed is nil if each machine has saved a change. Its hosts share a cluster file, so one can speak for those that
// gave no answer, and so can the tool in a cluster on one machine. A host that answers and does not agree always counts.
func (f *Folder) unconfirmed(failed map[int]error) error {
	counted := map[int]error{}
	for host, err := range failed {
		_, refused := errors.AsType[*admin.Refusal](err)
		spokenFor := f.Local() || slices.ContainsFunc(f.HostsOf(f.Hosts[host].Machine), func(other int) bool { return failed[other] == nil })
		if refused || errors.Is(err, errOtherContent) || !spokenFor {
			counted[host] = err
		}
	}
	if len(counted) == 0 {
		return nil
	} else if f.Local() {
		return fmt.Errorf("%w: %w", ErrUnconfirmed, firstError(counted))
	}
	return fmt.Errorf("%w, on %s: %w", ErrUnconfirmed, strings.Join(f.machinesOf(slices.Sorted(maps.Keys(counted))), ", "), firstError(counted))
}

// machinesOf names the machines of some hosts.
func (f *Folder) machinesOf(hosts []int) []string {
	names := []string{}
	for _, host := range f.OnePerMachine(hosts) {
		names = append(names, f.Hosts[host].Machine)
	}
	return names
}
