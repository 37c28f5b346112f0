package cluster

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/machine"
	"instep/internal/selftest/known"
)

// stoppedPurse has paid 1.
func stoppedPurse(t *testing.T) purse {
	p := newPurse(t)
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	p.reboot()
	return p
}

func (p purse) reboot() {
	must(p.Down(p.t.Context()))
	noError(p.t, os.RemoveAll(p.WitnessDir()))
}

// copyTo copies the folder, over whatever is there, and deletes the copy's receipts.
func (p purse) copyTo(dir string) purse {
	noError(p.t, exec.Command("cp", "-aT", "--remove-destination", p.Dir, dir).Run())
	p.Folder = must(Open(dir))
	p.t.Cleanup(func() { _, _ = p.Down(context.Background()) })
	noError(p.t, os.Remove(p.Receipt(0)))
	return p
}

// payOnce runs the purse for one payment, and reboots.
func (p purse) payOnce(want string) {
	p.t.Helper()
	_, err := Up(p.t.Context(), Options{Dir: p.Dir})
	noError(p.t, err)
	p.pay(1, want)
	p.reboot()
}

func (p purse) requireRefusal(text string) {
	p.t.Helper()
	if _, err := Up(p.t.Context(), Options{Dir: p.Dir}); err == nil || !strings.Contains(err.Error(), text) {
		p.t.Fatalf("up said: %v", err)
	}
}

func TestAFolderThatWasMovedDoesNotStartInItsOldPlace(t *testing.T) {
	p := stoppedPurse(t)
	moved := p.copyTo(t.TempDir())
	moved.payOnce("<<2, {0, 1}, FALSE, 2>>")
	p.requireRefusal("has since run in " + moved.Dir)

	// It moves back, and the other disk is then not mounted.
	must(p.Down(t.Context()))
	noError(t, os.RemoveAll(p.DataDir(0)))
	moved.copyTo(p.Dir).payOnce("<<3, {0, 1}, FALSE, 3>>")
	noError(t, os.Rename(p.Dir, filepath.Join(t.TempDir(), "away")))
	moved.requireRevival(Options{Dir: moved.Dir})
	moved.requireGap(true)
	moved.reboot()
	moved.payOnce("<<3, {0, 1}, FALSE, 3>>")
}

func TestACopyThatTakesNoStepLeavesItsOriginalAlone(t *testing.T) {
	p := stoppedPurse(t)
	backup := p.copyTo(t.TempDir())
	noError(t, os.RemoveAll(backup.DataDir(0)))
	backup.requireRefusal("--revive")
	backup.reboot()
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
}

func TestTheOriginalOfATrialStartsWithoutItsNote(t *testing.T) {
	p := stoppedPurse(t)
	p.copyTo(t.TempDir()).payOnce("<<2, {0, 1}, FALSE, 2>>")
	note := filepath.Join(p.Dir, "run", "host-0.1.home")
	p.requireRefusal(note)
	noError(t, os.Remove(note))
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
}

func TestTheAdviceAfterATrialHelpsWithoutAReboot(t *testing.T) {
	p := stoppedPurse(t)
	noError(t, p.copyTo(t.TempDir()).upAndDown())
	note := filepath.Join(p.Dir, "run", "host-0.1.home")
	p.requireRefusal(note + ", and also " + p.Witness(0) + "*")
	for _, file := range append(must(filepath.Glob(p.Witness(0)+"*")), note) {
		noError(t, os.Remove(file))
	}
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
	p.requireGap(false)
}

// upAndDown gives the error of a start, and keeps the witness.
func (p purse) upAndDown() error {
	_, err := Up(p.t.Context(), Options{Dir: p.Dir})
	must(p.Down(p.t.Context()))
	return err
}

func TestATrialOfACopyLeavesItsOriginalAbleToStart(t *testing.T) {
	p := stoppedPurse(t)
	trial := p.copyTo(t.TempDir())
	succeed(t, os.Remove(filepath.Join(trial.Dir, "run", "host-0.1.home")), trial.upAndDown())
	wrong := p.upAndDown()
	noError(t, os.RemoveAll(p.WitnessDir()))
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
	p.requireGap(false)
	known.Issue(t, "a-trial-of-a-copy-locks-out-the-original", wrong)
}

func TestALiveFolderStartsAfterChangingPlacesWithItsOriginal(t *testing.T) {
	p := stoppedPurse(t)
	other, between := p.copyTo(t.TempDir()), filepath.Join(t.TempDir(), "between")
	other.payOnce("<<2, {0, 1}, FALSE, 2>>")
	succeed(t, os.Rename(p.Dir, between), os.Rename(other.Dir, p.Dir), os.Rename(between, other.Dir))
	wrong := p.upAndDown()
	noError(t, os.Remove(filepath.Join(p.Dir, "run", "host-0.1.home")))
	p.payOnce("<<3, {0, 1}, FALSE, 3>>")
	other.requireRefusal("has since run in")
	known.Issue(t, "swapped-folders-are-both-refused", wrong)
}

func TestACopyIsNotBehindAnOriginalThatHasLostTheSameData(t *testing.T) {
	p := stoppedPurse(t)
	noError(t, os.RemoveAll(p.DataDir(0)))
	moved := p.copyTo(t.TempDir())
	_, wrong := must(machine.Open(moved.Dir)).RequireHome(0)
	known.Issue(t, "a-copy-with-one-lost-disk-locks-both-folders", wrong)
}

