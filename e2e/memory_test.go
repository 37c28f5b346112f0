package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

const (
	memoryMiB  = 192
	valueBytes = 60_000
)

func setKey(i int) string { return fmt.Sprintf("SET {m}%d %s\r\n", i, strings.Repeat("v", valueBytes)) }

// fillMemory writes keys from number first on until one is refused, and gives that one's number.
func fillMemory(t *testing.T, conn lineConn, first int) int {
	t.Helper()
	for i := first; i < memoryMiB<<20/valueBytes; i++ {
		if reply := conn.say(setKey(i)); strings.HasPrefix(reply, "-OOM ") {
			return i
		} else if reply != "+OK" {
			t.Fatalf("write %d got %q", i, reply)
		}
	}
	t.Fatal("the whole budget was written, and nothing was refused")
	return 0
}

// onKeys is a command on the keys from first up to end.
func onKeys(command string, first, end int) string {
	var keys strings.Builder
	for i := first; i < end; i++ {
		fmt.Fprintf(&keys, " {m}%d", i)
	}
	return command + keys.String() + "\r\n"
}

// requireKeys checks that the keys from first up to end are there.
func requireKeys(t *testing.T, conn lineConn, first, end int) {
	t.Helper()
	for ; first < end; first += 1000 {
		count := min(1000, end-first)
		if reply := conn.say(onKeys("EXISTS", first, first+count)); reply != ":"+strconv.Itoa(count) {
			t.Fatalf("of %d keys from %d on, EXISTS says %s", count, first, reply)
		}
	}
}

func processStatus(t testing.TB, pid int) procfs.ProcStatus {
	t.Helper()
	process, err := procfs.NewProc(pid)
	must(t, err)
	status, err := process.NewStatus()
	must(t, err)
	return status
}

// requireWithinBudget checks the most that each node has had resident.
func (c *cluster) requireWithinBudget(when string) {
	c.t.Helper()
	for node, n := range c.status() {
		if status := processStatus(c.t, n.Pid); status.VmHWM > uint64(c.MemoryMiB)<<20 {
			c.t.Errorf("%s, node %d has had %d MiB of its %d", when, node, status.VmHWM>>20, c.MemoryMiB)
		}
	}
}

func TestAFullStoreRefusesWritesAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--replicas", "3", "--memory", strconv.Itoa(memoryMiB), "--unchecked")
	conn := c.connect(c.leader())
	const payment = "ONCE {m}count 0 paid INCR {m}count\r\n"
	if reply := conn.say(payment); reply != ":1" {
		t.Fatalf("a write with an id got %q", reply)
	}
	keys := fillMemory(t, conn, 0)
	if keys*valueBytes < memoryMiB<<20*2/5 {
		t.Errorf("only %d MiB were taken", keys*valueBytes>>20)
	}
	if reply := conn.say(payment); reply != ":1" {
		t.Errorf("its retry got %q", reply)
	}
	if reply := conn.say(onKeys("EXISTS", keys, keys+1)); reply != ":0" {
		t.Errorf("of the refused key, EXISTS says %q", reply)
	}
	requireKeys(t, conn, 0, keys)

	deleted := keys / 4
	if reply := conn.say(onKeys("DEL", 0, deleted)); reply != ":"+strconv.Itoa(deleted) {
		t.Fatalf("deleting %d keys got %q", deleted, reply)
	}
	eventually(t, "the deletes made room", func() bool { return conn.say(setKey(keys)) == "+OK" })
	keys = fillMemory(t, conn, keys)

	// One follower loses its disk, and is sent the full table.
	wiped := (c.leader() + 1) % 3
	c.kill(wiped)
	must(t, os.RemoveAll(c.DataDir(c.Nodes[wiped].Host)))
	c.restart()
	eventually(t, "the wiped node caught up", func() bool { n := c.status()[wiped]; return n.Role == "follower" && !n.Unsure })
	c.requireWithinBudget("after a snapshot")

	for node := range c.Nodes {
		c.kill(node)
	}
	c.restart()
	requireKeys(t, c.connect(c.leader()), deleted, keys)
	c.requireWithinBudget("after a restart")
}

