package cluster

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/porttest"
)

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestTwoTriesOfARotationEndInOnePassword(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.stop(0, 1)
	if err := f.file(2).RotatePassword(t.Context(), ""); !errors.Is(err, ErrUnconfirmed) {
		t.Fatal(err)
	}
	f.stop(2)
	f.start(0) // alone, so that the tries tie: a majority's would win
	if err := f.file(0).RotatePassword(t.Context(), ""); !errors.Is(err, ErrUnconfirmed) {
		t.Fatal(err)
	}
	password := f.file(0).Password
	f.start(1)
	f.start(2)
	if failed := f.file(0).tell(t.Context(), []int{2}, f.file(0).Cluster); failed[2] == nil {
		t.Error("a host with another password confirmed")
	}
	succeed(t, f.file(0).RotatePassword(t.Context(), ""))
	for m := range 3 {
		if file := f.file(m); file.Password != password || file.LastPassword != "first" {
			t.Errorf("machine %d has %q and %q, not %q", m, file.Password, file.LastPassword, password)
		}
	}
}

func TestAPasswordThatReachedNoHostYieldsToOneThatDid(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	succeed(t, f.edit(func(c *deploy.Cluster) error { // as an earlier release leaves it, if it is killed at once
		c.Revision, c.Rotation, c.Password, c.LastPassword = 2, 1, "unsent", "first"
		return nil
	}))
	succeed(t, f.file(0).RotatePassword(t.Context(), "second"), f.FinishRotation(t.Context()))
	if file := f.file(1); file.Password != "second" || f.Password != "second" {
		t.Errorf("a machine has %q, and the folder %q", file.Password, f.Password)
	}
}

func TestAnEarlierCopyOfTheFileBringsNoPasswordBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "peers")
	earlier := f.file(0)
	succeed(t, f.RotatePassword(t.Context(), "second"), f.FinishRotation(t.Context()))
	if code, _ := get(f.Folder, 0, "GET", "/metrics", "second"); code != 200 {
		t.Fatal(code)
	}
	succeed(t, earlier.Save())
	old, _ := get(f.Folder, 0, "GET", "/metrics", "first")
	if now, _ := get(f.Folder, 0, "GET", "/metrics", "second"); old != 401 || now != 200 {
		t.Errorf("the old password gets %d, and the new %d", old, now)
	}
	if failed := f.tell(t.Context(), []int{0}, f.Cluster); len(failed) > 0 || f.file(0).Password != "second" {
		t.Errorf("the file was not put right: %v", failed)
	}
}

func TestSettingsAreChangedInTheFileAsItIsNow(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	slow := f.file(0)
	succeed(t, f.RotatePassword(t.Context(), "second"), f.FinishRotation(t.Context()))
	succeed(t, slow.setChecking(t.Context(), Options{Check: new(false)}))
	if file := f.file(0); file.Password != "second" || !file.NoCheck {
		t.Errorf("the file has the password %q, and no_check = %v", file.Password, file.NoCheck)
	}
}

func TestALostKeyOfTheNextAuthorityIsReplaced(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	t.Setenv(deploy.KeysVariable, keys)
	f := newFleet(t, 3, "clients", "peers")
	succeed(t, f.RotateCertificate(t.Context()), f.RotateAuthority(t.Context()))
	old, lost := f.TLS.Authority, f.TLS.NextAuthority
	if succeed(t, f.RotateAuthority(t.Context())); f.TLS.NextAuthority != lost {
		t.Error("a second try made another authority, though the key was there")
	}
	succeed(t, os.RemoveAll(keys), f.RotateAuthority(t.Context()), f.FinishRotation(t.Context()))
	if trusted := f.file(1).TLS.Trusted(); strings.Contains(trusted, old) || strings.Contains(trusted, lost) {
		t.Error("an old authority is still trusted")
	}
}

