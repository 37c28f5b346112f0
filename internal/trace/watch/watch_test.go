package watch

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/runtime/schema"
)

func TestNoCheckerStartsUnderAnotherIdThanItsLogs(t *testing.T) {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Layout: deploy.HostLayout, Hosts: 1, Port: 7000})
	if err != nil {
		t.Fatal(err)
	}
	c.Dir, c.ID = t.TempDir(), "first"
	header := record.Header{Version: 3, Number: 1, Size: 1 << 20, Schema: &schema.Schema{}}
	header.Identity = record.Identity{Cluster: c.ID, Log: 1, Nodes: []record.NodeID{{}}}
	blocks, _, err := header.Blocks()
	segment := filepath.Join(c.DataDir(0), record.SegmentName(1))
	if err := errors.Join(err, os.Mkdir(c.DataDir(0), 0o700), os.WriteFile(segment, blocks, 0o600), requireOwnLogs(c, "")); err != nil {
		t.Fatal(err)
	}
	c.ID = "edited"
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Run(ended, machine.Machine{Cluster: c}, "", slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), `of cluster "first"`) {
		t.Errorf("the checker gives %v", err)
	}
}
