package audit

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

var upgrade = flag.Bool("upgrade", false, "run TestUpgrade without -long")

// lastRelease has the source of the last release's tool and designs, since a checkout need not have git's history.
const lastRelease = "testdata/instep-262fd4c.tar.gz"

// oldRelease gives the tool and the store that the environment names, or else builds the last release.
func oldRelease(t *testing.T) (tool, store string) {
	if tool, store = os.Getenv("INSTEP_OLD_TOOL"), os.Getenv("INSTEP_OLD_DESIGN"); tool != "" || store != "" {
		if tool == "" || store == "" {
			t.Fatal("INSTEP_OLD_TOOL and INSTEP_OLD_DESIGN go together")
		}
		return tool, store
	}
	dir := t.TempDir()
	tool = filepath.Join(dir, "instep")
	for _, cmd := range []*exec.Cmd{
		exec.Command("tar", "-xzf", lastRelease, "-C", dir),
		exec.Command("go", "build", "-C", dir, "-trimpath", "-buildvcs=false", "-ldflags=-s", "-o", tool, "./cmd/instep"),
	} {
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", cmd.Args, err, out)
		}
	}
	return tool, filepath.Join(dir, "designs", "kv")
}

// A cluster that an earlier release made opens whole under today's tool and design, however it ended.
func TestUpgrade(t *testing.T) {
	if !*upgrade && *long == 0 {
		t.Skip("needs -upgrade or -long")
	}
	tool, oldDesign := oldRelease(t)
	for _, v := range []struct{ layout, retain string }{{"node", "8"}, {"node", "2048"}, {"host", "8"}, {"host", "2048"}} {
		for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "stopped": syscall.SIGTERM} {
			t.Run(v.layout+", "+v.retain+" MiB, "+name, func(t *testing.T) {
				r := newTrial(recipe{tool: tool, design: oldDesign, layout: v.layout, groups: 3,
					options: []string{"--retain", v.retain}, direct: true}.create(t))
				r.load.values = largeValue
				r.load.start(10 * time.Millisecond)
				r.startTraffic(2*time.Second, "--threads 2 --preload --keys 100000 --rate 50000").traffic(t)
				r.inflict(kills[0])
				r.end(signal, r.all()...) // Writes are in flight.
				r.load.stop()

				r.tool = binary
				if v := r.verify("--lost=-1"); !v.onlyGaps(deleted) {
					t.Errorf("on the old recording, today's verify exited with %d: %s", v.code, v.text)
				}
				out, err := r.instep("up", design, "--unchecked")
				_, downErr := r.instep("down")
				if err != nil || downErr != nil {
					t.Fatalf("up: %v, down: %v: %s", err, downErr, out)
				}
				r.mend("the upgrade")
				must(t, r.load.readBack())
				r.load.start(10 * time.Millisecond)
				for _, f := range kills {
					r.inflict(f)
				}
				r.conclude()
				r.allBootsIntact()
				if v := r.verify("--lost=-1"); !v.onlyGaps(deleted, "another design") || v.Events == 0 {
					t.Errorf("after the upgrade, verify exited with %d: %s", v.code, v.text)
				}
				r.end(syscall.SIGINT, r.all()...)
				if v := r.verify("--lost=-1"); !v.onlyGaps(deleted, "another design") || v.Events == 0 && !r.onlyLastCheckpoints() {
					t.Errorf("after the upgrade and a stop, verify exited with %d: %s", v.code, v.text)
				}
			})
		}
	}
}
