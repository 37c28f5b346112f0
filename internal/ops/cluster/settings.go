package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// ErrNotInForce says that not every host has started on the settings which its machine has saved.
var ErrNotInForce = errors.New("the machines that answered have saved the settings, and their hosts follow them from their next start")

// mayLag is the settings on which no promise of safety rests. A machine that returns or wakes takes part with its
// earlier settings until it has caught up, so any other is in force only when every machine has it.
var mayLag = []string{"memory_mib", "disk_mib", "prefer_zone"}

// Set carries out assignments of the form KEY=VALUE in the folder and on every machine. It then restarts, as Restart does,
// the hosts that need that to follow them, and gives their number. Silent machines take them when they return.
// The error names those as Absent if all the settings may lag, and is otherwise a plain ErrUnconfirmed.
func (f *Folder) Set(ctx context.Context, assignments []string, timeout time.Duration, progress func(string, ...any)) (int, error) {
	unlock, err := f.lock()
	if err != nil {
		return 0, err
	}
	defer unlock()
	f.passOverHung(ctx)
	known := f.HostIDs()
	err = f.saveSettings(ctx, assignments)
	absent, isAbsence := errors.AsType[*Absent](err)
	if err != nil && !isAbsence {
		return 0, err
	}
	present := slices.DeleteFunc(slices.Clone(known), func(h int) bool { return isAbsence && slices.Contains(absent.Machines, f.Hosts[h].Machine) })
	restarted, failure := f.enforceSettings(ctx, present, assignments, timeout, progress)
	if failure == nil {
		failure = f.requireNoNewHost(ctx, known)
	}
	switch strict := strictKeys(assignments); {
	case !isAbsence && failure == nil:
		return restarted, f.leaveFirstWord(ctx, valuesOf(assignments))
	case !isAbsence:
		return restarted, failure
	case failure != nil:
		return restarted, fmt.Errorf("%w: %v, and may lack the settings; %w", ErrUnconfirmed, absent, failure)
	case len(strict) > 0:
		return restarted, fmt.Errorf("%w: %v, and may take part with the earlier %s, so do not rely on the change yet; the other machines follow it",
			ErrUnconfirmed, absent, strings.Join(strict, " and "))
	}
	return restarted, absent
}

