package host_test

import (
	"io/fs"
	"maps"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/runtime/node"
)

// The power goes at each change of the disk in turn: in flushes, in spills, as segments begin, and in the recoveries
// that follow a kill, a failed flush and a power cut. The disk garbles the pages that it has not flushed.
func TestAGarbledWriteTakesNothingThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	for n := range 450 {
		r := newRig(t, uint64(n), 1+n%2, 1, node.KindLink)
		r.options.Retain = 64 << 10
		m := r.Machines[0]
		m.Disk.Garbles = true
		m.Disk.NoMemory = n%5 == 0
		m.Start()
		r.add(0, 1)
		c := r.clients[0]
		for m.CrashAt(1+n/3, n%3 == 0); m.Host != nil; r.Run(time.Millisecond) {
			m.Disk.Failing = n%3 == 1 && len(c.answers) > n
			for range r.Rand.IntN(2 << r.Rand.IntN(11)) {
				c.add(1)
			}
		}
		m.Disk.Failing = false
		for range 3 {
			m.CrashAt(1+r.Rand.IntN(25), r.Rand.IntN(3) > 0)
			m.Kill()
		}
		m.PowerCut()
		r.Err = nil
		r.requireRecovery(t, n, true, c.answers[len(c.answers)-1])
	}
}

// withoutShadows is a folder in which nothing can mend the log's last page.
func withoutShadows(files map[string][]byte) map[string][]byte {
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasPrefix(name, record.ShadowPrefix) })
	return files
}

func TestAShadowMendsTheLastPageAndGoesAtAStop(t *testing.T) {
	r, m := needy(t)
	m.PowerCut()
	_, in, _ := r.scan(m.Disk)
	files := m.Disk.Copy()
	copy(files[record.SegmentName(in.Segment.Number)][in.Offset()&^4095:in.Offset()], strings.Repeat("noise", 1000))
	m.Disk.Restore(files)
	r.expect(m, record.Unknown, 305)
	m.Stop()
	kept, _ := fs.Glob(m.Disk, "damaged-*")
	shadows, _ := fs.Glob(m.Disk, record.ShadowPrefix+"*")
	if _, _, end := r.scan(m.Disk); end != record.Stopped || len(kept) != 1 || shadows != nil {
		t.Errorf("the log ends %s, beside %v and %v", end, kept, shadows)
	}
}
