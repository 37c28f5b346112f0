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
	"instep/internal/engine/process/freshness"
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

// copyTo copies the folder, over whatever is there.
func (p purse) copyTo(dir string) purse {
	if said, err := exec.Command("cp", "-afT", p.Dir, dir).CombinedOutput(); err != nil {
		p.t.Fatalf("%v: %s", err, said)
	}
	p.Folder = must(Open(dir))
	p.t.Cleanup(func() { _, _ = p.Down(context.Background()) })
	return p
}

// moveTo moves the folder as the manual says, and keeps the original.
func (p purse) moveTo(dir string) purse {
	noError(p.t, p.Retire())
	moved := p.copyTo(dir)
	noError(p.t, moved.AdoptRetired(false))
	return moved
}

// payOnce runs the purse for one payment, and reboots.
func (p purse) payOnce(want string) {
	p.t.Helper()
	p.payAndStop(want)
	p.reboot()
}

// payAndStop keeps the witness.
func (p purse) payAndStop(want string) {
	p.t.Helper()
	_, err := Up(p.t.Context(), Options{Dir: p.Dir})
	noError(p.t, err)
	p.pay(1, want)
	must(p.Down(p.t.Context()))
}

func (p purse) requireRefusal(text string) {
	p.t.Helper()
	if _, err := Up(p.t.Context(), Options{Dir: p.Dir}); err == nil || !strings.Contains(err.Error(), text) {
		p.t.Fatalf("up said: %v", err)
	}
}

// requireGap compares whether a boot says that the folder was old.
func (p purse) requireGap(want bool) {
	p.t.Helper()
	isOld := func(s record.Segment) bool { return s.Boot != nil && s.Boot.Copied }
	if slices.ContainsFunc(must(record.List(os.DirFS(p.DataDir(p.node)))).Segments, isOld) != want {
		p.t.Errorf("the recording says that the folder was old: %v", !want)
	}
}

func TestAnOriginalThatItsCopyCannotReachDoesNotStart(t *testing.T) {
	p := stoppedPurse(t)
	unretired, unmounted := p.copyTo(t.TempDir()), filepath.Join(t.TempDir(), "away")
	moved := p.moveTo(t.TempDir())
	succeed(t, os.Rename(p.Dir, unmounted), os.Remove(unretired.Receipt(0)))
	unretired.requireRefusal("is a copy")
	moved.payOnce("<<2, {0, 1}, FALSE, 2>>")
	noError(t, os.Rename(unmounted, p.Dir))
	p.requireRefusal("is retired")

	// It moves back, over its original.
	noError(t, os.RemoveAll(p.DataDir(0)))
	moved.moveTo(p.Dir).payOnce("<<3, {0, 1}, FALSE, 3>>")
	p.requireGap(false)
	for _, left := range []purse{moved, unretired} {
		left.requireRevival(Options{Dir: left.Dir})
		left.requireGap(true)
		left.reboot()
	}
	moved.payOnce("<<3, {0, 1}, FALSE, 3>>")
}

func TestACopyOfAFolderThatWasNotRetiredCannotTakeItsPlace(t *testing.T) {
	p := stoppedPurse(t)
	p.payAndStop("<<2, {0, 1}, FALSE, 2>>")
	backup := p.copyTo(t.TempDir())
	backup.requireRefusal("is a copy") // though the witness vouches for it
	if backup.AdoptRetired(true) == nil || !errors.Is(backup.Retire(), freshness.ErrCopy) {
		t.Fatal("a command took it for the original")
	}
	p.payOnce("<<3, {0, 1}, FALSE, 3>>")
	noError(t, os.RemoveAll(p.DataDir(0)))
	if err := backup.copyTo(p.Dir).Retire(); !errors.Is(err, freshness.ErrCopy) {
		t.Fatalf("once it was written over the original, retiring gave %v", err)
	}
}

func TestALinkThatIsPointedAtACopyDoesNotHideTheOriginal(t *testing.T) {
	p := stoppedPurse(t)
	linked, link := p, filepath.Join(t.TempDir(), "data")
	noError(t, os.Symlink(p.Dir, link))
	linked.Folder = must(Open(link))
	linked.payOnce("<<2, {0, 1}, FALSE, 2>>")
	point := func(at purse) {
		succeed(t, os.Remove(link), os.Symlink(at.Dir, link))
		linked.Folder = must(Open(link))
	}
	point(p.copyTo(t.TempDir()))
	linked.requireRefusal("is a copy")
	point(p.moveTo(t.TempDir()))
	linked.payOnce("<<3, {0, 1}, FALSE, 3>>")
	p.requireRefusal("is retired")
}

