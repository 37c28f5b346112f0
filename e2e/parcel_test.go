package e2e

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/selftest/known"
)

func TestALetterThatIsTooLargeDoesNotStayInTheOutbox(t *testing.T) {
	t.Parallel()
	parcel := design(t, "testdata/parcel")
	dir := filepath.Join(t.TempDir(), "cluster")
	port := freePorts(t)
	t.Cleanup(func() { remove(t, dir) })
	// The exit codes depend on whether the sender has failed yet, so only what status says counts.
	courierFails := func(flags ...string) bool {
		said, _ := exec.Command(tool, append([]string{"up", parcel, "--dir", dir, "--unchecked", "--no-check"}, flags...)...).CombinedOutput()
		t.Logf("up: %s", said)
		var status string
		eventually(t, "the letter arrived or a step failed", func() bool {
			out, _ := exec.Command(tool, "status", "--dir", dir).Output()
			status = string(out)
			return strings.Contains(status, "got=8000000") || strings.Contains(status, "over the limit of 64 MiB")
		})
		instep(t, 0, "down", "--dir", dir)
		return strings.Contains(status, "Courier")
	}
	var wrong error
	if courierFails("--port", port, "--no-copy", "--retain", "64") && courierFails() {
		wrong = errors.New("the letter was stored, and its courier failed at both starts")
	}
	known.Issue(t, "large-letter-blocks-a-durable-mailbox", wrong)
}
