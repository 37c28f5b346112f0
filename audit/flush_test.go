package audit

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// thinVolume is ext4 on a file whose own file system can run out of room. A flush then fails in the kernel,
// which goes on showing the pages that it could not write.
type thinVolume struct {
	t                    *testing.T
	mount, image, filler string
}

const volumeBlock = 4096

// newThinVolume mounts one in a namespace of its own, which ends with the test.
func newThinVolume(t *testing.T) *thinVolume {
	if exec.Command("unshare", "--mount", "mkfs.ext4", "-V").Run() != nil {
		t.Skip("needs mkfs.ext4, and the right to mount")
	}
	dir := t.TempDir()
	holder := exec.Command("unshare", "--mount", "sh", "-ec", `mkdir back fs
		mount -t tmpfs -o size=520m none back
		fallocate -l 512m back/image
		mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 back/image
		fallocate -l 512m back/image
		mount -o loop back/image fs
		echo mounted
		cat`)
	holder.Dir = dir
	input, err := holder.StdinPipe()
	must(t, err)
	output, err := holder.StdoutPipe()
	must(t, err)
	must(t, holder.Start())
	t.Cleanup(func() {
		_ = input.Close()
		_ = holder.Wait()
	})
	if line, _ := bufio.NewReader(output).ReadString('\n'); line != "mounted\n" {
		t.Skip("needs a loop device")
	}
	root := fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, dir)
	return &thinVolume{t: t, mount: root + "/fs", image: root + "/back/image", filler: root + "/back/filler"}
}

// unback takes the room from under the blocks of a file that come after its first bytes.
func (v *thinVolume) unback(path string, used, size int) {
	file, err := os.Open(path)
	must(v.t, err)
	defer func() { _ = file.Close() }()
	must(v.t, file.Sync())
	image, err := os.OpenFile(v.image, os.O_WRONLY, 0)
	must(v.t, err)
	defer func() { _ = image.Close() }()
	for block := used/volumeBlock + 2; block < size/volumeBlock; block++ {
		if at := physicalBlock(v.t, file, block); at > 0 {
			must(v.t, unix.Fallocate(int(image.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at*volumeBlock, volumeBlock))
		}
	}
}

// physicalBlock says where a file's block lies on its volume, or 0.
func physicalBlock(t *testing.T, file *os.File, block int) int64 {
	const fibmap = 1
	at := int32(block)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fibmap, uintptr(unsafe.Pointer(&at))); errno != 0 {
		t.Fatal(errno)
	}
	return int64(at)
}

// exhaust uses up the room, so that writes to unbacked blocks fail.
func (v *thinVolume) exhaust() {
	if os.WriteFile(v.filler, make([]byte, 200<<20), 0o600) == nil {
		v.t.Fatal("the volume did not run out of room")
	}
}

// restore gives every block its room again.
func (v *thinVolume) restore() {
	must(v.t, os.Remove(v.filler))
	must(v.t, exec.Command("fallocate", "-l", "512m", v.image).Run())
}

// dropCache makes the kernel forget a folder's clean pages, so that readers see what the disk has.
func dropCache(t *testing.T, dir string) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	for _, path := range paths {
		file, err := os.Open(path)
		must(t, err)
		must(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(t, file.Close())
	}
}

// Flushes fail on two or on all hosts. What is acknowledged before and afterwards survives a kill and the loss of the page cache.
func TestFailedFlush(t *testing.T) {
	inLayouts(t, "node", func(t *testing.T, layout string) {
		v := newThinVolume(t)
		r := newTrial(newCluster(t, layout, map[string]int{"node": 1, "host": 2}[layout]))
		r.load.values = func() string { return r.load.fresh() } // Small flushes get segments of zeros, which have blocks to unback.
		r.moveData(v.mount)
		failOn := func(n int) func(*trial) {
			return func(r *trial) { r.failFlushes(v, r.h[:n]) }
		}
		r.inflictAll([]fault{{"flushes fail on two hosts", failOn(2)}, {"flushes fail on all hosts", failOn(5)}}, pickByLength(1, 4))
		if slices.ContainsFunc(r.all(), func(h int) bool { return r.boots(h)["unknown"] > 0 }) {
			r.finish(r.showsLoss)
		} else {
			r.finish(lostNothing, "--lost=-1")
		}
	})
}

