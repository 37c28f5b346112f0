package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/machine"
	"instep/runtime/declare"
)

func TestAddingDebitToTheStoreAndRollingItOut(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed")
	}
	follow(t, "../docs/commands.md", "../docs/upgrading.md")
}

// The design was written for the JSON port. It has records of its own, no variable for its leader, and another name for its term.
func TestDeclaredCommandsServeAnotherDesign(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "testdata/paxos"), "--groups", "2", "--replicas", "3", "--unchecked")
	do := func(want string, command ...any) {
		t.Helper()
		var got string
		eventually(t, fmt.Sprint(command, " was answered"), func() bool {
			db := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{c.Nodes[0].Client, c.Nodes[1].Client}, MaxRedirects: -1})
			defer func() { _ = db.Close() }()
			reply, err := db.Do(t.Context(), command...).Result()
			got = strings.TrimSpace(strings.ReplaceAll(fmt.Sprintln(reply, err), "<nil>", ""))
			return !strings.HasPrefix(got, "MOVED") && !strings.Contains(got, "connection refused")
		})
		if got != want {
			t.Fatalf("%v gave %q, not %q", command, got, want)
		}
	}
	for _, account := range []string{"a", "b"} { // one in each group
		do("10", "credit", account, 10)
		do("ERR value is not an integer or out of range", "debit", account, "1.50")
		do("ERR insufficient funds", "debit", account, 11)
		do("7", "debit", account, 3)
	}
	c.kill(slices.IndexFunc(c.status(), func(n nodeStatus) bool { return n.Role == "leader" }))
	do("7", "balance", "b")
	do("7", "balance", "a")
	c.restart()
	c.verify()
}

func TestAMistakeInADeclarationHasItsPlace(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ old, text, want string }{
		{`"credit", acct |-> account`, `"credit", acct |-> acount`, "instep.toml:29:39: no argument is named `acount`"},
		{`term = "promised"`, `term = "commit"`, "instep.toml:12:9: no node has a variable `commit` that is marked @status"},
		{`protocol = "redis"`, ``, `commands and answers need protocol = "redis"`},
	} {
		dir := design(t, "testdata/paxos")
		edit(t, filepath.Join(dir, "instep.toml"), c.old, c.text)
		if _, said := instep(t, 2, "build", dir); !strings.Contains(said, c.want) {
			t.Errorf("it said %s", said)
		}
	}
}

// The tools must go by the store's declarations, and by none of its names.
func TestTheStoreWorksUnderOtherNames(t *testing.T) {
	t.Parallel()
	dir := design(t, "../designs/kv")
	files, _ := filepath.Glob(filepath.Join(dir, "*.t*"))
	for _, file := range files {
		text, err := os.ReadFile(file)
		must(t, err)
		edge := `(\b|_)`
		if filepath.Ext(file) == ".toml" {
			edge = `"`
		}
		// The names keep their lengths, since columns matter in TLA+.
		text = regexp.MustCompile(edge+`(role|sure|applied|leader|drain)`+edge).ReplaceAllFunc(text, bytes.ToUpper)
		must(t, os.WriteFile(file, text, 0o600))
	}
	c := up(t, dir, "--replicas", "3", "--unchecked")
	leads := func(n nodeStatus) bool { return n.Role == "leader" }
	must(t, c.redis().Set(t.Context(), "k", "v", 0).Err())
	operator, err := admin.NewClient(c.Cluster)
	must(t, err)
	first := slices.IndexFunc(c.status(), leads)
	if accepted, err := operator.Order(t.Context(), admin.Order{Node: first, Op: declare.Drain}); !accepted {
		t.Fatalf("the order to drain gave %v", err)
	}
	eventually(t, "another node led", func() bool { next := slices.IndexFunc(c.status(), leads); return next >= 0 && next != first })
	c.verify()

	// Without their witnesses the nodes doubt their disks, and one alone cannot recover.
	must(t, os.RemoveAll(c.WitnessDir()))
	_, err = machine.Machine{Cluster: c.Cluster}.Start(0)
	must(t, err)
	eventually(t, "the node was shown as unsure", func() bool { return c.status()[0].Unsure })
}
