package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"instep/internal/compile/build"
	"instep/internal/selftest/known"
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

func TestAnOldDiskIsRefusedThoughItsOwnBinaryWouldSettleIt(t *testing.T) {
	p := newPurse(t)
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	bringBack := p.killedDisk()
	p.pay(1, "<<2, {0, 1}, FALSE, 2>>")
	bringBack()
	// Like the binary of 262fd4c, this one accepts any loss when it settles a log.
	node, script := filepath.Join(t.TempDir(), "node"), filepath.Join(t.TempDir(), "script")
	noError(t, exec.Command("cp", p.Binary(), node).Run())
	noError(t, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\n[ \"$1\" = settle ] && touch '%s'\nexec '%s' \"$@\"\n", p.Consent(0), node), 0o600))
	noError(t, exec.Command("install", script, p.Binary()).Run())

	var wrong error
	if _, err := Up(t.Context(), Options{Dir: p.Dir, Build: build.Options{Project: purseDesign(t, inCents), Unchecked: true}}); err == nil {
		p.pay(0, "<<100, {0, 1}, FALSE, 1>>")
		wrong = errors.New("the host serves without its second payment")
	} else if !strings.Contains(err.Error(), "--revive") {
		t.Fatalf("up said: %v", err)
	}
	known.Issue(t, "a-released-binary-settles-an-old-disk", wrong)
}
