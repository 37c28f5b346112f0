package serve

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/versions"
)

func (s *server) noteWanted(_ context.Context, w deploy.Wanted) (deploy.Wanted, error) {
	err := s.machine.NoteWanted(versions.Folder{Cluster: s.machine.Cluster}.InForce(w))
	return s.machine.Wanted(), err
}

// changeSettings answers once the settings are on disk, and those that need no restart are in force.
func (s *server) changeSettings(ctx context.Context, change admin.SettingsChange) (admin.SavedSettings, error) {
	saved, err := saveSettings(ctx, s.machine, s.config.Host, change)
	if err != nil {
		return admin.SavedSettings{}, err
	}
	if !change.IsTrial {
		if slices.ContainsFunc(change.Assignments, func(a string) bool { return strings.HasPrefix(a, "strict_writes=") }) {
			s.comparison.owesStrictness.Store(false)
		}
		err = s.doEvenIfWaiting(ctx, s.followSettings)
	}
	return admin.SavedSettings{Settings: saved.Settings, AreAhead: saved.NeedRestart(s.machine.Settings)}, err
}

// saveSettings changes the cluster file of a host's machine.
func saveSettings(ctx context.Context, m machine.Machine, host int, change admin.SettingsChange) (*deploy.Cluster, error) {
	return m.Edit(func(c *deploy.Cluster) error {
		next := c.Settings
		if err := next.Assign(change.Assignments...); err != nil {
			return err
		} else if _, missing := os.Stat(c.Tool()); missing != nil && next.HasChecker() && !c.HasChecker() {
			return fmt.Errorf("its machine has no checker; first copy the program instep to %s there", c.Tool())
		} else if next == c.Settings {
			return nil
		} else if err := m.RequireKnown(ctx, next, c.Hosts[host].Machine); err != nil {
			return err
		}
		if !change.IsTrial {
			c.Settings = next
		}
		return nil
	})
}

// followSettings puts those of the saved settings in force that need no restart, and a higher old_disks.
func (s *server) followSettings() {
	if current := s.comparison.settings(); current.Strictness() != s.config.Cluster.Strictness() {
		next := *s.config.Cluster
		next.StrictWrites, next.StrictLibraries = current.StrictWrites, current.StrictLibraries
		s.config.Cluster = &next
		for _, r := range s.routers {
			r.Reconfigure(&next)
		}
	}
	s.tellOldDisks()
}

// followComparison has the loop follow the settings whenever another host has been heard.
func (s *server) followComparison(ctx context.Context) {
	for {
		select {
		case <-s.comparison.news:
			_ = s.do(ctx, s.followSettings) // it fails only if the host stops
		case <-ctx.Done():
			return
		}
	}
}
