package audit

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// slowNode is longer than a node that is only slow may take to answer.
const slowNode = 35 * time.Second

// flood is writers that overwrite large values in group 0 as fast as its leader lets them.
type flood struct {
	r       *trial
	from    time.Duration
	term    int
	written atomic.Int64 // bytes that were acknowledged
	stopped atomic.Bool
	wg      sync.WaitGroup

	mu   sync.Mutex
	lost []string // writes that got neither their result nor OOM
}

func (r *trial) startFlood(writers, depth, size int) *flood {
	leader := r.leader(0)
	f := &flood{r: r, from: now(), term: leader.Vars.Term}
	for range writers {
		f.wg.Go(func() { f.write(leader, depth, size) })
	}
	r.t.Cleanup(f.halt)
	return f
}

func (f *flood) write(target node, depth, size int) {
	l := f.r.load
	key, filling := keyIn(l.privateCell(0)), strings.Repeat("w", size-20)
	for ; !f.stopped.Load(); time.Sleep(100 * time.Millisecond) {
		c, err := dial(target)
		if err != nil {
			target = pick(f.r.members(0)...)
			continue
		}
		for well := true; well && !f.stopped.Load(); {
			var commands [][]string
			for range depth {
				commands = append(commands, []string{"SET", key, l.fresh() + filling})
			}
			for _, o := range l.send(c, 0, slowNode, append(commands, []string{"GET", key})...)[:depth] {
				if o.reply == "+OK" {
					f.written.Add(int64(size))
				} else if !o.gotOOM() {
					well = false
					f.mu.Lock()
					f.lost = append(f.lost, o.String())
					f.mu.Unlock()
				}
				if next, moved := l.redirect(o); moved {
					target = next
				}
			}
		}
		c.close()
	}
}

// await waits until this much more has been written.
func (f *flood) await(mib int64) {
	for goal, last := f.written.Load()+mib<<20, f.written.Load(); last < goal; last = f.written.Load() {
		f.r.eventually(func() string {
			if f.written.Load() == last {
				return fmt.Sprintf("%s: no large write was acknowledged; the running hosts' memory pressures are %v", f.r.name, f.r.pressures())
			}
			return ""
		})
	}
}

func (c *cluster) pressures() (levels []float64) {
	for i, h := range c.hosts {
		if h.paused == 0 {
			levels = append(levels, c.metric(i, "instep_memory_pressure"))
		}
	}
	return levels
}

func (f *flood) halt() {
	f.stopped.Store(true)
	f.wg.Wait()
}

// stop ends the flood. It must have caused no election, and no outcome but a result or OOM.
// A machine that stalls causes both, so they are judged as timing is.
func (f *flood) stop() {
	r := f.r
	f.halt()
	r.stopped = append(r.stopped, span{from: f.from, to: now(), nodes: r.nodesOn(r.all()...)})
	timing := pickByLength(r.t.Logf, r.t.Errorf)
	if term := r.leader(0).Vars.Term; term != f.term {
		timing("broken: overload causes no election\n%s: the term went from %d to %d after %.3f", r.name, f.term, term, f.from.Seconds())
	}
	if len(f.lost) > 0 {
		timing("broken %d times: overload only makes writers wait\n%s: %s", len(f.lost), r.name, f.lost[0])
	}
	r.t.Logf("%s: %d MiB in %v", r.name, f.written.Load()>>20, (now() - f.from).Round(time.Millisecond))
}

