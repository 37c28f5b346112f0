package audit

import (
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

// crowded is five hosts with 18 nodes each, which is more than a host checkpoints at once.
func crowded(options ...string) recipe {
	return recipe{layout: "host", groups: 18, options: append([]string{"--hosts", "5"}, options...), direct: true}
}

// follow sends the pipelines of next to a group's leader, one at a time, until the load stops.
func (l *load) follow(group int, think time.Duration, next func() [][]string) {
	l.followWith(group, think, func(c *conn) []op { return l.send(c, group, patient, next()...) })
}

// followWith repeats an exchange with a group's leader until the load stops.
func (l *load) followWith(group int, think time.Duration, exchange func(*conn) []op) {
	for target := l.c.members(group)[0]; !l.stopped.Load(); time.Sleep(20 * time.Millisecond) {
		c, err := dial(target)
		target = pick(l.c.members(group)...)
		if err != nil {
			continue
		}
		for ; !l.stopped.Load(); time.Sleep(rand.N(2 * think)) {
			ops := exchange(c)
			if next, moved := l.redirect(ops[len(ops)-1]); moved {
				target = next
			}
			if slices.ContainsFunc(ops, func(o op) bool { return o.isRedirect() || o.outcome() == unknown }) {
				break
			}
		}
		c.close()
	}
}

// onCell returns commands for a shared cell, which has room for them.
func (l *load) onCell(commands ...[]string) [][]string {
	l.admit(commands)
	return commands
}

// inflictEach has every fault once, in a random order, while the caller's own clients run.
func (r *trial) inflictEach(faults ...fault) {
	for _, i := range rand.Perm(len(faults)) {
		r.inflict(faults[i])
	}
}

// drafts counts the checkpoints of a host that do not have their names yet.
func (c *cluster) drafts(h int) int {
	paths, err := filepath.Glob(filepath.Join(c.hosts[h].data, "checkpoint.tmp*"))
	must(c.t, err)
	return len(paths)
}

// readsItsDisk says whether a host has a checkpoint or a segment open.
func (c *cluster) readsItsDisk(h int) bool {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", c.hosts[h].cmd.Process.Pid))
	return slices.ContainsFunc(files, func(file string) bool {
		path, _ := os.Readlink(file) // It may have been closed.
		kind := filepath.Ext(path)
		return filepath.Dir(path) == c.hosts[h].data && (kind == ".log" || kind == ".checkpoint")
	})
}

// killWhen kills a host within the delay after a sign has shown, or after five seconds without the sign.
func (r *trial) killWhen(h int, delay time.Duration, sign func() bool) (hasShown bool) {
	for end := now() + 5*time.Second; now() < end && r.isRunning(h); time.Sleep(200 * time.Microsecond) {
		if hasShown = sign(); hasShown {
			break
		}
	}
	time.Sleep(rand.N(delay))
	_ = r.hosts[h].cmd.Process.Kill()
	if code := r.mustEnd(h, "a kill"); code > 0 {
		r.t.Errorf("%s: host %d exited with %d before it was killed", r.name, h, code)
	}
	return hasShown
}

// killInRecovery kills a dead host again after it has begun to read its disk, and before its nodes have booted.
func (r *trial) killInRecovery(h int) {
	r.eventually(func() string {
		boots := r.boots(h)["intact"]
		r.start(h)
		hasRead := r.killWhen(h, 20*time.Millisecond, func() bool { return r.readsItsDisk(h) })
		if !hasRead || r.boots(h)["intact"] != boots {
			return fmt.Sprintf("no kill of host %d came during its recovery", h)
		}
		return ""
	})
}

// killInCheckpoint kills a host so that it leaves that many unfinished checkpoints. With a signal, it is stopping.
func (r *trial) killInCheckpoint(h, drafts int, signals ...syscall.Signal) {
	r.eventually(func() string {
		r.start(h)
		r.awaitBoot(h)
		for _, signal := range signals {
			r.mustServe(r.h) // Its nodes get something new to save.
			must(r.t, r.hosts[h].cmd.Process.Signal(signal))
		}
		if r.killWhen(h, time.Millisecond, func() bool { return r.drafts(h) >= drafts }); r.drafts(h) < drafts {
			return fmt.Sprintf("no kill of host %d left %d unfinished checkpoints", h, drafts)
		}
		return ""
	})
}

// onlyThese requires that the first three hosts serve by themselves, and so that each is sure.
func (r *trial) onlyThese() {
	r.kill(r.h[3:]...)
	r.start(r.h[:3]...)
	r.mustServe(r.h[:3])
}

var interruptions = []fault{
	{"three are killed, and two of them again as they recover", func(r *trial) {
		r.kill(r.h[:3]...)
		for _, h := range []int{r.h[0], r.h[1], r.h[0]} {
			r.killInRecovery(h)
		}
		r.onlyThese()
	}},
	{"two are killed as they write a checkpoint", func(r *trial) {
		r.killInCheckpoint(r.h[0], 1)
		r.killInCheckpoint(r.h[1], 1)
		r.onlyThese()
	}},
	{"two are killed as they stop, and one again as it recovers", func(r *trial) {
		r.killInCheckpoint(r.h[0], 2, syscall.SIGINT)
		r.killInCheckpoint(r.h[1], 2, syscall.SIGINT)
		r.killInRecovery(r.h[0])
		r.onlyThese()
	}},
	{"all stop, and each is killed just after its first checkpoint has its name", func(r *trial) {
		for _, h := range r.h {
			newest := r.newestCheckpoints(h)
			must(r.t, r.hosts[h].cmd.Process.Signal(syscall.SIGINT))
			r.killWhen(h, 5*time.Millisecond, func() bool { return !slices.Equal(r.newestCheckpoints(h), newest) })
		}
		r.onlyThese()
	}},
}

// Hosts with many nodes are killed as they recover, as they write checkpoints and as they stop. All boot intact.
func TestInterruptedHosts(t *testing.T) {
	together(t)
	r := newTrial(crowded("--retain", "16", "--no-check").create(t))
	follow := r.startVerify("--follow", "--lost=-1")
	l := r.load
	for g := range r.groups {
		own := l.privateCell(g)
		l.wg.Go(func() {
			l.follow(g, 80*time.Millisecond, func() [][]string {
				tag := l.cell(g, false)
				kept := append(l.receipt(g)[:2], strings.Repeat(l.fresh(), 200))
				replaced := []string{"SET", keyIn(own), strings.Repeat(l.fresh(), 2000)}
				return append(l.onCell(l.write(tag), read(tag)), kept, replaced)
			})
		})
	}
	for range pickByLength(1, 5) {
		r.inflictEach(interruptions...)
	}
	r.finish(lostNothing, "--lost=-1")
	r.allBootsIntact()
	mustHaveFollowed(t, follow, lostNothing)
}
