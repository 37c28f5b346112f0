package audit

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// cachingDrive is ext4 on a drive with a write cache that a power cut empties. The drive is a file in an outer ext4,
// whose page cache has every write, direct ones too, until the drive is told to flush.
type cachingDrive struct {
	t            *testing.T
	mount, outer string
	shell        io.Writer
	answers      *bufio.Reader
}

// newCachingDrive mounts one in a namespace of its own, which ends with the test.
func newCachingDrive(t *testing.T) *cachingDrive {
	if exec.Command("unshare", "--mount", "mkfs.ext4", "-V").Run() != nil {
		t.Skip("needs mkfs.ext4, and the right to mount")
	}
	holder := exec.Command("unshare", "--mount", "sh", "-e")
	holder.Dir = t.TempDir()
	input, err := holder.StdinPipe()
	must(t, err)
	output, err := holder.StdoutPipe()
	must(t, err)
	must(t, holder.Start())
	t.Cleanup(func() {
		_ = input.Close()
		_ = holder.Wait()
	})
	root := fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, holder.Dir)
	d := &cachingDrive{t: t, mount: root + "/fs", outer: root + "/outer", shell: input, answers: bufio.NewReader(output)}
	if !d.run(`mkdir memory outer fs
		mount -t tmpfs -o size=1g none memory
		mkfs.ext4 -q -b 4096 memory/image 1g
		mount -o loop,noinit_itable memory/image outer
		mkfs.ext4 -q -b 4096 outer/image 768m
		mount -o loop,noinit_itable outer/image fs`) {
		t.Skip("needs two loop devices")
	}
	return d
}

// run reports whether commands have succeeded in the drive's namespace.
func (d *cachingDrive) run(commands string) bool {
	_, err := fmt.Fprintf(d.shell, "{ %s\n} >&2\necho done\n", commands)
	line, _ := d.answers.ReadString('\n')
	return err == nil && line == "done\n"
}

// cutPower loses all that has not been flushed, in the kernel and in the drive, and mounts what is left.
func (d *cachingDrive) cutPower() {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	outer, err := os.Open(d.outer)
	must(d.t, err)
	var own, parent unix.Stat_t
	must(d.t, unix.Fstat(int(outer.Fd()), &own))
	must(d.t, unix.Stat(filepath.Dir(d.outer), &parent))
	if own.Dev == parent.Dev {
		d.t.Fatal("the drive's file system is not mounted, and no other may be shut down")
	}
	must(d.t, unix.IoctlSetPointerInt(int(outer.Fd()), shutdown, withoutFlush))
	must(d.t, outer.Close())
	// A loop device lets go of its file a moment after it is unmounted. A child that is just starting has the audit's files open.
	if !d.run(`for try in $(seq 600); do if umount fs; then break; fi; test $try != 600; sleep 0.1; done
		for try in $(seq 600); do if umount outer; then break; fi; sleep 0.1; done
		mount -o loop,noinit_itable memory/image outer
		mount -o loop,noinit_itable outer/image fs`) {
		d.t.Fatal("the drive cannot be mounted again")
	}
}

// moveData puts every host's data folder into another folder, and stops the hosts for that.
func (r *trial) moveData(to string) {
	r.end(syscall.SIGINT, r.all()...)
	for _, h := range r.hosts {
		moved := filepath.Join(to, filepath.Base(h.data))
		must(r.t, exec.Command("mv", h.data, moved).Run())
		must(r.t, os.Symlink(moved, h.data))
	}
}

// All machines lose power at once, under load, and with it every write that was not flushed.
func TestPowerCut(t *testing.T) {
	inLayouts(t, "node", func(t *testing.T, layout string) {
		d := newCachingDrive(t)
		r := newTrial(newCluster(t, layout, map[string]int{"node": 1, "host": 8}[layout]))
		r.load.values = func() string { return r.load.fresh() }
		r.moveData(d.mount)
		must(t, exec.Command("sync", "--file-system", d.mount).Run())
		cut := func(r *trial) {
			r.mustServe(r.h)
			r.kill(r.all()...)
			d.cutPower()
			r.reboot(r.all()...)
		}
		r.inflictAll([]fault{{"the power is cut", cut}}, pickByLength(3, 10))
		r.finish(r.showsLoss)
	})
}

