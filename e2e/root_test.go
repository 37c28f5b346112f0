package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestRootGivesNothingAwayAndRunsNothingAsItself(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can act for another user")
	}
	c := up(t, design(t, "../designs/tickets"))
	instep(t, 0, "down", "--dir", c.Dir)
	parent := filepath.Dir(c.Dir)
	must(t, os.Chmod(parent, 0o755))
	must(t, os.Chmod(filepath.Dir(parent), 0o755|must1(os.Stat(filepath.Dir(parent))).Mode()))

	stray := filepath.Join(parent, "cluster.toml")
	must(t, os.WriteFile(stray, nil, 0o600))
	must(t, os.Chown(stray, serviceUser, serviceUser))
	instep(t, 3, "status", "--dir", c.Dir)
	if must1(os.Stat(filepath.Join(c.Dir, "cluster.toml"))).Sys().(*syscall.Stat_t).Uid != 0 {
		t.Fatal("a stray file in the parent folder took root's files")
	}

	must(t, os.Chown(c.Dir, serviceUser, serviceUser))
	if _, said := instep(t, 2, "up", "--dir", c.Dir); !strings.Contains(said, "chown") {
		t.Errorf("in another's folder with root's files, up said: %s", said)
	}

	marker := filepath.Join(c.Dir, "ran")
	must(t, os.WriteFile(filepath.Join(c.Dir, "bin", "node"), fmt.Appendf(nil, "#!/bin/sh\n{ id -u; id -G; } >> '%s'\nexit 1\n", marker), 0o700))
	must(t, filepath.WalkDir(c.Dir, func(name string, _ fs.DirEntry, _ error) error { return os.Chown(name, serviceUser, 0) }))
	instep(t, 2, "up", "--dir", c.Dir)
	if ids := strings.Fields(string(must1(os.ReadFile(marker)))); len(ids) == 0 || slices.Contains(ids, "0") {
		t.Errorf("the user's program ran with the ids %v", ids)
	}

	status := exec.Command(tool, "status", "--dir", filepath.Join("..", filepath.Base(c.Dir)))
	status.Dir = filepath.Join(parent, "private")
	must(t, os.Mkdir(status.Dir, 0o700))
	if said, _ := status.CombinedOutput(); status.ProcessState.ExitCode() != 3 {
		t.Errorf("from a folder that the user cannot enter, status said: %s", said)
	}
	name := filepath.Join("..", filepath.Base(c.Dir))
	verify := exec.Command(tool, "verify", "--dir", name, "--design", filepath.Join(name, "design"), "--html", filepath.Join(name, "report.html"))
	verify.Dir = status.Dir
	if said, _ := verify.CombinedOutput(); !strings.Contains(string(said), "the recording holds no step") || verify.ProcessState.ExitCode() != 3 {
		t.Errorf("with other relative names, verify said: %s", said)
	}
}

func must1[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
