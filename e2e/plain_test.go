package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// These plain designs must run as their models do.

func TestADurableFunctionThatOnlyLosesKeysSurvivesARestart(t *testing.T) {
	t.Parallel()
	dir := design(t, "testdata/jobs")
	c := up(t, dir)
	c.awaitShown("done", "3")
	instep(t, 0, "down", "--dir", c.Dir)
	c.restart()
	c.awaitShown("waiting", "<<>>")
	c.awaitShown("handed", "3")
	c.verify("--invariant", "EachOnce")
}

func TestWhatOneStepSendsToABoxArrivesWhole(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/books"))
	c.awaitShown("booked", "15000")
	if skew := c.shown("skew"); skew[0] != "0" {
		t.Errorf("the reader saw a debit without its credits: the skew is %v", skew)
	}
	c.verify()
}

func TestAnyNewValueOfASetWithAddressesIsSent(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/asking"), "--unchecked")
	c.awaitShown("served", "1")
	c.verify()
}

func TestPartsWhoseKeysAreNotTheNodesIdsAreShownAndJudged(t *testing.T) {
	t.Parallel()
	for _, hosts := range []string{"<<1, 3, 2>>", "<<1, 4, 5>>"} {
		t.Run(hosts, func(t *testing.T) {
			t.Parallel()
			dir := design(t, "testdata/painters")
			edit(t, filepath.Join(dir, "hosts.tla"), "<<1, 3, 2>>", hosts)
			edit(t, filepath.Join(dir, "hosts.tla"), "1..3", `{HostOf[p] : p \in Painters}`)
			c := up(t, dir)
			c.awaitShown("pc", "Done", "Done", "Done", "Done")
			if v := c.verify("--invariant", "Painted"); v.Cuts == 0 {
				t.Error("the invariant was never evaluated")
			}
			if out, _ := instep(t, 1, "verify", "--dir", c.Dir, "--invariant", "colour[HostOf[3]] = 0"); !strings.Contains(string(out), "is false") {
				t.Errorf("of a false invariant, verify says:\n%s", out)
			}
		})
	}
}

func TestABagOfEqualMessagesMakesItsSenderWait(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/heap"), "--unchecked")
	c.awaitShown("most", "10")
	c.awaitShown("taken", "50")
	c.awaitShown("most", "10")
	c.verify()
}

func TestAPlainRecordingOfTheReleaseStillPasses(t *testing.T) {
	t.Parallel()
	c := unpackRelease(t, "testdata/commit-262fd4c.tar.gz")
	must(t, os.RemoveAll(filepath.Join(c.Dir, "checked.json")))
	if v := c.verify("--invariant", "Consistent"); v.Events < 50 {
		t.Errorf("the verdict is %+v", v)
	}
}

// Each of three nodes broadcasts 100 numbers. That release left them idle, with full boxes and outboxes.
func TestNodesThatAFullOutboxStoppedInAReleasePassAndGoOn(t *testing.T) {
	t.Parallel()
	c := unpackRelease(t, "testdata/relay-513a21a5.tar.gz")
	c.verify()
	instep(t, 0, "up", design(t, filepath.Join(c.Dir, "design")), "--dir", c.Dir, "--unchecked")
	c.awaitShown("pc", "Done", "Done", "Done")
	c.awaitShown("got", "200", "200", "200")
	c.verify()
}

func TestMessagesForAThreadThatIsDoneHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/threads"), "--unchecked")
	c.awaitShown("Worker.seen", "30")
	c.verify()
}

func TestAProcessThatUsesNoMailboxRuns(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/loner"))
	c.awaitShown("seen", "3")
	c.awaitShown("worked", "1")
	c.verify()
}
