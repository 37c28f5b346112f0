package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
	"instep/internal/engine/process/machine"
	"instep/internal/selftest/known"
	"instep/internal/selftest/porttest"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/serve"
)

// planned gives the folders of three machines with one host each.
func planned(t *testing.T, edit func(*deploy.Host)) (folders []*Folder) {
	plan := deploy.Plan{Groups: 1, Replicas: 3, Layout: deploy.NodeLayout}
	port := porttest.Reserve(t)
	for m := range 3 {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", m), Address: "127.0.0.1", Port: port + 5*m})
	}
	c := must(deploy.Place(plan))
	for i := range c.Hosts {
		edit(&c.Hosts[i])
	}
	for range 3 {
		folders = append(folders, folder(t, *c))
	}
	return folders
}

// lastToBeFounded gives the folder of machine m0, whose two peers wait for it.
func lastToBeFounded(t *testing.T) *Folder {
	folders := planned(t, func(*deploy.Host) {})
	for m := 1; m < len(folders); m++ {
		supervise(folders[m], fmt.Sprint("m", m), "--found")
		awaitMessage(t, folders[m], m, "msg=waiting")
	}
	return folders[0]
}

// founded gives the folders of three machines that run.
func founded(t *testing.T) []*Folder {
	folders := planned(t, func(*deploy.Host) {})
	for m, f := range folders {
		supervise(f, fmt.Sprint("m", m), "--found")
	}
	for m, f := range folders {
		if said := awaitMessage(t, f, m, "msg=started"); !strings.Contains(said, "state=founded") {
			t.Fatal(said)
		}
	}
	return folders
}

func TestAWipedMachineIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	folders := founded(t)
	for m, f := range folders {
		cutPower(t, f, m)
	}
	// A majority is wiped, and the one machine that knows better is down.
	for m, f := range folders[:2] {
		succeed(t, os.RemoveAll(f.DataDir(m)), os.RemoveAll(filepath.Join(f.Dir, "run")), os.Remove(f.LogFile(m)))
		supervise(f, fmt.Sprint("m", m), "--found")
	}
	for m, f := range folders[:2] {
		awaitMessage(t, f, m, "heard from m2 that the cluster is new")
	}
	supervise(folders[2], "m2")
	for m, f := range folders[:2] {
		if said := awaitMessage(t, f, m, "msg=booted"); !strings.Contains(said, "state=blank") {
			t.Error(said)
		}
	}
}

func TestADesignThatArmsItsWitnessWaitsForNoReferee(t *testing.T) {
	t.Parallel()
	folders := founded(t)
	for m, f := range folders {
		cutPower(t, f, m)
	}
	restored := purse{folders[0], t, 0}.copyTo(t.TempDir())
	supervise(restored.Folder, "m0")
	awaitMessage(t, restored.Folder, 0, "state=unknown")
}

// awaitMessage waits until a host has logged a text, and gives all that it has logged.
func awaitMessage(t *testing.T, f *Folder, host int, text string) (said string) {
	t.Helper()
	eventually(t, "a host said "+text, func() bool {
		content, _ := os.ReadFile(f.LogFile(host))
		said = string(content)
		return strings.Contains(said, text)
	})
	return said
}

func TestABusyPortForPeersDoesNotCostTheFounding(t *testing.T) {
	t.Parallel()
	f := lastToBeFounded(t)
	other := must(kernel.Listen(f.Hosts[0].Peer))
	supervise(f, "m0", "--found")
	awaitMessage(t, f, 0, "address already in use")
	noError(t, other.Close())
	if said := awaitMessage(t, f, 0, "msg=booted"); !strings.Contains(said, "state=founded") {
		t.Error(said)
	}
}

// A folder in the place of one of the log's files ends the host as it opens its disk, as a kill may.
func TestAnEndBeforeTheFirstBootDoesNotCostTheFounding(t *testing.T) {
	t.Parallel()
	f := lastToBeFounded(t)
	noError(t, f.Found("m0"))
	obstacle := filepath.Join(f.DataDir(0), "shadow-0")
	noError(t, os.MkdirAll(obstacle, 0o700))
	supervise(f, "m0")
	awaitMessage(t, f, 0, "shadow-0 is not a regular file")
	noError(t, os.Remove(obstacle))
	if said := awaitMessage(t, f, 0, "msg=booted"); !strings.Contains(said, "state=founded") {
		t.Error(said)
	}
}

