package gogen_test

import (
	"path/filepath"
	"strings"
	"testing"

	"instep/runtime/schema"
)

// A migration finds records by their types, so it is refused if those with its field are held as functions.
func TestANewFieldIsRefusedWhereItWouldNotBeGained(t *testing.T) {
	t.Parallel()
	const migration = "[[migration]]\nname = 'float'\nfields.float = '1'\n"
	built := func(start, statement, settings string) *schema.Schema {
		dir := t.TempDir()
		writeFile(t, filepath.Join(dir, "T.tla"), module("", "", "",
			"() variables till = "+start+"; (* @durable *)\nx = 0;\n{ l: with (k \\in {\"cash\", \"card\"}) { "+statement+"; }; }"))
		writeFile(t, filepath.Join(dir, "instep.toml"), settings)
		return emit(t, dir, filepath.Join(dir, "go")).Schema
	}
	for _, c := range []struct {
		start, statement, rule string
		isRefused              bool
	}{
		{`R`, `till[k] := 1`, "", true},
		{`<<R>>`, `till[1][k] := 1`, "", true},
		{`[own |-> R, float |-> 2]`, `till.own[k] := 1`, "", true},
		{`R`, `till[k] := 1`, `forward.till = 'old.till @@ [float |-> 1]'`, false},
		{`R`, `till.cash := 1; x := till[k]`, "", false},
	} {
		old := built(strings.Replace(c.start, "R", "[cash |-> 0, card |-> 0]", 1), c.statement, "")
		now := built(strings.Replace(c.start, "R", "[cash |-> 0, card |-> 0, float |-> 1]", 1), c.statement, migration+c.rule)
		err := must(schema.RouteBetween(old, now)).RequireWhole()
		if (err != nil) != c.isRefused || err != nil && !strings.Contains(err.Error(), "forward.till") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
