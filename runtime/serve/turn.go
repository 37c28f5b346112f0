package serve

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// restartInTurn restarts the host if the turn's peers stay, and otherwise says which does not. See admin.Turn.
func (s *server) restartInTurn(ctx context.Context, turn admin.Turn) (obstacle string, _ error) {
	if err := s.checkRestart(); err != nil {
		return "", err
	}
	c, err := deploy.Load(s.machine.Dir)
	if err != nil {
		return "", err
	}
	client, err := admin.NewClient(c)
	if err != nil {
		return "", err
	}
	s.leaving.Add(1)
	peers := slices.DeleteFunc(c.Peers(s.config.Host), func(peer int) bool { return turn.Staying[peer].IsZero() })
	gone := admin.Each(peers, func(peer int) error {
		report, err := client.Status(ctx, peer)
		if err != nil {
			return fmt.Errorf("host %d does not answer it: %w", peer, err)
		} else if !report.Stays(turn.Staying[peer]) {
			return fmt.Errorf("host %d is being restarted or stopped", peer)
		}
		return nil
	})
	if len(gone) > 0 {
		s.leaving.Add(-1)
		return gone[slices.Min(slices.Collect(maps.Keys(gone)))].Error(), nil
	}
	// An order that the loop has been given may be obeyed late, so this must not end with its caller.
	if _, err = s.restart(context.WithoutCancel(ctx), true); err != nil {
		s.leaving.Add(-1)
	}
	return "", err
}