func TestANewDisksOwnFilesDoNotBlockTheFounding(t *testing.T) {
	t.Parallel()
	f := lastToBeFounded(t)
	noError(t, os.MkdirAll(filepath.Join(f.DataDir(0), "lost+found"), 0o700))
	noError(t, f.Found("m0"))
	supervise(f, "m0")
	awaitMessage(t, f, 0, "state=founded")
	if f.Found("m0") == nil {
		t.Error("it can be founded again")
	}
}

func TestAForgetfulHostStaysDownWhileAPeerRemembersIt(t *testing.T) {
	t.Parallel()
	folders := planned(t, func(h *deploy.Host) { h.Forgetful = true })
	runAll := func(flags ...string) {
		for m, f := range folders {
			supervise(f, append([]string{fmt.Sprint("m", m)}, flags...)...)
			eventually(t, "a host ran", func() bool { n := f.Status(t.Context()).Nodes[m]; return n.Up() || n.Role == "founding" })
		}
	}
	f := folders[0]
	awaitLinks := func() {
		eventually(t, "host 0 met its peers", func() bool {
			reports := f.Status(t.Context()).reports
			return reports[1] != nil && reports[1].Met[0] != 0
		})
	}
	runAll("--found")
	awaitLinks()
	if _, err := f.Restart(t.Context(), nil, time.Minute, t.Logf); err == nil || !strings.Contains(err.Error(), "keeps nothing") {
		t.Fatalf("a restart gave %v", err)
	}
	// A copy of the folder may have missed the change that made the design forgetful.
	stale := folder(t, *f.Cluster)
	noError(t, stale.NoteDesign(nodetest.Design(3, node.KindLink).Schema, stale.HostIDs()...))
	if _, err := stale.Restart(t.Context(), nil, time.Minute, t.Logf); err == nil || !strings.Contains(err.Error(), "keeps nothing") {
		t.Fatalf("a restart from a stale folder gave %v", err)
	}
	must(f.Down(t.Context()))
	design := nodetest.Design(3, node.KindLink)
	design.Settings[nodetest.Port].Protocol = ""
	if embedded, err := serve.Embed(design, f.Dir, 0, serve.Program{Log: slog.New(slog.DiscardHandler)}); err == nil {
		t.Fatal("it was embedded among peers that remember it", embedded.Stop())
	} else if !strings.Contains(err.Error(), "still runs") {
		t.Fatal(err)
	}

	said := must(os.Create(filepath.Join(t.TempDir(), "said")))
	again := exec.Command(f.Binary(), "run", "--dir", f.Dir, "--machine", "m0")
	again.Stderr = said
	noError(t, again.Start())
	t.Cleanup(func() {
		_ = again.Process.Signal(machine.Halt)
		_, _ = again.Wait(), said.Close()
	})
	eventually(t, "the supervisor decided", func() bool {
		return f.Running(0) || strings.Contains(string(must(os.ReadFile(said.Name()))), "still runs")
	})
	if f.Running(0) {
		t.Fatal("it started among peers that remember it")
	}
	noError(t, f.AcceptLoss(0))
	eventually(t, "it started with consent", func() bool { return f.Status(t.Context()).Nodes[0].Up() })

	// Once all have stopped, they start afresh, one after the other.
	for _, f := range folders {
		must(f.Down(t.Context()))
	}
	runAll()
}

// unbootedPurse is a cluster that has been made, and not started.
func unbootedPurse(t *testing.T) purse {
	o := Options{Dir: t.TempDir(), Build: build.Options{Project: purseDesign(t, ""), Unchecked: true}, Plan: deploy.Plan{Port: porttest.Reserve(t)}}
	p := purse{must(Prepare(t.Context(), o)), t, 0}
	t.Cleanup(func() { _ = p.Remove(context.Background()) })
	return p
}

