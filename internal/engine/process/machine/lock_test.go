package machine

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALockIsNotTakenTwice(t *testing.T) {
	dir := t.TempDir()
	lock, err := Lock(dir, "host-0")
	if err != nil {
		t.Fatal(err)
	}
	for _, when := range []string{"in one process", "once its file is deleted"} {
		if _, err := Lock(dir, "host-0"); err == nil {
			t.Error("it was taken again", when)
		}
		if pid, held := Holder(dir, "host-0"); pid != os.Getpid() || !held {
			t.Errorf("after a try %s, its holder is %d, %t", when, pid, held)
		}
		if err := os.RemoveAll(filepath.Join(dir, "run")); err != nil {
			t.Fatal(err)
		}
	}
	if _, held := Holder(dir, "host-1"); held {
		t.Error("another lock is held with it")
	}
	lock.Release()
	if _, held := Holder(dir, "host-0"); held {
		t.Error("it is held after its release")
	}
}