// Writers of the largest values only wait, and a wiped node catches up while they go on.
func TestOverload(t *testing.T) {
	inLayouts(t, "node", func(t *testing.T, layout string) {
		r := newTrial(recipe{layout: layout, groups: 1, memoryMiB: 384, options: []string{"--retain", "64"}, direct: true}.create(t))
		r.atHome = true
		follow := r.startVerify("--follow")
		r.inflictAll([]fault{{"overload, and then a follower is wiped", func(r *trial) {
			f := r.startFlood(pickByLength(8, 24), 4, 1<<20)
			f.await(pickByLength[int64](100, 1000))
			r.kill(r.h[1])
			r.wipe(r.h[1])
			r.mend("a wipe under heavy writes")
			f.stop()
		}}, {"the leader is killed under overload", func(r *trial) {
			f := r.startFlood(8, 4, 1<<20)
			f.await(30)
			r.kill(r.h[0])
			f.await(30)
			r.mend("a kill under heavy writes")
			f.halt()
			r.stopped = append(r.stopped, span{from: f.from, to: now(), nodes: r.nodesOn(r.all()...)})
		}}}, pickByLength(1, 3))
		r.finish(r.showsLoss)
		mustHaveFollowed(t, follow, r.showsLoss)
	})
}

// A follower that hangs, or whose disk nearly does, costs the others no more memory than their budget.
func TestHungFollower(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		const budgetMiB = 128
		r := newTrial(recipe{layout: layout, groups: 1, memoryMiB: budgetMiB, options: []string{"--retain", "32"}, direct: true}.create(t))
		r.atHome = true
		follow := r.startVerify("--follow", "--lost=-1")
		outwrite := func() {
			f := r.startFlood(4, 4, 64<<10)
			f.await(pickByLength[int64](budgetMiB+16, 4*budgetMiB))
			f.stop()
		}
		r.inflictAll([]fault{{"a follower is paused", func(r *trial) {
			r.pause(r.h[1])
			outwrite()
			r.mustTell(map[int]string{r.h[1]: "hung"})
		}}, {"a follower is paused, and nobody deletes", func(r *trial) {
			r.load.stop() // A delete is served in spite of OOM, and might be what ends it.
			r.pause(r.h[1])
			outwrite()
			r.load.start(pickByLength(20*time.Millisecond, 2*time.Millisecond))
		}}, {"a follower's flushes take seconds", func(r *trial) {
			slow := r.hosts[r.h[1]]
			r.end(syscall.SIGINT, r.h[1])
			slow.wrap = []string{"env", "INSTEP_FLUSH_DELAY=3s"}
			from := now()
			r.start(r.h[1])
			r.eventually(func() string {
				if n := r.status()[r.nodesOn(r.h[1])[0]]; n.Role != "follower" && n.Role != "hung" {
					return fmt.Sprintf("the slow node is %s", n.Role)
				}
				return ""
			})
			outwrite()
			r.kill(r.h[1])
			slow.wrap = nil
			r.stopped = append(r.stopped, span{from: from, to: now(), nodes: r.nodesOn(r.h[1])})
		}}}, pickByLength(1, 2))
		r.finish(lostNothing, "--lost=-1")
		mustHaveFollowed(t, follow, lostNothing)
	})
}

// mustHaveFollowed judges a `verify --follow`. After a flood, the recording that is left may hold no step.
func mustHaveFollowed(t *testing.T, follow *job, fits func(verdict) bool) {
	v := follow.verdict(t)
	if t.Logf("verify --follow: %s on %d events", v.Result, v.Events); !fits(v) || v.Events == 0 {
		t.Errorf("verify --follow exited with %d: %s", v.code, v.text)
	}
}

// outrun floods a group's first node, once that leads, until so much is written.
func (r *trial) outrun(writers, depth, size int, mib int64) {
	r.name = r.t.Name()
	r.eventually(func() string {
		if !r.status()[r.members(0)[0].ID].Serving {
			return "the group's first node does not lead"
		}
		return ""
	})
	f := r.startFlood(writers, depth, size)
	f.await(mib)
	f.stop()
}

// Writers that keep 32 MiB in flight cause no election, though every flush takes 300 ms.
func TestWritersOutrunTheDisks(t *testing.T) {
	onlyLong(t)
	r := newTrial(recipe{layout: "node", groups: 1, memoryMiB: 384, options: []string{"--retain", "64"}, direct: true}.create(t))
	r.restartWith("INSTEP_FLUSH_DELAY=300ms")
	r.outrun(8, 4, 1<<20, 128)
	r.restartWith()
	r.conclude()
}
