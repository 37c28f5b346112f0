package cluster

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"instep/gateway/jsonport"
	"instep/internal/selftest/known"
)

// This file shows losses of which nothing is left that a starting host could see.

// repeatedPayment starts a purse that has confirmed a total of 2, and gives an error if it has forgotten that.
func (p purse) repeatedPayment() error {
	if _, err := Up(p.t.Context(), Options{Dir: p.Dir}); err != nil {
		return nil
	}
	client := jsonport.NewClient(must(net.Dial("tcp", p.Nodes[p.node].Client)), p.Password)
	defer func() { _ = client.Close() }()
	var got string
	if noError(p.t, client.Call(1, &got)); got != "<<3, {0, 1}, FALSE, 3>>" {
		return fmt.Errorf("after a third payment the purse has %s", got)
	}
	return nil
}

// A snapshot also takes back the times of a file, which no program can. So the receipt, which goes by those, is left out.
func TestALoneMachineNoticesASnapshotOfItsDisk(t *testing.T) {
	p, snapshot := stoppedPurse(t), filepath.Join(t.TempDir(), "snapshot")
	noError(t, os.CopyFS(snapshot, os.DirFS(p.DataDir(0))))
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
	succeed(t, os.RemoveAll(p.DataDir(0)), os.Rename(snapshot, p.DataDir(0)), os.Remove(p.Receipt(0)))
	known.Issue(t, "an-old-disk-looks-like-a-power-cut", p.repeatedPayment())
}

func TestACopyOfAnUnmarkedFolderIsNotTakenForIt(t *testing.T) {
	p := stoppedPurse(t)
	copied := p.copyTo(t.TempDir())
	notes := must(filepath.Glob(filepath.Join(copied.DataDir(0), "*.folder"))) // earlier releases wrote none
	succeed(t, os.Remove(notes[0]), os.RemoveAll(filepath.Join(copied.Dir, "run")))
	p.payOnce("<<2, {0, 1}, FALSE, 2>>")
	known.Issue(t, "an-unmarked-copy-passes-for-the-original", copied.repeatedPayment())
}
