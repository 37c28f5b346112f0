package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
	reports "instep/internal/engine/process/verdict"
)

// These tests require that a verdict says just what was judged. Each node of their design has a level that clients set.

// gauges runs a copy of that design on three machines.
func gauges(t *testing.T, dir string, groups int) *fleet {
	const here = "127.0.0.1"
	f := planFleet(t, dir, fmt.Sprintf("replicas = 3\ngroups = %d\nlayout = 'host'\n", groups), here, here, here)
	f.runAll("--found")
	f.awaitRunning()
	return f
}

func (f *fleet) awaitRunning() {
	f.t.Helper()
	eventually(f.t, "all nodes ran", func() bool {
		return !slices.ContainsFunc(f.status(), func(n nodeStatus) bool { return n.Role != "running" })
	})
}

func (c *cluster) setLevel(node int, levels ...int64) {
	c.t.Helper()
	for _, level := range levels {
		instep(c.t, 0, "call", "--dir", c.Dir, "--node", fmt.Sprint(node), "--", fmt.Sprint(level))
	}
}

// answers requires the exit code of a command, and a part of what it says. It gives all of that.
func answers(t testing.TB, code int, part string, args ...string) string {
	t.Helper()
	out, said := instep(t, code, args...)
	if said += string(out); !strings.Contains(said, part) {
		t.Errorf("instep %v: want %q in:\n%s", args, part, said)
	}
	return said
}

// laterGauge is the design with other steps.
func laterGauge(t *testing.T) string {
	dir := design(t, "testdata/gauge")
	edit(t, filepath.Join(dir, "gauge.tla"), "heard := net[self];", "heard := net[self] + 1;")
	return dir
}

func TestGroupsWhoseCheckingIsOffGetNoPass(t *testing.T) {
	t.Parallel()
	f := gauges(t, design(t, "testdata/gauge"), 1)
	instep(t, 0, "set", "--dir", f.dirs[0], "no_check=true")
	eventually(t, "no checker judged any more", func() bool { return f.soFar().Result == "none" })
	f.setLevel(0, -5)
	answers(t, 3, "has checked nothing of groups [0]", "verify", "--dir", f.Dir)
	answers(t, 1, "NotNegative is false", "verify", "--dir", f.Dir, "--replay")
}

func TestIdleGroupsLeaveNoGap(t *testing.T) {
	t.Parallel()
	f := gauges(t, design(t, "testdata/gauge"), 3)
	answers(t, 3, "holds no step", "verify", "--dir", f.Dir, "--replay")
	f.setLevel(0, 1)
	answers(t, 0, "pass", "verify", "--dir", f.Dir, "--replay")
}

func TestAFolderThatMissedAnUpgradeFailsNoRun(t *testing.T) {
	t.Parallel()
	f := gauges(t, design(t, "testdata/gauge"), 1)
	instep(t, 0, "upgrade", laterGauge(t), "--dir", f.dirs[0], "--unchecked")
	f.setLevel(0, 1, 2, 3)
	answers(t, 2, "has not been sent", "verify", "--dir", f.Dir, "--replay")
	answers(t, 2, "has not been sent", "log", "--dir", f.Dir, "--node", "1")
	answers(t, 0, "pass", "verify", "--dir", f.dirs[0])
}

func TestAGivenDesignPassesNoStepOfAnotherVersion(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/gauge"), "--unchecked")
	c.setLevel(0, 1, 2, 3)
	later := laterGauge(t)
	instep(t, 0, "upgrade", later, "--dir", c.Dir, "--unchecked")
	c.verify()
	edit(t, filepath.Join(later, "gauge.tla"), "level := r.body;", "level := r.body + 2;")
	answers(t, 3, "not against the given one", "verify", "--dir", c.Dir, "--design", later)
}

func TestADeadMachineSwitchesNoNewInvariantOff(t *testing.T) {
	t.Parallel()
	const here, added = "127.0.0.1", "applied[1] + applied[2] < 100"
	dir := design(t, "../designs/kv")
	f := planFleet(t, dir, "replicas = 5\ngroups = 1\nlayout = 'host'\n", here, here, here, here, here)
	f.runAll("--found")
	f.awaitSure()
	instep(t, 0, "down", "--dir", f.dirs[4])
	edit(t, filepath.Join(dir, "instep.toml"), "invariants = [", "invariants = ['"+added+"', ")
	instep(t, 0, "upgrade", dir, "--dir", f.dirs[0], "--unchecked")
	answers(t, 0, added, "verify", "--dir", f.dirs[0])
	f.keepWriting()()
	answers(t, 3, added+" does not hold", "verify", "--dir", f.dirs[0], "--replay")
	answers(t, 3, added+" does not hold", "verify", "--dir", f.dirs[0])
}

