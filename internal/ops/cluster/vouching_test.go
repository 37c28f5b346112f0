package cluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"instep/gateway/jsonport"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/known"
)

var namedFile = regexp.MustCompile(`the file (\S+\w)`)

// awaitConsentFile waits until the purse's host gives a reason, and gives the file that would overrule it.
func (p purse) awaitConsentFile(reason string) (problem string) {
	p.t.Helper()
	eventually(p.t, "the host said that "+reason, func() bool {
		problem = p.Status(p.t.Context()).Nodes[p.node].Problem
		return strings.Contains(problem, reason)
	})
	return namedFile.FindStringSubmatch(problem)[1]
}

func TestAConsentOverrulesOnlyTheRefusalThatNamedIt(t *testing.T) {
	p := stoppedPurse(t)
	aside := filepath.Join(p.Dir, "unmounted")
	refusal := func() (file string) {
		must(p.Down(t.Context()))
		noError(t, os.Rename(p.DataDir(0), aside))
		_, err := Up(t.Context(), Options{Dir: p.Dir})
		if err == nil {
			t.Fatal("it started on an empty disk")
		}
		return namedFile.FindStringSubmatch(err.Error())[1]
	}
	late := refusal()
	succeed(t, os.RemoveAll(p.DataDir(0)), os.Rename(aside, p.DataDir(0)))
	must(Up(t.Context(), Options{Dir: p.Dir}))
	succeed(t, os.WriteFile(late, nil, 0o600), os.WriteFile(p.Consent(0), nil, 0o600))
	noError(t, os.WriteFile(refusal(), nil, 0o600))
	p.payOnce("<<1, {0, 1}, FALSE, 1>>")
}

func TestALoneNodeConfirmsOnlyWhatARefereeHasHeardOf(t *testing.T) {
	p, machines := purses(t, purseDesign(t, ""), func(*Folder) {})
	client := jsonport.NewClient(must(net.Dial("tcp", p[0].Nodes[0].Client)), p[0].Password)
	defer func() { _ = client.Close() }()
	for _, release := range []func(file string){
		func(string) { supervise(machines[1], "m1") },
		func(file string) { noError(t, os.WriteFile(file, nil, 0o600)) },
	} {
		must(machines[1].Down(t.Context()))
		replied := make(chan error, 1)
		go func() { replied <- client.Call(1, new(string)) }()
		file := p[0].awaitConsentFile("confirms nothing")
		if len(replied) > 0 {
			t.Fatal("it has replied", <-replied)
		}
		release(file)
		noError(t, <-replied)
		p[0].awaitUp()
	}
}

func TestANodeOfTwoConfirmsOnlyWhatARefereeHasHeardOf(t *testing.T) {
	t.Parallel()
	f, machines := onMachines(t, purseDesign(t, "", "Ports({1})", "Ports({1, 2})", "Machine = 1", `Machine \in {1, 2}`), 2, 1, func(*Folder) {})
	must(machines[1].Down(t.Context()))
	client := jsonport.NewClient(must(net.Dial("tcp", f.Nodes[0].Client)), f.Password)
	defer func() { _ = client.Close() }()
	replied := make(chan error, 1)
	go func() { replied <- client.Call(1, new(string)) }()
	purse{f, t, 0}.awaitConsentFile("confirms nothing")
	if len(replied) > 0 {
		t.Fatal("it has replied", <-replied)
	}
	supervise(machines[1], "m1")
	noError(t, <-replied)
}

func TestARefereeThatReturnsDoesNotBringUpAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	f, machines := onMachines(t, purseDesign(t, ""), 3, 3, func(*Folder) {})
	p, own := purse{f, t, 0}, machines[0]
	must(machines[1].Down(t.Context()))
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	supervise(machines[1], "m1")
	must(machines[2].Down(t.Context()))
	p.pay(1, "<<2, {0, 1}, FALSE, 2>>")
	cutPower(t, own, 0)
	noError(t, os.RemoveAll(own.DataDir(0)))
	supervise(own, "m0")
	p.awaitUnvouched("its disk has gone back")
	noError(t, own.AcceptLoss(0))
	p.awaitUp()
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")

	// Only m2 can hear of the next payment, so it has been asked by then.
	must(machines[1].Down(t.Context()))
	supervise(machines[2], "m2")
	p.pay(1, "<<2, {0, 1}, FALSE, 2>>")
}

// emptiedWithConsent gives two stopped machines. The first has lost a payment with its disk, and has consent to its next start.
func emptiedWithConsent(t *testing.T) (p purse, own, referee *Folder) {
	t.Parallel()
	f, machines := onMachines(t, purseDesign(t, ""), 2, 2, func(*Folder) {})
	p, own, referee = purse{f, t, 0}, machines[0], machines[1]
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	cutPower(t, own, 0)
	cutPower(t, referee, 1)
	succeed(t, os.RemoveAll(own.DataDir(0)), own.AcceptLoss(0))
	return p, own, referee
}