func TestAPasswordThatTheFileCannotHoldIsRefused(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	for _, password := range []string{"caf\xe9", "caf\ufffd", strings.Repeat("w", 16001)} {
		if err := f.RotatePassword(t.Context(), password); err == nil || f.file(0).Password != "first" {
			t.Fatalf("%q gave %v", password, err)
		}
		if _, err := deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Port: 7000, Password: password}); err == nil {
			t.Errorf("a cluster was made with %q", password)
		}
	}
	const odd = "café \x01\t'\"\\\n<&>\u2028"
	if succeed(t, f.RotatePassword(t.Context(), odd)); f.file(0).Password != odd {
		t.Errorf("the password became %q", f.file(0).Password)
	}
}

func TestNoAuthorityKeyIsKeptInTheFolder(t *testing.T) {
	f := newFleet(t, 3, "clients")
	t.Setenv(deploy.KeysVariable, filepath.Join(f.Dir, ".config", "keys"))
	if err := f.RotateAuthority(t.Context()); err == nil || exists(filepath.Join(f.Dir, ".config")) {
		t.Error(err)
	}
}

// interrupted runs a command that gets Ctrl-C while it waits for a machine that hangs.
func (f *fleet) interrupted(m int, command func(context.Context) error) {
	pid := f.Status(f.t.Context()).reports[m].Pid
	succeed(f.t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { succeed(f.t, syscall.Kill(pid, syscall.SIGCONT)) }()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
	defer cancel()
	if err := command(ctx); !errors.Is(err, ErrUnconfirmed) {
		f.t.Errorf("the interrupted command gave %v", err)
	}
}

func TestInterruptedRotationsBringNoPasswordBack(t *testing.T) {
	t.Setenv(deploy.KeysVariable, t.TempDir())
	f := newFleet(t, 3, "peers")
	succeed(t, f.RotateCertificate(t.Context()))
	for range 3 {
		f.interrupted(2, f.RotateCertificate)
	}
	succeed(t, f.file(0).RotatePassword(t.Context(), "second"), f.file(0).FinishRotation(t.Context()))
	succeed(t, f.RotateCertificate(t.Context()))
	for m := range 3 {
		if file := f.file(m); file.Accepts("first") || !file.Accepts("second") {
			t.Errorf("machine %d has %q and %q", m, file.Password, file.LastPassword)
		}
	}
}

func TestARotationDoesNotCarryOutAnAbandonedReplacement(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.interrupted(2, func(ctx context.Context) error {
		_, err := f.Replace(ctx, map[string]string{"m2": loopback()})
		return err
	})
	if err := f.RotatePassword(t.Context(), "second"); err != nil || f.file(0).Departures() != 0 {
		t.Errorf("%v, and %d hosts are replaced", err, f.file(0).Departures())
	}
}

func TestTwoTriesWithDifferentCertificatesEndInOne(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "clients")
	issue := func() *deploy.Pair {
		return new(must(deploy.Certify(must(deploy.NewAuthority("own")), "store.example:1")))
	}
	one, other := issue(), issue()
	f.stop(0, 1)
	first := f.file(2).ShowClients(t.Context(), one, "store.example")
	f.stop(2)
	f.start(0) // alone, so that the tries tie
	second := f.file(0).ShowClients(t.Context(), other, "store.example")
	if !errors.Is(first, ErrUnconfirmed) || !errors.Is(second, ErrUnconfirmed) {
		t.Fatal(first, second)
	}
	f.start(1)
	f.start(2)
	succeed(t, f.file(0).ShowClients(t.Context(), other, "store.example"))
	for m := range 3 {
		if f.file(m).TLS.Cert != other.Cert {
			t.Errorf("machine %d shows another certificate", m)
		}
	}
}

func TestOtherLineEndsFindTheAuthoritysKey(t *testing.T) {
	t.Setenv(deploy.KeysVariable, t.TempDir())
	f := newFleet(t, 3, "clients", "peers")
	succeed(t, f.RotateCertificate(t.Context()))
	name := filepath.Join(f.folders[0].Dir, deploy.FileName)
	succeed(t, deploy.WriteFile(name, bytes.ReplaceAll(must(os.ReadFile(name)), []byte("\n"), []byte("\r\n")), 0o600))
	succeed(t, f.file(0).RotatePassword(t.Context(), ""), f.file(1).RotateCertificate(t.Context()))
	// Earlier releases kept the key under the hash of the text that they wrote.
	if sum := sha256.Sum256([]byte(f.TLS.Authority)); filepath.Base(must(KeyFile(f.TLS.Authority))) != fmt.Sprintf("authority-%x.key", sum[:8]) {
		t.Error("the key has another name than before")
	}
}

