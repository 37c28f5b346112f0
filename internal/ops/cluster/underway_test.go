package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/internal/selftest/porttest"
)

// duo is the design v1 of switches, with a machine for each node, and a group for each two.
type duo struct {
	switches
	machines []*Folder
}

func newDuo(t *testing.T, modes ...string) duo {
	t.Parallel()
	o := switchOptions(t.TempDir(), "v1")
	o.Plan.Groups = len(modes) / 2
	port := porttest.Reserve(t)
	for m := range modes {
		o.Plan.Machines = append(o.Plan.Machines, deploy.Machine{Name: fmt.Sprint("m", m), Address: "127.0.0.1", Port: port + 10*m})
	}
	f := duo{switches: switches{must(Prepare(t.Context(), o)), t}}
	for m := range modes {
		dir := filepath.Join(t.TempDir(), "own")
		noError(t, exec.Command("cp", "-a", f.Dir, dir).Run())
		own := must(Open(dir))
		t.Cleanup(func() { _ = own.Remove(context.Background()) })
		f.machines = append(f.machines, own)
		supervise(own, fmt.Sprint("m", m), "--found")
	}
	f.awaitRoles(slices.Repeat([]string{RoleRunning}, len(modes))...)
	for id, mode := range modes {
		f.ask(id, mode)
	}
	return f
}

func (s switches) awaitRoles(roles ...string) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint("the roles were ", roles), func() bool {
		return slices.EqualFunc(s.Status(s.t.Context()).Nodes, roles, func(n Node, role string) bool { return n.Role == role })
	})
}

// requireServes requires that all hosts run a version at once, with their data.
func (f duo) requireServes(hash string, modes ...string) {
	f.t.Helper()
	for id, n := range f.Status(f.t.Context()).Nodes {
		if n.Design != hash {
			f.t.Fatalf("node %d is %s, with the design %q", id, n.Role, n.Design)
		} else if got := f.ask(id, "off"); got != modes[id] {
			f.t.Errorf("node %d has the mode %q, not %q", id, got, modes[id])
		}
	}
}

// stopFor makes a full stop, and calls do as its hosts are about to be told.
func (f duo) stopFor(ctx context.Context, version string, do func()) error {
	o := switchOptions(f.Dir, version)
	o.Build.Progress = func(format string, _ ...any) {
		if do != nil && strings.HasPrefix(format, "restarting") {
			do()
			do = nil
		}
	}
	_, err := Upgrade(ctx, UpgradeOptions{Options: o, Stop: true})
	return err
}

// spoil keeps a machine from restarting, until mend is called.
func (f duo) spoil(m int) (mend func()) {
	name := filepath.Join(f.machines[m].Dir, deploy.FileName)
	good := must(os.ReadFile(name))
	noError(f.t, deploy.WriteFile(name, append([]byte("slip = 1\n"), good...), 0o600))
	return func() { noError(f.t, deploy.WriteFile(name, good, 0o600)) }
}

// missSecond leaves a full stop in which the first host waits for the second.
func (f duo) missSecond() { f.miss(1, "waiting", RoleRunning) }

// miss leaves a full stop that has not reached a machine, once the nodes have these roles.
func (f duo) miss(m int, roles ...string) {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	var mend func()
	ended := make(chan error)
	go func() { ended <- f.stopFor(ctx, "v2", func() { mend = f.spoil(m) }) }()
	f.awaitRoles(roles...)
	cancel()
	if _, unfinished := errors.AsType[*Unfinished](<-ended); !unfinished {
		f.t.Fatal("the upgrade was not left unfinished")
	}
	mend()
}

func TestAFullStopIsRefusedIfAHostCouldNotRestart(t *testing.T) {
	f := newDuo(t, "on", "off")
	defer f.spoil(1)()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := f.stopFor(ctx, "v2", cancel); err == nil || !strings.Contains(err.Error(), "nothing was restarted") {
		t.Errorf("it gave %v", err)
	}
	f.requireServes(f.versions().Installed(), "on", "off")
}

func TestAFullStopThatMissedAHostGoesOn(t *testing.T) {
	f := newDuo(t, "on", "off")
	f.missSecond()
	_, next := f.versions().UnderWay()
	noError(t, f.stopFor(t.Context(), "v2", nil))
	f.requireServes(next, "on", "off")
}

func TestAFullStopThatMissedAHostIsReversed(t *testing.T) {
	f := newDuo(t, "on", "off")
	old := f.versions().Installed()
	f.missSecond()
	// The change has no way back, and the design no checks. Neither matters, since no data was converted.
	_, err := Upgrade(t.Context(), UpgradeOptions{Options: Options{Dir: f.Dir}})
	noError(t, err)
	f.requireServes(old, "on", "off")
}

