package audit

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

var upgrade = flag.Bool("upgrade", false, "run the upgrades from earlier releases without -long")

// These have the sources of a release's tool and designs, since a checkout need not have git's history.
const lastRelease, fourthRelease = "testdata/instep-77c29e51.tar.gz", "testdata/instep-271c1f22.tar.gz"

// oldRelease gives the tool and the store that the environment names, or else builds those of an archive.
func oldRelease(t *testing.T, archive string) (tool, store string) {
	if !*upgrade && *long == 0 {
		t.Skip("needs -upgrade or -long")
	}
	if tool, store = os.Getenv("INSTEP_OLD_TOOL"), os.Getenv("INSTEP_OLD_DESIGN"); tool != "" || store != "" {
		if tool == "" || store == "" {
			t.Fatal("INSTEP_OLD_TOOL and INSTEP_OLD_DESIGN go together")
		}
		return tool, store
	}
	dir := t.TempDir()
	tool = filepath.Join(dir, "instep")
	for _, cmd := range []*exec.Cmd{
		exec.Command("tar", "-xzf", archive, "-C", dir),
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
	tool, oldDesign := oldRelease(t, fourthRelease)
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

// A cluster of the last release gets today's host by host, goes back, and gets it again. Meanwhile clients use transfers,
// ids and expiry, half of them through that release's proxy. Every answer is right, and the recording shows that the replicas agree.
func TestRollingFromLastRelease(t *testing.T) {
	tool, oldDesign := oldRelease(t, lastRelease)
	c := planWithTool(t, tool, 5, oldDesign, true)
	oldProxy := c.startProxy()
	r := loaded(c)
	b := r.openBank(true, oldProxy.addr, 20*time.Millisecond)
	m := r.openMarket(8, 40*time.Millisecond)
	r.load.start(20 * time.Millisecond)
	for _, target := range []string{design, "--reverse", design} {
		r.mustUpgrade(target)
		r.inflicted++
	}
	r.load.stop()
	r.noMessageUnreadable()
	r.load.polite = false
	r.inflictAll(kills, 1) // Other replicas then answer.
	b.settle()
	m.settle()
	r.conclude()
	replay := r.startVerify("--lost=-1", "--replay")
	replay.patience = 20 * time.Minute // Millions of steps, each with the invariants, take minutes of one core.
	r.mustFit(replay.verdict(t), passes)
	r.allBootsIntact()
}

// A loaded cluster of 0.4.0 gets today's release host by host. No request fails, and the recording of both passes.
func TestRollingFromFourthRelease(t *testing.T) {
	tool, oldDesign := oldRelease(t, fourthRelease)
	t.Run("one machine", func(t *testing.T) {
		r := loaded(recipe{tool: tool, design: oldDesign, layout: "host", groups: 3, direct: true}.create(t))
		t.Cleanup(func() { // The upgrade starts a checker, which writes in the folder.
			r.kill(r.all()...)
			_, err := r.instep("down")
			must(t, err)
		})
		r.upgradeUnderLoad()
	})
	t.Run("five machines", func(t *testing.T) { loaded(planWithTool(t, tool, 5, oldDesign, true)).upgradeUnderLoad() })

	t.Run("a setting that it does not know", func(t *testing.T) {
		r := newTrial(planWithTool(t, tool, 5, oldDesign, true))
		r.tool = binary
		r.mustUpgrade(design)
		if out, err := r.instep("set", "strict_writes=true"); err == nil || !strings.Contains(string(out), "first restart it") {
			t.Fatalf("beside its supervisors, set gave %v: %s", err, out)
		}
		r.end(syscall.SIGTERM, r.all()...)
		r.mend("a restart of the supervisors")
		if out, err := r.instep("set", "strict_writes=true"); err != nil {
			t.Fatalf("set: %v: %s", err, out)
		}
		// The hosts now write a format that 0.4.0 cannot read, so the way back is to its design on this runtime.
		if out, err := r.instep("upgrade", "--reverse", "--unchecked"); err != nil {
			t.Fatalf("the reversal gave %v: %s", err, out)
		}
		if out, err := r.instep("verify"); err != nil {
			t.Fatalf("verify of both formats gave %v: %s", err, out)
		}
		r.awaitWhole("the reversal")
		k := r.newCourier("")
		defer k.close()
		if k.insist(r.groupOf("{k}"), strings.Fields("CLIENT NO-RESEND ON"), strings.Fields("SET {k} 1")) == nil {
			t.Fatal("after the reversal, the cluster takes no write")
		}
		r.eventually(func() string {
			if o := r.load.ask(r.leader(0), patient, r.load.receipt(0)); o.outcome() == answered {
				t.Fatalf("after the reversal, a write without an id was run: %v", o)
			} else if o.reply == "" || o.interrupted() {
				return o.String()
			}
			return ""
		})
	})

	// One machine misses the upgrade, so the releases run side by side through faults, and the others must then go back.
	t.Run("side by side, and back", func(t *testing.T) {
		r := loaded(planWithTool(t, tool, 5, oldDesign, true))
		r.load.start(10 * time.Millisecond)
		missed := pick(r.all()...)
		r.kill(missed)
		var result struct{ Result string }
		j := r.launch("upgrade", design, "--unchecked", "--timeout", "10s")
		if j.wait(t, &result) != 3 {
			t.Fatalf("with a machine down, upgrade did not exit with 3: %s", &j.out)
		}
		r.mend("an upgrade that a machine missed")
		if n := r.programs(); n != 2 {
			t.Fatalf("the machines have %d different programs, and not both releases: %s", n, &j.out)
		}
		for _, f := range kills {
			r.inflict(f)
		}
		r.mustUpgrade("--reverse")
		if n := r.programs(); n != 1 {
			t.Fatalf("after the reversal, the machines have %d different programs", n)
		}
		r.inflict(kills[0])
		r.load.stop()
		r.upgradeUnderLoad()
	})
}

// loaded fills a cluster of an earlier release, and hands it to today's tool.
func loaded(c *cluster) *trial {
	r := newTrial(c)
	r.load.polite = true
	r.startTraffic(time.Second, "--preload "+upgradeTraffic).traffic(r.t)
	r.tool = binary
	return r
}

const upgradeTraffic = "--threads 2 --keys 100000 --rate 10000"

// programs counts the different node binaries that the hosts run.
func (r *trial) programs() int {
	sums := map[[sha256.Size]byte]bool{}
	for h := range r.hosts {
		program, err := os.ReadFile(fmt.Sprintf("/proc/%d/exe", r.hostProcess(h)))
		must(r.t, err)
		sums[sha256.Sum256(program)] = true
	}
	return len(sums)
}

func (r *trial) upgradeUnderLoad() {
	j := r.startTraffic(time.Hour, upgradeTraffic)
	r.onlyRedirects("the upgrade", func() { r.mustUpgrade(design) })
	must(r.t, j.cmd.Process.Signal(syscall.SIGINT))
	if seen := j.traffic(r.t); seen.Errors > 0 {
		r.t.Errorf("the load met errors: %+v", seen)
	} else if seen.Unknown > 0 {
		pickByLength(r.t.Logf, r.t.Errorf)("the load was left with unknown outcomes: %+v", seen)
	}
	r.noMessageUnreadable()
	r.load.polite = false
	r.inflictAll(kills, 1)
	r.conclude()
	r.mustVerify(passes, "--lost=-1", "--replay")
	r.mustVerify(passes)
	r.allBootsIntact()
}

// noMessageUnreadable requires that each version could read all that the other sent. A loss stalls a group, which only -long judges.
func (r *trial) noMessageUnreadable() {
	for h := range r.hosts {
		log, err := os.ReadFile(filepath.Join(r.dir, "logs", fmt.Sprintf("host-%d.log", h)))
		must(r.t, err)
		if line := unreadable.Find(log); line != nil {
			r.t.Errorf("host %d: %s", h, line)
		}
	}
}

var unreadable = regexp.MustCompile(`.*(lost a message|designs are incompatible|malformed bytes).*`)
