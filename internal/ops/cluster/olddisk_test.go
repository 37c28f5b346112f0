package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"instep/internal/compile/build"
)

// killedDisk kills the purse's host, so that its log ends with steps, and gives a function that brings that disk back.
func (p purse) killedDisk() (bringBack func()) {
	host, err := os.FindProcess(p.Pid(0))
	if err != nil || host.Pid == 0 {
		p.t.Fatal("the host does not run", err)
	}
	noError(p.t, host.Signal(syscall.SIGKILL))
	eventually(p.t, "the host died", func() bool { return !p.Running(0) })
	old := p.t.TempDir()
	noError(p.t, os.CopyFS(old, os.DirFS(p.DataDir(0))))
	must(Up(p.t.Context(), Options{Dir: p.Dir}))
	return func() {
		must(p.Down(p.t.Context()))
		noError(p.t, os.RemoveAll(p.DataDir(0)))
		noError(p.t, os.CopyFS(p.DataDir(0), os.DirFS(old)))
	}
}

func TestUpSaysHowToAcceptADiskFromBeforeAnUpgrade(t *testing.T) {
	p := newPurse(t)
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	bringBack := p.killedDisk()
	p.change(purseDesign(t, inCents), false, "")
	bringBack()
	if _, err := Up(t.Context(), Options{Dir: p.Dir}); err == nil || !strings.Contains(err.Error(), "--revive") {
		t.Fatalf("up said: %v", err)
	}
	must(Up(t.Context(), Options{Dir: p.Dir, Revive: true}))
	p.pay(0, "<<100, {0, 1}, FALSE, 1>>")
}

func TestAHostStartsOnADiskFromTwoUpgradesAgo(t *testing.T) {
	p := newPurse(t)
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	bringBack := p.killedDisk()
	p.change(purseDesign(t, inCents), false, "")
	p.change(purseDesign(t, inCents+strings.ReplaceAll(strings.ReplaceAll(inCents, "cents", "mills"), "100", "10")), false, "")
	bringBack()
	_, err := Up(t.Context(), Options{Dir: p.Dir, Revive: true})
	noError(t, err)
	p.pay(0, "<<1000, {0, 1}, FALSE, 1>>")
}

// settleAnything makes a binary one that accepts any loss when it settles a log, like that of 262fd4c.
func (p purse) settleAnything(binary string) {
	node, script := filepath.Join(p.t.TempDir(), "node"), filepath.Join(p.t.TempDir(), "script")
	noError(p.t, exec.Command("cp", binary, node).Run())
	noError(p.t, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\n[ \"$1\" = settle ] && echo any >'%s'\nexec '%s' \"$@\"\n", p.Consent(0), node), 0o600))
	noError(p.t, exec.Command("install", script, binary).Run())
}

// requireRevival starts the purse, which must be refused however often that is tried, until its loss is accepted.
func (p purse) requireRevival(o Options) {
	p.t.Helper()
	for range 2 {
		if _, err := Up(p.t.Context(), o); err == nil || !strings.Contains(err.Error(), "--revive") {
			p.t.Fatalf("up said: %v", err)
		}
	}
	o.Revive = true
	must(Up(p.t.Context(), o))
}

func TestAnOldDiskIsRefusedThoughItsOwnBinaryWouldSettleIt(t *testing.T) {
	p := newPurse(t)
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	bringBack := p.killedDisk()
	p.pay(1, "<<2, {0, 1}, FALSE, 2>>")
	bringBack()
	p.settleAnything(p.Binary())
	p.requireRevival(Options{Dir: p.Dir, Build: build.Options{Project: purseDesign(t, inCents), Unchecked: true}})
	p.pay(0, "<<100, {0, 1}, FALSE, 1>>")
}

func TestAHostRefusesAnOldDiskThatAnEarlierVersionWouldSettle(t *testing.T) {
	p := newPurse(t)
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	bringBack := p.killedDisk()
	earlier := p.versions().Installed()
	p.change(purseDesign(t, inCents), false, "")
	bringBack()
	p.settleAnything(p.VersionBinary(earlier))
	p.requireRevival(Options{Dir: p.Dir})
	p.pay(0, "<<100, {0, 1}, FALSE, 1>>")
}