// All machines lose power in a flush, and their disks fill with noise every page that was being written.
func TestGarbledWrites(t *testing.T) {
	if exec.Command("strace", "-o", os.DevNull, "true").Run() != nil {
		t.Skip("needs strace")
	}
	together(t)
	r := newTrial(newCluster(t, "node", 1))
	r.load.values = func() string { return r.load.fresh() }
	r.inflictAll([]fault{{"flushes are garbled", (*trial).garbleFlushes}}, pickByLength(2, 10))
	r.finish(r.showsLoss)
}

var tracedWrite = regexp.MustCompile(`pwrite64\(\d+<([^>]+)>, .*, (\d+), (\d+)[) ]`)

// garbleFlushes has strace hold every fdatasync back, so that no write which it sees is ever flushed.
func (r *trial) garbleFlushes() {
	r.mustServe(r.h)
	traces := r.t.TempDir()
	var tracers []*job
	r.pause(r.all()...)
	for i, h := range r.hosts {
		tracers = append(tracers, startJob(r.t, exec.CommandContext(r.t.Context(), "strace", "-f", "-y", "-s0", "-o", filepath.Join(traces, strconv.Itoa(i)),
			"-p", strconv.Itoa(h.cmd.Process.Pid), "-e", "trace=pwrite64,fdatasync", "-e", "inject=fdatasync:delay_enter=600s")))
	}
	hostsWith := func(text string) (count int) {
		for i := range r.hosts {
			if trace, _ := os.ReadFile(filepath.Join(traces, strconv.Itoa(i))); strings.Contains(string(trace), text) {
				count++
			}
		}
		return count
	}
	awaitAll := func(text string) {
		r.eventually(func() string {
			if count := hostsWith(text); count < len(r.hosts) {
				return fmt.Sprintf("only %d traces have %q", count, text)
			}
			return ""
		})
	}
	awaitAll("stopped by SIGSTOP")
	from := now()
	r.resume(r.all()...)
	awaitAll("fdatasync(")
	wait := r.signal(syscall.SIGKILL, r.all()...)
	for _, tracer := range tracers {
		_ = tracer.cmd.Process.Kill() // It would hold the host back until the delay has passed.
		<-tracer.done
	}
	wait()
	r.stopped = append(r.stopped, span{from: from, to: now() + time.Millisecond, nodes: r.nodesOn(r.all()...)})
	for i, h := range r.hosts {
		trace, err := os.ReadFile(filepath.Join(traces, strconv.Itoa(i)))
		must(r.t, err)
		for _, write := range tracedWrite.FindAllStringSubmatch(string(trace), -1) {
			if filepath.Dir(write[1]) == h.data {
				r.garble(write[1], write[2], write[3])
			}
		}
	}
	r.reboot(r.all()...)
}

// garble fills the pages that a write has touched with noise.
func (r *trial) garble(path, size, offset string) {
	length, _ := strconv.Atoi(size) // The pattern has only digits.
	from, _ := strconv.Atoi(offset)
	data, err := os.ReadFile(path)
	must(r.t, err)
	to := min((from+length+volumeBlock-1)&^(volumeBlock-1), len(data))
	_, _ = rand.Read(data[min(from&^(volumeBlock-1), to):to]) // It never fails.
	must(r.t, os.WriteFile(path, data, 0o600))
	r.note("garbled %d bytes at %d of %s", length, from, path)
}

// The power is cut just after plan has exited with 0.
func TestAPlannedFolderSurvivesAPowerCut(t *testing.T) {
	d := newCachingDrive(t)
	c := &cluster{t: t, tool: binary, dir: filepath.Join(d.mount, "planned")}
	machines := filepath.Join(t.TempDir(), "machines.toml")
	plan := "replicas = 3\n"
	for i := range 3 {
		plan += fmt.Sprintf("[[machine]]\nname = 'm%d'\naddress = %q\n", i, machineAddress(i))
	}
	must(t, os.WriteFile(machines, []byte(plan), 0o600))
	if out, err := c.instep("plan", "../designs/kv", machines, "--unchecked"); err != nil {
		t.Fatalf("plan: %v: %s", err, out)
	}
	sums := func() string {
		list := exec.Command("sh", "-c", "find cluster.toml bin design ops -type f -exec sha256sum {} + | sort -k2")
		list.Dir = c.dir
		out, err := list.CombinedOutput()
		must(t, err)
		return string(out)
	}
	before := sums()
	d.cutPower()
	if after := sums(); after != before || !strings.Contains(before, "ops/alerts.yml") {
		t.Errorf("the folder had\n%s\nand now has\n%s", before, after)
	}
}
