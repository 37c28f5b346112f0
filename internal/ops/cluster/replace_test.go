package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	logs "instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/selftest/porttest"
	"instep/runtime/declare"
)

// fleet is one group, with a folder for each machine and one for the operator.
type fleet struct {
	*Folder
	t       *testing.T
	folders []*Folder
	ended   []<-chan string
}

func newFleet(t *testing.T, size int, tls ...string) *fleet {
	plan := deploy.Plan{Groups: 1, Replicas: size, Layout: deploy.NodeLayout, Port: porttest.Reserve(t), Password: "first", TLS: tls}
	for m := range size {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", m), Address: loopback()})
	}
	c := must(deploy.Place(plan))
	f := &fleet{Folder: folder(t, *c), t: t, ended: make([]<-chan string, size)}
	for m := range size {
		f.folders = append(f.folders, folder(t, *c))
		f.ended[m] = supervise(f.folders[m], fmt.Sprint("m", m), "--found")
	}
	for m := range size {
		f.awaitRun(m)
	}
	return f
}

func (f *fleet) start(m int) {
	f.ended[m] = supervise(f.folders[m], fmt.Sprint("m", m))
	f.awaitRun(m)
}

func (f *fleet) awaitRun(m int) {
	eventually(f.t, "the machine ran", func() bool { return f.file(m).Status(f.t.Context()).reports[m] != nil })
}

func (f *fleet) stop(machines ...int) {
	for _, m := range machines {
		must(f.folders[m].Down(context.Background()))
	}
}

// file reads a machine's cluster file as it is now.
func (f *fleet) file(m int) *Folder { return must(Open(f.folders[m].Dir)) }

func TestOneSilentMachineOfFiveKeepsAnotherFromBeingFenced(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5)
	f.stop(0, 4)
	moves := map[string]string{"m4": loopback()}
	if r := must(f.Replace(t.Context(), moves)); r.Fenced || !slices.Equal(r.Unheard, []string{"m0"}) {
		t.Fatalf("while m0 could still count the old m4: %+v", r)
	}
	moves["m0"] = loopback()
	if r := must(f.ResumeReplacement(t.Context(), moves)); !r.Fenced {
		t.Fatalf("with both named: %+v", r)
	}
}

func TestAMajorityIsNeverSaidToBeFenced(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	moves := map[string]string{"m1": loopback(), "m2": loopback()}
	f.stop(1)
	if _, err := f.Replace(t.Context(), moves); err == nil || f.file(0).Revision != 1 {
		t.Fatalf("a majority that partly runs was replaced: %v", err)
	}
	f.stop(2)
	for range 2 {
		if r := must(f.ResumeReplacement(t.Context(), moves)); r.Fenced || !strings.Contains(r.String(), "never run again") {
			t.Fatalf("two dead machines of three: %+v", r)
		}
	}
	if f.file(0).Departures() != 2 {
		t.Error("the machine that stays does not know the new addresses")
	}
}

func TestTwoAddressesForOneMachineAreSettledByAThird(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.stop(1, 2)
	must(f.file(0).Replace(t.Context(), map[string]string{"m2": loopback()}))
	f.stop(0)
	f.start(1)
	second := map[string]string{"m2": loopback()}
	must(f.file(1).Replace(t.Context(), second))
	f.start(0)
	if err := f.RotatePassword(t.Context(), ""); err == nil || !strings.Contains(err.Error(), "instep replace m2=") {
		t.Errorf("a rotation said %v", err)
	}
	if r := must(f.ResumeReplacement(t.Context(), second)); !r.Fenced || f.file(0).Hosts[2] != f.file(1).Hosts[2] {
		t.Errorf("%+v, and the machines have %v and %v", r, f.file(0).Hosts[2], f.file(1).Hosts[2])
	}
}

func TestNothingIsReplacedFromAFolderThatReachesNoHost(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.stop(0, 1, 2)
	if _, err := f.Replace(t.Context(), map[string]string{"m2": loopback()}); !errors.Is(err, ErrUnconfirmed) || must(Open(f.Dir)).Revision != 1 {
		t.Error(err)
	}
}

