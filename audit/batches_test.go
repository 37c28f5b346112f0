package audit

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// readsAhead is a pipeline in which GETs of a cell come just before and after its writes.
// A store that lets the GETs ride with a write's entry must still answer each in its place.
func (l *load) readsAhead(tag string) (commands [][]string) {
	for range pick(1, 1, 2) {
		key := keyIn(tag)
		for range pick(1, 1, 2, 3, 5, 23, 24, 25, 26) {
			commands = append(commands, []string{"GET", pick(key, key, keyIn(tag))})
		}
		write := pick([]string{"SET", key, l.fresh() + "000"}, []string{"INCR", key}, l.write(tag))
		commands = append(commands, write, []string{"GET", key})
	}
	return l.onCell(commands...)
}

// Reads that come just ahead of a write keep their place through changes of leader, also at a deposed one.
func TestReadsAheadOfWrites(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 2))
		l := r.load
		l.values = l.fresh // No read rides ahead in a group that holds a large value.
		for g := range r.groups {
			next := func() [][]string { return l.readsAhead(l.cell(g, false)) }
			for range 3 {
				l.wg.Go(func() { l.follow(g, pickByLength(20*time.Millisecond, 4*time.Millisecond), next) })
			}
			l.wg.Go(func() { // These go to nodes whatever their state, as snoop's reads do.
				for ; !l.stopped.Load(); time.Sleep(50 * time.Millisecond) {
					l.wg.Go(func() {
						if c, err := dial(pick(r.members(g)...)); err == nil {
							defer c.close()
							l.send(c, g, patient, next()...)
						}
					})
				}
			})
		}
		r.inflictEach(pickByLength(processFaults[1:6], processFaults)...)
		r.finish(passes, "--lost=-1")
	})
}

// oddReceipts are n receipts, whose values have lengths on both sides of those at which an encoding may change.
func (l *load) oddReceipts(group, n int) (commands [][]string) {
	for range n {
		command, size := l.receipt(group), pick(0, 1, 7, 8, 9, 31, 32, 33, 127, 128, 129, 255, 256)
		if oneIn(200) {
			size = pick(16383, 16384, 16385, 65535, 65536)
		}
		command[2] = strings.Repeat(command[2]+"\x00\xff", size/3+1)[:size]
		commands = append(commands, command)
	}
	return commands
}

// sendAsOne sends SETs as one MSET. The record has each as an op of its own, with that outcome.
func (l *load) sendAsOne(c *conn, group int, sets [][]string) (ops []op) {
	command := []string{"MSET"}
	for _, set := range sets {
		command = append(command, set[1:]...)
	}
	whole := c.pipeline(group, patient, command)[0]
	for pair := range slices.Chunk(whole.args[1:], 2) {
		part := whole
		part.args = []string{"SET", pair[0], pair[1]}
		ops = append(ops, part)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ops = append(l.ops, ops...)
	return ops
}

// Batches of up to 1,024 strings come back byte for byte from nodes that got them as followers or by replay.
func TestLargeBatches(t *testing.T) {
	inLayouts(t, "node", func(t *testing.T, layout string) {
		r := newTrial(newCluster(t, layout, 1))
		l := r.load
		for range 2 {
			sent := 0
			l.wg.Go(func() {
				l.followWith(0, 40*time.Millisecond, func(c *conn) []op {
					n := pick(3, 4, 5, 7, 8, 9, 63, 64, 65, 127, 128, 129, 1024)
					if sent += n; sent > pickByLength(60_000, 300_000) { // A starved run must not grow without bound.
						n = 1 + rand.N(9)
					}
					if oneIn(2) {
						return l.sendAsOne(c, 0, l.oddReceipts(0, n))
					}
					return l.send(c, 0, patient, l.oddReceipts(0, n)...)
				})
			})
		}
		r.inflictEach(processFaults[1], processFaults[4], fault{"kill all", killAll(3)})
		r.mustVerify(passes, "--lost=-1")
		r.inflict(fault{"the leader loses its disk", func(r *trial) {
			r.kill(r.h[0])
			r.wipe(r.h[0])
		}})
		r.finish(r.showsLoss)
	})
}

// While floods make a leader's connections take turns, long pipelines keep their order, and modest clients are served.
func TestSharingUnderFaults(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		options := []string{"--retain", "32", "--no-check"}
		r := newTrial(recipe{layout: layout, groups: 2, memoryMiB: 384, options: options, direct: true}.create(t))
		follow := r.startVerify("--follow", "--lost=-1")
		flooded := func(name string, fail func(r *trial)) fault {
			return fault{name, func(r *trial) {
				f := r.startFlood(12, 16, 48<<10) // That is 9 MiB at a time, and turns begin at 4.
				r.load.wg.Go(func() {
					for ; !f.stopped.Load(); time.Sleep(20 * time.Millisecond) {
						r.deepPipeline(pick(r.members(0)...))
					}
				})
				f.await(18)
				fail(r)
				f.await(18)
				r.eventually(func() string { return r.deepPipeline(r.leader(0)) })
				r.mustServe(r.h)
				f.halt()
				r.stopped = append(r.stopped, span{from: f.from, to: now(), nodes: r.nodesOn(r.all()...)})
			}}
		}
		floodedHost := func(r *trial) int { return r.leader(0).Host }
		r.inflictAll([]fault{
			flooded("the flooded leader and another host are killed", func(r *trial) {
				h := floodedHost(r)
				r.kill(h, pick(slices.DeleteFunc(r.hostsOf(0), func(other int) bool { return other == h })...))
			}),
			flooded("the flooded leader is paused, and wakes deposed", func(r *trial) {
				h := floodedHost(r)
				r.pause(h)
				r.mustServe(r.h)
				time.Sleep(time.Second)
				r.resume(h)
			}),
		}, pickByLength(1, 4))
		r.finish(lostNothing, "--lost=-1")
		mustHaveFollowed(t, follow, lostNothing)
	})
}

func (c *cluster) hostsOf(group int) (hosts []int) {
	for _, n := range c.members(group) {
		hosts = append(hosts, n.Host)
	}
	return hosts
}