// A power cut takes all that is in memory.
func TestAPowerCutBeforeTheFirstBootDoesNotCostTheFounding(t *testing.T) {
	t.Parallel()
	p := unbootedPurse(t)
	noError(t, os.RemoveAll(p.WitnessDir()))
	_, wrong := Up(t.Context(), Options{Dir: p.Dir})
	if wrong != nil && !strings.Contains(wrong.Error(), "--revive") {
		t.Fatal(wrong)
	}
	must(Up(t.Context(), Options{Dir: p.Dir, Revive: true}))
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	known.Issue(t, "a-power-cut-spoils-the-founding", wrong)
}

func TestACopyFromBeforeTheFirstBootIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	p := unbootedPurse(t)
	run, early := filepath.Join(p.Dir, "run"), t.TempDir()
	noError(t, os.CopyFS(early, os.DirFS(run)))
	must(Up(t.Context(), Options{Dir: p.Dir}))
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	must(p.Down(t.Context()))
	noError(t, errors.Join(os.RemoveAll(p.DataDir(0)), os.RemoveAll(run), os.CopyFS(run, os.DirFS(early))))
	for _, when := range []string{"before", "after"} {
		if _, err := Up(t.Context(), Options{Dir: p.Dir}); err == nil || !strings.Contains(err.Error(), "--revive") {
			t.Fatalf("%s a reboot, up said: %v", when, err)
		}
		noError(t, os.RemoveAll(p.WitnessDir()))
	}
}

func TestAMachineWhoseFoundingAPowerCutHasEndedCanBeFoundedAgain(t *testing.T) {
	t.Parallel()
	f := lastToBeFounded(t)
	noError(t, f.Found("m0"))
	noError(t, os.MkdirAll(f.DataDir(0), 0o700))
	noError(t, os.WriteFile(filepath.Join(f.DataDir(0), "shadow-0"), nil, 0o600))
	cutPower(t, f, 0)
	noError(t, f.Found("m0"))
	supervise(f, "m0")
	if said := awaitMessage(t, f, 0, "msg=started"); !strings.Contains(said, "state=founded") || f.Found("m0") == nil {
		t.Error("it was not founded just once:", said)
	}
}

// Machine m0 is founded on the word of the others, which then reboot before their own first steps.
func TestMachinesThatRebootInTheFoundingAreFoundedAgainUnlessTheyHaveTakenPart(t *testing.T) {
	t.Parallel()
	folders := planned(t, func(*deploy.Host) {})
	for m, f := range folders[1:] {
		// Each looks for m0 where nothing listens, and so stays in its founding.
		blind := *f.Cluster
		blind.Hosts = slices.Clone(f.Hosts)
		blind.Hosts[0].Admin = fmt.Sprint("127.0.0.1:", porttest.Reserve(t))
		noError(t, blind.Save())
		supervise(f, fmt.Sprint("m", m+1), "--found")
		awaitMessage(t, f, m+1, "msg=waiting")
	}
	supervise(folders[0], "m0", "--found")
	awaitMessage(t, folders[0], 0, "state=founded")
	early := t.TempDir()
	for m, f := range folders[1:] {
		cutPower(t, f, m+1)
		noError(t, f.Save())
	}
	noError(t, exec.Command("cp", "-a", filepath.Join(folders[1].Dir, "run"), early).Run())
	for m, f := range folders[1:] {
		supervise(f, fmt.Sprint("m", m+1), "--found")
	}
	for m, f := range folders[1:] {
		if said := awaitMessage(t, f, m+1, "msg=booted"); !strings.Contains(said, "state=founded") {
			t.Fatal(said)
		}
	}

	// Machine m1 goes back to its disk from then, and only m0 is there to know better.
	eventually(t, "m0 had met m1", func() bool {
		r := folders[0].Status(t.Context()).reports[0]
		return r != nil && slices.Contains(r.Connected, 1)
	})
	f := folders[1]
	cutPower(t, folders[2], 2)
	cutPower(t, f, 1)
	succeed(t, os.RemoveAll(f.DataDir(1)), os.RemoveAll(filepath.Join(f.Dir, "run")), os.Rename(filepath.Join(early, "run"), filepath.Join(f.Dir, "run")))
	supervise(f, "m1", "--found")
	awaitMessage(t, f, 1, "machine m0 has run before")
}
