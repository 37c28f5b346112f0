package audit

import (
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// restartWith starts every host again with the settings in its environment.
func (r *trial) restartWith(settings ...string) {
	r.end(syscall.SIGINT, r.all()...)
	for _, h := range r.hosts {
		h.wrap = append([]string{"env"}, settings...)
	}
	r.mend("a restart")
}

// finishWithReport judges the record and the failovers, stops the cluster, and requires a pass.
func (r *trial) finishWithReport() {
	r.awaitNoLag()
	must(r.t, r.load.readBack())
	r.end(syscall.SIGINT, r.all()...)
	r.report(record{r.load.ops, r.barred, r.stopped})
	r.mustVerify(passes, "--lost=-1")
}

// A busy host gives its clients a thread of their own, or sleeps between its turns. Neither changes what clients see.
// The deep pipelines are long enough for the clients' thread to decode and record them.
func TestBusyModes(t *testing.T) {
	onlyLong(t)
	for _, v := range []struct{ name, setting, password string }{
		{"clients' thread", "INSTEP_CLIENT_THREAD=on", ""},
		{"clients' thread with TLS", "INSTEP_CLIENT_THREAD=on", "sesame"},
		{"pacing", "INSTEP_PACE=3ms", ""},
	} {
		t.Run(v.name, func(t *testing.T) {
			r := newTrial(recipe{layout: "host", groups: 2, password: v.password}.create(t))
			r.restartWith(v.setting)
			r.load.start(2 * time.Millisecond)
			whole := 0
			r.load.wg.Go(func() { whole = r.deepPipelines() })
			for _, i := range rand.Perm(len(processFaults)) {
				r.inflict(processFaults[i])
			}
			r.load.stop()
			if t.Log(whole, "deep pipelines were answered to their end"); whole == 0 {
				t.Error("the record proves too little")
			}
			r.finishWithReport()
		})
	}
}

// deepPipelines sends deep pipelines to any node until the load stops, and returns how many were answered whole.
func (r *trial) deepPipelines() (whole int) {
	for ; !r.load.stopped.Load(); time.Sleep(20 * time.Millisecond) {
		if r.deepPipeline(pick(r.nodes...)) == "" {
			whole++
		}
	}
	return whole
}

// One group gets all that `instep load` can send, in bursts, so that its leader takes and drops the clients' thread as it sees fit.
func TestHotGroup(t *testing.T) {
	onlyLong(t)
	r := newTrial(recipe{layout: "node", groups: 1, options: []string{"--retain", "256"}, direct: true}.create(t))
	follow := r.startVerify("--follow", "--lost=-1")
	r.load.start(4 * time.Millisecond)
	r.load.wg.Go(func() { r.deepPipelines() })
	ops := 0
	for _, f := range append([]fault{{"pause the leader", func(r *trial) { r.failover(1, func() { r.pause(r.h[0]) }) }}}, kills...) {
		j := r.startTraffic(4*time.Second, "--threads 2 --connections 8 --pipeline 1024 --keys 10000 --writes 0.1")
		time.Sleep(1500 * time.Millisecond)
		r.inflict(f)
		ops += j.traffic(t).Ops
	}
	t.Log(ops, "ops of instep load")
	r.finish(lostNothing, "--lost=-1")
	mustHaveFollowed(t, follow, lostNothing)
}

// fencedBatch finds the clock, in microseconds, of a step that takes reads which a majority was seen for.
var fencedBatch = regexp.MustCompile(`"clock":(\d+),.*seen \|-> \{\d, \d, \d`)

// overlaps counts the fenced batches that follow another by less than a round trip, at a delay each way.
// A host that asked one question at a time would get its answers a whole round trip apart.
func overlaps(t *testing.T, events []byte, delay time.Duration) (count int) {
	const sameAnswer = 500 * time.Microsecond
	var last int64
	for _, match := range fencedBatch.FindAllSubmatch(events, -1) {
		clock, err := strconv.ParseInt(string(match[1]), 10, 64)
		must(t, err)
		if gap := time.Duration(clock-last) * time.Microsecond; gap > sameAnswer && gap < 2*delay {
			count++
		}
		last = clock
	}
	return count
}

// On a slow network a host asks about new reads before its last question is answered. No read is stale for that.
func TestOverlappingFences(t *testing.T) {
	onlyLong(t)
	r := newTrial(newCluster(t, "host", 2))
	const delay = 4 * time.Millisecond
	r.net.delay.Store(int64(delay))
	r.restartWith() // Hosts remember their fastest round trips for a while.
	r.inflictAll(processFaults, 2)
	r.finishWithReport()
	overlapped := 0
	for _, n := range r.members(0) {
		events, err := exec.Command(r.tool, "log", "--dir", r.dir, "--node", strconv.Itoa(n.ID), "--to", "20000").Output()
		must(t, err)
		overlapped += overlaps(t, events, delay)
	}
	if t.Log(overlapped, "fences overlapped, early in group 0"); overlapped == 0 {
		t.Error("the record proves too little")
	}
}

// A deposed leader has entries that must be overwritten, and lacks too little for a snapshot.
// It catches up, although each attempt at that takes longer than a heartbeat.
func TestDeposedLeaderOnSlowLinks(t *testing.T) {
	onlyLong(t)
	r := newTrial(recipe{layout: "host", groups: 1}.create(t))
	r.load.values = r.load.fresh
	r.inflictAll([]fault{{"a deposed leader returns over slow links, and is needed", func(r *trial) {
		r.isolate(r.h[0])
		r.mustServe(r.h[1:])
		r.insist(0, patient, []string{"SET", keyIn(r.load.privateCell(0)), strings.Repeat("s", 800_000)})
		from := now()
		r.kill(r.h[3:]...)
		r.net.delay.Store(int64(10 * time.Millisecond))
		r.net.reset() // Otherwise the bytes that were held back would bring it up to date.
		r.net.heal()
		r.mustServe(r.h[:3])
		r.net.delay.Store(0)
		r.stopped = append(r.stopped, span{from: from, to: now(), nodes: r.nodesOn(r.all()...)})
	}}}, 6)
	r.finish(passes, "--lost=-1")
}
