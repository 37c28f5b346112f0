package audit

import (
	"os"
	"syscall"
	"testing"
)

// Every data folder goes back to one clean stop, and the machines reboot. No log shows the run that is lost.
func TestAllDisksGoBack(t *testing.T) {
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	r.end(syscall.SIGINT, r.all()...)
	r.copyDisks(r.all()...)
	r.mend("the copies")
	r.mustServe(r.all())
	r.end(syscall.SIGINT, r.all()...)
	r.reboot(r.all()...)
	r.mustVerify(passes)
	for i, h := range r.hosts {
		must(t, os.RemoveAll(h.data))
		must(t, os.Rename(r.oldDisk(i), h.data))
	}
	namesAll := func(v verdict) bool { return hasGaps(v) && len(v.Gaps) == len(r.nodes) }
	r.mustVerify(namesAll)
	r.mend("the old disks")
	r.end(syscall.SIGINT, r.all()...)
	r.mustVerify(namesAll)
}