// requireGap compares whether a boot says that the folder was old.
func (p purse) requireGap(want bool) {
	p.t.Helper()
	isOld := func(s record.Segment) bool { return s.Boot != nil && s.Boot.Copied }
	if slices.ContainsFunc(must(record.List(os.DirFS(p.DataDir(0)))).Segments, isOld) != want {
		p.t.Errorf("the recording says that the folder was old: %v", !want)
	}
}

func TestALinkThatIsPointedAtACopyDoesNotHideTheOriginal(t *testing.T) {
	p := stoppedPurse(t)
	linked, link := p, filepath.Join(t.TempDir(), "data")
	noError(t, os.Symlink(p.Dir, link))
	linked.Folder = must(Open(link))
	linked.payOnce("<<2, {0, 1}, FALSE, 2>>")
	moved := p.copyTo(t.TempDir())
	succeed(t, os.Remove(link), os.Symlink(moved.Dir, link))
	linked.payOnce("<<3, {0, 1}, FALSE, 3>>")
	p.requireRefusal("has since run in " + moved.Dir)
}

func TestOfSeveralCopiesOnlyOneStarts(t *testing.T) {
	p := stoppedPurse(t)
	first, second := p.copyTo(t.TempDir()), p.copyTo(t.TempDir())
	first.payOnce("<<2, {0, 1}, FALSE, 2>>")
	second.requireRefusal("has since run in " + first.Dir)
	third := first.copyTo(t.TempDir())
	third.payOnce("<<3, {0, 1}, FALSE, 3>>")

	second.requireRevival(Options{Dir: second.Dir})
	second.requireGap(true)
	second.reboot()
	for _, left := range []purse{p, first, third} {
		left.requireRefusal("has since run in " + second.Dir)
	}
}

func TestAnOldCopyDoesNotRetireItsOriginal(t *testing.T) {
	p := stoppedPurse(t)
	backup := p.copyTo(t.TempDir())
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
	backup.requireRefusal("has since run in " + p.Dir)
	p.payOnce("<<3, {0, 1}, FALSE, 3>>")
}

func TestARetiredFolderKeepsItsDesign(t *testing.T) {
	p := stoppedPurse(t)
	moved := p.copyTo(t.TempDir())
	moved.payOnce("<<2, {0, 1}, FALSE, 2>>")
	before := p.versions().Installed()
	p.change(purseDesign(t, inCents), true, "has since run in")
	if p.versions().Installed() != before {
		t.Error("the design was changed")
	}
	if exec.Command(p.Binary(), "settle", "--dir", p.Dir, "--id", "0").Run() == nil {
		t.Error("the log was settled")
	}
	moved.payOnce("<<3, {0, 1}, FALSE, 3>>")
}

func TestACopyThatCannotRetireItsOriginalDoesNotBoot(t *testing.T) {
	p := stoppedPurse(t)
	moved := p.copyTo(t.TempDir())
	running := must(machine.Lock(p.Dir, machine.HostLock(0)))
	moved.requireRefusal(p.Dir)
	running.Release()
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
}

func TestARetiredFolderStartsOnceItsDataIsBack(t *testing.T) {
	p := stoppedPurse(t)
	moved := p.copyTo(t.TempDir())
	moved.payOnce("<<2, {0, 1}, FALSE, 2>>")
	succeed(t, os.RemoveAll(p.DataDir(0)), os.CopyFS(p.DataDir(0), os.DirFS(moved.DataDir(0))))
	p.payOnce("<<3, {0, 1}, FALSE, 3>>")
	p.requireGap(false)
	moved.requireRefusal("has since run in " + p.Dir)
}

func TestAMoveGoesOnAfterADeathBetweenItsTwoNotes(t *testing.T) {
	p := stoppedPurse(t)
	moved := p.copyTo(t.TempDir())
	note := filepath.Join(moved.Dir, "run", "host-0.1.home")
	before := must(os.ReadFile(note))
	noError(t, exec.Command(moved.Binary(), "settle", "--dir", moved.Dir, "--id", "0").Run())
	noError(t, os.WriteFile(note, before, 0o600))
	moved.reboot()
	p.requireRefusal("has since run in " + moved.Dir)
	moved.payOnce("<<2, {0, 1}, FALSE, 2>>")
}

func TestAnOriginalThatItsCopyCannotReachDoesNotStart(t *testing.T) {
	p := stoppedPurse(t)
	moved, unmounted := p.copyTo(t.TempDir()), filepath.Join(t.TempDir(), "away")
	noError(t, os.Rename(p.Dir, unmounted))
	moved.payOnce("<<2, {0, 1}, FALSE, 2>>")
	noError(t, os.Rename(unmounted, p.Dir))
	var wrong error
	if _, err := Up(t.Context(), Options{Dir: p.Dir}); err == nil {
		p.pay(0, "<<1, {0, 1}, FALSE, 1>>")
		wrong = errors.New("the original starts without what its copy has confirmed")
	}
	known.Issue(t, "a-moved-folders-original-still-starts", wrong)
}