func TestAReplacedMachinesDiskHasNoPower(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.stop(2)
	if r := must(f.Replace(t.Context(), map[string]string{"m2": loopback()})); !r.Fenced {
		t.Fatal(r)
	}
	if err := f.file(2).RotatePassword(t.Context(), "taken"); err == nil || f.file(0).Password != "first" {
		t.Errorf("the old folder changed the password: %v", err)
	}
	if file := f.file(1); file.Secret != f.Secret || len(file.OtherSecrets) > 0 || f.Status(t.Context()).reports[1] == nil {
		t.Error("a machine that stays has other secrets than the tool")
	}
	if said := <-supervise(f.folders[2], "m2"); !strings.Contains(said, "was replaced") {
		t.Errorf("the old machine said %q", said)
	}
}

func TestAFolderThatMissedNewCredentialsIsToldSo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "peers")
	f.stop(2)
	if _, err := OpenCurrent(t.Context(), f.folders[2].Dir); err != nil {
		t.Fatal(err)
	}
	requireStale := func() {
		t.Helper()
		if _, err := OpenCurrent(t.Context(), f.folders[2].Dir); err == nil || !strings.Contains(err.Error(), "out of date") {
			t.Errorf("the old folder gave %v", err)
		}
		must(OpenCurrent(t.Context(), f.Dir))
	}
	must(f.Replace(t.Context(), map[string]string{"m2": loopback()}))
	requireStale()

	supervise(folder(t, *must(Open(f.Dir)).Cluster), "m2")
	eventually(t, "the new machine ran", func() bool { return f.Status(t.Context()).reports[2] != nil })
	succeed(t, f.RotateAuthority(t.Context()))
	succeed(t, f.FinishRotation(t.Context()))
	requireStale()
	said := must(os.Create(filepath.Join(t.TempDir(), "said")))
	old := exec.Command(f.folders[2].Binary(), "run", "--dir", f.folders[2].Dir, "--machine", "m2")
	old.Stderr = said
	succeed(t, old.Start())
	t.Cleanup(func() {
		_ = old.Process.Signal(machine.Halt)
		_, _ = old.Wait(), said.Close()
	})
	eventually(t, "the old machine was told", func() bool {
		return strings.Contains(string(must(os.ReadFile(said.Name()))), "probably been replaced")
	})
}

func TestAFolderThatMissedAnUpgradeReplacesNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	succeed(t, deploy.WriteFile(f.hashFile(), []byte("earlier"), 0o600))
	if _, err := f.Replace(t.Context(), map[string]string{"m2": loopback()}); err == nil || f.file(0).Revision != 1 {
		t.Error(err)
	}
}

func TestAMachineIsNotReplacedAtItsOwnAddress(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	requireRefusal := func() {
		t.Helper()
		address, _, _ := deploy.SplitAddr(f.Hosts[2].Peer)
		if r, err := f.Replace(t.Context(), map[string]string{"m2": address}); err == nil || !strings.Contains(err.Error(), "has that address now") {
			t.Fatalf("%v, %v", r, err)
		}
	}
	f.stop(2)
	requireRefusal()

	moves := map[string]string{"m2": loopback()}
	must(f.Replace(t.Context(), moves))
	repeat := func() {
		t.Helper()
		if r := must(f.ResumeReplacement(t.Context(), moves)); !r.Fenced || !strings.Contains(r.String(), "An earlier run") {
			t.Fatalf("a repeated run said %v", r)
		}
	}
	// No peer can know whether a machine has run at that address, and died.
	requireRefusal()
	repeat()
	f.folders[2] = folder(t, *must(Open(f.Dir)).Cluster)
	f.start(2)
	eventually(t, "the new machine was met", func() bool { return slices.Contains(f.Status(t.Context()).reports[0].Connected, 2) })
	repeat()
	f.stop(2)
	requireRefusal()

	f.stop(0, 1)
	f.start(0)
	f.start(1)
	requireRefusal()
}

func TestAnOldMachinesFolderNeverGetsTheNextSecret(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	moves := map[string]string{"m2": loopback()}
	requireRefusal := func(err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "a machine that stays") || f.file(2).Revision != 1 {
			t.Fatal(err)
		}
	}
	_, err := f.file(2).Replace(t.Context(), moves)
	requireRefusal(err)

	// A run that a machine misses leaves the old secret in force.
	f.stop(1, 2)
	succeed(t, os.RemoveAll(f.folders[2].DataDir(2)))
	must(f.Replace(t.Context(), moves))
	f.start(1)
	_, err = f.file(2).Replace(t.Context(), moves)
	requireRefusal(err)
	requireRefusal(f.file(2).FinishRotation(t.Context()))
}

