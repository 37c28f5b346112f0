package audit

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// deleted is in the reason of a gap that retention has left.
const deleted = "deleted before"

// Kills that a host survives with its disk. Three hosts serve only if all three are sure.
var kills = []fault{
	{"kill the leader", func(r *trial) { r.kill(r.h[0]) }},
	{"kill three and start one", func(r *trial) {
		r.kill(r.h[:3]...)
		r.start(r.h[rand.N(3)])
		r.mustServe(r.h)
	}},
	{"kill one again and again", func(r *trial) {
		for h := range slices.Values(slices.Repeat([]int{pick(r.h...)}, 3)) {
			r.kill(h)
			r.start(h)
			time.Sleep(rand.N(200 * time.Millisecond))
		}
	}},
}

// diskWatch follows the files of a cluster's hosts.
type diskWatch struct {
	names       map[string]string // by host and inode: the last name that it had as a segment
	reused      int
	logBytes    int64            // the most that one host has held, checkpoints aside
	largest     map[string]int64 // by host and node: its largest checkpoint
	checkpoints int              // the most that one node has had
}

func (w *diskWatch) look(c *cluster) {
	for i, h := range c.hosts {
		entries, _ := os.ReadDir(h.data)
		total, count := int64(0), map[string]int{}
		for _, entry := range entries {
			info, err := entry.Info()
			if err != nil {
				continue // It has just been renamed.
			}
			name := entry.Name()
			if strings.HasSuffix(name, ".checkpoint") {
				owner := fmt.Sprint(i, " ", name[:4])
				count[owner]++
				w.checkpoints, w.largest[owner] = max(w.checkpoints, count[owner]), max(w.largest[owner], info.Size())
				continue
			}
			total += info.Size()
			if strings.HasSuffix(name, ".log") {
				file := fmt.Sprint(i, " ", info.Sys().(*syscall.Stat_t).Ino)
				if former := w.names[file]; former != "" && former != name {
					w.reused++
				}
				w.names[file] = name
			}
		}
		w.logBytes = max(w.logBytes, total)
	}
}

// Past its retention a log is written over old segments. Kills then lose nothing, and verdicts stay true.
func TestReusedSegments(t *testing.T) {
	together(t)
	type variant struct {
		name    string
		retain  int64 // MiB
		load    string
		end     syscall.Signal
		keepsUp bool // the retention lasts several seconds, so --follow must lose nothing
	}
	variants := pickByLength([]variant{{"short", 4, "--rate 4000 --value-size 1000", syscall.SIGKILL, false}}, []variant{
		{"roomy, killed", 128, "--rate 20000 --value-size 1000", syscall.SIGKILL, true},
		{"roomy, stopped", 128, "--rate 20000 --value-size 1000", syscall.SIGINT, true},
		{"tight, killed", 4, "--rate 100000", syscall.SIGKILL, false},
		{"tight, stopped", 8, "--rate 20000 --value-size 4000", syscall.SIGINT, false},
	})
	for _, v := range variants {
		t.Run(v.name, func(t *testing.T) {
			r := newTrial(recipe{layout: "host", groups: 2, options: []string{"--retain", fmt.Sprint(v.retain)}, direct: true}.create(t))
			follow := r.startVerify("--follow", "--lost=-1")
			w := &diskWatch{names: map[string]string{}, largest: map[string]int64{}}
			r.load.start(50 * time.Millisecond)
			plain, ops := map[string]int{}, 0
			for round := 0; round < pickByLength(1, 4) || w.reused < 5; round++ {
				if round == 60 {
					t.Fatal("the record proves too little: no segment's file came back under another name")
				}
				j := r.startTraffic(pickByLength(3*time.Second, 10*time.Second), "--threads 2 --connections 8 --keys 500 --writes 0.8 "+v.load)
				for j.running() {
					check := r.startVerify("--lost=-1")
					w.look(r.cluster)
					r.inflict(pick(kills...))
					got := check.verdict(t)
					if plain[got.Result]++; !got.onlyGaps(deleted) {
						t.Errorf("on the running cluster, verify exited with %d: %s", got.code, got.text)
					}
				}
				ops += j.traffic(t).Ops
			}
			r.conclude()
			r.allBootsIntact()

			mark := r.mark()
			if v.end == syscall.SIGKILL {
				mark = r.markSegment()
			}
			r.pause(r.all()...)
			r.end(v.end, r.all()...)
			if v.end == syscall.SIGKILL { // It waits for killed hosts to come back.
				time.Sleep(time.Second)
				must(t, follow.cmd.Process.Signal(syscall.SIGINT))
			}
			followed := follow.verdict(t)
			if !followed.onlyGaps(deleted) || v.keepsUp && followed.Result != "pass" {
				t.Errorf("verify --follow exited with %d: %s", followed.code, followed.text)
			}
			t.Logf("%d ops of instep load; --follow: %s on %d events; on the running cluster: %v", ops, followed.Result, followed.Events, plain)

			// Recovery may need eight times the checkpoints, and more is written while the next is made.
			var state int64
			for _, size := range w.largest {
				state += size / int64(len(r.hosts))
			}
			if bound := v.retain<<20*3/2 + 12*state; w.logBytes > bound || w.checkpoints > 6 {
				t.Errorf("a host held %d bytes of log, against a bound of %d, and a node %d checkpoints", w.logBytes, bound, w.checkpoints)
			}
			t.Logf("%d files seen reused; at most %d MiB of log on a host, with %d MiB of state", w.reused, w.logBytes>>20, state>>20)

			results := map[string]int{}
			tamperReused(r.cluster, mark, results)
			if got := r.verify(); !got.onlyGaps(deleted) || followed.Result == "pass" && got.Result != "pass" {
				t.Errorf("on the restored logs, verify exited with %d: %s", got.code, got.text)
			}
			t.Log("verdicts on tampered files:", results)
		})
	}
}

