package resize_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/disk/record"
)

// Node 0 is its whole group. Only m3 has heard from it, and the joining of m4 has ended that neighbourhood.
// The others' files are removed, as if they had been cut off from it.
func TestAnEmptyDiskDoesNotPassWithNeighboursThatNeverKnewIt(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 3\nreplicas = 1\nno_check = true\nno_copy = true\nrepair_after = '0s'")
	heardBy := func(name string) []string {
		files, _ := filepath.Glob(filepath.Join(f.dir(name), "run", "*.heard-0.*")) // the pattern is well formed
		return files
	}
	f.eventually("m3 has heard from node 0", func() bool {
		return slices.ContainsFunc(heardBy("m3"), func(file string) bool {
			content, _ := os.ReadFile(file)
			return record.ReadReceipt(content) != nil
		})
	})
	f.join("m4")
	for _, name := range []string{"m1", "m2", "m3", "m4"} {
		f.cutPower(name)
	}
	f.must(os.RemoveAll(f.open("m1").DataDir(0)), os.RemoveAll(filepath.Join(f.dir("m1"), "run")))
	for _, file := range append(heardBy("m2"), heardBy("m4")...) {
		f.must(os.Remove(file))
	}
	for _, name := range []string{"m1", "m2", "m4"} {
		f.start(name)
	}
	f.awaitRefusalOfNode0("compared its log with m3")
	f.start("m3")
	f.awaitRefusalOfNode0("its disk has gone back")
}

func (f *fleet) awaitRefusalOfNode0(reason string) {
	f.eventually("node 0 says: "+reason, func() bool {
		n := f.status().Nodes[0]
		if n.Design != "" {
			f.Fatal("node 0 runs on the empty disk")
		}
		return strings.Contains(n.Problem, reason)
	})
}
