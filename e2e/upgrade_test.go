package e2e

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"instep/gateway/jsonport"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/versions"
)

// upgrade runs the command, and gives its result and its message.
func (c *cluster) upgrade(code int, args ...string) (result, said string) {
	c.t.Helper()
	out, _ := instep(c.t, code, append([]string{"upgrade", "--json", "--dir", c.Dir}, args...)...)
	var fields struct{ Result string }
	must(c.t, json.Unmarshal(out, &fields))
	return fields.Result, string(out)
}

// upgradeUntil runs the command, calls do as its nth round of restarts begins, and gives its exit code and its output.
func (c *cluster) upgradeUntil(nth int, do func(*os.Process), args ...string) (code int, said string) {
	c.t.Helper()
	cmd := exec.Command(tool, append([]string{"upgrade", "--dir", c.Dir}, args...)...)
	progress, err := cmd.StderrPipe()
	must(c.t, err)
	cmd.Stdout = cmd.Stderr
	must(c.t, cmd.Start())
	for lines := bufio.NewScanner(progress); lines.Scan(); said += lines.Text() + "\n" {
		if strings.HasPrefix(lines.Text(), "restarting") {
			if nth--; nth == 0 {
				do(cmd.Process)
			}
		}
	}
	_ = cmd.Wait() // the exit code tells
	if nth > 0 {
		c.t.Fatalf("the upgrade had too few rounds:\n%s", said)
	}
	return cmd.ProcessState.ExitCode(), said
}

// mirror is a design in which node 0 adds up payments, and node 1 keeps a copy of the total.
func mirror(t *testing.T) string { return design(t, "../internal/checker/mixed/testdata/mirror") }

// inCents is mirror with its totals in cents. If its messages are in cents too, an old node misreads them.
func inCents(t *testing.T, messagesToo bool) string {
	dir := mirror(t)
	file := filepath.Join(dir, "mirror.tla")
	edit(t, file, "Unit == 1", "Unit == 100")
	if !messagesToo {
		edit(t, file, "[sum |-> total]", `[sum |-> total \div 100]`)
		edit(t, file, "total := m.what.sum; last := m.what;", `assert m.type # "other"; total := 100 * m.what.sum; last := [sum |-> total];`)
	}
	edit(t, filepath.Join(dir, "instep.toml"), `protocol = "json"`, `protocol = "json"
[[migration]]
name = "cents"
forward = { total = "100 * old.total", last = "[sum |-> 100 * old.last.sum]" }
back = { total = 'new.total \div 100', last = '[sum |-> new.last.sum \div 100]' }`)
	return accepted(t, dir, mirror(t))
}

// accepted accepts the edits from one design to another, which it returns.
func accepted(t *testing.T, dir, from string) string {
	instep(t, 3, "accept", dir, "--from", from)
	instep(t, 0, "accept", dir, "--from", from, "--reason", "The searches are to decide.")
	return dir
}

// total gives a node's total, after a payment if that is node 0.
func (c *cluster) total(node int) (total int) {
	c.t.Helper()
	conn, err := net.Dial("tcp", c.Nodes[node].Client)
	must(c.t, err)
	defer func() { _ = conn.Close() }()
	must(c.t, jsonport.NewClient(conn, c.Password).Call(map[string]string{"op": "pay"}, &total))
	return total
}

// requireMirrored pays until node 1 has a copy of a new total, and gives the number of all payments so far.
func (c *cluster) requireMirrored(before int) int {
	c.t.Helper()
	paid := before
	eventually(c.t, "node 1 had a new copy", func() bool {
		paid++
		total, copied := c.total(0), c.total(1)
		if total != paid || copied > total {
			c.t.Fatalf("after %d payments the total is %d, and its copy %d", paid, total, copied)
		}
		return copied > before
	})
	return paid
}

