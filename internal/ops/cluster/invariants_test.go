package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"instep/internal/model/project"
)

func TestADesignIsRefusedIfItsInvariantWouldStopTheChecker(t *testing.T) {
	t.Parallel()
	asking := func(invariant string) *project.Project {
		dir := branches(t).Dir
		noError(t, os.WriteFile(filepath.Join(dir, project.FileName), []byte("invariants = ['"+invariant+"']"), 0o600))
		return must(project.Open(dir))
	}
	p := upPurse(t, asking("held[1] >= 0"))
	for _, stop := range []bool{false, true} {
		p.change(asking("FaultsSoFar = 0"), stop, "which only the model knows")
	}
}