func TestARetiredFolderIsTakenBackOnlyOnPurpose(t *testing.T) {
	p := newPurse(t)
	if p.Retire() == nil {
		t.Fatal("it was retired while it ran")
	}
	p.reboot()
	succeed(t, p.Retire(), p.Retire())
	p.copyTo(t.TempDir()).requireRefusal("is retired")
	if err := p.AdoptRetired(false); err == nil || !strings.Contains(err.Error(), "--only-copy") {
		t.Fatalf("adopting the original gave %v", err)
	}
	succeed(t, p.AdoptRetired(true), p.AdoptRetired(true))
	p.payOnce("<<1, {0, 1}, FALSE, 1>>")
}

func TestOneRetirementLetsOneCopyStart(t *testing.T) {
	p := stoppedPurse(t)
	refused := func(twin purse) {
		t.Helper()
		if twin.AdoptRetired(false) == nil {
			t.Fatal("a copy that may be old was adopted")
		}
		twin.requireRefusal("is retired")
	}
	noError(t, p.Retire())
	calledOff := p.copyTo(t.TempDir())
	noError(t, p.AdoptRetired(true))
	refused(calledOff)
	noError(t, p.Retire())
	refused(calledOff)

	first, second := p.copyTo(t.TempDir()), p.copyTo(t.TempDir())
	succeed(t, p.Retire(), first.AdoptRetired(false), first.AdoptRetired(false))
	refused(second)
	noError(t, os.Rename(p.Dir, filepath.Join(t.TempDir(), "away")))
	refused(second)
	refused(second.copyTo(p.Dir))
	refused(second)
	noError(t, second.AdoptRetired(true))
	second.payOnce("<<2, {0, 1}, FALSE, 2>>")
	second.requireGap(false)
}

func TestAMoveDoesNotHideAnOldDataFolder(t *testing.T) {
	p := stoppedPurse(t)
	backup := p.copyTo(t.TempDir())
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
	moved := p.moveTo(t.TempDir())
	succeed(t, os.RemoveAll(moved.DataDir(0)), os.Rename(backup.DataDir(0), moved.DataDir(0)))
	moved.requireRefusal("older than the host's last run")
}

func TestATrialOfACopyLeavesItsOriginalAbleToStart(t *testing.T) {
	p := stoppedPurse(t)
	trial := p.copyTo(t.TempDir())
	noError(t, trial.AdoptForTrial())
	for _, want := range []string{"<<2, {0, 1}, FALSE, 2>>", "<<3, {0, 1}, FALSE, 3>>"} {
		trial.payAndStop(want)
		p.payAndStop(want)
	}
	p.requireGap(false)
}

func TestALiveFolderStartsAfterChangingPlacesWithItsOriginal(t *testing.T) {
	p := stoppedPurse(t)
	other, between := p.moveTo(t.TempDir()), filepath.Join(t.TempDir(), "between")
	other.payOnce("<<2, {0, 1}, FALSE, 2>>")
	succeed(t, os.Rename(p.Dir, between), os.Rename(other.Dir, p.Dir), os.Rename(between, other.Dir))
	p.payOnce("<<3, {0, 1}, FALSE, 3>>")
	other.requireRefusal("is retired")
}

func TestAFolderWithOneLostDiskCanBeMoved(t *testing.T) {
	t.Parallel()
	folders := founded(t)
	f := folders[0]
	must(f.Down(t.Context()))
	noError(t, os.RemoveAll(f.DataDir(0)))
	moved := purse{f, t, 0}.moveTo(t.TempDir())
	supervise(moved.Folder, "m0")
	awaitMessage(t, moved.Folder, 0, "state=blank")
}