// strictKeys gives the keys of those assignments that must not lag.
func strictKeys(assignments []string) (keys []string) {
	for _, assignment := range assignments {
		if key, _, _ := strings.Cut(assignment, "="); !slices.Contains(mayLag, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func valuesOf(assignments []string) map[string]string {
	values := map[string]string{}
	for _, assignment := range assignments {
		key, value, _ := strings.Cut(assignment, "=")
		values[key] = value
	}
	return values
}

// enforceSettings restarts those of some hosts that need it to follow the assignments which they have saved.
func (f *Folder) enforceSettings(ctx context.Context, hosts []int, assignments []string, timeout time.Duration, progress func(string, ...any)) (int, error) {
	saved, failed := f.changeSettings(ctx, hosts, admin.SettingsChange{IsTrial: true})
	var behind []int
	for host, has := range saved {
		if has == nil {
			continue
		} else if wanted := has.Settings; wanted.Assign(assignments...) != nil || wanted != has.Settings {
			return 0, fmt.Errorf("%w: another command has changed the same settings of host %d", ErrUnconfirmed, host)
		} else if has.AreAhead {
			behind = append(behind, host)
		}
	}
	if err := f.requireAnswers(failed); err != nil || len(behind) == 0 {
		return 0, err
	} else if err := f.restartChecker(ctx); err != nil {
		return 0, err
	}
	own := slices.DeleteFunc(slices.Clone(behind), func(h int) bool { return f.Hosts[h].Embedded })
	if err := f.restartInRounds(ctx, own, timeout, progress); err != nil {
		return 0, fmt.Errorf("%w: %v", ErrNotInForce, err)
	} else if len(own) < len(behind) {
		return 0, fmt.Errorf("%w: restart the programs that embed hosts", ErrNotInForce)
	}
	return len(own), nil
}

// saveSettings changes nothing unless all hosts that answer would take the assignments.
func (f *Folder) saveSettings(ctx context.Context, assignments []string) error {
	next := f.Settings
	if err := next.Assign(assignments...); err != nil {
		return err
	} else if err := f.Admits(next); err != nil {
		return err
	} else if f.Local() { // no host need be running
		if err := f.RequireKnown(ctx, next, ""); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
	}
	_, failed := f.changeSettings(ctx, f.HostIDs(), admin.SettingsChange{Assignments: assignments, IsTrial: true})
	for _, host := range slices.Sorted(maps.Keys(failed)) {
		if refused, isRefusal := errors.AsType[*admin.Refusal](failed[host]); isRefusal {
			return fmt.Errorf("nothing was changed: %w", refused)
		}
	}
	if f.absenceBehind(failed) != nil {
		if _, _, err := f.findLost(ctx, slices.Collect(maps.Keys(failed)), lostAfter); err != nil {
			return err
		}
	}
	if err := f.edit(func(c *deploy.Cluster) error { return c.Assign(assignments...) }); err != nil {
		return err
	}
	_, failed = f.changeSettings(ctx, f.HostIDs(), admin.SettingsChange{Assignments: assignments})
	absent := f.absenceBehind(failed)
	if len(failed) > 0 && (absent == nil || !exists(f.Tool())) { // a machine needs that to catch up
		return f.requireAnswers(failed)
	}
	if err := f.leaveWord(ctx, valuesOf(assignments), absent != nil); err != nil || absent == nil {
		return err
	}
	return absent
}

// changeSettings gives the settings of each host that answers. On one machine, a host that is down is not asked, since it will read the folder's file.
func (f *Folder) changeSettings(ctx context.Context, hosts []int, change admin.SettingsChange) (saved []*admin.SavedSettings, failed map[int]error) {
	saved = make([]*admin.SavedSettings, len(f.Hosts))
	return saved, admin.Each(hosts, func(host int) error {
		if f.Local() && !f.Running(host) && !f.runsElsewhere(host) {
			return nil
		}
		has, err := f.admin.ChangeSettings(ctx, host, change)
		if err == nil {
			saved[host] = &has
		}
		return err
	})
}

// requireAnswers is stricter than unconfirmed: no host speaks for another, which may run on with its old settings.
func (f *Folder) requireAnswers(failed map[int]error) error {
	if len(failed) == 0 {
		return nil
	}
	return cmp.Or(f.unconfirmed(failed), fmt.Errorf("%w: %w", ErrUnconfirmed, firstError(failed)))
}

// applyEdits comes before a restart of some hosts. It refuses a cluster file with edits that their machines' files lack,
// since a host reads only its own. Otherwise it lets the checker follow the edits too.
func (f *Folder) applyEdits(ctx context.Context, hosts []int) error {
	if undone := f.Undone(f.versions().InForce(f.Wanted())); len(undone) > 0 && !f.Local() {
		return fmt.Errorf("nothing was restarted, since every machine must have %s, which this folder's %s lacks\n"+
			"    hint: change that with \"instep set --dir %s KEY=VALUE\"", strings.Join(undone.Assignments(), " "), deploy.FileName, f.Dir)
	}
	saved, _ := f.changeSettings(ctx, hosts, admin.SettingsChange{IsTrial: true}) // the restart deals with a silent host
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(h int) bool { return saved[h] == nil })
	for _, host := range hosts {
		if own := strings.Join(f.Since(saved[host].Settings), " "); own != "" {
			return fmt.Errorf("nothing was restarted, since this folder has %s, and host %d would start with %s\n"+
				"    hint: give it to every machine with \"instep set --dir %s %[1]s\", or else put the machines' value in this folder's %[5]s",
				own, host, strings.Join(saved[host].Since(f.Settings), " "), f.Dir, deploy.FileName)
		}
	}
	held, _ := f.survey(ctx, hosts)
	if slices.ContainsFunc(held, f.IsEditOf) {
		return fmt.Errorf("nothing was restarted, since this folder has other addresses or credentials than the machines, and a restart gives them none\n"+
			"    hint: take %s from a machine that runs, and change those with \"instep replace\" or \"instep rotate\"", deploy.FileName)
	} else if !slices.ContainsFunc(hosts, func(h int) bool { return saved[h].AreAhead }) {
		return nil
	}
	return f.restartChecker(ctx)
}

// requireKnownSettings refuses a stored version that could not read some machine's cluster file.
func (f *Folder) requireKnownSettings(ctx context.Context, target *version) error {
	if !f.versions().Has(target.hash()) {
		return nil // this release has just built it
	} else if len(f.ShareRows) > 0 && !deploy.KnowsMoves(ctx, f.VersionBinary(target.hash())) {
		return errors.New("nothing was changed: that version's release cannot read the cluster file since a machine has joined or a node has moved")
	}
	all := map[deploy.Settings]bool{f.Settings: true}
	saved, _ := f.changeSettings(ctx, f.HostIDs(), admin.SettingsChange{IsTrial: true}) // a later run asks a silent host
	for _, has := range saved {
		if has != nil {
			all[has.Settings] = true
		}
	}
	for s := range all {
		if unknown := s.UnknownTo(ctx, f.VersionBinary(target.hash())); unknown != "" {
			return fmt.Errorf("nothing was changed: that version's release does not know %s, so its hosts could not start\n"+
				"    hint: first give that its default with \"instep set\"", unknown)
		}
	}
	return nil
}

// restartChecker has the checker of a cluster on one machine read its settings again. On several, each sees to that itself.
func (f *Folder) restartChecker(ctx context.Context) error {
	if !f.Local() || !slices.ContainsFunc(f.HostIDs(), f.Running) {
		return nil
	} else if err := f.Stop(ctx, machine.Halt, machine.CheckerLock("")); err != nil {
		return err
	}
	return f.startChecker(ctx)
}