// On a thin volume a direct write fails before its fdatasync can. Here strace fails that call itself, on two hosts or on all.
func TestFailedFdatasync(t *testing.T) {
	if exec.Command("strace", "-o", os.DevNull, "true").Run() != nil {
		t.Skip("needs strace")
	}
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 2))
		failOn := func(n int) func(*trial) {
			return func(r *trial) {
				failing := r.h[:n]
				r.kill(failing...)
				for _, h := range failing { // Recovery gets through, and a later call fails.
					inject := fmt.Sprintf("inject=fdatasync:error=EIO:when=%d+", 10+rand.N(20))
					r.hosts[h].wrap = []string{"strace", "-D", "-f", "-o", os.DevNull, "-e", "trace=fdatasync", "-e", inject}
				}
				r.start(failing...)
				r.restartFailed(failing)
				r.mend(r.name)
				for _, h := range failing {
					r.mustDoubtFailedFlushes(h)
				}
			}
		}
		r.inflictAll([]fault{{"fdatasync fails on two hosts", failOn(2)}, {"fdatasync fails on all hosts", failOn(5)}, kills[1]}, pickByLength(1, 4))
		r.finish(r.showsLoss)
	})
}

// restartFailed starts each of the hosts again, without strace, as soon as it has ended.
func (r *trial) restartFailed(hosts []int) {
	left := len(hosts)
	for deadline := now() + time.Minute; left > 0; time.Sleep(20 * time.Millisecond) {
		for _, h := range hosts {
			select {
			case <-r.hosts[h].exited:
				if r.hosts[h].wrap == nil || r.mustEnd(h, "its end") == 0 {
					r.t.Fatalf("%s: host %d exited with 0, or with no fault", r.name, h)
				}
				r.hosts[h].wrap = nil
				r.start(h)
				left--
			default:
			}
		}
		if now() > deadline {
			r.t.Fatalf("%s: %d of the hosts run on after a minute", r.name, left)
		}
	}
}

func (r *trial) failFlushes(v *thinVolume, failing []int) {
	r.pause(r.h...)
	for _, h := range failing {
		path, whole, used := lastFile(r.t, r.hosts[h].data, ".log")
		v.unback(path, len(used), len(whole))
	}
	v.exhaust()
	r.resume(r.h...)
	for _, n := range r.on(r.h) { // A large write is likely to meet the fault on all hosts at once.
		r.load.wg.Go(func() {
			r.load.ask(n, patient, []string{"SET", r.load.receipt(n.Group)[1], strings.Repeat("f", 20_000)})
		})
	}
	if r.mustEnd(failing[0], "its flushes began to fail") == 0 {
		r.t.Errorf("host %d could not flush its log, and exited with 0", failing[0])
	}
	time.Sleep(500 * time.Millisecond)
	for _, h := range failing[1:] { // Without a majority, the rest may have had too little to write.
		_ = r.hosts[h].cmd.Process.Kill()
		r.mustEnd(h, "a kill")
	}
	if oneIn(2) { // The flush of its recovery fails too, if it comes that far.
		r.start(failing[0])
		time.Sleep(time.Second)
		_ = r.hosts[failing[0]].cmd.Process.Kill()
		r.mustEnd(failing[0], "a kill")
	}
	v.restore()
	r.startDespiteOldErrors(failing)
	r.mend(r.name)
	for _, h := range failing {
		r.mustDoubtFailedFlushes(h)
	}
	r.mustServe(r.h)
	time.Sleep(500 * time.Millisecond)
	r.kill(r.h...)
	for _, h := range r.h {
		dropCache(r.t, r.hosts[h].data)
	}
	r.mustBootIntact(func(int) int { return 0 })
}

// startDespiteOldErrors starts hosts, and again if one fails. The kernel tells a new process
// of a failed write that the killed one never heard of, so that its first flush can fail too.
func (r *trial) startDespiteOldErrors(hosts []int) {
	for _, h := range hosts {
		r.start(h)
		for deadline, starts := now()+time.Minute, 1; r.status()[r.nodesOn(h)[0]].Vars.Term == 0; {
			select {
			case <-r.hosts[h].exited:
				r.note("host %d exited with %d", h, r.mustEnd(h, "its end"))
				r.start(h)
				starts++
			case <-time.After(20 * time.Millisecond):
			}
			if starts > 3 || now() > deadline {
				r.t.Fatalf("%s: host %d has not booted in %d starts", r.name, h, starts)
			}
		}
	}
}

// mustDoubtFailedFlushes requires that no boot which follows a failed flush is intact. A direct
// write that fails is another matter: it leaves no page that the disk lacks, and the tail has its blocks.
func (r *trial) mustDoubtFailedFlushes(h int) {
	text, err := os.ReadFile(filepath.Join(r.dir, "logs", fmt.Sprintf("host-%d.log", h)))
	must(r.t, err)
	failed := false
	for line := range strings.Lines(string(text)) {
		if strings.Contains(line, `msg=stopped reason="flush`) {
			failed = true
		} else if strings.Contains(line, "msg=booted") {
			if failed && strings.Contains(line, "state=intact") {
				r.t.Errorf("%s: after a failed flush: %s", r.name, line)
			}
			failed = false
		}
	}
}
