package e2e

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

func TestMailBetweenGroupsIsCheckedSimulatedAndReplayed(t *testing.T) {
	t.Parallel()
	dir := design(t, "../internal/trace/verify/testdata/relay")
	instep(t, 0, "check", dir)
	simulate(t, 0, dir, "--seeds", "10", "--groups", "3")
	losses := filepath.Join(dir, "losses.cfg")
	instep(t, 0, "check", dir, "--config", losses)
	edit(t, losses, "MaxLosses = 0", "MaxLosses = 1")
	instep(t, 1, "check", dir, "--config", losses)
}

func upBank(t *testing.T, groups int) (*cluster, func() func(...string) string) {
	c := up(t, design(t, "../designs/bank"), "--unchecked", "--replicas", "3", "--groups", strconv.Itoa(groups), "--layout", "node")
	addr := c.proxy(c.Nodes[0].Client, "--timeout", patience.String())
	return c, func() func(...string) string { return plainConn(t, addr) }
}

// keepUnderWay wires 1 to each of some payees of the last group that have no account, and fills the payer's before that can come back.
// The money then goes to and fro until they open one.
func keepUnderWay(c *cluster, do func(...string) string, payees ...string) {
	const payer = "{b}payer" // in the first group
	most := strconv.Itoa(math.MaxInt64)
	ok := func(words ...string) {
		if reply := do(words...); reply != "+OK" {
			c.t.Fatalf("%s gave %s", words, reply)
		}
	}
	for _, account := range []string{payer, "{b}rich", "{b}other"} {
		ok("OPEN", account, most)
	}
	for _, n := range c.status()[len(c.Nodes)-c.Replicas:] {
		pid := n.Pid
		if pid == 0 {
			c.t.Fatal("a node has stopped by itself")
		}
		must(c.t, syscall.Kill(pid, syscall.SIGSTOP))
		defer func() { must(c.t, syscall.Kill(pid, syscall.SIGCONT)) }()
	}
	for _, payee := range payees {
		ok("TRANSFER", payer, payee, "1")
	}
	ok("TRANSFER", "{b}rich", payer, most)
	ok("TRANSFER", "{b}other", payer, strconv.Itoa(len(payees)))
}

func TestABackupHoldsTheMoneyThatIsUnderWay(t *testing.T) {
	t.Parallel()
	const accounts = 40
	payees := []string{"{a}ann", "{a}bob"}
	first, connect := upBank(t, 3)
	do := connect()
	for i := range accounts {
		do("OPEN", strconv.Itoa(i), "1000000000")
	}
	keepUnderWay(first, do, payees...)
	pay := func(do func(...string) string) func() {
		// One payee does not exist, so its money comes back.
		return func() {
			do("TRANSFER", strconv.Itoa(rand.N(accounts)), strconv.Itoa(rand.N(accounts+1)), strconv.Itoa(1+rand.N(1000)))
		}
	}
	payers := make([]func(), 48)
	for i := range payers {
		payers[i] = pay(connect())
	}
	stop := workers(t, payers...)
	file := filepath.Join(t.TempDir(), "backup")
	var saved struct{ Keys, Messages int }
	out, _ := instep(t, 0, "backup", "--dir", first.Dir, "-o", file, "--json")
	stop()
	if must(t, json.Unmarshal(out, &saved)); saved.Keys != accounts+3 || saved.Messages < len(payees) {
		t.Fatalf("the backup has %+v", saved)
	}
	open := func(do func(...string) string) {
		eventually(t, "the payer was there", func() bool { return strings.HasPrefix(do("BALANCE", "{b}payer"), ":") })
		for _, payee := range payees {
			eventually(t, "the payee had an account", func() bool { return do("OPEN", payee, "0") == "+OK" })
		}
	}
	isWhole := func(do func(...string) string) bool {
		sum := 0
		for i := range accounts {
			balance, err := strconv.Atoi(do("BALANCE", strconv.Itoa(i))[1:])
			must(t, err)
			sum += balance
		}
		return sum == 0 && !slices.ContainsFunc(payees, func(payee string) bool { return do("BALANCE", payee) != ":1" })
	}
	open(do)
	eventually(t, "all money had arrived", func() bool { return isWhole(do) })

	second, connectSecond := upBank(t, 2)
	do = connectSecond()
	restore := exec.CommandContext(t.Context(), tool, "restore", file, "--dir", second.Dir)
	restore.Stderr = t.Output()
	must(t, restore.Start())
	open(do)
	if must(t, restore.Wait()); !isWhole(do) {
		t.Error("money is missing once the restore has ended")
	}
	first.verify()
	second.verify()
}

func TestTrustListsTheMessagesThatItLeavesInDoubt(t *testing.T) {
	t.Parallel()
	const near, far = "b", "a" // in groups 0 and 1
	c, connect := upBank(t, 2)
	do := connect()
	pays := func(from, to, amount, balance string) {
		do("TRANSFER", from, to, amount)
		eventually(t, "the money arrived", func() bool { return do("BALANCE", to) == balance })
	}
	do("OPEN", near, "100")
	do("OPEN", far, "100")
	pays(near, far, "5", ":5")
	pays(far, near, "7", ":2")
	eventually(t, "group 0 had trimmed its outbox", func() bool {
		return slices.ContainsFunc(c.Group(0), func(n deploy.Node) bool {
			return strings.Contains(plainConn(t, n.Client)("BACKUP.ROUTES"), strings.Repeat(`\x01\x02`, 3))
		})
	})
	for _, n := range c.Group(1) {
		c.kill(n.ID)
		must(t, os.RemoveAll(c.DataDir(n.Host)))
	}
	for _, n := range c.Group(1) {
		_, err := machine.Machine{Cluster: c.Cluster}.Start(n.Host)
		must(t, err)
		eventually(t, "the node was unsure", func() bool { return c.status()[n.ID].Unsure })
	}
	out, _ := instep(t, 3, "trust", "3", "4", "--dir", c.Dir, "--accept-loss")
	for _, want := range []string{"group 1 has lost 1 parcel of messages from group 0", "group 0 has run 1 parcel of messages that group 1"} {
		if !strings.Contains(string(out), want) {
			t.Errorf("trust says %s", out)
		}
	}
	// Group 1 counts its parcels from 1 again.
	eventually(t, "the account was open again", func() bool { return do("OPEN", far, "100") == "+OK" })
	pays(far, near, "1", ":3")
	pays(near, far, "3", ":2")
}

func TestTrustOfSealedHostsListsItsDoubts(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--unchecked", "--replicas", "5", "--groups", "2", "--layout", "node")
	instep(t, 0, "down", "--dir", c.Dir)
	instep(t, 0, "set", "old_disks=1", "--dir", c.Dir) // or three hosts could not be trusted alone
	must(t, os.RemoveAll(c.WitnessDir()))
	for _, n := range c.Group(0)[:3] {
		_, err := machine.Machine{Cluster: c.Cluster}.Start(n.Host)
		must(t, err)
		eventually(t, "the node was sealed", func() bool { return c.status()[n.ID].Role == "sealed" })
	}
	if out, _ := instep(t, 3, "trust", "0", "1", "2", "--dir", c.Dir, "--accept-loss"); !strings.Contains(string(out), "could not be compared") {
		t.Errorf("trust says %s", out)
	}
}