func TestAStartWithConsentWaitsForItsReferee(t *testing.T) {
	p, own, referee := emptiedWithConsent(t)
	supervise(own, "m0")
	p.awaitUnvouched("compared its log with m1")
	supervise(referee, "m1")
	p.awaitUp()
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
}

func TestAConsentEndsWithTheStartThatWaited(t *testing.T) {
	p, own, referee := emptiedWithConsent(t)
	supervise(own, "m0")
	p.awaitUnvouched("compared its log with m1")
	must(own.Down(t.Context()))
	supervise(referee, "m1")
	supervise(own, "m0")
	p.awaitUnvouched("its disk has gone back")
}

// startOnCopy starts m0 on a copy of its stopped folder, and gives the file that its refusal names.
func startOnCopy(t *testing.T, own *Folder) (consent string) {
	original := filepath.Join(t.TempDir(), "original")
	succeed(t, os.Rename(own.Dir, original), exec.Command("cp", "-a", original, own.Dir).Run())
	supervise(own, "m0")
	var asked []string
	eventually(t, "the host refused the copy", func() bool {
		said, _ := os.ReadFile(filepath.Join(own.Dir, "logs", "host-0.log")) // or it is read again
		asked = regexp.MustCompile(`is a copy.*the file (\S+\w)"`).FindStringSubmatch(string(said))
		return asked != nil
	})
	return asked[1]
}

func TestTheConsentToACopyIsSpentThoughTheRefereeIsDown(t *testing.T) {
	p, machines := purses(t, purseDesign(t, ""), func(*Folder) {})
	own := machines[0]
	p[0].pay(1, "<<1, {0, 1}, FALSE, 1>>")
	cutPower(t, own, 0)
	cutPower(t, machines[1], 1)
	noError(t, os.WriteFile(startOnCopy(t, own), nil, 0o600))
	p[0].awaitUp()
	cutPower(t, own, 0)

	// The next start finds another loss: the disk with the data folder is not mounted.
	noError(t, os.RemoveAll(own.DataDir(0)))
	supervise(machines[1], "m1")
	supervise(own, "m0")
	p[0].awaitUnvouched("its disk has gone back")
}

func TestTheConsentToACopyAcceptsNoEmptyDisk(t *testing.T) {
	t.Parallel()
	f, machines := onMachines(t, purseDesign(t, ""), 1, 1, func(*Folder) {})
	p, own := purse{f, t, 0}, machines[0]
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	cutPower(t, own, 0)
	consent := startOnCopy(t, own)
	must(own.Down(t.Context()))
	succeed(t, os.WriteFile(consent, nil, 0o600), os.RemoveAll(own.DataDir(0)))
	supervise(own, "m0")
	p.awaitUp()
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	known.Issue(t, "the-consent-to-a-copy-outlives-its-start", errors.New("the host serves on an empty disk, to which nobody has consented"))
}

func TestAStartWithConsentCanBeToldToDoWithoutItsReferee(t *testing.T) {
	p, own, _ := emptiedWithConsent(t)
	supervise(own, "m0")
	noError(t, os.WriteFile(p.awaitConsentFile("compared its log with m1"), nil, 0o600))
	noError(t, os.WriteFile(p.awaitConsentFile("confirms nothing"), nil, 0o600))
	p.awaitUp()
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
}

func TestEmptyDisksWithConsentDoNotWaitForEachOther(t *testing.T) {
	p, own, referee := emptiedWithConsent(t)
	succeed(t, os.RemoveAll(referee.DataDir(1)), referee.AcceptLoss(1))
	for m, f := range []*Folder{own, referee} {
		for _, position := range must(filepath.Glob(filepath.Join(f.Dir, "run", "*.heard-*"))) {
			noError(t, os.Remove(position))
		}
		supervise(f, fmt.Sprint("m", m))
	}
	p.awaitUp()
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
}

func TestOneRefereeIsEnoughIfNoDiskGoesBack(t *testing.T) {
	t.Parallel()
	f, machines := onMachines(t, purseDesign(t, ""), 3, 3, func(f *Folder) {
		f.OldDisks = "0"
		noError(t, f.Save())
	})
	p := purse{f, t, 0}
	for m, own := range machines {
		cutPower(t, own, m)
	}
	supervise(machines[0], "m0")
	p.awaitUnvouched("its log with m1, m2;") // its disk may be from before the setting was raised
	supervise(machines[1], "m1")
	p.awaitUp()
	must(machines[1].Down(t.Context()))
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
}

func TestALoneNodeDoesNotServeOnAComputerThatItHasLeft(t *testing.T) {
	p, machines := purses(t, purseDesign(t, ""), func(*Folder) {})
	first := machines[0]
	comeBack := leaveComputer(t, first)
	supervise(first, "m0")
	p[0].awaitUp()
	p[0].pay(1, "<<1, {0, 1}, FALSE, 1>>")
	comeBack()
	supervise(first, "m0")
	p[0].awaitUnvouched("its disk has gone back")
}