func TestARetiredFolderKeepsItsDesign(t *testing.T) {
	p := stoppedPurse(t)
	moved := p.moveTo(t.TempDir())
	moved.payOnce("<<2, {0, 1}, FALSE, 2>>")
	before := p.versions().Installed()
	p.change(purseDesign(t, inCents), true, "is retired")
	if p.versions().Installed() != before {
		t.Error("the design was changed")
	}
	if exec.Command(p.Binary(), "settle", "--dir", p.Dir, "--id", "0").Run() == nil {
		t.Error("the log was settled")
	}
	moved.payOnce("<<3, {0, 1}, FALSE, 3>>")
}

func TestTheMarksOfTheLastReleaseStillHold(t *testing.T) {
	p := stoppedPurse(t)
	mark := func(text string) {
		noError(t, os.WriteFile(filepath.Join(p.Dir, "run", "host-0.1.home"), []byte(text), 0o600))
	}
	mark("moved to /elsewhere")
	p.requireRefusal("is retired")
	mark("ran in " + p.Dir)
	twin := p.copyTo(t.TempDir())
	noError(t, os.Remove(twin.Receipt(0)))
	twin.requireRefusal("is a copy")
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
	twin.requireRefusal("is a copy")
}

// restore writes a backup over the folder, and leaves none of the later data.
func (p purse) restore(backup purse) {
	noError(p.t, os.RemoveAll(p.DataDir(0)))
	backup.copyTo(p.Dir)
}

func TestARetiredFolderWrittenOverItsHeirIsNotAdoptedAgain(t *testing.T) {
	p := stoppedPurse(t)
	noError(t, p.Retire())
	moved := p.copyTo(t.TempDir())
	noError(t, freshness.Host{Machine: moved.Machine}.Inherit()) // an adoption that was interrupted
	noError(t, moved.AdoptRetired(false))
	moved.payOnce("<<2, {0, 1}, FALSE, 2>>")
	moved.restore(p)
	if moved.AdoptRetired(false) == nil {
		t.Fatal("one retirement was adopted twice")
	}
	moved.requireRefusal("is retired")
}

func TestAnOnlyCopyUsesUpTheRetirement(t *testing.T) {
	p := stoppedPurse(t)
	noError(t, p.Retire())
	noError(t, p.copyTo(t.TempDir()).AdoptRetired(true))
	if p.copyTo(t.TempDir()).AdoptRetired(false) == nil {
		t.Fatal("one retirement was adopted twice")
	}
}

func TestABackupFromJustAfterAnAdoptionIsKnownForOne(t *testing.T) {
	p := stoppedPurse(t)
	trial := p.copyTo(t.TempDir())
	noError(t, trial.AdoptForTrial())
	for _, adopted := range []purse{p.moveTo(t.TempDir()), trial} {
		backup := adopted.copyTo(t.TempDir())
		adopted.payOnce("<<2, {0, 1}, FALSE, 2>>")
		adopted.requireGap(false)
		adopted.restore(backup)
		noError(t, adopted.AdoptRetired(false))
		adopted.requireRefusal("overwritten")
	}
}

func TestABackupOfARetiredFolderBringsNoRetirementBack(t *testing.T) {
	for name, use := range map[string]func(purse){
		"adopted":    func(p purse) { noError(p.t, p.copyTo(p.t.TempDir()).AdoptRetired(false)) },
		"called off": func(p purse) { noError(p.t, p.AdoptRetired(true)) },
	} {
		t.Run(name, func(t *testing.T) {
			p := stoppedPurse(t)
			noError(t, p.Retire())
			backup := p.copyTo(t.TempDir())
			use(p)
			for _, note := range must(filepath.Glob(filepath.Join(p.Dir, "run", "*.heir*"))) {
				noError(t, os.Remove(note)) // as rsync --delete does
			}
			p.restore(backup)
			if backup.AdoptRetired(false) == nil {
				t.Fatal("one retirement was used twice")
			}
		})
	}
}

func TestACopyWithoutRunIsKnownForOne(t *testing.T) {
	p := stoppedPurse(t)
	twin := p.copyTo(t.TempDir())
	noError(t, os.RemoveAll(filepath.Join(twin.Dir, "run")))
	twin.requireRefusal("is a copy")
	if twin.AdoptRetired(true) == nil || !errors.Is(twin.Retire(), freshness.ErrCopy) {
		t.Fatal("a command took it for the original")
	}
	twin.requireRevival(Options{Dir: twin.Dir})
	twin.requireGap(true)
}
