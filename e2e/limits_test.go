package e2e

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// requireLimit verifies a stopped cluster, and requires a gap for a limit, at a modest cost in memory.
func (c *cluster) requireLimit(reason string, flags ...string) {
	c.t.Helper()
	cmd := exec.Command(tool, append([]string{"verify", "--json", "--dir", c.Dir}, flags...)...)
	out, _ := cmd.Output()
	var v struct {
		Result string
		Gaps   []struct {
			Reason string
			Limit  bool
		}
	}
	must(c.t, json.Unmarshal(out, &v))
	if cmd.ProcessState.ExitCode() != 3 || v.Result != "gaps" || len(v.Gaps) != 1 || !v.Gaps[0].Limit ||
		!strings.Contains(v.Gaps[0].Reason, reason) {
		c.t.Errorf("verify %v gives exit code %d and %s", flags, cmd.ProcessState.ExitCode(), out)
	}
	// A child's peak starts at that of its parent.
	var own syscall.Rusage
	must(c.t, syscall.Getrusage(syscall.RUSAGE_SELF, &own))
	peak := cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10
	if c.t.Logf("%s: %d MiB", reason, peak); peak > max(1024, own.Maxrss>>10) {
		c.t.Errorf("verify %v takes %d MiB", flags, peak)
	}
}

// Each formula is true of the run.
func TestALimitOfVerifyIsNoFailure(t *testing.T) {
	t.Parallel()
	source := design(t, "testdata/mint")
	c := up(t, source, "--unchecked", "--no-check")
	ask[int](t, c.client(0, 0), 25000)
	instep(t, 0, "down", "--dir", c.Dir)
	c.requireLimit("recursion is more than")
	// The limit of one invariant does not hide that another is false.
	instep(t, 1, "verify", "--dir", c.Dir, "--invariant", "minted = 0")
	instep(t, 2, "verify", "--dir", c.Dir, "--invariant", `TLCGet("level") < 2`)

	file := filepath.Join(source, "mint.tla")
	edit(t, file, `D \ {x}`, `{y \in D : y # x}`)
	c.requireLimit("recursion has built more than", "--design", source)

	edit(t, filepath.Join(source, "instep.toml"), `"Conserved"`, "")
	for reason, formula := range map[string]string{
		"too large to build": `{i \in 0..200 * minted : i = 0} = {0}`,
		"overflows 64 bits":  `minted * 4000000000 * 4000000000 >= 0`,
		"is infinite":        `\A n \in Nat : n + minted >= 0`,
	} {
		c.requireLimit(reason, "--design", source, "--invariant", formula)
	}

	edit(t, file, "minted = 0;", `minted = CHOOSE n \in {i \in 0..5000000 : i = 0} : TRUE;`)
	c.requireLimit("too large to build", "--design", source)
}

func TestACheckGoesOnAfterAContainedRecursion(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/nested"), "--unchecked", "--no-check")
	c.converse(0, "1200000 -> -1", "5 -> 5")
	c.verify()
	// The node can follow this one to its end, and the evaluator cannot.
	c.restart()
	c.converse(0, "25000 -> 25000")
	instep(t, 0, "down", "--dir", c.Dir)
	c.requireLimit("recursion is more than")
}

func TestTheVerdictCountsTheRewrittenStepsThatWereCompared(t *testing.T) {
	t.Parallel()
	source := design(t, "testdata/puts")
	c := up(t, source, "--unchecked", "--no-check")
	for key := range 5 {
		ask[int](t, c.client(0, 0), map[string]int{"key": key, "value": 1})
	}
	if v := c.verify(); v.Compared != 5 || v.Uncompared != 0 {
		t.Errorf("%d steps were compared, and %d were not", v.Compared, v.Uncompared)
	}
	// The node makes the same edits, but as this is written it cannot be evaluated.
	edit(t, filepath.Join(source, "puts.tla"), "(k :> v) @@ f",
		`[next |-> (k :> v) @@ f, unused |-> {i + v : i \in 1..5000000}].next`)
	out, _ := instep(t, 3, "verify", "--dir", c.Dir, "--design", source)
	for _, want := range []string{"no run of it could be compared", "0 were compared with the design as written, and 5 were not"} {
		if !strings.Contains(string(out), want) {
			t.Errorf("the verdict lacks %q:\n%s", want, out)
		}
	}
}
