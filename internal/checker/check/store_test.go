package check

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

func TestTheStoreKeepsNoBackupForABrokenConnection(t *testing.T) {
	p, err := project.Open("../../../designs/kv")
	must(t, err)
	text, err := os.ReadFile(filepath.Join(p.Dir, "moment.cfg"))
	must(t, err)
	config := filepath.Join(t.TempDir(), "moment.cfg")
	must(t, os.WriteFile(config, append(text, "\nCONSTANT MaxBreaks = 1\n"...), 0o600))
	r, err := All(t.Context(), p, []project.Check{{Module: p.Module, Config: config}}, Options{Options: explore.Options{Workers: 2}})
	must(t, err)
	var wrong error
	if r.Violation() {
		wrong = fmt.Errorf("moment.cfg with a break ends in the verdict %s", r.Verdict)
	}
	known.Issue(t, "a-backup-begins-for-a-closed-connection", wrong)
}
