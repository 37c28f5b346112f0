package audit

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"
)

// Leaders move off a busy host only while a group is hot, and clients then see nothing but MOVED.
func TestBalancing(t *testing.T) {
	if *long == 0 || runtime.NumCPU() < 16 {
		t.Skip("needs -long, and 16 cores to make eight hosts busy")
	}
	r := newTrial(recipe{layout: "host", groups: 40, options: []string{"--hosts", "8", "--retain", "256"}, direct: true}.create(t))
	r.load.polite = true

	// phase runs the clients during do, and returns how many groups have had an election.
	phase := func(name string, do func()) (moved int) {
		r.note("%s", name)
		before, from := r.mend("a quiet time"), len(r.load.ops)
		r.load.start(40 * time.Millisecond)
		do()
		r.load.stop()
		for i, n := range r.mend(name) {
			if n.Role == "leader" && n.Vars.Term != before[i].Vars.Term {
				moved++
			}
		}
		var bad []op
		for _, o := range r.load.ops[from:] {
			if o.outcome() != answered && !o.isRedirect() {
				bad = append(bad, o)
			}
		}
		if len(bad) > 0 {
			t.Errorf("%s: %d ops got neither a result nor MOVED: %v", name, len(bad), bad[:min(len(bad), 5)])
		}
		t.Logf("%s: %d groups changed leader, %d recorded ops", name, moved, len(r.load.ops)-from)
		return moved
	}
	heavy := func(d time.Duration, options string) *job {
		return r.startTraffic(d, "--threads 4 --connections 160 "+options)
	}
	flawless := func(j *job) {
		got := j.traffic(t)
		if t.Logf("load: %+v", got); got.Errors+got.Unanswered+got.Unknown > 0 {
			t.Errorf("%v met errors", j.cmd.Args)
		}
	}

	if phase("even load", func() { flawless(heavy(10*time.Second, "--skew 0")) }) > 0 {
		t.Error("leaders moved under an even load")
	}
	if tool, err := exec.LookPath("redis-benchmark"); err != nil {
		t.Log("redis-benchmark is not installed")
	} else if phase("redis-benchmark", func() {
		_, port, _ := strings.Cut(r.nodes[0].Addr, ":")
		options := "--cluster -h 127.0.0.1 -t set,get,incr,mset -n 3000000 -r 10000 -P 32 -c 160 --threads 4 --csv -p " + port
		out, err := exec.CommandContext(t.Context(), tool, strings.Fields(options)...).CombinedOutput()
		if err != nil {
			t.Errorf("redis-benchmark: %v: %s", err, out[max(0, len(out)-1000):])
		}
	}) > 0 {
		t.Error("leaders moved under redis-benchmark")
	}
	moved := 0
	for _, options := range []string{"--skew 1.3", "--skew 0 --writes 0.8 --hot 0.5", "--skew 1.1 --keys 5000 --value-size 1024"} {
		moved += phase(options, func() { flawless(heavy(10*time.Second, options)) })
	}
	if moved == 0 {
		t.Error("the record proves too little: no leader moved under a skewed load")
	}
	phase("a rolling restart under skewed load", func() {
		j, restarts := heavy(30*time.Second, "--skew 1.3"), 0
		for time.Sleep(3 * time.Second); j.running(); time.Sleep(3 * time.Second) {
			r.note("restart")
			if out, err := r.instep("restart"); err != nil {
				t.Errorf("restart: %v: %s", err, out)
			}
			restarts++
		}
		t.Log(restarts, "rolling restarts")
		flawless(j)
	})

	// Moves that meet kills may cost errors, but no wrong answer.
	r.load.polite = false
	r.load.start(80 * time.Millisecond)
	j := heavy(15*time.Second, "--skew 1.3")
	for j.running() {
		time.Sleep(2 * time.Second)
		r.inflict(fault{"kill a leader", func(r *trial) { r.kill(r.h[0]) }})
	}
	t.Logf("load through kills: %+v", j.traffic(t))
	r.conclude()
	if v := r.verify("--lost=-1"); !v.onlyGaps(deleted) {
		t.Errorf("verify exited with %d: %s", v.code, v.text)
	}
}