func TestAnUpgradeThatIsUnsafeOnlyWhenMixedIsRefused(t *testing.T) {
	t.Parallel()
	c := up(t, mirror(t), "--unchecked")
	paid := c.requireMirrored(0)
	unsafe := inCents(t, true)
	before := c.status()
	if result, said := c.upgrade(1, unsafe); result != "unsafe" || !strings.Contains(said, "CopyIsNotAhead") || !strings.Contains(said, "--stop") {
		t.Errorf("the refusal is %s", said)
	}
	if after := c.status(); after[0].Pid != before[0].Pid || after[1].Pid != before[1].Pid {
		t.Error("a host was restarted")
	}
	c.upgrade(0, unsafe, "--stop")
	c.requireMirrored(paid)
	c.verify()
}

func TestAPassOfTheMixedModelIsRemembered(t *testing.T) {
	t.Parallel()
	c := up(t, mirror(t), "--unchecked")
	next := inCents(t, false)
	searches := func(code int, args ...string) bool {
		_, said := instep(t, code, append([]string{"upgrade", "--check-only", "--dir", c.Dir}, args...)...)
		return strings.Contains(said, "checking the change")
	}
	got := []bool{searches(0, next, "--effort", "0.1"), searches(0, next, "--effort", "0.1"), searches(0, next), searches(1, inCents(t, true))}
	if !slices.Equal(got, []bool{true, false, true, true}) {
		t.Errorf("the first check, its repeat, a longer one and that of another design searched: %v", got)
	}
}

func TestAnUpgradeCanBeKilledResumedAndReversed(t *testing.T) {
	t.Parallel()
	old, next := mirror(t), inCents(t, false)
	c := up(t, old, "--unchecked")
	paid := c.requireMirrored(0)
	c.upgrade(2, "--reverse")
	kill := func(p *os.Process) { _ = p.Kill() }
	for _, then := range [][]string{{"--reverse"}, {next}} {
		c.upgradeUntil(2, kill, next)
		c.restart()
		// The kill races with the last order. If that was given, all hosts change, and a third design may follow.
		if folder := (versions.Folder{Cluster: c.Cluster}); folder.Chosen(0).Hash == "" || folder.Chosen(1).Hash == "" {
			c.upgrade(2, inCents(t, true), "--unchecked")
		}
		c.upgrade(0, then...)
		paid = c.requireMirrored(paid)
	}
	c.upgrade(0, "--reverse")
	c.upgrade(2, "--reverse")
	c.requireMirrored(paid)
	c.verify()
}

func TestAHostThatCannotConvertKeepsItsDesign(t *testing.T) {
	t.Parallel()
	c := up(t, switchDesign(t, "v1"), "--unchecked")
	c.askMode(0, "on")
	c.askMode(1, "legacy")
	if _, said := c.upgrade(2, switchDesign(t, "v2"), "--unchecked"); !strings.Contains(said, "legacy") {
		t.Errorf("the refusal is %s", said)
	}
	c.requireModes("on", "legacy")
	if _, said := c.upgrade(2, mirror(t), "--unchecked"); !strings.Contains(said, "another design is under way") {
		t.Errorf("while the hosts ran two versions, the refusal of a third is %s", said)
	}
	c.askMode(1, "on")
	c.upgrade(0, switchDesign(t, "v2"), "--unchecked")
	c.requireModes("on", "on")
	c.verify()
}

