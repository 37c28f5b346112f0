package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// giveToService hands the folder of a stopped cluster to the service's user.
func giveToService(t *testing.T, dir string) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act for another user")
	}
	must(t, os.Chmod(filepath.Dir(dir), 0o755))
	must(t, os.Chmod(filepath.Dir(filepath.Dir(dir)), 0o755|must1(os.Stat(filepath.Dir(filepath.Dir(dir)))).Mode()))
	must(t, filepath.WalkDir(dir, func(name string, _ fs.DirEntry, _ error) error { return os.Chown(name, serviceUser, serviceUser) }))
}

func TestRootFollowsNoLinkInAUsersDesign(t *testing.T) {
	t.Parallel()
	tickets := design(t, "../designs/tickets")
	c := up(t, tickets)
	instep(t, 0, "down", "--dir", c.Dir)
	giveToService(t, c.Dir)
	own := filepath.Join(t.TempDir(), "own")
	must(t, os.WriteFile(own, []byte("root's"), 0o600))
	for _, dir := range []string{filepath.Join(c.Dir, "design"), tickets} {
		cache := filepath.Join(dir, "instep.checked.json")
		must(t, os.RemoveAll(cache))
		must(t, os.Symlink(own, cache))
		instep(t, 0, "build", dir, "--emit", filepath.Join(dir, "go"))
		if text := string(must1(os.ReadFile(own))); text != "root's" {
			t.Fatalf("a build of %s wrote over root's file", dir)
		}
	}
	requireServiceOwns(t, filepath.Join(c.Dir, "design", "go"))
}

func TestAUsersProgramRunsApartFromRootsTerminal(t *testing.T) {
	t.Parallel()
	c := up(t, switchDesign(t, "v1"), "--unchecked")
	instep(t, 0, "down", "--dir", c.Dir)
	sessions := filepath.Join(c.Dir, "sessions")
	for _, binary := range append(must1(filepath.Glob(c.VersionBinary("*"))), filepath.Join(c.Dir, "bin", "node")) {
		must(t, os.Rename(binary, binary+".real"))
		must(t, os.WriteFile(binary, fmt.Appendf(nil, "#!/bin/sh\ncut -d' ' -f6 /proc/$$/stat >> '%s'\nexec '%s.real' \"$@\"\n", sessions, binary), 0o700))
	}
	instep(t, 0, "up", switchDesign(t, "v2"), "--dir", c.Dir, "--unchecked")
	for session := range strings.FieldsSeq(string(must1(os.ReadFile(sessions)))) {
		if session == fmt.Sprint(must1(unix.Getsid(0))) {
			t.Fatal("the folder's program ran in the operator's session")
		}
	}
}

func TestRootKeepsOutOfAFolderThatAppearsLate(t *testing.T) {
	t.Parallel()
	dir, machines := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "machines.toml")
	must(t, os.Mkdir(dir, 0o700))
	giveToService(t, dir)
	must(t, os.Rename(dir, dir+".away"))
	must(t, unix.Mkfifo(machines, 0o600))
	appeared := make(chan error, 1)
	go func() {
		pipe, err := os.OpenFile(machines, os.O_WRONLY, 0) // waits until the tool has begun
		if err == nil {
			err = os.Rename(dir+".away", dir)
			_, unwritten := pipe.WriteString("[[machine]]\nname = 'a'\naddress = '127.0.0.2'\n[[machine]]\nname = 'b'\naddress = '127.0.0.3'\n")
			err = errors.Join(err, unwritten, pipe.Close())
		}
		appeared <- err
	}()
	if _, said := instep(t, 2, "plan", switchDesign(t, "v1"), machines, "--dir", dir, "--unchecked"); !strings.Contains(said, "belongs to user") {
		t.Errorf("plan said: %s", said)
	}
	must(t, <-appeared)
	if left := must1(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("root has left %v there", left)
	}
}

func TestRootStaysRootInAFolderThatIsNoClusters(t *testing.T) {
	t.Parallel()
	tickets := design(t, "../designs/tickets")
	cache := filepath.Join(tickets, "instep.checked.json")
	must(t, errors.Join(os.WriteFile(filepath.Join(tickets, "cluster.toml"), nil, 0o600), os.WriteFile(cache, nil, 0o600)))
	giveToService(t, tickets)
	instep(t, 0, "build", tickets, "--emit", filepath.Join(t.TempDir(), "go"))
	if len(must1(os.ReadFile(cache))) == 0 {
		t.Error("the checks are not remembered")
	}
	requireServiceOwns(t, cache)
}

func TestAUsersProgramGetsNothingOfRootsEnvironment(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/tickets"), "--unchecked")
	instep(t, 0, "down", "--dir", c.Dir)
	giveToService(t, c.Dir)
	start := exec.Command(tool, "up", "--dir", c.Dir)
	start.Env = append(os.Environ(), "DEPLOY_TOKEN=hush", "INSTEP_TOKEN=hush", "GOGC=150")
	if said, err := start.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	if got := string(must1(os.ReadFile(fmt.Sprintf("/proc/%d/environ", c.status()[0].Pid)))); strings.Contains(got, "hush") || !strings.Contains(got, "GOGC=150") {
		t.Error("the host has root's private variables, or lacks GOGC")
	}
}