// On a busy machine the collector can wait long for a core, while the host goes on allocating. Here it never starts by itself.
func TestTheBudgetHoldsWithoutTheCollector(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--replicas", "3", "--memory", "96", "--unchecked")
	startWithoutCollector := func() {
		start := exec.Command(tool, "up", "--dir", c.Dir)
		start.Env = append(os.Environ(), "GOGC=off", "GOMEMLIMIT=1TiB")
		if said, err := start.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, said)
		}
	}
	instep(t, 0, "down", "--dir", c.Dir)
	startWithoutCollector()
	// Values of this size are kept in the table's pages, so a write can make garbage of a whole page.
	db := c.patientClient()
	value := strings.Repeat("v", 8<<10)
	for batch := range 30 {
		var pairs []string
		for i := range 100 {
			pairs = append(pairs, fmt.Sprint("{m}", batch, "-", i), value)
		}
		insist(t, db, func() error { return db.MSet(t.Context(), pairs).Err() })
	}
	c.requireWithinBudget("after the writes")

	wiped := (c.leader() + 1) % 3
	c.kill(wiped)
	must(t, os.RemoveAll(c.DataDir(c.Nodes[wiped].Host)))
	startWithoutCollector()
	eventually(t, "the wiped node caught up", func() bool { n := c.status()[wiped]; return n.Role == "follower" && !n.Unsure })
	c.requireWithinBudget("after a snapshot")
}

// The budget is far off here, so it is not what keeps the recovery small.
func TestRecoveryNeedsLittleMoreMemoryThanItsResult(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--replicas", "1", "--memory", "4096", "--no-check", "--unchecked")
	instep(t, 0, "load", "--dir", c.Dir, "--preload", "--duration", "0", "--keys", "100000", "--value-size", "1000", "--threads", "1")
	c.kill(0)
	c.restart()
	pid := c.status()[0].Pid
	peak := processStatus(t, pid).VmHWM
	// The host gives its garbage back soon after it has started. If it is slow to, the bound is only looser.
	least := peak
	for range 50 {
		time.Sleep(10 * time.Millisecond)
		least = min(least, processStatus(t, pid).VmRSS)
	}
	if t.Logf("recovery took %d MiB, and its result %d", peak>>20, least>>20); peak > least*12/10 {
		t.Error("that is over 1.2 times as much")
	}
}

// Hosts that share a machine may have different limits, and the leader's is not the only one that counts.
func TestAFullFollowerStopsWrites(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/kv"), "--replicas", "3", "--memory", "4096", "--unchecked")
	follower := (c.leader() + 1) % 3
	c.MemoryMiB = 64
	must(t, c.Save())
	c.kill(follower)
	c.restart()
	if keys := fillMemory(t, c.connect(c.leader()), 0); keys*valueBytes > 64<<20 {
		t.Errorf("%d MiB were taken", keys*valueBytes>>20)
	}
	c.verify()
}

func TestARestoreThatDoesNotFitSaysSoAndLeavesTheDiskAlone(t *testing.T) {
	t.Parallel()
	const budgetMiB, keys = 64, 1000
	c := upStore(t, 1, "--memory", strconv.Itoa(budgetMiB), "--no-check", "--no-copy")
	data := map[string]string{}
	for i := range keys {
		data[fmt.Sprint("key", i)] = strings.Repeat("v", valueBytes)
	}
	file := importFile(t, data)
	out, _ := instep(t, 3, "restore", file, "--dir", c.Dir, "--timeout", "8s")
	if !strings.Contains(string(out), "--memory") {
		t.Errorf("the error does not say how to make room: %s", out)
	}
	c.requireWithinBudget("after the restore")
	for host := range c.Hosts {
		_, metrics := c.probe(host, "/metrics")
		_, figure, _ := strings.Cut(metrics, "\ninstep_log_bytes_total ")
		var logged float64
		if _, err := fmt.Sscan(figure, &logged); err != nil || logged > keys*valueBytes {
			t.Errorf("host %d has logged %.0f bytes, which is more than the whole file (%v)", host, logged, err)
		}
	}
	instep(t, 0, "up", "--dir", c.Dir, "--memory", "512")
	instep(t, 0, "restart", "--dir", c.Dir)
	if restored := transfer(t, "restore", file, "--dir", c.Dir); restored != keys {
		t.Errorf("%d keys were restored", restored)
	}
}
