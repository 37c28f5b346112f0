package e2e

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/gateway/jsonport"
)

// requireTill makes a sale at node 0 of the design in testdata/till, unless the price is 0, and compares the node's data.
func (c *cluster) requireTill(item string, price int, want string) {
	c.t.Helper()
	conn, err := net.Dial("tcp", c.Nodes[0].Client)
	must(c.t, err)
	defer func() { _ = conn.Close() }()
	var got string
	must(c.t, jsonport.NewClient(conn, c.Password).Call(map[string]any{"item": item, "price": price}, &got))
	if got != want {
		c.t.Fatalf("the till has %s, not %s", got, want)
	}
}

// change stops the cluster, and starts it with another design.
func (c *cluster) change(code int, design string) (said string) {
	c.t.Helper()
	instep(c.t, 0, "down", "--dir", c.Dir)
	_, said = instep(c.t, code, "up", design, "--dir", c.Dir, "--unchecked")
	return said
}

func TestMigrationsRunForwardAndBack(t *testing.T) {
	t.Parallel()
	v1, v2 := design(t, "testdata/till/v1"), design(t, "testdata/till/v2")
	c := up(t, v1, "--unchecked")
	c.requireTill("tea", 3, `<<3, <<[item |-> "tea", price |-> 3]>>, [tea |-> [last |-> 3]]>>`)
	c.kill(0)
	c.change(0, v2)
	c.requireTill("", 0, `<<300, <<<<"tea", 3>>>>, [tea |-> [last |-> 3, state |-> "new"]]>>`)
	c.requireTill("tea", 4, `<<700, <<<<"tea", 3>>, <<"tea", 4>>>>, [tea |-> [last |-> 4, state |-> "new"]]>>`)

	instep(t, 0, "upgrade", "--reverse", "--dir", c.Dir, "--unchecked")
	c.requireTill("", 0, `<<7, <<[item |-> "tea", price |-> 3], [item |-> "tea", price |-> 4]>>, [tea |-> [last |-> 4]]>>`)
	c.change(0, v2)

	// A later version does not run them again.
	v3 := design(t, "testdata/till/v2")
	edit(t, filepath.Join(v3, "till.tla"), "r.body.price > 0", "r.body.price > 1")
	c.change(0, v3)
	c.requireTill("", 0, `<<700, <<<<"tea", 3>>, <<"tea", 4>>>>, [tea |-> [last |-> 4, state |-> "new"]]>>`)

	c.verify()

	// The checker takes each migration from the sources, so a node that did something else fails.
	kept, err := filepath.Glob(filepath.Join(c.Dir, "bin", "versions", "*", "design", "instep.toml"))
	must(t, err)
	for _, file := range kept {
		text, err := os.ReadFile(file)
		must(t, err)
		must(t, os.WriteFile(file, bytes.ReplaceAll(text, []byte("100 * old.euros"), []byte("10 * old.euros")), 0o600))
	}
	if out, _ := instep(t, 1, "verify", "--dir", c.Dir); !bytes.Contains(out, []byte("than the design's migrations make")) {
		t.Errorf("the verdict is %s", out)
	}
}

func TestAMigrationThatCannotRunChangesNothing(t *testing.T) {
	t.Parallel()
	v1 := design(t, "testdata/till/v1")
	c := up(t, v1, "--unchecked")
	const data = `<<3, <<[item |-> "tea", price |-> 3]>>, [tea |-> [last |-> 3]]>>`
	c.requireTill("tea", 3, data)
	variant := func(old, text string) string {
		v2 := design(t, "testdata/till/v2")
		edit(t, filepath.Join(v2, "instep.toml"), old, text)
		return v2
	}
	for _, mistake := range []struct{ old, text, said string }{
		{"100 * old.euros", "old.euros.whole", "migration cents"},
		{"100 * old.euros", "old.euro", "it reads euro"},
		{"100 * old.euros", "cents", "write old.cents"},
		{"forward.cents", "forward.cent", "no @durable or @lazy variable"},
		{"new.cents", "new.cent", "reads new.cent, but"},
		{"fields.state", "fields.other", "the fields last"},
	} {
		if said := c.change(2, variant(mistake.old, mistake.text)); !strings.Contains(said, mistake.said) {
			t.Errorf("with %s the refusal is %s", mistake.text, said)
		}
	}
	c.change(0, v1)
	unmigrated := variant("forward.cents", "# forward.cents")
	if _, said := instep(t, 2, "upgrade", unmigrated, "--dir", c.Dir, "--unchecked"); !strings.Contains(said, `forward.NEW = "old.euros"`) {
		t.Errorf("the refusal is %s", said)
	}
	c.requireTill("", 0, data)

	c.change(0, variant("back.sales", "# back.sales"))
	if _, said := instep(t, 2, "upgrade", "--reverse", "--dir", c.Dir); !strings.Contains(said, "no back.sales") {
		t.Errorf("the refusal is %s", said)
	}
	if said := c.change(2, v1); !strings.Contains(said, "keep earlier migrations") {
		t.Errorf("the refusal is %s", said)
	}
}

func TestAMigrationsRuleMayBeRecursive(t *testing.T) {
	t.Parallel()
	v2 := design(t, "testdata/till/v2")
	edit(t, filepath.Join(v2, "instep.toml"), `"100 * old.euros"`, `'LET c[n \in 0..100] == IF n = 0 THEN 0 ELSE old.euros + c[n - 1] IN c[100]'`)
	c := up(t, design(t, "testdata/till/v1"), "--unchecked")
	c.requireTill("tea", 3, `<<3, <<[item |-> "tea", price |-> 3]>>, [tea |-> [last |-> 3]]>>`)
	c.change(0, v2)
	c.requireTill("", 0, `<<300, <<<<"tea", 3>>>>, [tea |-> [last |-> 3, state |-> "new"]]>>`)
}
