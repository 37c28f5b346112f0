package resize_test

import (
	"os"
	"testing"

	"instep/internal/engine/disk/mirror"
)

func TestNewCheckersTakeTheOnlyCopiesOfALostLog(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 1\nreplicas = 3\nno_check = true")
	f.join("m4", "m5", "m6")
	f.eventually("m2's log is being copied", func() bool {
		parts, _ := mirror.Parts(mirror.Files(f.open("m1").Cluster), 0, 1)
		if len(parts) == 0 {
			return false
		}
		status, err := parts[0].Status()
		return err == nil && status.State == mirror.Live
	})
	f.spawn(tool, "down", "--dir", f.dir("m2")).ends(0)
	f.must(os.RemoveAll(f.open("m2").DataDir(1)))
	f.start("m2")
	f.awaitWhole()
	f.instep("resize", "--add", "m4,m5,m6", "--remove", "m1,m2,m3").ends(0)
	for _, name := range []string{"m1", "m2", "m3"} {
		f.cutPower(name)
	}
	f.instep("verify").ends(0)
}