func TestAFullStopThatAHostRefusesIsUndone(t *testing.T) {
	f := newDuo(t, "on", "legacy")
	// The second host's refusal comes only when the first one waits.
	pid := f.machines[1].Pid(1)
	ended := make(chan error)
	go func() {
		ended <- f.stopFor(t.Context(), "v2", func() { _ = syscall.Kill(pid, syscall.SIGSTOP) })
	}()
	func() {
		defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
		f.awaitRoles("waiting", RoleHung)
	}()
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "legacy") || strings.Contains(err.Error(), "Undo") {
		t.Errorf("it gave %v", err)
	}
	f.requireServes(f.versions().Installed(), "on", "legacy")
}

func TestARefusedFullStopLeavesAMixedClusterAsItWas(t *testing.T) {
	refuseOnMixedCluster(t, func(duo) {})
}

func TestAResumedFullStopThatIsRefusedLeavesAMixedClusterAsItWas(t *testing.T) {
	refuseOnMixedCluster(t, func(f duo) { f.miss(0, RoleRunning, "waiting", RoleRunning, "waiting") })
}

func refuseOnMixedCluster(t *testing.T, first func(duo)) {
	f := newDuo(t, "legacy", "on", "on", "on")
	o := UpgradeOptions{Options: switchOptions(f.Dir, "v2")}
	if _, err := Upgrade(t.Context(), o); err == nil || !strings.Contains(err.Error(), "legacy") {
		t.Fatalf("the rolling change gave %v", err)
	}
	var before *Status
	eventually(t, "all hosts ran, and one had changed", func() bool {
		before = f.Status(t.Context())
		return before.isMixed() && before.isUp()
	})
	first(f)
	if err := f.stopFor(t.Context(), "v2", nil); err == nil || !strings.Contains(err.Error(), "legacy") {
		t.Errorf("the full stop gave %v", err)
	}
	if after := f.Status(t.Context()); !slices.EqualFunc(before.Nodes, after.Nodes, func(a, b Node) bool { return a.Design == b.Design }) {
		t.Fatal(after)
	}
	f.ask(0, "on")
	must(Upgrade(t.Context(), o))
	f.requireServes(f.versions().Installed(), "on", "on", "on", "on")
}

func TestAMigrationThatNoHostHasTakenBlocksNothing(t *testing.T) {
	p := newPurse(t)
	p.pay(2, "<<2, {0, 2}, FALSE, 1>>")
	overflows := purseDesign(t, "[[migration]]\nname = 'huge'\nforward.total = '9223372036854775807 * old.total'\n")
	p.change(overflows, false, "keeps its design")
	p.change(nil, false, "")
	p.change(overflows, false, "keeps its design")
	p.change(purseDesign(t, inCents), false, "")
	p.pay(0, "<<200, {0, 2}, FALSE, 1>>")
}

// mirrored gives a design in which one node copies the other's total, in some unit. Nodes of two units misread each other.
func mirrored(t *testing.T, unit, settings string) *project.Project {
	dir := t.TempDir()
	noError(t, os.CopyFS(dir, os.DirFS("../../checker/mixed/testdata/mirror")))
	module, file := filepath.Join(dir, "mirror.tla"), filepath.Join(dir, project.FileName)
	noError(t, os.WriteFile(module, []byte(strings.Replace(string(must(os.ReadFile(module))), "Unit == 1", "Unit == "+unit, 1)), 0o600))
	noError(t, os.WriteFile(file, append(must(os.ReadFile(file)), settings...), 0o600))
	return must(project.Open(dir))
}

// accepting gives next a waiver of its edits.
func accepting(t *testing.T, old, next *project.Project) *project.Project {
	versionOf := func(p *project.Project) mixed.Version {
		return mixed.Version{Project: p, Schema: must(build.Source(t.Context(), build.Options{Project: p, Unchecked: true})).Schema}
	}
	must(mixed.Accept(next, must(mixed.Edits(versionOf(old), versionOf(next))), "The search is to decide."))
	return must(project.Open(next.Dir))
}

func upMirror(t *testing.T) *Folder {
	t.Parallel()
	f := must(Up(t.Context(), Options{Dir: t.TempDir(), Build: build.Options{Project: mirrored(t, "1", ""), Unchecked: true}, Plan: deploy.Plan{Port: porttest.Reserve(t)}}))
	t.Cleanup(func() { _ = f.Remove(context.Background()) })
	return f
}

func TestAnInterruptedReversalDoesNotExcuseTheWayForward(t *testing.T) {
	f := upMirror(t)
	cents := mirrored(t, "100", `
[[migration]]
name = "cents"
forward = { total = "100 * old.total", last = "[sum |-> 100 * old.last.sum]" }
back = { total = 'new.total \div 100', last = '[sum |-> new.last.sum \div 100]' }`)
	forward := UpgradeOptions{Options: Options{Dir: f.Dir, Build: build.Options{Project: accepting(t, mirrored(t, "1", ""), cents)}}, Stop: true}
	must(Upgrade(t.Context(), forward))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	rounds := 0
	_, err := Upgrade(ctx, UpgradeOptions{Options: Options{Dir: f.Dir, Build: build.Options{Unchecked: true, Progress: func(format string, _ ...any) {
		if strings.HasPrefix(format, "restarting") {
			if rounds++; rounds == 2 {
				cancel()
			}
		}
	}}}})
	if _, unfinished := errors.AsType[*Unfinished](err); !unfinished {
		t.Fatalf("the reversal gave %v", err)
	}
	forward.Stop = false
	_, err = Upgrade(t.Context(), forward)
	if refusal, refused := errors.AsType[*Unapproved](err); !refused || refusal.Found == nil {
		t.Errorf("an unsafe change gave %v", err)
	}
}

