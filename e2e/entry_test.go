package e2e

import (
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"instep/internal/selftest/known"
)

// The design passes its checks, and both replicas have stored the entry before either applies it.
func TestACommittedEntryThatFailsStopsNoReplica(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/pair"))
	c.converse(0, "7 -> 1", "57 -> 2")
	instep(t, 0, "down", "--dir", c.Dir)
	said, err := exec.Command(tool, "up", "--dir", c.Dir).CombinedOutput()
	t.Logf("up, which may see the nodes before or after they fail: %v\n%s", err, said)
	eventually(t, "the known issue showed on every replica", func() bool {
		return !slices.ContainsFunc(c.status(), func(n nodeStatus) bool { return !strings.Contains(n.Problem, "division by zero") })
	})
	known.Issue(t, "a-changed-command-stops-a-group-for-good", errors.New("both replicas have stopped at their start"))
}
