package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// Absent says that a command has done all its work but for some silent machines, which the cluster can do without.
// It is a kind of ErrUnconfirmed.
type Absent struct{ Machines []string }

func (e *Absent) Error() string { return strings.Join(e.Machines, ", ") + " did not answer" }

func (e *Absent) Unwrap() error { return ErrUnconfirmed }

// absence gives nil unless some silent hosts are whole machines, and a minority of the machines and of each group.
// They then serve nothing until they reach a machine that has what they have missed.
func (f *Folder) absence(silent []int) *Absent {
	slices.Sort(silent)
	names := f.machinesOf(silent)
	if len(silent) == 0 || 2*len(names) >= len(f.Machines()) {
		return nil
	}
	missing := map[int]int{} // by group
	for _, name := range names {
		if slices.ContainsFunc(f.HostsOf(name), func(h int) bool { return !slices.Contains(silent, h) || f.Hosts[h].Embedded }) {
			return nil
		}
		for _, n := range f.NodesOf(name) {
			if missing[n.Group]++; 2*missing[n.Group] >= f.Replicas {
				return nil
			}
		}
	}
	return &Absent{names}
}

// absenceBehind is the absence that explains all of some failures, or nil.
func (f *Folder) absenceBehind(failed map[int]error) *Absent {
	for _, err := range failed {
		if _, isRefusal := errors.AsType[*admin.Refusal](err); isRefusal || errors.Is(err, errOtherContent) ||
			errors.Is(err, context.Canceled) || admin.IsOfOtherAuthority(err) {
			return nil
		}
	}
	return f.absence(slices.Collect(maps.Keys(failed)))
}

// exchangeWanted has the machines note some changes, and gives the latest that they have. Most of them must answer, and have those.
func (f *Folder) exchangeWanted(ctx context.Context, made deploy.Wanted) (deploy.Wanted, error) {
	var mu sync.Mutex
	latest := deploy.Wanted{}
	hosts := f.OnePerMachine(f.HostIDs())
	failed := admin.Each(hosts, func(host int) error {
		noted, err := f.admin.NoteWanted(ctx, host, made)
		if err == nil && len(made.Since(noted)) > 0 {
			return fmt.Errorf("host %d lacks the change", host)
		}
		mu.Lock()
		defer mu.Unlock()
		latest.Merge(noted)
		return err
	})
	if 2*len(failed) >= len(hosts) {
		return nil, fmt.Errorf("%w: %w", ErrUnconfirmed, firstError(failed))
	}
	return latest, nil
}

// leaveWord has the machines note the values that they have been given, by key, so that absent ones will find them.
// If none is absent, it only overrules the word that was left before.
func (f *Folder) leaveWord(ctx context.Context, values map[string]string, someAreAbsent bool) error {
	if f.Local() {
		return nil
	}
	latest, err := f.exchangeWanted(ctx, deploy.Wanted{})
	if knowsNoWord(err) && !someAreAbsent {
		return nil
	} else if err != nil {
		return err
	}
	made := deploy.Wanted{}
	for key, value := range values {
		if someAreAbsent || latest[key].Number > 0 {
			made[key] = deploy.Change{Number: latest[key].Number + 1, Value: value}
		}
	}
	return f.noteEverywhere(ctx, made)
}

// leaveFirstWord follows a change that every machine has. It has them note the values of those keys that have no word yet,
// so that a machine whose disk goes back to a snapshot, with its cluster file, finds them too.
func (f *Folder) leaveFirstWord(ctx context.Context, values map[string]string) error {
	if f.Local() {
		return nil
	}
	latest, err := f.exchangeWanted(ctx, deploy.Wanted{})
	if knowsNoWord(err) {
		return nil
	} else if err != nil {
		return err
	}
	made := deploy.Wanted{}
	for key, value := range values {
		if latest[key].Number == 0 {
			made[key] = deploy.Change{Number: 1, Value: value}
		}
	}
	return f.noteEverywhere(ctx, made)
}

// knowsNoWord reports whether exchangeWanted has failed for an earlier release.
func knowsNoWord(err error) bool {
	refused, isRefusal := errors.AsType[*admin.Refusal](err)
	return isRefusal && refused.Status == http.StatusNotFound
}

func (f *Folder) noteEverywhere(ctx context.Context, made deploy.Wanted) error {
	if len(made) == 0 {
		return nil
	} else if _, err := f.exchangeWanted(ctx, made); err != nil || !exists(f.Binary()) { // no machine can be made from such a folder
		return err
	}
	return f.NoteWanted(made) // a machine that is made from this folder has missed none of them
}

// holderOf gives a host on whose machine a wanted value is in force, or -1.
func (s *Status) holderOf(key, value string) int {
	return slices.IndexFunc(s.reports, func(r *admin.Report) bool {
		return r != nil && r.Wanted[key].Number > 0 && r.Wanted[key].Value == value
	})
}
