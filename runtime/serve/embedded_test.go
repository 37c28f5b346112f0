package serve

import (
	"errors"
	"log/slog"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/selftest/porttest"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
)

// shareSockets keeps a copy of each socket of this process to the test's end, as a child has from its fork to its exec.
func shareSockets(t *testing.T) {
	open, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range open {
		fd, _ := strconv.Atoi(entry.Name())
		if _, err := unix.Getsockname(fd); err != nil {
			continue
		}
		if shared, err := unix.Dup(fd); err == nil {
			t.Cleanup(func() { _ = unix.Close(shared) })
		}
	}
}

// foundOneNode gives a design, and the folder of a new cluster with one node of it.
func foundOneNode(t *testing.T) (*node.Design, string) {
	c, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Layout: deploy.NodeLayout, Port: porttest.Reserve(t)})
	if err != nil {
		t.Fatal(err)
	}
	c.Dir = t.TempDir()
	t.Cleanup(func() { _ = os.RemoveAll(c.WitnessDir()) })
	if err := errors.Join(c.Save(), machine.Machine{Cluster: c}.Found("")); err != nil {
		t.Fatal(err)
	}
	design := nodetest.Design(1, node.KindLink)
	design.Settings[nodetest.Port].Protocol = ""
	return design, c.Dir
}

func TestANodeStartsAgainWhileItsProgramStartsAChild(t *testing.T) {
	design, dir := foundOneNode(t)
	for start := range 3 {
		e, err := Embed(design, dir, 0, Program{Log: slog.New(slog.DiscardHandler)})
		if err == nil {
			shareSockets(t)
			err = e.Stop()
		}
		if err != nil {
			t.Fatalf("start %d: %v", start, err)
		}
	}
}
