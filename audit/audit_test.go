package audit

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

var (
	long      = flag.Duration("long", 0, "start new clusters for this long, under more load, and judge the timing promises too")
	firstPort = flag.Int("port", 5000, "the first of 1000 ports that clusters may use")

	binary string
)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "audit-bin-")
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	binary = filepath.Join(dir, "instep")
	code := 1
	if err := os.Setenv("INSTEP_KEYS", filepath.Join(dir, "keys")); err != nil {
		fmt.Println(err)
	} else if out, err := exec.Command("go", "build", "-C", "..", "-ldflags=-s", "-o", binary, "./cmd/instep").CombinedOutput(); err != nil {
		fmt.Printf("building instep: %v\n%s", err, out)
	} else {
		code = m.Run()
	}
	_ = os.RemoveAll(dir)
	os.Exit(code)
}

func pickByLength[T any](short, inLongRun T) T {
	if *long > 0 {
		return inLongRun
	}
	return short
}

// together lets a short test run beside the others. A long one judges timing, so it runs alone.
func together(t *testing.T) {
	if *long == 0 {
		t.Parallel()
	}
}

// inLayouts runs a test in the layout that is given, or with -long in both.
func inLayouts(t *testing.T, short string, test func(t *testing.T, layout string)) {
	together(t)
	for _, layout := range pickByLength([]string{short}, []string{"host", "node"}) {
		t.Run(layout, func(t *testing.T) { test(t, layout) })
	}
}

func TestFaults(t *testing.T) {
	together(t)
	for _, layout := range []string{"node", "host"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			if *long == 0 {
				t.Run("processes", func(t *testing.T) { audit(t, layout, (*trial).auditProcesses) })
				t.Run("disks", func(t *testing.T) { audit(t, layout, (*trial).auditDisks) })
				t.Run("restart", func(t *testing.T) {
					together(t)
					r := newTrial(recipe{layout: layout, groups: 2, options: []string{"--replicas", "3"}}.create(t))
					r.inflictAll([]fault{rollingRestart}, 1)
					r.finish(passes, "--lost=-1")
				})
				return
			}
			end := now() + *long
			for round := 1; round == 1 || now() < end; round++ {
				t.Run(fmt.Sprint(round), func(t *testing.T) { audit(t, layout, (*trial).auditProcesses, (*trial).auditDisks) })
			}
		})
	}
}

// audit puts a new cluster through the parts, and judges the record.
func audit(t *testing.T, layout string, parts ...func(*trial)) {
	together(t)
	r := newTrial(newCluster(t, layout, pickByLength(2, 3)))
	for _, part := range parts {
		part(r)
	}
	r.awaitNoLag()
	must(t, r.load.readBack())
	r.end(syscall.SIGINT, r.all()...)

	rec := record{r.load.ops, r.barred, r.stopped}
	r.report(rec)
	doctorRealRecord(t, rec)
}

func (r *trial) auditProcesses() {
	r.inflictAll(pickByLength(processFaults, append(slices.Clone(processFaults), rollingRestart)), 1)
	r.mustVerify(passes, "--lost=-1")
}

func (r *trial) auditDisks() {
	r.inflictAll(diskFaults, 1)
	r.end(syscall.SIGINT, r.all()...)
	lost := strings.ReplaceAll(strings.Trim(fmt.Sprint(slices.Sorted(maps.Keys(r.lost))), "[]"), " ", ",")
	r.mustVerify(r.showsLoss, "--lost", lost)
	r.mustVerify(func(v verdict) bool { return v.Result == "fail" && v.code == 1 }, "--lost=-1")
	r.mend("a stop")
	r.inflictAll(damageFaults, 1)
}

// inflictAll runs the clients through every fault, some number of times, in a random order.
func (r *trial) inflictAll(faults []fault, times int) {
	r.load.start(pickByLength(20*time.Millisecond, 2*time.Millisecond))
	for _, i := range rand.Perm(times * len(faults)) {
		r.inflict(faults[i%len(faults)])
	}
	r.load.stop()
}

