package cluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/internal/ops/backup"
	"instep/internal/selftest/known"
)

// tipMachine has PAY, which sends a message. With some NewCommands it also has TIP, which sends another, LATER,
// which sets an alarm, NEVER, which cancels that, and a further table with one field.
func tipMachine(t *testing.T, newCommands, field string) *project.Project {
	declare := func(op, args, request string) string {
		return fmt.Sprintf("[[resource.clients.command]]\nsyntax = '%s key:key%s'\nrequest = '[op |-> %q, key |-> key%s]'\n", strings.ToUpper(op), args, op, request)
	}
	const payee, toPayee = " to:anykey(..64)", ", args |-> <<to>>"
	settings := "extends = 'replication'\nroot = 'tips.tla'\n" + declare("balance", "", "") + "reads = true\n" + declare("pay", payee, toPayee)
	added := `MessageOps == {"credit"}`
	if newCommands != "" {
		settings += declare("tip", payee, toPayee) + declare("later", "", "") + declare("never", "", "")
		added = `      [] c.op = "tip"    -> Does(Ok, <<Add(s, c.key, -1), Send(Cmd("tipped", c.args))>>)
      [] c.op \in {"tipped", "due"} -> Does(Ok, <<Add(s, c.key, 1), Tips!Put(c.key, [` + field + ` |-> 1])>>)
      [] c.op = "later"  -> Does(Ok, <<Alarm(s.now + 86400000, Cmd("due", <<c.key>>))>>)
      [] c.op = "never"  -> Does(Ok, <<Cancel(Cmd("due", <<c.key>>))>>)
MessageOps == {"credit", "tipped"}
TimedOps == {"later"}
AlarmOps == {"due"}
NewCommands == <<` + newCommands + ">>"
	}
	table := ""
	if field != "" {
		table = `Tips == INSTANCE Table WITH Name <- "t", Key <- STRING, Row <- [` + field + ": Int]"
	}
	dir := t.TempDir()
	for name, text := range map[string]string{project.FileName: settings, "tips.tla": "---- MODULE tips ----\nEXTENDS Replica\n====\n", "Commands.tla": `---- MODULE Commands ----
EXTENDS StateMachine
Accounts == INSTANCE Table WITH Name <- "a", Key <- STRING, Row <- [balance: Int]
` + table + `
Balance(s, k) == IF Accounts!Has(s, k) THEN Accounts!Get(s, k).balance ELSE 0
Add(s, k, n) == Accounts!Put(k, [balance |-> Balance(s, k) + n])
IsRead(c) == c.op = "balance"
Query(s, c) == Number(Balance(s, c.key))
Examples == {Cmd("pay", <<"ann", "bob">>), Cmd("balance", <<"ann">>)}
Step(s, c) ==
    CASE c.op = "pay"    -> Does(Ok, <<Add(s, c.key, -1), Send(Cmd("credit", c.args))>>)
      [] c.op = "credit" -> Does(Ok, <<Add(s, c.key, 1)>>)
` + added + "\n====\n"} {
		succeed(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return must(project.Open(dir))
}

func versionOf(t *testing.T, design *project.Project) *version {
	built := must(build.Source(t.Context(), build.Options{Project: design, Unchecked: true}))
	return &version{Version: mixed.Version{Project: design, Schema: built.Schema}}
}

// rewritten replaces pairs of texts in a design's Commands.tla.
func rewritten(t *testing.T, design *project.Project, pairs ...string) *project.Project {
	name := design.Path("Commands.tla")
	text := string(must(os.ReadFile(name)))
	for pair := range slices.Chunk(pairs, 2) {
		if !strings.Contains(text, pair[0]) {
			t.Fatalf("the design lacks %q", pair[0])
		}
		text = strings.Replace(text, pair[0], pair[1], 1)
	}
	succeed(t, os.WriteFile(name, []byte(text), 0o600))
	return must(project.Open(design.Dir))
}

func requireRefusal(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("want a refusal with %s, but got %v", want, err)
	}
}

// The message comes before its request in the list, so it is given up after that, and the reversal needs no pause of the clients.
func TestAReversalLeavesNoAlarmOrMessageBehind(t *testing.T) {
	t.Parallel()
	const added = `"due", "later", "never", "tipped", "tip"`
	plan := deploy.Plan{Groups: 2, Replicas: 3, Layout: deploy.HostLayout, Hosts: 3, Settings: deploy.Settings{NoCheck: true, NoCopy: true, RetainMiB: 64}}
	f, o := upStore(t, plan, tipMachine(t, "", ""))
	change := func(design *project.Project) error {
		o.Build.Project = design
		_, err := Upgrade(t.Context(), UpgradeOptions{Options: o})
		return err
	}
	succeed(t, change(tipMachine(t, added, "count")))
	later := f.versions().Installed()
	client := connect(t, f)
	do := func(words ...any) {
		eventually(t, fmt.Sprint(words, " was answered"), func() bool { return client.Do(t.Context(), words...).Err() == nil })
	}
	do("later", "{a}cy")
	requireRefusal(t, change(nil), `1 alarm with the op "due"`)
	s := f.Status(t.Context())
	if from, _ := f.versions().UnderWay(); from != "" || slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Design != later || s.awaitsLevel(n) }) {
		t.Fatalf("the refusal has changed the cluster:\n%s", s)
	}
	do("never", "{a}cy")

	ctx, stop := context.WithCancel(t.Context())
	var tippers sync.WaitGroup
	for _, pair := range slices.Repeat([][2]string{{"{a}ann", "{b}bob"}, {"{b}bob", "{a}ann"}}, 2) {
		do("tip", pair[0], pair[1])
		tippers.Go(func() {
			for ctx.Err() == nil {
				_ = client.Do(ctx, "tip", pair[0], pair[1]).Err() // it is refused from some moment on
			}
		})
	}
	err := change(nil)
	stop()
	tippers.Wait()
	succeed(t, err)
	do("pay", "{a}ann", "{b}dan")
	do("pay", "{b}bob", "{a}eve")
	eventually(t, "all money arrived", func() bool {
		b, ok := balances(t, client, "{a}ann", "{b}bob", "{b}dan", "{a}eve")
		return ok && b[0]+b[1]+b[2]+b[3] == 0 && b[2] > 0 && b[3] > 0
	})

	// The tips' rows have stayed. A machine that has joined since lacks the version that wrote them.
	requireRefusal(t, change(tipMachine(t, added, "number")), `table "t" has the shape`)
	succeed(t, os.RemoveAll(f.VersionDesign(later)))
	requireRefusal(t, change(tipMachine(t, added, "number")), `table "t" has the shape`)
}