func TestForgetfulHostsChangeOnlyByAFullStop(t *testing.T) {
	t.Parallel()
	ring := func(comment string) Options {
		dir := t.TempDir()
		noError(t, os.CopyFS(dir, os.DirFS("../../../designs/ring")))
		module := filepath.Join(dir, "ring.tla")
		noError(t, os.WriteFile(module, append(must(os.ReadFile(module)), comment...), 0o600))
		return Options{Build: build.Options{Project: must(project.Open(dir)), Unchecked: true}, Timeout: time.Minute}
	}
	o, next := ring(""), ring("Another version.\n")
	o.Dir, o.Plan.Port = t.TempDir(), porttest.Reserve(t)
	next.Dir = o.Dir
	f := must(Up(t.Context(), o))
	t.Cleanup(func() { _ = f.Remove(context.Background()) })
	_, err := Upgrade(t.Context(), UpgradeOptions{Options: next})
	if _, refused := errors.AsType[*NeedsStop](err); !refused {
		t.Fatalf("a rolling change gave %v", err)
	}
	if done := must(Upgrade(t.Context(), UpgradeOptions{Options: next, Stop: true})); done.Hosts != len(f.Hosts) {
		t.Error(done)
	}
}

func TestAMigrationThatNoHostHasTakenBlocksNoFullStop(t *testing.T) {
	p := newPurse(t)
	p.pay(2, "<<2, {0, 2}, FALSE, 1>>")
	overflows := purseDesign(t, "[[migration]]\nname = 'huge'\nforward.total = '9223372036854775807 * old.total'\n")
	own := Options{Dir: p.Dir, Build: build.Options{Project: purseDesign(t, "")}}
	noError(t, os.WriteFile(own.Build.Project.Config(), []byte("CHECK_DEADLOCK FALSE"), 0o600))
	p.change(overflows, false, "keeps its design")
	_, err := Upgrade(t.Context(), UpgradeOptions{Options: own, Stop: true})
	noError(t, err)
	p.change(overflows, false, "keeps its design")
	must(p.Down(t.Context()))
	_, err = Up(t.Context(), own)
	noError(t, err)
	p.pay(0, "<<2, {0, 2}, FALSE, 1>>")
}

func TestAMachineThatAFullStopWaitsForIsReplaced(t *testing.T) {
	f := newDuo(t, "on", "off")
	f.missSecond()
	must(f.machines[1].Down(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if r := must(f.Replace(ctx, map[string]string{"m1": "127.0.0.2"})); !r.Fenced || !strings.Contains(r.Warning, "has a new secret") {
		t.Fatal(r)
	}
	dir := filepath.Join(t.TempDir(), "new")
	noError(t, exec.Command("cp", "-a", f.Dir, dir).Run())
	fresh := must(Open(dir))
	t.Cleanup(func() { _ = fresh.Remove(context.Background()) })
	noError(t, fresh.AcceptLoss(1))
	f.awaitRoles("waiting", RoleDown)
	_, next := f.versions().UnderWay()
	// The new machine starts as the later version, so the first host goes on by itself.
	supervise(fresh, "m1")
	f.awaitRoles(RoleRunning, RoleRunning)
	noError(t, f.stopFor(t.Context(), "v2", nil))
	f.requireServes(next, "on", "off")
}

func TestTwoUpgradesThatHaveBegunCanBeUndone(t *testing.T) {
	p, machines := purses(t, purseDesign(t, ""), func(*Folder) {})
	p[1].pay(7, "<<7, {0, 7}, FALSE, 1>>")
	// A command begins in its own folder, and these two are cut short there.
	begin := func(f *Folder, design *project.Project) {
		o := Options{Build: build.Options{Project: design, Unchecked: true}}
		target := must(f.buildVersion(t.Context(), o))
		noError(t, newRoller(f, must(f.sourceFor(t.Context(), target)), target, UpgradeOptions{Options: o}).begin())
	}
	cents := purseDesign(t, inCents)
	begin(p[0].Folder, cents)
	begin(machines[1], purseDesign(t, "", "Len(paid)", "-Len(paid)"))
	p[0].change(cents, false, "between other versions")
	p[0].change(nil, false, "")
	p[0].change(cents, false, "")
	p[1].pay(0, "<<700, {0, 7}, FALSE, 1>>")
}
