package e2e

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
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
	shows := func(text string) {
		t.Helper()
		eventually(t, "status showed "+text, func() bool {
			out, _ := exec.Command(tool, "status", "--dir", dir).Output()
			return strings.Contains(string(out), text)
		})
	}
	// The exit code depends on whether the sender has failed yet, so only what status says counts.
	said, _ := exec.Command(tool, "up", parcel, "--dir", dir, "--unchecked", "--no-check", "--port", port, "--no-copy", "--retain", "64").CombinedOutput()
	t.Logf("up: %s", said)
	shows("over the limit of 64 MiB (step s of S)")

	edit(t, filepath.Join(parcel, "instep.toml"), "8000000", "1000")
	instep(t, 0, "upgrade", parcel, "--dir", dir, "--unchecked", "--stop")
	shows("got=1000 ")
}

func TestALetterThatAReleaseStoredDoesNotStopItsSender(t *testing.T) {
	t.Parallel()
	c := unpackRelease(t, "testdata/parcel-262fd4c.tar.gz")
	// The exit code depends on whether the sender has failed yet.
	said, _ := exec.Command(tool, "up", design(t, "testdata/parcel"), "--dir", c.Dir, "--unchecked").CombinedOutput()
	t.Logf("up: %s", said)
	var wrong error
	eventually(t, "the letter arrived, or stopped its sender", func() bool {
		out, _ := exec.Command(tool, "status", "--dir", c.Dir).Output()
		if strings.Contains(string(out), "over the limit of 64 MiB (step Carry") {
			wrong = errors.New("the sender's courier fails on the stored letter")
		}
		return wrong != nil || slices.Contains(c.shown("got"), "8000000")
	})
	known.Issue(t, "large-letter-blocks-a-durable-mailbox", wrong)
}
