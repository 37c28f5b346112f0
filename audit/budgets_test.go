package audit

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

var peakLine = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// checkPeakMemory requires that the resident size of the hosts that run has never passed their budget, if they have one.
func (c *cluster) checkPeakMemory(hosts ...int) {
	for _, i := range hosts {
		if h := c.hosts[i]; h.cmd != nil && c.memoryMiB > 0 {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", h.cmd.Process.Pid))
			if line := peakLine.FindSubmatch(status); line != nil {
				if kib, _ := strconv.Atoi(string(line[1])); kib > c.memoryMiB<<10 {
					c.t.Errorf("before %.3f, host %d held %d MiB, with a budget of %d", now().Seconds(), i, kib>>10, c.memoryMiB)
				}
			}
		}
	}
}

// watchDisk keeps the most bytes that any data folder has taken.
func (c *cluster) watchDisk() *atomic.Int64 {
	most, ctx := new(atomic.Int64), c.t.Context()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			for _, h := range c.hosts {
				entries, _ := os.ReadDir(h.data)
				var total int64
				for _, entry := range entries {
					if info, err := entry.Info(); err == nil {
						total += 512 * info.Sys().(*syscall.Stat_t).Blocks
					}
				}
				most.Store(max(most.Load(), total))
			}
		}
	}()
	return most
}

const largeReceiptBytes = 8 << 10

// largeReceipts gives a pipeline of 100 receipts that fill memory.
func (r *trial) largeReceipts(group int) (commands [][]string) {
	for range 100 {
		receipt := r.load.receipt(group)
		commands = append(commands, []string{"SET", receipt[1], receipt[2] + strings.Repeat("b", largeReceiptBytes)})
	}
	return commands
}

// fill writes receipts until every group has refused them all for three seconds, and returns those that were acknowledged.
func (r *trial) fill(budgetMiB int) (keys [][]string) {
	keys = make([][]string, r.groups)
	stored := 0
	for lastTaken := now(); now() < lastTaken+3*time.Second; {
		for g := range r.groups {
			c, err := dial(r.leader(g))
			must(r.t, err)
			for _, o := range r.load.send(c, g, patient, r.largeReceipts(g)...) {
				if !o.gotOOM() {
					lastTaken = now()
				}
				if o.reply == "+OK" {
					keys[g] = append(keys[g], o.args[1])
					stored += largeReceiptBytes
				}
			}
			c.close()
		}
		if r.reap(); stored > 2*budgetMiB<<20 {
			r.t.Fatalf("hosts with a budget of %d MiB took %d MiB", budgetMiB, stored>>20)
		}
	}
	if r.t.Logf("a budget of %d MiB took %d MiB", budgetMiB, stored>>20); stored < budgetMiB<<20/10 {
		r.t.Errorf("a budget of %d MiB was full with %d KiB", budgetMiB, stored>>10)
	}
	return keys
}

// overfill fills a cluster, takes it through faults while it is full, and makes room by deleting.
func (r *trial) overfill(budgetMiB int) {
	r.load.values = func() string { return r.load.fresh() }
	r.load.start(pickByLength(20*time.Millisecond, 4*time.Millisecond))
	key := keyIn(r.load.privateCell(0))
	ticket := r.insist(0, patient, []string{"TICKET", key})[0].reply
	once := []string{"ONCE", key, strings.TrimPrefix(ticket, ":"), "before-full", "INCR", key}
	r.insist(0, patient, once)

	r.load.full.Store(true)
	keys := r.fill(budgetMiB)
	faults := append(slices.Clone(kills), fault{"kill all", killAll(3)}, processFaults[3],
		fault{"stop all", func(r *trial) { r.end(syscall.SIGINT, r.all()...) }},
		fault{"wipe one", func(r *trial) {
			h := pick(r.h...)
			r.kill(h)
			r.wipe(h)
		}})
	for _, i := range rand.Perm(len(faults)) {
		r.inflict(faults[i])
		r.insist(0, patient, once, []string{"GET", key})
	}

	for g := range keys {
		for some := range slices.Chunk(keys[g], 1000) {
			r.eventually(func() string {
				if o := r.insist(g, patient, append([]string{"DEL"}, some...))[0]; o.outcome() == unknown {
					return o.String()
				}
				return ""
			})
		}
	}
	r.load.full.Store(false)
	r.name = "deleting every large key"
	for r.group = range r.groups {
		r.mustServe(r.all())
	}
	r.finish(r.showsLoss)
}

// A cluster whose memory is full refuses writes that add data, serves the rest, restarts, and stays under its budget.
func TestFullMemory(t *testing.T) {
	inLayouts(t, "host", func(t *testing.T, layout string) {
		groups := map[string]int{"node": 1, "host": 2}[layout]
		newTrial(recipe{layout: layout, groups: groups, memoryMiB: 96, options: []string{"--retain", "64"}, direct: true}.create(t)).overfill(96)
	})
}

// So does one whose disk is full.
func TestFullDisk(t *testing.T) {
	inLayouts(t, "node", func(t *testing.T, layout string) {
		const budgetMiB = 64
		groups := map[string]int{"node": 1, "host": 2}[layout]
		r := newTrial(recipe{layout: layout, groups: groups, options: []string{"--disk", fmt.Sprint(budgetMiB)}, direct: true}.create(t))
		most := r.watchDisk()
		r.overfill(budgetMiB)
		if t.Logf("a data folder took up to %d MiB", most.Load()>>20); most.Load() > budgetMiB<<20 {
			t.Errorf("that is over the budget of %d MiB", budgetMiB)
		}
	})
}
