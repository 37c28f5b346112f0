package audit

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"
)

// keptCopy is one folder of a machine's copies.
type keptCopy struct {
	share    string
	segments []string // in their order
	hasEnded bool     // so it has been flushed
	isEnding bool     // its keeper has yet to do that
}

var endedStatus = regexp.MustCompile(`"state":"(sealed|dropped)"`)

// copiesOn lists the copies that a machine keeps of the hosts whose ids match a pattern.
func (c *cluster) copiesOn(h int, hosts string) (copies []keptCopy) {
	folders, err := filepath.Glob(filepath.Join(c.hosts[h].folder, "copies", "*", hosts+"-*"))
	must(c.t, err)
	for _, folder := range folders {
		status, _ := os.ReadFile(filepath.Join(folder, "status")) // A copy without one has not ended.
		segments, err := filepath.Glob(filepath.Join(folder, "*.log"))
		must(c.t, err)
		if len(segments) > 0 {
			copies = append(copies, keptCopy{
				share: filepath.Base(filepath.Dir(folder)), segments: segments,
				hasEnded: endedStatus.Match(status), isEnding: bytes.Contains(status, []byte(`"ending":`)),
			})
		}
	}
	return copies
}

// unflushedEnds gives the last segment of each copy on a dead machine, unless a copy that has ended has that very file.
// TestEndedCopiesOutliveAPowerCut shows that no power cut shortens those.
func (c *cluster) unflushedEnds(h int) (ends []string) {
	stat := func(path string) os.FileInfo {
		info, err := os.Stat(path)
		must(c.t, err)
		return info
	}
	var flushed []string
	for _, kept := range c.copiesOn(h, "*") {
		ends = append(ends, kept.segments[len(kept.segments)-1])
		if kept.hasEnded {
			flushed = append(flushed, kept.segments...)
		}
	}
	return slices.DeleteFunc(ends, func(end string) bool {
		return slices.ContainsFunc(flushed, func(path string) bool { return os.SameFile(stat(end), stat(path)) })
	})
}

// A host goes back to an old disk, so that only its keepers have the end of its log. Their drive then loses power.
func TestEndedCopiesOutliveAPowerCut(t *testing.T) {
	together(t)
	d := newCachingDrive(t)
	r := newTrial(planCluster(t, design, true))
	r.end(syscall.SIGTERM, r.all()...)
	for h, host := range r.hosts {
		copies, moved := filepath.Join(host.folder, "copies"), filepath.Join(d.mount, fmt.Sprint(h))
		must(t, os.MkdirAll(copies, 0o700))
		must(t, exec.Command("mv", copies, moved).Run())
		must(t, os.Symlink(moved, copies))
	}
	must(t, exec.Command("sync", "--file-system", d.mount).Run())

	old := pick(r.all()...)
	ended := func() (segments []string) {
		for _, h := range r.all() {
			for _, kept := range r.copiesOn(h, fmt.Sprint(old)) {
				if kept.hasEnded {
					segments = append(segments, kept.segments...)
				}
			}
		}
		return segments
	}
	r.load.start(20 * time.Millisecond)
	r.inflict(fault{"a machine gets an old disk", func(r *trial) {
		r.awaitCopies()
		r.giveOldDisk(old)
	}})
	r.eventually(func() string {
		hasEnd := map[string]bool{} // by share
		for _, h := range r.all() {
			for _, kept := range r.copiesOn(h, fmt.Sprint(old)) {
				if kept.isEnding {
					return fmt.Sprintf("machine %d has a copy that does not end", h)
				}
				hasEnd[kept.share] = hasEnd[kept.share] || kept.hasEnded
			}
		}
		for share, has := range hasEnd {
			if !has {
				return "no copy of the log that was lost has ended in " + share
			}
		}
		return ""
	})
	r.load.stop()
	r.kill(r.all()...)

	before := map[string][]byte{}
	for _, path := range ended() {
		data, err := os.ReadFile(path)
		must(t, err)
		before[path] = data
	}
	d.cutPower()
	for path, data := range before {
		if after, err := os.ReadFile(path); !bytes.Equal(after, data) {
			t.Errorf("%s had %d bytes before the power cut, and has %d others after it (%v)", path, len(data), len(after), err)
		}
	}
	if len(before) == 0 {
		t.Error("the record proves too little: no copy had ended before the power cut")
	}
	r.conclude()
	r.mustVerify(func(v verdict) bool { return r.showsLoss(v) && v.Result == "pass" }, "--replay")
}