// endFirstPassword rotates it away, and gives machine 0's cluster file from before.
func (f *fleet) endFirstPassword() (earlier *Folder) {
	earlier = f.file(0)
	succeed(f.t, f.RotatePassword(f.t.Context(), "second"), f.FinishRotation(f.t.Context()))
	return earlier
}

func TestAHostThatCrashesOnAnEarlierFileStartsOnTheLatest(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "peers")
	earlier := f.endFirstPassword()
	f.stop(1, 2) // so that no other machine puts the file right
	time.Sleep(2 * time.Second)
	for range 3 {
		pid := f.file(0).Pid(0)
		succeed(t, syscall.Kill(pid, syscall.SIGSTOP), earlier.Save(), syscall.Kill(pid, syscall.SIGKILL))
		var code int
		eventually(t, "the host answered again", func() bool {
			code, _ = get(f.Folder, 0, "GET", "/metrics", "first")
			return code != 0
		})
		if code != 401 {
			t.Fatalf("the ended password gets %d", code)
		}
	}
}

func TestAHostWithoutASupervisorPutsAnEarlierFileRight(t *testing.T) {
	t.Parallel()
	f := folder(t, *must(deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Layout: deploy.NodeLayout, Port: porttest.Reserve(t), Password: "first"})))
	succeed(t, f.Found(""), f.Start(0))
	eventually(t, "the host ran", func() bool { return f.Status(t.Context()).reports[0] != nil })
	earlier := must(Open(f.Dir))
	succeed(t, f.RotatePassword(t.Context(), "second"), f.FinishRotation(t.Context()), earlier.Save())
	eventually(t, "the file was put right", func() bool { return !must(Open(f.Dir)).Accepts("first") })
}

func TestAMachineThatStartsOnAnEarlierFileRefusesAnEndedPassword(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "peers")
	earlier := f.endFirstPassword()
	f.stop(0, 1, 2)
	f.setBack(earlier)
	f.start(0)
	if code, _ := get(f.Folder, 0, "GET", "/metrics", "first"); code != 401 {
		t.Errorf("alone, the ended password gets %d", code)
	}
	f.start(1)
	old, _ := get(f.Folder, 0, "GET", "/metrics", "first")
	for m := range 2 {
		if now, _ := get(f.Folder, m, "GET", "/metrics", "second"); old != 401 || now != 200 {
			t.Errorf("with a majority, the ended password gets %d, and the present one %d from machine %d", old, now, m)
		}
	}
}

func TestAMinorityOfEarlierFilesDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, "peers")
	other := f.file(1)
	earlier := f.endFirstPassword()
	f.stop(0, 1, 2, 3, 4)
	f.setBack(earlier)
	f.setBack(other)
	f.start(0)
	f.start(1)
	if code, _ := get(f.Folder, 1, "GET", "/metrics", "first"); code != 401 {
		t.Errorf("the ended password gets %d", code)
	}
}

func TestEarlierFilesOnAllMachinesBringNoPasswordBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "peers")
	files := []*Folder{f.file(1), f.file(2), f.endFirstPassword()}
	f.stop(0, 1, 2)
	for _, earlier := range files {
		succeed(t, earlier.Save())
	}
	f.start(0)
	f.start(1)
	old, _ := get(f.Folder, 1, "GET", "/metrics", "first")
	if now, _ := get(f.Folder, 1, "GET", "/metrics", "second"); old != 401 || now != 200 {
		t.Errorf("the ended password gets %d, and the present one %d", old, now)
	}
}

