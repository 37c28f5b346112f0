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

// machineNetworks holds each machine's network namespace, in a test that has run itself again.
var machineNetworks []string

// onMachine returns the words that run a command in a machine's network.
func onMachine(m int, words ...string) []string {
	if machineNetworks == nil {
		return words
	}
	return append([]string{"nsenter", "--net=" + machineNetworks[m]}, words...)
}

// clientsMachine is the audit's own place on the switch.
const clientsMachine = 5

// plugIn joins five machines and the audit by a switch. Each has a network namespace, and so dials from its own address.
// On one loopback device all would dial from the first machine's, and no filter could tell for whom a reply is.
func plugIn(t *testing.T) {
	shell(t, "ip link add switch up type bridge; echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind") // freePorts tries the first machine's address.
	for m := range clientsMachine + 1 {
		pid := os.Getpid()
		if m != clientsMachine {
			holder := exec.CommandContext(t.Context(), "sleep", "infinity")
			holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
			must(t, holder.Start())
			t.Cleanup(func() { _ = holder.Wait() })
			pid = holder.Process.Pid
		}
		machineNetworks = append(machineNetworks, fmt.Sprintf("/proc/%d/ns/net", pid))
		shell(t, fmt.Sprintf(`ip link add port%[1]d up master switch type veth peer name wire netns %[2]d
			nsenter --net=%[3]s sh -ec '
				ip link set lo up
				ip address flush dev lo
				echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
				ip link set wire mtu 1500 gso_max_size 1500 up
				ip address add %[4]s/24 dev wire scope global'`, m, pid, machineNetworks[m], machineAddress(m)))
	}
}

// inOwnNetwork runs the test again in a new network namespace, and says whether this is that run.
func inOwnNetwork(t *testing.T) bool {
	current, err := os.Readlink("/proc/self/ns/net")
	must(t, err)
	if outer := os.Getenv(ownNetwork); outer != "" && outer != current {
		plugIn(t)
		return true
	}
	if exec.Command("unshare", "--net", "sh", "-ec", "ip link add type bridge; ip link add type veth; tc qdisc add dev lo root htb").Run() != nil {
		t.Skip("needs tc, bridges, veth, and the right to make a network namespace")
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
	var add, remove string
	for _, m := range machines {
		add += fmt.Sprintf(`tc qdisc add dev port%[1]d root handle 1: htb default 1
			tc class add dev port%[1]d parent 1: classid 1:1 htb rate 10mbit quantum 1500
			tc qdisc add dev port%[1]d parent 1:1 bfifo limit 150000
			`, m)
		remove += fmt.Sprintf("tc qdisc del dev port%d root\n", m)
	}
	shell(t, add)
	return func() { shell(t, remove) }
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
		defer narrow(r.t, append(r.all(), clientsMachine)...)()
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
