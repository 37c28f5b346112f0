package backup

import (
	"context"
	"errors"
	"testing"

	"instep/runtime/declare"
)

// notRestorer is what a node tells a connection that has logged in with a secret which has ended.
const notRestorer = "ERR only instep restore may send this, from a folder with the cluster's secret"

func TestARefusedRestoreAsksToBeRunAgainUnlessItHasLeftNothing(t *testing.T) {
	for _, c := range []struct {
		refused   [2]string // by group
		hasTraces bool
	}{
		{[2]string{"", declare.ClaimCommand}, false},
		{[2]string{declare.CancelCommand, declare.ClaimCommand}, true},
		{[2]string{"", declare.LoadCommand}, true},
		{[2]string{"", declare.FinishCommand}, true},
	} {
		cluster, file := newFakeCluster(t), sample(t)
		for id, command := range c.refused {
			cluster.with(id, func(g *fakeGroup) { g.refusals = map[string]string{command: notRestorer} })
		}
		if _, err := Restore(t.Context(), file, cluster.Options); err == nil || errors.Is(err, ErrUnavailable) != c.hasTraces {
			t.Errorf("with %q refused, it gave %v", c.refused, err)
		} else if !c.hasTraces {
			cluster.requireServes(t)
		}
		for id := range c.refused {
			cluster.with(id, func(g *fakeGroup) { g.refusals = nil })
		}
		_, err := Restore(t.Context(), file, cluster.Options)
		must(t, err)
		cluster.requireServes(t, "a", "b", "c", "d")
	}
}

func TestARestoreGoesOnWithALaterSecret(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.with(1, func(g *fakeGroup) { g.refusals = map[string]string{declare.LoadCommand: notRestorer} })
	cluster.Migrations = func(context.Context) ([]string, error) {
		cluster.with(1, func(g *fakeGroup) {
			if g.loading && g.refusals != nil {
				g.refusals, cluster.Cluster.Secret = nil, "later"
			}
		})
		return []string{}, nil
	}
	_, err := Restore(t.Context(), sample(t), cluster.Options)
	must(t, err)
	cluster.requireServes(t, "a", "b", "c", "d")
}
