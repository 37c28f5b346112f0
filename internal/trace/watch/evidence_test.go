package watch

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

func TestEvidenceHasNoCredentials(t *testing.T) {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 3, Layout: deploy.NodeLayout, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	c.Dir = t.TempDir()
	c.Secret, c.OtherSecrets, c.Password, c.LastPassword = "hush-1", []string{"hush-2"}, "hush-3", "hush-4"
	dir := t.TempDir()
	_ = (&worker{cluster: c, recording: feed.OfCluster(c)}).keepLogs(dir, &verify.Failure{}) // there are no logs to keep
	kept, err := os.ReadFile(filepath.Join(dir, deploy.FileName))
	if err != nil || strings.Contains(string(kept), "hush") || !strings.Contains(string(kept), c.ID) {
		t.Errorf("%v\n%s", err, kept)
	}
}
