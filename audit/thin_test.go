package audit

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// ownNetwork is the variable in which a test that has run itself again finds the name of its first network namespace.
const ownNetwork = "AUDIT_OUTER_NETWORK"

// inOwnNetwork runs the test again in a new network namespace, and says whether this is that run.
func inOwnNetwork(t *testing.T) bool {
	current, err := os.Readlink("/proc/self/ns/net")
	must(t, err)
	if outer := os.Getenv(ownNetwork); outer != "" && outer != current {
		shell(t, "ip link set lo mtu 1500 gso_max_size 1500 up")
		return true
	}
	if exec.Command("unshare", "--net", "tc", "qdisc", "add", "dev", "lo", "root", "htb").Run() != nil {
		t.Skip("needs tc, and the right to make a network namespace")
	}
	cmd := exec.Command("unshare", "--net", os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$", "-long", flag.Lookup("long").Value.String())
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), ownNetwork+"="+current), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
	return false
}

func shell(t *testing.T, script string) {
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// narrow gives each machine a link that brings it 10 Mbit/s, and drops what would queue for over 120 ms.
func narrow(t *testing.T, machines ...int) (widen func()) {
	script := "tc qdisc add dev lo root handle 1: htb\n"
	for _, m := range machines {
		script += fmt.Sprintf(`tc class add dev lo parent 1: classid 1:%[1]d htb rate 10mbit quantum 1500
			tc qdisc add dev lo parent 1:%[1]d bfifo limit 150000
			tc filter add dev lo parent 1: protocol ip u32 match ip dst %[2]s flowid 1:%[1]d
			`, m+1, machineAddress(m))
	}
	shell(t, script)
	return func() { shell(t, "tc qdisc del dev lo root") }
}

// catchUpThinly makes a group need a follower that lacks 10 MB, which its link takes 8 s to bring.
func catchUpThinly(r *trial) {
	r.kill(r.h[1])
	for range 20 {
		r.query(r.group, []string{"SET", "{" + r.load.newTag("ballast", r.group) + "}", strings.Repeat("b", 500_000)})
	}
	if oneIn(2) { // It then needs a snapshot, and the group serves without it.
		r.wipe(r.h[1])
		r.forget(r.h[1])
		r.kill(r.h[4])
	} else {
		r.kill(r.h[3:]...)
	}
	defer narrow(r.t, r.h[1])()
	from := now()
	r.start(r.h[1])
	r.eventually(func() string {
		if n := r.status()[r.on(r.h[1:2])[0].ID]; n.Unsure || n.Lag > 100 || n.Role != "follower" && n.Role != "leader" {
			return fmt.Sprintf("behind a thin link, node %d is %+v", n.ID, n)
		}
		return ""
	})
	r.mustServe(r.h)
	r.t.Logf("a follower behind a thin link had caught up after %v", (now() - from).Round(time.Millisecond))
}

// onFullLinks has a fault happen while writers send more than the links carry.
func onFullLinks(f fault) fault {
	return fault{f.name + ", on full links", func(r *trial) {
		defer narrow(r.t, r.all()...)()
		flood := r.startFlood(2, 8, 100_000)
		defer flood.halt()
		flood.await(2)
		f.do(r)
		r.mustServe(r.h)
	}}
}

// Thin and full links lose packets, and change no answer. A follower catches up through one, also if its group needs it.
func TestThinLinks(t *testing.T) {
	if onlyLong(t); !inOwnNetwork(t) {
		return
	}
	r := newTrial(planCluster(t, design, true))
	r.load.values = r.load.fresh
	b := r.openBank(r.hasFunction(anyTransfer), "", 20*time.Millisecond)
	r.inflictAll(append(slices.Repeat([]fault{{"a follower catches up over a thin link", catchUpThinly}}, 3),
		onFullLinks(processFaults[0]), onFullLinks(processFaults[1]),
		onFullLinks(fault{"pause the leader", func(r *trial) {
			defer r.freeze(r.h[0])()
			r.mustServe(r.h[1:])
		}})), 1)
	b.settle()
	r.excuseDelays()
	r.conclude()
	r.mustVerify(r.fitsItsLosses)
}

// Writers that keep in flight what the followers' links carry in five seconds cause no election.
func TestWritersOutrunTheLinks(t *testing.T) {
	if onlyLong(t); !inOwnNetwork(t) {
		return
	}
	r := newTrial(planCluster(t, design, true))
	widen := narrow(t, slices.DeleteFunc(r.all(), func(h int) bool { return h == r.members(0)[0].Host })...)
	r.outrun(8, 8, 100_000, 20)
	widen()
	r.conclude()
}
