package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	goredis "github.com/redis/go-redis/v9"

	"instep/gateway/redis"
	"instep/internal/engine/process/deploy"
)

// Without its two checks of the amount, and its TryOr, the store commits an INCRBY that no node can apply.
func TestAPoisonedEntryStopsOnlyItsGroupUntilTheDesignIsCorrected(t *testing.T) {
	t.Parallel()
	for layout, flags := range map[string][]string{"host": {"--hosts", "3"}, "node": nil} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			broken := design(t, "../designs/kv")
			edit(t, filepath.Join(broken, "Commands.tla"), "IF ~IsInt(c.args[1]) THEN NotInt", "IF c.args[1] = \"\" THEN NotInt")
			edit(t, filepath.Join(broken, "Machine.tla"), "\nStepped(s, c) ==", "\nStepped(s, c) == Step(s, c)\nContained(s, c) ==")
			edit(t, filepath.Join(broken, "instep.toml"), "INCRBY key:key amount:int", "INCRBY key:key amount")
			c := up(t, broken, append(flags, "--unchecked", "--groups", "2", "--replicas", "3", "--layout", layout)...)
			var keys, spared []string
			for i := range 40 {
				keys = append(keys, fmt.Sprint("key", i))
				if c.GroupOf(redis.Slot([]byte(keys[i]))) == 1 {
					spared = append(spared, keys[i])
				}
				must(t, c.store().Set(t.Context(), keys[i], i, 0).Err())
			}
			const victim = "carol" // in group 0
			if err := c.store().Do(t.Context(), "incrby", victim, "1.50").Err(); err == nil {
				t.Fatal("the poisoned request succeeded")
			}
			c.expectPoisoned(spared)
			c.killHosts()
			if out, _ := instep(t, 3, "up", "--dir", c.Dir); !strings.Contains(string(out), "Commands.tla:") {
				t.Errorf("up does not name the line: %s", out)
			}
			c.expectPoisoned(spared)
			c.verify("--lost=-1")

			instep(t, 0, "up", design(t, "../designs/kv"), "--dir", c.Dir, "--unchecked")
			for i, key := range keys {
				if got, err := c.store().Get(t.Context(), key).Int(); got != i || err != nil {
					t.Errorf("%s is %d (%v)", key, got, err)
				}
			}
			if n, err := c.store().Incr(t.Context(), victim).Result(); n != 1 || err != nil {
				t.Errorf("%s became %d (%v)", victim, n, err)
			}
			instep(t, 0, "down", "--dir", c.Dir)
			if out, _ := instep(t, 0, "verify", "--dir", c.Dir); !strings.Contains(string(out), "stopped by a step that failed") {
				t.Errorf("the verdict should cover the run before the change of design too: %s", out)
			}
		})
	}
}

// store is a stock client that starts at the last node.
func (c *cluster) store() *goredis.ClusterClient {
	client := goredis.NewClusterClient(&goredis.ClusterOptions{Addrs: []string{c.Nodes[len(c.Nodes)-1].Client}, ReadTimeout: patience})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// expectPoisoned requires that most of group 0 stops at the design's line, and that group 1 serves its keys.
func (c *cluster) expectPoisoned(spared []string) {
	c.t.Helper()
	eventually(c.t, "most of group 0 stopped", func() bool {
		stopped := 0
		for id, n := range c.status() {
			if n.Role == "down" && (id >= c.Replicas || !strings.Contains(n.Problem, "Commands.tla:")) {
				c.t.Fatalf("node %d is down: %s", id, n.Problem)
			} else if n.Role == "down" {
				stopped++
			}
		}
		return 2*stopped > c.Replicas
	})
	if !slices.ContainsFunc(c.Group(0), func(n deploy.Node) bool {
		_, metrics := c.probe(n.Host, "/metrics")
		return strings.Contains(metrics, fmt.Sprintf(`instep_node_failed{group="0",node="%d"} 1`, n.ID))
	}) {
		c.t.Error("no metric shows a failed node")
	}
	store := c.store()
	for _, key := range spared {
		must(c.t, store.IncrBy(c.t.Context(), key, 0).Err())
	}
}

func (c *cluster) killHosts() {
	c.t.Helper()
	for _, h := range c.Hosts {
		c.kill(c.NodesOn(h.ID)[0].ID)
	}
}

// SHARE divides by its first number for its reply, by its second between two writes, and by its third for its keys.
func TestACommandThatFailsGetsAnErrorAndChangesNothing(t *testing.T) {
	t.Parallel()
	dir := design(t, "../designs/kv")
	for before, added := range map[string]string{
		`[] c.op = "del"   -> Number(`: `[] c.op = "share" -> Number(60 \div ToInt(c.args[1]))`,
		`[] c.op = "mset" ->`: `[] c.op = "share" -> <<Store(c.key, "half done"), Store(c.key, FromInt(60 \div ToInt(c.args[2]))),
			Erase(c.key \o SubSeq("{k}", 1, 3 \div ToInt(c.args[3])))>>`,
		`[] c.op = "dbsize" ->`: `[] c.op = "part" -> Number(ToInt(s.strings[c.key]))`,
		`"exists", "mget",`:     `"part",`,
	} {
		edit(t, filepath.Join(dir, "Commands.tla"), before, added+" "+before)
	}
	const get = "[[resource.clients.command]]\nsyntax = \"GET key:key\""
	edit(t, filepath.Join(dir, "instep.toml"), get, `[[resource.clients.command]]
syntax = "SHARE key:key a:int b:int c:int"
request = '[op |-> "share", key |-> key, args |-> <<a, b, c>>]'
[[resource.clients.command]]
syntax = "PART key:key"
request = '[op |-> "part", key |-> key]'
reads = true
`+get)
	edit(t, filepath.Join(dir, "Commands.tla"), `NewCommands == <<>>`, `NewCommands == <<"share">>`)
	c := up(t, dir, "--unchecked", "--replicas", "3")
	store := c.store()
	eventually(t, "SHARE is enabled", func() bool { return store.Do(t.Context(), "share", "k", 1, 5, 1).Err() == nil })
	for _, request := range [][]any{
		{"share", "k", 0, 1, 1}, {"share", "k", 1, 0, 1}, {"share", "k", 1, 1, 0}, {"share", "new", 1, 0, 1},
		{"once", "k", 0, "id", "share", "k", 1, 0, 1}, {"part", "new"},
	} {
		if err := store.Do(t.Context(), request...).Err(); err == nil || !strings.Contains(err.Error(), "the command was not run") {
			t.Errorf("%v gives %v", request, err)
		}
	}
	for range 2 {
		if got, err := store.Do(t.Context(), "part", "k").Int(); got != 12 || store.Exists(t.Context(), "new").Val() != 0 {
			t.Errorf("k is %d (%v), or the other key is there", got, err)
		}
		instep(t, 0, "restart", "--dir", c.Dir)
	}
	c.verify()
}