// A check gives a verdict even if its hosts write a whole retention while it runs.
func TestOutrunChecks(t *testing.T) {
	together(t)
	c := recipe{layout: "host", groups: 2, options: []string{"--retain", "4"}, direct: true}.create(t)
	j := c.startTraffic(pickByLength(3*time.Second, 20*time.Second), "--threads 2 --connections 8 --keys 500 --writes 0.8 --rate "+pickByLength("40000", "150000"))
	results := map[string]int{}
	for time.Sleep(time.Second); len(results) == 0 || j.running(); {
		v := c.launch("verify", "--workers", "1", "--lost=-1").verdict(t)
		if results[v.Result]++; !v.onlyGaps(deleted) {
			t.Errorf("verify exited with %d: %s", v.code, v.text)
		}
	}
	t.Logf("%d ops of instep load; verdicts: %v", j.traffic(t).Ops, results)
}

// onlyLastCheckpoints says whether every log has lost its start, and every node has one checkpoint.
// After a clean stop, that leaves no event to replay. It happens if the state is larger than the retention.
func (c *cluster) onlyLastCheckpoints() bool {
	for i, h := range c.hosts {
		checkpoints, err := filepath.Glob(filepath.Join(h.data, "*.checkpoint"))
		must(c.t, err)
		if _, err := os.Stat(filepath.Join(h.data, "00000001.log")); err == nil || len(checkpoints) != len(c.nodesOn(i)) {
			return false
		}
	}
	return true
}

// allBootsIntact checks, in the hosts' messages, that none has doubted its disk.
func (c *cluster) allBootsIntact() {
	boots := 0
	for i := range c.hosts {
		text, err := os.ReadFile(filepath.Join(c.dir, "logs", fmt.Sprintf("host-%d.log", i)))
		must(c.t, err)
		for line := range strings.Lines(string(text)) {
			if !strings.Contains(line, "msg=booted") || strings.Contains(line, "state=founded") {
				continue
			}
			if boots++; !strings.Contains(line, "state=intact") {
				c.t.Errorf("no disk was touched, but: %s", line)
			}
		}
	}
	if boots == 0 {
		c.t.Error("the hosts' messages tell of no restart")
	}
}

// mark writes a value that is nowhere else. In a segment that holds it, no byte before it is stale.
func (r *trial) mark() []byte {
	mark := fmt.Sprintf("mark %x %x", rand.Uint64(), rand.Uint64())
	for deadline := now() + time.Minute; now() < deadline; {
		for _, n := range r.members(0) {
			if r.load.ask(n, patient, []string{"SET", r.load.receipt(0)[1], mark}).reply == "+OK" {
				return []byte(mark)
			}
		}
	}
	r.t.Fatal("group 0 took no write for a minute")
	return nil
}

// markSegment writes marks until a segment holds the last. A host that is killed may have one only in its shadow.
func (r *trial) markSegment() []byte {
	for range 20 {
		mark := r.mark()
		for _, h := range r.hosts {
			paths, err := filepath.Glob(filepath.Join(h.data, "[0-9]*.log"))
			must(r.t, err)
			for _, path := range paths[max(0, len(paths)-3):] {
				if whole, _ := os.ReadFile(path); bytes.Contains(whole, mark) { // it may have just been renamed
					return mark
				}
			}
		}
	}
	r.t.Fatal("none of 20 acknowledged writes reached a segment")
	return nil
}

// tamperReused damages the segment that holds the mark. The verdict must say more than that old segments are gone.
func tamperReused(c *cluster, mark []byte, results map[string]int) {
	t := c.t
	for _, h := range rand.Perm(len(c.hosts)) {
		paths, err := filepath.Glob(filepath.Join(c.hosts[h].data, "[0-9]*.log"))
		must(t, err)
		for i := len(paths) - 1; i > 1; i-- {
			whole, err := os.ReadFile(paths[i])
			must(t, err)
			at := bytes.Index(whole, mark)
			if at < 0 {
				continue
			}
			older, err := os.ReadFile(paths[i-1])
			must(t, err)
			stale := func(from int) []byte { return slices.Concat(whole[:from], older[min(from, len(older)):]) }
			try := func(name, path string, original, edited []byte) {
				must(t, os.Remove(path))
				if edited != nil {
					must(t, os.WriteFile(path, edited, 0o600))
				}
				v := c.verify()
				if results[v.Result]++; v.onlyGaps(deleted) || v.code != 1 && v.code != 3 {
					t.Errorf("%s, %s: verify exited with %d: %s", path, name, v.code, v.text)
					must(t, os.WriteFile(filepath.Join(c.dir, "tampered "+name), edited, 0o600))
				}
				must(t, os.WriteFile(path, original, 0o600))
			}
			for name, edited := range map[string][]byte{
				"a bit flipped":                  flip(whole, rand.N(at)),
				"a bit flipped in a late write":  flip(whole, at),
				"cut":                            whole[:at],
				"deleted":                        nil,
				"stale bytes for a late write":   stale(at),
				"stale bytes for its later part": stale(rand.N(at)),
				"an older segment":               older,
			} {
				try(name, paths[i], whole, edited)
			}
			try("a finished segment deleted", paths[i-1], older, nil)
			try("a finished segment cut", paths[i-1], older, older[:100])
			return
		}
	}
	t.Error("no segment holds the last acknowledged write")
}