// A replace that is interrupted after the handover has done just this.
func TestANodeThatWasRelievedAndNotReplacedLeadsAgain(t *testing.T) {
	t.Parallel()
	f, _ := store(t, deploy.Plan{Groups: 1, Replicas: 3})
	expect(t, connect(t, f), "set a 1", "OK")
	f.relieve(t.Context(), []int{0})
	if n := f.Status(t.Context()).Nodes[0]; n.Role == RoleLeader || n.Well() {
		t.Errorf("the relieved node is shown as %+v", n)
	}
	since := time.Now()
	eventually(t, "it kept the lead for a second", func() bool {
		nodes := f.Status(t.Context()).Nodes
		if !nodes[0].Serving {
			since = time.Now()
			for _, n := range nodes[1:] {
				_, _ = f.admin.Order(t.Context(), admin.Order{Node: n.ID, Op: declare.Move, N: 1}) // only a leader obeys
			}
		}
		return nodes[0].Serving && time.Since(since) > time.Second
	})
	expect(t, connect(t, f), "get a", "1")
}

func TestAReplacedMachinesStreamOfALogEnds(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "peers")
	subscribe := func(from *Folder) (ended <-chan struct{}) {
		conn, answer, err := from.admin.Stream(t.Context(), 0, logs.StreamPath, must(json.Marshal(logs.Request{Slots: []int{0}})))
		var grant logs.Grant
		succeed(t, err, json.Unmarshal(answer, &grant))
		go func() {
			for json.NewEncoder(conn).Encode(logs.Advice{Proof: grant.Proof(from.Cluster)}) == nil {
				time.Sleep(100 * time.Millisecond)
			}
		}()
		closed := make(chan struct{})
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			close(closed)
		}()
		return closed
	}
	lasts := func(ended <-chan struct{}, wait time.Duration) bool {
		select {
		case <-ended:
			return false
		case <-time.After(wait):
			return true
		}
	}
	old, staying := subscribe(f.file(2)), subscribe(f.file(1))
	if succeed(t, f.RotatePassword(t.Context(), ""), f.FinishRotation(t.Context())); !lasts(old, 1500*time.Millisecond) {
		t.Fatal("a stream ended for a new password")
	}
	f.stop(2)
	must(f.Replace(t.Context(), map[string]string{"m2": loopback()}))
	if lasts(old, 5*time.Second) {
		t.Error("the old machine still gets the log")
	}
	if !lasts(staying, time.Second) {
		t.Error("the stream of a machine that stays was broken")
	}
	if !lasts(subscribe(f.file(1)), 1500*time.Millisecond) {
		t.Error("a machine that stays lost its new stream")
	}
}

func TestANewMachineGetsTheFileOfAuthorities(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "clients")
	f.stop(2)
	name := filepath.Join(f.folders[2].Dir, "ca.pem")
	succeed(t, os.Remove(name))
	f.start(2)
	if text, err := os.ReadFile(name); string(text) != f.TLS.Authority {
		t.Errorf("%q, %v", text, err)
	}
}

func TestAnAddressIsCorrectedAfterAllMachinesAreReplaced(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.stop(0, 1, 2)
	moves := map[string]string{"m0": loopback(), "m1": loopback(), "m2": loopback()}
	must(f.Replace(t.Context(), moves))
	moves["m2"] = loopback()
	if _, err := f.ResumeReplacement(t.Context(), moves); err != nil || !strings.HasPrefix(f.Hosts[2].Peer, moves["m2"]+":") {
		t.Errorf("%v, and the machine is at %s", err, f.Hosts[2].Peer)
	}
}

func TestAFileFromTheMiddleOfAReplacementIsPutRight(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	old := f.Secret
	f.stop(2)
	must(f.Replace(t.Context(), map[string]string{"m2": loopback()}))
	middle := f.file(0)
	middle.OtherSecrets = []string{old}
	succeed(t, middle.Save())
	if f.file(2).Status(t.Context()).reports[0] != nil {
		t.Error("the old machine's secret works")
	}
	eventually(t, "the file was put right", func() bool { return len(f.file(0).OtherSecrets) == 0 })
}
