package split

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/model/project"
)

func TestGate(t *testing.T) {
	explored := false
	opts := small
	opts.Progress = func(string) { explored = true }
	gate := func(p *project.Project, wantJudged bool, wantErr string) {
		t.Helper()
		explored = false
		err := Gate(t.Context(), p, opts)
		if explored != wantJudged || (err == nil) != (wantErr == "") || err != nil && !strings.Contains(err.Error(), wantErr) {
			t.Fatalf("judged: %v; error: %v", explored, err)
		}
	}

	plain := variant(t, "testdata/counter")
	gate(plain, false, "")
	if _, err := os.Stat(filepath.Join(plain.Dir, StampName)); err == nil {
		t.Error("a design with no declared split got a stamp")
	}

	safe := variant(t, "testdata/counter", earlyPing)
	gate(safe, true, "")
	gate(safe, false, "")
	gate(variant(t, safe.Dir), false, "") // the stamp moves with the design

	unsafe := variant(t, safe.Dir, earlyAdd)
	gate(unsafe, true, "counter.tla:19:21: early send (early): refused")
	gate(unsafe, true, "refused")
	gate(variant(t, safe.Dir, edit{"MaxCrashes = 1", "MaxCrashes = 0"}), true, "never reach its hard case")
}