func TestAMinorityTakesItsPasswordIfTheOthersAreSaidToBeAbsent(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "peers")
	f.stop(0, 1, 2)
	f.ended[0] = supervise(f.folders[0], "m0", "--absent", "m1", "--absent", "m2")
	f.awaitRun(0)
	if code, _ := get(f.Folder, 0, "GET", "/metrics", "first"); code != 200 {
		t.Errorf("the password gets %d", code)
	}
}

// A file that was copied to a running machine, and put right there, can leave it so.
func TestAMachineWithTheRevisionOfARotationGetsItsPasswordToo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	for m := range 2 {
		succeed(t, f.file(m).edit(func(c *deploy.Cluster) error {
			c.Rotation, c.Password = 1, "second"
			return nil
		}))
	}
	eventually(t, "the third had the password", func() bool { return f.file(2).Password == "second" })
}

// The folder's numbers are ahead, and a whole rotation runs between its look at the hosts and its change.
func TestAChangeIsRefusedIfAnotherHasComeBetween(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	held := must(f.catchUp(t.Context(), f.HostIDs(), nil))
	succeed(t, f.file(0).RotatePassword(t.Context(), "second"), f.file(0).FinishRotation(t.Context()))
	_, err := f.publish(t.Context(), f.HostIDs(), held, func(c *deploy.Cluster) error {
		c.Revision, c.Rotation = 9, 9
		return nil
	})
	if !errors.Is(err, ErrUnconfirmed) || f.file(1).Accepts("first") {
		t.Errorf("%v, and the password is %q", err, f.file(1).Password)
	}
}

func TestTheLongestPasswordOpensTheMetrics(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "peers")
	password := strings.Repeat("w", 16000)
	succeed(t, f.RotatePassword(t.Context(), password))
	if code, _ := get(f.Folder, 0, "GET", "/metrics", password); code != 200 {
		t.Error(code)
	}
}

func TestAHostThatCrashesOnARivalFileStartsWithBothChanges(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	rival := must(f.file(0).Cluster.Replace("m2", loopback()))
	f.stop(1, 2)
	if err := f.file(0).RotatePassword(t.Context(), "second"); !errors.Is(err, ErrUnconfirmed) {
		t.Fatal(err)
	}
	time.Sleep(time.Second) // the supervisor reads the file
	pid := f.file(0).Pid(0)
	succeed(t, rival.Save(), syscall.Kill(pid, syscall.SIGKILL))
	eventually(t, "a new host answered", func() bool {
		report := f.Status(t.Context()).reports[0]
		return report != nil && report.Pid != pid
	})
	if file := f.file(0); file.Password != "second" || file.Departures() != 1 {
		t.Errorf("the password is %q, and %d hosts are replaced", file.Password, file.Departures())
	}
}

func TestRotationsThatNoHostHasBringNoPasswordBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	succeed(t, f.file(0).RotatePassword(t.Context(), "second"), f.file(0).FinishRotation(t.Context()))
	succeed(t, f.edit(func(c *deploy.Cluster) error { // as an earlier release's tries can leave it, that only a lost machine took
		c.Revision, c.Rotation = 4, f.file(0).Rotation+1
		return nil
	}))
	f.stop(2)
	_, replacing := f.Replace(t.Context(), map[string]string{"m2": loopback()})
	for _, err := range []error{replacing, f.FinishRotation(t.Context())} {
		if err == nil || !strings.Contains(err.Error(), "no host that answers") || f.file(0).Accepts("first") {
			t.Fatalf("%v, and the password is %q", err, f.file(0).Password)
		}
	}
	succeed(t, deploy.WriteFile(filepath.Join(f.Dir, deploy.FileName), must(f.file(0).Text()), 0o600))
	must(f.Replace(t.Context(), map[string]string{"m2": loopback()}))
}

