package backup

import (
	"errors"
	"fmt"
	"testing"

	"instep/internal/selftest/known"
)

// The refusal is what a node tells a connection that has logged in with a secret which has ended.
func TestARestoreThatOutlivesTheSecretAsksToBeRunAgain(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.Patience = attemptTimeout
	cluster.with(1, func(g *fakeGroup) {
		g.refusal = "ERR only instep restore may send this, from a folder with the cluster's secret"
	})
	file := sample(t)
	_, err := Restore(t.Context(), file, cluster.Options)
	var wrong error
	cluster.with(1, func(g *fakeGroup) {
		if g.refusal = ""; g.loading && !errors.Is(err, ErrUnavailable) {
			wrong = fmt.Errorf("it has left the cluster loading, with an error that gives exit code 2: %w", err)
		}
	})
	_, err = Restore(t.Context(), file, cluster.Options)
	must(t, err)
	cluster.requireServes(t, "a", "b", "c", "d")
	known.Issue(t, "a-restore-that-outlives-the-secret-exits-with-2", wrong)
}