// watchLateness keeps the longest that this process has overslept, as a sign of a busy machine.
func watchLateness(t *testing.T) *atomic.Int64 {
	worst, ctx := new(atomic.Int64), t.Context()
	go func() {
		for ctx.Err() == nil {
			due := now() + 10*time.Millisecond
			time.Sleep(10 * time.Millisecond)
			worst.Store(max(worst.Load(), int64(now()-due)))
		}
	}()
	return worst
}

// newTrial gives the cluster its clients. If the test fails, their record is saved.
func newTrial(c *cluster) *trial {
	r := &trial{cluster: c, load: newLoad(c), lost: map[int]bool{}, wiped: map[int]bool{}}
	r.lateness = watchLateness(c.t)
	c.t.Cleanup(func() {
		r.load.stop()
		r.tally(r.load.ops...)
		if c.t.Logf("answers: %d", r.answers.Load()); c.t.Failed() {
			c.t.Logf("the audit itself overslept by up to %v", time.Duration(r.lateness.Load()).Round(time.Millisecond))
			r.save()
		}
	})
	return r
}

// conclude reads every key back, and judges the record.
func (r *trial) conclude() {
	r.load.stop()
	r.mend("the last fault")
	r.awaitNoLag()
	must(r.t, r.load.readBack())
	r.blame(record{r.load.ops, r.barred, r.stopped})
	count := map[outcome]int{}
	for _, o := range r.load.ops {
		count[o.outcome()]++
	}
	r.t.Logf("%d faults, %d ops: %d answered, %d refused, %d unknown", r.inflicted, len(r.load.ops), count[answered], count[refused], count[unknown])
}

// awaitNoLag requires that every node catches up. A group would also serve with two that never do.
func (c *cluster) awaitNoLag() {
	if *long == 0 {
		return
	}
	c.eventually(func() string {
		for _, n := range c.status() {
			if n.Lag > 0 {
				return fmt.Sprintf("node %d is %d entries behind", n.ID, n.Lag)
			}
		}
		return ""
	})
}

// finish judges the record, stops the cluster, and requires a verdict on its recording that fits.
func (r *trial) finish(fits func(verdict) bool, options ...string) {
	r.conclude()
	r.end(syscall.SIGINT, r.all()...)
	r.mustVerify(fits, options...)
}

// finishUntimed is finish, for a test in which answers may be slow.
func (r *trial) finishUntimed(fits func(verdict) bool) {
	r.excuseDelays()
	r.finish(fits)
}

func (r *trial) excuseDelays() {
	all := span{to: time.Duration(never), nodes: []int{anyNode}}
	for _, n := range r.nodes {
		all.nodes = append(all.nodes, n.ID)
	}
	r.stopped = append(r.stopped, all)
}

// fitsItsLosses requires a pass, or a report of the disks that were lost.
func (r *trial) fitsItsLosses(v verdict) bool {
	return len(r.lost) == 0 && passes(v) || len(r.lost) > 0 && r.showsLoss(v)
}

// tally counts the ops that have a result.
func (r *trial) tally(ops ...op) {
	for _, o := range ops {
		if o.outcome() == answered {
			r.answers.Add(1)
		}
	}
}

func (c *cluster) mustVerify(fits func(verdict) bool, options ...string) {
	c.t.Helper()
	c.mustFit(c.verify(options...), fits)
}

func (c *cluster) mustFit(v verdict, fits func(verdict) bool) {
	c.t.Helper()
	if c.t.Logf("verify: %s on %d events, with %d gaps and %d lost tails", v.Result, v.Events, len(v.Gaps), len(v.LostTails)); !fits(v) {
		c.t.Errorf("verify exited with %d: %s", v.code, v.text)
	}
}

func passes(v verdict) bool {
	return v.Result == "pass" && v.code == 0 && v.Events > 0 && len(v.LostTails) == 0
}

