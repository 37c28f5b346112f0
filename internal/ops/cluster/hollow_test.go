package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/runtime/node"
)

func TestAGroupWhoseNodesAreAllHollowCanBeOpened(t *testing.T) {
	t.Parallel()
	f, first := stallSnapshot(t, 1000)
	// A leader without a sure follower resigns, so the two become hollow in turn, and the first one's disk is kept aside meanwhile.
	swapDisk := func(id int, memoryMiB int64) (old string) {
		old = filepath.Join(f.Dir, fmt.Sprint("aside-", id))
		succeed(t, f.Stop(t.Context(), machine.Halt, machine.HostLock(id)), os.Rename(f.DataDir(id), old))
		f.MemoryMiB = memoryMiB
		succeed(t, f.Save(), f.Start(id))
		return old
	}
	hollowDisk := swapDisk(first, 0)
	var second int
	eventually(t, "all were sure, and one led", func() bool {
		nodes := f.Status(t.Context()).Nodes
		for _, n := range nodes {
			if n.ID != first && !n.Serving {
				second = n.ID
			}
		}
		return slices.ContainsFunc(nodes, func(n Node) bool { return n.Serving }) && !slices.ContainsFunc(nodes, func(n Node) bool { return !n.Well() })
	})
	swapDisk(second, deploy.MinMemoryMiB)
	eventually(t, "its memory was full too", func() bool {
		return fmt.Sprint(f.Status(t.Context()).Nodes[second].Vars["pressure"]) == fmt.Sprint(int(node.MemoryFull))
	})
	must(f.Down(t.Context()))
	succeed(t, os.RemoveAll(f.DataDir(first)), os.Rename(hollowDisk, f.DataDir(first)))
	f.MemoryMiB = 0
	succeed(t, f.Save(), os.RemoveAll(f.WitnessDir()), f.Start(first), f.Start(second))
	eventually(t, "both were unsure", func() bool {
		nodes := f.Status(t.Context()).Nodes
		return nodes[first].Unsure && nodes[second].Unsure
	})
	if err := f.Trust(t.Context(), []int{first, second}); !strings.Contains(fmt.Sprint(err), "nothing was changed: each of these nodes") {
		t.Fatalf("trust gave %v", err)
	}
	trustOnly(t, f, []int{first, second}, second)
}