func TestASavedCopyIsNotHeldAgainstItsOriginalsWitness(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/gauge"), "--unchecked")
	c.setLevel(0, 1)
	c.verify()
	saved := t.TempDir()
	copyPrograms(t, saved, c.Dir)
	c.restart()
	c.setLevel(0, 2)
	answers(t, 0, "pass", "verify", "--dir", saved)
	answers(t, 1, "is false", "verify", "--dir", saved, "--invariant", "level[1] # 1")
}

func TestARedactedGapQuotesNoValue(t *testing.T) {
	t.Parallel()
	const card, sum = 4111222233334444, "level[1] + 9223372036854770001 >= 0"
	c := up(t, design(t, "testdata/gauge"), "--unchecked")
	c.setLevel(0, card)
	answers(t, 3, fmt.Sprint(card), "verify", "--dir", c.Dir, "--invariant", sum)
	page := filepath.Join(t.TempDir(), "report.html")
	said := answers(t, 3, "cannot follow: invariant:1:10 (values are left out)", "verify", "--dir", c.Dir, "--invariant", sum, "--redact", "--html", page)
	html, err := os.ReadFile(page)
	must(t, err)
	if said += string(html); strings.Contains(said, fmt.Sprint(card)) {
		t.Error(said)
	}
}

func TestAnAcknowledgedFailureStaysSoAtATakeover(t *testing.T) {
	t.Parallel()
	f := gauges(t, design(t, "testdata/gauge"), 1)
	f.setLevel(0, 1)
	f.awaitPass()
	f.setLevel(0, -5, 5)
	f.awaitVerdict("the failure was found", func(v soFar) bool { return v.Result == "fail" })
	instep(t, 0, "restart", "--dir", f.Dir)
	instep(t, 0, "acknowledge", "--dir", f.Dir)
	goesOn := func(node int) {
		t.Helper()
		before := f.soFar().Events
		repeat(func(int) { f.setLevel(node, 1) }, 0, 10)
		f.awaitVerdict("checking went on", func(v soFar) bool { return v.Result == "gaps" && v.Events >= before+10 })
		answers(t, 3, "gaps", "verify", "--dir", f.Dir)
	}
	goesOn(0)
	folder, err := deploy.Load(f.dirs[0])
	must(t, err)
	report, _ := reports.Load(folder, 0)
	checking := slices.Index(f.Machines(), report.Machine)
	instep(t, 0, "down", "--dir", f.dirs[checking])
	goesOn((checking + 1) % 3)
	f.setLevel((checking+1)%3, -7)
	answers(t, 1, "-7", "verify", "--dir", f.Dir)
}

func TestLogShowsTheEventThatVerifyNames(t *testing.T) {
	t.Parallel()
	const here = "127.0.0.1"
	f := planFleet(t, design(t, "../designs/kv"), "replicas = 3\ngroups = 1\nlayout = 'host'\n", here, here, here)
	f.runAll("--found")
	f.awaitSure()
	f.awaitCopies()
	advance := f.keepWriting()
	advance()
	f.awaitPass()
	f.loseMachine(0)
	background(t, f.command(0)...)
	f.awaitSure()
	advance()

	type event struct{ Event, Clock uint64 }
	var v struct {
		Bad event `json:"first_bad"`
	}
	out, _ := instep(t, 1, "verify", "--json", "--dir", f.Dir, "--invariant", "applied[1] < 2")
	must(t, json.Unmarshal(out, &v))
	show := []string{"log", "--dir", f.Dir, "--node", "0", "--at", fmt.Sprint(v.Bad.Event)}
	answers(t, 2, "--clock", show...)
	var shown event
	out, _ = instep(t, 0, append(show, "--clock", fmt.Sprint(v.Bad.Clock))...)
	if must(t, json.Unmarshal(out, &shown)); shown != v.Bad {
		t.Errorf("verify names %+v, and log shows %+v", v.Bad, shown)
	}
}