func lostNothing(v verdict) bool { return v.onlyGaps(deleted) }

// eventually waits a minute for complain to return nothing, and says how long that took.
func (c *cluster) eventually(complain func() string) time.Duration {
	c.t.Helper()
	for from := now(); ; time.Sleep(100 * time.Millisecond) {
		complaint := complain()
		if complaint == "" {
			return now() - from
		}
		if c.reap(); now() > from+time.Minute {
			c.t.Fatalf("for a minute until %.3f: %s", now().Seconds(), complaint)
		}
	}
}

// blame reports each promise that the record breaks.
func (r *trial) blame(rec record) {
	t := r.t
	timing := pickByLength(t.Logf, t.Errorf)
	broken := map[string][]string{}
	for _, f := range judge(rec) {
		broken[f.promise] = append(broken[f.promise], f.detail)
	}
	for promise, details := range broken {
		say := t.Errorf
		if promise == prompt {
			say = timing
		}
		say("broken %d times: %s\n%s", len(details), promise, strings.Join(details[:min(len(details), 5)], "\n"))
	}
}

func (r *trial) report(rec record) {
	t := r.t
	timing := pickByLength(t.Logf, t.Errorf)
	r.blame(rec)
	var failovers []time.Duration
	for _, s := range r.failovers {
		failovers = append(failovers, (s.to - s.from).Round(time.Millisecond))
		if s.to-s.from > limit {
			timing("broken: a failover takes at most 2 s\n[%.4f %.4f] %s", s.from.Seconds(), s.to.Seconds(), s.why)
		}
	}
	slices.Sort(failovers)
	if len(failovers) > 0 && failovers[len(failovers)/2] > usual {
		timing("broken: a failover usually takes at most 1 s")
	}

	var slowest time.Duration
	count, refusals := map[string]int{}, map[string]int{}
	for _, o := range rec.ops {
		slowest = max(slowest, rec.waited(o))
		if o.outcome() == refused && !o.isRedirect() {
			refusals[o.reply]++
		}
		for kind, is := range map[string]bool{
			"answered": o.outcome() == answered,
			"refused":  o.outcome() == refused,
			"unknown":  o.outcome() == unknown,
			"receipts": o.onReceipts() && o.reply == "+OK",
			"once":     o.args[0] == "ONCE",
			"large":    slices.ContainsFunc(o.args, func(a string) bool { return strings.HasPrefix(a, "#") }),
			"barred":   slices.ContainsFunc(rec.barred, func(s span) bool { return s.covers(o) }),
		} {
			if is {
				count[kind]++
			}
		}
	}
	for _, kind := range []string{"answered", "refused", "unknown", "receipts", "once", "barred"} {
		if count[kind] == 0 {
			t.Errorf("the record proves too little: it has no ops of the kind %q", kind)
		}
	}
	loadavg, _ := os.ReadFile("/proc/loadavg")
	t.Logf("%d faults, %d ops: %v", r.inflicted, len(rec.ops), count)
	t.Logf("refusals other than MOVED: %v", refusals)
	t.Logf("failovers: %v; longest wait for an answer: %v", failovers, slowest.Round(time.Millisecond))
	t.Logf("the audit itself overslept by up to %v; load average %.5s", time.Duration(r.lateness.Load()).Round(time.Millisecond), loadavg)
}

// save leaves the faults and the ops in the cluster's folder.
func (r *trial) save() {
	var ops strings.Builder
	for _, o := range r.load.ops {
		ops.WriteString(o.String() + "\n")
	}
	diary := fmt.Sprintf("times are seconds after %s\n%s\n", epoch.Format(time.RFC3339Nano), strings.Join(r.diary, "\n"))
	for name, text := range map[string]string{"audit-faults.txt": diary, "audit-ops.txt": ops.String()} {
		if err := os.WriteFile(filepath.Join(r.dir, name), []byte(text), 0o600); err != nil {
			r.t.Error(err)
		}
	}
}
