package verify_test

import (
	"os"
	"path/filepath"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/trace/verify"
)

func TestAKillInALongWriteOfZerosIsNoLoss(t *testing.T) {
	t.Parallel()
	r := simulate(t, "killed")
	in := must(record.List(os.DirFS(r.DataDir(1)))).Read(0)
	defer in.Close()
	for in.Next() {
	}
	change(filepath.Join(r.DataDir(1), record.SegmentName(in.Segment.Number)), func(b []byte) []byte {
		copy(b[in.Offset():], "\x00\x00\x01\x00its  sum\xfeE")
		b[in.Offset()+2048] = 'x'
		return b
	})
	r.expect(verify.Options{Losses: []int{}}, verify.Pass)
	check(os.Remove(r.witness(1)))
	r.expect(defaults, verify.Pass, "lost tail at node 1")
}