func TestMachinesAreSentAnUpgrade(t *testing.T) {
	t.Parallel()
	f := planFleet(t, mirror(t), "", "127.0.0.1", "127.0.0.1")
	f.runAll("--found")
	f.awaitRoles("running", "running")
	paid := f.requireMirrored(0)
	tool, err := os.ReadFile(filepath.Join(f.dirs[0], "bin", "instep"))
	must(t, err)
	folders := append([]string{f.Dir}, f.dirs...)
	for _, dir := range folders {
		must(t, deploy.WriteFile(filepath.Join(dir, "bin", "instep"), []byte("#!/bin/sh\nexit 2\n"), 0o700))
	}
	f.upgrade(0, inCents(t, false))
	for _, dir := range folders {
		if now, _ := os.ReadFile(filepath.Join(dir, "bin", "instep")); !bytes.Equal(now, tool) {
			t.Errorf("%s keeps its old checker", dir)
		}
	}
	paid = f.requireMirrored(paid)
	f.upgrade(0, "--reverse")
	paid = f.requireMirrored(paid)
	f.upgrade(0, inCents(t, true), "--stop")
	paid = f.requireMirrored(paid)

	// Each machine's own folder has the design now.
	for _, dir := range f.dirs {
		instep(t, 0, "down", "--dir", dir)
	}
	f.runAll()
	f.awaitRoles("running", "running")
	f.requireMirrored(paid)
	for _, dir := range f.dirs {
		edit(t, filepath.Join(dir, "design", "mirror.tla"), "Unit == 100", "")
	}
}

// onADiskFromBeforeAnUpgrade gives two stopped machines. The second has a disk from before their upgrade, and consent to that loss.
func onADiskFromBeforeAnUpgrade(t *testing.T) (f *fleet, second *deploy.Cluster, requireMirrored func()) {
	f = planFleet(t, mirror(t), "", "127.0.0.1", "127.0.0.1")
	f.runAll("--found")
	f.awaitRoles("running", "running")
	paid := f.requireMirrored(0)
	file, err := deploy.Load(f.dirs[1])
	must(t, err)
	loseMachine(t, file.Dir, file.Hosts[1].Machine)
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(file.DataDir(1))))
	stop := func() {
		for _, dir := range f.dirs {
			instep(t, 0, "down", "--dir", dir)
		}
	}
	stop()
	f.runAll()
	f.awaitRoles("running", "running")
	f.upgrade(0, inCents(t, false), "--unchecked")
	stop()
	must(t, os.RemoveAll(file.DataDir(1)))
	must(t, os.CopyFS(file.DataDir(1), os.DirFS(old)))
	must(t, machine.Machine{Cluster: file}.AcceptLoss(1)) // the design cannot tell an old disk
	return f, file, func() {
		f.awaitRoles("running", "running")
		f.requireMirrored(paid)
	}
}

func TestAHostStartsOnACopyOfItsDiskFromBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	f, _, requireMirrored := onADiskFromBeforeAnUpgrade(t)
	background(t, f.command(0)...)
	f.awaitRoles("running")
	background(t, f.command(1)...)
	requireMirrored()
}

func TestAConsentLastsUntilTheRefereeAnswers(t *testing.T) {
	t.Parallel()
	f, second, requireMirrored := onADiskFromBeforeAnUpgrade(t)
	messages := filepath.Join(second.Dir, "logs", "host-1.log")
	before := len(must1(os.ReadFile(messages)))
	said := func() string { return string(must1(os.ReadFile(messages))[before:]) }
	background(t, f.command(1)...)
	eventually(t, "the host waited for the other", func() bool { return strings.Contains(said(), "waiting") })
	background(t, f.command(0)...)
	requireMirrored()
}

// withDebit is the store with DEBIT. docs/commands.md has the model's half of it.
func withDebit(t *testing.T) string {
	dir := design(t, "../designs/kv")
	commands := filepath.Join(dir, "Commands.tla")
	edit(t, commands, `NewCommands == <<>>`, `NewCommands == <<"debit">>`)
	edit(t, commands, "-> Counted(t, c)", `-> Counted(t, c) [] c.op = "debit" -> Counted(t, [c EXCEPT !.op = "decrby"])`)
	edit(t, filepath.Join(dir, "Commands.tla"), `c.op = "decrby") /\ r.kind`, `c.op = "decrby" \/ c.op = "debit") /\ r.kind`)
	edit(t, filepath.Join(dir, "Specification.tla"), `request.op = "decrby" ->`,
		`request.op \in {"decrby", "debit"} ->`)
	edit(t, filepath.Join(dir, "instep.toml"), "[[resource.clients.command]]\nsyntax = \"TICKET", `[[resource.clients.command]]
syntax = "DEBIT key:key amount:int(1..)"
request = '[op |-> "debit", key |-> key, args |-> <<amount>>]'

[[resource.clients.command]]
syntax = "TICKET`)
	return dir
}

