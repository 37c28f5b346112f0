package serve

import (
	"context"
	"fmt"
	"os"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/versions"
)

func (s *server) noteWanted(_ context.Context, w deploy.Wanted) (deploy.Wanted, error) {
	err := s.machine.NoteWanted(versions.Folder{Cluster: s.machine.Cluster}.InForce(w))
	return s.machine.Wanted(), err
}

// changeSettings answers once the settings are on disk, and those that need no restart are in force.
func (s *server) changeSettings(ctx context.Context, change admin.SettingsChange) (admin.SavedSettings, error) {
	saved, err := s.machine.Edit(func(c *deploy.Cluster) error {
		next := c.Settings
		if err := next.Assign(change.Assignments...); err != nil {
			return err
		} else if _, missing := os.Stat(c.Tool()); missing != nil && next.HasChecker() && !c.HasChecker() {
			return fmt.Errorf("its machine has no checker; first copy the program instep to %s there", c.Tool())
		} else if next == c.Settings {
			return nil
		} else if err := s.machine.RequireKnown(ctx, next, c.Hosts[s.config.Host].Machine); err != nil {
			return err
		}
		if !change.IsTrial {
			c.Settings = next
		}
		return nil
	})
	if err != nil {
		return admin.SavedSettings{}, err
	}
	if !change.IsTrial {
		err = s.doEvenIfWaiting(ctx, func() {
			next := *s.config.Cluster
			current := s.machine.Current()
			next.StrictWrites, next.StrictLibraries = current.StrictWrites, current.StrictLibraries
			s.config.Cluster = &next
			for _, r := range s.routers {
				r.Reconfigure(&next)
			}
		})
	}
	return admin.SavedSettings{Settings: saved.Settings, AreAhead: saved.NeedRestart(s.machine.Settings)}, err
}
