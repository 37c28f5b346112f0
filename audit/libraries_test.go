package audit

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"instep/audit/known"
)

// library is a stock cluster client. Its script keeps setting a key, and prints a line for each acknowledgement.
type library struct {
	name, script string
	probe        []string // the interpreter, and its arguments to load the library
	missesPauses bool     // as the manual says
}

var libraries = []library{
	{"ioredis", "writer.js", []string{"node", "-e", `require("ioredis")`}, false},
	{"node-redis", "writer.js", []string{"node", "-e", `require("redis")`}, true},
	{"redis-py", "writer.py", []string{"python3", "-c", "import redis"}, false},
}

// startWriter's result waits for a write that was sent after its call.
func (r *trial) startWriter(l library) (awaitWrite func()) {
	args := []string{"testdata/" + l.script, l.name}
	for _, n := range r.nodes {
		args = append(args, n.Addr)
	}
	cmd := exec.CommandContext(r.t.Context(), l.probe[0], args...)
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.StdoutPipe()
	must(r.t, err)
	must(r.t, cmd.Start())
	r.t.Cleanup(func() { _ = cmd.Wait() }) // It is killed.
	var written atomic.Int64
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			written.Add(1)
		}
	}()
	return func() {
		goal := written.Load() + 2
		r.eventually(func() string {
			if written.Load() < goal {
				return fmt.Sprintf("%s: %s has written nothing", r.name, l.name)
			}
			return ""
		})
	}
}

// slowestFind fails a leader three times. It gives the most by which the library writes again later than a client that asks every node.
func (r *trial) slowestFind(name string, fail func(...int), awaitWrite func()) (slowest time.Duration) {
	r.inflictAll([]fault{{name, func(r *trial) {
		awaitWrite()
		from := now()
		fail(r.h[0])
		r.mustServe(r.h[1:])
		served := now()
		awaitWrite()
		slowest = max(slowest, now()-served)
		r.t.Logf("%s: a new leader after %v, found %v later", name, (served - from).Round(time.Millisecond), (now() - served).Round(time.Millisecond))
	}}}, 3)
	return slowest
}

// With the manual's settings, each library finds the successor of a killed or paused leader within about a second.
func TestLibrariesFindTheNewLeader(t *testing.T) {
	onlyLong(t)
	const aboutASecond = 1200 * time.Millisecond
	for _, l := range libraries {
		t.Run(l.name, func(t *testing.T) {
			if exec.Command(l.probe[0], l.probe[1:]...).Run() != nil {
				t.Skip("it is not installed")
			}
			r := newTrial(newCluster(t, "node", 1))
			r.atHome = true
			if out, err := r.instep("set", "strict_writes=false"); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			awaitWrite := r.startWriter(l)
			try := func(name string, fail func(...int)) error {
				if took := r.slowestFind(name, fail, awaitWrite); took > aboutASecond {
					return fmt.Errorf("%s: %s found its successor after %v", name, l.name, took)
				}
				return nil
			}
			must(t, try("kill the leader", r.kill))
			var late error
			if !l.missesPauses {
				late = try("pause the leader", r.pause)
			}
			if r.conclude(); l.name == "ioredis" {
				known.Issue(t, "ioredis-waits-for-a-paused-leader", late)
			}
			must(t, late)
		})
	}
}