// Both editions count two commands, each with an alarm, and the earlier version has only the first.
func TestAReversalToAnEarlierEditionKeepsTheCommandsOfBoth(t *testing.T) {
	none, one, two := backup.Abilities{}, backup.Abilities{AlarmOps: []string{"a"}}, backup.Abilities{AlarmOps: []string{"a", "b"}}
	later := []backup.Abilities{none, one, two, two, none, one, two}
	if got := landingsOf(later, later[:3]); got != nil {
		t.Errorf("with the same commands, it stops at %v", got)
	}
	if got := landingsOf(later, later[:2]); len(got) != 1 || got[0].above != 6 || got[0].level != 1 {
		t.Errorf("with one less, it stops at %v", got)
	}
}

func balances(t *testing.T, client *redis.ClusterClient, keys ...string) (all []int64, ok bool) {
	for _, key := range keys {
		n, err := client.Do(t.Context(), "balance", key).Int64()
		if err != nil {
			return nil, false
		}
		all = append(all, n)
	}
	return all, true
}

func TestARefusedReversalDoesNotStopTime(t *testing.T) {
	t.Parallel()
	f, o := upStore(t, deploy.Plan{Groups: 1, Replicas: 3, Settings: deploy.Settings{NoCheck: true, NoCopy: true}}, must(project.Open(releasedStore(t, "271c1f22"))))
	o.Build.Project = must(project.Open(storeDesign))
	must(Upgrade(t.Context(), UpgradeOptions{Options: o}))
	client := connect(t, f)
	expect(t, client, "set quote 250 ex 86400", "OK")
	o.Build.Project = nil
	_, err := Upgrade(t.Context(), UpgradeOptions{Options: o})
	requireRefusal(t, err, "would lose data")
	expect(t, client, "pexpire quote 1", "1")
	eventually(t, "the key expired", func() bool { return client.Get(t.Context(), "quote").Err() == redis.Nil })
}

func TestAReadOfTheTimeLeavesTheWayBackOpen(t *testing.T) {
	t.Parallel()
	f, o := upStore(t, deploy.Plan{Groups: 1, Replicas: 3, Settings: deploy.Settings{NoCheck: true, NoCopy: true}}, must(project.Open(releasedStore(t, "271c1f22"))))
	o.Build.Project = must(project.Open(storeDesign))
	must(Upgrade(t.Context(), UpgradeOptions{Options: o}))
	client := connect(t, f)
	eventually(t, "the time was read", func() bool { return client.Time(t.Context()).Err() == nil })
	o.Build.Project = nil
	_, err := Upgrade(t.Context(), UpgradeOptions{Options: o})
	if err != nil {
		requireRefusal(t, err, "now no longer has its initial value")
	}
	known.Issue(t, "one-time-command-closes-the-way-back-to-0-4-0", err)
}

func TestAChangeMayNotHaveTheNameOfAnOldOp(t *testing.T) {
	t.Parallel()
	compiled := func(design *project.Project) *version { return versionOf(t, design) }
	f := folderWithoutVersions(t)
	old := compiled(tipMachine(t, "", ""))
	for _, name := range []string{`"pay"`, `"credit"`} {
		next := compiled(tipMachine(t, name, "count"))
		requireRefusal(t, f.requireFit(t.Context(), old, next, false), "lists "+name)
		requireRefusal(t, f.requireFit(t.Context(), next, old, true), "lists "+name)
	}
	succeed(t, f.requireFit(t.Context(), old, compiled(tipMachine(t, `"limit"`, "count")), false)) // only an operator's order has that op
}