func TestTriesThatAMinorityTookDoNotUndoALaterRotation(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "clients")
	issue := func() *deploy.Pair {
		return new(must(deploy.Certify(must(deploy.NewAuthority("own")), "store.example:1")))
	}
	abandoned, chosen := issue(), issue()
	f.stop(0, 1)
	for range 3 {
		if err := f.file(2).ShowClients(t.Context(), abandoned, "store.example"); !errors.Is(err, ErrUnconfirmed) {
			t.Fatal(err)
		}
	}
	f.stop(2)
	f.start(0)
	f.start(1)
	for _, err := range []error{f.ShowClients(t.Context(), chosen, "store.example"), f.RotatePassword(t.Context(), "second")} {
		if _, isDone := errors.AsType[*Absent](err); !isDone {
			t.Fatal(err)
		}
	}
	f.start(2)
	eventually(t, "the machines had one revision", func() bool {
		return f.file(0).Revision == f.file(2).Revision && f.file(1).Revision == f.file(2).Revision
	})
	succeed(t, f.FinishRotation(t.Context()))
	for m := range 3 {
		if file := f.file(m); file.Accepts("first") || file.Password != "second" || file.TLS.Cert != chosen.Cert {
			t.Errorf("machine %d has the password %q; it has the abandoned certificate: %v", m, file.Password, file.TLS.Cert == abandoned.Cert)
		}
	}
}

// setBack gives a machine that is off an earlier cluster file, as if it had never had a later one.
func (f *fleet) setBack(earlier *Folder) {
	succeed(f.t, earlier.Save(), os.Remove(earlier.KeptFile()))
}

func TestARotationThatWasCutOffDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "clients")
	own := must(deploy.Certify(must(deploy.NewAuthority("own")), "store.example:1"))
	requireDone := func(err error) {
		t.Helper()
		if _, isDone := errors.AsType[*Absent](err); !isDone {
			t.Fatal(err)
		}
	}
	// Two tries hear m1 and m2, and only m2 takes them.
	earlier := f.file(1)
	f.stop(0)
	for range 2 {
		requireDone(f.file(2).ShowClients(t.Context(), &own, "store.example"))
	}
	f.stop(1, 2)
	f.setBack(earlier)
	f.start(0)
	f.start(1)
	requireDone(f.RotatePassword(t.Context(), "second"))
	f.start(2)
	succeed(t, f.FinishRotation(t.Context()))
	for m := range 3 {
		if file := f.file(m); file.Accepts("first") || file.Password != "second" {
			t.Errorf("machine %d has the passwords %q and %q", m, file.Password, file.LastPassword)
		}
	}
}

func TestAnOwnCertificateMustCoverTheGoalsOfAResize(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, "clients")
	succeed(t, f.revise(t.Context(), joinOf("new")))
	succeed(t, f.revise(t.Context(), func(c *deploy.Cluster) (*deploy.Cluster, error) { return c.Resize([]string{"new"}, []string{"m2"}) }))
	own := must(deploy.Certify(must(deploy.NewAuthority("own")), f.Nodes[0].Client, f.Nodes[1].Client, f.Nodes[2].Client))
	if err := f.ShowClients(t.Context(), &own, ""); err == nil || f.file(0).TLS.Cert != "" {
		t.Errorf("the certificate was taken: %v", err)
	}
}

// Release 0.5.0 removed a machine so, and left the secret.
func TestARotationFirstEndsTheSecretOfARemovedMachine(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	succeed(t, f.revise(t.Context(), joinOf("new")))
	succeed(t, f.revise(t.Context(), func(c *deploy.Cluster) (*deploy.Cluster, error) { return c.Settle("new") }))
	f.spread(t.Context())
	old := f.Secret
	advises := func() bool { return strings.Contains(f.Status(t.Context()).String(), "no folder can enrol") }
	if !advises() {
		t.Error("status does not say that the removed machine's secret works")
	}
	succeed(t, f.RotatePassword(t.Context(), "second"))
	if advises() {
		t.Error("status says that the removed machine's secret still works")
	}
	for m := range 3 {
		if file := f.file(m); file.Secret == old || len(file.OtherSecrets) > 0 || file.Password != "second" {
			t.Errorf("machine %d has the password %q, and may give it for the removed machine's secret", m, file.Password)
		}
	}
}
