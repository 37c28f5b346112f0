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

	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
)

// addedStore is the store with two commands of a user's. SAVE writes its key, and then one that only some bytes lead to.
// STAMP replaces a value if that is short, and else stores it again. It has this reply.
func addedStore(t *testing.T, reply string, more ...[3]string) *project.Project {
	dir := t.TempDir()
	succeed(t, project.Copy(storeDesign, dir))
	for _, edit := range append([][3]string{
		{"Commands.tla", `NewCommands == <<>>`, `NewCommands == <<"save", "stamp">>  Suffix(kind) == ([draft |-> ":draft"] @@ kind :> "")[kind]`},
		{"Commands.tla", "-> Counted(t, c)", `-> Counted(t, c) [] c.op = "save" -> Ok [] c.op = "stamp" -> ` + reply},
		{"Commands.tla", `[] c.op = "mset" ->`, `[] c.op = "save" -> <<Store(c.key, "saving"), Store(c.key \o Suffix(c.args[2]), c.args[1])>>
			[] c.op = "stamp" /\ c.key \in DOMAIN t -> <<Store(c.key, IF Size(t[c.key]) < 2 THEN c.args[1] ELSE t[c.key])>>
			[] c.op = "mset" ->`},
		{project.FileName, "# What instep backup and", `[[resource.clients.command]]
syntax = "SAVE key:key value kind"
request = '[op |-> "save", key |-> key, args |-> <<value, kind>>]'

[[resource.clients.command]]
syntax = "STAMP key:key value"
request = '[op |-> "stamp", key |-> key, args |-> <<value>>]'

# What instep backup and`},
	}, more...) {
		name := filepath.Join(dir, edit[0])
		text := string(must(os.ReadFile(name)))
		if !strings.Contains(text, edit[1]) {
			t.Fatalf("%s lacks %q", edit[0], edit[1])
		}
		succeed(t, os.WriteFile(name, []byte(strings.Replace(text, edit[1], edit[2], 1)), 0o600))
	}
	return must(project.Open(dir))
}

func upAdded(t *testing.T) (*Folder, *redis.ClusterClient) {
	plan := deploy.Plan{Groups: 1, Replicas: 3, Settings: deploy.Settings{NoCheck: true, NoCopy: true, RetainMiB: 64}}
	f, _ := upStore(t, plan, addedStore(t, "Ok"))
	client := connect(t, f)
	eventually(t, "the commands were enabled", func() bool { return client.Do(t.Context(), "stamp", "none", "").Err() == nil })
	return f, client
}

func TestAWriteInAnotherSlotChangesNothing(t *testing.T) {
	t.Parallel()
	_, client := upAdded(t)
	expect(t, client, "save {a} 1 main", "OK")
	expect(t, client, "save {a} 2 draft", "OK")
	expect(t, client, "get {a}:draft", "2")
	for range 2 {
		expect(t, client, "once b 0 id save b 2 draft", "CROSSSLOT")
	}
	expect(t, client, "dbsize", "2")
	expect(t, client, "save b 3 main", "OK")
}

func TestASnapshotEndsUnderAnAddedCommand(t *testing.T) {
	const keys = 16
	f, client := upAdded(t)
	for i := range keys {
		succeed(t, client.Set(t.Context(), fmt.Sprint(i), strings.Repeat("x", 1000000), 0).Err())
	}
	id := loseDisk(t, f)
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 2 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = client.Pipelined(ctx, func(p redis.Pipeliner) error { // a few may time out
					for i := range 100 {
						p.Do(ctx, "stamp", fmt.Sprint(i%keys), "y")
					}
					return nil
				})
			}
		})
	}
	succeed(t, f.Start(id))
	eventually(t, "the follower caught up", func() bool { return f.Status(t.Context()).Nodes[id].Well() })
}

// The entry is committed, so it stops each node that reaches it, and a leader that has the mended design stops the rest.
func TestAnUpgradeMendsAGroupThatAnEntryHasStopped(t *testing.T) {
	t.Parallel()
	plan := deploy.Plan{Groups: 2, Replicas: 3, Layout: deploy.HostLayout, Hosts: 3, Settings: deploy.Settings{NoCheck: true}}
	uncontained := [3]string{"Machine.tla", "\nStepped(s, c) ==", "\nStepped(s, c) == Step(s, c)\nContained(s, c) =="}
	f, o := upStore(t, plan, addedStore(t, "Number(ToInt(c.args[1]))", uncontained))
	client := connect(t, f)
	eventually(t, "the command was enabled", func() bool { return client.Do(t.Context(), "stamp", "a", "1").Err() == nil })
	expect(t, client, "set a 1", "OK")
	expect(t, client, "set b 2", "OK")
	_ = client.Do(t.Context(), "once", "a", 0, "id", "stamp", "a", "x") // its outcome is unknown
	eventually(t, "two nodes failed", func() bool {
		return len(slices.DeleteFunc(f.Status(t.Context()).Nodes, func(n Node) bool { return !n.failed })) == 2
	})
	o.Build.Project = addedStore(t, `IF IsInt(c.args[1]) THEN Number(ToInt(c.args[1])) ELSE Ok`)
	must(Upgrade(t.Context(), UpgradeOptions{Options: o}))
	client = connect(t, f)
	expect(t, client, "get a", "x")
	expect(t, client, "get b", "2")
}
