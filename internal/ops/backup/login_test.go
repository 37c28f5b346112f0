package backup

import (
	"path/filepath"
	"testing"
)

func TestAMachineThatMissedARotationIsBackedUpWithTheLastPassword(t *testing.T) {
	c := newFakeCluster(t)
	c.Cluster.Password, c.Cluster.LastPassword = "unknown here", "last"
	c.set("a", "1")
	if result, err := Save(t.Context(), filepath.Join(t.TempDir(), "backup"), c.Options); err != nil || result.Keys != 1 {
		t.Fatal(result, err)
	}
}
