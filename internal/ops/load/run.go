package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/tune"
)

const (
	forever = time.Duration(math.MaxInt64 / 4)
	// upkeep is how often lanes look after their connections and publish what is settled.
	upkeep = time.Millisecond
	// drainTime is how long the last requests of a run are waited for.
	drainTime = 5 * time.Second
	// stallTime is how long a sweep waits for a group that serves nothing.
	stallTime = 30 * time.Second
)

// run is the state that the threads of one run share.
type run struct {
	*Generator
	Shape
	threads []*thread
	lanes   [][]*lane // by group
	from    time.Duration
	to      atomic.Int64 // no request is due after it; it is lowered to end early
	cutOff  atomic.Bool  // requests that are overdue are no longer sent

	mu      sync.Mutex
	report  *Report
	seconds []*[2]Histogram
}

// thread drives some lanes with one poller.
type thread struct {
	*run
	net   netio.Net
	rand  *rand.Rand
	lanes []*lane
	clock time.Duration // read before each round of sends
	end   time.Duration // run.to, as of that round
	buf   []byte

	counts  Counts
	latency [2]Histogram // by opKind, of the requests that were due in the measured time
	second  int
	recent  [2]Histogram // of those answered in that second
}

func (g *Generator) newRun(s Shape) *run {
	return &run{
		Generator: g, Shape: s, lanes: make([][]*lane, len(g.groups)),
		report: &Report{Version: ReportVersion, Machines: g.Machines, Parts: []int{g.Machine}, Seed: s.Seed, GapsMs: make([]float64, len(g.groups))},
	}
}

// layOut deals each group's connections to the threads, and calls prepare for each lane in order.
func (r *run) layOut(conns []int, prepare func(*lane)) {
	for i := range r.Threads {
		t := &thread{run: r, rand: rand.New(rand.NewPCG(r.Seed, uint64(r.Machine)<<32|uint64(i)))}
		for index, want := range cut(conns, i, r.Threads) {
			if want > 0 {
				gr := r.groups[index]
				l := &lane{thread: t, index: index, group: gr, want: want, target: *gr.leader.Load()}
				l.settled.Store(int64(r.now()))
				prepare(l)
				t.lanes, r.lanes[index] = append(t.lanes, l), append(r.lanes[index], l)
				r.report.Connections += want
				r.report.Offered += l.rate * r.meanRateFactor()
			}
		}
		if len(t.lanes) > 0 {
			r.threads = append(r.threads, t)
		}
	}
}

// endNow makes no more requests come due, and drops those that are overdue.
func (r *run) endNow() {
	if !r.cutOff.Swap(true) {
		r.to.Store(min(r.to.Load(), int64(r.now())))
	}
}

func (r *run) run(ctx context.Context) (*Report, error) {
	start := r.now()
	r.from = start + r.Warm
	r.to.Store(int64(r.from + r.Duration))
	defer context.AfterFunc(ctx, r.endNow)()
	errs := make([]error, len(r.threads))
	var wg sync.WaitGroup
	for i, t := range r.threads {
		wg.Go(func() { errs[i] = t.loop(start) })
	}
	wg.Wait()
	report := r.report
	report.Start = r.epoch.Add(r.from)
	if r.Duration == forever {
		r.endNow()
	}
	report.Seconds = max(time.Duration(r.to.Load())-r.from, 0).Seconds()
	for _, h := range r.seconds {
		reads := &h[opRead]
		writes := &h[opWrite]
		second := Second{Ops: reads.Count() + writes.Count(), ReadP99: millis(reads.Quantile(.99)), WriteP99: millis(writes.Quantile(.99))}
		if r.Detail {
			second.Reads = reads
			second.Writes = writes
		}
		report.Series = append(report.Series, second)
	}
	report.Summarize()
	return report, errors.Join(errs...)
}

func (t *thread) loop(start time.Duration) error {
	if t.Spin {
		// The kernel would leave two spinning threads on one core for as long as idle-time work fills the others.
		undo, err := tune.Pin(t.Machine*t.Threads + slices.Index(t.threads, t))
		if err != nil {
			t.endNow()
			return err
		}
		defer undo()
	}
	kernel, err := netio.NewEpoll()
	if err != nil {
		t.endNow()
		return err
	}
	defer kernel.Close()
	t.net = kernel
	if t.TLS != nil {
		t.net = netio.NewTLS(kernel, t.TLS)
	}
	for _, l := range t.lanes {
		l.due = float64(start)
		l.advance()
	}
	for nextUpkeep := start; ; {
		t.clock, t.end = t.now(), time.Duration(t.to.Load())
		if t.clock >= nextUpkeep {
			nextUpkeep = t.clock + upkeep
			busy := false
			for _, l := range t.lanes {
				l.maintain()
				busy = busy || l.busy()
			}
			if !busy || t.clock > t.end+drainTime {
				t.finish()
				return nil
			}
		}
		wake := nextUpkeep
		for _, l := range t.lanes {
			wake = min(wake, l.send())
		}
		t.net.Flush()
		if t.Spin {
			t.net.Poll(0)
		} else {
			t.net.Poll(max(wake-t.now(), 0))
		}
	}
}

// answered counts a request that got its answer at now.
func (t *thread) answered(o *op, now time.Duration) {
	if o.due >= t.from {
		t.latency[o.kind].Add(now - o.due)
	}
	if now >= t.from && now < t.end {
		second := int((now - t.from) / time.Second)
		if t.Lap != nil {
			second = int(t.Lap.Load())
		}
		if second != t.second {
			t.closeSecond()
			t.second = second
		}
		t.counts.Ops++
		t.recent[o.kind].Add(now - o.due)
	}
}

func (t *thread) closeSecond() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.seconds) <= t.second {
		t.seconds = append(t.seconds, new([2]Histogram))
	}
	for kind := range t.recent {
		t.seconds[t.second][kind].Merge(&t.recent[kind])
	}
	t.recent = [2]Histogram{}
}

// finish closes the connections and adds the thread's part to the report.
func (t *thread) finish() {
	for _, l := range t.lanes {
		l.abandon()
	}
	t.net.Flush()
	t.closeSecond()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.report.add(&t.counts)
	t.report.Read.Histogram.Merge(&t.latency[opRead])
	t.report.Write.Histogram.Merge(&t.latency[opWrite])
	for _, l := range t.lanes {
		t.report.GapsMs[l.index] = max(t.report.GapsMs[l.index], millis(l.gap))
		t.report.Outages = append(t.report.Outages, l.outages...)
	}
}
