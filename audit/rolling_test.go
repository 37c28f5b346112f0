package audit

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const debitDeclaration = `
[[resource.clients.command]]
syntax = "DEBIT key:key amount:int(1..)"
request = '[op |-> "debit", key |-> key, args |-> <<amount>>]'
`

const debitOperator = `Debited(t, c) ==
    LET old == IF c.key \in DOMAIN t THEN t[c.key] ELSE "0"
    IN  IF ~IsInt(old) THEN Failure("ERR value is not an integer or out of range")
        ELSE IF ToInt(old) >= ToInt(c.args[1]) THEN Number(ToInt(old) - ToInt(c.args[1]))
        ELSE Failure("ERR insufficient funds")

`

// debitDesign returns a copy of the store that has DEBIT, as docs/commands.md adds it.
func debitDesign(t *testing.T) string {
	return editedDesign(t, []edit{
		{"instep.toml", "\n[[resource.clients.command]]\n", debitDeclaration + "\n[[resource.clients.command]]\n"},
		{"Commands.tla", "WriteReply(t, c) ==", debitOperator + "WriteReply(t, c) =="},
		{"Commands.tla", "-> Counted(t, c)", "-> Counted(t, c)\n      [] c.op = \"debit\" -> Debited(t, c)"},
		{"Commands.tla", `c.op = "decrby") /\ r.kind`, `c.op = "decrby" \/ c.op = "debit") /\ r.kind`},
		{"Commands.tla", `NewCommands == <<>>`, `NewCommands == <<"debit">>`},
	}...)
}

// bootCounts returns how many times each host's nodes have booted.
func (r *trial) bootCounts() []int {
	counts := make([]int, len(r.hosts))
	for h := range counts {
		for _, n := range r.boots(h) {
			counts[h] += n
		}
	}
	return counts
}

// mustUpgrade runs `upgrade` to its end.
func (r *trial) mustUpgrade(target string) {
	var result struct{ Result string }
	j := r.launch("upgrade", target, "--unchecked")
	if code := j.wait(r.t, &result); code != 0 || result.Result != "ok" {
		r.t.Fatalf("upgrade %s exited with %d: %s", target, code, &j.out)
	}
}

// upgradeThroughKill kills a host once `upgrade` has restarted another, and starts it again. It runs the command again if that asks for it.
func (r *trial) upgradeThroughKill(target string) {
	before := r.bootCounts()
	j := r.launch("upgrade", target, "--unchecked", "--timeout", "10s")
	for j.running() && slices.Equal(before, r.bootCounts()) {
		time.Sleep(5 * time.Millisecond)
	}
	victim := pick(r.all()...)
	restarted := r.bootCounts()[victim] > before[victim]
	r.kill(victim)
	r.note("killed host %d; upgrade had restarted it: %v", victim, restarted)
	r.inflicted++
	if r.supervised && oneIn(2) {
		r.start(victim)
	}
	var result struct{ Result string }
	code := j.wait(r.t, &result)
	r.t.Logf("upgrade %s, with host %d killed (already restarted: %v): %s", filepath.Base(target), victim, restarted, result.Result)
	if outcome := fmt.Sprint(code, " ", result.Result); outcome != "0 ok" && outcome != "3 incomplete" {
		r.t.Fatalf("upgrade %s exited with %d: %s", target, code, &j.out)
	}
	if !r.supervised { // On one machine, the command starts a host that is down. The audit takes that back.
		r.takeBack(victim)
	}
	r.mend("a kill during an upgrade")
	if code != 0 {
		r.mustUpgrade(target)
	}
}

// takeBack kills a host that one of the audit's commands has started, if there is one.
func (r *trial) takeBack(h int) {
	if n := r.status()[r.nodesOn(h)[0]]; n.Role != "down" && n.Pid != 0 {
		must(r.t, syscall.Kill(n.Pid, syscall.SIGKILL))
		awaitGone(r.cluster, n.Pid)
	}
}

// mustDebit requires that every group runs DEBIT, or that none does.
func (r *trial) mustDebit(enabled bool) {
	for g := range r.groups {
		key := keyIn(r.load.privateCell(g))
		r.eventually(func() string {
			o := r.insist(g, patient, []string{"INCRBY", key, "5"}, []string{"DEBIT", key, "3"})[1]
			if o.outcome() == unknown || o.isRedirect() {
				return o.String()
			}
			if (o.outcome() == answered) != enabled {
				r.t.Errorf("upgrade has returned, and DEBIT should be enabled: %v; but %v", enabled, o)
			}
			return ""
		})
	}
}

// onlyRedirects runs polite clients during do, and requires that each request gets a result or MOVED.
// A stalled machine can cost an answer, so that is judged only with -long.
func (r *trial) onlyRedirects(name string, do func()) {
	r.note("%s", name)
	from := len(r.load.ops)
	r.load.polite = true
	r.load.start(pickByLength(20*time.Millisecond, 4*time.Millisecond))
	time.Sleep(200 * time.Millisecond)
	do()
	time.Sleep(200 * time.Millisecond)
	r.load.stop()
	r.inflicted++
	bad := slices.DeleteFunc(slices.Clone(r.load.ops[from:]), func(o op) bool {
		heldBack := o.args[0] == "DEBIT" && (o.malformed() || strings.HasPrefix(o.reply, "-ERR command is not enabled"))
		return o.outcome() == answered || o.isRedirect() || heldBack
	})
	if len(bad) > 0 {
		pickByLength(r.t.Logf, r.t.Errorf)("%s: %d of %d ops got neither a result nor MOVED: %v", name, len(bad), len(r.load.ops)-from, bad[:min(len(bad), 5)])
	}
}

// A new command is rolled out and back under load, also with a host killed half way. The recording of all the versions passes.
func TestRollingUpgrade(t *testing.T) {
	together(t)
	t.Run("five machines", func(t *testing.T) { newTrial(planCluster(t, design, true)).rollOutAndBack() })
	if *long > 0 {
		t.Run("one machine", func(t *testing.T) { newTrial(newCluster(t, "node", 1)).rollOutAndBack() })
	}
}

func (r *trial) rollOutAndBack() {
	r.load.debits = true
	r.load.polite = true // Other clients keep asking a host that drains, which makes each restart long.
	changed := debitDesign(r.t)
	r.load.start(pickByLength(20*time.Millisecond, 4*time.Millisecond))
	r.upgradeThroughKill(changed)
	r.mustDebit(true)
	r.inflict(kills[0])
	r.upgradeThroughKill("--reverse")
	r.mustDebit(false)
	r.load.stop()
	if *long > 0 {
		r.onlyRedirects("an upgrade", func() { r.mustUpgrade(changed) })
		r.mustDebit(true)
		r.onlyRedirects("a reversal", func() { r.mustUpgrade("--reverse") })
		r.mustDebit(false)
	}
	r.load.polite = false
	r.inflictAll([]fault{{"kill all", killAll(3)}}, 1)
	r.conclude()
	r.mustVerify(passes, "--lost=-1", "--replay")
	r.mustVerify(passes)
	r.allBootsIntact()
}