// withExpiry is the store with one more field in each command.
func withExpiry(t *testing.T) string {
	dir := design(t, "../designs/kv")
	edit(t, filepath.Join(dir, "kv.tla"), "id: Bytes, ticket: Int}", "id: Bytes, ticket: Int, expires: Int}")
	for _, file := range must1(filepath.Glob(filepath.Join(dir, "*.tla"))) {
		text := bytes.ReplaceAll(must1(os.ReadFile(file)), []byte("ticket |->"), []byte("expires |-> 0, ticket |->"))
		must(t, os.WriteFile(file, text, 0o600))
	}
	settings, err := os.ReadFile(filepath.Join(dir, "instep.toml"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "instep.toml"), append(settings, "\n[[migration]]\nname = 'expiry'\nfields.expires = '0'\n"...), 0o600))
	return dir
}

// whileJudged runs do while clients use the store, and requires that all that they saw is linearizable.
func (c *cluster) whileJudged(do func()) {
	var over atomic.Bool
	var judging sync.WaitGroup
	judging.Go(func() {
		for !over.Load() {
			said, err := exec.Command(tool, "judge", "--dir", c.Dir, "--duration", "6s", "--rate", "300", "--load-rate", "500").CombinedOutput()
			if err != nil {
				c.t.Errorf("the judge says: %v\n%s", err, said)
				return
			}
		}
	})
	defer judging.Wait()
	defer over.Store(true)
	do()
}

// loseMachine kills all that runs in a machine's folder.
func loseMachine(t *testing.T, dir, name string) {
	file, err := deploy.Load(dir)
	must(t, err)
	locks := []string{machine.SupervisorLock(name)}
	for _, host := range file.HostsOf(name) {
		locks = append(locks, machine.HostLock(host))
	}
	eventually(t, "the machine was dead", func() bool {
		dead := true
		for _, lock := range locks {
			if pid, held := machine.Holder(dir, lock); held && pid > 0 {
				dead = false
				_ = syscall.Kill(pid, syscall.SIGKILL)
			}
		}
		return dead
	})
}

func TestTheStoreIsUpgradedUnderLoadThoughAMachineIsLost(t *testing.T) {
	t.Parallel()
	debit, expiry := withDebit(t), withExpiry(t)
	f := planFleet(t, design(t, "../designs/kv"), "", "127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1")
	f.runAll("--found")
	db := f.redis()
	eventually(t, "the store served", func() bool { return db.Set(t.Context(), "balance", 10, 0).Err() == nil })
	debited := func(want string) {
		t.Helper()
		var got string
		eventually(t, "DEBIT gave "+want, func() bool {
			got = fmt.Sprint(db.Do(t.Context(), "debit", "balance", 3).Result())
			return strings.Contains(got, "ERR") && strings.Contains(got, want) || strings.HasPrefix(got, want)
		})
	}
	// The leader goes last, so its machine is lost while it is still old.
	loseLeader := func(design string, wantCode int, sequel string) (lost int) {
		code, said := f.upgradeUntil(2, func(*os.Process) {
			// The store is asked, since `status` can take as long as the rest of the upgrade.
			eventually(t, "the store named its leader", func() bool {
				slots := db.ClusterSlots(t.Context()).Val() //nolint:staticcheck // it is what the client routes by
				i := slices.IndexFunc(f.Nodes, func(n deploy.Node) bool { return len(slots) > 0 && n.Client == slots[0].Nodes[0].Addr })
				if i >= 0 {
					lost = f.Nodes[i].Host
				}
				return i >= 0
			})
			loseMachine(t, f.dirs[lost], fmt.Sprint("m", lost))
		}, design, "--unchecked")
		if code != wantCode || !strings.Contains(said, fmt.Sprintf("m%d did not answer%s", lost, sequel)) {
			t.Fatalf("the upgrade ended with code %d:\n%s", code, said)
		}
		return lost
	}
	f.whileJudged(func() {
		lost := loseLeader(debit, 3, "; every other host has the design") // a new command needs every node
		debited("not enabled")
		background(t, f.command(lost)...)
		f.upgrade(0, debit, "--unchecked")
		debited("7")
		f.upgrade(0, "--reverse", "--unchecked")
		debited("unknown command")

		lost = loseLeader(expiry, 0, ", and will take the design on returning")
		background(t, f.command(lost)...)
		eventually(t, "the machine had migrated by itself", func() bool {
			nodes, id := f.status(), f.NodesOn(lost)[0].ID
			return nodes[id].Design != "" && nodes[id].Design == nodes[(id+1)%len(nodes)].Design && !nodes[id].Unsure
		})
	})
	if n, err := db.Get(t.Context(), "balance").Int(); n != 7 {
		t.Errorf("the balance is %d, %v", n, err)
	}
	for m, dir := range f.dirs {
		instep(t, 0, "down", "--dir", dir)
		must(t, os.Symlink(filepath.Join(dir, fmt.Sprint("host-", m)), f.DataDir(m)))
	}
	f.verify()
}