// threeSealed is a store of five that holds the key k. Node 4 has lost power, and the others have stopped and rebooted. Three are back.
func threeSealed(t *testing.T, oldDisks deploy.Count) *Folder {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 5})
	expect(t, connect(t, f), "set k acknowledged", "OK")
	awaitLevel(t, f)
	kill(t, f, 4)
	must(f.Down(t.Context()))
	f.OldDisks = oldDisks
	succeed(t, f.Save(), os.RemoveAll(f.WitnessDir()), f.Start(0), f.Start(1), f.Start(2))
	return f
}

func TestNeitherARefusedTrustNorAFlappingHostCostsTheSeals(t *testing.T) {
	f := threeSealed(t, "")
	eventually(t, "three were sealed", func() bool { return len(f.Status(t.Context()).sealedBeside([]int{0})) == 3 })
	if err := f.Trust(t.Context(), []int{0}); err == nil || !strings.Contains(err.Error(), "nothing was changed") {
		t.Fatalf("trust gave %v", err)
	} else if n := f.Status(t.Context()).Nodes[0]; n.Up() {
		t.Fatalf("the node is %s, and not %s", n.Role, admin.Sealed)
	}
	noError(t, f.Start(4))
	eventually(t, "the failed host had met the three", func() bool { n := f.Status(t.Context()).Nodes[4]; return n.Unsure && n.Problem == "" })
	kill(t, f, 4)
	noError(t, f.Start(3))
	eventually(t, "four served", func() bool { return f.Status(t.Context()).Serving == 1 })
	expect(t, connect(t, f), "get k", "acknowledged")
}

func TestAMajorityThatStoppedCleanlyServesIfNoDiskGoesBack(t *testing.T) {
	f := threeSealed(t, "0")
	eventually(t, "three served", func() bool { return f.Status(t.Context()).Serving == 1 })
	expect(t, connect(t, f), "get k", "acknowledged")
}

// The second computer confirms with the referee that the first does not reach.
func TestAFormerComputerIsNotClearedByARefereeThatMissedTheWrites(t *testing.T) {
	t.Parallel()
	f, machines := onMachines(t, purseDesign(t, ""), 3, 3, func(*Folder) {})
	p, first := purse{f, t, 0}, machines[0]
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	comeBack := leaveComputer(t, first)

	// It has the answer of m2 before that stops, and boots once m1 is back.
	must(machines[1].Down(t.Context()))
	supervise(first, "m0")
	p.awaitUnvouched("its log with m1;")
	must(machines[2].Down(t.Context()))
	supervise(machines[1], "m1")
	p.awaitUp()
	p.pay(1, "<<2, {0, 1}, FALSE, 2>>")
	comeBack()
	must(machines[1].Down(t.Context()))
	supervise(machines[2], "m2")
	supervise(first, "m0")
	p.awaitUnvouched("its log with more of m1;")
	supervise(machines[1], "m1")
	p.awaitUnvouched("its disk has gone back")
}

func TestThreeOfFiveThatStoppedCleanlyServeOnceOneOldDiskIsTheMost(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 5})
	expect(t, connect(t, f), "set k acknowledged", "OK")
	awaitLevel(t, f)
	must(f.Down(t.Context()))
	f.OldDisks = "1"
	succeed(t, f.Save(), f.Start(0), f.Start(1), f.Start(2))
	eventually(t, "three served", func() bool { return f.Status(t.Context()).Serving == 1 })
	expect(t, connect(t, f), "get k", "acknowledged")
}

func TestANodeOfTwoConfirmsNothingOnAComputerThatItHasLeft(t *testing.T) {
	t.Parallel()
	f, machines := onMachines(t, purseDesign(t, "", "Ports({1})", "Ports({1, 2})", "Machine = 1", `Machine \in {1, 2}`), 2, 1, func(*Folder) {})
	p, first := purse{f, t, 0}, machines[0]
	comeBack := leaveComputer(t, first)
	supervise(first, "m0")
	p.awaitUp()
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	comeBack()
	must(machines[1].Down(t.Context()))
	supervise(first, "m0")
	p.awaitConsentFile("confirms nothing")
	supervise(machines[1], "m1")
	eventually(t, "it knew better", func() bool { return strings.Contains(f.Status(t.Context()).Nodes[0].Problem, "its disk has gone back") })
}

// leaveComputer stops host 0, whose next start is as on another computer. Its result stops that, and brings the first one back.
func leaveComputer(t *testing.T, f *Folder) (comeBack func()) {
	memory, disk := map[string][]byte{}, t.TempDir()
	must(f.Down(t.Context()))
	for _, name := range must(filepath.Glob(f.Witness(0) + "*")) {
		memory[name] = must(os.ReadFile(name))
	}
	noError(t, os.CopyFS(disk, os.DirFS(f.DataDir(0))))
	cutPower(t, f, 0)
	return func() {
		cutPower(t, f, 0)
		succeed(t, os.RemoveAll(f.DataDir(0)), os.CopyFS(f.DataDir(0), os.DirFS(disk)), os.Remove(f.Receipt(0)))
		for name, content := range memory {
			noError(t, os.WriteFile(name, content, 0o600))
		}
	}
}