func TestAFullStopChecksMigrations(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/tickets"), "--unchecked")
	// countingAhead keeps the next ticket in place of the last one.
	countingAhead := func(forward string) string {
		dir := design(t, "../designs/tickets")
		file := filepath.Join(dir, "tickets.tla")
		edit(t, file, "last = 0;", "next = 1;")
		edit(t, file, "last := last + 1;", "next := next + 1;")
		text, err := os.ReadFile(file)
		must(t, err)
		must(t, os.WriteFile(file, bytes.ReplaceAll(text, []byte("request, last)"), []byte("request, next - 1)")), 0o600))
		edit(t, filepath.Join(dir, "instep.toml"), `protocol = "json"`, fmt.Sprintf(`protocol = "json"
[[migration]]
name = "next"
forward.next = %q
back.last = "new.next - 1"`, forward))
		return dir
	}
	take := func(want string) {
		t.Helper()
		if got, _ := instep(t, 0, "call", "--dir", c.Dir, `"take"`); strings.TrimSpace(string(got)) != want {
			t.Errorf("ticket %s was handed out, not %s", got, want)
		}
	}
	take("1")
	wrong := countingAhead("old.last")
	for _, args := range [][]string{{wrong}, {wrong, "--stop"}, {wrong, "--stop", "--check-only"}} {
		result, said := c.upgrade(1, args...)
		if result != "unsafe" || !strings.Contains(said, "NoTicketTwice") || strings.Contains(said, "--stop") {
			t.Errorf("the refusal is %s", said)
		}
	}
	take("2")
	instep(t, 0, "down", "--dir", c.Dir)
	instep(t, 1, "up", wrong, "--dir", c.Dir)
	c.upgrade(1, wrong)
	right := countingAhead("old.last + 1")
	if _, said := c.upgrade(3, right, "--stop"); !strings.Contains(said, "migration next is new") {
		t.Errorf("the refusal is %s", said)
	}
	c.upgrade(0, accepted(t, right, filepath.Join(c.Dir, "design")), "--stop")
	take("3")
	c.verify()
}

func TestAReversalDoesNotSearchAgain(t *testing.T) {
	t.Parallel()
	c := up(t, mirror(t), "--unchecked")
	c.upgrade(0, inCents(t, false), "--effort", "0.5")
	if _, said := instep(t, 0, "upgrade", "--reverse", "--dir", c.Dir); strings.Contains(said, "checking") {
		t.Errorf("the reversal said %s", said)
	}
	c.requireMirrored(0)
}
